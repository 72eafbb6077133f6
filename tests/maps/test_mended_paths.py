"""What the planner wrote gives way to what flows were seen to do."""

from dataclasses import replace

import pytest

from hopfleet.core.findings import Ending
from tests.maps.test_branches import measure, one_router
from tests.maps.test_false_branches import graft, take_turns
from tests.support.known import known_issue
from tests.support.maps import Sketch, path_of


@pytest.fixture
def sketch():
    return Sketch(4, vantages=2)


@pytest.mark.parametrize("watched", [(), ((1, 0),)])
@pytest.mark.parametrize(("turn", "path"), [([13, 14], "13! 14!"), ([13, 14, 15], "13! 14! 15!")])
def test_a_vantage_whose_own_way_loops_gets_one_turn(sketch, tmp_path, watched, turn, path):
    sketch.job = replace(sketch.job, watched=watched)
    sketch.route(0, 0, [1, 2, 3])
    sketch.probe(1, 0, [11, 12, *turn * 8])
    assert path_of(sketch.build(tmp_path), 1, 0) == f"11! 12! {path} ?"


def test_a_doubted_step_gives_way_to_the_one_that_flows_took(sketch, tmp_path):
    """It leads back, so the path went round and ended."""
    sketch.link([4, 3], per_packet=True)
    sketch.onward(0, [4, 3], ends=False)
    measure(sketch, 0, [1, 2, 3, 4, 5, 6])
    sketch.join(0, 1, [11, 2])
    assert path_of(sketch.build(tmp_path), 1, 0) == "11 2 3 4 5 6"


def test_an_end_behind_a_per_packet_balancer_gives_way_to_flows_that_went_on(sketch, tmp_path):
    measure(sketch, 0, [1, 2, 30, 4, 5, 6])
    one_router(sketch, 30, 31)
    sketch.link([31, 4])
    sketch.link([12, 31], per_packet=True)
    sketch.join(0, 1, [11, 12, 31])
    sketch.onward(0, [31])
    assert path_of(sketch.build(tmp_path), 1, 0).split()[3:] == ["4", "5", "6"]


def test_a_tail_lists_no_router_that_follows_its_graft_on_the_base(sketch, tmp_path):
    take_turns(sketch, 0, [1, 2, 3, 4, 5, 6, 7])
    sketch.hop(0, 0, 4, 6)  # by a shorter branch
    sketch.onward(0, [1, 2, 3, 4, 5, 6, 7])
    graft(sketch, 1, 0, [5, 8])
    hops = path_of(sketch.build(tmp_path), 0, 1).replace("|", " ").split()
    assert {"5", "8"} <= {*hops} and not {"6", "7"} & {*hops}


@pytest.mark.parametrize("times", [6, pytest.param(1, marks=known_issue("a tree with few flows"))])
def test_a_wide_bundle_beside_a_silent_router_lists_only_the_links_in_use(sketch, tmp_path, times):
    wide = range(100, 108)
    one_router(sketch, *wide)
    measure(sketch, 0, *([1, 2, each, 6] for each in wide))
    measure(sketch, 1, *[[1, 2, 100, 7], [1, 2, None, 8, 7]] * times)
    sketch.join(1, 1, [11, 2])
    assert path_of(sketch.build(tmp_path), 1, 1).split()[2] == "100"


def test_an_end_stands_though_the_census_came_by_a_longer_branch(sketch, tmp_path):
    sketch.route(0, 0, [1, 2, 30, 40])
    sketch.join(0, 1, [11, 2])
    sketch.add("ends", 0, Ending.DARK, 0, 0, 5, 41)
    for hop in 4, 5:
        sketch.hop(0, 0, hop, 41, flow=hop)
    assert path_of(sketch.build(tmp_path), 1, 0) == "11 2 30 40"
