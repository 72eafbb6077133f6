"""Findings that other shards follow, and the keeper's feeds."""

from collections import deque
from collections.abc import Iterator, Mapping, Sequence
from typing import Generic, TypeVar

import msgspec

from hopfleet.budget.keeper.reports import News
from hopfleet.planner.probing import Row
from hopfleet.planner.survey import SHARED

MAPPED_EVIDENCE = "links", "siblings", "aliases"
EVIDENCE = *MAPPED_EVIDENCE, "refusers"  # from which the keeper draws identities
TABLES = tuple(dict.fromkeys((*EVIDENCE, *SHARED)))
MOST_ROWS = 2_000  # in one item, which is read without a pause
KEPT_CHANGES = 2_000

K = TypeVar("K")
V = TypeVar("V")

read_rows = msgspec.msgpack.Decoder(list[Row]).decode


def write_news(rows: Mapping[str, Sequence[Row]], noted_at: float | None = None) -> Iterator[News]:
    for name in TABLES:
        table = rows.get(name, ())
        for first in range(0, len(table), MOST_ROWS):
            yield News(name, msgspec.msgpack.encode(table[first : first + MOST_ROWS]), noted_at)


class Feed(Generic[K, V]):
    """A table of which each reader gets the changes since its cursor, or else the whole. They are
    encoded once for all readers; `Advice` decodes them."""

    def __init__(self) -> None:
        self.table: dict[K, V] = {}
        self.cursor = 0
        self._changes: deque[bytes] = deque(maxlen=KEPT_CHANGES)

    def take(self, changes: dict[K, V]) -> None:
        """Empties its argument."""
        if changes:
            self.table |= changes
            self._changes.append(msgspec.msgpack.encode(changes))
            self.cursor += 1
            changes.clear()

    def since(self, cursor: int) -> list[bytes]:
        if self.cursor - cursor > len(self._changes):
            return [msgspec.msgpack.encode(self.table)]
        return [self._changes[back] for back in range(cursor - self.cursor, 0)]
