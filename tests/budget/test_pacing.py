"""The formulas, against the emulator's token bucket."""

import doctest
import random
from functools import reduce
from itertools import accumulate

import numpy as np
import pytest

from hopfleet.budget import pacing
from hopfleet.budget.accounts import Account
from hopfleet.budget.pacing import TIMING_SPREAD_S, overrun_chance, pace, random_rate, slot_rate
from hopfleet.core.job import Budget
from hopfleet.lab.emulator.buckets import Bucket
from hopfleet.planner.shard import MOST_SHARDS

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


@pytest.mark.parametrize("budget", BUDGETS, ids=str)
def test_independent_arrivals_at_the_random_rate_overrun_nothing(budget):
    rate, rng = random_rate(budget), random.Random(0)
    assert not overruns(budget, accumulate(rng.expovariate(rate) for _ in range(50_000)))


def test_independent_arrivals_cannot_go_as_fast_as_slots():
    budget, rng = Budget(100, 10), random.Random(0)
    rate = slot_rate(budget, 0.1)
    assert overruns(budget, accumulate(rng.expovariate(rate) for _ in range(50_000)))


@pytest.mark.parametrize("budget", BUDGETS, ids=str)
@pytest.mark.parametrize("share", [0.05, 0.5, 1.0])
def test_a_pace_keeps_within_the_share(budget, share):
    safe = pace(budget, share)
    assert 0 < safe.reserve < safe.slots <= min(share * budget.rate, slot_rate(budget))
    assert safe.random <= safe.slots


def overflow_risk(shards, chance, rate):
    """A union bound on the chance that a probe finds the bucket empty. Each shard books even slots
    at a phase of its own, and each probe comes with `chance`, at any time within the spread."""
    budget, period_s, risk = Budget(), shards * chance / rate, 0.0
    for tokens in range(30):
        window_s, one_shard = (tokens + 1) / budget.rate, np.zeros(100)
        for phase in np.linspace(0, period_s, 20, endpoint=False):
            slots = np.arange(phase - TIMING_SPREAD_S, window_s, period_s)
            overlaps = np.minimum(slots + TIMING_SPREAD_S, window_s) - np.maximum(slots, 0)
            odds = ([1 - p, p] for p in chance * overlaps / TIMING_SPREAD_S)
            counts = reduce(np.convolve, odds, np.ones(1))[:100]
            one_shard[: len(counts)] += counts / 20
        risk += reduce(np.convolve, [one_shard] * shards)[budget.burst + tokens :].sum()
    return risk


@pytest.mark.parametrize("shards", [1, 4, MOST_SHARDS])
@pytest.mark.parametrize("chance", [0.3, 0.6, 1.0])
def test_many_shards_slots_are_as_safe_as_random_probes(shards, chance):
    usual = pace(Budget(), 0.5, overrun_chance(2_000_000))
    account = Account(bytes(16), usual, 0.0)
    account.name, account.part, account.part_until = "listed", 1 / shards, 1.0
    account.charge(chance, 0.0, 0.0, 0.5 / shards, 0.0)
    rate = shards * chance / account.free_at
    assert rate > usual.random
    assert overflow_risk(shards, chance, rate) < overflow_risk(1, 0.05, usual.random)
