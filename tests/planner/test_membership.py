"""Prefixes against one tree, with a prober that answers at once."""

import zlib
from collections import Counter
from random import Random

import pytest

from hopfleet.core.findings import Ending
from hopfleet.core.probes import Outcome
from hopfleet.planner.last_hops import End
from hopfleet.planner.model.tree import Destination, Evidence, Tree
from hopfleet.planner.paths.membership import Comparison, Part, Table
from hopfleet.planner.paths.membership.contrast import MISSED, flows_to_meet
from hopfleet.planner.paths.steps.attaching import Border
from hopfleet.planner.paths.steps.search import Search
from hopfleet.planner.paths.steps.spanning import Spanning
from hopfleet.planner.paths.tracing.tracer import Tracer
from tests.planner.test_rare_ways import draw, planted
from tests.support.instant import InstantProber, address
from tests.support.maps import Sketch

ODD = 77
USUAL, ENGINEERED = "a b p1 p2 p3 p4 in agg z", "a b q1 q2 q3 q4 in agg z"


class Block:
    """`way(flow)` names the routers that a flow passes. The tree is traced toward prefix 0."""

    def __init__(self, way, part=Part.OUTER, prefixes=200, vantages=3, job=0, seed=1):
        def answer(flow, hop, _):
            if hop > len(routers := way(flow).split()) or routers[hop - 1] == "*":
                return None
            reply = {"outcome": Outcome.TIME_EXCEEDED, "responder": address(routers[hop - 1])}
            return reply | {"quoted_hop_limit": 1}

        self.prober = prober = InstantProber(answer, vantages)
        self.tracer = tracer = Tracer(prober, Sketch(job or prefixes, vantages).job, Random(seed))
        goal = tracer.graph.interface(address("z"))
        self.tree = tree = Tree(tracer.graph, Destination(0, 0.01, prefixes=prefixes), 0, goal)
        prober.run(Spanning(tracer).span(tree, list(range(vantages))))
        Border(tree)
        ways = (way(tracer.flows.steady(0, prefix, 0)).split() for prefix in range(prefixes))
        self._ends = [End(Ending.DARK, address(each[-1]), len(each), 0) for each in ways]
        self.comparison = Comparison(tracer, Table(tracer), tree, part, prefixes)
        prober.sent.clear()

    def strangers(self, prefixes=None):
        ends = {prefix: self._ends[prefix] for prefix in prefixes or range(len(self._ends))}
        return sorted(self.prober.run(self.comparison.strangers(ends)))

    def replies(self):
        return Counter(result.responder for _, result in self.prober.sent)


def by_prefix(flow):
    return ENGINEERED if flow.prefix % 3 == 2 else USUAL


def one_odd(odd):
    return lambda flow: odd(flow) if flow.prefix == ODD else "a b c z"


def spread(flow):
    return "a b " + "".join(f"p{n} " for n in range(2 + flow.number % 16)) + "z"


def test_only_prefixes_behind_another_provider_are_strangers():
    assert Block(by_prefix).strangers() == list(range(2, 200, 3))


@pytest.mark.parametrize("seed", range(5))
def test_a_class_that_shows_late_is_looked_for_among_earlier_members(seed):
    def way(flow):
        turn = "q" if (flow.vantage, flow.prefix % 3) == (3, 2) else "p"
        return f"a# b# {turn}# in z".replace("#", str(flow.vantage))

    block = Block(way, prefixes=600, vantages=40, seed=seed)
    found = [block.strangers([prefix]) for prefix in range(1, 600)]
    assert max(map(len, found)) > 1 or found[1] == [2]  # by chance, its first prefix may show it
    assert sorted(each for some in found for each in some) == list(range(2, 600, 3))


def test_a_stranger_fits_only_its_own_class():
    block = Block(by_prefix)
    assert [block.prober.run(block.comparison.fits(each)) for each in (4, 5)] == [True, False]


@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize("width", [2, 3, 16, 10_000])
def test_a_balancers_unseen_branches_make_no_stranger(width, seed):
    block = Block(lambda flow: f"a b p{draw(flow, width)} in agg z", seed=seed)
    assert block.strangers() == []
    assert len(block.prober.sent) < 15 * 200


def test_lost_replies_neither_make_strangers_nor_hide_them():
    random = Random(0)
    is_lossy = []
    block = Block(lambda flow: "* " * 9 if is_lossy and random.random() < 0.1 else by_prefix(flow))
    is_lossy.append(True)
    assert block.strangers() == list(range(2, 200, 3))


def test_a_large_class_is_told_apart_at_many_routers_and_few_hot_ones():
    def way(flow):
        turn = "q" if flow.prefix % 4 == 2 else "p"
        return f"a# b# {turn}# {turn}#x {turn}hub in agg z".replace("#", str(flow.vantage))

    block, hubs = Block(way, prefixes=4_000, vantages=40), (address("phub"), address("qhub"))
    block.prober.heat = lambda at: 0.45 * (at in hubs)
    for hub in hubs:
        block.tracer.graph.interface(hub).node.price = 7
    assert block.strangers() == list(range(2, 4_000, 4))
    assert max(block.replies().values()) < 4_000 / 5
    assert len(block.prober.sent) < 5 * 4_000


def test_a_large_class_that_lacks_a_branch_is_told_apart():
    def way(flow):
        return f"a b p{draw(flow, 2) * (flow.prefix % 4 != 1)} in agg z"

    block = Block(way, Part.FORKS, prefixes=2_000)
    block.prober.run(Search(block.tracer, block.tree).run())
    assert len({*block.strangers()} ^ {*range(1, 2_000, 4)}) < 5


def test_a_busy_router_is_not_asked_though_others_are_hotter():
    block = Block(lambda _: USUAL)
    block.prober.heat = lambda at: 0.3 * (at == address("p4"))
    assert block.strangers() == []
    assert block.replies()[address("p4")] == 0 < block.replies()[address("p3")]


def test_no_division_goes_on_through_the_hottest_router():
    block = Block(lambda flow: f"a b {'pq'[flow.prefix % 2]} in agg z", prefixes=2_000)
    assert len(block.strangers(range(100))) == 50
    block.prober.heat = lambda _: 1.0
    block.prober.sent.clear()
    assert (block.strangers(range(100, 2_000)), block.prober.sent) == ([], [])


def test_one_stranger_does_not_cost_every_prefix_a_probe():
    def probes(odd):
        block = Block(lambda flow: ENGINEERED if flow.prefix == odd else USUAL, prefixes=4_000)
        block.tracer.allowance(block.tree.destination).replies_each = lambda _: 1
        found = [block.strangers(range(first, first + 200)) for first in range(0, 4_000, 200)]
        assert found[0] == [odd] * bool(odd)
        return len(block.prober.sent)

    assert probes(ODD) < probes(None) + 1_000


def test_each_round_draws_other_places():
    def places(seed):
        block = Block(
            lambda flow: "a# b# p# in z".replace("#", str(flow.vantage)), vantages=60, seed=seed
        )
        block.strangers()
        return {flow.vantage for flow, _ in block.prober.sent if flow.prefix == ODD}

    assert len(set().union(*map(places, range(8)))) > 3 * len(places(0)) > 0


def test_a_wrong_guess_of_a_walk_is_mended():
    prober, tracer, tree = planted(lambda _: "a x y in z", "a b c in z", 3, Evidence.GUESSED)
    comparison = Comparison(tracer, Table(tracer), tree, Part.OUTER, 2)
    assert prober.run(comparison.strangers({1: End(Ending.DARK, address("z"), 6, 0)})) == {}
    prober.run(comparison.close())
    tree.refresh()
    reference_path = [
        arc.links[0].far.address for arc in tree.reference_path(tracer.graph.vantages[0].node)
    ]
    assert reference_path[1:-1] == [*map(address, ["a", "x", "y", "in", "z"])]


def test_a_comparison_may_begin_after_a_first_hop_has_left_its_router():
    block = Block(one_odd(lambda _: "a b z"), Part.INNER)
    tracer = block.tracer
    tracer.graph.set_apart(tracer.graph.interface(address("a")))
    block.comparison = Comparison(tracer, Table(tracer), block.tree, Part.INNER, 200)
    assert block.strangers() == [ODD]


@pytest.mark.parametrize("odd", [lambda _: "a b p q z", lambda _: "a b z", spread])
def test_another_distance_gives_a_prefix_away(odd):
    assert Block(one_odd(odd), Part.INNER).strangers() == [ODD]


def test_a_prefix_that_other_vantages_reach_elsewhere_is_told_apart():
    def way(flow):
        is_elsewhere = flow.prefix == ODD and flow.vantage
        return ("a# b# d# f# y" if is_elsewhere else "a# b# c# e# z").replace(
            "#", str(flow.vantage)
        )

    assert Block(way).strangers() == [ODD]


def test_a_prefix_with_one_more_last_hop_is_told_apart():
    def odd(flow):  # the census's flow meets the usual one
        return "a b c z" if flow.number % 2 == zlib.crc32(flow.target) % 2 else "a b c y"

    assert Block(one_odd(odd), Part.INNER, prefixes=100).strangers() == [ODD]


def test_branches_of_unequal_length_make_no_strangers():
    block = Block(lambda flow: "a b c z" if flow.number % 2 else "a b p q z", Part.INNER)
    assert block.strangers() == []


def test_a_hot_last_hop_gets_far_less_than_a_probe_for_each_prefix():
    for way in spread, lambda _: "a b c z":
        block = Block(way, Part.INNER, prefixes=4_000)
        block.prober.heat = lambda _: 1.0
        assert block.strangers() == []
        assert block.replies()[address("z")] < 4_000 / 8


def test_a_block_is_checked_alike_in_a_job_of_any_size():
    blocks = [Block(by_prefix, prefixes=20, job=job) for job in (20, 30_000)]
    assert blocks[0].strangers() == blocks[1].strangers()
    assert len(blocks[0].prober.sent) == len(blocks[1].prober.sent)


@pytest.mark.parametrize("repeats", range(1, 11))
def test_a_lucky_count_makes_no_stranger_of_a_prefix_with_two_branches(repeats):
    assert 0.5 ** flows_to_meet(repeats, 12) <= MISSED
