"""Whether a disk still takes writes, and whether a file is still being written."""

import errno
import fcntl
import os
import signal
import tempfile
from pathlib import Path

import psutil

from hopfleet.core.durable import opened

TRIAL_BYTES = 1 << 20

FULL = errno.ENOSPC, errno.EDQUOT
_BROKEN = errno.EROFS, errno.EIO, errno.EUCLEAN, errno.EBADMSG, errno.ESTALE
_REMOTE = "nfs", "cifs", "smb"  # these refuse a lease whenever their server has not lent the file


def try_writing(directory: Path, *, durably: bool = False) -> OSError | None:
    """What keeps it from taking a file. Free space says nothing of quotas, inodes or faults.

    Only a write that is made `durably` gets past the page cache, and it hangs if the disk does.
    """
    try:
        with tempfile.TemporaryFile(dir=directory) as trial:
            os.posix_fallocate(trial.fileno(), 0, TRIAL_BYTES)
            if durably:
                os.write(trial.fileno(), b".")
                os.fsync(trial.fileno())
    except OSError as error:
        return error
    return None


def is_full(directory: Path) -> bool:
    return _fails_with(directory, FULL)


def is_broken(directory: Path) -> bool:
    """Unlike a wrong path or owner, this may befall a disk that was sound."""
    return _fails_with(directory, _BROKEN)


def _fails_with(directory: Path, numbers: tuple[int, ...]) -> bool:
    error = try_writing(directory)
    return error is not None and error.errno in numbers


def has_writer(path: Path) -> bool:
    """The kernel grants no read lease on a file that any process has open for writing.

    False where it will not say: to any but the file's owner without CAP_LEASE, or on a remote disk.
    """
    try:
        with opened(path, os.O_RDONLY | os.O_NONBLOCK) as file:
            fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGURG)  # a writer's SIGIO would be fatal
            fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_RDLCK)
    except OSError as error:
        return error.errno == errno.EAGAIN and not _is_remote(path.resolve())
    return False


def _is_remote(path: Path) -> bool:
    mounts = {Path(each.mountpoint): each.fstype for each in psutil.disk_partitions(all=True)}
    kinds = (mounts[place] for place in (path, *path.parents) if place in mounts)
    return next(kinds, "").startswith(_REMOTE)
