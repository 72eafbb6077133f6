"""Links' delays."""

from dataclasses import replace

import pyarrow.parquet as pq
import pytest

from hopfleet.core.probes import Outcome
from hopfleet.mapfile.index import Times
from hopfleet.maps import render
from hopfleet.maps.explain import detailed_route
from hopfleet.maps.queries import questions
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


@pytest.mark.parametrize("slow", [{4: 87}, {3: 85, 4: 87}])
def test_a_router_that_is_slow_to_answer_makes_no_slow_link(tmp_path, slow):
    map_ = timed(Sketch(), 0, {1: 1, 2: 3, 3: 5, 4: 7, 5: 9, 6: 69, 7: 71} | slow).build(tmp_path)
    assert [delays(map_)[router - 1, router] for router in slow] == [None] * len(slow)
    assert detailed_route(map_, "v0", prefix(0)).slowest_hop == 6


def test_a_tunnels_delay_is_given_to_none_of_its_links(tmp_path):
    sketch = timed(Sketch(), 0, {1: 1, 2: 21, 3: 181, 4: 181, 5: 181})
    for switch in 3, 4:
        sketch.hop(0, 0, switch, switch, rtt_ms=181, mpls_labels=[24000 + switch])
    map_ = sketch.build(tmp_path)
    assert delays(map_) == {(1, 2): 10, (2, 3): None, (3, 4): None, (4, 5): None}
    assert detailed_route(map_, "v0", prefix(0)).slowest_hop is None


@pytest.mark.parametrize("is_older", [False, True])
def test_a_hops_time_is_the_quickest_toward_any_prefix(tmp_path, is_older):
    sketch = Sketch()
    sketch.route(0, 0, [1, 2, 3])
    for vantage in 1, 2:
        sketch.approach(vantage, [1, 2])
        sketch.add("crossings", 0, vantage, 2, 2)
        sketch.hop(vantage, 0, 4, 3, outcome=Outcome.UNREACHABLE, code=3, rtt_ms=3128)
    sketch.hop(1, 3, 3, 3, rtt_ms=126)
    map_ = sketch.build(tmp_path)
    if is_older:
        map_.index = replace(map_.index, times=Times())
    routes = (detailed_route(map_, name, prefix(0)) for name in ("v1", "v2"))
    assert [route.hops[2].rtt_ms for route in routes] == [126, None]


def test_a_slow_last_router_makes_no_slow_link(tmp_path):
    sketch = timed(Sketch(), 0, {1: 1, 2: 3, 3: 85})
    sketch.hop(0, 0, 4, "2001:db8:1::1", outcome=Outcome.REACHED, rtt_ms=6)
    assert (delays(sketch.build(tmp_path))[2, 3] or 0) < 5


def test_a_branch_that_is_slower_than_the_targets_flow_keeps_its_delays(tmp_path):
    sketch = timed(Sketch(), 0, {1: 1, 2: 3, 3: 5, 5: 7})
    sketch.hop(0, 0, 5, "2001:db8:1::1", outcome=Outcome.REACHED, rtt_ms=8)
    sketch.link([2, 4, 6])
    for flow in range(4, 8):
        for hop, (router, rtt_ms) in enumerate({1: 1, 2: 3, 4: 83, 6: 85}.items(), 1):
            sketch.hop(0, 0, hop, router, flow=flow, rtt_ms=rtt_ms)
    assert delays(sketch.build(tmp_path))[2, 4] == 40
