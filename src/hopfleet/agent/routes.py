"""Which replica's relay an agent uses for each shard."""

import asyncio
import logging
import math
from collections.abc import Callable, Sequence
from contextlib import suppress
from random import sample
from time import monotonic
from typing import NoReturn

from hopfleet.core.directory import Directory
from hopfleet.core.probes import Ask, Grant
from hopfleet.net import Network
from hopfleet.relay.calls import LINE, Delivery, Outbox
from hopfleet.relay.stream import Stream

DETOUR_S = 1.0  # for which a line may leave a shard out, before the next is tried
PATIENCE_S = 15.0  # before it is worth saying that nothing answers
COMPLAIN_EVERY_S = 300.0

log = logging.getLogger(__name__)


class Line:
    """To one relay."""

    def __init__(
        self, accept: Callable[[list[tuple[int, Grant]]], None], changed: Callable[[], None]
    ) -> None:
        self._accept, self._changed = accept, changed
        self._directory = Directory()
        self.stream: Stream[list[tuple[int, Ask]], Delivery] = Stream(LINE, [], self._hear, changed)
        self.outbox = Outbox(self.stream.send)

    @property
    def reach(self) -> Directory:
        """The shards that answer through it."""
        return self._directory if self.stream.answers else Directory()

    def ask(self, shard: int, ask: Ask) -> None:
        self.outbox.add((shard, ask), len(ask.results))

    def _hear(self, delivery: Delivery) -> None:
        if delivery.directory and delivery.directory != self._directory:
            self._directory = delivery.directory
            self._changed()
        self._accept(delivery.grants)


class Routes:
    """Each shard is reached by the first line that leads to it, in an order that the agent draws.

    A further line is open only while those before it leave something out. `changed` is called
    whenever a route may have.
    """

    def __init__(
        self,
        network: Network,
        coordinators: Sequence[str],
        accept: Callable[[list[tuple[int, Grant]]], None],
        changed: Callable[[], None],
    ) -> None:
        self._network, self._changed = network, changed
        self._addresses = sample(coordinators, len(coordinators))
        self._lines = [Line(accept, self._note_change) for _ in coordinators]
        self._stirred = asyncio.Event()

    def offered(self, preferred: int) -> Directory | None:
        """A round in which some shard answers: the `preferred` one if possible."""
        found = [line.reach for line in self._lines if any(line.reach.shards)]
        return min(found, key=lambda each: each.round != preferred, default=None)

    def to(self, round: int, shard: int) -> tuple[Line, str] | None:
        """The line, and the owner at its end."""
        found = ((line, line.reach.address(round, shard)) for line in self._lines)
        return next(((line, owner) for line, owner in found if owner), None)

    def flush(self) -> None:
        for line in self._lines:
            line.outbox.flush()

    async def run(self) -> NoReturn:
        running: list[asyncio.Task[None]] = []
        needed, since, complain_at = 0, -math.inf, monotonic() + PATIENCE_S
        async with asyncio.TaskGroup() as tasks:
            while True:
                self._stirred.clear()
                before, needed, now = needed, self._needed(), monotonic()
                since = since if needed == before else now
                # Handshakes are dear, so a line that still answers is given a moment.
                last = self._lines[len(running) - 1].stream
                has_failed = not last.answers and (before or last.error)
                is_due = now >= since + DETOUR_S
                if not needed and (is_due or has_failed) and len(running) < len(self._lines):
                    line, address = self._lines[len(running)], self._addresses[len(running)]
                    running.append(tasks.create_task(line.stream.run(self._network, address)))
                    since = now
                while is_due and 0 < needed < len(running):  # their last Grants have come
                    running.pop().cancel()
                if before or any(line.stream.answers for line in self._lines):
                    complain_at = now + PATIENCE_S
                elif now > complain_at:
                    complain_at = now + COMPLAIN_EVERY_S
                    log.warning("no coordinator answers: %s", last.error or "no word in time")
                with suppress(TimeoutError):
                    async with asyncio.timeout(None if needed == len(running) else DETOUR_S):
                        await self._stirred.wait()

    def _needed(self) -> int:
        """How many of the first lines reach every shard of a round, or 0 if all together don't."""
        if not (found := self.offered(0)):
            return 0
        routes = [self.to(found.round, shard) for shard in range(len(found.shards))]
        used = [self._lines.index(route[0]) for route in routes if route]
        return 1 + max(used) if len(used) == len(routes) else 0

    def _note_change(self) -> None:
        self._stirred.set()
        self._changed()
