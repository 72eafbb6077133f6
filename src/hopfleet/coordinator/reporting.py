"""The calls by which monitors hand events to the leader, and the API reads them."""

import asyncio
from collections.abc import Sequence
from contextlib import suppress

import msgspec

from hopfleet.coordinator.config import Config
from hopfleet.coordinator.state import LEADER
from hopfleet.coordinator.view import View
from hopfleet.core.events import Event, Monitoring, Reading
from hopfleet.events.log import MAX_PAGE, Page, Query
from hopfleet.net import PLANNERS, Method, Unavailable
from hopfleet.net.wire import Reply, Request

MAX_BYTES = 64 << 20
CALL_S = 3.0
RETRY_S = 0.2


class Report(msgspec.Struct):
    events: list[Event]  # MAX_PAGE at most
    readings: list[Reading]


REPORT = Method("events.report", Report, type(None), callers=PLANNERS, max_bytes=MAX_BYTES)
OPEN = Method("events.open", type(None), list[Event], callers=PLANNERS, max_bytes=MAX_BYTES)
READ = Method("events.read", Query, Page, max_bytes=MAX_BYTES)
MONITORING = Method("events.monitoring", type(None), Monitoring, max_bytes=MAX_BYTES)


async def ask_leader(view: View, method: Method[Request, Reply], request: Request) -> Reply:
    if not view.fresh:
        await view.refresh()
    if (seat := view.seats.get(LEADER)) is None:
        raise Unavailable("the fleet has no leader just now")
    return await view.client(seat.address).call(method, request, CALL_S)


class FleetSink:
    """A `Sink` for any process of the fleet."""

    def __init__(self, config: Config, replica: str) -> None:
        self._view = View(config, replica)

    async def open_events(self) -> list[Event]:
        return await self._insist(OPEN, None)

    async def report(self, events: Sequence[Event], readings: Sequence[Reading] = ()) -> None:
        for start in range(0, len(events) or 1, MAX_PAGE):
            some = list(events[start : start + MAX_PAGE])
            await self._insist(REPORT, Report(some, [] if start else list(readings)))

    async def _insist(self, method: Method[Request, Reply], request: Request) -> Reply:
        while True:
            with suppress(Unavailable):
                return await ask_leader(self._view, method, request)
            await asyncio.sleep(RETRY_S)
