"""One replica's directory, and its index in memory."""

import asyncio
import logging
import os
import shutil
import weakref
import zlib
from collections import defaultdict
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import msgspec

from hopfleet.core import durable
from hopfleet.core.errors import InputError
from hopfleet.net import Refused
from hopfleet.store import ends, files, segments
from hopfleet.store.errors import Corrupt, reading
from hopfleet.store.marks import Marks, Segment
from hopfleet.store.protocol import CHUNK_BYTES, Held, Wanted
from hopfleet.store.shelf import Shelf

FORMAT = 1  # of the whole directory
SEGMENTS, ENDS = "segments", "ends"
STATE = "state"
_ORIGIN = "origin"  # an empty file, whose inode and time no copy shares
_NOWHERE = 0, 0

log = logging.getLogger(__name__)


class _State(msgspec.Struct):
    marks: Marks
    items_at_stop: int | None = None  # records and bundles; set only by a clean stop
    home_at_stop: tuple[int, int] | None = None  # which no copy of the files shares
    origin: tuple[int, int] | None = None  # where it last caught up; unknown to earlier releases


class Disk:
    """Making one blocks while every record is checked. Once it is not `sound`, make another."""

    def __init__(self, directory: Path) -> None:
        self.shelf = Shelf(directory)
        self._segments, self._ends = directory / SEGMENTS, directory / ENDS
        self._state_path = directory / STATE
        state = _read_state(self._state_path)
        self.marks, self._origin_path = state.marks, directory / _ORIGIN
        self._origin = _NOWHERE if state.marks == Marks() else state.origin
        self._durable = _State(self.marks, origin=self._origin)
        self._writing_marks = asyncio.Lock()
        self._damaged = False

        durable.make_folder(self._segments)
        # While this is open, no new folder can take over the inode number.
        self._anchor = os.open(self._segments, os.O_RDONLY)
        weakref.finalize(self, os.close, self._anchor)

        self.held: defaultdict[Segment, Held] = defaultdict(Held)
        self._offsets: defaultdict[Segment, segments.Offsets] = defaultdict(dict)
        for segment in _files(self._segments):
            if self.marks.keeps(segment.log):
                self._index(segment, _scan(self._segments / segment.name))
                durable.sync(self._segments / segment.name)  # a crash may have come before the sync
        durable.sync(self._segments)
        for partial in directory.glob("state.*"):
            partial.unlink(missing_ok=True)
        synced = {segment: ends.read(self._ends / segment.name) for segment in _files(self._ends)}
        self.lost_ends = {
            segment: end
            for segment, end in synced.items()
            if self.marks.keeps(segment.log) and end > self.held.get(segment, Held()).end
        }
        self.is_original = self._origin is None
        with suppress(OSError):
            self.is_original |= self._origin == _home(self._origin_path)

    @property
    def sound(self) -> bool:
        """False once it is known to have lost something, as when it is replaced while in use."""
        try:
            same = os.path.samestat(os.fstat(self._anchor), self._segments.stat())
        except OSError:
            same = False
        return same and not self._damaged

    def check(self, marks: Marks) -> None:
        if self.marks.contradicts(marks) or not self.marks.is_meant(marks.meant_for):
            raise Refused("one of the two has another fleet's `data`, or is from before a restore")

    async def remember(self, marks: Marks) -> None:
        """The marks apply at once, and are durable on return."""
        self.check(marks)
        self.marks |= marks
        async with self._writing_marks:
            if (state := _State(self.marks, origin=self._origin)) != self._durable:
                await asyncio.to_thread(_write_state, self._state_path, state)
                self._durable = state

    async def settle(self, marks: Marks) -> None:
        """Remember them, and that the replica votes with these very files from now on."""
        if not (self.is_original and self._origin):
            await asyncio.to_thread(durable.replace, self._origin_path, b"")
            self._origin = _home(self._origin_path)
        self.is_original = True  # before anybody can hear of the marks
        await self.remember(marks)

    def note_clean_stop(self) -> None:
        state = _State(self.marks, self._count_items(), _home(self._anchor), self._origin)
        _write_state(self._state_path, state)

    async def append(self, segment: Segment, payloads: list[tuple[int, bytes]]) -> None:
        known = self._offsets.get(segment, {})
        payloads = [(sequence, payload) for sequence, payload in payloads if sequence not in known]
        if not payloads:
            return
        latest = next(reversed(known.values()), -1)
        end = max(self.held.get(segment, Held()).end, self.lost_ends.get(segment, 0))

        def write() -> segments.Offsets:
            offsets = segments.append(self._segments / segment.name, payloads)
            if latest < 0:
                durable.sync(self._segments)
            if max(offsets) >= end:
                ends.note(self._ends / segment.name, max(offsets) + 1)
            return offsets

        offsets = await asyncio.to_thread(write)
        if min(offsets.values()) <= latest:
            raise self._note_damage(f"{segment.name} has shrunk")
        self._index(segment, offsets)

    async def read(self, wanted: Wanted) -> list[bytes]:
        """The first few payloads."""
        path = self._segments / wanted.segment.name
        offsets = self._offsets.get(wanted.segment, {})
        if not all(sequence in offsets for sequence in wanted.sequences):
            raise FileNotFoundError(f"{path.name} lacks some of those records")

        def read_chunk() -> list[bytes]:
            payloads, size = [], 0
            with files.pinned(path):
                for payload in segments.read(path, ((n, offsets[n]) for n in wanted.sequences)):
                    payloads.append(payload)
                    if (size := size + len(payload)) >= CHUNK_BYTES:
                        break
            return payloads

        try:
            return await asyncio.to_thread(read_chunk)
        except (Corrupt, FileNotFoundError) as error:
            if self.marks.keeps(wanted.segment.log):
                self._note_damage(str(error))
            raise

    async def scrub(self) -> None:
        """Read everything, to find damage while the other copies are still good."""
        for bundle in filter(self.marks.keeps, self.shelf.bundles()):
            try:
                await asyncio.to_thread(self.shelf.verify, bundle, thoroughly=True)
            except (Corrupt, OSError) as error:
                log.warning("%s", error)
        for segment in list(self._offsets):
            expected = set(self._offsets.get(segment, ()))
            found: segments.Offsets = {}
            with suppress(FileNotFoundError, Corrupt):
                found = await asyncio.to_thread(segments.scan, self._segments / segment.name)
            if expected - found.keys() and self.marks.keeps(segment.log):
                raise self._note_damage(f"{segment.name} has lost records")

    async def sweep(self) -> None:
        """Remove what was pruned, unless it is in use."""
        await asyncio.to_thread(self.shelf.sweep, self.marks)
        for segment in sorted({*_files(self._segments), *_files(self._ends)}):
            if not self.marks.keeps(segment.log):
                path = self._segments / segment.name
                await asyncio.to_thread(files.remove_if_idle, path, self.shelf.scratch)
                if not path.exists():
                    self.held.pop(segment, None)
                    self._offsets.pop(segment, None)
                    (self._ends / segment.name).unlink(missing_ok=True)

    def _index(self, segment: Segment, offsets: segments.Offsets) -> None:
        for sequence, offset in offsets.items():
            self._offsets[segment][sequence] = offset
            self.held[segment].add(sequence)

    def _count_items(self) -> int:
        keeps = self.marks.keeps
        records = sum(len(each) for segment, each in self._offsets.items() if keeps(segment.log))
        return records + sum(map(keeps, self.shelf.bundles()))

    def _note_damage(self, cause: str) -> Corrupt:
        log.error("the disk is damaged: %s", cause)
        self._damaged = True
        return Corrupt(cause)


def _files(folder: Path) -> Iterator[Segment]:
    for path in sorted(folder.glob("*")):
        with suppress(msgspec.ValidationError):
            yield Segment.parse(path.name)


def _scan(path: Path) -> segments.Offsets:
    try:
        return segments.scan(path)
    except Corrupt as error:
        log.error("%s; what it lacks will be restored from the other replicas", error)
        segments.renew(path)
        return segments.scan(path)


def _write_state(path: Path, state: _State) -> None:
    body = bytes([FORMAT]) + msgspec.msgpack.encode(state)
    durable.replace(path, zlib.crc32(body).to_bytes(4) + body)


def mark_restored(directory: Path) -> None:
    """Let a copy of a store begin a new generation, which whatever outlived the old cannot change.

    One that is where it was when it stopped is no copy.
    """
    state = _read_state(path := directory / STATE)
    is_in_place = state.home_at_stop and state.home_at_stop == _home(directory / SEGMENTS)
    if state.marks.is_named and not is_in_place:
        if not state.home_at_stop:  # its files may have been copied at different times
            shutil.rmtree(directory / ENDS, ignore_errors=True)
        marks = state.marks.restored(zlib.crc32(path.read_bytes()))
        _write_state(path, _State(marks, origin=_NOWHERE))


def _home(folder: Path | int) -> tuple[int, int]:
    status = os.stat(folder)  # noqa: PTH116
    return status.st_ino, status.st_ctime_ns


def read_marks(directory: Path) -> Marks:
    return _read_state(directory / STATE).marks


def items_at_stop(directory: Path) -> int | None:
    return _read_state(directory / STATE).items_at_stop


def _read_state(path: Path) -> _State:
    try:
        with reading(path):
            content = path.read_bytes()
    except FileNotFoundError:
        return _State(Marks())
    except Corrupt:
        content = b""
    checksum, body = content[:4], content[4:]
    if not body or checksum != zlib.crc32(body).to_bytes(4):
        log.error("%s is damaged, and will be restored from the other replicas", path)
        return _State(Marks())
    if body[0] != FORMAT:
        raise InputError(f"{path.parent} has format {body[0]}; this release reads format {FORMAT}")
    return msgspec.msgpack.decode(body[1:], type=_State)
