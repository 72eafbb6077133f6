"""What one reply says about the router before it."""

from dataclasses import replace
from random import Random

import pytest

from hopfleet.core.job import Budget, Router
from hopfleet.core.probes import Outcome
from hopfleet.planner.model.tree import Destination, Evidence, Tree
from hopfleet.planner.paths.tracing.stepping import step_from
from hopfleet.planner.paths.tracing.tracer import Tracer
from tests.support.graphs import address
from tests.support.instant import InstantProber
from tests.support.lab import tiny


@pytest.mark.parametrize("is_reply_source", [True, False])
def test_the_hop_before_is_asked_only_where_the_reply_may_be_a_reply_source(is_reply_source):
    """The tree has a > x and b > y, where x and y are one router's. A flow aimed at a draws y."""
    path = ["gateway", "a" if is_reply_source else "b", "y", "last"]

    def answer(flow, hop, now):
        name = path[hop - 1]
        return {"outcome": Outcome.TIME_EXCEEDED, "responder": address(name), "quoted_hop_limit": 1}

    prober, listed = (
        InstantProber(answer),
        Router("r", (address("x"), address("y")), Budget()),
    )
    tracer = Tracer(prober, replace(tiny(1).job(), inventory=(listed,)), Random(0))
    at = {name: tracer.graph.interface(address(name)) for name in ["a", "b", "x", "y", "last"]}
    tree = Tree(tracer.graph, Destination(0, 0.01), 0, at["last"])
    for step in "a x", "b y", "x last":
        tree.add(tracer.graph.link(*map(at.get, step.split()), ()), Evidence.MEASURED)
    at["x"].seen_by = 0b10 if is_reply_source else 0b11
    prober.run(step_from(tracer, tree, tracer.flow(tree, 0), at["a"].node, 2, "search"))
    assert ((at["y"], ()) in at["a"].after) == is_reply_source
    assert is_reply_source or len(prober.sent) == 1
