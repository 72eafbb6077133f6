"""A copy of the fleet's events, so that many waiting readers make only one ask the leader."""

import asyncio
import math
import time
from collections import deque
from contextlib import suppress

from hopfleet.api.backend import Backend
from hopfleet.core.errors import HopfleetError
from hopfleet.core.events import READING_S, Event, Monitoring, Reading
from hopfleet.events.log import MAX_KEPT, Page, Query
from hopfleet.events.reading import sequel

FRESH_S = 0.5
PATIENCE_S = 3.0  # the longest that a path waits for the copy
ASK_S = 10.0
STALE_S = 15.0  # outlasts a change of leader
MAX_WAITING = 256


class Feed:
    def __init__(self, backend: Backend) -> None:
        self._backend = backend
        self._events: deque[Event] = deque(maxlen=MAX_KEPT)
        self._asking: asyncio.Task[None] | None = None
        self._asked_at = self._answered_at = self._whole_at = -math.inf
        self._is_behind = False
        self._astray: list[Reading] = []
        self._room = asyncio.Semaphore(MAX_WAITING)

    @property
    def is_current(self) -> bool:
        return time.monotonic() < self._answered_at + STALE_S

    async def known(self) -> list[Event]:
        """While the fleet has no leader, those that were known before."""
        now = time.monotonic()
        is_due = self._is_behind or now > self._asked_at + FRESH_S
        if self._asking is None or (self._asking.done() and is_due):
            self._ask()
        if self._asking and not self._asking.done():
            await asyncio.wait([self._asking], timeout=max(self._asked_at + FRESH_S - now, 0))
        return list(self._events)

    async def latest(self) -> tuple[list[Event], bool]:
        """The same, and whether the leader has just confirmed that there are no more."""
        began = time.monotonic()
        for _ in range(2):  # a question that is under way may have left too early
            if self._asking is None or (self._asking.done() and self._asked_at < began):
                self._ask()
            assert self._asking
            left_s = max(min(self._asked_at, began) + PATIENCE_S - time.monotonic(), 0)
            await asyncio.wait([self._asking], timeout=left_s)
        return list(self._events), self._whole_at >= began

    def _ask(self) -> None:
        self._asking, self._asked_at = asyncio.create_task(self._catch_up()), time.monotonic()
        self._is_behind = False

    async def page(self, query: Query) -> Page:
        """From the leader itself. Whoever sees an event there will look for it on a path next."""
        page = await self._backend.events(query)
        self._answered_at = time.monotonic()
        self._is_behind |= page.latest != self._last
        return page

    async def monitoring(self) -> tuple[Monitoring | None, list[Reading]]:
        """With the watched pairs' readings. While no leader answers, those that were astray stay
        so. Good ones go, since they would mask what other replicas know."""
        if seen := await self._backend.monitoring():
            self._astray = [each for each in seen.readings if each.is_astray]
            return seen, seen.readings
        return None, [each for each in self._astray if time.time() < each.time + READING_S]

    @property
    def _last(self) -> int:
        return self._events[-1].id if self._events else 0

    def seat(self) -> asyncio.Semaphore:
        """To hold while waiting."""
        if self._room.locked():
            raise HopfleetError(f"{MAX_WAITING} readers are waiting for events already")
        return self._room

    async def wait(self, after: int, timeout_s: float) -> None:
        """Until there is an event with a higher id, or the time is up."""
        with suppress(TimeoutError):
            async with asyncio.timeout(timeout_s):
                while not (known := await self.known()) or known[-1].id <= after:
                    await asyncio.sleep(FRESH_S / 2)

    async def _catch_up(self) -> None:
        with suppress(HopfleetError, OSError):
            async with asyncio.timeout(ASK_S):
                while True:
                    page = await self._backend.events(Query(self._last - 1))
                    news = sequel(page, self._events[-1]) if self._events else page.events
                    if news is None:
                        self._events.clear()
                    elif news:
                        self._events += news
                    else:
                        self._answered_at = self._whole_at = time.monotonic()
                        return
