"""A round that all agents but one miss."""

from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Filter
from hopfleet.lab.simulator import Conditions, Incident, Mishap
from tests.support.known import known_issue
from tests.support.scripted import Round


@known_issue("a round with one agent")
def test_a_router_that_stops_the_only_vantage_is_no_last_hop(tmp_path):
    drawing = Drawing(vantages=4, access="gw# up# in#")
    for n in range(6):
        drawing.link(f"in0 t{n} pe{n} border{n}").link(f"in1|in2|in3 u{n} qe{n} border{n}")
    drawing.sites("border# edge#", 6, targets=4).set("pe0 pe1 pe2", filters=Filter.DROPS_PROBES)
    absences = tuple(Incident(0, Mishap.CRASH, "agent", n, 100_000) for n in (1, 2, 3))
    network, conditions = drawing.network(), Conditions(incidents=absences)
    result = Round(network, network.job(), tmp_path, drawing.names, conditions=conditions)
    assert not {last_hop for _, last_hop, _ in result.ends()} & {"pe0", "pe1", "pe2"}
