"""Planners spare a router by the time that it needs."""

from hopfleet.core.findings import LimitKind as Kind
from hopfleet.core.job import Job
from tests.budget.test_calendar import Counter, address, claim

ROUTER = address(100)


def test_a_limit_for_each_source_counts_at_the_busiest_one():
    counter = Counter(Job(range(1_000), (), ()), heard=(ROUTER,))
    counter.calendar.learner.restore([(ROUTER, Kind.TOTAL, 10, 0), (ROUTER, Kind.SOURCE, 1, 0)])
    counter.book(claim(n, [(ROUTER, 1.0)]) for n in range(200))
    answered = 0
    while counter.now < 200:
        counter.now += 0.1
        due = [n for n, at in counter.slots.items() if at < counter.now]
        answered += len([counter.slots.pop(n) for n in due])
        counter.book([], answers=[(n, ROUTER, 0, False) for n in due])
    routers = counter.calendar.routers
    routers.review(routers[ROUTER].router)
    assert routers.heated[ROUTER] >= 0.9 * 200 * counter.now / answered


def test_a_tight_routers_load_does_not_make_the_others_seem_cool():
    counter = Counter(Job(range(1_000), (), ()))
    counter.calendar.learner.restore([(ROUTER, Kind.TOTAL, 1, 0)])
    counter.calendar.credit({ROUTER: 500, address(101): 5_000})
    routers = counter.calendar.routers
    assert routers.heated[ROUTER] == 10 * routers.heated[address(101)] == 10 * routers.hottest_s
