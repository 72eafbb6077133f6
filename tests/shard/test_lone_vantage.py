"""A round that all agents but one miss."""

from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Filter
from hopfleet.lab.simulator import Conditions, Incident, Mishap
from hopfleet.maps.reader import Map
from tests.support.known import known_issue
from tests.support.scripted import Round


def alone(tmp_path):
    drawing = Drawing(vantages=4, access="gw# up# in#")
    for n in range(6):
        drawing.link(f"in0 t{n} pe{n} border{n}").link(f"in1|in2|in3 u{n} qe{n} border{n}")
    drawing.sites("border# edge#", 6, targets=4).set("pe0 pe1 pe2", filters=Filter.DROPS_PROBES)
    absences = tuple(Incident(0, Mishap.CRASH, "agent", n, 100_000) for n in (1, 2, 3))
    network, conditions = drawing.network(), Conditions(incidents=absences)
    return Round(network, network.job(), tmp_path, drawing.names, conditions=conditions)


@known_issue("A round with one agent")
def test_a_router_that_stops_the_only_vantage_is_no_last_hop(tmp_path):
    assert not {last_hop for _, last_hop, _ in alone(tmp_path).ends()} & {"pe0", "pe1", "pe2"}


def test_the_only_vantages_ends_say_that_they_rest_on_it_alone(tmp_path):
    """Its packets are the same whether a router stops it, or is a dark target's last hop."""
    result = alone(tmp_path)
    assert {row["basis"] for row in result.rows("destinations") if row["ending"] != "reached"} == {
        "single"
    }
    assert Map(tmp_path).manifest.partial
    assert {"edge3", "edge4", "edge5"} <= {last_hop for _, last_hop, _ in result.ends()}
