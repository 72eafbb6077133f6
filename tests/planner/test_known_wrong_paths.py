"""Paths that are known to come out wrong."""

import zlib

from hopfleet.planner.rerouting import Milestones
from tests.planner.test_arrivals import ODD, strangers
from tests.planner.test_chains import bench
from tests.support.known import known_issue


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
