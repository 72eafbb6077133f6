"""A prober and its courier at work on a real link, in real time."""

import asyncio
import errno
import itertools
import logging
import math
import os
from collections.abc import Callable
from random import Random

from hopfleet.agent.courier import Courier
from hopfleet.agent.links import Link, clock
from hopfleet.agent.prober import Flight, Prober
from hopfleet.core.addresses import Address
from hopfleet.packets.probes import KEY_BYTES, build
from hopfleet.packets.replies import Reply, parse

MOST_PACKETS = 2_000  # read at once, so that a flood fills neither memory nor the event loop
TIMER_S = 0.001  # by which it wakes late, so that it never spins

log = logging.getLogger(__name__)


class Sender:
    """Owns the link. Make it inside the event loop. `flush` sends the Asks that have gathered.

    Until the courier listens, replies wait in the socket with the kernel's timestamps,
    unless the socket has ever overflowed.
    """

    def __init__(self, source: Address, link: Link, flush: Callable[[], None]) -> None:
        self.prober = Prober(Random())
        self.courier = Courier(self.prober)
        self._source, self._link, self._flush = source, link, flush
        self._key = os.urandom(KEY_BYTES)  # so that replies to an earlier process are foreign
        self._tickets = itertools.count()
        self._paced: dict[int, Flight] = {}  # by ticket
        self._loop = asyncio.get_running_loop()
        self._paced_until = math.inf  # no wait of theirs ends before
        self._overflowed = False
        self._errors: set[int] = set()
        self._loop.add_reader(link.pacer.bell, self._hear)

    def attend(self) -> None:
        """Call after giving the prober or the courier work."""
        prober = self.prober
        while (at := prober.send_at) < math.inf:
            while flight := prober.due(at):
                self._paced[ticket := next(self._tickets)] = flight
                flight.sent_at = at  # until the pacer says when
                if at + flight.probe.wait_s < self._paced_until:
                    self._paced_until = at + flight.probe.wait_s
                packet = build(self._source, self._key, flight.probe, flight.tag)
                self._link.send(ticket, packet, at, flight.deadline)
        now, courier = clock(), self.courier
        # Once it listens, a reply would have rung the bell.
        if (now < courier.listen_at and courier.is_ready(now)) or now >= (at := courier.due_at):
            self._hear()
        else:
            self._arm(at)

    def settle(self) -> None:
        """Bring every session's results up to date."""
        prober, now = self.prober, clock()
        packets = self._link.receive(MOST_PACKETS)
        heard_until = packets[-1][1] if len(packets) == MOST_PACKETS else now
        for ticket, at, error in self._link.pacer.take():  # second, so that it covers every reply
            if error:
                self._fail(self._paced.pop(ticket), error, now)
            else:
                prober.sent(self._paced.pop(ticket), at)
        self._paced_until = math.inf
        for flight in self._paced.values():
            if flight.sent_at + flight.probe.wait_s < self._paced_until:
                self._paced_until = flight.sent_at + flight.probe.wait_s
        for packet, at in packets:
            reply = parse(packet, self._source, self._key)
            if isinstance(reply, Reply):
                prober.receive(reply, at)
            else:
                prober.counters[reply.value] += 1
        # However long we were paused, a reply that came by then was read or counted as lost.
        if prober.timeout_at <= heard_until and self._link.overflowed():
            prober.deafened(clock())
            if not self._overflowed:
                log.warning("packets come faster than they can be read, and some were dropped")
            self._overflowed = True
        prober.expire(min(heard_until, now))

    def close(self) -> None:
        self._loop.remove_reader(self._link.pacer.bell)
        self._link.close()

    def _arm(self, at: float) -> None:
        listen_at = self.courier.listen_at
        if self._paced_until < at and listen_at < at:
            at = max(self._paced_until, listen_at, clock())
        self._link.pacer.ring(at + TIMER_S, -math.inf if self._overflowed else listen_at)

    def _hear(self) -> None:
        self.settle()
        self.courier.dispatch(clock())
        self._flush()
        self._arm(self.courier.due_at)

    def _fail(self, flight: Flight, error: int, now: float) -> None:
        if error == errno.ETIME:
            return self.prober.missed(flight)
        if error not in self._errors:
            self._errors.add(error)
            log.warning("cannot send probes: %s", OSError(error, os.strerror(error)))
        self.prober.failed(flight, error, now)
