"""The link into 31 took the place of that into 30 in mid-round, so no path ever had both."""

import pytest

from hopfleet.core.findings import RECHECK, Purpose
from tests.maps.test_branches import infer, measure, one_router
from tests.support.known import known_issue
from tests.support.maps import Sketch, path_of


@pytest.mark.parametrize("reference_path", [[32, 50], [40, 51]], ids=["on it", "in a lent diamond"])
def test_a_tree_is_not_lent_a_link_that_came_or_went(tmp_path, reference_path):
    sketch = Sketch()
    one_router(sketch, 30, 31, 32)
    one_router(sketch, 50, 51)
    for tree, link in (0, 30), (2, 31):
        measure(sketch, tree, [1, 2, 32, 50, 6], [1, 2, link, 50, 6], [1, 2, 40, 51, 6])
        sketch.add("displaced", link)
    infer(sketch, 1, [11, 2, *reference_path, 6, 7])
    sketch.join(2, 1, [11, 2])
    map_ = sketch.build(tmp_path)
    assert set(path_of(map_, 1, 1).split()[2].split("|")) == {"32", "40"}
    assert set(path_of(map_, 1, 2).split()[2].split("|")) == {"31", "32", "40"}


@pytest.mark.parametrize(("after_s", "listed"), [(300, {"30"}), (1, {"30", "31"})])
def test_a_reopened_proof_adds_no_later_route_to_a_finished_tree(tmp_path, after_s, listed):
    """Within one proof, another answer is a per-packet balancer's."""
    sketch = Sketch()
    measure(sketch, 0, [1, 2, 30, 50, 6])
    measure(sketch, 2, [1, 2, 31, 50, 7])
    sketch.join(0, 1, [11, 2])
    sketch.hop(0, 0, 3, 30, step="prove", time=1.7e9)
    sketch.hop(0, 0, 3, 31, step="prove", time=1.7e9 + after_s)
    map_ = sketch.build(tmp_path)
    for vantage in 0, 1:
        assert set(path_of(map_, vantage, 0).split()[2].strip("!").split("|")) == listed


@pytest.mark.parametrize(("again", "listed"), [(30, {"30", "31", "32"}), (31, {"32"})])
def test_nor_any_link_of_a_bundle_whose_flows_were_dealt_anew(tmp_path, again, listed):
    sketch = Sketch()
    one_router(sketch, 30, 31, 32)
    measure(sketch, 0, *([1, 2, link, 50, 6] for link in (30, 31, 32)))
    infer(sketch, 1, [11, 2, 32, 50, 6, 7])
    sketch.hop(0, 0, 3, 30, flow=77)
    sketch.hop(0, 0, 3, again, flow=77, step=RECHECK, purpose=Purpose.SAMPLE)
    assert set(path_of(sketch.build(tmp_path), 1, 1).split()[2].split("|")) == listed


def test_nor_a_link_that_no_prefix_has_met_beside_another(tmp_path):
    sketch = Sketch()
    one_router(sketch, 30, 31)
    for tree, link in enumerate([30, 31]):
        measure(sketch, tree, [1, 2, link, 50, 6])
        sketch.join(tree, 1, [11, 2])
    map_ = sketch.build(tmp_path)
    assert [path_of(map_, 1, tree) for tree in (0, 1)] == ["11 2 30 50 6", "11 2 31 50 6"]


@pytest.mark.parametrize(("is_retraced", "listed"), [(False, {"30", "32"}), (True, {"32"})])
def test_nor_a_link_that_only_a_second_trace_has_met(tmp_path, is_retraced, listed):
    sketch = Sketch()
    one_router(sketch, 30, 32)
    measure(sketch, 2, [1, 2, 32, 50, 6])
    infer(sketch, 1, [11, 2, 32, 50, 6, 7])
    if is_retraced:
        sketch.add("outdated", 0, next(sketch.ids))
    measure(sketch, 0, *([1, 2, link, 50, 6] for link in (30, 32)))
    assert set(path_of(sketch.build(tmp_path), 1, 1).split()[2].split("|")) == listed


@known_issue("routes that never rest")
def test_a_tree_that_is_not_traced_again_lists_no_links_of_two_states(tmp_path):
    sketch = Sketch()
    one_router(sketch, 30, 31, 32)
    measure(sketch, 0, [1, 2, 32, 50, 6])
    for link, time in (30, 1.7e9), (31, 1.7e9 + 200):
        sketch.probe(0, 0, [1, 2, link, 50, 6], flow=link, time=time)
        sketch.link([2, link, 50])
        sketch.add("displaced", link)
    links = path_of(sketch.build(tmp_path), 0, 0).split()[2].strip("!")
    assert not {"30", "31"} <= set(links.split("|"))
