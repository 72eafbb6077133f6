"""What one process knows of the fleet: the state, who holds which role, and how they fare."""

import asyncio
import math
import time
from contextlib import suppress
from typing import NoReturn

from hopfleet.coordinator import calls
from hopfleet.coordinator.config import API_SUFFIX, Config
from hopfleet.coordinator.detours import MAX_CLIENTS, Route
from hopfleet.coordinator.mirror import Mirror
from hopfleet.coordinator.state import Duty, Seat, State, read_seats, read_state, shard_role
from hopfleet.coordinator.tallies import Tallies
from hopfleet.core.directory import Directory
from hopfleet.net import Client, Method, RpcError, Unavailable
from hopfleet.net.wire import Reply, Request

REFRESH_S = 0.1
STALE_S = 1.0
ASK_TIMEOUT_S = 1.0


class View:
    """A cached copy, good for finding shards. No promise rests on it."""

    def __init__(self, config: Config, replica: str) -> None:
        self.config, self.replica = config, replica
        self.control = config.control_store(replica.removesuffix(API_SUFFIX))
        self.mirror = Mirror(self.control)
        self.store = config.store(replica)
        self.network = config.network()
        self.state = State()
        self.seats: dict[str, Seat] = {}
        self.tallies = Tallies()
        self._read_at = -math.inf
        self._replicas = [Client(self.network, each) for each in config.addresses]
        self._clients: dict[str, Route] = {}

    async def follow(self) -> NoReturn:
        while True:
            with suppress(Unavailable):
                await self.refresh()
            await asyncio.sleep(REFRESH_S)

    async def refresh(self) -> None:
        await self.mirror.refresh()
        before, self.state = self.state.round, await read_state(self.mirror)
        if (round := self.state.round) and round != before:
            self.tallies.keep(round.number, round.tallies)  # the record may be lost
        self.seats = await read_seats(self.mirror)
        self._read_at = time.monotonic()

    async def current(self) -> State:
        """Linearizable, and never behind the result store, as an old copy of the record is."""
        version = (await self.store.highest()).version
        while (state := await read_state(self.control)).last_published < version:
            await asyncio.sleep(REFRESH_S)  # until a leader has brought it up to date
        return state

    @property
    def fresh(self) -> bool:
        return time.monotonic() < self._read_at + STALE_S

    @property
    def duty(self) -> Duty | None:
        """A fleet that stops after one round keeps no shards for live traces."""
        duty, stops = self.state.duty, self.config.only_round and not self.config.stay
        return None if duty and duty.standby and stops else duty

    def shards(self) -> list[Seat | None]:
        if (duty := self.duty) is None:
            return []
        seats = (self.seats.get(shard_role(index)) for index in range(duty.shards))
        return [seat if seat and seat.round == duty.round else None for seat in seats]

    def directory(self) -> Directory:
        if not self.fresh:
            raise Unavailable(f"{self.replica} cannot read the fleet's state")
        addresses = tuple(seat.address if seat else None for seat in self.shards())
        return Directory(self.duty.round if self.duty else 0, addresses, self.state.history)

    def client(self, address: str) -> Route:
        if address not in self._clients:
            if len(self._clients) >= MAX_CLIENTS:
                self._clients.pop(next(iter(self._clients))).close()
            self._clients[address] = Route(self.network, address, self._replicas)
        return self._clients[address]

    async def ask(
        self,
        address: str | None,
        method: Method[Request, Reply],
        request: Request,
        timeout_s: float = ASK_TIMEOUT_S,
    ) -> Reply | None:
        """None unless it answers in time."""
        with suppress(RpcError):
            if address:
                return await self.client(address).call(method, request, timeout_s)
        return None

    async def ask_shards(
        self, method: Method[int, Reply], timeout_s: float = ASK_TIMEOUT_S
    ) -> list[Reply | None]:
        found = self.directory()
        return await asyncio.gather(
            *(self.ask(each, method, found.round, timeout_s) for each in found.shards)
        )

    async def all_done(self) -> bool:
        with suppress(Unavailable):  # a pause can make any view stale
            answers = await self.ask_shards(calls.DONE)
            return bool(answers) and all(answers)
        return False
