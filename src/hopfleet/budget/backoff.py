"""A test of any limit, whatever its form: ask less, and see whether the misses end.

Windows, large bursts, buckets that others drain and routers in pieces fit no replay. But no limiter
gives more than its rate for long, so asking for a share of what was answered ends its drops. Loss,
balancers and flapping routes take the same part as before.
"""

import math
from enum import Enum, auto
from typing import NamedTuple

import numpy as np

from hopfleet.budget.drops import Mask, Probes, Reals, were_late
from hopfleet.core.bookings import LATE_S

# A test is due once the misses are so many more than this part of the replies among them.
EXCESS, USUAL_PART = 16, 0.2
USUAL_RATE = 0.4  # misses a second besides, which are too few to pay for a test
APART, BETWEEN = 5, 8  # misses on both sides of so many replies, which one outage does not bring
IDLE_S, DRY_S = 1.0, 10.0  # the most that a gap counts for, after a reply and after a miss
LEAST_RATE, HELD_PART = 1.0, 0.5
LARGEST_BURST, LATELY_S, MEAN_S = 100, 120.0, 30.0
LONGEST_PERIOD_S = 60.0
LEASED_S = 0.5  # for which earlier slots still run
TOLD_S = 2.0  # until a miss is told
DOUBT = 0.7  # of the part that was missed, since the worst stretch was picked
CURE, BETTER = 6, 3  # times fewer misses, which end the test, or halve the rate
LONG_RUN, GAP_SLOTS, GAP_S = 6, 8, 2.0
SPELL = 4  # misses, with at most one reply among them
CURED_NATS, FUTILE_NATS = 7.0, 3.0
CURED_S = 10.0  # at least, or the calm between two stalls would do
FEWEST_PROBES, MOST_HALVINGS = 16, 2
PATIENCE_S = 75.0  # besides two periods


class Verdict(Enum):
    OPEN = auto()
    CURED = auto()
    FUTILE = auto()
    UNTRIED = auto()  # too few probes came


class Sample(NamedTuple):
    """An account's probes, in order."""

    probes: Probes
    missed: Mask

    @classmethod
    def of(cls, replies: Probes, misses: Probes) -> "Sample":
        probes = np.concatenate([replies, misses[~were_late(misses, replies)]])
        order = np.argsort(probes["at"], kind="stable")
        return cls(probes[order], order >= len(replies))

    def only(self, kept: Mask | slice) -> "Sample":
        return Sample(self.probes[kept], self.missed[kept])

    def excess(self) -> float:
        """The most misses in any stretch up to the last, beyond what loss would bring."""
        return float(self._excesses(USUAL_PART).max(initial=0))

    def trouble(self, excess: float = EXCESS, usual: float = USUAL_PART) -> "Sample | None":
        """Its latest stretch with far more misses than loss would bring."""
        if not len(at := np.flatnonzero(self.missed)):
            return None
        score = self._excesses(usual)
        stretch = self.only(slice(at[-1] - score.argmax(), at[-1] + 1))
        if score.max() < max(excess, 2 * APART):
            return None
        before = np.cumsum(~stretch.missed)[stretch.missed]
        return stretch if before[-APART] - before[APART - 1] >= BETWEEN else None

    def odds_at_rest(self, rate: float) -> float:
        """Misses for each reply, whenever it was asked as slowly as a test of `rate` would ask."""
        at, replies_at = self.probes["at"], self.probes["at"][~self.missed]
        spans_s = np.array([[1 / rate], [IDLE_S], [DRY_S], [LONGEST_PERIOD_S]])
        given = replies_at.searchsorted(at) - replies_at.searchsorted(at - spans_s)
        missed = self.missed[(given <= HELD_PART * rate * spans_s).all(axis=0)]
        return float(missed.sum() / (np.count_nonzero(~missed) + APART))

    def _excesses(self, usual: float) -> Reals:
        end = np.flatnonzero(self.missed).max(initial=-1) + 1
        at = self.probes["at"][:end][::-1]
        scores = np.where(self.missed, 1, -usual)[:end][::-1].cumsum()
        return np.asarray(scores - USUAL_RATE * (at[:1] - at))


class Backoff:
    """Hold the account to `rate` from `now` on, and ask for the `verdict` now and then."""

    def __init__(self, sample: Sample, trouble: Sample, now: float) -> None:
        at, missed = trouble.probes["at"], trouble.missed
        self.vantages = np.unique(trouble.probes["vantage"][missed])
        self.trouble_at = float(at[0])
        self.lost = 0.0  # misses for each reply that came all the same
        self.odds = float(missed.sum() / (~missed).sum())
        # A window may stay shut for so long, and a flapping route may work for so long.
        self._shut_s, open_s = _shut_s(at, missed), np.diff(at[missed]).max()
        self.period_s = min(self._shut_s + open_s, LONGEST_PERIOD_S)
        # After so long without a probe like those that missed, a test only holds up others.
        self._silence_s = TOLD_S + CURED_S + self._shut_s
        self._grace_s = self.period_s if self._shut_s else 0.0
        replies_at = sample.probes["at"][~sample.missed]
        sustained = _sustained_rate(replies_at, at[-1], 2 * self._grace_s or MEAN_S)
        rate = max(_answered_rate(at, missed), _refill_rate(at, missed), sustained)
        self._halvings, self._ends_at = 0, now + 2 * self.period_s + PATIENCE_S
        self.restart(now, rate)
        # Stalls leave long calms too, so a cure must outlast any that came without it.
        self._calm = _longest_calm(sample, self.rate)
        self._askers = np.unique(sample.probes["vantage"])

    def restart(self, now: float, rate: float) -> None:
        self._began, self.rate = now, max(float(f"{rate:.2g}"), LEAST_RATE)

    def verdict(self, sample: Sample, now: float) -> Verdict:
        at, first = sample.probes["at"], self._began + LEASED_S
        is_alike = np.isin(sample.probes["vantage"], self.vantages)
        counted = is_alike & (at > first) & (at < now - TOLD_S)
        is_over = now > min(self._ends_at, at[counted].max(initial=first) + self._silence_s)
        counted &= np.cumsum(counted & ~sample.missed) > 0
        # What was shut when the test began may open only a period later.
        if (sample.missed & counted & (at < first + self._grace_s)).any():
            counted &= at >= first + self._grace_s
        missed = int((sample.missed & counted).sum())
        answered, part = (
            int(counted.sum()) - missed,
            DOUBT * min(self.odds / (1 + self.odds), 0.5),
        )
        nats = answered * math.log((1 - part / CURE) / (1 - part)) - missed * math.log(CURE)
        if nats >= CURED_NATS and _has_spell(sample.missed[counted]):
            return Verdict.FUTILE  # its worst stretch was picked, so the odds flatter any calm
        given = np.isin(sample.probes["vantage"], self._askers) & (at > first) & ~sample.missed
        if nats >= CURED_NATS and given.sum() > self._calm and self._spans_a_period(at[counted]):
            return Verdict.CURED
        if nats <= -FUTILE_NATS and missed + answered >= FEWEST_PROBES:
            if BETTER * missed > self.odds * answered or self._halvings == MOST_HALVINGS:
                self.lost = min(missed / max(answered, 1), self.odds)
                return Verdict.FUTILE
            self.restart(now, self.rate / 2)
            self._halvings += 1
        return Verdict.UNTRIED if is_over else Verdict.OPEN

    def _spans_a_period(self, at: Reals) -> bool:
        """Without a gap in which another outage could have passed unnoticed."""
        gap_s = max(self._shut_s / 2, GAP_SLOTS / self.rate, GAP_S) if self._shut_s else np.inf
        spells = np.split(at, np.flatnonzero(np.diff(at) > gap_s) + 1)
        return bool(max(map(np.ptp, spells)) > max(self.period_s, CURED_S))


def _shut_s(at: Reals, missed: Mask) -> float:
    """The longest that a run of misses lasted, of those that loss seldom brings."""
    edges = np.flatnonzero(np.diff(missed, prepend=False, append=False)).reshape(-1, 2)
    first, after = edges[edges[:, 1] - edges[:, 0] >= LONG_RUN].T
    return float((at[np.minimum(after, len(at) - 1)] - at[first]).max(initial=0))


def _has_spell(missed: Mask) -> bool:
    """Whether several misses came close together, as they seldom do by chance."""
    at = np.flatnonzero(missed)
    return bool((at[SPELL - 1 :] - at[: 1 - SPELL] <= SPELL).any())


def _longest_calm(sample: Sample, rate: float) -> int:
    """The most replies between two misses that came faster than `rate`."""
    at, calms = sample.probes["at"][~sample.missed], np.cumsum(sample.missed)[~sample.missed]
    is_fast = np.arange(len(at)) - at.searchsorted(at - 1) >= rate
    return int(np.bincount(calms[is_fast]).max(initial=0))


def _answered_rate(at: Reals, missed: Mask) -> float:
    """From the first miss to the start of the last run, at both of which nothing was left to give.

    >>> at = np.arange(0, 29, 0.02)
    >>> round(_answered_rate(at[100:], at[100:] % 10 >= 2))
    10
    """
    last = np.flatnonzero(~missed)[-1] + 1
    busy_s = np.minimum(np.diff(at[: last + 1]), np.where(missed[:last], DRY_S, IDLE_S)).sum()
    return float((~missed).sum() / max(busy_s, 0.1))


def _refill_rate(at: Reals, missed: Mask) -> float:
    """At which replies usually follow a miss, when nothing was left to give."""
    replies_at = np.append(at[~missed], np.full(BETWEEN, np.inf))
    later = replies_at[replies_at.searchsorted(at[missed]) + BETWEEN - 1]
    return float((BETWEEN - 1) / max(np.median(later - at[missed]), 0.01))


def _sustained_rate(replies_at: Reals, until: float, mean_s: float) -> float:
    """The least that explains its latest replies. A spell of loss would suggest far too little."""
    at = replies_at[replies_at > until - LATELY_S]
    counts = [n for n in LARGEST_BURST * np.array([2, 4, 8, 16]) if n < len(at)]
    rates = [(n - LARGEST_BURST) / (at[n:] - at[:-n]).min() for n in counts]
    means = [np.count_nonzero(at > until - s) / s for s in (max(mean_s, LATE_S), MEAN_S)]
    return float(max(rates + means))
