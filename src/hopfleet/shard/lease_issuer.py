"""The shard's side of the Ask/Grant exchange: who is alive, what they hold, what they were told."""

import math
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field
from statistics import median_low

from hopfleet.core.addresses import shared
from hopfleet.core.job import Job
from hopfleet.core.probes import (
    MAX_BEAT_S,
    MAX_DOUBT_S,
    SLOT_WIDTH_S,
    Ask,
    Grant,
    Outcome,
    Probe,
    Result,
)
from hopfleet.shard.probation import Probation
from hopfleet.shard.punctuality import SPELL_S, Punctuality

MAX_LEAD_S = 2.0
DEAD_AFTER_S = 2.5  # beyond the time by which an agent should have spoken
OVERDUE_S = 3.0  # beyond the end of a probe's wait
MAX_GRANT_PROBES = 16_384
NO_VANTAGE = -1

# A message costs more than a probe. So leases and results leave at once while they are few, and
# are otherwise held back just long enough for each agent's messages, and all agents', to stay
# within these rates. Relays hold the Grants, since only they see those of every shard.
AGENT_MESSAGES_PER_S, FLEET_MESSAGES_PER_S = 40, 6_000
MAX_HOLD_S = 0.2
# What a second adds to the hold: of a shard that is behind, and of one that is not.
BEHIND, RESTED = 0.05, -0.2
FEW_MESSAGES_PER_S = 300  # in the fleet: a fifth of a core, which is not worth a longer hold
BEAT_SPARE = 0.5  # of a beat, for which a relay may hold a Grant that brings no probes

MIN_BEAT_S = 0.5
SHARD_BEATS_PER_S = 250
# A shard with nothing to lease rests, and all that do share one shard's beats. On waking, it gives
# the agents time to read its clock again. The first never rests, since it serves live traces.
REST_AFTER_S, WAKING_S = 10.0, 1.0

LEAD_MARGIN_S = 0.005
DELAY_QUANTILE = 0.9
RATE_MEMORY_S = 1.0
REVIEW_S, REVIEWED_PER_S = 0.2, 1_000  # between looks at all seats, and the most seats a second
SAVE_LIMITS_MS = (300, 500, 1_000, 2_000, 5_000)  # results are counted by how long saving took
STALL_S = 0.5  # a longer gap between ticks was the shard's own pause
MAX_SESSIONS = 4  # kept for each vantage, so that a straggling Ask is still recognised
LATE_S = 0.1  # of an agent's own lead beyond the usual one, from which on the operator is told

_NOT_SENT = Outcome.NOT_SENT  # an enum is slow to ask


@dataclass(slots=True, eq=False)
class _Session:
    ask: Ask  # the last
    send: Callable[[Grant], None]
    heard_at: float = 0.0
    received: int = 0
    saved: int = 0
    owed: int = 0  # `received`, as of the last Ask with a result that gets a receipt
    told: int = 0  # how much of `saved` a Grant has carried
    told_in: int = 0  # the serial of the last that brought receipts
    serial: int = 0

    @property
    def has_receipts(self) -> bool:
        return self.told < self.saved and self.told < self.owed


@dataclass(slots=True, eq=False)
class _Seat:
    """One vantage."""

    vantage: int
    session: _Session | None = None
    sessions: dict[int, _Session] = field(default_factory=dict)
    alive: bool = False
    probation: Probation = field(default_factory=Probation)
    punctuality: Punctuality = field(default_factory=Punctuality)
    heard_at: float = 0.0
    sent_at: float = 0.0  # the last Grant
    delay_s: float = 0.0
    return_s: float = 0.0
    doubt_s: float = 0.0
    transit_s: float = 0.0  # that a Grant is given to reach its agent
    queued: list[Probe] = field(default_factory=list)
    first_slot: float = math.inf  # of those
    open: dict[int, float] = field(default_factory=dict)  # leases out, and when each is overdue
    overdue_at: float = math.inf  # none is before this


class LeaseIssuer:
    """Hands each leased probe out once, and ends each lease with a result or by `expire`.

    A result may still arrive after its lease expired, or for an earlier epoch's lease. The agent
    will be told that it is saved, so the next batch must hold it like any other.
    """

    def __init__(self, job: Job, round: int, epoch: int, now: float) -> None:
        self.round, self.epoch = round, epoch
        self.alive: list[int] = []  # in order; replaced on change, never altered
        self.lead_s = 0.0  # the longest `notice_s`
        self.counters: Counter[str] = Counter()
        self._seats = [_Seat(vantage) for vantage in range(len(job.vantages))]
        self._by_name = {v.name: seat for v, seat in zip(job.vantages, self._seats, strict=True)}
        self._shards = job.settings.shards
        self.beat_s = min(max(len(job.vantages) / SHARD_BEATS_PER_S, MIN_BEAT_S), MAX_BEAT_S)
        self._waking_beat_s = self.beat_s
        self._resting_beat_s = self._shards * len(job.vantages) / SHARD_BEATS_PER_S
        self._needed_at, self.awake_at = now, -math.inf
        self._hold_s = self._report_s = self._relief_s = self._leases_per_s = 0.0
        self._leases = 0  # since the last review
        self._due: dict[_Seat, float] = {}  # who gets a Grant, and the time that it has to spare
        self._expired: list[int] = []
        self._uncut: set[_Session] = set()
        self._cut: list[tuple[_Session, int]] = []
        self._uncut_since = self._cut_since = math.inf  # when the oldest result of each came
        # Agents are judged by a clock that stands still while the shard itself is stalled.
        self._stalled_s = 0.0
        self._ticked_at = self._reviewed_at = self._judged_at = now
        self._usual_delay_s = self._usual_cost_s = 0.0
        self._review(now)

    @property
    def rests(self) -> bool:
        return self.awake_at == math.inf

    def is_alive(self, vantage: int) -> bool:
        return self._seats[vantage].alive

    def is_set_aside(self, vantage: int) -> bool:
        return self._seats[vantage].punctuality.why_aside is not None

    @property
    def flapping(self) -> list[int]:
        """The vantages whose agents keep restarting or falling silent."""
        now = self._ticked_at - self._stalled_s
        return [seat.vantage for seat in self._seats if seat.probation.is_flapping(now)]

    def troubles(self) -> Iterator[tuple[int, str]]:
        """The vantages whose agents speak, but too late."""
        silent_since = self._ticked_at - self._stalled_s - self.beat_s - DEAD_AFTER_S
        for seat in (each for each in self._seats if each.heard_at >= silent_since):
            if why := seat.punctuality.why_aside:
                yield seat.vantage, f"set aside, as {why}"
            elif MAX_DOUBT_S < seat.doubt_s < math.inf:
                yield seat.vantage, f"set aside, as it is over {1000 * MAX_DOUBT_S:g} ms away"
            elif min(seat.punctuality.lead_s, seat.delay_s) > self._usual_delay_s + LATE_S:
                yield seat.vantage, f"its leases come {1000 * seat.delay_s:.0f} ms late"

    def notice_s(self, vantage: int) -> float:
        """From a lease until the agent could send its probe."""
        return self._hold_s + self._seats[vantage].transit_s

    def lease(self, vantage: int, probe: Probe) -> None:
        seat = self._seats[vantage]
        if seat.alive and len(seat.queued) < MAX_GRANT_PROBES:
            self._due[seat] = self._hold_s
            self._leases += 1
            seat.queued.append(probe)
            seat.open[probe.id] = at = probe.slot + probe.wait_s + OVERDUE_S - self._stalled_s
            if at < seat.overdue_at:
                seat.overdue_at = at
            if probe.slot < seat.first_slot:
                seat.first_slot = probe.slot
        else:
            self._expired.append(probe.id)
            self.counters["leases_refused"] += 1

    def receive(
        self, ask: Ask, send: Callable[[Grant], None], now: float
    ) -> tuple[int, list[Result]]:
        """The asker's vantage, or NO_VANTAGE, and its results not seen before."""
        seat = self._by_name.get(ask.vantage)
        if seat is None:
            self.counters["asks_from_strangers"] += 1
            return NO_VANTAGE, []
        session = seat.sessions.get(ask.session)
        if ask.epoch != self.epoch or ask.round != self.round or (ask.heard and not session):
            send(self._grant(_Session(ask, send, now), now))
            return seat.vantage, []
        # The newest process holds the seat for as long as it speaks, or twins would trade it.
        is_held = seat.alive or seat.probation.is_running
        if session is None or not (is_held or session is seat.session):
            session = self._switch(seat, session or _Session(ask, send), now)
        session.ask, session.send, session.heard_at = ask, send, now
        if session is not seat.session:
            self.counters["asks_from_twins"] += 1
            fresh = self._take(seat, session, now)
            send(self._next_grant(session, now))
            return seat.vantage, fresh
        if now - self._ticked_at > STALL_S:
            self._note_stall(now)
        seat.heard_at = now - self._stalled_s
        seat.delay_s, seat.return_s, seat.doubt_s = ask.delay_s, ask.return_s, ask.doubt_s
        if not seat.alive and ask.doubt_s <= MAX_DOUBT_S and self._may_work(seat):
            seat.alive = True
            seat.probation.admit(seat.heard_at)
            seat.punctuality.admit()
            self.alive = sorted([*self.alive, seat.vantage])
            seat.transit_s = _transit_s(seat, 0.0)
        fresh = self._take(seat, session, now)
        if not seat.alive or ask.doubt_s > MAX_DOUBT_S or ask.first > session.received:
            self._send(seat, now)
            self.counters["grants"] += 1
        elif self.rests:
            self._due[seat] = BEAT_SPARE * MAX_BEAT_S
        return seat.vantage, fresh

    def note_need(self, is_needed: bool, now: float) -> None:
        """Call every tick. Lease nothing before `awake_at`."""
        if is_needed or self._uncut or self._cut:
            self._needed_at = now
            if self.rests:
                self.beat_s, self.awake_at = self._waking_beat_s, now + WAKING_S
                for seat in (self._seats[vantage] for vantage in self.alive):
                    seat.heard_at, self._due[seat] = now - self._stalled_s, 0.0
        elif self.awake_at < now > self._needed_at + REST_AFTER_S:
            self._needed_at = now
            if self._resting_beat_s > MAX_BEAT_S and not self.unsaved_acks:
                self.beat_s, self.awake_at = self._resting_beat_s, math.inf

    def _may_work(self, seat: _Seat) -> bool:
        """While most are away the round waits anyway, so any agent's work is welcome."""
        ways_s = seat.delay_s + seat.return_s
        is_in_time = seat.punctuality.may_return(ways_s, self._usual_cost_s, seat.heard_at)
        if seat.probation.is_served(seat.heard_at) and is_in_time:
            return True
        self.counters["asks_on_probation"] += 1
        return self._are_most_away()

    def _are_most_away(self) -> bool:
        return 2 * len(self.alive) < self._known

    @property
    def _known(self) -> int:
        return sum(each.session is not None for each in self._seats)

    def _take(self, seat: _Seat, session: _Session, now: float) -> list[Result]:
        ask = session.ask
        fresh = ask.results[session.received - ask.first :] if ask.first <= session.received else []
        if fresh:
            session.received += len(fresh)
            self._uncut.add(session)
            if now < self._uncut_since:
                self._uncut_since = now
            for result in fresh:
                if not result.live:
                    session.owed = session.received
                if seat.open.pop(result.id, None) is None:
                    pass
                elif result.outcome is _NOT_SENT:
                    seat.punctuality.miss(now - result.time)
                else:
                    seat.punctuality.sent += 1
                if result.responder and result.responder != result.target:
                    result.responder = shared(result.responder)
        return fresh

    def dispatch(self, now: float) -> None:
        due, self._due = self._due, {}
        for seat, spare_s in due.items():
            self._send(seat, now, spare_s)
        self.counters["grants"] += len(due)

    def expire(self, now: float) -> list[int]:
        """Ids of leases to plan again, each once. Call every tick."""
        if now - self._ticked_at > STALL_S:
            self._note_stall(now)
        self._ticked_at = now
        if now >= self._reviewed_at + self._review_gap_s:
            self._review(now)
        expired, self._expired = self._expired, []
        return expired

    @property
    def _review_gap_s(self) -> float:
        return REVIEW_S * self.beat_s / self._waking_beat_s if self.rests else self._review_s

    def note_pace(self, seconds: float, is_behind: bool) -> None:
        """A shard that is behind loses nothing by later results, and needs the CPU that messages
        take from it and from the agents beside it."""
        relief_s = self._relief_s + min(seconds, STALL_S) * (BEHIND if is_behind else RESTED)
        self._relief_s = min(max(relief_s, 0.0), MAX_HOLD_S, len(self.alive) / FEW_MESSAGES_PER_S)

    def cut(self) -> None:
        """A batch was taken that holds every result received so far."""
        self._cut += [(session, session.received) for session in self._uncut]
        self._uncut.clear()
        self._cut_since, self._uncut_since = min(self._cut_since, self._uncut_since), math.inf

    def mark_saved(self) -> None:
        took_ms, self._cut_since = 1000 * (self._ticked_at - self._cut_since), math.inf
        limit = next((f"{ms}ms" for ms in SAVE_LIMITS_MS if took_ms <= ms), "longer")
        saved = 0
        for session, count in self._cut:
            saved += count - session.saved
            session.saved = count
        self.counters[f"saved_in_{limit}"] += saved
        self._cut.clear()

    @property
    def unsaved_acks(self) -> bool:
        """Whether a live agent has yet to learn that its results for the map are saved."""
        sessions = (seat.session for seat in self._seats if seat.alive and seat.session)
        return any(each.has_receipts or each.ask.heard < each.told_in for each in sessions)

    def _switch(self, seat: _Seat, session: _Session, now: float) -> _Session:
        """The agent has restarted, so nothing that it was handed will be sent or answered."""
        self._drop(seat, seat.open.keys() - {p.id for p in seat.queued}, "leases_restarted")
        seat.probation.lapse(seat.heard_at)
        seat.heard_at = now - self._stalled_s
        if seat.alive and self._may_work(seat):
            seat.probation.admit(seat.heard_at)
        elif seat.alive:
            self._bury(seat)
        seat.sessions.pop(session.ask.session, None)
        seat.session = seat.sessions[session.ask.session] = session
        if len(seat.sessions) > MAX_SESSIONS:
            del seat.sessions[next(iter(seat.sessions))]
        return session

    def _send(self, seat: _Seat, now: float, spare_s: float = 0.0) -> None:
        session = seat.session
        assert session
        seat.sent_at = now
        grant = self._next_grant(session, now)
        if probes := seat.queued:
            slack_s = seat.first_slot - seat.transit_s - now
            if slack_s < spare_s:
                spare_s = slack_s if slack_s > 0 else 0.0
            if seat.first_slot < now - SLOT_WIDTH_S:
                probes = self._sift(seat, now - SLOT_WIDTH_S)
            grant.probes, seat.queued, seat.first_slot = probes, [], math.inf
        grant.spare_s = spare_s
        session.send(grant)

    def _next_grant(self, session: _Session, now: float) -> Grant:
        session.serial += 1
        if session.has_receipts:
            session.told_in = session.serial
        session.told = session.saved
        grant = self._grant(session, now)
        grant.saved = session.saved
        if session.ask.first > session.received:
            grant.resend_from = session.received
        return grant

    def _grant(self, session: _Session, now: float) -> Grant:
        return Grant(
            self.round,
            self.epoch,
            session.ask.session,
            session.serial,
            session.ask.clock,
            session.heard_at,
            now,
            self._report_s,
            self.beat_s,
        )

    def _sift(self, seat: _Seat, oldest: float) -> list[Probe]:
        self._drop(seat, [p.id for p in seat.queued if p.slot < oldest], "leases_missed")
        return [probe for probe in seat.queued if probe.slot >= oldest]

    def _drop(self, seat: _Seat, ids: Iterable[int], reason: str) -> None:
        dropped = [id for id in sorted(ids) if seat.open.pop(id, None) is not None]
        self._expired += dropped
        self.counters[reason] += len(dropped)

    def _bury(self, seat: _Seat) -> None:
        seat.alive, seat.queued, seat.first_slot = False, [], math.inf
        self.alive = [vantage for vantage in self.alive if vantage != seat.vantage]
        self.counters["agents_set_aside" if seat.punctuality.why_aside else "agents_lost"] += 1
        self._drop(seat, seat.open, "leases_orphaned")

    def _note_stall(self, now: float) -> None:
        self._stalled_s += now - self._ticked_at
        self._ticked_at = now

    def _review(self, now: float) -> None:
        """Bury the dead, then fit the hold and the lead to the living."""
        elapsed_s, self._reviewed_at = now - self._reviewed_at, now
        judged_at = now - self._stalled_s
        silent_since = judged_at - self.beat_s - DEAD_AFTER_S
        living = []
        for seat in self._seats:
            if seat.alive and (seat.heard_at < silent_since or seat.doubt_s > MAX_DOUBT_S):
                seat.probation.lapse(seat.heard_at)
                self._bury(seat)
            elif seat.probation.is_running and seat.heard_at < silent_since:
                seat.probation.lapse(seat.heard_at)
            elif seat.alive:
                living.append(seat)
                seat.punctuality.look(seat.delay_s, seat.transit_s + seat.return_s)
                if seat.overdue_at < judged_at:
                    overdue = [id for id, at in seat.open.items() if at < judged_at]
                    if overdue:
                        seat.punctuality.overdue += len(overdue)
                        self._drop(seat, overdue, "leases_overdue")
                    seat.overdue_at = min(seat.open.values(), default=math.inf)
        if living and judged_at >= self._judged_at + SPELL_S:
            living = self._judge(living, judged_at)
        self._review_s = min(max(len(living) / REVIEWED_PER_S, REVIEW_S), MAX_BEAT_S / 3)
        self._keep_in_touch(living, now)
        if self._are_most_away():
            for seat in self._seats:
                seat.probation.excuse()

        weight = RATE_MEMORY_S + elapsed_s
        self._leases_per_s = (self._leases_per_s * RATE_MEMORY_S + self._leases) / weight
        self._leases = 0
        # One agent's hiccup should not slow every trace, but a distant one must get its turn.
        self._usual_delay_s = _usual([seat.delay_s for seat in living])
        # Messages that queue show a relay or a machine short of CPU, which fewer would relieve.
        queued_s = _usual([seat.delay_s - seat.doubt_s / 2 for seat in living])
        fleet_s = len(living) / FLEET_MESSAGES_PER_S
        period_s = max(1 / AGENT_MESSAGES_PER_S, fleet_s, queued_s, self._relief_s)
        # A message follows the last by the wait for a first lease, and then by the hold.
        gap_s = len(living) / max(self._leases_per_s * self._shards, 1.0)
        self._hold_s = min(max(period_s - gap_s, 0.0), MAX_HOLD_S)
        self._report_s = min(period_s, 2 * self._hold_s)
        for seat in living:
            seat.transit_s = _transit_s(seat, self._usual_delay_s)
        transit_s = max([seat.transit_s for seat in living], default=0.0)
        self.lead_s = min(self._hold_s + transit_s, MAX_LEAD_S)

    def _judge(self, living: list[_Seat], now: float) -> list[_Seat]:
        """Those that stay. They are always a majority, or the round would wait for the others."""
        self._judged_at = now
        self._usual_cost_s = median_low(seat.punctuality.cost_s for seat in living)
        for seat in living:
            why = seat.punctuality.judge(seat.delay_s + seat.return_s, self._usual_cost_s)
            if why and 2 * (len(self.alive) - 1) > self._known:
                seat.punctuality.set_aside(why, now)
                self._bury(seat)
        return [seat for seat in living if seat.alive]

    def _keep_in_touch(self, living: list[_Seat], now: float) -> None:
        """Word of saved results rides on other Grants, until there are none to come."""
        idle = not any(seat.open for seat in living)
        # However rare reviews are, no beat is later than by REVIEW_S.
        early_s = 0.0 if self.rests else self._review_s - REVIEW_S
        for seat in living:
            owed = idle and seat.session and seat.session.has_receipts
            if owed or now + early_s >= seat.sent_at + self.beat_s:
                self._due.setdefault(seat, 0.0 if owed else BEAT_SPARE * self._waking_beat_s)


def _usual(delays: list[float]) -> float:
    """In a small fleet the quantile is the longest, and that must not be one late agent's."""
    ordered = sorted(delays) or [0.0]
    quantile = ordered[math.ceil(DELAY_QUANTILE * len(ordered)) - 1]
    return min(quantile, ordered[-2:][0] + SLOT_WIDTH_S)


def _transit_s(seat: _Seat, usual_s: float) -> float:
    least_s = 0.6 * seat.doubt_s  # a little over half of its shortest round trip
    return min(max(usual_s, least_s, seat.punctuality.lead_s) + LEAD_MARGIN_S, MAX_LEAD_S)
