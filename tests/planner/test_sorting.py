"""Telling apart an origin's prefixes that are announced through different providers."""

from random import Random

import pytest

from hopfleet.core.probes import Outcome
from hopfleet.planner.sorting import Divider, Trial
from hopfleet.planner.tracer import Tracer
from tests.support.graphs import NamedGraph, address
from tests.support.instant import InstantProber
from tests.support.lab import tiny

JOB = tiny().job()
USUAL, ENGINEERED = "a b p1 p2 p3 p4 door edge", "a b q1 q2 q3 q4 door edge"


class Origin:
    """`way(flow)` names the routers that a flow passes."""

    def __init__(self, way, vantages=1):
        def answer(flow, hop, now):
            responder = address(way(flow).split()[hop - 1])
            return {"outcome": Outcome.TIME_EXCEEDED, "responder": responder, "quoted_hop_limit": 1}

        self.prober = InstantProber(answer)
        self.tracer = Tracer(self.prober, JOB, Random(0))
        self.graph = self.tracer.graph = NamedGraph(vantages=vantages)

    def tree(self, prefix, way):
        tree = self.graph.tree(f"v {way} $")
        tree.prefix, tree.outside = prefix, {self.graph[n].node for n in ["v", *way.split()[:-3]]}
        return tree

    def strangers(self, tree):
        tests = (Trial(self.tracer, tree, prefix, 0).is_stranger() for prefix in range(1, 10))
        verdicts = self.prober.run(self.tracer.tasks.gather(tests))
        return [prefix for prefix, verdict in enumerate(verdicts, 1) if verdict]


def by_prefix(flow):
    return ENGINEERED if flow.prefix % 3 == 2 else USUAL


def test_only_prefixes_behind_another_provider_are_strangers():
    origin = Origin(by_prefix)
    assert origin.strangers(origin.tree(0, USUAL)) == [2, 5, 8]
    assert sum(flow.prefix == 1 for flow, _ in origin.prober.sent) == 1


def test_a_balancers_unseen_branch_makes_no_stranger():
    origin = Origin(lambda flow: ENGINEERED if flow.number % 2 else USUAL)
    assert origin.strangers(origin.tree(0, USUAL)) == []


def divider(origin):
    divider = Divider(origin.tracer, origin.tree(0, USUAL), origin.tree(2, ENGINEERED))
    origin.prober.run(divider.calibrate(48))
    return divider


@pytest.mark.parametrize("hot", ["p1 p2 p3", "q2 q3 q4"])
def test_one_probe_divides_a_prefix_and_mostly_spares_hot_routers(hot):
    origin = Origin(by_prefix)
    origin.prober.heat = lambda each: float(each in map(address, hot.split()))
    for name in hot.split():
        origin.graph[name].node.price = 31
    tests, sent = divider(origin), origin.prober.sent
    sent.clear()
    moves = origin.prober.run(origin.tracer.tasks.gather(map(tests.moves, range(60))))
    assert moves == [prefix % 3 == 2 for prefix in range(60)]
    assert len(sent) == 60
    assert sum(result.hop_limit == (6 if "p1" in hot else 3) for _, result in sent) > 30


def test_two_trees_that_do_not_differ_in_truth_leave_no_test():
    assert divider(Origin(lambda _: USUAL)).tests == []


def test_a_suspect_has_cost_a_quarter_of_a_strangers_probes():
    origin = Origin(by_prefix)
    trial = Trial(origin.tracer, origin.tree(0, USUAL), 2, 0)
    assert origin.prober.run(trial.is_suspect())
    assert len(origin.prober.sent) == 7
    assert origin.prober.run(trial.is_stranger())
    assert len(origin.prober.sent) == 29


def test_a_stranger_fits_only_its_own_class():
    origin = Origin(by_prefix)
    trials = [Trial(origin.tracer, origin.tree(*k), 5, 0) for k in [(0, USUAL), (2, ENGINEERED)]]
    assert [origin.prober.run(trial.fits()) for trial in trials] == [False, True]


def test_a_balancer_does_not_pass_for_a_difference_between_trees():
    origin = Origin(lambda flow: ENGINEERED if flow.number % 2 else USUAL)
    assert not any(divider(origin).tests for _ in range(20))


def test_a_second_opinion_corrects_a_division():
    asked = set()

    def way(flow):
        is_misled = flow.prefix % 10 == 3 and flow.prefix not in asked
        asked.add(flow.prefix)
        return ENGINEERED if is_misled else by_prefix(flow)

    origin = Origin(way)
    moved = origin.prober.run(divider(origin).divide(list(range(len(JOB.targets)))))
    assert moved == list(range(2, len(JOB.targets), 3))


@pytest.mark.parametrize(("others", "price", "probes"), [(0, 31, 60), (599, 1, 60), (599, 31, 0)])
def test_a_difference_that_few_vantages_see_is_not_worth_hot_routers(others, price, probes):
    origin = Origin(by_prefix, vantages=1 + others)
    tests, sent = divider(origin), origin.prober.sent
    origin.prober.heat = lambda _: float(price > 1)
    for name in f"{USUAL} {ENGINEERED}".split():
        origin.graph[name].node.price = price
    sent.clear()
    moved = origin.prober.run(origin.tracer.tasks.gather(map(tests.moves, range(60))))
    assert (len(sent), sum(moved)) == (probes, probes // 3)


def test_a_huge_block_is_divided_in_no_more_turns_than_a_large_one():
    origin, widths = Origin(by_prefix), []

    async def each(items, do, width):
        widths.append(width)
        raise LookupError

    tests = divider(origin)
    origin.tracer.tasks.each = each
    for size in 20_000, 200_000:
        with pytest.raises(LookupError):
            tests.divide(list(range(size))).send(None)
    assert widths[1] == 10 * widths[0]
