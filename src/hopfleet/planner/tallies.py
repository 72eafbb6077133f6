"""A planner's running counts, saved so that a successor need not earn them again.

Each batch carries the entries that have changed. No map depends on them.
"""

import math
from collections import Counter
from collections.abc import Callable, Iterable, Mapping
from typing import Any, TypeVar

import msgspec

K = TypeVar("K")
V = TypeVar("V")

WATCH_EVERY = 8  # batches

Changes = list[tuple[Any, Any]]  # a value of None removes its key


def count_down(counter: Counter[K], key: K) -> None:
    """Leave no entry at zero."""
    counter[key] -= 1
    if counter[key] <= 0:
        del counter[key]


class _Counter(Counter[K]):
    def __init__(self, saved: Mapping[K, int], most: float) -> None:
        dict.update(self, saved)
        self._most = most
        self._changed: set[K] = set()

    def __setitem__(self, key: K, value: int) -> None:
        if value <= self._most and value != self.get(key):
            self._changed.add(key)
        dict.__setitem__(self, key, value)

    def __delitem__(self, key: Any) -> None:
        super().__delitem__(key)
        self._changed.add(key)

    def changes(self) -> Changes:
        changed, self._changed = self._changed, set()
        return [(key, _packed(self.get(key))) for key in changed]


def _packed(value: int | None) -> int | bytes | None:
    """MessagePack has no room for a bit for each vantage."""
    return value.to_bytes(value.bit_length() // 8 + 1) if value and value >> 63 > 0 else value


class _Set(set[K]):
    """It may only grow."""

    def __init__(self, saved: Iterable[K]) -> None:
        super().__init__(saved)
        self._added: list[K] = []

    def add(self, item: K) -> None:
        if item not in self:
            super().add(item)
            self._added.append(item)

    def update(self, *others: Iterable[K]) -> None:
        for items in others:
            for item in items:
                self.add(item)

    def changes(self) -> Changes:
        added, self._added = self._added, []
        return [(item, True) for item in added]


class Tallies:
    """Each tally has a name, and starts as earlier owners left it. `key` is its keys' type."""

    def __init__(self) -> None:
        self._saved: dict[str, list[bytes]] = {}
        self._kept: dict[str, Callable[[], Changes]] = {}
        self._watched: dict[str, Callable[[], Changes]] = {}
        self._batches = 0

    def load(self, rows: Iterable[tuple[str, bytes]]) -> None:
        for name, changes in rows:
            self._saved.setdefault(name, []).append(changes)

    def counter(self, name: str, key: type[K], most: float = math.inf) -> Counter[K]:
        """Counting beyond `most` is not worth saving."""
        saved = self._restore(name, key, int | bytes)
        counts = {k: v if isinstance(v, int) else int.from_bytes(v) for k, v in saved.items()}
        counter = _Counter(counts, most)
        self._kept[name] = counter.changes
        return counter

    def set(self, name: str, key: type[K]) -> set[K]:
        items = _Set(self._restore(name, key, bool))
        self._kept[name] = items.changes
        return items

    def watch(
        self,
        name: str,
        key: type[K],
        value: type[V],
        read: Callable[[], dict[K, V]],
        *,
        closely: bool = False,
    ) -> dict[K, V]:
        """For a few values that change often, or lie in many objects. Return the saved ones.

        They are read for every few batches, or `closely` for each.
        """
        last = self._restore(name, key, value)

        def changes() -> Changes:
            nonlocal last
            before, last = last, read()
            return [(k, last.get(k)) for k in before | last if before.get(k) != last.get(k)]

        (self._kept if closely else self._watched)[name] = changes
        return last

    def take(self) -> list[tuple[str, bytes]]:
        self._batches += 1
        due = self._kept if self._batches % WATCH_EVERY else self._kept | self._watched
        changed = ((name, changes()) for name, changes in due.items())
        return [(name, msgspec.msgpack.encode(changes)) for name, changes in changed if changes]

    def _restore(self, name: str, key: Any, value: Any) -> dict[Any, Any]:
        decode = msgspec.msgpack.Decoder(list[tuple[key, value | None]]).decode
        entries: dict[Any, Any] = {}
        for changes in self._saved.pop(name, ()):
            entries.update(decode(changes))
        return {k: v for k, v in entries.items() if v is not None}
