"""The rows of `hops`, packed as they come. Arrow is ten times slower to read them from tuples."""

import struct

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
    "B",
]
# The labels are kept apart, and a step is its number in the batch.
_NAMES = ["is_answered" if name == "mpls_labels" else name for name in _SCHEMA.names]
_ROW = np.dtype([(n, "V16" if c == "16s" else c) for n, c in zip(_NAMES, _CODES, strict=True)])
_pack = struct.Struct("=" + "".join(_CODES)).pack


class HopRows:
    def __init__(self) -> None:
        self._packed = bytearray()
        self._labels: list[int] = []
        self._label_ends = [0]
        self._steps: dict[str | None, int] = {}

    def __len__(self) -> int:
        return len(self._label_ends) - 1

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
            self._steps.setdefault(step, len(self._steps)),
        )
        if result.mpls_labels:
            self._labels += result.mpls_labels
        self._label_ends.append(len(self._labels))

    def table(self) -> pa.Table:
        rows = np.frombuffer(self._packed, _ROW)
        answered = pa.py_buffer(np.packbits(rows["is_answered"], bitorder="little"))
        ends, labels = pa.array(self._label_ends, pa.int32()), pa.array(self._labels, pa.uint32())
        columns = {
            "mpls_labels": pa.ListArray.from_arrays(ends, labels),
            "step": pa.array(list(self._steps), pa.string()).take(rows["step"]),
        }
        for field in _SCHEMA:
            if (name := field.name) not in columns:
                values = pa.py_buffer(rows[name].tobytes())
                buffers = [answered if name == "responder" else None, values]
                columns[name] = pa.Array.from_buffers(field.type, len(rows), buffers)
        return pa.table(columns, schema=_SCHEMA)
