"""Durable writes, and removal that waits for readers in any process."""

import fcntl
import os
import shutil
import tempfile
import time
import weakref
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

# A download is many calls, and holds no pin between them.
IDLE_S = 60.0


@contextmanager
def opened(path: Path, flags: int = os.O_RDONLY) -> Iterator[int]:
    descriptor = os.open(path, flags, 0o666)
    try:
        yield descriptor
    finally:
        os.close(descriptor)


def sync(path: Path) -> None:
    with opened(path) as descriptor:
        os.fsync(descriptor)


def make_folder(path: Path) -> None:
    if not path.is_dir():
        make_folder(path.parent)
        path.mkdir(exist_ok=True)
        sync(path.parent)


def replace(path: Path, content: bytes) -> None:
    descriptor, partial = tempfile.mkstemp(dir=path.parent, prefix=f"{path.name}.")
    try:
        with os.fdopen(descriptor, "wb") as file:
            file.write(content)
            file.flush()
            os.fsync(descriptor)
        Path(partial).replace(path)
    finally:
        Path(partial).unlink(missing_ok=True)
    sync(path.parent)


@contextmanager
def pinned(path: Path) -> Iterator[None]:
    """Keep `remove_if_idle` away until IDLE_S after the block. Raise OSError if it came first."""
    with opened(path) as descriptor:
        fcntl.flock(descriptor, fcntl.LOCK_SH | fcntl.LOCK_NB)
        os.utime(path)
        try:
            yield
        finally:
            with suppress(OSError):
                os.utime(descriptor)


def remove(folder: Path, scratch: Path) -> None:
    """Remove it in one step, as far as its name is concerned."""
    doomed = scratch / f"removed-{os.urandom(8).hex()}"
    with suppress(FileNotFoundError):
        folder.rename(doomed)
    shutil.rmtree(doomed, ignore_errors=True)


def remove_if_idle(path: Path, scratch: Path) -> None:
    with suppress(FileNotFoundError, BlockingIOError), opened(path) as descriptor:
        if abs(time.time() - os.fstat(descriptor).st_mtime) >= IDLE_S:
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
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
