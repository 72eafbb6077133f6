"""How far a fleet has come. Its agents remember that, when all its own disks go back in time.

Each saving of the inputs makes an *edition*. Its number rises, and has a random part, so that a
fleet that has gone back does not come upon a lost one again.
"""

import secrets
import time
from collections.abc import Iterable
from typing import Annotated

import msgspec

from hopfleet.core.job import Prefix

KEPT_EDITIONS = 32
MAX_KEPT = 16  # forgotten blocklists that are reported at once
_RANDOM_BITS = 32
_CLOCK_FROM = 1_735_689_600  # 2025, since rounds and editions have only 30 bits


class Memory(msgspec.Struct, frozen=True):
    """The latest that an agent has heard of."""

    edition: Annotated[int, msgspec.Meta(ge=0, lt=1 << 62)] = 0
    event: Annotated[int, msgspec.Meta(ge=0, lt=1 << 62)] = 0  # its id


class Kept(msgspec.Struct, frozen=True):
    """Blocks that an agent keeps, and that the fleet neither has nor has lifted."""

    edition: int  # of the blocklist that had them
    count: int
    first: Prefix

    def __post_init__(self) -> None:
        str(self.first)  # so that decoding refuses a malformed one

    def __str__(self) -> str:
        return str(self.first) + f" and {self.count - 1:,} more" * (self.count > 1)


class History(msgspec.Struct, frozen=True):
    editions: tuple[int, ...] = ()  # the last ones, in order
    revision: int = 0  # differs if the inputs may have changed since the last edition

    def has(self, edition: int) -> bool:
        is_too_old = len(self.editions) == KEPT_EDITIONS and edition < self.editions[0]
        return not edition or is_too_old or edition in self.editions

    def added_to(self, memory: Memory) -> Memory:
        """An edition that this history lacks is not forgotten."""
        if not self.has(memory.edition):
            return memory
        return Memory(max((memory.edition, *self.editions)), memory.event)


def last_editions(editions: Iterable[int]) -> tuple[int, ...]:
    return tuple(sorted(set(editions))[-KEPT_EDITIONS:])


def next_edition(editions: Iterable[int], past: int = 0) -> int:
    count = max(count_of(max(editions, default=0)), past)
    return (count + 1) << _RANDOM_BITS | secrets.randbits(_RANDOM_BITS)


def count_of(edition: int) -> int:
    return edition >> _RANDOM_BITS


def number_by_clock() -> int:
    """Past every round and edition that a restore has lost, since each takes over a second."""
    return max(int(time.time()) - _CLOCK_FROM, 0)
