"""A running fleet, as the HTTP API reaches it."""

import asyncio
import time
from collections.abc import Awaitable, Callable, Sequence
from contextlib import AbstractAsyncContextManager, suppress
from functools import partial
from pathlib import Path
from typing import TypeVar

from hopfleet.coordinator import calls
from hopfleet.coordinator.catalogue import Catalogue
from hopfleet.coordinator.config import Config
from hopfleet.coordinator.detours import Route
from hopfleet.coordinator.operator import ANSWER_TIMEOUT_S
from hopfleet.coordinator.rounds import reporting
from hopfleet.coordinator.rounds.status import gather_status
from hopfleet.coordinator.state import HELD, LEADER, read_state
from hopfleet.coordinator.view import ASK_TIMEOUT_S, REFRESH_S, View
from hopfleet.core import addresses
from hopfleet.core.access import FOLLOW_S, Entry
from hopfleet.core.bookings import TRACE_TIMEOUT_S
from hopfleet.core.errors import OUT_OF_TIME, HopfleetError, InputError
from hopfleet.core.events import Monitoring
from hopfleet.core.maintenance import Window
from hopfleet.core.orders import Obeyed, Order, Preview
from hopfleet.core.probes import Repeat, Result
from hopfleet.core.status import FleetStatus
from hopfleet.events.log import Page, Query
from hopfleet.mapfile.manifest import Manifest
from hopfleet.net import Method, Refused, RpcError, Unavailable
from hopfleet.net.wire import Request

START_S = 15.0
RETRY_S = 0.05
REFUSAL_S = 5.0  # for a shard to say that a trace ran out of time, which is then not tried again

T = TypeVar("T")


class FleetBackend:
    """The HTTP API's `Backend`. It needs a quorum, but no replica in particular."""

    def __init__(self, config: Config, name: str) -> None:
        self._view = View(config, name)
        self._catalogue = Catalogue(self._view.store)
        self._manifests: dict[int, Manifest] = {}
        self._is_vouched_for = asyncio.Event()

    async def await_leaders_word(self) -> None:
        """After most replicas have restarted, their disks may be snapshots from before a
        revocation. Running agents can tell, and a leader asks them before it renews the record."""
        view = self._view
        while view.config.source:
            with suppress(Unavailable):
                state, now = await read_state(view.control), await view.store.incarnations()
                if not state.is_from_before(now, len(view.config.replicas)):
                    break
            await asyncio.sleep(REFRESH_S)
        self._is_vouched_for.set()

    async def latest(self) -> Manifest | None:
        try:  # by the record if there is one, so that whoever sees a map finds its round over
            version = (await self._view.current()).version
        except Unavailable:
            version = await self._catalogue.latest()
        return await self._catalogue.manifest(version) if version else None

    async def versions(self) -> Sequence[int]:
        try:
            return await self._view.store.versions((await self._view.current()).last_published)
        except Unavailable:
            return await self._catalogue.versions()

    async def manifest(self, version: int) -> Manifest:
        if version not in self._manifests:
            self._manifests[version] = await self._catalogue.manifest(version)
        return self._manifests[version]

    def open_map(self, version: int) -> AbstractAsyncContextManager[Path]:
        return self._view.store.open_map(version)

    async def status(self) -> FleetStatus:
        return await gather_status(self._view)

    async def command(self, order: Order) -> Obeyed:
        """It is given once: only the search for the leader is repeated."""
        return await self._tell_leader(calls.COMMAND, order)

    async def preview(self, order: Order) -> Preview:
        return await self._tell_leader(calls.PREVIEW, order)

    async def _tell_leader(self, method: Method[Request, T], request: Request) -> T:
        leader = await _patiently(self._leader)
        try:
            return await leader.call(method, request, ANSWER_TIMEOUT_S)
        except Refused as error:
            raise InputError(str(error)) from None

    async def _leader(self) -> Route:
        await (view := self._view).refresh()
        leader = view.client(seat.address) if (seat := view.seats.get(LEADER)) else None
        if leader is None or not await leader.call(calls.LEADS, None, ASK_TIMEOUT_S):
            raise Unavailable("the fleet has no leader")
        return leader

    async def access(self) -> list[Entry]:
        try:
            await asyncio.wait_for(self._is_vouched_for.wait(), FOLLOW_S)
        except TimeoutError:
            raise Unavailable("no named token is accepted until the fleet has a leader") from None
        if self._view.config.source and (await self._view.store.highest()).is_held:
            raise Unavailable(HELD)
        return list((await self._view.store.access()).values())

    async def events(self, query: Query) -> Page:
        return await reporting.ask_leader(self._view, reporting.READ, query)

    async def maintain(self, window: Window) -> Window:
        return await self._tell_leader(calls.MAINTAIN, window)

    async def monitoring(self) -> Monitoring | None:
        with suppress(RpcError, TimeoutError):
            async with asyncio.timeout(ASK_TIMEOUT_S):
                return await reporting.ask_leader(self._view, reporting.MONITORING, None)
        return None

    async def trace(
        self, vantage: str, target: addresses.Address, look: int = 0, flow: int = 0
    ) -> list[Result]:
        await _patiently(self._ask_for_shard)
        return await _patiently(partial(self._trace, calls.Trace(vantage, target, look, flow=flow)))

    async def repeat(
        self, vantage: str, target: addresses.Address, repeats: Sequence[Repeat]
    ) -> list[Result]:
        return await _patiently(partial(self._trace, calls.Trace(vantage, target, 0, (*repeats,))))

    async def _ask_for_shard(self) -> None:
        await (view := self._view).refresh()
        if view.state.held:
            raise Refused(HELD)
        if view.state.duty:
            return
        leader = view.client(seat.address) if (seat := view.seats.get(LEADER)) else None
        if leader is None or not await leader.call(calls.TAKE_INPUTS, None, TRACE_TIMEOUT_S):
            raise Unavailable("the fleet has not read its input files yet")

    async def _trace(self, trace: calls.Trace) -> list[Result]:
        await self._view.refresh()
        seat = next(filter(None, self._view.shards()), None)
        if seat is None:
            raise Unavailable("no shard is running just now, so nothing can lease the probes")
        return await self._view.client(seat.address).call(
            calls.TRACE, trace, TRACE_TIMEOUT_S + REFUSAL_S
        )


async def _patiently(attempt: Callable[[], Awaitable[T]]) -> T:
    """Shards restart whenever a round begins or ends."""
    deadline = time.monotonic() + START_S
    try:
        while time.monotonic() < deadline:
            with suppress(Unavailable):
                return await attempt()
            await asyncio.sleep(RETRY_S)
        return await attempt()
    except Refused as error:
        raise (HopfleetError if str(error) == OUT_OF_TIME else InputError)(str(error)) from None
