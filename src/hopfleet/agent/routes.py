"""Which relay an agent uses for each shard."""

import asyncio
import logging
import math
from collections.abc import Callable, Sequence
from contextlib import suppress
from random import Random, getrandbits, uniform
from time import monotonic
from typing import NoReturn

from hopfleet.agent.guard import Guard
from hopfleet.core.directory import Directory
from hopfleet.core.probes import MAX_DOUBT_S, Ask, Grant
from hopfleet.core.release import RELEASE
from hopfleet.net import Client, Network, RpcError
from hopfleet.relay.calls import HELLO, LINE, REMIND, Delivery, Hello, Outbox, Parcel, Reach
from hopfleet.relay.stream import TRIP_STEP_S, Stream

# For which a relay may leave a shard out before the next is tried. It is drawn at random, since
# the handshakes of all agents at once would stall a replica.
DETOUR_S = 1.0, 5.0
NEAR_S = MAX_DOUBT_S - 3 * TRIP_STEP_S  # both legs of a route, with room for their errors
LINGER_S = 1.0  # for the last Grants on a line that is no longer needed
REMIND_S = 1.0
PATIENCE_S = 15.0  # before it is worth saying that nothing answers
COMPLAIN_EVERY_S = 300.0

log = logging.getLogger(__name__)


class Line:
    """To one relay. If that lacks inputs that the agent has heard of, its fleet may have gone back
    to before a block. So it is told, and its leases go unused until it has them."""

    def __init__(
        self,
        client: Client,
        accept: Callable[[list[Parcel[Grant]]], None],
        changed: Callable[[], None],
        guard: Guard,
    ) -> None:
        self._accept, self._changed, self._guard = accept, changed, guard
        self.client, self._reach = client, Reach()
        self._has_word, self._has_changed = asyncio.Event(), asyncio.Event()
        self.stream: Stream[list[Parcel[Ask]], Delivery[Grant]] = Stream(
            LINE, [], self._hear, self._note_change
        )
        self.outbox = Outbox(self.stream.send)

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._greet())
            tasks.create_task(self._remind())
            await self.stream.run(self.client)

    def _note_change(self) -> None:
        self._has_changed.set()
        self._changed()

    async def _greet(self) -> NoReturn:
        while True:
            await self._has_changed.wait()
            self._has_changed.clear()
            with suppress(RpcError):
                if self.stream.answers:
                    self._has_word.set()  # a restarted fleet asks before it has anything to show
                    await self.client.call(HELLO, Hello(RELEASE))

    async def _remind(self) -> NoReturn:
        while True:
            await self._has_word.wait()
            self._has_word.clear()
            with suppress(RpcError):
                await self.client.call(REMIND, self._guard.memory)
            await asyncio.sleep(REMIND_S)

    @property
    def is_current(self) -> bool:
        history = self._reach.directory.history
        return history is None or history.has(self._guard.memory.edition)

    @property
    def reach(self) -> Directory:
        """The shards that answer through it."""
        return self._reach.directory if self.stream.answers else Directory()

    @property
    def reaches_all(self) -> bool:
        return self.stream.answers and self._reach.is_all

    def excess_s(self, shard: int) -> float:
        """By how much the way to that shard and back is longer than one that surely does."""
        return max(self.stream.trip_s + self._reach.trips_s.get(shard, 0.0) - NEAR_S, 0.0)

    def ask(self, shard: int, ask: Ask) -> None:
        self.outbox.add(Parcel(shard, ask), len(ask.results))

    def _hear(self, delivery: Delivery[Grant]) -> None:
        if delivery.reach and delivery.reach != self._reach:
            self._reach = delivery.reach
            if history := self._reach.directory.history:
                self._guard.hear(history)
            self._guard.hear_of_event(self._reach.directory.event)
            self._changed()
        directory, memory = self._reach.directory, self._guard.memory
        if directory.event < memory.event or not self.is_current:
            self._has_word.set()
        for parcel in () if self.is_current else delivery.grants:
            parcel.body.probes = []
        if self._guard.blocked:
            self._put_off_blocked(delivery.grants)
        self._accept(delivery.grants)

    def _put_off_blocked(self, grants: list[Parcel[Grant]]) -> None:
        """Until the agent has heard whether their block is lifted. They will be leased again."""
        guard, history = self._guard, self._reach.directory.history
        if not guard.knows(history):
            for grant in (parcel.body for parcel in grants):
                allowed = [probe for probe in grant.probes if probe.target not in guard.blocked]
                if history and allowed != grant.probes:
                    guard.hear(history)
                grant.probes = allowed


class Routes:
    """Each shard is reached by the first line that leads to it, in an order that the agent draws.

    A further line is used only while those before it leave something out, or are a long way round.
    `changed` is called whenever a route may have. A worker's relay comes first if it wins the draw.
    """

    def __init__(
        self,
        network: Network,
        coordinators: Sequence[str],
        accept: Callable[[list[Parcel[Grant]]], None],
        changed: Callable[[], None],
        guard: Guard,
    ) -> None:
        self._changed, self._guard = changed, guard
        self._network, self._accept, self._seed = network, accept, getrandbits(64)
        self._replicas = [self._line(each) for each in sorted(coordinators, key=self._draw)]
        self._lines = [*self._replicas]
        self._stirred = asyncio.Event()
        self._complain_at = monotonic() + PATIENCE_S

    def offered(self, preferred: int) -> Directory | None:
        """A round in which some shard answers: the `preferred` one if possible."""
        found = [line.reach for line in self._lines if any(line.reach.shards)]
        return min(found, key=lambda each: each.round != preferred, default=None)

    def to(self, round: int, shard: int) -> tuple[Line, str] | None:
        """The line, and the owner at its end."""
        lines = sorted(self._lines, key=lambda line: (not line.is_current, line.excess_s(shard)))
        found = ((line, line.reach.address(round, shard)) for line in lines)
        return next(((line, owner) for line, owner in found if owner), None)

    def flush(self) -> None:
        for line in self._lines:
            line.outbox.flush()

    def close(self) -> None:
        for line in self._lines:
            line.client.close()

    async def run(self) -> NoReturn:
        running: list[asyncio.Task[None]] = []
        needed, due_at = 0, -math.inf
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._guard.run(self._relays))
            while True:
                self._stirred.clear()
                if (first := self._first()) != self._lines[0].client.address:
                    if self._lines[0] not in self._replicas:
                        running.pop(0).cancel()
                        self._lines.pop(0).client.close()
                    if first != self._lines[0].client.address:
                        self._lines.insert(0, self._line(first))
                        running.insert(0, tasks.create_task(self._lines[0].run()))
                self._add_newcomers()
                self._add_hosts(len(running))
                before, needed, now = needed, self._needed(), monotonic()
                if needed != before:
                    due_at = now + (LINGER_S if needed else uniform(*DETOUR_S))
                last = self._lines[len(running) - 1].stream
                has_failed = not last.answers and (before or last.error)
                if not needed and (now >= due_at or has_failed) and len(running) < len(self._lines):
                    running.append(tasks.create_task(self._lines[len(running)].run()))
                    due_at = now + uniform(*DETOUR_S)
                while now >= due_at and 0 < needed < len(running):
                    running.pop().cancel()
                self._complain(bool(before), last.error, now)
                wait_s = due_at - now if due_at > now else PATIENCE_S
                with suppress(TimeoutError):
                    async with asyncio.timeout(None if needed == len(running) else wait_s):
                        await self._stirred.wait()

    def _line(self, address: str) -> Line:
        return Line(Client(self._network, address), self._accept, self._note_change, self._guard)

    def _draw(self, address: str) -> float:
        """The same each time, so that a relay which comes or goes moves only its own agents."""
        return Random(f"{self._seed} {address}").random()

    def _first(self) -> str:
        if (line := next((each for each in self._lines if each.reach.round), None)) is None:
            return self._lines[0].client.address
        return min((self._replicas[0].client.address, *line.reach.relays), key=self._draw)

    def _add_newcomers(self) -> None:
        """Not if it was given other addresses than the replicas use, as for a way through NAT."""
        known = {line.client.address for line in self._replicas}
        told = max((line.reach.replicas for line in self._lines), key=len)
        if known == {*told[: len(known)]}:
            self._replicas += (added := [*map(self._line, told[len(known) :])])
            self._lines += added

    def _add_hosts(self, in_use: int) -> None:
        """The last resort for a distant shard on a worker is that worker's own relay."""
        found = self.offered(0) or Directory()
        routes = ((shard, self.to(found.round, shard)) for shard in found.hosts)
        wanted = {found.hosts[n] for n, route in routes if route and route[0].excess_s(n)}
        for line in self._lines[in_use:]:
            if line not in self._replicas and line.client.address not in wanted:
                self._lines.remove(line)
                line.client.close()
        self._lines += map(self._line, wanted - {line.client.address for line in self._lines})

    def _relays(self) -> list[Client]:
        """The replicas'. Those in use come first."""
        return [each.client for each in sorted(self._replicas, key=lambda r: not r.stream.answers)]

    def _needed(self) -> int:
        """How many of the first lines are near every shard with an owner, or 0 if all aren't."""
        found = self.offered(0) or Directory()
        missing = set(range(len(found.shards)))
        for count, line in enumerate(self._lines, 1):
            if not line.is_current:
                continue
            reached = {shard for shard in missing if line.reach.address(found.round, shard)}
            distant = set(filter(line.excess_s, reached))
            missing = distant if line.reaches_all else (missing - reached) | distant
            if not missing and (line.reaches_all or found.shards):
                return count
        return 0

    def _complain(self, was_well: bool, error: Exception | None, now: float) -> None:
        if was_well or any(line.stream.answers for line in self._lines):
            self._complain_at = now + PATIENCE_S
        elif now >= self._complain_at:
            self._complain_at = now + COMPLAIN_EVERY_S
            log.warning("no coordinator answers: %s", error or "no word in time")

    def _note_change(self) -> None:
        self._stirred.set()
        self._changed()
