"""Each vantage's flows pass "v# a", and the tree has inferred the rest."""

from itertools import pairwise

import pytest

from hopfleet.planner.model.tree import Evidence, Tree
from hopfleet.planner.paths.steps.checks import _has_rival, check_steps
from tests.planner.test_chains import VANTAGES, bench
from tests.support.instant import address


def links(graph, chain, start=None):
    hops = [(n, graph.interface(address(k))) for n, k in enumerate(chain.split()) if k != "*"]
    hops = [(-1, start)] * bool(start) + hops
    return [graph.link(a, b, (None,) * (j - i - 1)) for (i, a), (j, b) in pairwise(hops)]


def checked(inferred, true, other, vantages, heat=0.0, held=0, refuted=0):
    """`other` is a way that other trees take. Returns the hops asked, and the reference path from
    "a"."""
    prober, tracer, tree = bench(lambda flow: f"v{flow.vantage} {true}", "z")
    graph = tracer.graph
    tracer.far_sighted.update(range(VANTAGES))
    for vantage, start in enumerate(graph.vantages[:vantages]):
        tree.ingresses[start] = [(vantage, 0)]
        for link in links(graph, f"v{vantage} a", start):
            tree.add(link, Evidence.MEASURED)
    for link in [*links(graph, inferred), graph.link(tree.goal, graph.end, ())]:
        tree.add(link, Evidence.BRIDGED)
    for link in links(graph, other):
        tracer.stretches.learn(link.arc, None, None)
    prober.heat = lambda _: (heat / 30) ** 0.5
    for interface in graph.interfaces.values():
        interface.node.price = interface.node.search_price = 1 + heat
        tracer.checked[interface.node], tracer.refuted[interface.node] = held + refuted, refuted
    prober.run(check_steps(tracer, tree, prefixes=20))
    reference_path = list(tree.reference_path(graph.interface(address("a")).node))[:-1]
    names = [
        "* " * len(k.between) + k.links[0].far.address[8:].decode().strip() for k in reference_path
    ]
    return [result.hop_limit for _, result in prober.sent], " ".join(names)


def test_a_step_that_many_vantages_share_is_checked_and_put_right():
    assert checked("a b z", "a c z", "a c z", VANTAGES)[1] == "c z"


@pytest.mark.parametrize(
    ("vantages", "heat", "held"),
    [(1, 0, 0), (VANTAGES, 30, 0), (VANTAGES, 0, 5_000)],
    ids=["few vantages", "hot routers", "other trees' checks have held"],
)
def test_a_step_that_is_not_worth_it_is_left_alone(vantages, heat, held):
    assert checked("a b z", "a b z", "a c z", vantages, heat, held) == ([], "b z")


def test_checks_go_on_at_a_router_where_they_have_put_steps_right():
    assert checked("a b z", "a c z", "a c z", 1, held=100, refuted=30)[1] == "c z"


def test_a_tail_does_not_leave_its_base_on_a_forecast():
    prober, tracer, base = bench(lambda _: "v a b gate y", "z")
    graph, start = tracer.graph, tracer.graph.vantages[0]
    base.ingresses[start] = [(0, 0)]
    for link in links(graph, "v a b gate z", start):
        base.add(link, Evidence.MEASURED)
    [shortcut, last] = links(graph, "a gate y")
    base.outside.add(shortcut.near.node)
    tail = Tree(graph, base.destination, 1, last.far, base)
    tail.add(shortcut, Evidence.BRIDGED)
    for link in last, graph.link(last.far, graph.end, ()):
        tail.add(link, Evidence.MEASURED)
    prober.run(check_steps(tracer, tail))
    assert tail.next[shortcut.near.node][0] is base.next[shortcut.near.node][0]


def test_one_flow_crosses_a_rivalled_silence_for_many_vantages():
    assert checked("a * z", "a * z", "c z", VANTAGES) == ([2, 3, 4], "* z")


@pytest.mark.parametrize(("vantages", "heat"), [(2, 0), (VANTAGES, 30)])
def test_few_vantages_or_those_of_hot_routers_ask_only_the_silence(vantages, heat):
    assert checked("a * z", "a * z", "c z", vantages, heat) == ([3] * vantages, "* z")


def test_a_rival_on_another_branch_behind_the_silence_counts():
    graph = bench(lambda _: "", "z")[1].graph
    [own], [twin] = links(graph, "a * z"), links(graph, "a * y")
    links(graph, "c y")
    assert not _has_rival(own.arc)
    own.arc.twins = frozenset([twin.arc])
    assert _has_rival(own.arc)


@pytest.mark.parametrize("vantages", [2, VANTAGES])
def test_a_router_that_answers_takes_the_place_of_the_silence(vantages):
    assert checked("a * z", "a c z", "a c z", vantages)[1] == "c z"
