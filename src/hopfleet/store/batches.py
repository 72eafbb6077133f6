"""Findings as stored: one compressed Arrow IPC stream for each table of a batch."""

from collections.abc import Collection, Iterator
from dataclasses import dataclass, replace
from typing import Any

import msgspec
import pyarrow as pa

from hopfleet.core.errors import InputError
from hopfleet.core.findings import Findings
from hopfleet.store.files import Scratch
from hopfleet.store.logs import Location

FORMAT = 1

IPC_OPTIONS = pa.ipc.IpcWriteOptions(compression="zstd", use_threads=False)
_READ_OPTIONS = pa.ipc.IpcReadOptions(use_threads=False)


class _Batch(msgspec.Struct, array_like=True):
    format: int
    tables: dict[str, memoryview]


def encode(findings: Findings) -> bytes:
    tables = {}
    for name, table in findings.items():
        sink = pa.BufferOutputStream()
        with pa.ipc.new_stream(sink, table.schema, options=IPC_OPTIONS) as stream:
            stream.write_table(table.combine_chunks())
        tables[name] = memoryview(sink.getvalue())
    return msgspec.msgpack.encode(_Batch(FORMAT, tables))


def decode(payload: bytes, tables: Collection[str] | None = None) -> Findings:
    batch = msgspec.msgpack.decode(payload, type=_Batch)
    if batch.format != FORMAT:
        raise InputError(f"a batch has format {batch.format}; this release reads format {FORMAT}")
    return {
        name: pa.ipc.open_stream(stream, options=_READ_OPTIONS).read_all()
        for name, stream in batch.tables.items()
        if tables is None or name in tables
    }


@dataclass(frozen=True)
class Batches:
    """Saved batches, shard by shard and in order. Iterating reads local files, and blocks.

    It may be iterated many times. A pickled copy works for as long as the original is kept.
    """

    _records: list[Location]
    _scratch: Scratch | None
    _tables: Collection[str] | None = None

    def __len__(self) -> int:
        return len(self._records)

    def __iter__(self) -> Iterator[Findings]:
        for record in self._records:
            yield decode(record.read(), self._tables)

    def only(self, tables: Collection[str]) -> "Batches":
        """The same batches, without the cost of decoding any other table."""
        return replace(self, _tables=tuple(tables))

    def __reduce__(self) -> tuple[Any, ...]:
        return Batches, (self._records, None, self._tables)
