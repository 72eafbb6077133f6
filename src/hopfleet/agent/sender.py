"""A prober and its courier at work on a real link, in real time."""

import asyncio
import logging
import math
import os
from collections.abc import Callable
from random import Random

from hopfleet.agent.courier import Courier
from hopfleet.agent.fence import clock
from hopfleet.agent.links import Link
from hopfleet.agent.prober import Flight, Prober
from hopfleet.core.addresses import Address
from hopfleet.packets.probes import KEY_BYTES, build
from hopfleet.packets.replies import Reply, parse

SENDS_BETWEEN_READS = 32  # so that a burst's replies do not overflow the socket
TIMER_S = 0.001  # the event loop's resolution

log = logging.getLogger(__name__)


class Sender:
    """Owns the link. Make it inside the event loop. `flush` sends the Asks that have gathered.

    While the courier is not listening, replies wait in the socket with the kernel's timestamps,
    unless the socket has ever overflowed.
    """

    def __init__(self, source: Address, link: Link, flush: Callable[[], None]) -> None:
        self.prober = Prober(Random())
        self.courier = Courier(self.prober)
        self._source, self._link, self._flush = source, link, flush
        self._key = os.urandom(KEY_BYTES)  # so that replies to an earlier process are foreign
        self._loop = asyncio.get_running_loop()
        self._timer: asyncio.TimerHandle | None = None
        self._timer_at = math.inf
        self._unread = 0  # sends since the socket was last read
        self._watching = self._overflowed = False
        self._errors: set[int | None] = set()

    def arm(self) -> None:
        """Wake for what is due next. Call after giving the prober or the courier work."""
        if (at := min(self.prober.send_at, self.courier.due_at)) < self._timer_at:
            if self._timer:
                self._timer.cancel()
            wait_s = max(math.ceil((at - clock()) / TIMER_S), 0) * TIMER_S
            self._timer, self._timer_at = self._loop.call_later(wait_s, self._ring), at
        if self._watching != (wanted := self.courier.listening or self._overflowed):
            self._watching = wanted
            if wanted:
                self._loop.add_reader(self._link.receiver, self._hear)
            else:
                self._loop.remove_reader(self._link.receiver)

    def settle(self) -> None:
        """Bring every session's results up to date."""
        now = clock()
        self._read()
        # However long we were paused, a reply that came by `now` was read or counted as lost.
        if self.prober.timeout_at <= now and self._link.overflowed():
            self.prober.deafened(clock())
            self._overflowed = True
        self.prober.expire(now)

    def close(self) -> None:
        if self._timer:
            self._timer.cancel()
        self._loop.remove_reader(self._link.receiver)
        self._link.close()

    def _ring(self) -> None:
        self._timer, self._timer_at = None, math.inf
        while self._unread < SENDS_BETWEEN_READS and (flight := self.prober.due(clock())):
            self._unread += 1
            self._send(flight)
        if self._unread >= SENDS_BETWEEN_READS or self.courier.is_ready(clock()):
            self._hear()
        else:
            self.arm()

    def _hear(self) -> None:
        self.settle()
        self.courier.dispatch(clock())
        self._flush()
        self.arm()

    def _send(self, flight: Flight) -> None:
        packet = build(self._source, self._key, flight.probe, flight.tag)
        try:
            sent_at = self._link.send(packet, flight.deadline)
        except OSError as error:
            if error.errno not in self._errors:
                self._errors.add(error.errno)
                log.warning("cannot send probes: %s", error)
            return self.prober.failed(flight, error.errno or 0, clock())
        if sent_at is None:
            self.prober.missed(flight)
        else:
            self.prober.sent(flight, sent_at)

    def _read(self) -> None:
        self._unread = 0
        for packet, at in self._link.receive():
            reply = parse(packet, self._source, self._key)
            if isinstance(reply, Reply):
                self.prober.receive(reply, at)
            else:
                self.prober.counters[reply.value] += 1
