"""The leader's part in events: it numbers and saves them, and feeds the webhook."""

import asyncio
import logging
import math
import time
from collections import Counter
from collections.abc import Callable, Collection, Sequence
from typing import NoReturn

from msgspec.structs import replace

from hopfleet.control.role_lease import holders
from hopfleet.coordinator import calls
from hopfleet.coordinator.catalogue import Catalogue
from hopfleet.coordinator.config import Config
from hopfleet.coordinator.rounds import reporting
from hopfleet.coordinator.state import read_state
from hopfleet.coordinator.view import View
from hopfleet.core.errors import HopfleetError
from hopfleet.core.events import READING_S, Blindness, Event, Monitoring, Reading
from hopfleet.core.maintenance import Window
from hopfleet.events import render
from hopfleet.events.log import EventLog, LogEntry, Page, Query, encoded
from hopfleet.net import Peer, Server, Unavailable
from hopfleet.store.chain import Chain
from hopfleet.store.transfer import together

LINK_ENTRIES = 5000  # records and events, after which a snapshot takes their place
IDS_PER_S = 100  # of Unix time. Nothing else is sure to be past the ids of events that are lost
SILENT_S = 30.0  # outlasts a monitor's restart
LEAST_RETRY_S, MOST_RETRY_S = 0.25, 15.0

log = logging.getLogger(__name__)


class EventWriter:
    """For one leader's role lease. `saved` holds only what a majority has.

    Snapshots that have lost only events show by an id that agents have `remembered`.
    """

    def __init__(
        self,
        config: Config,
        chain: Chain,
        leads: Callable[[], bool],
        remembered: Callable[[], int] = lambda: 0,
    ) -> None:
        self.saved = EventLog()
        self.is_ready = False
        self.leads = leads
        self._config, self._chain = config, chain
        self._remembered, self._entries = remembered, 0
        self._waiting: asyncio.Queue[tuple[LogEntry, asyncio.Future[None]]] = asyncio.Queue()
        self._grown, self._maintaining = asyncio.Event(), asyncio.Lock()
        self._heard_at = -math.inf
        self.unwatched: dict[str, Blindness] = {}
        self.unwatched_links = 0
        self._readings: dict[str, tuple[float, Reading]] = {}

    async def run(self) -> None:
        if await self._chain.first_link():  # a fleet without events writes nothing
            await self._take_over()
        self.is_ready = True
        try:
            await together([self._write(), self._deliver()])
        finally:
            self.is_ready = False
            while not self._waiting.empty():
                self._waiting.get_nowait()[1].cancel()

    async def report(
        self, events: list[Event], readings: Sequence[Reading] = (), retired: Collection[str] = ()
    ) -> None:
        self._heard_at = now = time.monotonic()
        self._readings |= {each.pair: (now, each) for each in readings}
        is_astray = self.saved.astray or any(each.is_astray for each in readings)
        is_due = self.saved.last_window and self.saved.overdue(time.time())
        if events or is_astray or is_due or {*retired} != self.saved.retired:
            await self._save(LogEntry(events, readings=[*readings], retired={*retired}))

    async def maintain(self, window: Window) -> Window:
        """Declare one, or end that with its id."""
        async with self._maintaining:
            windows = self.saved.maintained(window, time.time())
            await self._save(LogEntry(maintenance=windows))
        log.info("on the order of %s, %s", window.by, *render.window(windows[-1]))
        return windows[-1].shown

    async def history(self, since: float) -> list[Event]:
        """With all that was reported before."""
        await self._save(LogEntry())
        return self.saved.history(since)

    def page(self, query: Query) -> Page:
        page = self.saved.page(query)
        page.monitoring = time.monotonic() < self._heard_at + SILENT_S
        page.unwatched, page.unwatched_links = self.unwatched, self.unwatched_links
        page.maintenance = [it.shown for it in self.saved.maintenance if time.time() < it.until]
        return page

    def monitoring(self, mapped_at: float) -> Monitoring:
        now, saved = time.monotonic(), self.saved
        self._readings = {
            k: last for k, last in self._readings.items() if now < last[0] + READING_S
        }
        standing, windows = saved.standing(mapped_at), saved.maintenance
        windows = [each for each in windows if each.holds(time.time())]
        unplanned = [each for each in standing if not saved.is_excused(each, time.time())]
        return Monitoring(
            silent_s=now - self._heard_at,
            totals=saved.totals,
            open=Counter(each.kind for each in unplanned),
            planned=len(standing) - len(unplanned),
            readings=[_marked(each, windows) for _, each in self._readings.values()],
            backlog=saved.backlog if self._config.webhook else 0,
            dropped=saved.dropped,
            unwatched=self.unwatched,
            unwatched_links=self.unwatched_links,
        )

    async def _take_over(self) -> None:
        chain = self._chain
        found = await chain.take_over()
        saved = await asyncio.to_thread(EventLog.replayed, found) if found else self.saved
        if chain.is_broken:
            log.error("some events are damaged on every replica; the ids skip past them")
        generation = await chain.restored_as()
        is_restored = generation and generation.isdisjoint(saved.generation)
        if chain.is_broken or is_restored or self._has_gone_back(saved):
            saved.latest = max(saved.latest, int(IDS_PER_S * time.time()))
            saved.generation = generation
        if not self._config.webhook:
            saved.delivered = None
        elif saved.delivered is None:
            saved.delivered = saved.latest
        ages_s = {pair: time.time() - each.time for pair, each in saved.astray.items()}
        saved.astray = {pair: it for pair, it in saved.astray.items() if ages_s[pair] < READING_S}
        for pair, reading in saved.astray.items():
            self._readings.setdefault(pair, (time.monotonic() - ages_s[pair], reading))
        await chain.begin(await asyncio.to_thread(encoded, saved))
        self.saved, self._entries = saved, 0

    def _has_gone_back(self, saved: EventLog) -> bool:
        return saved.latest < self._remembered() < IDS_PER_S * time.time()

    async def _save(self, record: LogEntry) -> None:
        """By way of `_write`, so that a failure ends the role lease and not only one call."""
        self._waiting.put_nowait((record, done := asyncio.get_running_loop().create_future()))
        await done

    async def _write(self) -> NoReturn:
        while True:
            record, done = await self._waiting.get()
            try:
                if record != LogEntry():
                    await self._append(record)
                if not done.done():
                    done.set_result(None)
            finally:
                done.cancel()

    async def _append(self, record: LogEntry) -> None:
        if not self._chain.link or self._entries >= LINK_ENTRIES or self._has_gone_back(self.saved):
            await self._take_over()
        if record.delivered is None and record.maintenance is None:
            record = self.saved.entry_for(record.events, record.readings, record.retired)
            if self.saved.last_window and not record.events:
                record.events = self.saved.overdue(time.time())
        if record != LogEntry():
            await self._chain.append(encoded(record))
            self._entries += len(record.events) or 1
            self.saved.apply(record)
            self._grown.set()
        for event in record.events:
            log.info("event %d: %s", event.id, render.headline(event))

    async def _deliver(self) -> None:
        """One at a time and in order. Only one that is under way at a failover is sent again."""
        if not self._config.webhook:
            return
        from hopfleet.events.webhook import Webhook  # its HTTP client is slow to import

        webhook, wait_s = Webhook(self._config.webhook, self._config.credentials), LEAST_RETRY_S
        while True:
            while not self.saved.backlog:
                self._grown.clear()
                await self._grown.wait()
            event = self.saved.events[-self.saved.backlog]
            try:
                if not self.leads():
                    raise Unavailable("this replica may no longer be the leader")
                if not event.planned:
                    await webhook.post(event)
            except HopfleetError as error:
                log.warning("the webhook has not taken event %d: %s", event.id, error)
                await asyncio.sleep(wait_s)
                wait_s = min(2 * wait_s, MOST_RETRY_S)
            else:
                await self._save(LogEntry(delivered=event.id))
                wait_s = LEAST_RETRY_S


def _marked(reading: Reading, windows: Sequence[Window]) -> Reading:
    is_planned = any(each.explains(reading.mapped, reading.hops) for each in windows)
    return replace(reading, planned=True) if is_planned else reading


async def _is_held(view: View, office: calls.Office) -> bool:
    """By the control store itself, since the view may lag."""
    state, held = await asyncio.gather(read_state(view.control), holders(view.control))
    duty, holder = state.duty, held.get(office.role)
    return bool(duty and holder and (duty.round, holder.epoch) == (office.round, office.epoch))


def mount_events(server: Server, view: View, writer: Callable[[], EventWriter | None]) -> None:
    mapped: dict[str, float] = {}  # by the latest map's id: when the watched one was begun

    async def count(*_: object) -> Monitoring:
        nonlocal mapped
        if (latest := view.state.manifest) is None:
            return ready().monitoring(0.0)
        if latest.id not in mapped:
            mapped = {latest.id: (await Catalogue(view.store).watched(latest)).started}
        return ready().monitoring(mapped[latest.id])

    def ready() -> EventWriter:
        if (found := writer()) and found.is_ready and found.leads():
            return found
        raise Unavailable("the fleet's leader is changing")

    # A report that was found in order is saved before its sender's successor reads the history.
    turn = asyncio.Lock()

    async def take(report: calls.Observed, _: Peer) -> None:
        async with turn:
            if report.office and not await _is_held(view, report.office):
                raise Unavailable("this monitor is not in office")
            ready().unwatched, ready().unwatched_links = report.unwatched, report.unwatched_links
            await ready().report(report.events, report.readings, report.retired)

    async def tell(since: float, _: Peer) -> list[Event]:
        async with turn:
            return await ready().history(since)

    server.handle(calls.REPORT, take)
    server.handle(calls.HISTORY, tell)
    server.handle(calls.OPEN, lambda *_: list(ready().saved.open.values()))
    server.handle(reporting.READ, lambda query, _: ready().page(query))
    server.handle(reporting.MONITORING, count)
