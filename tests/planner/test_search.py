"""When a search has sent enough flows."""

from math import comb

import pytest

from hopfleet.planner import constants
from hopfleet.planner.effort import Effort, flows_due, stopping_point
from hopfleet.planner.graph import Graph
from hopfleet.planner.search import Aim
from hopfleet.planner.tree import Destination, Evidence, Tree
from hopfleet.topology.rules import flows_needed
from tests.support.instant import address


def miss_chance(links, flows):
    """That so many flows leave one of these equally likely links unmet."""
    return sum((-1) ** (n + 1) * comb(links, n) * (1 - n / links) ** flows for n in range(1, links))


def test_the_stopping_points_are_the_mdas_at_its_usual_confidence():
    usual = [6, 11, 16, 21, 27, 33, 38, 44, 51, 57, 63, 70, 76, 83, 90, 96]
    more = [flows_needed(known, 0.05) - flows for known, flows in enumerate(usual, 1)]
    assert set(more) <= {0, 1}  # the table is exact, and the formula a bound
    assert more[:6] == [0] * 6


@pytest.mark.parametrize("known", [1, 2, 3, 7, 15, 31])
def test_a_stopping_point_keeps_the_chance_of_a_miss_and_wastes_no_flows(known):
    flows = stopping_point(known)
    assert miss_chance(known + 1, flows) <= constants.MISS < miss_chance(known + 1, flows - 2)


def test_waves_widen_as_flows_go_astray_and_end_if_none_arrives():
    aim = Aim()
    waves = list(iter(lambda: aim.wave(3), 0))
    assert waves[0] == 3 < waves[1] and max(waves) <= constants.WIDEST_WAVE
    assert aim.is_hopeless
    assert Aim(sent=10, hits=10).wave(3) == 3


def test_a_hot_routers_links_get_fewer_flows_and_least_if_they_cross_a_silence():
    graph = Graph(1, ())
    near, far = (graph.interface(address(name)) for name in "ab")
    direct, gap = ([graph.link(near, far, between).arc] for between in ((), (None,)))
    assert flows_due(direct) == flows_due(gap) == stopping_point(1)
    far.node.price = 1 + constants.HEAT_PRICE
    assert flows_due(gap) < 1 < stopping_point(1) / 2 < flows_due(direct) < stopping_point(1)


def stretch(networks=()):
    """One link of a tree, and a function for the flows that it deserves."""
    graph = Graph(1, ())
    near, far = (graph.interface(address(name)) for name in "ab")
    tree = Tree(graph, Destination(0, constants.DOUBT, networks=set(networks)), 0, None)
    tree.add(link := graph.link(near, far, ()), Evidence.MEASURED)
    effort = Effort(graph, shards=1)
    return link, effort, lambda cost=1.0: effort.flows(tree, near.node, cost)


def test_twice_the_cost_is_worth_one_flow_less_and_the_hottest_router_gets_none():
    link, _, flows = stretch()
    assert flows(2) == pytest.approx(flows() - 1)
    link.far.node.price = 1 + constants.HEAT_PRICE
    assert flows() < 1


def test_flows_toward_other_prefixes_spare_no_search_in_the_last_network():
    for networks in (), [address("a")[: constants.NETWORK_BYTES]]:
        link, _, flows = stretch(networks=networks)
        before = flows()
        link.cross(1000)
        assert flows() == before if networks else flows() < 1


def test_searches_get_more_flows_where_they_keep_finding_links():
    _, effort, flows = stretch()
    usual, effort.tries = flows(), 5_000
    assert flows() == usual
    effort.finds = 100
    assert flows() > usual + 2
