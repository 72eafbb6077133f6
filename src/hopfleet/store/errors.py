"""How a store call can fail. A lack of replicas is no failure: the call waits."""

import errno
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from hopfleet.core.errors import HopfleetError
from hopfleet.net import RpcError


class Fenced(HopfleetError):
    """A later owner has taken over. Nothing more from this one will be acknowledged."""


class Sealed(Fenced):
    """The round has ended."""


class NotKept(HopfleetError):
    """The round or map was pruned, or the map was never published."""


class Lost(NotKept):
    """Every replica's copy of a job, a map or a record was damaged."""


class Corrupt(HopfleetError):
    """Stored bytes do not match their checksum."""


PASSING = (RpcError, OSError, Corrupt)  # another try, or another replica, may do better


@contextmanager
def reading(path: Path) -> Iterator[None]:
    """A sector that cannot be read is damage, like one that reads wrongly."""
    try:
        yield
    except OSError as error:
        if error.errno in (errno.EIO, errno.EBADMSG, errno.EUCLEAN):
            raise Corrupt(f"{path}: {error.strerror}") from error
        raise


_UNWRITABLE = errno.ENOSPC, errno.EDQUOT, errno.EROFS, errno.EIO, errno.EACCES, errno.EPERM


def raise_if_unwritable(error: Exception) -> None:
    """A reader whose own disk takes no writes must fail, so that another machine can take over."""
    if isinstance(error, OSError) and error.errno in _UNWRITABLE:
        raise HopfleetError(f"this machine's disk is full or failing: {error}") from error
