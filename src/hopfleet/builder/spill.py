"""Tables that wait on disk, so that the builder holds only those that it is working on."""

import os
from dataclasses import dataclass
from threading import Lock
from typing import IO

import numpy as np
import pyarrow as pa

from hopfleet.core.arrays import Array

ROWS_PER_BLOCK = 2048  # the fewest that are read back at once

_CODEC = pa.Codec("lz4_raw")


@dataclass(frozen=True)
class Spilled:
    _file: IO[bytes]
    _schema: pa.Schema
    _offsets: Array  # of each block, and of the end
    _sizes: list[int]  # before compression

    def read(self, start: int = 0, stop: int | None = None) -> pa.Table:
        """A range of its blocks."""
        sizes = self._sizes[start:stop]
        first, *ends = self._offsets[start : start + len(sizes) + 1].tolist()
        data = memoryview(os.pread(self._file.fileno(), max(ends, default=first) - first, first))
        blocks = (
            _CODEC.decompress(data[begin - first : end - first], size)
            for begin, end, size in zip([first, *ends], ends, sizes, strict=False)
        )
        batches = [pa.ipc.read_record_batch(block, self._schema) for block in blocks]
        return pa.Table.from_batches(batches, self._schema)


class Spill:
    """Any thread may write and read."""

    def __init__(self, file: IO[bytes]) -> None:
        self._file, self._lock = file, Lock()

    def write(self, table: pa.Table) -> Spilled:
        blocks, sizes = [], []
        for batch in table.combine_chunks().to_batches(ROWS_PER_BLOCK):
            sizes.append(len(plain := batch.serialize()))
            blocks.append(_CODEC.compress(plain))
        with self._lock:
            offsets = np.cumsum([self._file.tell(), *map(len, blocks)])
            self._file.writelines(blocks)
            self._file.flush()
        return Spilled(self._file, table.schema, offsets, sizes)
