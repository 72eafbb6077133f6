"""Replicated logs with one writer at a time.

A writer fences a majority, reads the log from it, and saves as its record 0 the *history* that
it builds on. The log is the history of its latest segment, followed by that segment. So a record
that a deposed writer left on a minority is either adopted by its successor or never read at all.
"""

import asyncio
import logging
import os
import secrets
import time
from collections import Counter
from collections.abc import Callable, Collection, Mapping
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple, TypeAlias

import msgspec

from hopfleet.core.errors import HopfleetError
from hopfleet.net import Client, Unavailable
from hopfleet.store import protocol, segments, transfer
from hopfleet.store.disk import SEGMENTS
from hopfleet.store.errors import PASSING, Corrupt, Lost, NotKept, raise_if_unwritable
from hopfleet.store.files import Scratch
from hopfleet.store.marks import EVENTS, JOB, MAP, Log, Marks, Segment, Term
from hopfleet.store.protocol import CALL_S, TRANSFER_S, Holdings, Receipt, Record
from hopfleet.store.quorum import RETRY_S, Replicas, merged
from hopfleet.store.shelf import Shelf

History: TypeAlias = list[tuple[Term, int]]  # each segment's term, and how many records count

Counts: TypeAlias = Counter[Segment]

logger = logging.getLogger(__name__)


class Location(NamedTuple):
    path: Path
    sequence: int
    offset: int

    def read(self) -> bytes:
        (payload,) = segments.read(self.path, [(self.sequence, self.offset)])
        return payload


class _Gap(Unavailable):
    """A record that was saved, and could not be read."""

    def __init__(self, segment: Segment, sequence: int) -> None:
        super().__init__(f"no replica gave record {sequence} of {segment.name}")
        self.segment, self.sequence = segment, sequence


class Snapshot:
    """Logs as they were at one time, in local files that last as long as `scratch`.

    It leaves out the first records of each segment, as many as the reader has `had`.
    """

    def __init__(self, directory: Path, holdings: dict[Client, Holdings], had: Counts) -> None:
        self.counts = had.copy()  # with its own
        self.scratch = Scratch(Shelf(directory).scratch)
        self.history: History = []  # of the log that was added last
        self.records: list[Location] = []  # but for each segment's record 0
        self._local = directory / SEGMENTS
        self._holdings = holdings
        self._found: dict[Segment, dict[int, Location]] = {}
        self._fetched = self.scratch.path / "fetched"
        self._fetched.mkdir()

    async def add(self, latest: Segment, replicas: Replicas) -> None:
        held = [each.segments.get(latest, protocol.Held()) for each in self._holdings.values()]
        end = max(each.end for each in held)
        if end <= self.counts[latest]:
            return
        try:
            own = await self._locate(latest, end)
        except _Gap as gap:
            if gap.sequence == end - 1:  # it may never have been saved, and be gone for good
                raise Unavailable(str(gap)) from None
            raise
        self.history = msgspec.msgpack.decode(own[0].read(), type=History)
        self.history.append((latest.term, end))
        for term, count in self.history:
            self.records += (await self._locate(segment := Segment(latest.log, term), count))[1:]
            self.counts[segment] = max(count, self.counts[segment])
        # A writer saves one record at a time, so only the last can be short of a majority.
        if any(end - 1 not in each for each in held):
            last = Record(latest, end - 1, own[-1].read(), replicas.names)
            await replicas.ask(
                lambda client: client.call(protocol.SPREAD, last, TRANSFER_S), replicas.is_majority
            )

    async def _locate(self, segment: Segment, count: int) -> list[Location]:
        if not (segment in self._found or self.counts[segment]):
            self._found[segment] = await asyncio.to_thread(self._link, segment)
        found = self._found.setdefault(segment, {})
        sequences = [0, *range(self.counts[segment] or 1, count)]
        path = self._fetched / segment.name
        for client, holdings in self._holdings.items():
            held = holdings.segments.get(segment, ())
            wanted = [each for each in sequences if each not in found and each in held]
            with suppress(Unavailable):
                async for payloads in transfer.fetch(client, segment, wanted):
                    found |= _at(path, await asyncio.to_thread(segments.append, path, payloads))
        try:
            return [found[sequence] for sequence in sequences]
        except KeyError as error:
            raise _Gap(segment, error.args[0]) from None

    def _link(self, segment: Segment) -> dict[int, Location]:
        """Use the local replica's file, if any. The link keeps it through pruning."""
        path = self.scratch.path / segment.name
        try:
            os.link(self._local / segment.name, path)
            return _at(path, segments.scan(path))
        except (FileNotFoundError, Corrupt):
            return {}


def _at(path: Path, offsets: segments.Offsets) -> dict[int, Location]:
    return {sequence: Location(path, sequence, offset) for sequence, offset in offsets.items()}


def _doubtful_ends(
    holdings: Collection[Holdings], latest: Mapping[Log, Segment], wanted: Callable[[Log], bool]
) -> Counts:
    """Where logs seem to end, if one of these replicas had synced more. A whole segment may be
    gone, but its record 0 alone adds nothing to the log."""
    ends: Counts = Counter()
    for segment, synced in (item for each in holdings for item in each.lost_ends.items()):
        if wanted(segment.log) and segment >= latest.get(segment.log, segment):
            end = max(1, *(each.segments.get(segment, protocol.Held()).end for each in holdings))
            if synced > end:
                ends[segment] = end
    return ends


class Writer:
    def __init__(self, replicas: Replicas, segment: Segment) -> None:
        self._replicas = replicas
        self._segment = segment
        self._next: int | None = 0  # None while a record's fate is unknown

    async def append(self, payload: bytes) -> None:
        """Return once a majority has synced the record, or raise Fenced."""
        if self._next is None:
            raise RuntimeError("the last append has not returned; if it never will, take over anew")
        if len(payload) > protocol.MAX_RECORD_BYTES or self._next >= protocol.MAX_RECORDS:
            raise HopfleetError(
                f"record {self._next:,} has {len(payload):,} bytes; the limits are "
                f"{protocol.MAX_RECORDS:,} records of {protocol.MAX_RECORD_BYTES:,} bytes"
            )
        record, self._next = Record(self._segment, self._next, payload, self._replicas.names), None
        await self._replicas.ask(
            lambda client: client.call(protocol.APPEND, record, TRANSFER_S), self._is_saved
        )
        self._next = record.sequence + 1

    def _is_saved(self, receipts: Collection[Receipt]) -> bool:
        if self._replicas.is_majority(receipts):
            return True
        for receipt in receipts:
            if receipt.refusal is not None:
                receipt.refusal.check_writer(self._segment)
        return False


class Logs:
    def __init__(self, replicas: Replicas, directory: Path) -> None:
        self._replicas = replicas
        self._directory = directory

    async def take_over(self, log: Log, epoch: int) -> tuple[Snapshot, Writer]:
        # Of two in one epoch the later wins, though the wall clock steps back. Either is safe.
        marks = merged((await self._replicas.merge(Marks())).values())
        last = marks.fences.get(log, Term(0, 0))
        tiebreak = max(time.time_ns(), last.tiebreak + 1 + secrets.randbits(24))
        segment = Segment(log, Term(epoch, tiebreak))
        marks.check_writer(segment)  # or one who is too late would still begin a round
        round = 0 if log.kind in (MAP, EVENTS) else log.number
        fence = Marks(round=round, epoch=epoch, fences={log: segment.term})
        snapshot = await self._snapshot(fence, log.__eq__, lambda seen: seen.check_writer(segment))
        writer = Writer(self._replicas, segment)
        await writer.append(msgspec.msgpack.encode(snapshot.history))
        return snapshot, writer

    async def read(
        self, round: int, wanted: Callable[[Log], bool], marks: Marks, had: Counts | None = None
    ) -> Snapshot:
        """Some of a round's logs, once a majority has `marks`."""

        def check(seen: Marks) -> None:
            if not seen.keeps(Log(JOB, round)):
                raise NotKept(f"round {round} was pruned")

        return await self._snapshot(
            marks, lambda log: log.number == round and wanted(log), check, had
        )

    async def remains(self, log: Log) -> dict[int, bytes]:
        """By sequence, the sound records of a log that one writer has written."""
        found: dict[int, bytes] = {}
        for client, holdings in (await self._replicas.merge(Marks())).items():
            for segment in (each for each in holdings.segments if each.log == log):
                held = holdings.segments[segment].beyond(protocol.Held(1))
                async for payloads in transfer.fetch(client, segment, held):
                    found.update(payloads)
        return found

    async def _snapshot(
        self,
        marks: Marks,
        wanted: Callable[[Log], bool],
        check: Callable[[Marks], None],
        had: Counts | None = None,
    ) -> Snapshot:
        while True:
            holdings = await self._replicas.merge(marks)
            check(merged(holdings.values()))
            listed = {segment for each in holdings.values() for segment in each.segments}
            ordered = sorted(listed, key=lambda segment: (segment.log.shard or 0, segment.term))
            latest = {segment.log: segment for segment in ordered if wanted(segment.log)}
            try:
                for segment, end in _doubtful_ends(holdings.values(), latest, wanted).items():
                    await self._check_end(segment, end)
                snapshot = Snapshot(self._directory, holdings, had or Counter())
                for segment in latest.values():
                    await snapshot.add(segment, self._replicas)
                return snapshot
            except PASSING as error:
                raise_if_unwritable(error)
                if isinstance(error, _Gap) and await self._is_lost(error):
                    raise Lost(str(error)) from None
                logger.warning("reading again: %s", error)
                await asyncio.sleep(RETRY_S)

    async def _check_end(self, segment: Segment, end: int) -> None:
        """Raise _Gap if a majority has synced a further record, which was then confirmed."""

        def having_synced(votes: Collection[Holdings]) -> list[Holdings]:
            return [each for each in votes if each.lost_ends.get(segment, 0) > end]

        def is_settled(votes: Collection[Holdings]) -> bool:
            synced = having_synced(votes)
            return any(map(replicas.is_majority, (synced, [v for v in votes if v not in synced])))

        replicas = self._replicas
        votes = await replicas.ask(lambda it: it.call(protocol.MERGE, Marks(), CALL_S), is_settled)
        if replicas.is_majority(having_synced(votes.values())):
            raise _Gap(segment, end)

    async def _is_lost(self, gap: _Gap) -> bool:
        """Only if every replica has caught up, and says so."""
        for client in self._replicas.clients:
            try:
                holdings = await client.call(protocol.MERGE, Marks(), CALL_S)
            except PASSING:
                return False
            is_held = gap.sequence in holdings.segments.get(gap.segment, ())
            if is_held or not (holdings.serving and holdings.marks.keeps(gap.segment.log)):
                return False
        return True
