"""Tables that wait on disk, so that the builder holds only those that it is working on.

Each call into Arrow gives up the GIL, and threads queue to get it back. So blocks are the messages
of an IPC stream, of which one call decodes any number.
"""

import os
from collections.abc import Iterable
from dataclasses import dataclass
from threading import Lock
from typing import IO

import numpy as np
import pyarrow as pa

from hopfleet.core.arrays import Array

ROWS_PER_BLOCK = 2048  # the fewest that are read back at once

_WRITING = pa.ipc.IpcWriteOptions(compression="lz4", use_threads=False)
_READING = pa.ipc.IpcReadOptions(use_threads=False)


@dataclass(frozen=True)
class Spilled:
    _file: IO[bytes]
    _offsets: Array  # of each block, and of the end

    def blocks(self, start: int = 0, stop: int = -1) -> bytes:
        first, end = self._offsets.item(start), self._offsets.item(stop)
        return os.pread(self._file.fileno(), end - first, first)


def decode(schema: pa.Schema, blocks: Iterable[bytes]) -> pa.Table:
    stream = b"".join([schema.serialize().to_pybytes(), *blocks])
    return pa.ipc.open_stream(stream, options=_READING).read_all()


class Spill:
    """Any thread may write and read."""

    def __init__(self, file: IO[bytes]) -> None:
        self._file, self._lock = file, Lock()

    def write(self, table: pa.Table) -> Spilled:
        sink = pa.BufferOutputStream()
        empty = pa.RecordBatch.from_pylist([], table.schema)  # it shows where the schema ends
        ends = []
        with pa.ipc.new_stream(sink, table.schema, options=_WRITING) as writer:
            for batch in empty, *table.combine_chunks().to_batches(ROWS_PER_BLOCK):
                writer.write_batch(batch)
                ends.append(sink.tell())
        with self._lock:
            offsets = self._file.tell() + np.array(ends)
            self._file.write(sink.getvalue())
            self._file.flush()
        return Spilled(self._file, offsets)
