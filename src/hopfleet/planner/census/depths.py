"""Whether a vantage's probes still get as far as a hop that was silent."""

import math
from collections.abc import Awaitable, Callable, Iterator
from itertools import islice
from typing import NamedTuple

from hopfleet.core.addresses import Address
from hopfleet.core.probes import Outcome, Result
from hopfleet.core.tasks import Task
from hopfleet.planner import constants
from hopfleet.planner.probing import Flow, Prober


class _Mark(NamedTuple):
    """A probe that a router has answered. Its flow is not kept, as that holds all its results."""

    prefix: int
    router: Address
    reply: Result


def depth_of(flow: Flow, hop: int) -> int:
    """How far probes must get for a silence at that hop to count. Well past a path's end, it is
    enough that they would have passed one silent router."""
    results = flow.results
    met = (at for at, each in results.items() if each.outcome is Outcome.TIME_EXCEEDED)
    top = max((at for at in met if at < hop), default=0)
    return min(hop, top + constants.SHORT_LOOK) if top and top + 1 in results else hop


class Depths:
    """Of one vantage. `moody` routers miss probes for no outage, and all vantages share them."""

    def __init__(self, prober: Prober, vantage: int, moody: set[Address]) -> None:
        self._prober, self._vantage, self._moody = prober, vantage, moody
        self._heard_at: dict[int, float] = {}  # by hop
        self._marks: dict[int, dict[int, _Mark]] = {}  # by hop, in a few slots for all prefixes
        self._checks: dict[int, Task[None]] = {}
        self._verdict: Task[None] | None = None  # on the latest check that took long
        self.back_at = -math.inf  # when the last outage ended

    def hear(self, hop: int) -> None:
        self._heard_at[hop] = self._prober.now

    def keep(self, prefix: int, reply: Result) -> None:
        """Take a Time Exceeded to ask for again."""
        if reply.responder:
            slots = self._marks.setdefault(reply.hop_limit, {})
            slots[prefix % constants.FAR_CHECKS] = _Mark(prefix, reply.responder, reply)

    def heard_at(self, hop: int) -> float:
        """When a reply last came from at least so far."""
        return max((at for far, at in self._heard_at.items() if far >= hop), default=-math.inf)

    async def wait_out(
        self, hops: range, fresh_s: float, hears_nearer: Callable[[], Awaitable[bool]]
    ) -> None:
        """Until a reply comes from the furthest of these hops that has a router to ask, or from
        beyond. An outage that `hears_nearer` finds is left to the caller."""
        if hops and self._verdict:
            await self._verdict
        lately = self._prober.now - fresh_s
        for hop in reversed(hops):
            if self.heard_at(hop) >= lately:
                return
            if any(self._marks_from(hop)):
                if hop not in self._checks or self._checks[hop].done:
                    self._checks[hop] = self._prober.tasks.spawn(self._check(hop, hears_nearer))
                return await self._checks[hop]

    def _marks_from(self, hop: int) -> Iterator[_Mark]:
        """The nearest first."""
        for far in sorted(far for far in self._marks if far >= hop):
            yield from (k for k in self._marks[far].values() if k.router not in self._moody)

    def _is_scarce(self, router: Address) -> bool:
        prober = self._prober
        is_long = prober.load_s(router) > constants.AFFORDED_S
        is_hot = is_long and prober.heat(router) > constants.SAMPLED_HEAT
        return is_hot or bool(prober.learned_rate(router))

    async def _check(self, hop: int, hears_nearer: Callable[[], Awaitable[bool]]) -> None:
        prober, began = self._prober, self._prober.now
        spare = (mark for mark in self._marks_from(hop) if not self._is_scarce(mark.router))
        marks = list(islice(spare, constants.FAR_CHECKS))
        marks = marks or list(islice(self._marks_from(hop), constants.FAR_CHECKS))
        marks.sort(key=lambda mark: prober.heat(mark.router))
        for asked in marks[:1], marks:
            if not await self._ask(asked) or self.heard_at(hop) >= began:
                return
        while self.heard_at(hop) < began:
            if not await hears_nearer():
                return
            if prober.now - began > constants.OUTAGE_S:
                self._marks.clear()  # what has lasted so long may be the network's new shape
                return
            await prober.sleep(constants.REFILL_S)
            if self.heard_at(hop) < began and not await self._ask(marks):
                return
        self._verdict = prober.tasks.spawn(self._judge(marks))
        await self._verdict

    async def _judge(self, marks: list[_Mark]) -> None:
        """After an outage they answer again. Behind a per-packet balancer or a tight limit they
        go on missing probes, and to void silences for that would use up every trace's tries."""
        back_at = self._prober.now
        answers = [each for _ in range(constants.FEW_TRIES) for each in await self._ask(marks)]
        missed = [mark.router for mark, result in answers if not result.responder]
        self._moody.update(missed)
        if constants.FEW_TRIES * len(missed) <= len(answers):
            self.back_at = max(self.back_at, back_at)

    async def _ask(self, marks: list[_Mark]) -> list[tuple[_Mark, Result]]:
        """The results of those that could be sent."""
        asked, answers = [], []
        for prefix, router, reply in marks:
            flow = Flow(self._vantage, reply.method, reply.target, reply.flow, prefix)
            wait_s = constants.LATE_REPLY_S * (reply.rtt_ms > 1000 * constants.FRESH_S)
            like = "check", "depth"
            asked.append(self._prober.probe(flow, reply.hop_limit, [(router, 1.0)], like, wait_s))
        for mark, future in zip(marks, asked, strict=True):
            if result := await future:
                answers.append((mark, result))
                if result.responder:
                    self.hear(result.hop_limit)
        return answers
