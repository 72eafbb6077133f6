"""Whatever the planner wrote, no path goes against what was measured."""

from dataclasses import replace

import numpy as np
import pytest

from hopfleet.core.findings import Ending
from hopfleet.maps.paths import hop_lists, infer
from tests.support.maps import Sketch, ip, path_of


def watching(sketch, *pairs):
    sketch.job = replace(sketch.job, watched=pairs)
    return sketch


def member(sketch, prefix, tree, last_hop, hop):
    sketch.add("members", prefix, tree)
    sketch.add("ends", prefix, Ending.DARK, 0, 0, hop, last_hop)
    sketch.hop(0, prefix, hop, last_hop)


@pytest.mark.parametrize(
    ("measured", "shown"),
    [
        ([1, 2, 6, 7, 8, 4], "1! 2! 6! 7! 8! 4!"),
        ([1, 2, 6, None, 4], "1! 2! 6! * 4!"),
        ([1, 2, 4], "1! 2! 4!"),
    ],
)
def test_a_watched_flow_replaces_the_way_of_its_tree(tmp_path, measured, shown):
    sketch = watching(Sketch(3, vantages=1), (0, 1))
    sketch.route(0, 0, [1, 2, 3, 4])
    member(sketch, 1, 0, 4, len(measured))
    member(sketch, 2, 0, 4, 4)
    sketch.probe(0, 1, measured)
    sketch.link(measured)
    map_ = sketch.build(tmp_path)
    assert path_of(map_, 0, 1) == shown
    assert path_of(map_, 0, 2) == "1 2 3 4!"


def test_a_watched_flow_that_is_one_of_its_trees_is_measured_and_keeps_its_way_round(tmp_path):
    sketch = watching(Sketch(2, vantages=1), (0, 1))
    sketch.route(0, 0, [1, 2, 3, 4])
    sketch.probe(0, 0, [1, 2, 5, 4], flow=1)
    sketch.link([2, 5, 4])
    member(sketch, 1, 0, 4, 4)
    sketch.probe(0, 1, [1, 2, 5, 4])
    map_ = sketch.build(tmp_path)
    assert path_of(map_, 0, 1) == "1! 2! 5! 4!"
    inferred = infer(map_.index, np.array([0]), np.array([1]))
    assert set(hop_lists(map_, inferred)[0][2].addresses) == {ip(3), ip(5)}  # as `crossing` has it


def test_a_path_goes_on_where_its_pair_met_a_further_router(tmp_path):
    sketch = Sketch(2, vantages=1)
    sketch.route(0, 0, [1, 2, 3])
    member(sketch, 1, 0, 9, 5)
    sketch.link([9, 8])
    assert path_of(sketch.build(tmp_path), 0, 1) == "1 2 3 ? 9! ?"


def test_a_tree_that_never_comes_near_its_last_hop_has_no_end(tmp_path):
    sketch = Sketch(1, vantages=2)
    sketch.route(0, 0, [1, 2, 3])
    sketch.join(0, 1, [11, 2])
    member(sketch, 0, 0, 9, 12)
    assert path_of(sketch.build(tmp_path), 1, 0) == "11 2 3 ?"


def fleet_of_two(origins):
    """Vantage 0 reaches them all, each numbered from a network of its own."""
    sketch = Sketch(origins, vantages=2)
    for n in range(origins):
        sketch.route(0, n, [1, 2, f"2001:db8:f{n}::1"])
    sketch.probe(1, 0, [11, 12, 13, 2])
    sketch.link([11, 12, 13, 2])
    sketch.join(0, 1, [11, 12, 13, 2])
    return sketch


def test_a_vantage_that_lost_some_paths_is_named(tmp_path):
    manifest = fleet_of_two(2).build(tmp_path).manifest
    assert (manifest.missing.vantages, manifest.partial) == ({"v1": "lost_paths"}, True)


def test_paths_that_an_outage_cut_short_say_so(tmp_path):
    sketch = fleet_of_two(4)
    for n in 1, 2, 3:
        sketch.probe(1, n, [11, 12, 13, None])
        sketch.join(n, 1, [11, 12, 13])
        sketch.onward(n, [13])
    map_ = sketch.build(tmp_path)
    assert path_of(map_, 1, 2) == "11! 12! 13! ?"
    assert map_.manifest.missing.vantages == {"v1": "lost_paths"}


def test_probes_join_no_two_routers_of_the_inventory(tmp_path):
    sketch = Sketch(1, vantages=1, inventory={"a": [2], "b": [3]})
    sketch.route(0, 0, [1, 2, 3])
    sketch.add("aliases", 2, 1, 3)
    map_ = sketch.build(tmp_path)
    assert map_.router_id("a") != map_.router_id("b")


def test_a_path_turns_off_where_it_first_meets_a_router_of_its_tail(tmp_path):
    sketch = Sketch(2, vantages=1)
    sketch.route(0, 0, [1, 60, 5, 4])
    sketch.add("aliases", 60, 1, 61)
    sketch.link([5, 61, 9])
    sketch.onward(1, [5, 61, 9])
    sketch.add("trees", 1, 0)
    sketch.add("members", 1, 1)
    assert path_of(sketch.build(tmp_path), 0, 1) == "1 60 9"


def test_a_member_in_the_wrong_tree_lends_the_others_no_branch(tmp_path):
    sketch = Sketch(3, vantages=1)
    sketch.route(0, 0, [1, 2, 3, 4])
    member(sketch, 1, 0, 4, 4)
    member(sketch, 2, 0, 4, 4)
    sketch.probe(0, 1, [1, 2, 7, 4])
    sketch.link([2, 7, 4])
    assert path_of(sketch.build(tmp_path), 0, 2) == "1 2 3 4!"


def test_a_vantage_that_hangs_on_one_silent_last_hop_has_had_no_outage(tmp_path):
    sketch = fleet_of_two(4)
    for n in 1, 2:
        sketch.join(n, 1, [11, 12, 13, 2])
    sketch.probe(1, 3, [11, None, None])
    assert not sketch.build(tmp_path).manifest.partial


def test_a_first_hop_has_come_by_no_link(tmp_path):
    sketch = Sketch(1, vantages=2)
    sketch.route(0, 0, [1, 2, 3, 4])
    sketch.link([2, 7, 3])
    sketch.probe(1, 0, [7, 3, 4])
    assert path_of(sketch.build(tmp_path), 0, 0) == "1! 2! 3! 4!"
