"""The rates at which one router can safely be asked."""

import math
from functools import cache
from typing import NamedTuple

from hopfleet.core.job import Budget

# How far a probe's arrival may lie from its slot: the agent's lateness, the calendar's grain, and
# a delay to the router that was guessed wrongly.
TIMING_SPREAD_S = 0.19

# A probe that arrives at random finds the bucket empty once in e to this many.
NATS = 18.0
NATS_TARGETS, FEWEST_TARGETS = 2_000_000, 100  # in the round that this is for, and in any
BOOKED_PART = 0.85  # of a bucket; the rest is for surprises
MOST_THETA = 3.6  # beyond it, no useful rate of random arrivals is safe
LEAST_ROOM, SELDOM = 3, 0.005  # see `Pace.is_frail`

BESIDE_PART = 0.6  # of a router's slots: so many more, evenly spaced, fit beside them
MOST_SHARE = 0.6  # beyond it, those would not fit
RESERVE_PART = 0.8  # of the safe rate of random arrivals


class Pace(NamedTuple):
    """A probe with chance p takes log(1 + p * (e^theta - 1)) / theta of a slot. That is one slot
    if it is certain, and for a slight chance as much more than p as random arrivals need."""

    budget: Budget
    slot_s: float
    theta: float
    reserve: float  # replies a second that one stream may leave unforeseen
    room: float  # for surprises that come at once

    @property
    def is_frail(self) -> bool:
        """Whether even a slight chance must be booked there. A small bucket that refills quickly
        is seldom emptied by what arrives at random beside its slots.

        >>> [pace(Budget(*it), 0.5).is_frail for it in [(20, 3), (100, 2), (100, 3)]]
        [True, True, False]
        """
        load = BESIDE_PART * slot_rate(self.budget) / self.budget.rate
        return self.room < LEAST_ROOM and math.pow(load, self.room) > SELDOM


def slot_rate(budget: Budget, spread_s: float = TIMING_SPREAD_S) -> float:
    """The highest even rate that no shift within `spread_s` turns into an overrun.

    >>> round(slot_rate(Budget(100, 10))), round(slot_rate(Budget(1, 1)), 2)
    (50, 0.84)
    """
    bucket = budget.burst / (spread_s + 1 / budget.rate)
    whole = math.floor(budget.rate) or budget.rate
    return min(bucket, whole / (1 + spread_s))


@cache
def pace(budget: Budget, share: float, nats: float = NATS) -> Pace:
    """
    >>> usual = pace(Budget(100, 10), 0.5)
    >>> round(1 / usual.slot_s), round(usual.reserve)
    (50, 20)
    """
    slot_s = 1 / min(slot_rate(budget), min(share, MOST_SHARE) * budget.rate)
    # The sliding second is a bucket too, of what the share leaves.
    room = min(BOOKED_PART * budget.burst, max(budget.rate - 1 / slot_s, 1))
    theta = nats / room
    token_s = 1 / budget.rate if theta <= MOST_THETA else slot_s
    random_s = math.expm1(bounded := min(theta, MOST_THETA)) / bounded * token_s
    reserve = RESERVE_PART / max(random_s, 2 * slot_s)
    if theta <= MOST_THETA:
        theta = _theta_for(random_s / slot_s)
    return Pace(budget, slot_s, theta, reserve, room)


def least(a: Budget, b: Budget) -> Budget:
    return Budget(min(a.rate, b.rate), min(a.burst, b.burst))


def _theta_for(mark_up: float) -> float:
    """Solves (e^theta - 1) / theta = mark_up, from above."""
    theta = 2 * MOST_THETA
    for _ in range(50):
        theta = math.log1p(max(mark_up, 1) * theta)
    return theta


def usual_pace(budget: Budget, share: float, targets: int) -> Pace:
    """The risk that matters is a whole round's, so each surprise in a smaller one may take more.

    >>> [round(usual_pace(Budget(10, 5), 0.5, targets).reserve, 1) for targets in (100, 2_000_000)]
    [2.0, 0.4]
    """
    nats = NATS - math.log(max(NATS_TARGETS / max(targets, FEWEST_TARGETS), 1))
    return pace(budget, share)._replace(reserve=pace(budget, share, nats).reserve)
