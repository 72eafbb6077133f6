"""The keeper: one for a round. It holds the calendar, and relays identities and news.

All that it knows can be rebuilt from saved findings and from the shards.
"""

from collections import Counter, deque
from collections.abc import Iterable, Iterator
from itertools import islice
from pathlib import Path

import pyarrow as pa

from hopfleet.aliases.hosts import Standing, standings_in
from hopfleet.budget.calendar import Calendar
from hopfleet.budget.keeper.identifier import (
    Evidence,
    Identifier,
    Ties,
    Verdict,
    aliases_in,
    replies_in,
)
from hopfleet.budget.keeper.load import Meter
from hopfleet.budget.keeper.news import EVIDENCE, MOST_ROWS, TABLES, Feed, write_news
from hopfleet.budget.keeper.reports import Advice, Cursors, News, Report
from hopfleet.core.addresses import Address
from hopfleet.core.bookings import Booking, Slots
from hopfleet.core.findings import Findings, LimitRow, PlaceRow, without_inherited_verdicts
from hopfleet.core.job import Job
from hopfleet.core.reports import RouterLoad
from hopfleet.mapfile.limits import read_limits
from hopfleet.maps.reader import Map
from hopfleet.planner.notebook import gather, to_rows
from hopfleet.planner.survey import SHARED

FOLLOWED = (*TABLES, "identities", "hosts", "places", "limits", "kept")  # findings that it needs

# Identities get about a quarter of a core: steps of some 6 ms, or longer ones after a delay.
RESOLVE_S = 0.025
EFFORT, MOST_EFFORT = 0.1, 2.0
MOST_NEWS_BYTES = 256 << 10  # in one Advice
MOST_SIGHTINGS = MOST_PLACES = 5_000
MOST_PIECES = 50  # of the tables that it gathers while it stands by; thousands take seconds to read
MOST_CREDITS = 1_000  # interfaces at a time, since all probing waits meanwhile
# A load is passed on when it has moved by this share of the hottest router's, or of its own.
HEAT_STEP, OWN_STEP = 0.005, 0.5


class Keeper:
    """`saved` is every batch saved so far in this round, and `previous` the last map.

    One that `stands_by` is given further batches with `follow`, and serves after `take_office`.
    """

    def __init__(
        self,
        job: Job,
        epoch: int,
        now: float,
        saved: Iterable[Findings] = (),
        previous: Path | None = None,
        stands_by: bool = False,
    ) -> None:
        self._job, self._epoch = job, epoch
        self.calendar = Calendar(job, epoch, now)
        self._meter = Meter(self.calendar, now)
        self._evidence: list[News] = []
        self._answers: list[bytes] = []
        self._handed_at = now
        self._moved: Feed[Address, Address] = Feed()
        self._heat: Feed[Address, float] = Feed()
        self._limits: list[LimitRow] = []
        self._news: list[tuple[int, News]] = []  # after the shard that saved each
        self._sightings: list[tuple[Address, int]] = []
        self._sighted: set[Address] = set()
        self._credited: set[int] = set()
        self._uncredited: Counter[Address] = Counter()
        self._credits: Counter[Address] = Counter()  # for the identifier
        self._inherited: dict[Address, Standing] = {}
        self._places: list[PlaceRow] = []
        self._placed: dict[Address, PlaceRow] = {}  # the last of those
        self._traced: set[int] = set()
        last = None if previous is None else Map(previous)
        self._saved = [tables := gather(map(without_inherited_verdicts, saved))]
        self._last_limits = read_limits(last.directory) if last else []
        published: dict[Address, Address] = dict(to_rows(tables["identities"]))
        is_first = not any(len(tables[name]) for name in EVIDENCE)
        self.identifier = Identifier(job, last, published, dict(to_rows(tables["hosts"])), is_first)
        self._hosts: list[tuple[Address, Address]] = []
        self._inherit(self.identifier.first, self.identifier.first_hosts, published)
        self._inherit_places(tables["places"])
        self.calendar.remember(replies_in(last), aliases_in(last))
        if not stands_by:
            self.take_office()

    def follow(self, saved: Iterable[Findings]) -> None:
        tables = gather(map(without_inherited_verdicts, saved))
        if any(map(len, tables.values())):
            self._saved.append(tables)
            if len(self._saved) > MOST_PIECES:
                self._saved = [
                    {n: each.combine_chunks() for n, each in gather(self._saved).items()}
                ]
            published: dict[Address, Address] = dict(to_rows(tables["identities"]))
            hosts: dict[Address, Address] = dict(to_rows(tables["hosts"]))
            self._inherit(self.identifier.inherit(self._job, published, hosts), hosts, published)
            self._inherit_places(tables["places"])

    def _inherit(self, identities: Ties, hosts: Ties, published: Ties) -> None:
        routers = self.calendar.routers
        routers.identify(identities)
        routers.moved |= {address: routers[address].router.identity for address in published}
        routers.host({piece: None if host == piece else host for piece, host in hosts.items()})
        self._hosts += hosts.items()

    def _inherit_places(self, table: pa.Table) -> None:
        routers, standings = self.calendar.routers, standings_in(to_rows(table))
        routers.admit({a: it for a, it in standings.items() if routers[a].router.identity == a})
        self._inherited |= standings

    def take_office(self) -> None:
        tables, self._saved = gather(self._saved), []
        self._unweighed = deque((name, part) for name in EVIDENCE for part in _parts(tables[name]))
        self.busy = self.calendar.routers.is_resumed = bool(self._unweighed)  # catching up
        self.identifier.take_office(self._inherited)
        self._hosts = list(dict(self._hosts).items())
        self.calendar.learner.restore(self._last_limits, to_rows(tables["limits"]))
        self._history = [(name, part) for name in SHARED for part in _parts(tables[name])]
        # A running shard skips the history. A lost link only costs probes, but an offer is awaited.
        for shard, offer in {row[0]: row for row in to_rows(tables["backlogs"])}.items():
            self._news += [(shard, item) for item in write_news({"backlogs": [offer]})]

    def book(self, booking: Booking, now: float, authority_until: float) -> Slots:
        self._answers.append(booking.answers)
        return self.calendar.book(booking, now, authority_until)

    def exchange(self, report: Report, now: float) -> Advice:
        if report.keeper != self._epoch:
            self._traced.discard(report.shard)  # a new owner may have more to trace
            return Advice(keeper=self._epoch)
        self._take(report)
        routers, had = self.calendar.routers, report.cursors
        self._moved.take(routers.moved)
        self._feed_heat()
        self._limits += self.calendar.learner.changed
        self.calendar.learner.changed.clear()
        first = max(had.news, len(self._history) if report.informed else 0)
        cursor, news = self._news_for(report.shard, first)
        resolves = report.shard == self._job.settings.shards - 1
        sightings = self._sightings[had.sightings :][:MOST_SIGHTINGS] if resolves else []
        places = [] if report.shard else self._places[had.places : had.places + MOST_PLACES]
        feeds = self._moved.cursor, self._heat.cursor, len(self._limits)
        lists = had.sightings + len(sightings), len(self._hosts), had.places + len(places)
        return Advice(
            keeper=self._epoch,
            cursors=Cursors(cursor, *feeds, *lists),
            news=news,
            moved=self._moved.since(had.identities),
            heated=self._heat.since(had.heat),
            hottest_s=routers.hottest_s,
            limits=self._limits[had.limits :],
            sightings=sightings,
            hosts=[] if report.shard else self._hosts[had.hosts :],
            places=places,
            loads=None if report.shard else self._meter.hottest(now),
            waited_s={} if report.shard else dict(self._meter.waited_s),
            troubles=self.calendar.learner.policers.troubles,
            intakes=self.calendar.learner.policers.rates,
            current=cursor == len(self._history) + len(self._news)
            and len(sightings) < MOST_SIGHTINGS,
            all_traced=len(self._traced) == self._job.settings.shards,
        )

    def tick(self, now: float) -> None:
        """Resolve identities in this process. Call every RESOLVE_S, or sooner if `busy`."""
        self.adopt(self.identifier.weigh(self.evidence(now)), now)

    def evidence(self, now: float) -> Evidence:
        """For the `identifier`. Hand its answer to `adopt` before asking again."""
        is_whole = not self._unweighed
        if self._unweighed:
            name, part = self._unweighed.popleft()
            self._evidence += write_news({name: to_rows(part)})
        steps, self._handed_at = max(round((now - self._handed_at) / RESOLVE_S), 1), now
        news, self._evidence = self._evidence, []
        answers, self._answers = b"".join(self._answers), []
        credits, self._credits = self._credits, Counter()
        return Evidence(news, answers, is_whole, min(steps * EFFORT, MOST_EFFORT), credits)

    def adopt(self, verdict: Verdict, now: float) -> None:
        routers = self.calendar.routers
        routers.now, self.busy = now, not verdict.is_current
        routers.identify(verdict.identities)
        routers.admit(verdict.standings)
        routers.host(verdict.hosts)
        self._hosts += [(piece, host or piece) for piece, host in verdict.hosts.items()]
        for identity, standing in verdict.standings.items():
            if (row := standing.as_row(identity)) != self._placed.get(identity):
                self._placed[identity] = row
                self._places.append(row)

    def identities(self, now: float) -> list[RouterLoad]:
        return [self._meter.load(each, now) for each in self.calendar.routers.by_identity.values()]

    def revise(self, job: Job) -> None:
        self._job = job
        self.calendar.revise(job)

    def _feed_heat(self) -> None:
        """Every reply changes a load, so unsifted, each shard would read all the fleet's."""
        routers, told = self.calendar.routers, self._heat.table
        step_s, changes = HEAT_STEP * routers.hottest_s, {}
        for identity, load_s in routers.heated.items():
            told_s = told.get(identity, 0.0)
            if abs(load_s - told_s) > min(step_s, OWN_STEP * told_s):
                changes[identity] = load_s
        self._heat.take(changes)
        routers.heated.clear()

    def _take(self, report: Report) -> None:
        for item in report.news:
            if item.table in SHARED and self._job.settings.shards > 1:
                self._news.append((report.shard, item))
            if item.table in EVIDENCE:
                self._evidence.append(item)
        self._sightings += [
            each for each in report.sightings.items() if each[0] not in self._sighted
        ]
        self._sighted.update(report.sightings)
        if report.shard not in self._credited:
            self._credited.add(report.shard)
            self._uncredited.update(report.replies)
            self._credits.update(report.replies)
        if self._uncredited:
            some = list(islice(self._uncredited, MOST_CREDITS))
            self.calendar.credit({address: self._uncredited.pop(address) for address in some})
        if report.traced:
            self._traced.add(report.shard)

    def _news_for(self, shard: int, cursor: int) -> tuple[int, list[News]]:
        news: list[News] = []
        history, size = len(self._history), 0
        if cursor < history:
            name, part = self._history[cursor]
            return cursor + 1, list(write_news({name: to_rows(part)}))
        while cursor < history + len(self._news) and size < MOST_NEWS_BYTES:
            source, item = self._news[cursor - history]
            if source != shard:
                news.append(item)
                size += len(item.rows)
            cursor += 1
        return cursor, news


def _parts(table: pa.Table) -> Iterator[pa.Table]:
    return (table.slice(first, MOST_ROWS) for first in range(0, len(table), MOST_ROWS))
