"""Aliases by a shared fragment-id counter, after Speedtrap (IMC 2013).

Speedtrap sweeps all addresses at once. Here they arrive throughout a round, so each is compared
with the counters found before it: their last values pick candidates, and interleaved readings
confirm one.
"""

from collections.abc import Iterable

from hopfleet.aliases.counters import Counter, Counters, Reading
from hopfleet.aliases.probing import Prober, Retries, induce_id, read_id
from hopfleet.aliases.signals import Signals
from hopfleet.core.addresses import Address
from hopfleet.core.tasks import Tasks

MAX_CANDIDATES = 8
REREADS = 2  # of an address that has given an id before

MAX_DOUBT = 2e-4  # the chance that an unrelated counter would have read the same
# What is left of it after a further turn, for each id that passed between the two, and at most.
TURN_DOUBT = 0.02
MOST_TURN_DOUBT = 0.4
# Ids drawn at once from a slow counter, which leaves an unrelated one at the same value behind.
PUSH = 3
SLOW_GAP = 32


class Speedtrap:
    def __init__(self, tasks: Tasks, prober: Prober) -> None:
        self._tasks, self._prober = tasks, prober
        self._table = Counters()
        self._counters: dict[Address, Counter] = {}
        self._retries = Retries()

    async def classify(self, address: Address) -> Signals:
        vantage, first = await induce_id(self._prober, address)
        if first is None and self._retries.allow():
            vantage, first = await induce_id(self._prober, address)
            self._retries.record(first is not None)
        if first is None:
            return Signals(0)
        vantage, second = await self._reread(address, vantage)
        if second is None:
            return Signals(0)
        if not second.follows(first):
            return Signals.RANDOM_IDS
        self._counters[address] = self._table.add(address, vantage, first, second)
        return Signals.COUNTER

    async def find_alias(self, address: Address, hints: Iterable[Address]) -> Address | None:
        """Call as soon as `classify` finds a counter, or two addresses may miss each other."""
        counter = self._counters[address]
        hinted = (self._counters[hint] for hint in hints if hint in self._counters)
        candidates = self._table.candidates(counter, hinted, MAX_CANDIDATES)
        lead = counter.last
        # The likeliest is nearly always right. The others are read together, to save time.
        for wave in candidates[:1], candidates[1:]:
            readings = await self._tasks.gather(self._read(other) for other in wave)
            for other, reading in zip(wave, readings, strict=True):
                if await self._confirm(counter, lead, other, reading):
                    counter.matched = True
                    return other.address
        counter.matched = True
        return None

    def apart(self, a: Address, b: Address) -> bool:
        """Whether both have counters, not yet known to be one, that stand close enough to be."""
        if a not in self._counters or b not in self._counters:
            return False
        one, other = self._counters[a].root, self._counters[b].root
        earlier, later = sorted((one, other), key=lambda counter: counter.last.at)
        return one is not other and later.last.follows(earlier.last, earlier.speeds()[2])

    async def compare(self, a: Address, b: Address) -> bool:
        """Test two addresses that are `apart`."""
        one, other = self._counters[a], self._counters[b]
        lead = await self._read(one)
        return lead is not None and await self._confirm(one, lead, other, await self._read(other))

    async def _confirm(
        self, leader: Counter, lead: Reading, follower: Counter, reading: Reading | None
    ) -> bool:
        """Read the two by turns, until a coincidence is ruled out or the ids go backward."""
        speed = min(leader.root.speeds()[2], follower.root.speeds()[2])
        if reading is None or not reading.follows(lead, speed):
            return False
        gap = reading.since(lead)
        doubt = min(1.0, gap * self._table.density(reading))
        while doubt > MAX_DOUBT:
            leader, follower = follower, leader
            leads = [reading]
            if gap < SLOW_GAP:
                pushed = await self._tasks.gather(self._read(leader) for _ in range(PUSH))
                leads += filter(None, pushed)
            reading = await self._read(follower)
            if reading is None or not all(reading.follows(lead, speed) for lead in leads):
                return False
            gap = min(reading.since(lead) for lead in leads)
            doubt *= min(gap * TURN_DOUBT, MOST_TURN_DOUBT)
        self._table.unite(leader, follower)
        return True

    async def _read(self, counter: Counter) -> Reading | None:
        counter.vantage, reading = await self._reread(counter.address, counter.vantage)
        if reading:
            self._table.record(counter, reading)
        return reading

    async def _reread(self, address: Address, vantage: int) -> tuple[int, Reading | None]:
        """A reply may be lost, the agent gone, or the path MTU forgotten."""
        reading = await read_id(self._prober, address, vantage)
        for _ in range(REREADS):
            if reading is None:
                vantage, reading = await induce_id(self._prober, address)
        return vantage, reading
