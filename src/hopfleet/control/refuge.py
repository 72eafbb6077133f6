"""A temporary copy of a member's directory, for when its disk takes no writes."""

import os
import shutil
import tempfile
import zlib
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from hopfleet.core import durable

ROOM_BYTES = 128 << 20  # etcd sets aside two segments of its log
MEMORY = Path("/dev/shm")

_SPARE = shutil.ignore_patterns("*.tmp")


def can_write(etcd_dir: Path) -> bool:
    with (
        suppress(OSError),
        etcd_dir.with_suffix(".log").open("ab"),
        tempfile.TemporaryFile(dir=etcd_dir) as file,
    ):
        os.posix_fallocate(file.fileno(), 0, ROOM_BYTES)
        return True
    return False


@contextmanager
def copy_of(etcd_dir: Path) -> Iterator[Path]:
    """In memory if there is room, since temporary files may be on the same disk."""
    has_room = MEMORY.is_dir() and shutil.disk_usage(MEMORY).free >= 4 * ROOM_BYTES
    with tempfile.TemporaryDirectory("", _prefix(etcd_dir), MEMORY if has_room else None) as folder:
        copy = Path(folder, etcd_dir.name)
        shutil.copytree(etcd_dir, copy, ignore=_SPARE)
        yield copy


def bring_back(copy: Path, etcd_dir: Path) -> Path:
    """Return a synced directory beside `etcd_dir`, to take its place."""
    returned = etcd_dir.with_suffix(".returned")
    shutil.rmtree(returned, ignore_errors=True)
    try:
        shutil.copytree(copy, returned, ignore=_SPARE)
        for path in *returned.rglob("*"), returned:
            durable.sync(path)
    except OSError:
        shutil.rmtree(returned, ignore_errors=True)
        raise
    return returned


def clear(etcd_dir: Path) -> None:
    """Free the memory of a copy whose guard was killed."""
    for left in MEMORY.glob(_prefix(etcd_dir) + "*"):
        shutil.rmtree(left, ignore_errors=True)


def _prefix(etcd_dir: Path) -> str:
    return f"hopfleet-etcd-{zlib.crc32(bytes(etcd_dir.absolute())):08x}-"
