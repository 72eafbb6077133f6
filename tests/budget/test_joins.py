"""Pieces that drain one bucket drive each other down the ladder, and a join must undo that."""

import pytest

from hopfleet.budget.limits import FAILED_PATIENCE, Limit, Limits
from hopfleet.core.findings import LimitKind as Kind
from hopfleet.core.job import Job
from tests.budget.test_calendar import Counter, address, claim

ROUTER, PIECE = address(100), address(101)
LOW = Limit(2, FAILED_PATIENCE)


def ask_joined(low, rate, is_remembered=False):
    """The replies of 30 s and the limit after them, at a router whose `low` pieces are on a low
    rung. It truly allows `rate`."""
    counter = Counter(Job(range(1_000), (), ()), heard=(ROUTER, PIECE))
    routers = counter.calendar.routers
    for piece in low:
        router = routers[piece].router
        router.limits, router.limited = Limits(100), True
        router.limits.learned[Kind.TOTAL] = LOW
        if is_remembered:
            router.limits.remember(Kind.TOTAL, LOW, is_doubtful=False)
        routers.review(router)
    routers.identify({PIECE: ROUTER})
    counter.book(claim(n, [(ROUTER, 1.0)]) for n in range(500))
    replies, full_at = 0, 0.0
    while counter.now < 30:
        counter.now += 0.1
        answers, misses = [], []
        for n, at in [each for each in counter.slots.items() if each[1] < counter.now - 0.1]:
            del counter.slots[n]
            if full_at - at <= 1 / rate:
                full_at = max(full_at, at) + 1 / rate
                answers.append((n, ROUTER, n % 8, False))
            else:
                misses.append((ROUTER, False, at))
        replies += len(answers)
        counter.book([], answers=answers, misses=misses)
    return replies, routers[ROUTER].router.limits.standing[Kind.TOTAL].rate


@pytest.mark.parametrize("low", [[ROUTER], [PIECE], [ROUTER, PIECE]])
def test_the_whole_leaves_the_rung_that_its_pieces_fell_to(low):
    replies, rate = ask_joined(low, rate=10)
    assert rate >= 10
    assert replies > 100


def test_a_true_limit_outlasts_the_join():
    assert ask_joined([ROUTER, PIECE], rate=2)[1] == 2


def test_an_earlier_rounds_limit_gets_no_trial_for_a_join():
    replies, rate = ask_joined([ROUTER, PIECE], rate=10, is_remembered=True)
    assert rate == 2
    assert replies <= 31
