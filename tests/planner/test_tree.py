"""A tree's steps, and what becomes of them when identities change."""

from random import Random

from hopfleet.planner.model.graph import Graph
from hopfleet.planner.model.tree import Destination, Evidence, Tree
from tests.support.graphs import NamedGraph
from tests.support.instant import address


def test_the_reference_path_takes_the_best_attested_step():
    graph = NamedGraph()
    tree = graph.tree("v a", "b $", "c $")
    [guessed], [measured] = graph.chain("a b"), graph.chain("a c")
    assert tree.add(guessed, Evidence.GUESSED)
    assert graph.reference_path(tree) == "a b $"
    assert tree.add(measured, Evidence.MEASURED)
    assert not tree.add(measured, Evidence.BRIDGED)
    assert graph.reference_path(tree) == "a c $"


def test_a_better_step_makes_no_circle_of_the_reference_path():
    graph = NamedGraph()
    tree = graph.tree("v a", "b $", "c a")
    tree.add(*graph.chain("a b"), Evidence.GUESSED)
    tree.add(*graph.chain("a c"), Evidence.MEASURED)
    assert graph.reference_path(tree) == "a b $"


def test_a_merged_router_has_the_steps_of_both():
    graph = NamedGraph()
    tree = graph.tree("v a h1 x $", "b h2 y $")
    graph.chain("h1 y"), graph.chain("h2 x")
    graph.alias("h1 h2")
    tree.refresh()
    assert {arc.far for arc in tree.next[graph["h1"].node]} == {graph["x"].node, graph["y"].node}
    assert graph.reference_path(tree, "b") in ("h1|h2 x $", "h1|h2 y $")


def split_hub(*chains):
    """The tree enters the hub by h2, and was measured onward only from h1."""
    graph = NamedGraph()
    for chain in "h1 x", "h1 y", "h3 x", "h3 y", *chains:
        graph.chain(chain)
    graph.alias("h1 h2 h3")
    tree = graph.tree("v a h2", "h1 x $")
    assert graph.reference_path(tree) == "a h1|h2|h3 x $"
    graph.alias("h2")
    tree.refresh()
    return graph, tree


def test_an_interface_that_leaves_its_router_goes_on_by_its_own_link():
    graph, tree = split_hub("h2 x", "h2 y")
    assert (graph.reference_path(tree), tree.loose) == ("a h2 x $", [])


def test_an_interface_without_a_link_into_the_tree_is_a_loose_end():
    graph, tree = split_hub("h1 z", "h2 y", "h2 z")
    assert (graph.reference_path(tree), tree.loose) == ("a h2", [graph["h2"]])


def test_a_router_is_met_at_the_hops_of_its_branches():
    graph = NamedGraph()
    tree = graph.tree("v a b z $", "a c * z")
    tree.ingresses[graph["v"]] = [(0, 0)]
    random = Random(0)
    assert {tree.draw_place(graph["z"].node, random) for _ in range(30)} == {(0, 3), (0, 4)}
    assert tree.draw_place(graph["other"].node, random) is None
    assert tree.places(graph["c"].node) == [(0, 2)]


def test_a_tail_borrows_its_bases_steps_only_on_the_way_to_its_ingresses():
    graph = NamedGraph()
    base = graph.tree("v a b c $")
    base.outside = {graph["v"].node, graph["a"].node}
    tail = Tree(graph, base.destination, 1, None, base)
    assert tail.onward(graph["a"].node) == base.next[graph["a"].node]
    assert tail.onward(graph["b"].node) is None


def test_a_branch_may_enter_the_last_network_where_no_reference_path_does():
    graph = Graph(1, ())
    names = {"fork": "2001:db8::1", "a": "2001:db8::2", "b": "2001:db8::3"}
    names |= {name: f"2001:db8:1:{n}::1" for n, name in enumerate(["x", "y", "last"])}
    at = {name: graph.interface(address(text)) for name, text in names.items()}
    tree = Tree(graph, Destination(0, 0.01, networks={at["x"].address[:6]}), 0, at["last"])
    for step in "fork a", "a x", "x last", "fork b", "b y", "y last":
        tree.add(graph.link(*map(at.get, step.split()), ()), Evidence.MEASURED)
    assert tree.entrances() == [at["a"], at["b"]]


def test_who_passes_a_router_follows_new_steps_and_ingresses():
    graph = NamedGraph()
    tree, z = graph.tree("v a y z $", "w b $"), graph["z"].node
    tree.ingresses[graph["v"]] = [(0, 0)]
    assert tree.passing(z) == 0b01
    tree.ingresses[graph["w"]] = [(1, 0)]
    assert (tree.passing(z), tree.passing(graph["b"].node)) == (0b01, 0b10)
    tree.add(*graph.chain("b y"), Evidence.MEASURED)
    assert tree.passing(z) == 0b11
    tree.clear()
    assert tree.passing(z) == 0


def test_who_passes_a_router_follows_its_identity():
    graph = NamedGraph()
    tree = graph.tree("v a h1 x $", "w b h2 y $")
    tree.ingresses |= {graph["v"]: [(0, 0)], graph["w"]: [(1, 0)]}
    assert tree.passing(graph["x"].node) == 0b01
    graph.chain("h1 y"), graph.chain("h2 x")
    graph.alias("h1 h2")
    tree.refresh()
    assert tree.passing(graph["x"].node) == tree.passing(graph["y"].node) == 0b11
