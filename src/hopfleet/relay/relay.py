"""The part of a replica or a worker that agents talk to."""

import asyncio
import heapq
import math
from collections.abc import Callable
from functools import partial
from typing import NamedTuple, NoReturn

from msgspec import Raw
from msgspec.structs import replace

from hopfleet.core.directory import Directory
from hopfleet.core.history import Memory
from hopfleet.net import Client, Network, Peer, Server, Unavailable
from hopfleet.relay.calls import (
    HELLO,
    RELEASES,
    REMIND,
    ROW_BYTES,
    SEALED_LINE,
    SEALED_TRUNK,
    Delivery,
    Forwarded,
    Hello,
    Outbox,
    Parcel,
    Post,
    Reach,
)
from hopfleet.relay.stream import Stream

TICK_S = 0.01
TRUNK_MESSAGES_PER_S = 1_000  # to all shards together
FORGET_S = 5.0  # a connection that is in use speaks far more often
GLANCE_S = 0.05  # between looks at the directory


class _Agent(NamedTuple):
    peer: Peer
    send: Callable[[Delivery[Raw]], None]
    heard_at: float


class _Line:
    """One vantage. If its agent was started twice, both get everything, and each takes its own."""

    def __init__(self, clock: Callable[[], float]) -> None:
        self._clock = clock
        self._agents: list[_Agent] = []
        self.outbox: Outbox[Parcel[Raw]] = Outbox(self._deliver)
        self.due_at = math.inf

    def heard(self, peer: Peer, send: Callable[[Delivery[Raw]], None]) -> None:
        """Each connection has a Peer of its own."""
        now = self._clock()
        others = [a for a in self._agents if a.peer is not peer and now < a.heard_at + FORGET_S]
        self._agents = [*others, _Agent(peer, send, now)]

    def has(self, peer: Peer) -> bool:
        return any(a.peer is peer and self._clock() < a.heard_at + FORGET_S for a in self._agents)

    def send(self, delivery: Delivery[Raw]) -> None:
        for agent in self._agents:
            agent.send(delivery)

    def _deliver(self, grants: list[Parcel[Raw]]) -> None:
        now, self.due_at = self._clock(), math.inf
        for grant in grants:
            grant.held_s += now
        self.send(Delivery(grants))


class _Trunk:
    """One shard's owner."""

    def __init__(self, relay: "Relay", shard: int, address: str) -> None:
        hear = partial(relay._hear_grants, shard)
        self.stream = Stream(SEALED_TRUNK, Forwarded(relay.name, []), hear)
        self.outbox: Outbox[Post[Raw]] = Outbox(
            lambda each: self.stream.send(Forwarded(relay.name, each))
        )
        self._client = Client(relay._network, address)
        self._task = relay._tasks.create_task(self.stream.run(self._client))
        self._task.add_done_callback(lambda _: self._client.close())

    def close(self) -> None:
        self._task.cancel()


class Relay:
    """`find` gives the directory, raises Unavailable, or gives None if agents should use another
    relay. Make it inside the event loop."""

    def __init__(self, name: str, network: Network, find: Callable[[], Directory | None]) -> None:
        self.name, self._network, self._find = name, network, find
        self._loop, self._tasks = asyncio.get_running_loop(), asyncio.TaskGroup()
        self._found, self._announced = Directory(), Reach()
        self._trunks: dict[int, _Trunk] = {}
        self._lines: dict[str, _Line] = {}
        self._memories: dict[str, Memory] = {}  # by vantage
        self._hellos: dict[str, tuple[Peer, Hello]] = {}
        self._due: list[tuple[float, str]] = []  # a heap of lines
        self._ticked_at = self._forwarded_at = -math.inf
        self._ticking = self._has_asks = False

    def mount(self, server: Server) -> None:
        server.handle_stream(SEALED_LINE, self._hear_asks)
        server.handle(REMIND, self._hear_memory)
        server.handle(HELLO, self._hear_hello)
        server.handle(RELEASES, lambda *_: self._releases())

    def memories(self) -> set[Memory]:
        return set(self._memories.values())

    async def run(self) -> NoReturn:
        """Follow the shards. While the directory cannot be read, they stay where they were."""
        async with self._tasks:
            while True:
                try:
                    self._follow((found := self._find()) or Directory())
                except Unavailable:
                    self._announce(is_fresh=False)
                else:
                    self._announce(is_fresh=found is not None)
                await asyncio.sleep(GLANCE_S)

    def _follow(self, found: Directory) -> None:
        before, self._found = self._found, found
        for shard in list(self._trunks):
            if found.address(before.round, shard) != before.shards[shard]:
                self._trunks.pop(shard).close()
        for shard, address in enumerate(found.shards):
            if address and shard not in self._trunks:
                self._trunks[shard] = _Trunk(self, shard, address)

    def _announce(self, is_fresh: bool) -> None:
        answering = {shard for shard, trunk in self._trunks.items() if trunk.stream.answers}
        shards = (each if i in answering else None for i, each in enumerate(self._found.shards))
        directory = replace(self._found, shards=tuple(shards))
        trips_s = {n: trip_s for n, each in self._trunks.items() if (trip_s := each.stream.trip_s)}
        reach = Reach(directory, is_fresh and directory == self._found, trips_s)
        if reach != self._announced:
            self._announced = reach
            for line in self._lines.values():
                line.send(Delivery([], reach))

    def _hear_hello(self, hello: Hello, peer: Peer) -> None:
        self._hellos[peer.name] = peer, hello

    def _releases(self) -> dict[str, str]:
        said = ((self._lines.get(name), *each) for name, each in self._hellos.items())
        return {peer.name: hello.release for line, peer, hello in said if line and line.has(peer)}

    def _hear_memory(self, memory: Memory, peer: Peer) -> None:
        self._memories[peer.name] = memory

    def _hear_asks(
        self, asks: list[Parcel[Raw]], peer: Peer, send: Callable[[Delivery[Raw]], None]
    ) -> None:
        if peer.name not in self._lines:
            self._lines[peer.name] = _Line(self._loop.time)
        self._lines[peer.name].heard(peer, send)
        if not asks:
            return send(Delivery([], self._announced))
        for ask in asks:
            if trunk := self._trunks.get(ask.shard):
                trunk.outbox.add(Post(peer.name, ask.body), len(ask.body) // ROW_BYTES)
        self._has_asks = True
        self._tick_soon()

    def _hear_grants(self, shard: int, grants: list[Post[Raw]]) -> None:
        """An agent's Grants wait for each other, until one of them has no time to spare."""
        now = self._loop.time()
        for grant in grants:
            if line := self._lines.get(grant.vantage):
                if (due_at := now + grant.spare_s) < line.due_at:
                    line.due_at = due_at
                    heapq.heappush(self._due, (due_at, grant.vantage))
                line.outbox.add(Parcel(shard, grant.body, -now), len(grant.body) // ROW_BYTES)
        self._deliver(max(now, self._ticked_at + TICK_S))
        self._tick_soon()

    def _deliver(self, until: float) -> None:
        while self._due and self._due[0][0] <= until:
            due_at, vantage = heapq.heappop(self._due)
            if (line := self._lines[vantage]).due_at == due_at:
                line.outbox.flush()

    def _tick_soon(self) -> None:
        if not self._ticking:
            self._ticking = True
            self._loop.call_at(self._ticked_at + TICK_S, self._tick)

    def _tick(self) -> None:
        self._ticked_at, self._ticking = self._loop.time(), False
        gather_s = len(self._trunks) / TRUNK_MESSAGES_PER_S
        if self._has_asks and self._ticked_at >= self._forwarded_at + gather_s:
            self._has_asks, self._forwarded_at = False, self._ticked_at
            for trunk in self._trunks.values():
                trunk.outbox.flush()
        self._deliver(self._ticked_at + TICK_S)
        if self._due or self._has_asks:
            self._tick_soon()
