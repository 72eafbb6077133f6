"""Blocks that a shard has not begun, which go to any other that runs out of its own.

Each shard saves its whole `Offer` whenever that changes, and the others read it once it is saved.
So a block has one owner across any crash: whom the last saved offer names.
"""

from collections import deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import NamedTuple

from hopfleet.core.job import Job
from hopfleet.planner.blocks import blocks_of
from hopfleet.planner.probing import Prober, Row

LOOK_S = 1.0
PART = 4  # of what is left, goes in one handover; a block moves only once


class Offer(NamedTuple):
    """A row of `backlogs`. The lists only grow, and `spare` only falls."""

    shard: int
    spare: int  # blocks that it would hand over
    given: list[int]  # each one's first prefix
    takers: list[int]  # of each of those
    served: list[int]  # shards, once for each handover
    asked: list[int]  # shards, once for each request

    @property
    def age(self) -> tuple[int, int, int]:
        return len(self.served), len(self.asked), -self.spare


class Backlog:
    """Of one shard's `blocks`. Those with a `pinned` prefix stay, and `on_given` hears of each
    one that goes."""

    def __init__(
        self,
        prober: Prober,
        job: Job,
        shard: int,
        blocks: list[list[int]],
        pinned: set[int],
        saved: Sequence[Row],
        on_given: Callable[[list[int]], None],
    ) -> None:
        self._prober, self._job, self._on_given = prober, job, on_given
        first = Offer(shard, len(blocks), [], [], [], [])
        self._own = Offer(*saved[-1]) if saved else first
        self._is_known = bool(saved)
        self._others: dict[int, Offer] = {}
        self._taken: set[int] = set()
        self._waiting, given = deque[list[int]](), set(self._own.given)
        for block in blocks:
            (on_given if block[0] in given else self._waiting.append)(block)
        spare = (block for block in self._waiting if pinned.isdisjoint(block))
        self._spare = deque(spare, self._own.spare)

    def __len__(self) -> int:
        return len(self._waiting)

    def __iter__(self) -> Iterator[list[int]]:
        return iter(self._waiting)

    def popleft(self) -> list[int]:
        """The next one to begin."""
        block = self._waiting.popleft()
        if self._spare and self._spare[0] is block:
            self._spare.popleft()
        return block

    async def offer(self) -> None:
        """Until none is left. A shard that begins all at once says nothing."""
        while True:
            await self._prober.sleep(LOOK_S)
            if self._spare or self._is_known:
                self._save()
            if not self._spare:
                return

    def follow(self, rows: Iterable[Row]) -> None:
        shard = self._own.shard
        for other in (Offer(*row) for row in rows if row[0] != shard):
            if other.age >= self._others.get(other.shard, other).age:
                self._others[other.shard] = other
            if self._spare and other.asked.count(shard) > self._own.served.count(other.shard):
                self._hand_over(other.shard)

    async def take(self) -> list[list[int]]:
        """Further blocks, from whoever has most. None once nobody has any to spare."""
        while True:
            while not all(map(self._has_answered, set(self._own.asked))):
                await self._prober.sleep(LOOK_S)
            if blocks := [block for giver in set(self._own.asked) for block in self._new(giver)]:
                return blocks
            busiest = max(self._others.values(), key=lambda each: each.spare, default=None)
            if not (busiest and busiest.spare and len(self._job.targets)):
                return []
            self._own.asked.append(busiest.shard)
            self._save()

    def _has_answered(self, giver: int) -> bool:
        if not (offer := self._others.get(giver)):
            return False
        requests = self._own.asked.count(giver)
        return not offer.spare or offer.served.count(self._own.shard) >= requests

    def _new(self, giver: int) -> list[list[int]]:
        offer = self._others[giver]
        gifts = zip(offer.given, offer.takers, strict=True)
        new = {first for first, taker in gifts if taker == self._own.shard} - self._taken
        self._taken |= new
        return [k.tolist() for k in (blocks_of(self._job, giver) if new else ()) if k[0] in new]

    def _hand_over(self, taker: int) -> None:
        for _ in range(len(self._spare) // PART or 1):
            self._waiting.remove(block := self._spare.pop())
            self._own.given.append(block[0])
            self._own.takers.append(taker)
            self._on_given(block)
        self._own.served.append(taker)
        self._save()

    def _save(self) -> None:
        self._own, self._is_known = self._own._replace(spare=len(self._spare)), True
        self._prober.note("backlogs", *self._own[:2], *map(list, self._own[2:]))
