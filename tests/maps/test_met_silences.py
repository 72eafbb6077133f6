"""A silence is `met` only where a probe went unanswered."""

from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Quirk
from hopfleet.lab.simulator import simulate
from hopfleet.maps.explain import detailed_route
from hopfleet.maps.reader import Map


def test_a_hop_that_the_next_router_answered_for_is_silent_but_not_met(tmp_path):
    drawing = Drawing().sites("core X a S b edge#", targets=1).set("S", silent=True)
    network = drawing.set("X", quirks=Quirk.FORWARDS_EXPIRED).network()
    map_ = Map(simulate(network, network.job(), tmp_path).map_dir)
    paths = [detailed_route(map_, v.name, network.prefix_text(0), True).hops for v in map_.vantages]
    skipped, silent = ([hops[n] for hops in paths] for n in (3, 5))
    assert {hop.evidence for hop in skipped + silent} == {"silent"}
    assert not any(hop.met or hop.unanswered for hop in skipped)
    assert any(hop.met and hop.unanswered for hop in silent)
