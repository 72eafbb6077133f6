"""A timing wheel. A heap of every unanswered probe misses the cache at each of its levels."""

import heapq
from collections.abc import Iterator
from itertools import chain
from typing import Generic, TypeVar

STEPS_PER_S = 100

T = TypeVar("T")


class Agenda(Generic[T]):
    """Items come due up to a step late, and never early."""

    def __init__(self) -> None:
        self._items: dict[int, list[T]] = {}
        self._steps: list[int] = []  # a heap of its keys

    def __iter__(self) -> Iterator[T]:
        return chain.from_iterable(self._items.values())

    def add(self, time: float, item: T) -> None:
        if (items := self._items.get(step := int(time * STEPS_PER_S) + 1)) is None:
            items = self._items[step] = []
            heapq.heappush(self._steps, step)
        items.append(item)

    def take_due(self, now: float) -> list[T]:
        due: list[T] = []
        while self._steps and self._steps[0] <= now * STEPS_PER_S:
            due += self._items.pop(heapq.heappop(self._steps))
        return due
