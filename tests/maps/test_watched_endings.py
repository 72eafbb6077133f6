"""A watched pair's ending is its own, and not that of the vantage which traced the prefix."""

import dataclasses

import pytest

from hopfleet.core.findings import Ending
from hopfleet.core.probes import Outcome
from hopfleet.maps import render
from hopfleet.maps.explain import detailed_route
from hopfleet.maps.queries.questions import watched
from tests.support.maps import Sketch, ip, prefix


@pytest.mark.parametrize("refused", [True, False])
def test_a_pair_that_does_not_get_through_is_in_doubt(tmp_path, refused):
    sketch = Sketch(1, vantages=2)
    sketch.job = dataclasses.replace(sketch.job, watched=((0, 0), (1, 0)))
    sketch.route(0, 0, [1, 2, 3], Ending.REACHED)
    sketch.hop(1, 0, 1, 7)
    refusal = {"outcome": Outcome.UNREACHABLE} if refused else {}
    for hop in [2, 3, 4] * 3:
        sketch.hop(1, 0, hop, 7 if refused else None, **refusal)
    map_ = sketch.build(tmp_path)
    answer = watched(map_)
    ending = "unreachable" if refused else "inconclusive"
    assert answer.in_doubt == 1
    assert [(each.vantage, each.ending) for each in answer.paths] == [
        ("v1", ending),
        ("v0", "reached"),
    ]
    heading = next(render.detailed_route(detailed_route(map_, "v1", prefix(0)), False))
    assert ("unreachable" if refused else "from another vantage") in heading


def test_a_lost_reply_measures_no_router(tmp_path):
    sketch = Sketch(1, vantages=2)
    sketch.job = dataclasses.replace(sketch.job, watched=((1, 0),))
    sketch.route(0, 0, [1, 2, 3, 4])
    sketch.approach(1, [7, 2])
    sketch.add("crossings", 0, 1, 2, 2)
    for _ in range(3):
        sketch.probe(1, 0, [7, 2, None, None])
    assert watched(sketch.build(tmp_path)).paths[0].unmeasured == [3, 4]


@pytest.mark.parametrize("other", [[1, 2, 6, 7], [1, 2, 5, 6, 7], [1, 2, 7]])
def test_the_last_hop_its_time_and_distance_are_the_pairs_own(tmp_path, other):
    sketch = Sketch(2, vantages=1, inventory={"edge": [4, 7]})
    sketch.job = dataclasses.replace(sketch.job, watched=((0, 1),))
    sketch.route(0, 0, [1, 2, 3, 4])
    sketch.probe(0, 0, other, flow=1)
    sketch.link(other)
    sketch.add("members", 1, 0)
    sketch.add("ends", 1, Ending.DARK, 0, 0, len(other), 7)
    sketch.probe(0, 1, other, rtt_ms=50.0)
    (path,) = watched(sketch.build(tmp_path)).paths
    assert (path.last_hop.address, path.rtt_ms) == (ip(7), 50.0)
    assert (path.hops, path.unmeasured) == (len(other), [])


def test_a_path_that_goes_on_after_its_last_hop_is_in_doubt(tmp_path):
    sketch = Sketch(1, vantages=1)
    sketch.job = dataclasses.replace(sketch.job, watched=((0, 0),))
    sketch.route(0, 0, [1, 2, 3])
    sketch.hop(0, 0, 5, 8, flow=1)
    answer = watched(sketch.build(tmp_path))
    assert (answer.in_doubt, answer.paths[0].ending) == (1, "inconclusive")


def test_a_longer_way_to_the_same_last_hop_puts_no_whole_trace_in_doubt(tmp_path):
    sketch = Sketch(1, vantages=1)
    sketch.job = dataclasses.replace(sketch.job, watched=((0, 0),))
    sketch.route(0, 0, [1, 2, 3])
    sketch.hop(0, 0, 5, 3, flow=1)
    answer = watched(sketch.build(tmp_path))
    assert (answer.in_doubt, answer.paths[0].ending, answer.paths[0].hops) == (0, "dark", 3)


def test_nor_does_a_longer_way_to_its_other_interface(tmp_path):
    sketch = Sketch(2, vantages=1)
    sketch.job = dataclasses.replace(sketch.job, watched=((0, 1),))
    sketch.route(0, 0, [1, 2, 3])
    sketch.add("members", 1, 0)
    sketch.add("ends", 1, Ending.DARK, 0, 0, 3, 3)
    sketch.add("aliases", 3, 1, 9)
    sketch.probe(0, 1, [1, 2, 3])
    sketch.hop(0, 1, 4, 9, flow=1)
    answer = watched(sketch.build(tmp_path))
    assert (answer.in_doubt, answer.paths[0].ending, answer.paths[0].hops) == (0, "dark", 3)


def anycast(ending, then):
    """The prefix ends so at router 3. The second vantage comes to router 8, and gets `then`."""
    sketch = Sketch(1, vantages=2)
    sketch.job = dataclasses.replace(sketch.job, watched=((1, 0),))
    sketch.route(0, 0, [1, 2, 3], ending)
    sketch.probe(1, 0, [6, 7, 8])
    sketch.join(0, 1, [6, 7])
    sketch.onward(0, [7, 8])
    sender = {Outcome.UNREACHABLE: 8, Outcome.REACHED: "2001:db8:1::1"}.get(then)
    sketch.hop(1, 0, 4, sender, outcome=then)
    return sketch


@pytest.mark.parametrize(
    ("ending", "then", "own"),
    [
        (Ending.REACHED, Outcome.UNREACHABLE, "unreachable"),
        (Ending.UNREACHABLE, Outcome.REACHED, "reached"),
        (Ending.REACHED, Outcome.REACHED, "reached"),
        (Ending.REACHED, Outcome.UNANSWERED, "inconclusive"),
        (Ending.UNREACHABLE, Outcome.UNANSWERED, "inconclusive"),
        (Ending.DARK, Outcome.UNANSWERED, "dark"),
    ],
)
def test_each_site_of_an_anycast_prefix_has_its_own_ending(tmp_path, ending, then, own):
    map_ = anycast(ending, then).build(tmp_path)
    answer = watched(map_)
    assert (answer.paths[0].ending, answer.in_doubt) == (own, own == "inconclusive")
    heading = next(render.detailed_route(detailed_route(map_, "v1", prefix(0)), False))
    assert ("from another vantage" in heading) == (then == Outcome.UNANSWERED)


def test_a_vantage_whose_probes_are_dropped_was_not_refused(tmp_path):
    sketch = Sketch(1, vantages=2)
    sketch.job = dataclasses.replace(sketch.job, watched=((1, 0),))
    sketch.route(0, 0, [1, 2, 3], Ending.UNREACHABLE)
    for _ in range(3):
        sketch.probe(1, 0, [7, None, None, None])
    map_ = sketch.build(tmp_path)
    assert watched(map_).paths[0].ending == "inconclusive"
    heading = next(render.detailed_route(detailed_route(map_, "v1", prefix(0)), False))
    assert "from another vantage" in heading


@pytest.mark.parametrize("code", [0, 1])
@pytest.mark.parametrize(("host", "ending"), [(1, ("unreachable", False)), (77, ("reached", True))])
def test_a_refusal_of_another_address_says_nothing_of_a_target_that_answers(
    tmp_path, code, host, ending
):
    sketch = Sketch(1, vantages=2)
    sketch.route(0, 0, [1, 2, 3], Ending.REACHED)
    sketch.join(0, 1, [11, 2])
    sketch.hop(1, 0, 4, 33, outcome=Outcome.UNREACHABLE, code=code, target=f"2001:db8:1::{host}")
    route = detailed_route(sketch.build(tmp_path), "v1", prefix(0))
    assert (route.ending, route.borrowed) == ending


def test_a_vantage_that_lacks_a_route_does_not_borrow_the_targets_answer(tmp_path):
    sketch = Sketch(1, vantages=2)
    sketch.route(0, 0, [1, 2, 3], Ending.REACHED)
    sketch.join(0, 1, [11, 2])
    sketch.probe(1, 0, [11, 2])
    sketch.link([11, 2])
    sketch.hop(1, 0, 4, 11, outcome=Outcome.UNREACHABLE, code=0, target="2001:db8:1::77")
    assert detailed_route(sketch.build(tmp_path), "v1", prefix(0)).ending == "unreachable"


def test_the_other_router_of_a_lan_refuses_only_its_other_addresses(tmp_path):
    sketch = Sketch(2, vantages=2, inventory={"a": [300], "b": [400]})
    sketch.route(0, 0, [100, 200, 300], Ending.REACHED)
    sketch.route(0, 1, [100, 200, 400, 500])
    sketch.join(0, 1, [110, 200])
    sketch.hop(1, 0, 4, 400, outcome=Outcome.UNREACHABLE, code=1, target="2001:db8:1::77")
    route = detailed_route(sketch.build(tmp_path), "v1", prefix(0))
    assert (route.ending, route.borrowed) == ("reached", True)
