"""Reads how far an etcd member's Raft log goes, without starting it and so letting it vote.

A segment of the write-ahead log is a run of frames: a little-endian length word, a protobuf
record, and padding to 8 bytes. Zeros follow the last one.
"""

import mmap
import struct
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import Any

import msgspec

UNREADABLE = 0  # in place of a cluster's id

_METADATA, _ENTRY, _SNAPSHOT = 1, 2, 5  # record types
_WORD = struct.Struct("<Q")


class LogEnd(msgspec.Struct, frozen=True, order=True):
    """Within one cluster, ordered as Raft's voters order logs."""

    cluster: int
    term: int
    index: int


def read_log_end(data_dir: Path) -> LogEnd | None:
    """None if the log is absent or empty. A torn or damaged one counts as far as it can be read."""
    cluster, term, index = UNREADABLE, 0, 0
    segments = sorted((data_dir / "member" / "wal").glob("*.wal"))
    for path in segments[-2:]:  # the newest may have no entry yet
        with suppress(ValueError, LookupError, TypeError):
            for kind, record in _records(path):
                fields = _fields(_fields(record).get(3, b""))
                if kind == _METADATA:
                    cluster = int(fields[2])
                elif kind == _ENTRY:  # a later entry replaces those at or above its index
                    term, index = int(fields[2]), int(fields[3])
                elif fields[1] > index:
                    term, index = int(fields[2]), int(fields[1])
    if segments and cluster == UNREADABLE:
        return LogEnd(UNREADABLE, 0, 0)
    return LogEnd(cluster, term, index) if term else None


def _records(path: Path) -> list[tuple[int, bytes]]:
    """The metadata, the snapshots and the last two entries: the very last may be torn."""
    with path.open("rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as data:
        frames = list(_frames(data))
        wanted = [frame for frame in frames if frame[2] == _ENTRY][-2:]
        wanted += [frame for frame in frames if frame[2] in (_METADATA, _SNAPSHOT)]
        return [(kind, data[start:end]) for start, end, kind in sorted(wanted)]


def _frames(data: mmap.mmap) -> Iterator[tuple[int, int, int]]:
    start = _WORD.size
    while start <= len(data):
        (word,) = _WORD.unpack_from(data, start - _WORD.size)
        end = start + (word & (1 << 56) - 1)
        if not start + 2 <= end <= len(data):
            return
        yield start, end, data[start + 1]  # the type is a record's first field
        start = end + (word >> 56 & 7) + _WORD.size


def _fields(message: bytes) -> dict[int, Any]:
    """A protobuf message of integers and byte strings, by field number."""
    fields: dict[int, Any] = {}
    at = 0
    while at < len(message):
        key, at = _varint(message, at)
        value, at = _varint(message, at)
        if key & 7 == 2:
            fields[key >> 3], at = message[at : at + value], at + value
        else:
            fields[key >> 3] = value
    return fields


def _varint(message: bytes, at: int) -> tuple[int, int]:
    value = 0
    for count in range(10):
        byte = message[at + count]
        value |= (byte & 0x7F) << 7 * count
        if byte < 0x80 and value < 1 << 64:
            return value, at + count + 1
    raise ValueError("not a 64-bit integer")
