"""Paths that are known to come out wrong."""

import zlib

from hopfleet.core.findings import Ending
from hopfleet.planner.rerouting import Milestones
from tests.planner.test_arrivals import ODD, strangers
from tests.planner.test_chains import bench
from tests.support.known import known_issue
from tests.support.maps import Sketch, path_of


@known_issue("anycast among unicast prefixes")
def test_a_prefix_that_other_vantages_reach_elsewhere_is_told_apart():
    found, _ = strangers(lambda _: "a b c z", lambda flow: "a b d y" if flow.vantage else "a b c z")
    assert found == [ODD]


@known_issue("overlapping pairs of last hops")
def test_a_prefix_with_one_more_last_hop_is_told_apart():
    def odd(flow):  # the census's flow meets the usual one
        return "a b c z" if flow.number % 2 == zlib.crc32(flow.target) % 2 else "a b c y"

    assert strangers(lambda _: "a b c z", odd)[0] == [ODD]


@known_issue("a small route change is not noticed")
def test_a_change_that_moves_few_walks_is_noticed():
    ways = {}
    prober, tracer, tree = bench(lambda flow: ways.get(flow.number, "a b c"), "c")
    milestones, flows = Milestones(tracer), [tracer.flow(tree, 0) for _ in range(500)]
    for flow in flows:
        prober.run(tracer.ask(flow, 2, (), "span"))
        milestones.add(flow)
    ways[flows[0].number] = "a x c"
    assert prober.run(milestones.find_change())


@known_issue("a path stops short of a longer branch")
def test_a_path_is_as_long_as_its_pair_has_measured(tmp_path):
    sketch = Sketch(2, vantages=1)
    sketch.route(0, 0, [1, 2, 3])
    sketch.add("members", 1, 0)
    sketch.add("ends", 1, Ending.DARK, 0, 0, 5, 3)
    sketch.hop(0, 1, 5, 3)
    assert len(path_of(sketch.build(tmp_path), 0, 1).split()) >= 5


@known_issue("a path turns back")
def test_a_path_turns_off_at_a_router_whose_aliases_are_not_confirmed(tmp_path):
    sketch = Sketch(2, vantages=1)
    sketch.route(0, 0, [1, 60, 5, 4])
    sketch.link([5, 61, 9])
    sketch.link([60, 9])
    sketch.onward(1, [5, 61, 9])
    sketch.add("trees", 1, 0)
    sketch.add("members", 1, 1)
    assert path_of(sketch.build(tmp_path), 0, 1) == "1 60 9"


@known_issue("one branch vouches for another's silence")
def test_a_silence_that_only_one_branch_was_seen_to_cross_is_unknown(tmp_path):
    sketch = Sketch(1, vantages=2)
    sketch.route(0, 0, [1, 2, 4, None, 6])
    sketch.probe(0, 0, [1, 2, 3], flow=1)
    sketch.link([2, 3, 9, 6])
    sketch.join(0, 1, [11, 2])
    assert path_of(sketch.build(tmp_path), 1, 0).split()[3] == "?"
