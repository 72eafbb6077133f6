"""Keeps a vantage that does not deliver from holding up the monitor's other work."""

from collections import defaultdict
from collections.abc import Hashable
from dataclasses import dataclass, field
from typing import Any, NoReturn

from hopfleet.core.probes import Outcome, Result
from hopfleet.core.tasks import Future
from hopfleet.planner.probing import Flow, Footprint, Prober

LOOK_S = 1.0
SLOW_S = 3.0  # that a probe may wait before its vantage is tested
LATE_LOOKS = 4  # at which others have delivered while that test is still out; a pause counts none

Pending = Future[Result | None]


@dataclass
class _Vantage:
    waiting: dict[Pending, float] = field(default_factory=dict)  # since when, oldest first
    test: Pending | None = None
    quick: tuple[Flow, int, Footprint] | None = None
    overtaken: int = 0


class Deliveries:
    """A prober on which a late vantage counts as away: its probes give None at once.

    A slow probe may only be queued at a tight router. So the test repeats one that was quick.
    """

    def __init__(self, host: Prober) -> None:
        self._host, self.tasks = host, host.tasks
        self._vantages = defaultdict[int, _Vantage](_Vantage)
        self._has_delivered = False  # any vantage, since the last look
        self.late: set[int] = set()
        self.tasks.spawn(self._run())

    def __getattr__(self, name: str) -> Any:
        return getattr(self._host, name)

    @property
    def alive(self) -> list[int]:
        return [each for each in self._host.alive if each not in self.late]

    def probe(
        self, flow: Flow, hop_limit: int, footprint: Footprint, like: Hashable, wait_s: float = 0.0
    ) -> Pending:
        own, it = Pending(), self._vantages[flow.vantage]
        if flow.vantage in self.late:
            self.tasks.resolve(own, None)
        else:
            it.waiting[own], it.quick = self._host.now, it.quick or (flow, 1, ())
            asked = self._host.probe(flow, hop_limit, footprint, like, wait_s)
            self.tasks.after(asked, self._deliver, it, flow, own, asked)
        return own

    def _deliver(self, it: _Vantage, flow: Flow, own: Pending, asked: Pending) -> None:
        result = asked.value
        self._has_delivered |= result is not None
        if (asked_at := it.waiting.pop(own, None)) is None:
            return
        self.tasks.resolve(own, result)
        if result and result.outcome is Outcome.TIME_EXCEEDED and result.time < asked_at + LOOK_S:
            it.quick = flow, result.hop_limit, [(result.responder, 1.0)]

    async def _run(self) -> NoReturn:
        while True:
            await self._host.sleep(LOOK_S)
            for vantage, it in self._vantages.items():
                self._judge(vantage, it)
            self._has_delivered = False

    def _judge(self, vantage: int, it: _Vantage) -> None:
        if it.test and not it.test.done:
            it.overtaken += self._has_delivered
            if it.overtaken == LATE_LOOKS:
                self.late.add(vantage)
                for own in it.waiting:
                    self.tasks.resolve(own, None)
                it.waiting.clear()
            return
        if it.overtaken < LATE_LOOKS:
            self.late.discard(vantage)
        it.test, it.overtaken, slow_at = None, 0, self._host.now - SLOW_S
        is_slow = next(iter(it.waiting.values()), slow_at) < slow_at
        if it.quick and (is_slow or vantage in self.late):
            flow, hop, footprint = it.quick
            it.test = self._host.probe(flow.again(), hop, footprint, ("follow_up", "delivery"))
