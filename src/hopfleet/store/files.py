"""Removal that waits for readers in any process."""

import asyncio
import errno
import fcntl
import os
import shutil
import tempfile
import time
import weakref
from collections.abc import AsyncIterator, Iterator
from contextlib import ExitStack, asynccontextmanager, contextmanager, suppress
from pathlib import Path

from hopfleet.core.durable import make_folder, opened

# A download is many calls, and holds no pin between them.
IDLE_S = 60.0
TURN_POLL_S = 0.05


@contextmanager
def unless_unwritable() -> Iterator[None]:
    """Pass over the errors of a disk that can still be read."""
    try:
        yield
    except OSError as error:
        if error.errno not in (errno.EROFS, errno.ENOSPC, errno.EDQUOT):
            raise


def touch(path: Path) -> None:
    with unless_unwritable():
        os.utime(path)


@contextmanager
def pinned(path: Path) -> Iterator[None]:
    """Keep `remove_if_idle` away until IDLE_S after the block. Raise OSError if it came first."""
    with opened(path) as descriptor:
        fcntl.flock(descriptor, fcntl.LOCK_SH | fcntl.LOCK_NB)
        touch(path)
        try:
            yield
        finally:
            with suppress(OSError):
                os.utime(descriptor)


@asynccontextmanager
async def in_turn(folder: Path) -> AsyncIterator[None]:
    """One process at a time. Another's turn is not awaited for ever, since it may be frozen."""
    make_folder(folder)
    with opened(folder) as descriptor:
        for _ in range(round(IDLE_S / TURN_POLL_S)):
            with suppress(BlockingIOError):
                fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
                break
            await asyncio.sleep(TURN_POLL_S)
        yield


def remove(folder: Path, scratch: Path) -> None:
    """Remove it in one step, as far as its name is concerned."""
    doomed = scratch / f"removed-{os.urandom(8).hex()}"
    with suppress(FileNotFoundError):
        folder.rename(doomed)
    shutil.rmtree(doomed, ignore_errors=True)


@contextmanager
def held_if_idle(path: Path, *, is_overdue: bool = False) -> Iterator[bool]:
    """Whether it is there and out of use. If so, nobody pins it during the block."""
    with ExitStack() as held:
        is_held = False
        with suppress(FileNotFoundError, BlockingIOError):
            descriptor = held.enter_context(opened(path))
            if is_overdue or abs(time.time() - os.fstat(descriptor).st_mtime) >= IDLE_S:
                fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
                is_held = True
        yield is_held


def remove_if_idle(path: Path, scratch: Path) -> None:
    with suppress(FileNotFoundError), held_if_idle(path) as is_idle:
        if is_idle:
            if path.is_dir():
                remove(path, scratch)
            else:
                path.unlink()


class Scratch:
    """A folder that lasts as long as this object. If the process dies, a sweep removes it."""

    def __init__(self, parent: Path) -> None:
        make_folder(parent)
        self.path = Path(tempfile.mkdtemp(dir=parent))
        pin = ExitStack()
        pin.enter_context(pinned(self.path))
        weakref.finalize(self, _discard, self.path, pin, os.getpid())


def _discard(path: Path, pin: ExitStack, owner: int) -> None:
    if os.getpid() == owner:  # and not a forked child
        shutil.rmtree(path, ignore_errors=True)
    pin.close()
