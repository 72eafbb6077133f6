"""Segment files: checksummed records, appended in any order and never rewritten.

Nothing is ever truncated. A reader steps over torn or corrupt bytes to the next sound record, so
any process may read a file while a replica appends to it.
"""

import errno
import os
import struct
import zlib
from collections.abc import Iterable, Iterator
from contextlib import suppress
from pathlib import Path
from typing import TypeAlias

from hopfleet.core.durable import opened, replace
from hopfleet.store.errors import Corrupt, reading
from hopfleet.store.protocol import MAX_RECORD_BYTES

Offsets: TypeAlias = dict[int, int]  # by sequence

_MAGIC = b"\xf1hop\x01"  # ends with the format's version
_HEADER = struct.Struct("<5sIII")  # magic, sequence, length, checksum
_SEARCH_BYTES = 1 << 16
_SECTOR_BYTES = 1 << 12


def append(path: Path, payloads: Iterable[tuple[int, bytes]]) -> Offsets:
    """Add records, given by sequence, and sync the file."""
    offsets = {}
    with opened(path, os.O_WRONLY | os.O_APPEND | os.O_CREAT) as descriptor:
        for sequence, payload in payloads:
            checksum = _checksum(path, sequence, payload)
            record = _HEADER.pack(_MAGIC, sequence, len(payload), checksum) + payload
            # One write each, so that the records of concurrent appends cannot interleave.
            if os.write(descriptor, record) < len(record):
                raise OSError(errno.ENOSPC, "short write", str(path))
            offsets[sequence] = os.lseek(descriptor, 0, os.SEEK_CUR) - len(record)
        os.fsync(descriptor)
    return offsets


def read(path: Path, places: Iterable[tuple[int, int]]) -> Iterator[bytes]:
    """The payloads of records, given by sequence and offset."""
    with reading(path), opened(path) as descriptor:
        for sequence, offset in places:
            record = _record_at(descriptor, path, offset)
            if record is None or record[0] != sequence:
                raise Corrupt(f"{path}: record {sequence} is damaged")
            yield record[1]


def scan(path: Path) -> Offsets:
    """Find every sound record. Raise Corrupt if a sector cannot be read."""
    offsets = {}
    with reading(path), opened(path) as descriptor:
        offset, size = 0, os.fstat(descriptor).st_size
        while offset < size:
            if record := _record_at(descriptor, path, offset):
                offsets[record[0]] = offset
                offset += _HEADER.size + len(record[1])
            else:
                found = os.pread(descriptor, _SEARCH_BYTES + len(_MAGIC), offset + 1).find(_MAGIC)
                offset += 1 + found if found >= 0 else _SEARCH_BYTES
    return offsets


def renew(path: Path) -> None:
    """Copy the file off its bad sectors, or the next records might be appended into one."""
    content = bytearray(path.stat().st_size)
    with opened(path) as descriptor:
        for offset in range(0, len(content), _SECTOR_BYTES):
            with suppress(Corrupt), reading(path):
                sector = os.pread(descriptor, _SECTOR_BYTES, offset)
                content[offset : offset + len(sector)] = sector
    replace(path, bytes(content))


def _record_at(descriptor: int, path: Path, offset: int) -> tuple[int, bytes] | None:
    header = os.pread(descriptor, _HEADER.size, offset)
    if len(header) < _HEADER.size:
        return None
    magic, sequence, length, checksum = _HEADER.unpack(header)
    if magic != _MAGIC or length > MAX_RECORD_BYTES:
        return None
    payload = os.pread(descriptor, length, offset + _HEADER.size)
    sound = len(payload) == length and checksum == _checksum(path, sequence, payload)
    return (sequence, payload) if sound else None


def _checksum(path: Path, sequence: int, payload: bytes) -> int:
    # Covers the file's name too, so that a record in the wrong file is no record.
    return zlib.crc32(payload, zlib.crc32(f"{path.name}/{sequence}/{len(payload)}".encode()))
