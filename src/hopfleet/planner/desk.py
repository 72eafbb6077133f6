"""The shard's side of the Ask/Grant exchange: who is alive, what they hold, what they were told."""

import heapq
import math
from collections import Counter
from dataclasses import dataclass, field

from hopfleet.core.job import Job
from hopfleet.core.probes import SLOT_WIDTH_S, Ask, Grant, Probe, Result

MAX_LEAD_S = 1.5
DEAD_AFTER_S = 3.0
MAX_DOUBT_S = 0.5  # an agent that knows the shard's clock no better than this gets no leases
MAX_GRANT_PROBES = 16_384
NO_VANTAGE = -1

# The poll period is the shortest that keeps within all of these.
MIN_POLL_S, MAX_POLL_S = 0.025, 0.8
AGENT_ASKS_PER_S = 100
SHARD_ASKS_PER_S = 1_000
FLEET_ASKS_PER_S = 8_000

IDLE_AFTER_S = 2.0  # without a lease outstanding
IDLE_POLL_S = 0.25
LEAD_MARGIN_S = 0.005
ROUND_TRIP_QUANTILE = 0.9
REVIEW_S = 0.2
STALL_S = 0.5  # a longer gap between ticks was the shard's own pause
MAX_SESSIONS = 4  # kept for each vantage, so that a straggling Ask is still recognised


@dataclass(slots=True, eq=False)
class _Session:
    received: int = 0
    saved: int = 0
    told: int = 0  # how much of `saved` the agent has confirmed
    serial: int = -1


@dataclass(slots=True, eq=False)
class _Seat:
    """One vantage."""

    vantage: int
    session: _Session | None = None
    sessions: dict[int, _Session] = field(default_factory=dict)
    alive: bool = False
    heard_at: float = 0.0
    round_trip_s: float = 0.0
    doubt_s: float = 0.0
    queued: list[Probe] = field(default_factory=list)
    granted: list[Probe] = field(default_factory=list)  # in the last Grant, which may be lost
    open: set[int] = field(default_factory=set)  # ids leased, and neither answered nor expired


class Desk:
    """Hands each leased probe out once, and ends each lease with a result or by `expire`.

    A result may still arrive after its lease expired, or for an earlier epoch's lease. The agent
    will be told that it is saved, so the next batch must hold it like any other.
    """

    def __init__(self, job: Job, round: int, epoch: int, now: float) -> None:
        self.round, self.epoch = round, epoch
        self.alive: list[int] = []  # in order; replaced on change, never altered
        self.lead_s = 0.0  # how far ahead slots must lie to reach their agents in time
        self.early_s = 0.0  # how long before its slot a live agent's probe may leave
        self.counters: Counter[str] = Counter()
        self._seats = [_Seat(vantage) for vantage in range(len(job.vantages))]
        self._by_name = {v.name: seat for v, seat in zip(job.vantages, self._seats, strict=True)}
        self._busy_poll_s = self._poll_s = poll_period(len(job.vantages), job.settings.shards)
        self._expired: list[int] = []
        self._deadlines: list[tuple[float, int, _Seat, list[Probe]]] = []
        self._uncut: set[_Session] = set()
        self._cut: list[tuple[_Session, int]] = []
        # Agents are judged by a clock that stands still while the shard itself is stalled.
        self._stalled_s = 0.0
        self._ticked_at = self._busy_at = self._review_at = now
        self._asked_by = now  # when every agent will have asked again, however slowly it polls
        self._review(now)

    def is_alive(self, vantage: int) -> bool:
        return self._seats[vantage].alive

    def lease(self, vantage: int, probe: Probe) -> None:
        seat = self._seats[vantage]
        if seat.alive and len(seat.queued) < MAX_GRANT_PROBES:
            seat.queued.append(probe)
            seat.open.add(probe.id)
        else:
            self._expired.append(probe.id)
            self.counters["leases_refused"] += 1

    def receive(self, ask: Ask, now: float) -> tuple[int, list[Result]]:
        """The asker's vantage, or NO_VANTAGE, and its results not seen before."""
        seat = self._by_name.get(ask.vantage)
        if seat is None:
            self.counters["asks_from_strangers"] += 1
            return NO_VANTAGE, []
        if ask.epoch != self.epoch or ask.round != self.round:
            return seat.vantage, []
        session = seat.sessions.get(ask.session)
        if session is None or session is not seat.session:
            session = self._switch(seat, ask.session)
        if now - self._ticked_at > STALL_S:
            self._note_stall(now)
        seat.heard_at = now - self._stalled_s
        seat.round_trip_s, seat.doubt_s = ask.round_trip_s, ask.doubt_s
        if not seat.alive and ask.doubt_s <= MAX_DOUBT_S:
            seat.alive = True
            self._review(now)
        if ask.saved > session.told:
            session.told = ask.saved
        if not ask.results or ask.first > session.received:
            return seat.vantage, []
        fresh = ask.results[session.received - ask.first :]
        session.received += len(fresh)
        self._uncut.add(session)
        seat.open.difference_update([result.id for result in fresh])
        return seat.vantage, fresh

    def grant(self, ask: Ask, now: float) -> Grant:
        """The answer to an Ask that `receive` has just seen."""
        seat = self._by_name.get(ask.vantage)
        if seat is None or ask.round != self.round:
            return Grant(self.round, self.epoch, now, [], 0, 0, IDLE_POLL_S)
        session = seat.session
        if session is None or ask.epoch != self.epoch:
            return Grant(self.round, self.epoch, now, [], 0, 0, 0.0)
        probes: list[Probe] = []
        if ask.serial > session.serial:
            if ask.heard < session.serial:
                self._give_up(seat, seat.granted, "leases_lost")
            if seat.queued:
                probes = self._hand_out(seat, now)
            session.serial, seat.granted = ask.serial, probes
        return Grant(
            self.round, self.epoch, now, probes, session.received, session.saved, self._poll_s
        )

    def expire(self, now: float) -> list[int]:
        """Ids of leases to plan again, each once. Call every tick."""
        if now - self._ticked_at > STALL_S:
            self._note_stall(now)
        self._ticked_at = now
        if now >= self._review_at:
            self._review(now)
        deadlines = self._deadlines
        while deadlines and deadlines[0][0] < now - self._stalled_s:
            _, _, seat, probes = heapq.heappop(deadlines)
            self._give_up(seat, probes, "leases_overdue")
        expired, self._expired = self._expired, []
        return expired

    def cut(self) -> None:
        """A batch was taken that holds every result received so far."""
        self._cut += [(session, session.received) for session in self._uncut]
        self._uncut.clear()

    def mark_saved(self) -> None:
        for session, count in self._cut:
            session.saved = count
        self._cut.clear()

    @property
    def unsaved_acks(self) -> bool:
        """Whether a live agent has yet to learn that results of its own are saved."""
        return any(s.alive and s.session and s.session.told < s.session.saved for s in self._seats)

    def _switch(self, seat: _Seat, session_id: int) -> _Session:
        """The agent has restarted, so nothing that it was handed will be sent or answered."""
        self._drop(seat, seat.open.difference(p.id for p in seat.queued), "leases_restarted")
        seat.granted = []
        seat.session = seat.sessions[session_id] = seat.sessions.pop(session_id, _Session())
        if len(seat.sessions) > MAX_SESSIONS:
            del seat.sessions[next(iter(seat.sessions))]
        return seat.session

    def _hand_out(self, seat: _Seat, now: float) -> list[Probe]:
        queued, seat.queued = seat.queued, []
        oldest = now - SLOT_WIDTH_S
        probes = [probe for probe in queued if probe.slot >= oldest]
        if len(probes) < len(queued):
            self._give_up(seat, [p for p in queued if p.slot < oldest], "leases_missed")
        if probes:
            answered = max([probe.slot + probe.wait_s for probe in probes])
            deadline = answered + self._poll_s + DEAD_AFTER_S - self._stalled_s
            heapq.heappush(self._deadlines, (deadline, probes[0].id, seat, probes))
            self._busy_at = now
        return probes

    def _give_up(self, seat: _Seat, probes: list[Probe], reason: str) -> None:
        if ids := seat.open.intersection([probe.id for probe in probes]):
            self._drop(seat, ids, reason)

    def _drop(self, seat: _Seat, ids: set[int], reason: str) -> None:
        self._expired += sorted(ids)
        self.counters[reason] += len(ids)
        seat.open -= ids

    def _note_stall(self, now: float) -> None:
        self._stalled_s += now - self._ticked_at
        self._ticked_at = now

    def _review(self, now: float) -> None:
        """Bury the dead, then fit the poll period and the lead to the living."""
        self._review_at = now + REVIEW_S
        silent_since = now - self._stalled_s - DEAD_AFTER_S
        living = []
        for seat in self._seats:
            if seat.alive and (seat.heard_at < silent_since or seat.doubt_s > MAX_DOUBT_S):
                seat.alive, seat.queued = False, []
                self.counters["agents_lost"] += 1
                self._drop(seat, seat.open.copy(), "leases_orphaned")
            elif seat.alive:
                living.append(seat)
        if (alive := [seat.vantage for seat in living]) != self.alive:
            self.alive, self._busy_at = alive, now
        elif any(seat.open for seat in living):
            self._busy_at = now

        self._asked_by = max(self._asked_by, now + self._poll_s)
        idle = now - self._busy_at > IDLE_AFTER_S
        self._poll_s = max(self._busy_poll_s, IDLE_POLL_S if idle else 0.0)
        self.early_s = max((seat.doubt_s for seat in living), default=0.0)
        round_trips = sorted(seat.round_trip_s for seat in living) or [0.0]
        usual = round_trips[math.ceil(ROUND_TRIP_QUANTILE * len(round_trips)) - 1]
        # One agent's hiccup should not slow every trace, but a distant one must get its turn.
        round_trip_s = max(usual, 1.25 * self.early_s)
        until_ask_s = max(self._poll_s, self._asked_by - now, round_trip_s)
        self.lead_s = min(until_ask_s + round_trip_s + LEAD_MARGIN_S, MAX_LEAD_S)


def poll_period(agents: int, shards: int) -> float:
    """How often each agent asks each busy shard."""
    needed = max(
        shards / AGENT_ASKS_PER_S, agents / SHARD_ASKS_PER_S, agents * shards / FLEET_ASKS_PER_S
    )
    return min(max(needed, MIN_POLL_S), MAX_POLL_S)
