"""Whether a disk still takes writes."""

import errno
import os
import tempfile
from pathlib import Path

TRIAL_BYTES = 1 << 20


def is_full(directory: Path) -> bool:
    """By trial, since free space says nothing of quotas or inodes."""
    try:
        with tempfile.TemporaryFile(dir=directory) as trial:
            os.posix_fallocate(trial.fileno(), 0, TRIAL_BYTES)
    except OSError as error:
        return error.errno in (errno.ENOSPC, errno.EDQUOT)
    return False
