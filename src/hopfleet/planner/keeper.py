"""The budget keeper: one per round. It resolves identities, leases budget and relays news.

All its state can be rebuilt from saved findings. While it is away, shards go on at their standing
parts of each budget.
"""

from collections import deque
from collections.abc import Iterable, Iterator

import pyarrow as pa

from hopfleet.aliases.identities import Identities
from hopfleet.budget.shares import TERM_S, Shares
from hopfleet.core.addresses import Address
from hopfleet.core.findings import Findings
from hopfleet.core.job import Job
from hopfleet.core.reports import Advice, Report
from hopfleet.planner.memory import Memory
from hopfleet.planner.news import MOST_ROWS, TABLES, Evidence, read_evidence, write_news
from hopfleet.planner.notebook import gather, to_rows

FOLLOWED = (*TABLES, "identities")  # the findings that it needs

MOST_NEWS_BYTES = 1 << 20  # in one Advice, so that a shard catching up is not held up for long


class Keeper:
    """`saved` is every batch saved so far in this round, by any shard."""

    def __init__(
        self,
        job: Job,
        epoch: int,
        now: float,
        saved: Iterable[Findings] = (),
        previous: Memory | None = None,
    ) -> None:
        self._job = job
        self._epoch = epoch
        self._shares = Shares()
        self._identities = Identities(job.inventory)
        self._changes: list[tuple[Address, Address]] = []
        self._host_changes: list[tuple[Address, Address | None]] = []
        self._news: list[tuple[int, bytes]] = []  # after the shard that saved each
        self._traced: set[int] = set()
        if previous is not None:
            self._recall(previous)
        # Saved identities serve until the saved evidence has been weighed. They get no vote, for
        # an early guess would then never be undone.
        tables = gather(saved)
        self._changes += (self._identities.settle() | dict(to_rows(tables["identities"]))).items()
        self._history = [{name: part} for name in TABLES for part in _parts(tables[name])]
        self._unweighed = deque(
            part for part in self._history if part.keys() & Evidence.__struct_fields__
        )
        self.busy = bool(self._unweighed)  # catching up

    def exchange(self, report: Report, now: float, authority_until: float) -> Advice:
        for item in report.news:
            self._take(report.shard, item)
        if report.traced:
            self._traced.add(report.shard)
        history = len(self._history)
        cursor, identity_cursor, host_cursor = (
            report.cursor,
            report.identity_cursor,
            report.host_cursor,
        )
        if report.keeper_epoch != self._epoch:  # one that followed the last keeper has the history
            cursor, identity_cursor, host_cursor = history if report.keeper_epoch else 0, 0, 0
        news: list[bytes] = []
        while cursor < history + len(self._news) and sum(map(len, news)) < MOST_NEWS_BYTES:
            if cursor < history:
                news += _as_news(self._history[cursor])
            elif self._news[cursor - history][0] != report.shard:
                news.append(self._news[cursor - history][1])
            cursor += 1
        return Advice(
            epoch=self._epoch,
            cursor=cursor,
            news=news,
            identity_cursor=len(self._changes),
            identities=dict(self._changes[identity_cursor:]),
            host_cursor=len(self._host_changes),
            hosts=dict(self._host_changes[host_cursor:]),
            shares=self._shares.grant(
                (report.shard, report.epoch), report.demand, report.held, now
            ),
            term_s=min(TERM_S, 0.99 * (authority_until - now)),
            current=cursor == history + len(self._news),
            weighed=not self.busy,
            all_traced=len(self._traced) == self._job.settings.shards,
        )

    def tick(self, now: float) -> None:
        """Resolve identities. Call every REPORT_S, or at once if `busy`."""
        if self.busy:
            self._catch_up()
        else:
            self._changes += self._identities.resolve().items()
            self._host_changes += self._identities.find_hosts().items()

    def _catch_up(self) -> None:
        identities = self._identities
        if self._unweighed:
            for item in _as_news(self._unweighed.popleft()):
                _weigh(identities, read_evidence(item))
            return
        identities.resolve()
        if identities.settled:
            identities.succeed(dict(self._changes))
            self._changes += identities.resolve().items()
            self.busy = False

    def revise(self, job: Job) -> None:
        """A changed inventory needs nothing here: shards put it before any identity."""
        self._job = job

    def _recall(self, previous: Memory) -> None:
        """Start from the last round's identities, as ties that this round's evidence can undo."""
        last = Identities(self._job.inventory)
        for item in _as_news(previous.evidence):
            _weigh(last, read_evidence(item))
        self._identities.remember(last.settle())

    def _take(self, shard: int, item: bytes) -> None:
        if self._job.settings.shards > 1:
            self._news.append((shard, item))
        _weigh(self._identities, read_evidence(item))


def _parts(table: pa.Table) -> Iterator[pa.Table]:
    return (table.slice(first, MOST_ROWS) for first in range(0, len(table), MOST_ROWS))


def _as_news(findings: Findings) -> Iterator[bytes]:
    return write_news({name: to_rows(table) for name, table in findings.items()})


def _weigh(identities: Identities, evidence: Evidence) -> None:
    for near, far, gap, per_packet in evidence.links:
        if not per_packet:
            identities.add_step(near, far, gap)
    for siblings in evidence.siblings:
        identities.add_siblings(*siblings)
    for signals in evidence.aliases:
        identities.add_signals(*signals)
