"""The calls by which monitors hand events to the leader, and the API reads them."""

import asyncio
import time
from collections.abc import Collection, Mapping, Sequence
from contextlib import suppress

from hopfleet.coordinator.calls import HISTORY, MAX_EVENTS_BYTES, OPEN, REPORT, Observed, Office
from hopfleet.coordinator.config import Config
from hopfleet.coordinator.state import LEADER, Seat
from hopfleet.coordinator.view import View
from hopfleet.core.events import READING_S, Blindness, Event, Monitoring, Reading
from hopfleet.events.log import MAX_PAGE, Page, Query
from hopfleet.net import Method, Refused, Unavailable
from hopfleet.net.wire import Reply, Request

CALL_S = 3.0
RETRY_S = 0.2


READ = Method("events.read", Query, Page, max_bytes=MAX_EVENTS_BYTES)
MONITORING = Method("events.monitoring", type(None), Monitoring, max_bytes=MAX_EVENTS_BYTES)


async def ask_leader(view: View, method: Method[Request, Reply], request: Request) -> Reply:
    if not view.fresh:
        await view.refresh()
    if (seat := view.seats.get(LEADER)) is None:
        raise Unavailable("the fleet has no leader just now")
    return await view.client(seat.address).call(method, request, CALL_S)


class FleetSink:
    """A `Sink` for any process of the fleet."""

    def __init__(self, config: Config, replica: str, office: Office | None = None) -> None:
        self._view, self._office = View(config, replica), office
        self._reported_at = time.monotonic()
        self._readings: dict[str, Reading] = {}  # the last of each pair, which a new leader lacks
        self.unwatched: dict[str, Blindness] = {}
        self._leader: Seat | None = None

    @property
    def silent_s(self) -> float:
        return time.monotonic() - self._reported_at

    async def history(self, since: float) -> list[Event]:
        try:
            return await self._insist(HISTORY, since)
        except Refused:  # by a leader of an earlier release
            return await self._insist(OPEN, None)

    async def report(
        self,
        events: Sequence[Event],
        readings: Sequence[Reading] = (),
        retired: Collection[str] = (),
        unwatched: Mapping[str, Blindness] | None = None,
        unwatched_links: int = 0,
    ) -> None:
        self.unwatched = dict(unwatched or {})
        self._readings |= {each.pair: each for each in readings}
        if (leader := self._view.seats.get(LEADER)) != self._leader:
            since, self._leader = time.time() - READING_S, leader
            readings = [*(it for it in self._readings.values() if it.time > since), *readings]
        for start in range(0, len(events) or 1, MAX_PAGE):
            some = list(events[start : start + MAX_PAGE]), [] if start else list(readings)
            told = Observed(*some, self._office, [*retired], self.unwatched, unwatched_links)
            await self._insist(REPORT, told)
        self._reported_at = time.monotonic()

    async def _insist(self, method: Method[Request, Reply], request: Request) -> Reply:
        while True:
            with suppress(Unavailable):
                return await ask_leader(self._view, method, request)
            await asyncio.sleep(RETRY_S)
