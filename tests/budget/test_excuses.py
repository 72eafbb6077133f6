"""A router's excuse for its misses must not outlast the evidence of its limit."""

import pytest

from hopfleet.budget.limits import Limit, Limits
from hopfleet.core.findings import LimitKind as Kind
from hopfleet.core.job import Job
from tests.budget.test_calendar import Counter, address
from tests.budget.test_learned_limits import fast, lose_until_noticed

ROUTER, PIECE = address(100), address(101)
KNOWN_AFTER_S = 4.0


def answer(limits, start_s, seconds, rate, replies_for_miss):
    """Stops early if a miss changes the limits."""
    for reply in range(round(seconds * rate)):
        now = start_s + reply / rate
        limits.hear(False)
        limits.time(now, vantage=reply)
        is_missed = reply % replies_for_miss == 0 and now > start_s + KNOWN_AFTER_S
        if is_missed and limits.miss(now - KNOWN_AFTER_S, False, 0.01, now):
            return


def excused():
    limits = fast(replies=1_000)
    limits.has_outrun(10)
    limits.excuse()
    return limits


def test_a_fast_router_with_an_excuse_is_held_to_the_rate_at_which_it_has_misses():
    limits = excused()
    answer(limits, 0, 10, rate=10, replies_for_miss=3)
    assert limits.standing == {Kind.TOTAL: Limit(10)}
    limits.excuse()
    answer(limits, 10, 600, rate=5, replies_for_miss=50)
    assert limits.standing == {Kind.TOTAL: Limit(10)} and limits.is_pinned


def test_misses_at_other_rates_show_no_such_limit():
    for rate in 3, 25:
        answer(limits := excused(), 0, 60, rate, replies_for_miss=2)
        assert not limits.standing


def test_a_router_whose_misses_go_on_below_that_rate_has_its_excuse_back():
    limits = excused()
    answer(limits, 0, 10, rate=10, replies_for_miss=1)
    assert limits.standing
    answer(limits, 10, 20, rate=2.5, replies_for_miss=1)
    assert not limits.standing
    answer(limits, 30, 60, rate=10, replies_for_miss=1)
    assert not limits.standing


def test_an_earlier_rounds_limit_is_not_lifted_by_what_another_piece_has_outrun():
    calendar = Counter(Job(range(1_000), (), ()), heard=()).calendar
    calendar.restore([(ROUTER, Kind.TOTAL, 10.0, 0)])
    calendar.routers[PIECE].router.outrun = 10
    calendar.routers.identify({PIECE: ROUTER})
    calendar.excuse(ROUTER)
    assert calendar.routers[ROUTER].router.rate == 10


def test_what_one_source_outran_long_ago_bars_no_rung():
    limits = Limits(100)
    for reply in range(20):
        limits.time(reply / 5, vantage=0)
    limits.time(100, vantage=0)
    assert [lose_until_noticed(limits) for _ in range(2)][-1] == {Kind.TOTAL: 10, Kind.SOURCE: 1}


@pytest.mark.parametrize(("rate", "is_limited"), [(0.7, False), (1, True), (2, False)])
def test_a_lossy_router_is_not_excused_while_a_source_gets_just_one_a_second(rate, is_limited):
    limits = Limits(100)
    limits.learned[Kind.TOTAL], limits.is_lossy = Limit(10), True
    for reply in range(100):
        now = max(reply - 5, 0) / rate  # after a burst
        limits.hear(False)
        limits.time(now, vantage=0)
        if reply % 2 and Kind.SOURCE not in limits.learned:
            limits.miss(now, False, 0.01, now)
    assert (Kind.SOURCE in limits.learned) == is_limited


def test_a_few_lost_replies_do_not_lift_an_earlier_rounds_limit():
    counter = Counter(Job(range(1_000), (), ()), heard=())
    counter.calendar.restore([(ROUTER, Kind.SOURCE, 1.0, 0)])
    counter.book([], answers=[(-1, ROUTER, 0, False)])
    for _ in range(4):
        counter.now += 2
        counter.book([], misses=[(ROUTER, False, counter.now)])
    assert Kind.SOURCE in counter.calendar.routers[ROUTER].router.limits.standing
