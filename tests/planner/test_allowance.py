"""Optional steps stop where they would hold the round up, by one rule in a job of any size."""

import pytest

from hopfleet.planner.allowance import Allowance
from hopfleet.planner.model.graph import Graph
from hopfleet.planner.model.router_credit import RouterCredit
from hopfleet.planner.paths.steps.loops import turn_back
from hopfleet.planner.paths.steps.search import Search
from tests.planner.test_rare_ways import draw, planted
from tests.support.instant import InstantProber, address

ROUTER = address("z")


def loaded(load_s, hottest_s):
    prober = InstantProber(None, heat=lambda _: load_s / hottest_s)
    prober.load_s = lambda _: load_s
    return prober


def spend(allowance, step, **options):
    replies = 0
    while allowance.allows(step, ROUTER, **options):
        allowance.charge(step, ROUTER)
        replies += 1
    return replies


def replies_of(prober, name):
    return sum(result.responder == address(name) for _, result in prober.sent)


@pytest.mark.parametrize(
    ("load_s", "hottest_s", "room"), [(50, 50, True), (400, 1000, True), (600, 1000, False)]
)
def test_a_router_has_room_until_it_nears_the_hottest(load_s, hottest_s, room):
    assert RouterCredit(loaded(load_s, hottest_s), Graph(0, ())).has_room(ROUTER) == room


@pytest.mark.parametrize("hottest_s", [1_000, 100_000])
@pytest.mark.parametrize(("links", "trees", "room"), [(50, 500, 0), (200, 500, 1), (50, 3, 1)])
def test_a_hubs_credit_follows_its_links_and_not_the_hottest_router(hottest_s, links, trees, room):
    hub = (graph := Graph(0, ())).interface(ROUTER)
    hub.node.trees = trees
    for n in range(links):
        graph.link(hub, graph.interface(address(f"far{n}")), ())
    assert RouterCredit(loaded(300, hottest_s), graph).has_room(ROUTER) == room


def test_each_step_gets_a_share_of_what_the_hottest_gives_however_late():
    allowance = Allowance(prober := loaded(125, 1000), prefixes=10, rate=50)
    assert spend(allowance, "first") == 5_000
    prober.now += 1e6
    assert spend(allowance, "second") == 5_000


def test_the_hottest_router_spares_only_a_reply_for_each_prefix_behind_it():
    allowance = Allowance(loaded(1000, 1000), prefixes=10, rate=50)
    assert spend(allowance, "member") == 0
    assert spend(allowance, "member", is_last_hop=True) == 10


def test_a_step_that_has_spent_its_probes_leaves_the_others_theirs():
    allowance = Allowance(loaded(0, 1000), prefixes=10)
    assert allowance.take("first", probes=allowance.probes)
    assert not allowance.take("first")
    assert allowance.take("second")


def test_a_search_loses_its_patience_where_flows_stray_to_a_router_without_room():
    def strays(load_s, heat=0.6):
        prober, tracer, tree = planted(lambda _: "a x c z", "a r c z", vantages=1)
        prober.heat = lambda at: heat * (at == address("x"))
        prober.load_s = lambda _: load_s
        prober.run(Search(tracer, tree).run())
        return replies_of(prober, "x")

    assert strays(600) < strays(170) / 2 < min(strays(170, heat=0), strays(6)) / 8


def test_a_known_loop_gets_only_a_first_look_at_a_router_without_room():
    prober, tracer, tree = planted(lambda flow: "a b " + f"z b{draw(flow, 4)} " * 20, "a b z")
    prober.run(turn_back(tracer, tree, 0))
    assert len([pair for pair in tracer.proving.proven if pair[0] == ROUTER]) == 4

    def again(heat):
        prober.heat = lambda _: heat
        prober.sent.clear()
        prober.run(turn_back(tracer, tree, 0))
        return len(prober.sent)

    assert again(0.0) / 4 > again(1.0) > 0
