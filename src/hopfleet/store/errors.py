"""How a store call can fail. A lack of replicas is no failure: the call waits."""

import errno

from hopfleet.core.errors import HopfleetError
from hopfleet.net import RpcError


class Fenced(HopfleetError):
    """A later owner has taken over. Nothing more from this one will be acknowledged."""


class Sealed(Fenced):
    """The round has ended."""


class NotKept(HopfleetError):
    """The round or map was pruned, or the map was never published."""


class Lost(NotKept):
    """Every replica's copy of a job or a map was damaged."""


class Corrupt(HopfleetError):
    """Stored bytes do not match their checksum."""


PASSING = (RpcError, OSError, Corrupt)  # another try, or another replica, may do better


def raise_if_full(error: Exception) -> None:
    """A reader whose own disk is full must fail, so that one on another machine can take over."""
    if isinstance(error, OSError) and error.errno in (errno.ENOSPC, errno.EDQUOT):
        raise HopfleetError(f"this machine's disk is full: {error}") from error
