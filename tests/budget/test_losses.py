"""A limit's drops are told from plain loss, and from a per-packet balancer's misses."""

import pytest

from hopfleet.budget.limits import Limit, Limits
from hopfleet.core.findings import LimitKind as Kind
from hopfleet.core.job import Job
from tests.budget.test_calendar import Counter, address, claim
from tests.budget.test_learned_limits import lose_until_noticed

ROUTER = address(100)


def ask(seconds, answers, at_once, routers=(ROUTER,), wavering=()):
    """The limits that the first of some unlisted routers ends with. `answers` is told each probe's
    number at its router and its slot. A new probe follows each result."""
    counter, count = Counter(Job(range(1_000), (), ()), heard=routers), len(routers)
    counter.book(claim(n, [(routers[n % count], 1.0)]) for n in range(at_once * count))
    while counter.now < seconds:
        counter.now += 0.1
        due = [(n, at) for n, at in counter.slots.items() if at < counter.now - 0.5]
        fates = [(n, routers[n % count], at, answers(n // count, at)) for n, at in due]
        for n, _ in due:
            del counter.slots[n]
        counter.book(
            [claim(n + at_once * count, [(router, 1.0)]) for n, router, _, _ in fates],
            answers=[(n, router, 0, False) for n, router, _, is_heard in fates if is_heard],
            misses=[(router, False, at) for _, router, at, is_heard in fates if not is_heard],
            wavering=list(wavering),
        )
    limits = counter.calendar.routers[ROUTER].router.limits
    return {kind: limit.rate for kind, limit in limits.standing.items()} if limits else {}


@pytest.mark.parametrize("lost", [(0, 1, 5), (0, 3, 6), (2, 3, 4)])
@pytest.mark.parametrize(("count", "limits"), [(4, {}), (1, {Kind.TOTAL: 10})])
def test_three_replies_in_ten_are_lost_at_any_rate(lost, count, limits):
    """One router alone may be a piece of a tight one, and keeps the first rung."""
    routers = [address(100 + n) for n in range(count)]
    assert ask(120, lambda number, _: number % 10 not in lost, 1, routers) == limits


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
