"""A walk infers no silent router's distance. Other trees have all gone "a b * c d"."""

import pytest

from hopfleet.planner.model.tree import Evidence
from hopfleet.planner.paths.tracing.walk import Walk
from tests.planner.test_chains import VANTAGES, bench
from tests.planner.test_checks import links

USUAL = "v a b * c d e z"


def walked(true, in_tree):
    """The hops that were asked, and the vantage's reference path."""
    prober, tracer, tree = bench(lambda _: true, "z")
    graph, start = tracer.graph, tracer.graph.vantages[0]
    tracer.far_sighted.update(range(VANTAGES))
    usual = links(graph, USUAL, start)
    arcs = [None, None, *[link.arc for link in usual]]
    for _ in range(2000):
        for earlier, before, arc in zip(arcs, arcs[1:], arcs[2:], strict=False):
            tracer.stretches.learn(arc, before, earlier)
    for link in [*usual[-in_tree:], graph.link(tree.goal, graph.end, ())]:
        tree.add(link, Evidence.BRIDGED)
    prober.run(Walk(tracer, tree, tracer.flow(tree, 0), "span").run(start, 0))
    reference_path = list(tree.reference_path(start.node))[:-1]
    names = [
        "* " * len(k.between) + k.links[0].far.address[8:].decode().strip() for k in reference_path
    ]
    return {result.hop_limit for _, result in prober.sent}, " ".join(names)


@pytest.mark.parametrize("in_tree", [2, 5], ids=["before the tree", "in the tree"])
def test_one_reply_places_the_usual_silence(in_tree):
    assert walked(USUAL, in_tree) == ({5}, USUAL)


def test_a_path_that_ends_before_the_trees_silence_is_measured():
    assert walked("v a z", 5)[1] == "v a z"


@pytest.mark.parametrize("true", ["v a b x y d e z", "v a b x y * c d e z", "v a e z"])
def test_a_flow_that_goes_another_way_is_not_given_the_usual_silence(true):
    assert walked(true, 2)[1] == true
