"""The pace at which the flows of changed origins are traced again."""

from collections.abc import Callable, Iterable

from hopfleet.monitor.asking import Asker
from hopfleet.monitor.baseline import FlowHop
from hopfleet.monitor.courses import Course
from hopfleet.monitor.sentinels import Gate

LOOK_S, LOOKS_PER_S = 15.0, 3  # for one origin, and at most for all
TRACED = 4  # in one look


class Looks:
    """For one origin, of `count()` that are followed alike."""

    def __init__(self, gate: Gate, asker: Asker, count: Callable[[], int]) -> None:
        self._prober, self._asker, self._count = gate.prober, asker, count
        self._part = gate.random.random()  # so that a new monitor's do not come together
        self._traced_at: dict[FlowHop, float] = {}

    async def wait(self) -> None:
        await self._prober.sleep(self._part * max(LOOK_S, self._count() / LOOKS_PER_S))
        self._part = 1.0

    async def at(self, *groups: Iterable[FlowHop]) -> list[Course]:
        """Trace those of each group that have waited longest."""
        due = []
        for group in groups:
            flow_hops = sorted(
                self._asker.present(group), key=lambda it: self._traced_at.get(it, 0)
            )
            due += flow_hops[: TRACED // len(groups)]
        self._traced_at |= dict.fromkeys(due, self._prober.now)
        return await self._asker.traces(due)
