"""Virtual time, processes with their own clocks, and the calls between them."""

import itertools
from collections.abc import Callable
from heapq import heappop, heappush
from random import Random
from typing import TypeVar

from hopfleet.lab.simulator.faults import Conditions, Mishap

MAX_CLOCK_OFFSET_S = 1e5
_ROUNDING_S = 1e-8  # so that a timer never fires before its process's clock shows the time

Request = TypeVar("Request")
Reply = TypeVar("Reply")


class World:
    def __init__(self, seed: int, conditions: Conditions) -> None:
        self.now = 0.0
        self.random = Random(seed)
        self.conditions = conditions
        self.events: list[tuple[float, int, Process, Callable[[], object]]] = []
        self.order = itertools.count()
        self.instant = not (conditions.delay_s or conditions.jitter_s or conditions.loss)

    def run_until(self, end: float) -> None:
        events = self.events
        while events and events[0][0] <= end:
            self.now, _, process, action = heappop(events)
            if self.now < process.paused_until:
                heappush(events, (process.paused_until, next(self.order), process, action))
            elif not process.dead:
                action()
        self.now = end


class Process:
    """One life of a process. A restart is a new one, with another clock."""

    def __init__(self, world: World) -> None:
        self.world = world
        self.offset = world.random.uniform(0, MAX_CLOCK_OFFSET_S)
        self.rate = 1 + world.random.uniform(-1, 1) * world.conditions.drift
        self.dead = False
        self.paused_until = self._mute_until = self._deaf_until = self._unwell_until = 0.0

    def clock(self) -> float:
        return self.offset + self.world.now * self.rate

    def at(self, time: float, action: Callable[[], object]) -> None:
        """Act when this process's clock shows `time`."""
        world = self.world
        when = (time - self.offset) / self.rate + _ROUNDING_S
        when = when if when > world.now else world.now
        heappush(world.events, (when, next(world.order), self, action))

    def after(self, delay_s: float, action: Callable[[], object]) -> None:
        self.at(self.clock() + delay_s, action)

    def suffer(self, mishap: Mishap, lasts_s: float) -> None:
        until = self.world.now + lasts_s
        self._unwell_until = max(self._unwell_until, until)
        match mishap:
            case Mishap.CRASH:
                self.dead = True
            case Mishap.PAUSE:
                self.paused_until = max(self.paused_until, until)
            case Mishap.MUTE:
                self._mute_until = max(self._mute_until, until)
            case Mishap.DEAF:
                self._deaf_until = max(self._deaf_until, until)

    def call(
        self,
        callee: "Process",
        answer: Callable[[Request], Reply | None],
        request: Request,
        then: Callable[[Request, Reply | None], object],
        timeout_s: float,
    ) -> None:
        """Have `callee` answer, and hand `then` the reply, or None after a refusal or timeout."""
        world = self.world
        if callee.dead:
            then(request, None)
            return
        if world.instant and self._unwell_until <= world.now >= callee._unwell_until:
            then(request, answer(request))
            return
        waiting = True

        def end(reply: Reply | None = None) -> None:
            nonlocal waiting
            if waiting:
                waiting = False
                then(request, reply)

        def serve() -> None:
            reply = answer(request)
            callee.transmit(self, lambda: end(reply))

        self.after(timeout_s, end)
        self.transmit(callee, serve)

    def transmit(self, to: "Process", arrive: Callable[[], object]) -> None:
        """One message, which may be lost or overtaken."""
        world, conditions = self.world, self.world.conditions
        cut = world.now < max(self._mute_until, to._deaf_until)
        if world.instant and not cut:
            heappush(world.events, (world.now + _ROUNDING_S, next(world.order), to, arrive))
        elif not cut and world.random.random() >= conditions.loss:
            to.after(conditions.delay_s + conditions.jitter_s * world.random.expovariate(1), arrive)
