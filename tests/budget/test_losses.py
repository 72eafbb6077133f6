"""A limit's drops are told from plain loss, and from a per-packet balancer's misses."""

import pytest

from hopfleet.budget.limits import Limit, Limits
from hopfleet.core.findings import LimitKind as Kind
from hopfleet.core.job import Job
from tests.budget.test_calendar import Counter, address, claim
from tests.budget.test_learned_limits import lose_until_noticed

ROUTER = address(100)


def ask(seconds, answers, at_once, wavering=()):
    """The limits that one unlisted router ends with. `answers` is told each probe's number and
    slot, and a new probe follows each result."""
    counter = Counter(Job(range(1_000), (), ()), heard=[ROUTER])
    counter.book(claim(n, [(ROUTER, 1.0)]) for n in range(at_once))
    told = 0
    while counter.now < seconds:
        counter.now += 0.1
        due = [each for each in list(counter.slots.items())[told:] if each[1] < counter.now - 0.5]
        told += len(due)
        fates = [(number, at, answers(number, at)) for number, at in due]
        counter.book(
            [claim(number + at_once, [(ROUTER, 1.0)]) for number, _ in due],
            answers=[(number, ROUTER, 0, False) for number, _, is_heard in fates if is_heard],
            misses=[(ROUTER, False, at) for _, at, is_heard in fates if not is_heard],
            wavering=list(wavering),
        )
    limits = counter.calendar.routers[ROUTER].router.limits
    return {kind: limit.rate for kind, limit in limits.standing.items()} if limits else {}


@pytest.mark.parametrize("lost", [(0, 1, 5), (0, 3, 6), (2, 3, 4)])
def test_a_router_that_loses_three_replies_in_ten_at_any_rate_has_no_limit(lost):
    assert ask(120, lambda number, _: number % 10 not in lost, at_once=1) == {}


def test_a_tight_router_on_the_way_to_a_per_packet_balancer_gets_its_limit():
    full_at = 0.0

    def bucket(_, at):
        nonlocal full_at
        if has_token := full_at - at <= 0.4:  # 10 a second, with a burst of 5
            full_at = max(full_at, at) + 0.1
        return has_token

    assert ask(60, bucket, at_once=100, wavering=[ROUTER]) == {Kind.TOTAL: 10}


@pytest.mark.parametrize(("outrun", "rung"), [(1, 2), (2, 4), (4, 10)])
def test_a_router_ends_on_the_lowest_rung_that_it_has_not_outrun(outrun, rung):
    limits = Limits(100)
    limits.has_outrun(outrun)
    for _ in range(4):
        lose_until_noticed(limits)
    assert limits.learned[Kind.TOTAL] == Limit(rung)


def test_replies_from_before_a_takeover_outrun_nothing():
    calendar = Counter(Job(range(1_000), (), ()), heard=()).calendar
    calendar.credit({ROUTER: 500})
    assert not calendar.routers[ROUTER].router.is_fast
