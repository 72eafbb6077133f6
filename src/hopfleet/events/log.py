"""The events that a fleet keeps. Each change is a record, so that a successor can replay them."""

import zlib
from bisect import bisect_right
from collections.abc import Iterable, Sequence
from itertools import islice
from operator import attrgetter

import msgspec
from msgspec.structs import replace

from hopfleet.core.errors import InputError
from hopfleet.core.events import RETURNS, Blindness, Event, Kind, Reading, Witness
from hopfleet.core.maintenance import GRACE_S, MAX_WINDOWS, Window

MAX_KEPT = 10_000  # the latest; also the longest queue for the webhook
MAX_OPEN = 10_000
MAX_JOINED = 50_000  # witnesses
MAX_PAGE = 1000
FOR_GOOD_S = 7 * 86400.0  # after which a link or an origin that is still gone counts as retired


class LogEntry(msgspec.Struct, omit_defaults=True):
    events: list[Event] = []
    delivered: int | None = None
    joined: dict[str, list[Witness]] = {}
    readings: list[Reading] = []
    retired: set[str] | None = None
    maintenance: list[Window] | None = None


class Page(msgspec.Struct):
    events: list[Event] = []  # oldest first
    oldest: int = 0  # the lowest id that is still kept
    latest: int = 0  # the highest, whatever was asked for
    monitoring: bool = False  # a monitor is at work, so more may come
    unwatched: dict[str, Blindness] = {}  # the vantages that it cannot watch from
    unwatched_links: int = 0  # that none of the others is known to cross
    maintenance: list[Window] = []  # that has not ended


class Query(msgspec.Struct, frozen=True):
    after: int = 0  # an id
    since: float = 0.0  # the earliest time of confirmation
    limit: int = MAX_PAGE
    # These take a map, so the log leaves them to `filtering`.
    router: str = ""
    prefix: str = ""
    asn: int = 0

    @property
    def is_filtered(self) -> bool:
        return bool(self.router or self.prefix or self.asn)


class EventLog(msgspec.Struct):
    latest: int = 0
    events: list[Event] = []
    open: dict[str, Event] = {}  # by subject, oldest first
    totals: dict[Kind, int] = {}
    delivered: int | None = None  # the last id that the webhook has taken, while there is one
    dropped: int = 0  # events that left its queue untaken
    generation: frozenset[int] = frozenset()  # of the fleet, as of the last restore that it knows
    # By subject: those of the further origins that an open, shared event stands for.
    joined: dict[str, list[Witness]] = {}
    released: dict[int, list[Witness]] = {}  # the same by the event's id, once it has ended
    retired: set[str] = set()  # open subjects whose targets or vantages have all left the job
    astray: dict[str, Reading] = {}  # the last of each watched pair that is not as it should be
    maintenance: list[Window] = []  # until each one's grace is over
    last_window: int = 0

    @classmethod
    def replayed(cls, saved: Sequence[bytes]) -> "EventLog":
        """From a snapshot and the records after it."""
        if not saved:
            return cls()
        log = msgspec.msgpack.decode(zlib.decompress(saved[0]), type=cls) if saved[0] else cls()
        for record in saved[1:]:
            log.apply(msgspec.msgpack.decode(zlib.decompress(record), type=LogEntry))
        return log

    def news(self, reported: Iterable[Event]) -> list[Event]:
        """Those that change their subjects, with the ids they get. None was saved before, or is
        older than its subject's last."""
        saved = {(each.subject, each.state, each.confirmed) for each in self.events}
        lasts = {each.subject: each for each in self.events} | self.open
        news: list[Event] = []
        for event in reported:
            is_repeat = (event.subject, event.state, event.confirmed) in saved
            if event.follows(last := lasts.get(event.subject)) and not is_repeat:
                event = replace(event, planned=self._is_planned(event, last), overdue=False)
                lasts[event.subject] = event
                news.append(replace(event, id=self.latest + len(news) + 1))
        return news

    def _is_planned(self, event: Event, last: Event | None) -> bool:
        """Whoever was told of a subject's last event is told of its next."""
        if last and last.state and not (last.planned and event.state):
            return last.planned
        meanwhile = (
            it
            for it in self.maintenance
            if it.since <= event.confirmed and event.first_seen <= it.until
        )
        return any(each.covers(event) for each in meanwhile)

    def is_excused(self, event: Event, now: float) -> bool:
        """An open one, which may be older than its maintenance."""
        windows = (it for it in self.maintenance if it.holds(now) and it.covers(event))
        return any(event.first_seen <= each.until for each in windows)

    def overdue(self, now: float) -> list[Event]:
        """Planned outages and losses that have outlasted their maintenance, once more as news."""
        planned = (it for it in self.open.values() if it.planned and it.outlasts_maps)
        late = (
            it for it in planned if not (it.subject in self.retired or self.is_excused(it, now))
        )
        return [
            replace(each, id=id, planned=False, overdue=True)
            for id, each in enumerate(late, self.latest + 1)
        ]

    def maintained(self, window: Window, now: float) -> list[Window]:
        """All, with this one last. One that has an id is ended."""
        kept = {each.id: each for each in self.maintenance if now < each.until + GRACE_S}
        if not window.id and len(kept) >= MAX_WINDOWS:
            raise InputError(f"{MAX_WINDOWS:,} works of maintenance are declared already")
        if window.id and not (window.id in kept and now < kept[window.id].until):
            raise InputError(f"maintenance {window.id} was not declared, or has ended")
        if window.id:
            window = replace(kept.pop(window.id), until=now)
        return [*kept.values(), replace(window, id=window.id or self.last_window + 1)]

    def entry_for(
        self,
        reported: Sequence[Event],
        readings: Iterable[Reading] = (),
        retired: set[str] | None = None,
    ) -> LogEntry:
        """The news, the witnesses of those that join a shared event, and the readings that an
        alert may rest on."""
        entry = LogEntry(self.news(reported), retired=None if retired == self.retired else retired)
        entry.readings = [it for it in readings if it.is_astray or it.pair in self.astray]
        lasts = self.open | {each.subject: each for each in entry.events}
        for it in reported:
            last = lasts.get(it.subject, it)
            is_further = it.confirmed >= last.confirmed and it.witnesses != last.witnesses
            if it.is_shared and last.state and is_further:
                entry.joined.setdefault(it.subject, []).extend(it.witnesses)
        return entry

    def history(self, since: float) -> list[Event]:
        """In order, all that is kept of the subjects that are open or have changed since. A link
        counts for longer, since several maps may lack one that has returned."""
        subjects = {*self.open}.union(
            each.subject
            for each in self.events
            if each.confirmed >= since - FOR_GOOD_S * (each.kind in RETURNS)
        )
        kept = {each.id: each for each in (*self.open.values(), *self.events)}
        further = self.released | {self.open[it].id: some for it, some in self.joined.items()}
        for id in further.keys() & kept:
            kept[id] = replace(kept[id], witnesses=(*kept[id].witnesses, *further[id]))
        # To a monitor, an overdue event is the same as the one that it repeats.
        planned = {(it.subject, it.confirmed) for it in kept.values() if it.planned}
        told = (it for _, it in sorted(kept.items()) if it.subject in subjects)
        return [it for it in told if not (it.overdue and (it.subject, it.confirmed) in planned)]

    def standing(self, mapped_at: float) -> list[Event]:
        """The open ones that are news."""
        return [
            each
            for each in self.open.values()
            if each.confirmed >= mapped_at - FOR_GOOD_S * each.outlasts_maps
            if each.subject not in self.retired
        ]

    def apply(self, record: LogEntry) -> None:
        for event in record.events:
            self.latest = event.id
            self.events.append(event)
            self.totals[event.kind] = self.totals.get(event.kind, 0) + 1
            last = self.open.pop(event.subject, None)
            if last and last.subject in self.joined:
                self.released[last.id] = self.joined.pop(last.subject)
                while sum(map(len, self.released.values())) > 2 * MAX_JOINED:
                    del self.released[next(iter(self.released))]
            if event.state:
                self.open[event.subject] = event
        for subject, witnesses in record.joined.items():
            if sum(map(len, self.joined.values())) < MAX_JOINED:
                self.joined.setdefault(subject, []).extend(witnesses)
        while len(self.open) > MAX_OPEN:
            self.joined.pop(self.open.pop(next(iter(self.open))).subject, None)
        for reading in record.readings:
            self.astray.pop(reading.pair, None)
            if reading.is_astray:
                self.astray[reading.pair] = reading
        if record.retired is not None:
            self.retired = record.retired
        if record.maintenance is not None:
            self.maintenance = record.maintenance
            self.last_window = max([self.last_window, *(each.id for each in self.maintenance)])
        if record.delivered is not None:
            self.delivered = record.delivered
        self.dropped += max(self.backlog - MAX_KEPT, 0)
        del self.events[:-MAX_KEPT]

    @property
    def backlog(self) -> int:
        """How many of the last events wait for the webhook."""
        return 0 if self.delivered is None else len(self.events) - self._past(self.delivered)

    def page(self, query: Query) -> Page:
        later = self.events[self._past(query.after) :]
        wanted = islice((each for each in later if each.confirmed >= query.since), query.limit)
        return Page(list(wanted), self.events[0].id if self.events else 0, self.latest)

    def _past(self, id: int) -> int:
        return bisect_right(self.events, id, key=attrgetter("id"))


def encoded(saved: EventLog | LogEntry) -> bytes:
    return zlib.compress(msgspec.msgpack.encode(saved), level=1)
