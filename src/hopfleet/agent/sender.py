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
        self._tickets = itertools.count()
        self._paced: dict[int, Flight] = {}  # by ticket
        self._loop = asyncio.get_running_loop()
        self._timer: asyncio.TimerHandle | None = None
        self._timer_at = math.inf
        self._watching = self._overflowed = False
        self._errors: set[int] = set()
        self._loop.add_reader(link.pacer.bell, self._hear)

    def attend(self) -> None:
        """Call after giving the prober or the courier work."""
        prober = self.prober
        while (at := prober.send_at) < math.inf:
            while flight := prober.due(at):
                self._paced[ticket := next(self._tickets)] = flight
                flight.sent_at = at  # until the pacer says when
                packet = build(self._source, self._key, flight.probe, flight.tag)
                self._link.send(ticket, packet, at, flight.deadline)
        if self.courier.is_ready(clock()):
            self._hear()
        else:
            self._arm()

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
        if self._timer:
            self._timer.cancel()
        self._loop.remove_reader(self._link.receiver.fileno())
        self._loop.remove_reader(self._link.pacer.bell)
        self._link.close()

    def _arm(self) -> None:
        at, now = self.courier.due_at, clock()
        if self._paced and self.courier.listening:
            wait_ends = min([each.sent_at + each.probe.wait_s for each in self._paced.values()])
            at = min(at, max(wait_ends, now))
        if at != self._timer_at:
            if self._timer:
                self._timer.cancel()
            self._timer_at = at
            if at < math.inf:
                self._timer = self._loop.call_later(at - now + TIMER_S, self._ring)
        if self._watching != (wanted := self.courier.listening or self._overflowed):
            self._watching = wanted
            if wanted:
                self._loop.add_reader(self._link.receiver.fileno(), self._hear)
            else:
                self._loop.remove_reader(self._link.receiver.fileno())

    def _ring(self) -> None:
        self._timer, self._timer_at = None, math.inf
        self._hear()

    def _hear(self) -> None:
        self.settle()
        self.courier.dispatch(clock())
        self._flush()
        self._arm()

    def _fail(self, flight: Flight, error: int, now: float) -> None:
        if error == errno.ETIME:
            return self.prober.missed(flight)
        if error not in self._errors:
            self._errors.add(error)
            log.warning("cannot send probes: %s", OSError(error, os.strerror(error)))
        self.prober.failed(flight, error, now)
