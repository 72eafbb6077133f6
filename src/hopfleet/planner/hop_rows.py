"""The rows of `hops`, packed as they come. Arrow is ten times slower to read them from tuples."""

import struct
from array import array

import numpy as np
import pyarrow as pa

from hopfleet.core.findings import SCHEMAS, Purpose
from hopfleet.core.probes import Result

_SCHEMA = SCHEMAS["hops"]
_CODES = [
    "H",
    "I",
    "B",
    "q",
    "B",
    "16s",
    "H",
    "B",
    "B",
    "16s",
    "f",
    "B",
    "B",
    "B",
    "?",
    "d",
    "f",
]
# The labels and the steps are kept apart.
_NAMES = ["is_answered" if name == "mpls_labels" else name for name in _SCHEMA.names[:-1]]
_FIELDS = list(zip(_NAMES, _SCHEMA.types, strict=False))
_ROW = np.dtype([(n, "V16" if c == "16s" else c) for n, c in zip(_NAMES, _CODES, strict=True)])
_pack = struct.Struct("=" + "".join(_CODES)).pack
_array = pa.Array.from_buffers


class HopRows:
    def __init__(self) -> None:
        self._packed = bytearray()
        self._labels = array("I")
        self._label_ends = array("i", [0])
        self._steps: list[str | None] = []

    def __len__(self) -> int:
        return len(self._steps)

    def add(
        self, vantage: int, prefix: int, purpose: Purpose, result: Result, step: str | None = None
    ) -> None:
        self._packed += _pack(
            vantage,
            prefix,
            purpose,
            result.id,
            result.method,
            result.target,
            result.flow,
            result.hop_limit,
            result.outcome,
            result.responder or b"",
            result.rtt_ms,
            result.code,
            result.quoted_hop_limit,
            result.reply_hop_limit,
            result.responder is not None,
            result.time,
            result.wait_s,
        )
        self._steps.append(step)
        if result.mpls_labels:
            self._labels.extend(result.mpls_labels)
        self._label_ends.append(len(self._labels))

    def table(self) -> pa.Table:
        """Most batches are small, so the calls for each column count for more than the rows."""
        rows, columns = np.frombuffer(self._packed, _ROW), []
        answered = pa.py_buffer(np.packbits(rows["is_answered"], bitorder="little"))
        labels = _array(pa.uint32(), len(self._labels), [None, pa.py_buffer(self._labels)])
        for name, kind in _FIELDS:
            if name == "is_answered":
                buffers = [None, pa.py_buffer(self._label_ends)]
                columns.append(_array(kind, len(rows), buffers, children=[labels]))
            else:
                valid = answered if name == "responder" else None
                columns.append(_array(kind, len(rows), [valid, pa.py_buffer(rows[name].copy())]))
        return pa.Table.from_arrays([*columns, pa.array(self._steps, pa.string())], schema=_SCHEMA)
