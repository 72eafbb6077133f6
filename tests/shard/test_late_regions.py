"""Part of a fleet is away while prefixes are compared, and routes them unlike the rest."""

from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Fate
from hopfleet.lab.simulator import Conditions, Incident, Mishap
from tests.planner.test_uplinks import route_by_prefix
from tests.support.scripted import Round


def test_a_region_that_returns_tells_its_providers_apart(monkeypatch, tmp_path):
    drawing, late = Drawing(26, "gw# up#").link("eu a|b in").link("us c in"), range(10)
    for n in range(26):
        drawing.link(f"up{n} {'eu' if n in late else 'us'}")
    drawing.sites("in p q r s edge", 1, 20, [Fate.ANSWERS])
    network = drawing.sites("in slow", 1, 1, [Fate.DARK]).network()
    route_by_prefix(monkeypatch, drawing, network, 4)
    away = Conditions(incidents=tuple(Incident(0, Mishap.CRASH, "agent", n, 50) for n in late))
    result = Round(network, network.job(), tmp_path, drawing.names, conditions=away)
    for prefix in range(20):
        assert result.path(0, prefix) == f"gw0 up0 eu {'ab'[prefix % 2]} in p q r s edge"


def test_a_tail_keeps_its_members_where_its_leader_differs(monkeypatch, tmp_path):
    drawing = Drawing(3, "gw# up#").link("up0 a|b in").link("up1|up2 c in")
    drawing.sites("in p q r s t# edge#", 6, 4, [Fate.ANSWERS]).sites("in slow", 1, 1, [Fate.DARK])
    network = drawing.network()
    network.routes["asn"][:6] = network.routes["asn"][0]
    route_by_prefix(monkeypatch, drawing, network, 3)
    away = Conditions(incidents=(Incident(0, Mishap.CRASH, "agent", 0, 50),))
    result = Round(network, network.job(), tmp_path, drawing.names, conditions=away)
    assert [result.path(0, prefix).split()[2] for prefix in range(24)] == ["a", "b"] * 12
