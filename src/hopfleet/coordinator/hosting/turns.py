"""Keeps long calls from holding up all others."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import TypeVar

LONG_S = 0.02
REST = 0.5  # of a long call's time

T = TypeVar("T")


class Turns:
    """A new keeper gets every shard's whole Report at once, which is seconds of work in all. So a
    rest follows each long one, in which Bookings are answered."""

    def __init__(self) -> None:
        self._clock = asyncio.get_running_loop().time
        self._queue, self._rests_until = asyncio.Lock(), 0.0

    def take(self, work: Callable[[], T]) -> T | Awaitable[T]:
        if self._queue.locked() or self._clock() < self._rests_until:
            return self._wait(work)
        return self._run(work)

    async def _wait(self, work: Callable[[], T]) -> T:
        async with self._queue:
            await asyncio.sleep(self._rests_until - self._clock())
            return self._run(work)

    def _run(self, work: Callable[[], T]) -> T:
        began, outcome = self._clock(), work()
        if (took_s := self._clock() - began) > LONG_S:
            self._rests_until = self._clock() + REST * took_s
        return outcome
