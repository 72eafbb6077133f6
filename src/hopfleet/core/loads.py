"""What a whole round asked of one router."""

from typing import Any

import msgspec

# Learning a limit costs some misses once, and any path loses a few packets.
DROPPING_SHARE, DROPPING_LEAST = 0.1, 50


def is_dropping(asked: Any, answered: Any) -> Any:
    """Of counts, or of arrays of them."""
    missed = asked - answered
    return (missed >= DROPPING_LEAST) & (missed > DROPPING_SHARE * asked)


class Load(msgspec.Struct, frozen=True):
    """A row of loads.parquet."""

    router: str  # its inventory name, or else its lowest address
    asked: int  # its errors, and the silences that are known to be its
    answered: int
    peak_per_s: int | None  # the most that it was asked in any second
    rate: float | None  # as configured; null where that applies to each vantage apart
    dropping: bool  # it left a tenth unanswered, and 50 at least
    overrun: bool  # its peak exceeds that rate
