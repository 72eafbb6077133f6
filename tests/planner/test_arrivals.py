"""One prefix in many that comes to the same last hop by another way."""

import zlib
from random import Random

import pytest

from hopfleet.core.findings import Ending
from hopfleet.core.probes import Outcome
from hopfleet.planner.arrivals import Arrivals
from hopfleet.planner.census import End
from hopfleet.planner.spanning import Spanning
from hopfleet.planner.tracer import Tracer
from hopfleet.planner.tree import Destination, Tree
from tests.support.instant import InstantProber, address
from tests.support.maps import Sketch

PREFIXES, ODD = 200, 77


def strangers(usual, odd, heat=0.0):
    """Each of the two gives a flow's way. Returns the strangers, and the replies that "z" gave."""

    def way(flow):
        return (odd if flow.prefix == ODD else usual)(flow).split()

    def answer(flow, hop, _):
        if hop > len(way(flow)):
            return None
        reply = {"outcome": Outcome.TIME_EXCEEDED, "responder": address(way(flow)[hop - 1])}
        return reply | {"quoted_hop_limit": 1}

    prober = InstantProber(answer, heat=lambda _: heat)
    tracer = Tracer(prober, Sketch(PREFIXES).job, Random(1))
    goal = tracer.graph.interface(address("z"))
    tree = Tree(tracer.graph, Destination(0, 0.01), 0, goal)
    prober.run(Spanning(tracer).span(tree, [0, 1, 2]))
    census = (tracer.flows.steady(0, prefix, 0) for prefix in range(PREFIXES))
    ends = {k.prefix: End(Ending.DARK, goal.address, len(way(k)), 0) for k in census}
    before = len(prober.sent)
    found = list(prober.run(Arrivals(tracer, tree).strangers(ends)))
    return found, sum(result.responder == goal.address for _, result in prober.sent[before:])


def spread(flow):
    return "a b " + "".join(f"p{n} " for n in range(2 + flow.number % 16)) + "z"


@pytest.mark.parametrize("odd", [lambda _: "a b p q z", lambda _: "a b z", spread])
def test_another_distance_gives_it_away(odd):
    assert strangers(lambda _: "a b c z", odd)[0] == [ODD]


def test_a_prefix_that_other_vantages_reach_elsewhere_is_told_apart():
    found, _ = strangers(lambda _: "a b c z", lambda flow: "a b d y" if flow.vantage else "a b c z")
    assert found == [ODD]


def test_a_prefix_with_one_more_last_hop_is_told_apart():
    def odd(flow):  # the census's flow meets the usual one
        return "a b c z" if flow.number % 2 == zlib.crc32(flow.target) % 2 else "a b c y"

    assert strangers(lambda _: "a b c z", odd)[0] == [ODD]


def test_branches_of_unequal_length_make_no_strangers():
    def balanced(flow):
        return "a b c z" if flow.number % 2 else "a b p q z"

    assert strangers(balanced, balanced)[0] == []


def test_a_hot_last_hop_gets_no_more_than_a_probe_for_each_prefix():
    found, probes = strangers(spread, spread, heat=1.0)
    assert (found, probes < PREFIXES) == ([], True)
    assert strangers(lambda _: "a b c z", lambda _: "a b c z", heat=1.0)[1] < 1.5 * PREFIXES
