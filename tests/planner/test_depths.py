"""What a silence far from the vantage has to wait for."""

from random import Random

import pytest

from hopfleet.core.probes import Method, Outcome
from hopfleet.planner import constants
from hopfleet.planner.census.vantages import Vantages
from hopfleet.planner.probing import Flow
from tests.support.instant import InstantProber

LAST_HOP, CUT_AT_S = 9, 10


def router(hop):
    return bytes([0x20, 1, *[0] * 13, hop])


def judge(is_silent, *, at=(CUT_AT_S,), callers=1, hop=LAST_HOP, **options):
    """A whole path answers. At each of these times, `callers` probes to `hop` draw nothing.
    Returns the prober, and for each such silence whether it counts and when that was known."""

    def answer(flow, hop, now):
        reply = {"outcome": Outcome.TIME_EXCEEDED, "responder": router(hop), "quoted_hop_limit": 1}
        return None if now >= CUT_AT_S and is_silent(hop, now) else reply

    prober = InstantProber(answer, **options)
    vantages, verdicts = Vantages(prober, 1, Random(0)), []

    async def ask():
        other = Flow(0, Method.ICMP, router(101), 0, prefix=1)
        verdicts.append((await vantages.was_hearing(other, hop, prober.now), prober.now))

    async def run():
        flow = Flow(0, Method.ICMP, router(100), 0, prefix=0)
        for each in range(1, LAST_HOP + 1):
            vantages.heard(flow, await prober.probe(flow, each, [], ("walk",)))
        for at_s in at:
            while prober.now < at_s:
                await prober.sleep(0)
            await prober.tasks.gather(ask() for _ in range(callers))

    prober.run(run())
    return prober, verdicts


def asked(prober, hop):
    return sum(result.hop_limit == hop for _, result in prober.sent[LAST_HOP:])


def test_one_probe_vouches_for_all_silences_of_the_moment():
    prober, verdicts = judge(lambda *_: False, callers=20)
    assert [counts for counts, _ in verdicts] == [True] * 20
    assert asked(prober, LAST_HOP) == len(prober.sent) - LAST_HOP == 1


def test_each_outage_is_waited_out_and_its_silences_are_void():
    def is_silent(hop, now):
        return hop == LAST_HOP and (now < 35 or 45 <= now < 60)

    _, [first, second] = judge(is_silent, at=(CUT_AT_S, 45))
    assert first[0] is second[0] is False
    assert 35 <= first[1] < 40 and 60 <= second[1] < 65


def test_what_lasts_is_the_new_shape_and_is_waited_for_once():
    _, [first, second] = judge(lambda hop, _: hop >= LAST_HOP - 1, at=(CUT_AT_S, 100))
    assert first[0] is second[0] is True
    assert first[1] == pytest.approx(CUT_AT_S + constants.OUTAGE_S, abs=3)
    assert second[1] < 101


def test_a_router_that_seldom_answers_voids_nothing():
    turns = iter(range(1, 1000))
    _, verdicts = judge(lambda hop, _: hop == LAST_HOP and next(turns) % 5, at=(10, 30, 50))
    assert [counts for counts, _ in verdicts] == [True] * 3


@pytest.mark.parametrize(("hot", "wanted"), [({7}, (0, 1)), ({7, 8, 9}, (1, 0))])
def test_a_hot_router_is_asked_only_if_no_other_lies_as_far(hot, wanted):
    def heat(at):
        return float(at in map(router, hot))

    prober, [(counts, _)] = judge(lambda *_: False, hop=7, heat=heat)
    assert counts
    assert (asked(prober, 7), asked(prober, 8)) == wanted
