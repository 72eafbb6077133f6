"""Paths that are known to come out wrong."""

from hopfleet.planner.rerouting import Milestones
from tests.planner.test_chains import bench
from tests.support.known import known_issue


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
