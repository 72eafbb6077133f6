"""Routers and arcs, as the planner derives them from links and identities."""

from random import Random

import pytest

from hopfleet.planner.model.tree import Evidence
from tests.support.graphs import NamedGraph


def graph_of(*chains, listed=()):
    graph = NamedGraph(*listed)
    for chain in chains:
        graph.chain(chain)
    return graph


def test_a_link_is_kept_once_and_a_gap_makes_another():
    graph = NamedGraph()
    [direct], [again], [silent] = map(graph.chain, ("a b", "a b", "a * b"))
    assert direct is again
    assert (direct.arc.length, silent.arc.length) == (1, 2)


@pytest.mark.parametrize("identities_come_first", [False, True])
def test_interfaces_of_one_identity_merge_when_they_lead_to_the_same_two(identities_come_first):
    graph = NamedGraph()
    if identities_come_first:
        graph.alias("h1 h2")
    for chain in "a h1 x", "h1 y", "b h2 x", "h2 y":
        graph.chain(chain)
    if not identities_come_first:
        assert graph.router("h1") == "h1"
        graph.alias("h1 h2")
    assert graph.router("h1") == "h1|h2"
    assert [len(arc.links) for arc in graph["h1"].node.arcs.values()] == [2, 2]


def test_one_common_successor_may_be_a_loopback():
    graph = graph_of("a h1 x", "b h2 x")
    graph.alias("h1 h2")
    assert graph.router("h1") == "h1"
    assert graph["x"].is_shared


def test_parallel_links_merge_until_they_differ():
    graph = graph_of("a h1 x", "a h2 x")
    graph.alias("h1 h2")
    assert graph.router("h1") == "h1|h2"
    assert graph["h1"].names_link
    graph.chain("h2 y")
    assert (graph.router("h1"), graph.router("h2")) == ("h1", "h2")


def test_a_router_splits_when_its_identity_does():
    graph = graph_of("a h1 x", "h1 y", "b h2 x", "h2 y", "c h3 x", "h3 y")
    graph.alias("h1 h2 h3")
    graph.alias("h3")
    assert (graph.router("h1"), graph.router("h3")) == ("h1|h2", "h3")
    assert {len(arc.links) for arc in graph["h3"].node.arcs.values()} == {1}


def test_neighbours_are_never_one_router():
    graph = graph_of("a h1 x", "h1 y", "h1 h2", "h2 x", "h2 y")
    graph.alias("h1 h2")
    assert graph.router("h1") == "h1"


def test_the_inventory_goes_before_any_identity():
    graph = graph_of("a h1 x", "b h2 y", listed=["h1 h2"])
    graph.alias("h2")
    assert graph.router("h1") == "h1|h2"


def test_an_egress_is_a_node_of_its_own_even_in_the_inventory():
    graph = graph_of("a 2001:db8:1::1", "a 2001:db8:2::1", listed=["2001:db8:1::1 2001:db8:2::1"])
    assert graph["2001:db8:1::1"].node is graph["2001:db8:2::1"].node
    graph.chain("2001:db8:1::1 2001:db8:1::2")
    assert graph["2001:db8:1::1"].node is not graph["2001:db8:2::1"].node


def test_two_ends_of_one_prefix_are_one_router_until_either_leads_on():
    graph = graph_of("a e1 $", "b e2 $")
    assert graph.join_leaves(graph["e1"], graph["e2"])
    assert graph.router("e1") == "e1|e2"
    graph.chain("e2 f")
    assert graph.router("e1") == "e1"
    assert not graph.join_leaves(graph["e1"], graph["e2"])


def assert_arcs_match_links(graph, flows):
    interfaces = [*graph.vantages, *graph.interfaces.values()]
    nodes = dict.fromkeys(each.node for each in interfaces)
    assert sorted(id(each) for node in nodes for each in node.interfaces) == sorted(
        map(id, interfaces)
    )
    filed = []
    for node in nodes:
        for (far, between), arc in node.arcs.items():
            assert (arc.near, arc.far, arc.between) == (node, far, between)
            ends = {(link.near.node, link.far.node, link.between, link.arc) for link in arc.links}
            assert ends == {(node, far, between, arc)}
            assert arc.interfaces == {link.far for link in arc.links}
            assert arc.flows == sum(flows[link] for link in arc.links)
            assert far is graph.end.node or node in far.before
            filed += arc.links
    assert sorted(map(id, filed)) == sorted(map(id, flows))


@pytest.mark.parametrize("seed", range(20))
def test_arcs_match_links_and_trees_follow_whatever_changes(seed):
    random, flows, graph = Random(seed), {}, NamedGraph("c0 c1")
    tree, layers = graph.tree(), [[f"{layer}{n}" for n in range(4)] for layer in "abcd"]
    for _ in range(60):
        if random.random() < 0.6:
            hops = [random.choice([*layer, "*"]) for layer in layers]
            for link in graph.chain(" ".join(["v", *hops, "$"])):
                link.cross()
                flows[link] = flows.get(link, 0) + 1
                if random.getrandbits(1):
                    tree.add(link, random.choice(list(Evidence)))
        elif random.random() < 0.8:
            pool = random.choice(layers) + random.choice(layers)
            graph.alias(" ".join(random.sample(pool, random.randint(1, 5))))
        else:
            graph.join_leaves(*(graph[name] for name in random.sample(layers[-1], 2)))
        assert_arcs_match_links(graph, flows)
        tree.refresh()
        for node, arcs in tree.next.items():
            assert len(set(arcs)) == len(arcs) > 0
            assert all(node.arcs.get((arc.far, arc.between)) is arc for arc in arcs)
    assert graph.moves


def test_whether_a_router_is_shared_follows_links_and_identities():
    graph = graph_of("a h1 x", "h1 y")
    assert not graph["x"].is_shared and not graph["x"].node.is_shared
    graph.chain("b h2 x")
    assert graph["x"].is_shared and graph["x"].node.is_shared
    graph.chain("h2 y")
    graph.alias("h1 h2")
    assert not graph["x"].is_shared and not graph["x"].node.is_shared
    graph.chain("c h2")
    assert graph["h1"].node.is_shared
    graph.alias("h2")
    assert graph["x"].is_shared and not graph["h1"].node.is_shared
