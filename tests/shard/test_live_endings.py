"""A live trace says how it ends, as a map would."""

import pytest

from hopfleet.api import render
from hopfleet.api.live import live_trace
from hopfleet.core.addresses import parse
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Fate, Quirk
from tests.shard.test_between_rounds import trace_live


@pytest.mark.parametrize(
    ("fate", "quirks", "ending", "basis"),
    [
        (Fate.ANSWERS, 0, "reached", "quoted"),
        (Fate.ANSWERS, Quirk.HOSTS_EXPIRE, "reached", "quoted"),
        (Fate.DARK, 0, "dark", "single"),
        (Fate.NO_ROUTE, 0, "unreachable", "single"),
        (Fate.LATE_UNREACHABLE, Quirk.LOWERS_FIRST, "unreachable", "single"),
        (Fate.LOOP, 0, "loop through hops 5 to 6", "likely"),
    ],
)
def test_it_names_its_ending_and_its_last_hop(tmp_path, fate, quirks, ending, basis):
    drawing = Drawing().sites("core a edge", targets=1, fates=[fate]).set("edge", quirks=quirks)
    network = drawing.network()
    _, [results] = trace_live(network, [(0, network.target(0))], out=tmp_path)
    answer = live_trace("v000", network.target(0), results)
    assert drawing.names[network.router_of(parse(answer.last_hop))] == "edge"
    assert answer.basis == basis
    assert f"ending: {ending}, last hop {answer.last_hop}" in render.live_trace(answer)
