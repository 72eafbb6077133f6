"""Keeps a vantage that does not deliver from holding up the monitor's other work."""

from collections import defaultdict
from collections.abc import Hashable
from dataclasses import dataclass, field
from typing import Any, NoReturn

from hopfleet.core.probes import Result
from hopfleet.core.tasks import Future
from hopfleet.planner.probing import Flow, Footprint, Prober

LOOK_S = 1.0
SLOW_S = 3.0  # that a probe may wait before its vantage is tested
LATE_LOOKS = 4  # at which others have delivered while that test is still out; a pause counts none

Pending = Future[Result | None]


@dataclass
class _Vantage:
    waiting: dict[Pending, tuple[float, Flow]] = field(default_factory=dict)  # oldest first
    test: Pending | None = None
    tested: Flow | None = None
    overtaken: int = 0


class Deliveries:
    """A prober on which a late vantage counts as away: its probes give None at once.

    A slow probe may only be queued at a tight router. So the test is a probe to the first hop.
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
        own, waiting = Pending(), self._vantages[flow.vantage].waiting
        if flow.vantage in self.late:
            self.tasks.resolve(own, None)
        else:
            waiting[own] = self._host.now, flow
            asked = self._host.probe(flow, hop_limit, footprint, like, wait_s)
            self.tasks.after(asked, self._deliver, waiting, own, asked)
        return own

    def _deliver(self, waiting: dict[Pending, object], own: Pending, asked: Pending) -> None:
        self._has_delivered |= asked.value is not None
        if waiting.pop(own, None):
            self.tasks.resolve(own, asked.value)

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
        asked_at, flow = next(iter(it.waiting.values()), (self._host.now, it.tested))
        it.test, it.overtaken = None, 0
        if flow and (vantage in self.late or asked_at < self._host.now - SLOW_S):
            it.tested = flow.again()
            it.test = self._host.probe(it.tested, 1, (), ("follow_up", "delivery"))
