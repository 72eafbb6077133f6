"""How far a fleet has come. Its agents remember that, when all its own disks go back in time.

Each saving of the inputs makes an *edition*. Its number rises, and has a random part, so that a
fleet that has gone back does not come upon a lost one again.
"""

import secrets
from collections.abc import Iterable
from typing import Annotated

import msgspec

from hopfleet.core.job import Parts, Prefix

KEPT_EDITIONS = 32
MAX_KEPT = 16  # forgotten blocklists that are reported at once
_RANDOM_BITS = 32


class Memory(msgspec.Struct, frozen=True):
    """The latest that an agent has heard of."""

    edition: Annotated[int, msgspec.Meta(ge=0, lt=1 << 62)] = 0
    version: Annotated[int, msgspec.Meta(ge=0)] = 0
    budgets: Annotated[bytes, msgspec.Meta(max_length=1 << 16)] = b""  # as in `History`
    event: Annotated[int, msgspec.Meta(ge=0, lt=1 << 62)] = 0  # its id


class Budgets(msgspec.Struct, frozen=True):
    """What bounded the probes in one edition, apart from the blocklist."""

    edition: int
    parts: Parts
    time: float  # Unix time, since editions from both sides of a restore have no order
    fleet: tuple[int, ...]  # the names of its generations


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
    version: int = 0  # no later round has this number or a lower one
    revision: int = 0  # differs if the inputs may have changed since the last edition
    budgets: bytes = b""  # that edition's, signed

    def has(self, edition: int) -> bool:
        is_too_old = len(self.editions) == KEPT_EDITIONS and edition < self.editions[0]
        return not edition or is_too_old or edition in self.editions

    def covers(self, memory: Memory) -> bool:
        return self.has(memory.edition) and memory.version <= self.version

    def added_to(self, memory: Memory) -> Memory:
        """An edition that this history lacks is not forgotten."""
        version = max(memory.version, self.version)
        if not self.has(memory.edition):
            return Memory(memory.edition, version, memory.budgets, memory.event)
        return Memory(max((memory.edition, *self.editions)), version, self.budgets, memory.event)


def last_editions(editions: Iterable[int]) -> tuple[int, ...]:
    return tuple(sorted(set(editions))[-KEPT_EDITIONS:])


def next_edition(editions: Iterable[int]) -> int:
    count = max(editions, default=0) >> _RANDOM_BITS
    return (count + 1) << _RANDOM_BITS | secrets.randbits(_RANDOM_BITS)
