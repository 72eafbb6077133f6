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
    answering: set[int] = field(default_factory=set)  # the hops that have answered any check
    guesses: int = 0  # at another hop that answers
    flow: Flow | None = None  # for checks; one that draws no reply may end before any router
    strikes: int = 0


class Vantages:
    def __init__(self, prober: Prober, count: int, random: Random) -> None:
        self._prober, self._random = prober, random
        self._records = [_Record() for _ in range(count)]
        self._started = prober.now
        self.bad: set[int] = set()
        self.deaf: set[int] = set()  # to some kind of ending, so that their silences say less
        self.wavering: Counter[int] = Counter()  # blocks that each has left to a steadier one
        self.on_reply: Callable[[Flow, Result], None] = lambda *_: None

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
            if others := [vantage for vantage in pool if vantage not in other_than]:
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
        first = record.nearest[0] if record.nearest else 1
        if record.nearest and prober.heat(record.nearest[1]) > constants.SPARED_HEAT:
            # All would wait in its queue.
            others = sorted(hop for hop in record.answering if hop != first)
            if others:
                first = self._random.choice(others)
            else:  # not the same one each time, since it may be silent
                first += 1 + record.guesses % constants.HOPS_AT_ONCE
                record.guesses += 1
        for hops in [first], range(1, 2 * constants.HOPS_AT_ONCE):
            nearest = record.nearest or (0, None)
            asked = [
                prober.probe(flow, hop, [(nearest[1], 1.0)] * (hop == nearest[0]), ("check", hop))
                for hop in hops
            ]
            for future in asked:
                if (result := await future) and result.responder:
                    record.nearest = result.hop_limit, result.responder
                    record.answering.add(result.hop_limit)
                    record.heard_at = prober.now
                    return True
        record.deaf_at, record.flow = prober.now, None
        return False
