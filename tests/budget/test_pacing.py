"""The formulas, against the emulator's token bucket."""

import doctest
import math
import random
from itertools import accumulate

import pytest

from hopfleet.budget import pace as pacing
from hopfleet.budget.pace import BESIDE_PART, LEAST_ROOM, TIMING_SPREAD_S, pace, slot_rate
from hopfleet.budget.routers import Routers
from hopfleet.core.job import Budget, Job, Settings
from hopfleet.lab.emulator.buckets import Bucket
from tests.budget.test_calendar import JOB, SLOW, Counter, address, claim, most_excess

BUDGETS = [Budget(100, 10), Budget(10, 5), Budget(10, 1), Budget(2.5, 2), Budget(1, 1)]
BUDGETS += [Budget(100, 100), Budget(1000, 50)]


def overruns(budget, arrivals):
    bucket = Bucket(budget.rate, budget.burst)
    for at_s in sorted(arrivals):
        bucket.request(at_s)
    bucket.tally(0)
    return bucket.drops > 0 or bucket.peak > budget.rate


def bunched(rate, spread_s, slots=300):
    """The worst case: every probe before some instant is as late as it can be, up to then."""
    meet_s = slots // 2 / rate + spread_s
    return [max(n / rate, min(n / rate + spread_s, meet_s)) for n in range(slots)]


def test_the_worked_examples():
    results = doctest.testmod(pacing)
    assert results.attempted and not results.failed


@pytest.mark.parametrize("budget", BUDGETS, ids=str)
@pytest.mark.parametrize("spread_s", [0.0, 0.05, TIMING_SPREAD_S, 0.4])
def test_no_shift_within_the_spread_turns_slots_into_an_overrun(budget, spread_s):
    rate, rng = slot_rate(budget, spread_s), random.Random(0)
    assert not overruns(budget, bunched(rate, spread_s, slots=3000))
    assert not overruns(budget, [n / rate + rng.uniform(0, spread_s) for n in range(5000)])
    assert not overruns(budget, [n / rate + rng.choice((0, spread_s)) for n in range(5000)])


@pytest.mark.parametrize("budget", BUDGETS, ids=str)
def test_the_slot_rate_is_close_to_the_limit(budget):
    assert overruns(budget, bunched(1.25 * slot_rate(budget), TIMING_SPREAD_S, slots=3000))


@pytest.mark.parametrize("budget", [b for b in BUDGETS if b.burst <= LEAST_ROOM], ids=str)
def test_where_no_random_rate_is_safe_a_small_chance_costs_most_of_a_slot(budget):
    safe, rng = pace(budget, 0.5), random.Random(0)
    cost_s = math.log1p(0.04 * math.expm1(safe.theta)) / safe.theta * safe.slot_s
    assert not overruns(budget, [n * cost_s + rng.uniform(0, 0.02) for n in range(5000)])


@pytest.mark.parametrize("budget", [b for b in BUDGETS if b.burst > LEAST_ROOM], ids=str)
def test_independent_arrivals_at_the_reserve_rate_overrun_nothing(budget):
    rate, rng = pace(budget, 1.0).reserve, random.Random(0)
    assert not overruns(budget, accumulate(rng.expovariate(rate) for _ in range(50_000)))


def test_independent_arrivals_cannot_go_as_fast_as_slots():
    budget, rng = Budget(100, 10), random.Random(0)
    rate = slot_rate(budget, 0.1)
    assert overruns(budget, accumulate(rng.expovariate(rate) for _ in range(50_000)))


@pytest.mark.parametrize("budget", BUDGETS, ids=str)
@pytest.mark.parametrize("share", [0.05, 0.5, 1.0])
def test_a_pace_keeps_within_the_share(budget, share):
    safe = pace(budget, share)
    assert 0 < safe.reserve < 1 / safe.slot_s
    assert safe.slot_s >= 1 / min(share * budget.rate, slot_rate(budget))


def test_surprises_fit_beside_the_slots_of_any_share():
    assert (1 + BESIDE_PART) / pace(Budget(100, 50), 1.0).slot_s < 100


def test_a_learned_limit_has_no_more_than_the_configured_burst():
    job = Job(range(10), (), (), settings=Settings(budget=Budget(100, 1)))
    assert Routers(job, 0.0).learned(50).budget == Budget(50, 1)


def test_the_last_of_many_routers_in_a_claim_is_booked_too():
    counter, others = Counter(JOB), [(address(100 + n), -0.001) for n in range(30)]
    counter.book((*claim(n, [])[:7], (), (*others, (SLOW, 1.0))) for n in range(30))
    counter.run(5)
    assert len(counter.slots) == 30 and most_excess(list(counter.slots.values()), 10) < 2
