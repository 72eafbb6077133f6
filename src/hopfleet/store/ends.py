"""How far each segment has been synced, in a small file of the same name.

Without it, damage to a segment's last record would pass for a write that a crash has torn.
"""

import os
import zlib
from contextlib import suppress
from pathlib import Path

from hopfleet.core import durable


def note(path: Path, end: int) -> None:
    """In place, so a crash may leave it damaged. The record was not confirmed yet."""
    if not path.exists():
        durable.make_folder(path.parent)
        path.touch()
        durable.sync(path.parent)
    with durable.opened(path, os.O_WRONLY) as descriptor:
        os.write(descriptor, _encoded(path, end))
        os.fsync(descriptor)


def read(path: Path) -> int:
    """0 if it is absent or damaged."""
    with suppress(OSError):
        content = path.read_bytes()
        if content == _encoded(path, end := int.from_bytes(content[:4])):
            return end
    return 0


def _encoded(path: Path, end: int) -> bytes:
    return end.to_bytes(4) + zlib.crc32(f"{path.name}/{end}".encode()).to_bytes(4)
