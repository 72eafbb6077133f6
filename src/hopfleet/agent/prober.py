"""A probe's life in the agent: waiting for its slot, in flight, then remembered for a while."""

import errno
import itertools
import math
from collections import Counter, deque
from heapq import heappop, heappush
from random import Random

import msgspec

from hopfleet.agent.clock import MAX_DRIFT
from hopfleet.agent.session import Session
from hopfleet.agent.troubles import Troubles
from hopfleet.core.addresses import Address
from hopfleet.core.probes import LATEST_REPLY_S, SLOT_WIDTH_S, Outcome, Probe, Result
from hopfleet.packets.headers import UNNAMED
from hopfleet.packets.probes import MAX_TAG, flow_label, flow_port, length
from hopfleet.packets.replies import Reply, Stub

REMEMBER_S = LATEST_REPLY_S  # after its wait ends
MAX_PROBES = 600_000  # waiting, in flight and remembered; further leases are NOT_SENT
MOST_COPIES = 100  # of one reply that are reported
GATHER_S = SLOT_WIDTH_S / 2  # waking up costs far more than sending

_CONGESTION = errno.EAGAIN, errno.ENOBUFS, errno.ENOMEM
_WINDOW_S = SLOT_WIDTH_S * (1 - MAX_DRIFT)


class Flight(msgspec.Struct, gc=False, eq=False):
    probe: Probe
    session: Session
    deadline: float  # the packet must not leave after this
    tag: int = 0
    key: bytes = b""
    sent_at: float = 0.0
    reported: bool = False
    replies: int = 0


class Prober:
    """Turns each leased probe into one result, and any LATE or COPY, in its session's `unsaved`.

    Times are on the agent's monotonic clock.
    """

    def __init__(self, random: Random) -> None:
        self.counters: Counter[str] = Counter()
        self.has_news = False  # set by each result
        self._tag = random.randrange(MAX_TAG)
        self._order = itertools.count()
        self._waiting: list[tuple[float, int, Flight]] = []
        self._timeouts: list[tuple[float, int, Flight]] = []
        self._remembered: deque[tuple[float, Flight]] = deque()
        self._flights: dict[bytes, Flight | None] = {}  # by `_key`; None until it is sent
        self._latest: dict[int, Flight] = {}  # by tag, for quotes that do not name the target
        self._toward: dict[Address, list[Flight]] = {}  # oldest first, for quotes without a tag
        self._deaf_at = -math.inf
        self._troubles = Troubles()

    @property
    def send_at(self) -> float:
        """When to send what is `due`. A probe waits for up to two that follow closely."""
        if len(self._waiting) < 2:
            return self._waiting[0][0] if self._waiting else math.inf
        # The heap's three earliest are among its first seven. Gathering more would bunch a dense
        # stream, whose probes are the likeliest to meet at one router.
        starts = sorted([entry[0] for entry in self._waiting[:7]])[:3]
        return max([start for start in starts if start <= starts[0] + GATHER_S])

    @property
    def timeout_at(self) -> float:
        """When the next unanswered probe's wait ends."""
        timeouts = self._timeouts
        while timeouts and timeouts[0][2].reported:
            self._remember()
        return timeouts[0][0] if timeouts else math.inf

    def schedule(self, session: Session, probes: list[Probe]) -> None:
        """Take the probes that `session` has just accepted."""
        offset_s, waiting = session.clock.offset_s, self._waiting
        full = len(waiting) + len(self._flights) + len(probes) > MAX_PROBES
        for probe in probes:
            start = probe.slot + offset_s
            flight = Flight(probe, session, start + _WINDOW_S)
            if full:
                self.missed(flight)
            else:
                heappush(waiting, (start, next(self._order), flight))

    def due(self, now: float) -> Flight | None:
        """The next probe to send at `now`. Follow it with `sent`, `missed` or `failed`."""
        waiting = self._waiting
        while waiting and waiting[0][0] <= now:
            flight = heappop(waiting)[2]
            flight.tag = self._tag = self._tag % MAX_TAG + 1
            key = _key(flight.probe.target, flight.tag)
            if now <= flight.deadline and key not in self._flights:
                flight.key, self._flights[key] = key, None
                return flight
            self.missed(flight)
        return None

    def sent(self, flight: Flight, at: float) -> None:
        flight.sent_at = at
        self._flights[flight.key] = self._latest[flight.tag] = flight
        self._toward.setdefault(flight.probe.target, []).append(flight)
        heappush(self._timeouts, (at + flight.probe.wait_s, next(self._order), flight))

    def missed(self, flight: Flight) -> None:
        """A missed slot is lost. Catching up would bunch probes at the routers."""
        self._give_up(flight, Outcome.NOT_SENT)

    def failed(self, flight: Flight, error: int, now: float) -> None:
        """The kernel refused the packet, with this errno."""
        self.counters["send_errors"] += 1
        if error in _CONGESTION:
            is_lasting = self._troubles.is_jammed(flight.probe, now)
        else:
            is_lasting = self._troubles.is_refused(flight.probe, error, now)
        if is_lasting:
            self._give_up(flight, Outcome.UNSENDABLE, error)
        else:
            self.missed(flight)

    def receive(self, reply: Reply, at: float) -> None:
        if (flight := self._match(reply)) is None:
            self.counters["foreign"] += 1
            return
        outcome, code, copies = reply.outcome, reply.code, flight.replies
        flight.replies += 1
        if copies:
            self.counters["duplicate"] += 1
            if outcome == Outcome.REACHED or copies > MOST_COPIES:
                return
            outcome, code = Outcome.COPY, copies
        elif flight.reported:
            self.counters["late"] += 1
            if outcome == Outcome.REACHED:
                return
            outcome = Outcome.LATE
        flight.reported = self.has_news = True
        probe = flight.probe
        rtt_us = round((at - flight.sent_at) * 1e6)  # as in a map, so that receipts equal its rows
        flight.session.unsaved.append(
            Result(
                probe.id,
                probe.method,
                probe.target,
                probe.flow,
                probe.hop_limit,
                outcome,
                reply.responder,
                rtt_us / 1000 if rtt_us > 0 else 0.0,
                code,
                reply.quoted_hop_limit,
                reply.reply_hop_limit,
                reply.fragment_id,
                reply.mpls_labels,
                probe.live,
                _time(probe),
                probe.wait_s,
            )
        )

    def _match(self, reply: Reply) -> Flight | None:
        if reply.stub:
            return self._match_stub(reply, reply.stub)
        if reply.target == UNNAMED:
            flight = self._latest.get(reply.tag)
        else:
            flight = self._flights.get(_key(reply.target, reply.tag))
        return flight if flight and reply.port == flow_port(flight.probe.flow) else None

    def _match_stub(self, reply: Reply, stub: Stub) -> Flight | None:
        """Any probe of that flow and hop limit will do. The oldest makes no round trip too short.
        SYNs have few lengths, so those that can still draw this reply must agree on the hop."""
        alike = [
            flight
            for flight in self._toward.get(reply.target, ())
            if length(flight.probe.method, flight.probe.hop_limit) == stub.length
            and (
                flow_label(flight.probe.flow) == stub.flow_label
                or flow_port(flight.probe.flow) == reply.port
            )
        ]
        unanswered = [flight for flight in alike if not flight.replies]
        awaited = [flight for flight in unanswered if not flight.reported]
        likely = awaited or unanswered or alike
        rivals = unanswered if unanswered and reply.outcome is Outcome.UNREACHABLE else likely
        return likely[0] if len({flight.probe.hop_limit for flight in rivals}) == 1 else None

    def deafened(self, now: float) -> None:
        """The socket dropped packets before `now`, so silence proves nothing of probes so far."""
        self.counters["overflows"] += 1
        self._deaf_at = now

    def expire(self, now: float) -> None:
        """End the waits that have run out. First `receive` everything that arrived by `now`."""
        timeouts, remembered = self._timeouts, self._remembered
        while timeouts and timeouts[0][0] <= now:
            flight = self._remember()
            if flight.reported:
                continue
            self.has_news = True
            if flight.sent_at > self._deaf_at:
                _report_silence(flight, Outcome.UNANSWERED)
            elif self._troubles.is_jammed(flight.probe, now):
                _report_silence(flight, Outcome.UNSENDABLE, errno.ENOBUFS)
            else:
                _report_silence(flight, Outcome.NOT_SENT)
        forgotten = now - REMEMBER_S
        while remembered and remembered[0][0] < forgotten:
            flight = remembered.popleft()[1]
            del self._flights[flight.key]
            (toward := self._toward[flight.probe.target]).remove(flight)
            if not toward:
                del self._toward[flight.probe.target]
            if self._latest.get(flight.tag) is flight:
                del self._latest[flight.tag]

    def _give_up(self, flight: Flight, outcome: Outcome, code: int = 0) -> None:
        self.counters["missed"] += 1
        self._flights.pop(flight.key, None)
        self.has_news = True
        _report_silence(flight, outcome, code)

    def _remember(self) -> Flight:
        """End the first wait."""
        ends_at, _, flight = heappop(self._timeouts)
        self._remembered.append((ends_at, flight))
        return flight


def _key(target: Address, tag: int) -> bytes:
    return target + tag.to_bytes(2)


def _time(probe: Probe) -> float:
    return math.ceil(probe.slot * 1000) / 1000


def _report_silence(flight: Flight, outcome: Outcome, code: int = 0) -> None:
    flight.reported = True
    probe = flight.probe
    result = Result(probe.id, probe.method, probe.target, probe.flow, probe.hop_limit, outcome)
    result.code, result.live = code, probe.live
    result.time, result.wait_s = _time(probe), probe.wait_s
    flight.session.unsaved.append(result)
