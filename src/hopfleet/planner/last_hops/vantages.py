"""Which vantages can be believed, and when."""

import math
from collections import Counter
from collections.abc import Callable, Container, Iterable, Sequence
from dataclasses import dataclass, field, replace
from random import Random

from hopfleet.core.addresses import Address
from hopfleet.core.findings import Purpose
from hopfleet.core.probes import Result
from hopfleet.core.tasks import Task
from hopfleet.evidence import outages
from hopfleet.planner import constants
from hopfleet.planner.probing import Flow, Prober


@dataclass(slots=True)
class _Record:
    heard_at: float = -math.inf
    deaf_at: float = -math.inf  # when a check last failed
    check: Task[bool] | None = None
    nearest: tuple[int, Address] | None = None  # the hop and router that answered the last check
    answering: dict[int, Address] = field(default_factory=dict)  # all that have, by hop
    guesses: int = 0  # at another hop that answers
    flow: Flow | None = None  # for checks; one that draws no reply may end before any router
    strikes: int = 0
    is_slowed: bool = False


class Vantages:
    def __init__(self, prober: Prober, count: int, random: Random) -> None:
        self._prober, self._random = prober, random
        self._records = [_Record() for _ in range(count)]
        self._started = prober.now
        self.bad: set[int] = set()
        self.deaf: set[int] = set()  # to some kind of ending, so that their silences say less
        self.wavering: Counter[int] = Counter()  # blocks that each has left to a steadier one
        self.on_reply: Callable[[Flow, Result], None] = lambda *_: None
        self._slow, self._sorted_at = frozenset[int](), -math.inf

    @property
    def slow(self) -> frozenset[int]:
        """Those with a policer, which get only the work that no other can do. None, unless enough
        others are left for it. Until it was slowed, such a one was as good as cut off."""
        prober = self._prober
        if prober.now > self._sorted_at + constants.REPRICE_S:
            slow, self._sorted_at = frozenset(filter(prober.intake, prober.alive)), prober.now
            are_few = len(prober.alive) - len(slow) >= max(len(slow), constants.OPINIONS)
            self._slow = slow if are_few else frozenset()
            for record in (self._records[each] for each in self._slow):
                if not record.is_slowed:
                    record.is_slowed, record.deaf_at = True, prober.now
        return self._slow

    def swiftest(self, vantages: Sequence[int]) -> Sequence[int]:
        """Of those that would all do."""
        slow = self.slow
        return [each for each in vantages if each not in slow] or vantages if slow else vantages

    def hearing(self) -> list[int]:
        records = self._records
        return [n for n in self._prober.alive if records[n].heard_at >= records[n].deaf_at]

    def trusted(self) -> Sequence[int]:
        alive = self._prober.alive
        return [vantage for vantage in alive if vantage not in self.bad] if self.bad else alive

    def fit(self) -> Sequence[int]:
        """To find how a path ends."""
        trusted = self.trusted()
        return [each for each in trusted if each not in self.deaf] if self.deaf else trusted

    def is_outdone(self, vantage: int) -> bool:
        """Whether it is deaf, and some other is not."""
        return vantage in self.deaf and bool(self.fit())

    def pick(self, other_than: Container[int]) -> int | None:
        """A live vantage, and a deaf or bad one only if no other is left. The steadiest first."""
        for pool in self.fit(), self.trusted(), self._prober.alive:
            if others := self.swiftest([vantage for vantage in pool if vantage not in other_than]):
                if self.wavering:
                    least = min(self.wavering[each] for each in others) + 1
                    others = [each for each in others if self.wavering[each] <= least]
                return self._random.choice(others)
        return None

    def judge(self, vantage: int, *, saw_less: bool) -> None:
        record = self._records[vantage]
        record.strikes = record.strikes + 1 if saw_less else 0
        if record.strikes >= constants.STRIKES:
            self.bad.add(vantage)
        else:
            self.bad.discard(vantage)

    def heard(self, flow: Flow, reply: Result) -> None:
        record, now = self._records[flow.vantage], self._prober.now
        record.heard_at, record.flow = now, record.flow or flow
        self.on_reply(flow, reply)

    def heard_from(self, vantages: Iterable[int]) -> None:
        for vantage in vantages:
            self._records[vantage].heard_at = self._prober.now

    def is_hearing(self, vantage: int) -> bool:
        return self._prober.now - self._records[vantage].heard_at <= constants.FRESH_S

    def has_heard_since(self, vantage: int, since: float) -> bool:
        """Whether no check has failed."""
        return self._records[vantage].deaf_at < since

    async def was_hearing(self, flow: Flow, since: float) -> bool:
        """Whether a probe that has just met silence could have been answered. A vantage without
        other replies asks its nearest routers, once for all who want to know."""
        record = self._records[flow.vantage]
        if not self.is_hearing(flow.vantage):
            if record.check is None or record.check.done:
                record.check = self._prober.tasks.spawn(self._check(flow, record))
            await record.check
        return self.has_heard_since(flow.vantage, since)

    async def recovers(self, flow: Flow) -> bool:
        """Wait out an outage. A vantage that stays deaf, or always was, while others hear is not
        waited for."""
        prober, record = self._prober, self._records[flow.vantage]
        while not await self.was_hearing(flow, prober.now):
            latest = max(self._started, *(other.heard_at for other in self._records))
            if latest > record.deaf_at - constants.FRESH_S or flow.vantage not in prober.alive:
                return self.is_hearing(flow.vantage)
            if prober.now - latest > outages.OUTAGE_S:
                return False
            await prober.sleep(constants.REFILL_S)
        return True

    async def _check(self, flow: Flow, record: _Record) -> bool:
        prober, flow = self._prober, replace(record.flow or flow, results={}, rank=0)
        flow.purpose = Purpose.LINK  # its path may have been traced long ago
        first = self._hop_to_check(record)
        for hops in [first], range(1, 2 * constants.HOPS_AT_ONCE):
            nearest = record.nearest or (0, None)
            asked = [
                prober.probe(flow, hop, [(nearest[1], 1.0)] * (hop == nearest[0]), ("check", hop))
                for hop in hops
            ]
            for future in asked:
                if (result := await future) and result.responder:
                    record.nearest = result.hop_limit, result.responder
                    record.answering[result.hop_limit] = result.responder
                    record.heard_at = prober.now
                    return True
        record.deaf_at, record.flow = prober.now, None
        return False

    def _hop_to_check(self, record: _Record) -> int:
        """Not a busy router's, in whose queue all would wait."""
        prober, answering = self._prober, record.answering
        if not record.nearest:
            return 1
        hop, router = record.nearest
        free = sorted(each for each in answering if not prober.learned_rate(answering[each]))
        if 0 < len(free) < len(answering):  # its router is named, so that it takes no turns
            hop = min(free, key=lambda each: prober.heat(answering[each]))
            record.nearest = hop, answering[hop]
        elif prober.heat(router) > constants.SPARED_HEAT:
            if others := [each for each in free if each != hop]:
                return self._random.choice(others)
            record.guesses += 1  # not the same one each time, since it may be silent
            return max(answering) + 1 + (record.guesses - 1) % constants.HOPS_AT_ONCE
        return hop
