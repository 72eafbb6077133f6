"""Links' delays."""

import pyarrow.parquet as pq
import pytest

from hopfleet.maps import questions, render
from hopfleet.maps.explain import detailed_route
from tests.support.maps import Sketch, ip, prefix, short


def timed(sketch, vantage, times, flows=4):
    """`times` gives the round trip to each router of a path."""
    sketch.route(vantage, vantage, list(times), rtt_ms=999)  # as after a wait in a queue
    for flow in range(flows):
        for hop, (router, rtt_ms) in enumerate(times.items(), 1):
            sketch.hop(vantage, vantage, hop, router, flow=flow, rtt_ms=rtt_ms)
    return sketch


def delays(map_):
    rows = pq.read_table(map_.directory / "links.parquet").to_pylist()
    return {(short(row["near"]), short(row["far"])): row["delay_ms"] for row in rows}


def test_a_short_link_far_from_every_vantage_has_none(tmp_path):
    map_ = timed(Sketch(), 0, {1: 2, 2: 6, 3: 166, 4: 170}).build(tmp_path)
    assert delays(map_) == {(1, 2): 2, (2, 3): 80, (3, 4): None}
    route = detailed_route(map_, "v0", prefix(0))
    assert ([hop.delay_ms for hop in route.hops], route.slowest_hop) == ([None, 2, 80, None], 3)
    assert "slowest link: to hop 3, 80.0 ms one way" in render.detailed_route(route, False)
    assert [link.delay_ms for link in questions.neighbourhood(map_, ip(3)).incoming] == [80]


@pytest.mark.parametrize(("times", "expected"), [((200, 240), 2), ((4, 44), None), ((4, 8), 2)])
def test_the_nearest_vantages_decide_if_they_agree(tmp_path, times, expected):
    sketch = timed(Sketch(), 0, {1: 2, 3: 4, 4: 8})
    timed(sketch, 1, {2: 2, 3: times[0], 4: times[1]})
    assert delays(sketch.build(tmp_path))[3, 4] == expected


def test_a_far_end_that_answers_sooner_gives_none(tmp_path):
    assert delays(timed(Sketch(), 0, {1: 20, 2: 4}).build(tmp_path)) == {(1, 2): None}
