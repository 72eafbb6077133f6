"""A prober at work on a real link, in real time."""

import asyncio
import logging
import math
import os
from random import Random

from hopfleet.agent.fence import clock
from hopfleet.agent.links import Link
from hopfleet.agent.prober import Flight, Prober
from hopfleet.agent.session import Session
from hopfleet.core.addresses import Address
from hopfleet.core.probes import Probe
from hopfleet.packets.probes import KEY_BYTES, build
from hopfleet.packets.replies import Reply, parse

SENDS_BETWEEN_READS = 32  # so that a burst's replies do not overflow the socket

log = logging.getLogger(__name__)


class Sender:
    """Owns the link. Make it inside the event loop.

    Waking up is most of what an agent costs. So replies wait in the socket, with the kernel's
    timestamps, until the agent is awake anyway, unless the socket has ever overflowed.
    """

    def __init__(self, source: Address, link: Link) -> None:
        self.prober = Prober(Random())
        self._source, self._link = source, link
        self._key = os.urandom(KEY_BYTES)  # so that replies to an earlier process are foreign
        self._loop = asyncio.get_running_loop()
        self._timer: asyncio.TimerHandle | None = None
        self._timer_at = math.inf
        self._errors: set[int | None] = set()

    def schedule(self, session: Session, probes: list[Probe]) -> None:
        self.prober.schedule(session, probes)
        self._wake_for_next()

    def settle(self) -> None:
        """Bring every session's results up to date."""
        now = clock()
        self._read()
        if self.prober.timeout_at <= now:
            # However long we were paused, a reply that came by `now` was read or counted as lost.
            if self._link.overflowed():
                self.prober.deafened(clock())
                self._loop.add_reader(self._link.receiver, self._read)
            self.prober.expire(now)

    def close(self) -> None:
        if self._timer:
            self._timer.cancel()
        self._loop.remove_reader(self._link.receiver)
        self._link.close()

    def _wake_for_next(self) -> None:
        if (at := self.prober.send_at) < self._timer_at:
            if self._timer:
                self._timer.cancel()
            self._timer, self._timer_at = self._loop.call_later(at - clock(), self._send_due), at

    def _send_due(self) -> None:
        for _ in range(SENDS_BETWEEN_READS):
            if (flight := self.prober.due(clock())) is None:
                break
            if (sent_at := self._send(flight)) is None:
                self.prober.missed(flight)
            else:
                self.prober.sent(flight, sent_at)
        self._timer, self._timer_at = None, math.inf
        self._read()
        self._wake_for_next()

    def _send(self, flight: Flight) -> float | None:
        packet = build(self._source, self._key, flight.probe, flight.tag)
        try:
            return self._link.send(packet, flight.deadline)
        except OSError as error:
            self.prober.counters["send_errors"] += 1
            if error.errno not in self._errors:
                self._errors.add(error.errno)
                log.warning("cannot send probes: %s", error)
            return None

    def _read(self) -> None:
        for packet, at in self._link.receive():
            reply = parse(packet, self._source, self._key)
            if isinstance(reply, Reply):
                self.prober.receive(reply, at)
            else:
                self.prober.counters[reply.value] += 1
