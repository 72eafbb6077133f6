"""A tight router that has no identity is spared like any other that holds the round up."""

import pytest

from hopfleet.core.addresses import parse
from hopfleet.core.bookings import NAMELESS
from hopfleet.planner.model.graph import THE_TARGET
from hopfleet.planner.model.tree import Evidence
from hopfleet.planner.paths.steps.search import Search
from tests.planner.test_checks import links
from tests.planner.test_rare_ways import planted
from tests.support.instant import address

NAMES = pytest.mark.parametrize("name", [NAMELESS, parse("fe80::1")], ids=["target", "link_local"])


def replies_of_x(name, heat, plant):
    """In one search from one vantage, all of whose flows pass it."""
    prober, tracer, tree = planted(lambda _: "a x c z", "c z", vantages=1)
    plant(tracer, tree)
    prober.heat = lambda at: heat * (at == name)
    prober.learned_rate = lambda at, kind=None: 1.0 if at == name and kind is None else None
    answer, replies = prober._answer, []

    def without_identity(flow, hop, now):
        fields = answer(flow, hop, now)
        if fields and fields["responder"] == address("x"):
            replies.append(flow)
            fields["responder"] = flow.target if name == NAMELESS else name
        return fields

    prober._answer = without_identity
    prober.run(Search(tracer, tree).run())
    return len(replies)


@NAMES
def test_a_search_soon_gives_up_flows_that_stray_to_a_hot_one(name):
    def plant(tracer, tree):
        for link in links(tracer.graph, "a r c"):
            tree.add(link, Evidence.MEASURED)

    assert replies_of_x(name, 1, plant) < replies_of_x(name, 0, plant) / 4


@NAMES
def test_a_new_stretch_across_a_hot_one_gets_fewer_flows(name):
    def plant(tracer, tree):
        graph, between = tracer.graph, (THE_TARGET if name == NAMELESS else name,)
        link = graph.link(graph.interface(address("a")), graph.interface(address("c")), between)
        link.arc.flows = 10
        link.far.node.is_egress = False
        tree.fresh.clear()
        tree.add(link, Evidence.MEASURED)

    assert replies_of_x(name, 1, plant) < replies_of_x(name, 0, plant) / 4
