"""Whether a disk still takes writes."""

import errno
import os
import tempfile
from pathlib import Path

TRIAL_BYTES = 1 << 20


def try_writing(directory: Path) -> OSError | None:
    """What keeps it from taking a file. Free space says nothing of quotas, inodes or faults."""
    try:
        with tempfile.TemporaryFile(dir=directory) as trial:
            os.posix_fallocate(trial.fileno(), 0, TRIAL_BYTES)
    except OSError as error:
        return error
    return None


def is_full(directory: Path) -> bool:
    error = try_writing(directory)
    return error is not None and error.errno in (errno.ENOSPC, errno.EDQUOT)
