"""What a round did not measure is neither the same as before, nor gone."""

from dataclasses import replace

import pytest

from hopfleet.core.probes import Outcome
from hopfleet.inputs import parse_pairs
from hopfleet.mapfile.index import LinkViews
from hopfleet.maps.changes import render
from hopfleet.maps.changes.history import path_history
from hopfleet.maps.diff import diff, pair_changes
from hopfleet.maps.explain import detailed_route
from tests.maps.test_changed_pairs import built, changes, traced
from tests.maps.test_delays import timed
from tests.support.maps import Sketch, prefix, short

QUICK = {1: 1, 2: 3, 3: 5, 4: 7, 9: 9}


def customer(times, witnesses=2, target_ms=None):
    """Some vantages trace prefix 0. The last has only reached router 2, and prefix 1 ends there."""
    sketch = Sketch(2, vantages=3)
    sketch.route(0, 1, [1, 2])
    for vantage in range(witnesses):
        sketch.route(vantage, 0, list(times), rtt_ms=999)
        for hop, (router, rtt_ms) in enumerate(times.items(), 1):
            sketch.hop(vantage, 0, hop, router, rtt_ms=rtt_ms)
        if target_ms:
            sketch.hop(vantage, 0, 6, "2001:db8:1::1", outcome=Outcome.REACHED, rtt_ms=target_ms)
    sketch.probe(2, 0, [1, 2])
    sketch.approach(2, [1, 2])
    sketch.add("crossings", 0, 2, 2, 2)
    return sketch


@pytest.mark.parametrize("is_older", [False, True])
@pytest.mark.parametrize(("witnesses", "expected"), [(2, "latency"), (1, "unconfirmed")])
def test_a_slower_link_counts_for_pairs_that_did_not_time_it(
    tmp_path, witnesses, expected, is_older
):
    slow = QUICK | {4: 87, 9: 89}
    maps = built(tmp_path, customer(QUICK, witnesses), customer(slow, witnesses))
    if is_older:
        maps[0].index = replace(maps[0].index, link_views=LinkViews())
    for order in maps, maps[::-1]:
        assert changes(order, (2, 0), (0, 1)) == [[expected], []]
    if expected == "latency":
        (answer,) = pair_changes(*maps, parse_pairs([("v2", prefix(0))]))
        assert [answer.rtt_ms_before, answer.rtt_ms_after] == pytest.approx([9, 89], abs=1)


def test_a_step_that_no_flow_has_timed_is_in_doubt_if_what_follows_is_slower(tmp_path):
    rounds = customer(QUICK), customer(QUICK | {4: 87, 9: 89})
    hops = rounds[1].rows["hops"]
    hops[:] = [(*row[:6], int(row[7] > 3), *row[7:]) for row in hops]  # another flow from hop 4 on
    assert changes(built(tmp_path, *rounds), (2, 0), (0, 1)) == [["unconfirmed"], []]


def test_a_router_that_answers_later_makes_no_path_slower(tmp_path):
    maps = built(tmp_path, customer(QUICK), customer(QUICK | {3: 85}))
    assert "latency" not in changes(maps, (2, 0))[0]


@pytest.mark.parametrize(("target_ms", "expected"), [(91, ["latency"]), (12, [])])
def test_a_target_may_be_slower_behind_its_last_hop(tmp_path, target_ms, expected):
    maps = built(tmp_path, *(customer(QUICK, target_ms=ms) for ms in (11, target_ms)))
    assert changes(maps, (0, 0), (2, 0), (0, 1)) == [expected, expected, []]


def test_a_cancelled_round_loses_no_hop_that_it_did_not_probe(tmp_path):
    old, new = traced([1, 2, 3, 8, 9]), Sketch(1, vantages=1)
    old.probe(0, 0, [1, 2, 4, 8, 9], flow=1)
    old.link([2, 4, 8])
    new.probe(0, 0, [1, 2, 5])
    maps = old.build(tmp_path / "1"), new.build(tmp_path / "2", 2, cancelled=True)
    assert changes(maps, (0, 0)) == [["branch", "unconfirmed"]]
    history = path_history(maps, "v0", prefix(0))
    now = history.versions[0]
    assert set(map(short, now.lost)) <= {3} and {4, 8, 9} <= set(map(short, now.only_before))
    assert "perhaps only missed" in "\n".join(render.path_history(history, every_path=False))


def test_a_branch_that_was_only_missed_is_not_lost_with_one_that_went(tmp_path):
    old, new = traced([1, 2, 3, 8, 20, 30, 90]), traced([1, 2, 5, 8, 20, 30, 90])
    old.probe(0, 0, [1, 2, 3, 8, 21, 31, 90], flow=1)
    old.link([8, 21, 31, 90])
    old.probe(0, 0, [1, 2, 5, 8], flow=2)
    old.link([2, 5, 8])
    now = path_history(built(tmp_path, old, new), "v0", prefix(0)).versions[0]
    assert [list(map(short, each)) for each in (now.lost, now.only_before)] == [[3], [21, 31]]


def shifted():
    """Two rounds. A flow has left the short branch by router 20, which moves its later hops."""
    old, new = (traced([10, 70, 80, 30, 40, 50, 60]) for _ in range(2))
    old.probe(0, 0, [10, 20, 30], flow=1)
    old.link([10, 20, 30])
    for sketch, answer in (old, 50), (new, 40):
        sketch.hop(0, 0, 5, answer, flow=2)
    return old, new


def test_ways_do_not_part_where_a_probe_was_only_moved_by_a_hop(tmp_path):
    (reroute,) = diff(*built(tmp_path, *shifted())).reroutes
    assert [short(each.address) for each in (reroute.before, reroute.after)] == [20, 70]


@pytest.mark.parametrize("first_ms", [2, 170])
def test_no_link_is_the_slowest_beside_a_stretch_that_adds_more(tmp_path, first_ms):
    sketch = timed(Sketch(), 0, {1: first_ms, 2: first_ms + 2, 3: first_ms + 42})
    route = detailed_route(sketch.build(tmp_path), "v0", prefix(0))
    assert route.slowest_hop == (3 if first_ms == 2 else None)


def test_nor_beside_unknown_hops(tmp_path):
    sketch = timed(Sketch(1, vantages=2), 0, {5: 1, 8: 3, 9: 25})
    for hop, router, rtt_ms in (1, 1, 1), (4, 8, 175), (5, 9, 197):
        sketch.hop(1, 0, hop, router, rtt_ms=rtt_ms)
    sketch.add("crossings", 0, 1, 4, 8)
    route = detailed_route(sketch.build(tmp_path, cancelled=True), "v1", prefix(0))
    assert [hop.evidence for hop in route.hops[1:3]] == ["unknown"] * 2
    assert (route.hops[4].delay_ms, route.slowest_hop) == (11, None)
