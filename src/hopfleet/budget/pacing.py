"""The rates at which one router can safely be asked."""

import math
from functools import cache
from typing import NamedTuple

from hopfleet.core.job import Budget

# How far a probe's arrival may lie from its slot: the delay to the router (up to 150 ms), which
# is not compensated, plus the agent's lateness.
TIMING_SPREAD_S = 0.19

# The accepted chance that a probe arriving at random finds the bucket empty. It is less in a large
# round, where about one probe for each target meets a router that is busy.
OVERRUN_CHANCE, ROUND_OVERRUN_CHANCE = 5e-8, 0.005


class Pace(NamedTuple):
    """Replies a second."""

    budget: Budget
    slots: float  # for probes that are sure to reach the router, and so arrive evenly
    random: float  # for probes that each have a small chance to, and so arrive like Poisson's
    reserve: float  # for surprises: probes whose footprint did not name the router
    candidates: float  # for probes that may reach it: safe even if they all do


def slot_rate(budget: Budget, spread_s: float = TIMING_SPREAD_S) -> float:
    """The highest even rate that no shift within `spread_s` turns into an overrun.

    >>> round(slot_rate(Budget(100, 10))), round(slot_rate(Budget(1, 1)), 2)
    (50, 0.84)
    """
    bucket = budget.burst / (spread_s + 1 / budget.rate)
    whole = math.floor(budget.rate) or budget.rate
    return min(bucket, whole / (1 + spread_s))


def overrun_chance(targets: int) -> float:
    return min(OVERRUN_CHANCE, ROUND_OVERRUN_CHANCE / max(targets, 1))


def random_rate(budget: Budget, chance: float = OVERRUN_CHANCE) -> float:
    """The highest Poisson rate at which an overrun stays below this chance.

    The bucket is an M/D/1 queue, under Kingman's bound. The sliding second is under Chernoff's.

    >>> [round(random_rate(Budget(100, 10), overrun_chance(n))) for n in (100_000, 2_000_000)]
    [38, 32]
    """
    nats = -math.log(chance)
    theta = nats / budget.burst
    load = theta / math.expm1(theta)
    while load > 1e-3 and budget.rate * (load - 1 - math.log(load)) < nats:
        load *= 0.95
    return load * budget.rate


@cache
def pace(budget: Budget, share: float, chance: float = OVERRUN_CHANCE) -> Pace:
    slots = min(slot_rate(budget), share * budget.rate)
    random = min(random_rate(budget, chance), slots)
    # A small bucket has no safe Poisson rate to speak of, but some surprises cannot be avoided.
    return Pace(
        budget,
        slots,
        random,
        max(0.6 * random, 0.1 * slots),
        max(slots, min(0.85 * slot_rate(budget), 2 * slots)),
    )
