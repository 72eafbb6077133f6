"""Findings as stored: one compressed Arrow IPC stream for each table of a batch."""

from collections import defaultdict, deque
from collections.abc import Collection, Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass, replace
from functools import cache
from itertools import groupby
from operator import attrgetter
from typing import Any

import msgspec
import pyarrow as pa

from hopfleet.core.errors import InputError
from hopfleet.core.findings import SCHEMAS, Findings
from hopfleet.store import segments
from hopfleet.store.files import Scratch
from hopfleet.store.logs import Location

FORMAT = 7
FIRST_READ = 5  # the same encoding, but later ones have rows and columns that it lacks

# A round has a great many small batches, and Arrow's cost is mostly per table. So neighbours are
# read as one, up to this size.
JOINED_BYTES = 16 << 20
MAX_THREADS = 8

_ZSTD = pa.Codec("zstd")
_READ_OPTIONS = pa.ipc.IpcReadOptions(use_threads=False)


class _Frame(msgspec.Struct, array_like=True, gc=False):
    """Compressed whole; Arrow would compress each column's buffers apart."""

    size: int
    data: bytes


class _Batch(msgspec.Struct, array_like=True, gc=False):
    format: int
    tables: msgspec.Raw


_Streams = defaultdict[str, list[_Frame]]  # by table

_decode_batch = msgspec.msgpack.Decoder(_Batch).decode
_decode_tables = msgspec.msgpack.Decoder(dict[str, tuple[_Frame, _Frame]]).decode  # schema, rows


def encode(findings: Findings) -> bytes:
    tables = {}
    for name, table in findings.items():
        rows = b"".join([part.serialize() for part in table.combine_chunks().to_batches()])
        tables[name] = _schema_frame(table.schema.serialize().to_pybytes()), _frame(rows)
    return msgspec.msgpack.encode([FORMAT, tables])


def _frame(data: bytes) -> _Frame:
    return _Frame(len(data), _ZSTD.compress(data, asbytes=True))


_schema_frame = cache(_frame)


def gather(payloads: Iterable[bytes], wanted: Collection[str] | None) -> Iterator[_Streams]:
    """One writer's batches, whose tables have the same schemas throughout."""
    streams: _Streams = defaultdict(list)
    size = 0
    for payload in payloads:
        batch = _decode_batch(payload)
        if not FIRST_READ <= batch.format <= FORMAT:
            raise InputError(
                f"a batch has format {batch.format}; this release reads {FIRST_READ} to {FORMAT}"
            )
        tables = _decode_tables(batch.tables)
        if batch.format < FORMAT and "kept" not in streams:
            tables = _inherited() | tables
        for name, (schema, rows) in tables.items():
            if wanted is None or name in wanted:
                streams[name] += [rows] if streams[name] else [schema, rows]
                size += rows.size
        if size >= JOINED_BYTES:
            yield streams
            streams, size = defaultdict(list), 0
    if streams:
        yield streams


@cache
def _inherited() -> dict[str, tuple[_Frame, _Frame]]:
    """Tells a successor that an earlier release's rules gave these ends and trees."""
    mark = pa.table([[0], [0]], schema=SCHEMAS["kept"])
    return _decode_tables(_decode_batch(encode({"kept": mark})).tables)


def decode(streams: _Streams) -> Findings:
    return {name: _with_all_columns(name, _join(frames)) for name, frames in streams.items()}


def _with_all_columns(name: str, table: pa.Table) -> pa.Table:
    """Those that an earlier release did not save are null."""
    for field in list(SCHEMAS.get(name, ()))[table.num_columns :]:
        table = table.append_column(field, pa.nulls(len(table), field.type))
    return table


def _join(frames: list[_Frame]) -> pa.Table:
    """zstd reads a row of frames in one call. Threads that made many would queue for the GIL."""
    data, size = b"".join([each.data for each in frames]), sum([each.size for each in frames])
    stream = pa.ipc.open_stream(_ZSTD.decompress(data, size), options=_READ_OPTIONS)
    return stream.read_all().combine_chunks()


@dataclass(frozen=True)
class Batches:
    """Saved batches, shard by shard and in order, with neighbours joined into larger ones.

    Iterating reads local files, blocks, and may be repeated. A pickled copy works for as long as
    the original is kept.
    """

    _records: list[Location]
    _scratch: Scratch | None  # never read: holding it keeps the records' files
    _tables: Collection[str] | None = None

    def __iter__(self) -> Iterator[Findings]:
        """Whatever needs the GIL for each batch is done here, or the threads would queue for it."""
        ahead: deque[Future[Findings]] = deque()
        threads = min(MAX_THREADS, pa.cpu_count())
        with ThreadPoolExecutor(threads) as pool:
            for streams in self._runs():
                ahead.append(pool.submit(decode, streams))
                if len(ahead) > threads:  # so that a slow reader holds only a few
                    yield ahead.popleft().result()
            while ahead:
                yield ahead.popleft().result()

    def _runs(self) -> Iterator[_Streams]:
        for path, group in groupby(self._records, attrgetter("path")):
            places = [(record.sequence, record.offset) for record in group]
            yield from gather(segments.read(path, places), self._tables)

    def only(self, tables: Collection[str]) -> "Batches":
        """The same batches, without the cost of decoding any other table."""
        return replace(self, _tables=tuple(tables))

    def __reduce__(self) -> tuple[Any, ...]:
        return Batches, (self._records, None, self._tables)
