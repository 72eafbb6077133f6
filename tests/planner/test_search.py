"""When a search has sent enough flows."""

from math import comb

import pytest

from hopfleet.evidence.rules import flows_needed
from hopfleet.planner import constants
from hopfleet.planner.model.graph import Graph
from hopfleet.planner.model.tree import Destination, Evidence, Tree
from hopfleet.planner.paths.steps import effort
from hopfleet.planner.paths.steps.effort import Aim, flows_due, stopping_point
from hopfleet.planner.paths.steps.search import Search
from tests.planner.test_checks import links
from tests.planner.test_rare_ways import draw, planted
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
    assert miss_chance(known + 1, flows) <= effort.MISS < miss_chance(known + 1, flows - 2)


def test_waves_widen_as_flows_go_astray_and_end_if_none_arrives():
    aim = Aim()
    waves = list(iter(lambda: aim.wave(3), 0))
    assert waves[0] == 3 < waves[1] and max(waves) <= effort.WIDEST_WAVE
    assert sum(waves) == effort.HOPELESS
    assert Aim(sent=10, hits=10).wave(3) == 3


def test_a_hot_routers_links_get_fewer_flows_and_least_if_they_cross_a_silence():
    graph = Graph(1, ())
    near, far = (graph.interface(address(name)) for name in "ab")
    direct, gap = ([graph.link(near, far, between).arc] for between in ((), (None,)))
    assert flows_due(direct) == flows_due(gap) == stopping_point(1)
    far.node.search_price = 1 + constants.HEAT_PRICE
    assert flows_due(gap) < 1 < stopping_point(1) / 2 < flows_due(direct) < stopping_point(1)


def stretch():
    """One link of a tree, and a function for the flows that it deserves."""
    graph = Graph(1, ())
    near, far = (graph.interface(address(name)) for name in "ab")
    tree = Tree(graph, Destination(0, constants.DOUBT), 0, None)
    tree.add(link := graph.link(near, far, ()), Evidence.MEASURED)

    def flows(cost=1.0, shared=0):
        return effort.flows_worth([link.arc], effort.worth(tree, link.arc, shared, 0) / cost)

    return link, flows


def test_twice_the_cost_is_worth_one_flow_less_and_a_router_without_room_gets_none():
    link, flows = stretch()
    assert flows(2) == pytest.approx(flows() - 1)
    link.far.node.search_price = 1 + constants.HEAT_PRICE
    assert flows() == 0


def test_a_stretch_gets_fewer_flows_the_more_of_it_has_been_searched():
    _, flows = stretch()
    assert flows() > flows(shared=1) > flows(shared=len(effort.LINK_WORTH) - 1) == 0


def classes(way, chains):
    """A tree for each chain, and each of its own origin."""
    prober, tracer, first = planted(way, chains[0])
    trees, graph = [first], tracer.graph
    for chain in chains[1:]:
        goal = graph.interface(address(chain.split()[-1]))
        trees.append(tree := Tree(graph, Destination(0, constants.DOUBT), 0, goal))
        tree.ingresses = first.ingresses
        for vantage, start in enumerate(graph.vantages):
            for link in links(graph, f"v{vantage} {chain}", start):
                tree.add(link, Evidence.MEASURED)
        tree.add(graph.link(goal, graph.end, ()), Evidence.MEASURED)
    return prober, tracer, trees


@pytest.mark.parametrize(("sides", "most"), [("b", 0), ("bx", 10)])
def test_a_searched_stretch_gets_further_flows_only_at_a_fork(sides, most):
    def way(flow):
        return f"a {sides[draw(flow, len(sides))]} c z"

    prober, tracer, trees = classes(way, ["a b c z"] * 2)
    prober.run(Search(tracer, trees[0], 1_000).run())
    sent = len(prober.sent)
    prober.run(Search(tracer, trees[1], 1_000).run())
    assert bool(most) <= len(prober.sent) - sent <= most


def test_a_new_link_is_left_only_once_a_second_side_is_very_unlikely():
    prober, tracer, [tree] = classes(lambda _: "a b c z", ["a b c z"])
    prober.run(Search(tracer, tree).run())
    for name in "bc":
        flows = {flow.number for flow, result in prober.sent if result.responder == address(name)}
        assert miss_chance(2, len(flows) + 1) < 0.003  # with the flow that found the link


def test_a_class_looks_for_the_side_that_another_of_its_block_has():
    prober, tracer, trees = classes(lambda flow: f"a {'bx'[draw(flow, 2)]} c z", ["a b c z"] * 2)
    trees[1].destination = trees[0].destination
    for tree in trees:
        prober.run(Search(tracer, tree, 1_000).run())
        assert tracer.graph.interface(address("x")).node in tree.next


def test_a_hub_answers_searches_for_its_links_and_not_for_the_classes_that_cross_it():
    chains, current = [f"a hub z{n}" for n in range(400)], []
    prober, tracer, trees = classes(lambda _: current[-1], chains)
    replies = []
    for chain, tree in zip(chains, trees, strict=True):
        current.append(chain)
        tree.fresh = tree.next[tracer.graph.interface(address("a")).node][:]
        prober.run(Search(tracer, tree, 1_000).run())
        replies.append(sum(result.responder == address("hub") for _, result in prober.sent))
    assert 0 < replies[-100] == replies[-1] < 2 * len(trees)


def test_a_search_is_as_careful_on_a_map_of_any_size():
    def probes(interfaces):
        prober, tracer, tree = planted(lambda _: "a b c z", "a b c z")
        for number in range(interfaces):
            tracer.graph.interface(address(f"r{number}"))
        prober.run(Search(tracer, tree).run())
        return len(prober.sent)

    assert probes(0) == probes(20_000)


def test_flows_across_a_silence_count_without_a_reply_from_the_hot_router_before_it():
    prober, tracer, tree = planted(lambda _: "a * c z", "a * c z", vantages=1)
    prober.heat = lambda at: 0.4 * (at == address("a"))
    prober.load_s = lambda _: 1
    tracer.graph.interface(address("a")).node.price = 6
    prober.run(Search(tracer, tree).run())
    [link] = tracer.graph.interface(address("a")).after.values()
    assert link.flows >= stopping_point(1)
    assert sum(result.responder == address("a") for _, result in prober.sent) < link.flows / 2
    assert len(prober.sent) < 100


def test_a_vantage_whose_flows_meet_the_tree_too_early_is_walked_again():
    ways = "a c d e z", "a p q c d e z"
    prober, tracer, tree = planted(lambda _: ways[0], ways[1], 1, Evidence.GUESSED)
    a, c = (tracer.graph.interface(address(name)).node for name in "ac")
    tree.fresh = tree.next[c][:]  # other trees have searched the routers before it
    prober.run(Search(tracer, tree).run())
    assert tree.next[a][0].far is c


def test_a_vantage_behind_a_per_packet_balancer_leaves_shared_routers_to_the_others():
    prober, tracer, tree = planted(lambda _: "a b c z", "a b c z", vantages=2)
    tracer.proving.unsteady.add(1)
    tracer.proving.wavering_from.add((1, address("a")))
    tree.fresh = tree.next[tracer.graph.interface(address("b")).node][:]
    prober.run(Search(tracer, tree).run())
    assert {flow.vantage for flow, _ in prober.sent} == {0}
