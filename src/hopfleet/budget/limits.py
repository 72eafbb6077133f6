"""Learning that a router is tighter than configured: in all, for each source, or for Unreachables.

A *miss* is a probe that drew nothing although its twin did. A router with far more misses than
others goes one rung down a ladder of common limits. Most drops never show as misses, so it leaves a
rung only if it *outruns* it in a short trial: answers faster than the rung allows. From then on its
limit is doubled now and then, and ever more seldom if that brings misses back. It also leaves if it
proves *lossy*: see `losses`.

Where few routers have misses, a per-packet balancer is the likelier cause, and all are *believed*
as if they had outrun their rungs.

But a router that has outrun 10 a second may have had another's replies counted for it. If its
misses show that limit (see `strain`), it is *pinned* there, whatever its excuse.
"""

import math
from typing import NamedTuple

from hopfleet.budget.strain import Strain
from hopfleet.core.findings import LimitKind as Kind

# Many routers allow 10 errors a second or 1, and Linux 1 for each source.
FAST_RATE = 10.0
LADDER = (Kind.TOTAL, FAST_RATE), (Kind.SOURCE, 1.0), (Kind.TOTAL, 1.0)
MIDDLE_RUNGS = (Kind.TOTAL, 4.0), (Kind.TOTAL, 2.0)  # for a router that has outrun those
RATES = 1.0, 2.0, 4.0, FAST_RATE  # of the rungs
UNREACHABLES_LADDER = (Kind.UNREACHABLES, FAST_RATE), (Kind.UNREACHABLES, 1.0)

# A sequential test of the fleet's usual loss against this much.
LIMITED_LOSS, LEAST_USUAL_LOSS = 0.3, 0.002
GUILTY_NATS = 11.0
RELAPSE_NATS = 6.0  # suffice at a router that has a limit already, and for Unreachables
# The first rung costs little at a router that has never outrun it, so a keener test leads there.
KEEN_LOSS, KEEN_NATS = 0.1, 8.0
# A twin may wait long in the queue. So the silence of a probe whose planner was sure counts a
# little too, though only toward the first rung or against a doubling.
UNCONFIRMED_NATS = 0.5

# Replies before a raise: what the limit allows in some seconds, and more after one has failed.
PATIENT_S, FAILED_PATIENCE, MOST_PATIENCE = 12, 800, 12_800
REMEMBERED_PATIENCE = 200  # at least, for an earlier round's limit at a believed router
COMMON_MISSES = 0.05  # of the routers
LEAST_PATIENCE = 40  # several bursts
TRIAL_S, TRIAL_GAIN = 6.0, 4  # enough to outrun a rung and its burst, at the default share
REFUSING_MEMORY = 10  # replies
# An excuse ends after so many misses, beyond these for each reply: at a fast router, at a lossy
# one, and at any other, which may only share a way with a per-packet balancer.
REVOKING_MISSES, FAST_MISSES, LOSSY_MISSES, OTHER_MISSES = 12, 2, 0.75, 0.1
FUTILE_VERDICTS = 4
CALM_MISSES, CALM_GROWTH = 2, 4  # that lift a lossy router's limits, and the next time
FEW_MISSES = 0.05  # for each reply
LARGEST_BURST = 10  # of a bucket that gains 1 token a second
LATE_S = 0.5  # of replies, that a late Booking brings at once
OUTRUN_MEMORY_S = 60.0  # for one source; another router's replies may have been counted for it
PACED_S = 15.0
UNCONFIRMED_STRAIN = 0.5  # of a miss


class Limit(NamedTuple):
    rate: float
    patience: int = 0

    @property
    def replies_needed(self) -> int:
        return max(self.patience, round(PATIENT_S * self.rate), LEAST_PATIENCE)


class Limits:
    """Of one router, from its first miss on. Times are those of probes' slots."""

    def __init__(self, configured: float, replies: float = 0) -> None:
        self.learned: dict[Kind, Limit] = {}
        self.refusing = 0.0  # the part of its recent replies that were Unreachables
        # It has outrun FAST_RATE, or limits are rare in this network. The calendar tells.
        self.is_believed = False
        self.is_fast = False  # the first of those
        self.is_lossy = self.is_among_lossy = False  # likewise. Alone, it may be a piece.
        self._calm_misses, self._calm_needed = 0, CALM_MISSES
        self._shown = 0.0  # the highest rung that it has outrun in this round, also before this
        self._configured = configured
        self._misses, self._replies = 0, replies
        self._nats = 0.0
        self._refusals_only = True  # of the misses since the test last stood at zero
        self._lowered_at = -math.inf  # probes booked before say nothing of the present limits
        self._clean = 0  # replies since the last change
        self._raised: tuple[Kind, Limit] | None = None  # the last, and what it was
        self._trial_ends: float | None = None  # of that
        self._misses_before = 0  # that trial
        self._futile = 0  # verdicts that found no lower rung, soon after a change
        self._drawn: dict[Kind | tuple[Kind, int], float] = {}  # until when such a bucket refills
        self._outrun: set[tuple[Kind, float]] = set()  # rungs that it has answered faster than
        self._source_outrun_at = math.inf
        self._rested_at: dict[int, float] = {}  # when each source's bucket was last full
        self._paced_at, self._is_paced = -math.inf, False
        self._excess = 0.0  # of misses over replies, while it is excused or lossy
        self._has_wavered = self._is_remembered = False
        self._strain = Strain(FAST_RATE, LARGEST_BURST + LATE_S * FAST_RATE)
        self.is_pinned = False  # until it outruns FAST_RATE anew, or has misses well below it
        self._may_be_pinned = True
        self._excused = 0  # replies for which misses are put down to another cause

    @property
    def in_question(self) -> bool:
        doubts = self._nats, self._excused, self._excess, self._strain.balance
        return bool(self.standing) or any(doubts)

    @property
    def is_excused(self) -> bool:
        return self._excused > 0

    @property
    def standing(self) -> dict[Kind, Limit]:
        """What a later round starts with."""
        return self.learned | dict([self._raised] if self._raised and self._trial_ends else [])

    def hear(self, refused: bool) -> None:
        self._clean += 1
        self._replies += 1
        self._excused = max(self._excused - 1, 0)
        excused = FAST_MISSES if self.is_fast else LOSSY_MISSES if self.is_lossy else OTHER_MISSES
        self._excess = max(self._excess - (OTHER_MISSES if self._is_paced else excused), 0)
        self.refusing += (refused - self.refusing) / REFUSING_MEMORY
        is_aside = self._refusals_only and not (refused or self.is_believed)
        weight = 1 / REFUSING_MEMORY if is_aside else 1
        self._nats = max(self._nats + weight * math.log(1 - self._test[0]), 0.0)

    def time(self, now: float, vantage: int, refused: bool = False) -> None:
        """Of a reply. Probes that nobody foresaw cause misses too, which no lower rung cures."""
        if self._strain.hear(now):
            self.is_pinned = False
        self._time_source(now, vantage)
        for kind in (Kind.TOTAL, Kind.SOURCE, Kind.UNREACHABLES)[: 2 + refused]:
            bucket = (kind, vantage) if kind is Kind.SOURCE else kind
            full_at = self._drawn[bucket] = max(self._drawn.get(bucket, now), now) + 1
            if full_at > now + LARGEST_BURST:
                self._outrun.add((kind, 1.0))
                self._source_outrun_at = now if kind is Kind.SOURCE else self._source_outrun_at

    def _time_source(self, now: float, vantage: int) -> None:
        """A source that gets just one reply a second for long is paced by a limit, not by loss."""
        if now > self._source_outrun_at + OUTRUN_MEMORY_S and not self.is_fast:
            self._source_outrun_at = math.inf
            self._outrun.discard((Kind.SOURCE, 1.0))
        if self._drawn.get((Kind.SOURCE, vantage), now) <= now:
            self._rested_at[vantage] = now
        elif now > self._rested_at[vantage] + PACED_S and (Kind.SOURCE, 1.0) not in self._outrun:
            self._paced_at = now
        self._is_paced = now < self._paced_at + 1

    def has_outrun(self, rate: float) -> None:
        self._shown = rate
        rates = RATES[:-1] if self.is_pinned else RATES
        self._outrun.update((Kind.TOTAL, each) for each in rates if each <= rate)

    def remember(self, kind: Kind, limit: Limit, is_doubtful: bool) -> None:
        """One that was learned before this calendar's time."""
        least = REMEMBERED_PATIENCE if is_doubtful else FAILED_PATIENCE
        self.learned[kind] = Limit(limit.rate, max(limit.patience, least))
        self.is_pinned |= kind is Kind.TOTAL and limit.rate <= FAST_RATE
        self._is_remembered, self._calm_needed = True, CALM_GROWTH * CALM_MISSES

    def absorb(self, other: "Limits") -> None:
        """Of another piece of the router. What that has outrun is no limit."""
        self._outrun |= other._outrun
        for kind, rate in self._outrun:
            if kind in self.learned and self.learned[kind].rate <= rate:
                del self.learned[kind]
                if kind is not Kind.UNREACHABLES:
                    self.learned.setdefault(Kind.TOTAL, Limit(FAST_RATE))
        if other.is_pinned and (limit := other.standing.get(Kind.TOTAL)):
            self._pin(limit.patience)

    def retry(self) -> None:
        """Two pieces that both answered are now one. Each may have caused the other's misses, and
        spoilt its trials, so the lowest rungs get a trial at once."""
        low = {kind: it for kind, it in self.standing.items() if it.rate < FAST_RATE}
        if low and not self._is_remembered:
            self.learned = self.standing | {kind: Limit(it.rate) for kind, it in low.items()}
            self._raised = self._trial_ends = None
            self._clean = max(self.learned[kind].replies_needed for kind in low)

    def miss(
        self,
        at: float,
        refused: bool | None,
        usual_loss: float,
        booked_until: float,
        is_calm: bool = False,
    ) -> bool:
        """Whether this changes the limits. `refused` is None for a probe without a twin."""
        self._misses += refused is not None
        if at <= self._lowered_at:
            return False
        if not refused:
            self._strain.miss(at, UNCONFIRMED_STRAIN if refused is None else 1)
        if self.is_pinned and self._strain.shows_loss:
            self._unpin()
            return True
        if self._strain.shows_limit and self._may_be_pinned and self._rate(Kind.TOTAL) > FAST_RATE:
            self._pin(FAILED_PATIENCE if self._raised else 0)
            self._lowered_at = booked_until
            return True
        if is_calm:
            return self._take_loss()
        if self._trial_ends and self._raised and self._raised[1].rate < FAST_RATE:
            return False  # replies alone decide it, or a bad link would keep a router crawling
        is_slow = self._rate(Kind.TOTAL) <= FAST_RATE
        if self._excused or self.is_among_lossy or (self.is_lossy and is_slow):
            return self._revoke(booked_until)
        if refused is not None:
            self._refusals_only = refused and (self._refusals_only or not self._nats)
            self._nats += max(math.log(self._test[0] / max(usual_loss, LEAST_USUAL_LOSS)), 0)
        elif self._raised or not self.learned:
            self._refusals_only = self._refusals_only and bool(self._nats)
            self._nats += UNCONFIRMED_NATS
        if self._nats < self._test[1]:
            return False
        if self._raised:
            self._lower_again(FAILED_PATIENCE)
        elif not self._step_down():
            if not self.is_fast or self._misses > FEW_MISSES * self._replies:
                self._stay()
                return True
            self.excuse()  # as beside a per-packet balancer's silent branch
        self._lowered_at, self._clean, self._nats = booked_until, 0, 0.0
        return True

    def excuse(self) -> None:
        """Its misses may have another cause: a bad link, or a per-packet balancer. But a limit that
        it has never outrun may be true all the same, and stays until its trial."""
        kept = {kind: it for kind, it in self.standing.items() if not self._is_refuted(kind, it)}
        self.learned, self._raised, self._trial_ends = kept, None, None
        self._excused = MOST_PATIENCE

    def waver(self) -> None:
        """A per-packet balancer causes misses from the first probes on, before the router can have
        outrun anything. And most of its slots then go to probes that it does not answer, so it
        would fail its trial. It gets one more chance to outrun the lowest rungs."""
        self.excuse()
        fresh = [k for k, it in self.learned.items() if it.rate < FAST_RATE and not it.patience]
        if fresh and not self._has_wavered:
            self._has_wavered = True
            for kind in fresh:
                del self.learned[kind]
            self.learned.setdefault(Kind.TOTAL, Limit(FAST_RATE))

    def relax(self, binding: list[Kind], booked_until: float) -> bool:
        """Whether a trial ends, or a limit that probes wait for has held, and is raised."""
        if self._raised and self._trial_ends:
            if self._has_outrun(*self._raised):
                self._raised = self._trial_ends = None
            elif booked_until > self._trial_ends:
                self._lower_again(FAILED_PATIENCE * (self._misses > self._misses_before))
                self._lowered_at, self._clean, self._nats = booked_until, 0, 0.0
            return not self._trial_ends
        if self._clean >= FAILED_PATIENCE:
            self._raised = None
        for kind in binding:
            limit = self.learned[kind]
            if limit.rate < FAST_RATE and self._has_outrun(kind, limit):
                self.learned[kind] = Limit(FAST_RATE)
                return True
            if self._clean >= limit.replies_needed and (limit.rate < FAST_RATE or not self._nats):
                self._raised, self._clean = (kind, limit), 0
                self.learned[kind] = Limit(2 * limit.rate, limit.patience)
                if not self._has_outrun(kind, limit):
                    self.learned[kind] = Limit(max(TRIAL_GAIN * limit.rate, FAST_RATE))
                    self._trial_ends, self._misses_before = booked_until + TRIAL_S, self._misses
                if self.learned[kind].rate >= self._configured:
                    del self.learned[kind]
                return True
        return False

    @property
    def _test(self) -> tuple[float, float]:
        """The loss that is taken for a limit's, and the nats that decide."""
        if self._raised or self.learned or (self._refusals_only and not self.is_believed):
            return LIMITED_LOSS, RELAPSE_NATS
        is_keen = self._misses > 1 and not self.is_believed
        return (KEEN_LOSS, KEEN_NATS) if is_keen else (LIMITED_LOSS, GUILTY_NATS)

    def _is_refuted(self, kind: Kind, limit: Limit) -> bool:
        return self.is_fast if limit.rate >= FAST_RATE else self._has_outrun(kind, limit)

    def _has_outrun(self, kind: Kind, limit: Limit) -> bool:
        return (kind, limit.rate) in self._outrun if limit.rate < FAST_RATE else self.is_believed

    def _pin(self, patience: int) -> None:
        self.is_pinned, self.is_fast, self._strain.balance = True, False, 0
        self._outrun.discard((Kind.TOTAL, FAST_RATE))
        if self._raised and self._raised[0] is Kind.TOTAL:
            self._lower_again(patience)
        if self._rate(Kind.TOTAL) > FAST_RATE:
            self.learned[Kind.TOTAL] = Limit(FAST_RATE, patience)
        self._clean, self._nats, self._excess = 0, 0.0, 0

    def _unpin(self) -> None:
        """For good, or a router beside a balancer would never get past that rate."""
        self.is_pinned = self._may_be_pinned = False
        self.is_fast = self._shown >= FAST_RATE
        if self._excused:
            self.excuse()

    def _lower_again(self, least_patience: int) -> None:
        assert self._raised
        kind, limit = self._raised
        patience = min(max(2 * limit.replies_needed, least_patience), MOST_PATIENCE)
        self.learned[kind] = Limit(limit.rate, patience)
        self._raised = self._trial_ends = None

    def _stay(self) -> None:
        """No rung is left, and its next trial must still come. But if misses keep coming at the
        foot of the ladder, others drain its bucket, and crawling spares it nothing."""
        self._nats = 0.0
        self._futile = self._futile + 1 if self._clean < LEAST_PATIENCE else 0
        if self._futile >= FUTILE_VERDICTS and self._rate(Kind.TOTAL) < FAST_RATE:
            self._outrun.update(LADDER[1:], MIDDLE_RUNGS)
            self.learned[Kind.TOTAL] = Limit(FAST_RATE)

    def _take_loss(self) -> bool:
        """Plain loss may have brought it here. Or other pieces drain its bucket, so if it comes
        back, it stays for longer."""
        self._calm_misses += 1
        kept = {} if self.is_among_lossy else {Kind.TOTAL: Limit(FAST_RATE)}
        is_held = any(not kept or limit.rate < FAST_RATE for limit in self.standing.values())
        if not (self.is_lossy and is_held and self._calm_misses >= self._calm_needed):
            return False
        self._calm_misses, self._calm_needed = 0, CALM_GROWTH * self._calm_needed
        self.learned, self._raised, self._trial_ends, self._nats = kept, None, None, 0.0
        return True

    def _revoke(self, booked_until: float) -> bool:
        """A bad link lets most replies through, and a drained bucket does not."""
        self._excess += 1
        if self._excess < REVOKING_MISSES:
            return False
        self._calm_misses, self._refusals_only = 0, False
        if self._raised:
            self._lower_again(FAILED_PATIENCE)
        elif self._rate(Kind.TOTAL) > FAST_RATE:
            self.learned[Kind.TOTAL] = Limit(FAST_RATE)
        elif not self._step_down():
            self._stay()
        self._excused, self._excess, self._lowered_at, self._clean = 0, 0, booked_until, 0
        return True

    def _rate(self, kind: Kind) -> float:
        held = [self.learned[each].rate for each in (kind, Kind.TOTAL) if each in self.learned]
        return min(held, default=self._configured)

    def _step_down(self) -> bool:
        # A believed router was more likely overrun, or has other callers.
        ladder = ((Kind.TOTAL, self._configured / 2), *LADDER) if self.is_believed else LADDER
        unreachables = UNREACHABLES_LADDER[not self.is_believed :] if self._refusals_only else ()
        # One that has borne a higher rung for a round hardly needs the lowest.
        early = MIDDLE_RUNGS if self._is_remembered else ()
        late = MIDDLE_RUNGS if self._shown else ()
        for kind, rate in (*unreachables, *ladder[:-1], *early, ladder[-1], *late):
            if rate < self._rate(kind) and (kind, rate) not in self._outrun:
                self.learned[kind] = Limit(rate)
                if (kind, rate) == LADDER[-1]:  # which would keep it from outrunning this one
                    self.learned.pop(Kind.SOURCE, None)
                return True
        return False
