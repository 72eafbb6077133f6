"""Aliases by a shared fragment-id counter, after Speedtrap (IMC 2013).

Speedtrap sweeps all addresses at once. Here they arrive throughout a round, so each is compared
with the counters found before it: their last values pick candidates, and interleaved readings
confirm one.
"""

import heapq
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from random import Random

from hopfleet.aliases.counters import SLACK, Counter, Counters, Reading
from hopfleet.aliases.probing import Prober, Retries, induce_id, read_id
from hopfleet.core.addresses import Address
from hopfleet.core.findings import Signals
from hopfleet.core.tasks import Tasks

REREADS = 2  # of an address that has given an id before

# The chance that a match is a coincidence. The counters seen so far say little of it: two routers
# that started together, or count by a clock, stand side by side however empty the rest is.
MAX_DOUBT, LEAST_FIRST_DOUBT = 1e-8, 1e-2
# What is left of it after a further turn, for each id that passed between the two, and at most.
TURN_DOUBT = 0.005
MOST_TURN_DOUBT = 0.3
PUSHES, MOST_PUSHES = 3, 6  # ids drawn at once in a turn
TURNS_A_SIDE = 3
SLOW_GAP = 32  # a counter that moves more between two readings cannot be pushed noticeably
MOST_RESTS, LONGEST_REST_S = 5, 30.0  # of one test, while two counters run in step
SPOT_CHECKS, LEAST_PASSED = 16, 0.75  # of a predecessor's counters


@contextmanager
def _testing(counter: Counter, others: list[Counter]) -> Iterator[None]:
    pairs = [pair for other in others for pair in ((counter, other), (other, counter))]
    for one, other in pairs:
        one.root.tested.append(other)
    try:
        yield
    finally:
        for one, other in pairs:
            one.root.tested.remove(other)


class Speedtrap:
    def __init__(self, tasks: Tasks, prober: Prober) -> None:
        self._tasks, self._prober = tasks, prober
        self._table = Counters()
        self._counters: dict[Address, Counter] = {}
        self._retries = Retries()
        self._random = Random(0)
        self.records = self._table.records

    async def adopt(self, counters: list[Counter]) -> bool:
        """Take over a predecessor's counters, unless they are older than they seem. Those that
        would first show it are read again."""

        def urgency(counter: Counter) -> float:
            likely, _, most = counter.speed
            return likely / (SLACK + most * (self._prober.now - counter.last.at))

        async def is_fresh(counter: Counter) -> bool:
            _, reading = await self._reread(counter.address, counter.vantage)
            return reading is not None and reading.follows(counter.last, counter.speed.most)

        sample = heapq.nlargest(SPOT_CHECKS, counters, urgency)
        if sum(await self._tasks.gather(map(is_fresh, sample))) < LEAST_PASSED * len(sample):
            return False
        self._counters |= {counter.address: self._table.enter(counter) for counter in counters}
        return True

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
        candidates = self._table.candidates(counter, self.suspects(address, hints))
        lead = counter.last
        # The likeliest is nearly always right. The others are read together, to save time.
        for part in candidates[:1], candidates[1:]:
            wave = [other for other in part if counter.may_be(other)]
            with _testing(counter, wave):
                readings = await self._tasks.gather(self._read(other) for other in wave)
                for other, reading in zip(wave, readings, strict=True):
                    if await self._confirm(counter, lead, other, reading):
                        return other.address
        return None

    def suspects(self, address: Address, hints: Iterable[Address]) -> list[Counter]:
        """The counters of the hinted addresses that may be this one's, and are not known to be."""
        if (counter := self._counters.get(address)) is None:
            return []
        roots = dict.fromkeys(other.root for other in map(self._counters.get, hints) if other)
        return [other for other in roots if counter.may_be(other)]

    def rivals(self, address: Address) -> list[Counter]:
        return self._table.rivals(self._counters[address])

    async def compare(self, address: Address, suspect: Counter) -> bool:
        """Whether this proves that the suspect's address is an alias. The root is read, so that
        one address on the wrong router cannot pull that router into its own."""
        counter = self._counters[address].root
        # All of a hub's addresses are hinted to the same few, and Echoes have a budget too.
        if not counter.may_be(suspect) or suspect.root in (each.root for each in counter.tested):
            return False
        with _testing(counter, [suspect]):
            if (lead := await self._read(counter)) is None:
                return False
            return await self._confirm(counter, lead, suspect, await self._read(suspect))

    async def retest(self, address: Address, aliases: list[Address]) -> None:
        """Read the others between two readings of the one. That leaves no room for a second
        counter's ids, and the map's builder then parts them."""

        async def read(each: Address) -> None:
            if counter := self._counters.get(each):
                await self._read(counter)
            else:  # a predecessor has tied it
                await self._reread(each, None)

        for wave in [address], aliases, [address]:
            await self._tasks.gather(map(read, wave))

    async def _confirm(
        self, one: Counter, lead: Reading, other: Counter, reading: Reading | None
    ) -> bool:
        """`lead` came from the one, and then `reading` from the other. Go on by turns until the ids
        disagree or a coincidence is ruled out.

        Each turn draws more ids from the other than from the one, so that a counter which merely
        stands at the same value falls ever further behind. One that runs faster could keep up, so
        the two then change sides. Where a neighbour may hide in a gap too wide for that, both
        are asked at once, so that two counters would give the same id.

        Other tests can drive two routers' counters in step, at the pace of their equal budgets.
        Both then give the same ids. With a wide gap such a turn proves nothing, and the test waits
        for calm. With a narrow one it proves little, and the next draws a number of ids that
        another test cannot match but by chance.
        """
        speed = min(one.root.speed.most, other.root.speed.most)
        if reading is None or not reading.follows(lead, speed):
            return False
        gap = reading.since(lead)
        density = self._table.density(reading)
        doubt = min(1.0, max(gap * density, LEAST_FIRST_DOUBT))
        turn, rests, asks_both, is_shadowed = 1, 0, False, False
        while one.may_be(other):  # which ends once another test has joined them, too
            if doubt <= MAX_DOUBT and turn > TURNS_A_SIDE + 1:
                self._table.unite(one, other)
                return True
            pushes = min(PUSHES + gap // 2, MOST_PUSHES) if gap < SLOW_GAP else 1
            if is_shadowed:
                pushes = self._random.randint(1, MOST_PUSHES)
            asked = [other] * pushes + [one, other] * MOST_PUSHES * asks_both
            pushed = [push for push in await self._tasks.gather(map(self._read, asked)) if push]
            if not pushed or not all(push.follows(lead, speed) for push in pushed):
                return False
            last = await self._read(one)
            if last is None or not all(last.follows(push, speed) for push in pushed):
                return False
            gap = min(map(last.since, pushed))
            wider = max(gap, min(push.since(lead) for push in pushed))
            if may_hide := wider > max(MOST_PUSHES, LEAST_FIRST_DOUBT / density):
                gap = wider
            # If our own probes made the gap, more of them would only widen it.
            asks_both = may_hide and not self._are_ours(lead)
            twice = [self._table.givers(push.id, lead.asked) > 1 for push in pushed]
            if wider > MOST_PUSHES and not asks_both and any(twice):
                if rests == MOST_RESTS:
                    return False
                turn_s = last.answered - lead.asked
                await self._prober.sleep(min(turn_s * 2**rests, LONGEST_REST_S))
                if (last := await self._read(one)) is None:
                    return False
                lead, rests = last, rests + 1
                continue
            is_shadowed = all(twice)
            doubt *= MOST_TURN_DOUBT if is_shadowed else min(gap * TURN_DOUBT, MOST_TURN_DOUBT)
            lead = last
            if turn % TURNS_A_SIDE == 0:
                one, other, lead = other, one, min(pushed, key=last.since)
            turn += 1
        return False

    def _are_ours(self, lead: Reading) -> bool:
        """Whether our own probes drew the next few ids."""
        return all(self._table.givers(lead.id + n + 1, lead.asked) for n in range(MOST_PUSHES))

    async def _read(self, counter: Counter) -> Reading | None:
        counter.vantage, reading = await self._reread(counter.address, counter.vantage)
        if reading:
            self._table.record(counter, reading)
        return reading

    async def _reread(self, address: Address, vantage: int | None) -> tuple[int, Reading | None]:
        """A reply may be lost, the agent gone, or the path MTU forgotten."""
        if vantage is None:
            vantage, reading = await induce_id(self._prober, address)
        else:
            reading = await read_id(self._prober, address, vantage)
        for _ in range(REREADS):
            if reading is None:
                vantage, reading = await induce_id(self._prober, address)
        return vantage, reading
