"""Findings as stored: one compressed Arrow IPC stream for each table of a batch."""

from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from itertools import groupby
from operator import attrgetter
from typing import Any

import msgspec
import pyarrow as pa

from hopfleet.core.errors import InputError
from hopfleet.core.findings import Findings
from hopfleet.store import segments
from hopfleet.store.files import Scratch
from hopfleet.store.logs import Location

FORMAT = 3

# A round has a great many small batches, and Arrow's cost is mostly per table. So neighbours are
# read as one, up to this size.
JOINED_BYTES = 16 << 20
THREADS, RUN_RECORDS = 2, 128  # each reads that many at a time; more only fight for the GIL

_ZSTD = pa.Codec("zstd")
_READ_OPTIONS = pa.ipc.IpcReadOptions(use_threads=False)


class _Table(msgspec.Struct, array_like=True, gc=False):
    schema_bytes: int  # the stream's first message
    size: int
    stream: memoryview  # compressed whole; Arrow would compress each column's buffers apart


class _Batch(msgspec.Struct, array_like=True, gc=False):
    format: int
    tables: msgspec.Raw


_decode_batch = msgspec.msgpack.Decoder(_Batch).decode
_decode_tables = msgspec.msgpack.Decoder(dict[str, _Table]).decode


def encode(findings: Findings) -> bytes:
    tables = {}
    for name, table in findings.items():
        schema = table.schema.serialize()
        parts = table.combine_chunks().to_batches()
        stream = b"".join([schema, *(part.serialize() for part in parts)])
        tables[name] = _Table(len(schema), len(stream), memoryview(_ZSTD.compress(stream)))
    return msgspec.msgpack.encode([FORMAT, tables])


def decode(payloads: Iterable[bytes], wanted: Collection[str] | None) -> Iterator[Findings]:
    """One writer's batches, whose tables have the same schemas throughout."""
    streams: defaultdict[str, list[memoryview]] = defaultdict(list)
    size = 0
    for payload in payloads:
        batch = _decode_batch(payload)
        if batch.format != FORMAT:
            raise InputError(f"a batch has format {batch.format}; this release reads {FORMAT}")
        for name, table in _decode_tables(batch.tables).items():
            if wanted is None or name in wanted:
                stream = memoryview(_ZSTD.decompress(table.stream, table.size, asbytes=True))
                streams[name].append(stream[table.schema_bytes if streams[name] else 0 :])
                size += table.size
        if size >= JOINED_BYTES:
            yield _join(streams)
            streams, size = defaultdict(list), 0
    if streams:
        yield _join(streams)


def _join(streams: dict[str, list[memoryview]]) -> Findings:
    return {
        name: pa.ipc.open_stream(b"".join(parts), options=_READ_OPTIONS).read_all().combine_chunks()
        for name, parts in streams.items()
    }


@dataclass(frozen=True)
class Batches:
    """Saved batches, shard by shard and in order, with neighbours joined into larger ones.

    Iterating reads local files, blocks, and may be repeated. A pickled copy works for as long as
    the original is kept.
    """

    _records: list[Location]
    _scratch: Scratch | None
    _tables: Collection[str] | None = None

    def __iter__(self) -> Iterator[Findings]:
        runs = []
        for _, group in groupby(self._records, attrgetter("path")):
            records = list(group)
            runs += [records[at : at + RUN_RECORDS] for at in range(0, len(records), RUN_RECORDS)]
        with ThreadPoolExecutor(THREADS) as pool:
            for at in range(0, len(runs), THREADS):  # so that a slow reader holds only a few
                for joined in pool.map(self._read, runs[at : at + THREADS]):
                    yield from joined

    def _read(self, run: list[Location]) -> list[Findings]:
        places = ((record.sequence, record.offset) for record in run)
        return list(decode(segments.read(run[0].path, places), self._tables))

    def only(self, tables: Collection[str]) -> "Batches":
        """The same batches, without the cost of decoding any other table."""
        return replace(self, _tables=tuple(tables))

    def __reduce__(self) -> tuple[Any, ...]:
        return Batches, (self._records, None, self._tables)
