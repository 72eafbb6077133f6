"""The workers of the next planner, which take the place of those in `worker.py` at the switch."""

import asyncio
import logging
from collections.abc import Callable, Coroutine
from contextlib import AsyncExitStack, closing
from pathlib import Path
from time import monotonic
from typing import Any, NoReturn

from hopfleet.coordinator import calls, worker
from hopfleet.core.bookings import Slots
from hopfleet.core.errors import InputError
from hopfleet.core.reports import RouterLoad
from hopfleet.maps.reader import Map
from hopfleet.net import Client, Peer, RpcError, Unavailable
from hopfleet.relay.trunks import Trunks
from hopfleet.shard.keeper import FOLLOWED, RESOLVE_S, Keeper
from hopfleet.shard.reports import Advice
from hopfleet.shard.shard import REPORT_S, TICK_S, Shard
from hopfleet.store import Lost

log = logging.getLogger(__name__)


class _Recalling(worker._Worker):
    async def _recall(self) -> Any:
        """The last map's directory, which stays for as long as the worker does."""
        if not (version := self.mandate.state.version):
            return None
        self._held = AsyncExitStack()
        try:
            directory: Path = await self._held.enter_async_context(self.store.open_map(version))
            Map(directory, lazy=True)
        except (InputError, Lost) as error:  # such as a format from before an upgrade
            log.warning("this round is cold: %s", error)
            return None
        return directory


class KeeperWorker(_Recalling):
    planner: Keeper  # type: ignore[assignment]

    async def start(self, previous: Any) -> list[Coroutine[Any, Any, NoReturn]]:
        duty, epoch = self.duty, self.mandate.tenure.epoch
        if duty.standby:
            self.planner = Keeper(self.job, epoch, monotonic(), (), previous)
        else:
            # An empty log after the shards' own keeps the epoch if the control store is lost.
            await self.store.take_over(duty.round, duty.shards, epoch)
            saved = (await self.store.read(duty.round)).only(FOLLOWED)
            self.planner = Keeper(self.job, epoch, monotonic(), saved, previous)
        self.server.handle(calls.BOOK, self._book)
        self.server.handle(calls.CONSULT, self._advise)
        self.server.handle(calls.SHARD_IDENTITIES, self._identities)
        return [self._resolve()]

    def _book(self, post: calls.RoundBooking, _: Peer) -> Slots:
        self.check_round(post.round)
        return self.planner.book(post.booking, monotonic(), self.mandate.authority_until)

    def _advise(self, post: calls.Consultation, _: Peer) -> Advice:
        self.check_round(post.round)
        return self.planner.exchange(post.report, monotonic())

    def _identities(self, round: int, _: Peer) -> list[RouterLoad]:
        self.check_round(round)
        return self.planner.identities(monotonic())

    async def _resolve(self) -> NoReturn:
        while True:
            self.planner.tick(began := monotonic())
            await asyncio.sleep(monotonic() - began if self.planner.busy else RESOLVE_S)


class ShardWorker(_Recalling, worker._ShardWorker):
    planner: Shard  # type: ignore[assignment]

    async def start(self, previous: Any) -> list[Coroutine[Any, Any, NoReturn]]:
        duty, index, epoch = self.duty, self.place - 1, self.mandate.tenure.epoch
        self._log = None if duty.standby else await self.store.take_over(duty.round, index, epoch)
        saved = self._log.saved if self._log else ()
        self.planner = Shard(self.job, duty.round, index, epoch, monotonic(), saved, previous)
        self._traces = 0
        self._ticked = asyncio.Event()
        self._trunks = Trunks(self.server, self._receive, self._is_in_office)
        self.server.handle(calls.DONE, self._done)
        self.server.handle(calls.SHARD_STATUS, self._status)
        self.server.handle(calls.SHARD_IDENTITIES, self._ask_identities)
        self.server.handle(calls.TRACE, self._trace)
        return [self._plan(), self._save(), self._call(self._book), self._call(self._consult)]

    async def _ask_identities(self, round: int, _: Peer) -> list[RouterLoad]:
        if self.place > 1:
            return []
        if not (address := self.mandate.keeper):
            raise Unavailable("the round has no keeper just now")
        with closing(Client(self.network, address)) as keeper:
            return await keeper.call(calls.SHARD_IDENTITIES, round, worker.REPORT_TIMEOUT_S)

    async def _plan(self) -> NoReturn:
        while True:
            self.planner.tick(began := monotonic())
            self._ticked.set()
            self._dispatch()
            is_busy = self.planner.busy
            for _ in range(worker.TURNS_PER_TICK):
                await asyncio.sleep(0)
            if not is_busy:
                await asyncio.sleep(began + TICK_S - monotonic())

    def _dispatch(self) -> None:
        if (now := monotonic()) < self.mandate.tenure.held_until:
            self.planner.dispatch(now)
            self._trunks.flush()

    async def _call(self, talk: Callable[[Client], Coroutine[Any, Any, NoReturn]]) -> NoReturn:
        """Talk to whoever is the keeper."""
        while True:
            if address := self.mandate.keeper:
                with closing(Client(self.network, address)) as keeper:
                    async with asyncio.TaskGroup() as tasks:
                        talking = tasks.create_task(talk(keeper))
                        while address == self.mandate.keeper:
                            await asyncio.sleep(REPORT_S)
                        talking.cancel()
            else:
                await asyncio.sleep(TICK_S)

    async def _book(self, keeper: Client) -> NoReturn:
        while True:
            await self._ticked.wait()
            self._ticked.clear()
            if booking := self.planner.booking(monotonic(), self.mandate.authority_until):
                try:
                    slots = await keeper.call(
                        calls.BOOK, calls.RoundBooking(self.duty.round, booking)
                    )
                except RpcError as error:
                    log.debug("no slots: %s", error)
                else:
                    self.planner.lease(slots, monotonic(), self.mandate.authority_until)
                    self._dispatch()

    async def _consult(self, keeper: Client) -> NoReturn:
        while True:
            began = monotonic()
            post = calls.Consultation(self.duty.round, self.planner.report(began))
            try:
                advice = await keeper.call(calls.CONSULT, post, worker.REPORT_TIMEOUT_S)
            except RpcError as error:
                log.debug("no advice: %s", error)
            else:
                self.planner.follow(advice, monotonic())
                if not advice.current:
                    continue
            await asyncio.sleep(began + REPORT_S - monotonic())
