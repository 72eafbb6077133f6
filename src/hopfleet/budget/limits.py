"""Learning that a router is tighter than configured: in all, for each source, or for Unreachables.

A *miss* is a probe that drew nothing although its twin did. A router with far more misses than
others goes one rung down a ladder of common limits. A limit that makes probes wait is doubled now
and then, and ever more seldom if that brings misses back. A rung that the router has outrun is
never taken.
"""

import math
from typing import NamedTuple

from hopfleet.core.findings import LimitKind as Kind

# Many routers allow 10 errors a second or 1, and Linux 1 for each source.
LADDER = (Kind.TOTAL, 10.0), (Kind.SOURCE, 1.0), (Kind.TOTAL, 1.0)
UNREACHABLES_LADDER = (Kind.UNREACHABLES, 10.0), (Kind.UNREACHABLES, 1.0)

# A sequential test of the fleet's usual loss against this much.
LIMITED_LOSS, LEAST_USUAL_LOSS = 0.3, 0.002
GUILTY_NATS = 11.0
RELAPSE_NATS = 6.0  # suffice at a router that has a limit already
# A twin may wait long in the queue. So the silence of a probe whose planner was sure counts a
# little too, though only toward the first rung or against a doubling.
UNCONFIRMED_NATS = 0.5

# Replies before a doubling: what the limit allows in some seconds, and more after one has failed.
PATIENT_S, FAILED_PATIENCE, MOST_PATIENCE = 12, 800, 12_800
LEAST_PATIENCE = 40  # several bursts
REMEMBERED_PATIENCE = 200  # at least, for an earlier round's limit
SEASONED = 150  # replies before the first miss
REFUSING_MEMORY = 10  # replies
REVOKING_MISSES = 12  # more than replies, which a link that loses 30% gives once in 26,000 tries
DRAINED_MISSES = 0.05  # for each reply, at least, at a router that is kept at the first rung
LARGEST_BURST = 10  # of a bucket that gains 1 token a second


class Limit(NamedTuple):
    rate: float
    patience: int = 0


class Limits:
    """Of one router, from its first miss on. Times are those of probes' slots."""

    def __init__(self, configured: float, replies: float = 0) -> None:
        self.learned: dict[Kind, Limit] = {}
        self.refusing = 0.0  # the part of its recent replies that were Unreachables
        self._configured = configured
        # One that has long answered well was more likely overrun, or has other callers.
        self._ladder = ((Kind.TOTAL, configured / 2), *LADDER) if replies > SEASONED else LADDER
        self._misses, self._replies = 0, replies
        self._nats = 0.0
        self._refusals_only = True  # of the misses since the test last stood at zero
        self._lowered_at = -math.inf  # probes booked before say nothing of the present limits
        self._clean = 0  # replies since the last change
        self._doubled: tuple[Kind, Limit] | None = None  # the last, and what it was
        self._drawn: dict[int | None, float] = {}  # until when such a bucket refills, by vantage
        self._outrun: set[tuple[Kind, float]] = set()  # rungs that it has answered faster than
        self._excess: float | None = None  # of misses over replies, since the ladder gave out
        self._excused = 0  # replies for which misses are put down to another cause

    @property
    def in_question(self) -> bool:
        return bool(self.learned or self._nats or self._excused)

    def hear(self, refused: bool) -> None:
        self._clean += 1
        self._replies += 1
        self._excused = max(self._excused - 1, 0)
        self._excess = max(self._excess - 1, 0.0) if self._excess else self._excess
        self.refusing += (refused - self.refusing) / REFUSING_MEMORY
        self._nats = max(self._nats + math.log(1 - LIMITED_LOSS), 0.0)

    def time(self, now: float, vantage: int) -> None:
        """Of a reply. Probes that nobody foresaw cause misses too, which no lower rung cures."""
        for kind, source in (Kind.TOTAL, None), (Kind.SOURCE, vantage):
            full_at = self._drawn[source] = max(self._drawn.get(source, now), now) + 1
            if full_at > now + LARGEST_BURST:
                self._outrun.add((kind, 1.0))

    def absorb(self, other: "Limits") -> None:
        """Of another piece of the router. What that has outrun is no limit."""
        self._outrun |= other._outrun
        for kind, rate in self._outrun:
            if kind in self.learned and self.learned[kind].rate <= rate:
                del self.learned[kind]
                self.learned.setdefault(LADDER[0][0], Limit(LADDER[0][1]))

    def miss(self, at: float, refused: bool | None, usual_loss: float, booked_until: float) -> bool:
        """Whether this changes the limits. `refused` is None for a probe without a twin."""
        self._misses += refused is not None
        if at <= self._lowered_at:
            return False
        if self._excused:
            return refused is not None and self._revoke(booked_until)
        if refused is not None:
            self._refusals_only = refused and (self._refusals_only or not self._nats)
            usual_loss = min(max(usual_loss, LEAST_USUAL_LOSS), LIMITED_LOSS)
            self._nats += math.log(LIMITED_LOSS / usual_loss)
        elif self._doubled or not self.learned:
            self._refusals_only = self._refusals_only and bool(self._nats)
            self._nats += UNCONFIRMED_NATS
        if self._nats < (RELAPSE_NATS if self._doubled or self.learned else GUILTY_NATS):
            return False
        if self._doubled:
            kind, (rate, patience) = self._doubled
            self.learned[kind] = Limit(rate, min(max(2 * patience, FAILED_PATIENCE), MOST_PATIENCE))
        elif not self._step_down() and not self._stays_at_first_rung():
            self.excuse()
            self._excess = 0.0
        self._doubled, self._lowered_at, self._clean, self._nats = None, booked_until, 0, 0.0
        return True

    def excuse(self) -> None:
        """Its misses have another cause: a bad link, or a per-packet balancer."""
        self.learned, self._doubled, self._excused = {}, None, MOST_PATIENCE
        self._excess = None

    def _revoke(self, booked_until: float) -> bool:
        """A bad link lets most replies through, and a drained bucket does not."""
        if self._excess is None:
            return False
        self._excess += 1
        if self._excess < REVOKING_MISSES:
            return False
        (kind, rate), *lower = LADDER
        self.learned[kind] = Limit(rate)
        self._outrun.update(lower)
        self._excused, self._excess, self._lowered_at, self._clean = 0, None, booked_until, 0
        return True

    def relax(self, binding: list[Kind]) -> bool:
        """Whether one of the limits that probes wait for has held long enough, and is doubled."""
        if self._clean >= FAILED_PATIENCE:
            self._doubled = None
        for kind in binding if not self._nats else ():
            limit = self.learned[kind]
            if self._clean >= max(limit.patience, PATIENT_S * limit.rate, LEAST_PATIENCE):
                self._doubled, self._clean = (kind, limit), 0
                self.learned[kind] = Limit(2 * limit.rate, limit.patience)
                if 2 * limit.rate >= self._configured:
                    del self.learned[kind]
                return True
        return False

    def _stays_at_first_rung(self) -> bool:
        """No lower one has stopped the misses, but they are too many to let it be flooded. A busy
        router beside a per-packet balancer's silent branch has some too, in few of its flows."""
        if self._misses <= DRAINED_MISSES * self._replies or LADDER[-1] not in self._outrun:
            return False
        self._outrun.update(LADDER[1:])
        self.learned.pop(Kind.SOURCE, None)
        return True

    def _rate(self, kind: Kind) -> float:
        return self.learned[kind].rate if kind in self.learned else self._configured

    def _step_down(self) -> bool:
        for kind, rate in (*UNREACHABLES_LADDER * self._refusals_only, *self._ladder):
            if rate < self._rate(kind) and (kind, rate) not in self._outrun:
                self.learned[kind] = Limit(rate)
                return True
        return False
