"""Confirmed aliases, found by probing each address once, the hottest first."""

import heapq
from collections import deque
from collections.abc import Callable, Iterator, Mapping
from typing import TypeAlias

from hopfleet.aliases.counters import Counter, SavedCounter
from hopfleet.aliases.probing import Prober, Retries, error_source
from hopfleet.aliases.speedtrap import Speedtrap
from hopfleet.core.addresses import Address, is_identity
from hopfleet.core.findings import Signals
from hopfleet.core.tasks import Task, Tasks

__all__ = ["Prober", "Resolver"]

Emit: TypeAlias = Callable[[Address, int, Address | None], None]

MAX_WORKERS = 4096  # each takes a few seconds over an address
MAX_HINTS = 16  # for each address
MAX_SUSPECTS = 3  # tested after each hint
RETEST_S = 120.0  # after a tie; whatever kept two counters in step has then passed


class Resolver:
    """`emit` is given the rows of the `aliases` findings. An alias may be an address that no
    trace has seen: the common source of several that were."""

    def __init__(self, tasks: Tasks, prober: Prober, emit: Emit) -> None:
        self._tasks, self._prober, self._emit = tasks, prober, emit
        self._speedtrap = Speedtrap(tasks, prober)
        self._retries = Retries()
        self._workers = 0
        self._waiting: dict[Address, float] = {}  # and its heat
        self._queue: list[tuple[float, Address]] = []  # a heap, with stale entries
        self._begun: set[Address] = set()
        self._done: set[Address] = set()
        self._unread: dict[Address, None] = {}  # restored: an address of each counter
        self._adoption: Task[None] | None = None
        self._hints: dict[Address, list[Address]] = {}
        self._hinted: dict[Address, None] = {}  # done, but a hint may have led somewhere new
        self._ties: deque[tuple[float, Address, Address]] = deque()  # by counters, and since when
        self._retests: dict[Address, list[Address]] = {}  # of those that are due

    def add(self, address: Address, heat: float) -> None:
        """An address has been seen, or has grown hotter."""
        if address in self._begun or not is_identity(address):
            return
        known = self._waiting.get(address)
        if known is None or heat > 2 * known:
            self._waiting[address] = heat
            heapq.heappush(self._queue, (-heat, address))
            self._hire()

    def restore(self, address: Address, signals: int, alias: Address | None) -> None:
        """A row that a predecessor saved in this round. Counters not `recall`ed are read again."""
        if signals & Signals.COUNTER and address not in self._begun:
            self._unread[address] = None
            self._hire()
        if alias is not None and not signals & Signals.COMMON_SOURCE:
            self._unread.pop(address, None)  # the alias stands for it
            self._ties.append((self._prober.now, address, alias))
        self._waiting.pop(address, None)
        self._begun.add(address)
        self._done.add(address)

    def records(self) -> dict[Address, SavedCounter]:
        return self._speedtrap.records()

    def recall(self, records: Mapping[Address, SavedCounter], shift_s: float) -> None:
        """A predecessor's `records`, after its rows. Our clock is taken to be `shift_s` ahead."""
        if counters := [r.counter(a, shift_s) for a, r in records.items() if a in self._unread]:
            self._adoption = self._tasks.spawn(self._adopt(counters))

    async def _adopt(self, counters: list[Counter]) -> None:
        if await self._speedtrap.adopt(counters):
            for counter in counters:
                del self._unread[counter.address]

    def hint(self, a: Address, b: Address) -> None:
        """Two addresses may be aliases. This helps where many counters stand at similar values."""
        if a == b or b in self._hints.get(a, ()):
            return
        for one, other in (a, b), (b, a):
            hints = self._hints.setdefault(one, [])
            hints.append(other)
            del hints[:-MAX_HINTS]
        self._follow_later(a)

    def retest(self, *, is_closing: bool) -> None:
        """Test the ties again that are old enough, or all once the round has nothing else left."""
        is_last = is_closing and self.idle
        while self._ties and (is_last or self._ties[0][0] + RETEST_S <= self._prober.now):
            _, address, alias = self._ties.popleft()
            self._retests.setdefault(alias, []).append(address)
            self._hire()

    @property
    def idle(self) -> bool:
        return not self._workers

    @property
    def is_finished(self) -> bool:
        return self.idle and not self._ties

    def _tie(self, address: Address, signals: int, alias: Address) -> None:
        self._emit(address, signals, alias)
        self._ties.append((self._prober.now, address, alias))

    def _leads(self, address: Address) -> Iterator[Address]:
        """Hints, and theirs in turn, since an identity's addresses are all hinted to one."""
        for hint in self._hints.get(address, ()):
            yield hint
            yield from self._hints[hint]

    def _follow_later(self, address: Address) -> None:
        if address in self._done and self._speedtrap.suspects(address, self._leads(address)):
            self._hinted[address] = None
            self._hire()

    def _hire(self) -> None:
        if self._workers < MAX_WORKERS:
            self._workers += 1
            self._tasks.spawn(self._work())

    async def _work(self) -> None:
        if self._adoption:
            await self._adoption
        while self._unread or self._queue or self._hinted or self._retests:
            if self._unread:
                address, _ = self._unread.popitem()
                _, alias = await self._by_counter(address)
                if alias is not None:
                    self._tie(address, Signals.COUNTER, alias)
            elif self._queue:
                _, address = heapq.heappop(self._queue)
                if self._waiting.pop(address, None) is not None:
                    await self._resolve(address)
            elif self._hinted:
                await self._follow_hints(self._hinted.popitem()[0])
            else:
                await self._speedtrap.retest(*self._retests.popitem())
        self._workers -= 1

    async def _resolve(self, address: Address) -> None:
        self._begun.add(address)
        by_source = self._tasks.spawn(self._source(address))
        signals, alias = await self._by_counter(address)
        source = await by_source
        if source == address:
            signals |= Signals.OWN_SOURCE
        common = source not in (None, address)
        if common:
            self._emit(address, signals | Signals.COMMON_SOURCE, source)
        if alias is not None:
            self._tie(address, signals, alias)
        elif not common:
            self._emit(address, signals, None)
        self._done.add(address)
        self._follow_later(address)
        if alias is not None:
            await self._meet_rivals(address)

    async def _follow_hints(self, address: Address) -> None:
        for suspect in self._speedtrap.suspects(address, self._leads(address))[:MAX_SUSPECTS]:
            if await self._speedtrap.compare(address, suspect):
                self._tie(address, Signals.COUNTER, suspect.address)
        await self._meet_rivals(address)

    async def _meet_rivals(self, address: Address) -> None:
        while rivals := self._speedtrap.rivals(address):
            for rival in rivals[:MAX_SUSPECTS]:
                if await self._speedtrap.compare(address, rival):
                    self._tie(address, Signals.COUNTER, rival.address)

    async def _source(self, address: Address) -> Address | None:
        source = await error_source(self._prober, address)
        if source is None and self._retries.allow():
            source = await error_source(self._prober, address)
            self._retries.record(source is not None)
        return source

    async def _by_counter(self, address: Address) -> tuple[Signals, Address | None]:
        signals = await self._speedtrap.classify(address)
        if signals != Signals.COUNTER:
            return signals, None
        return signals, await self._speedtrap.find_alias(address, self._leads(address))
