"""Whether the wires that have lost their flows are those of one dead router."""

from collections.abc import Awaitable, Callable, Iterable, Sequence

from hopfleet.core.tasks import Task
from hopfleet.monitor.crossings import Crossings
from hopfleet.monitor.inspections import Inspections
from hopfleet.monitor.locating import Loss
from hopfleet.monitor.sentinels import Gate

MOST_ROUTERS = 4  # that are examined for one link
FIRST_WIRES = 4  # of one, that are checked ahead of the rest
PROVED = 2  # of those, whose silence must be


class Inquests:
    """`sweep` is `Links.sweep`."""

    def __init__(
        self,
        gate: Gate,
        crossings: Crossings,
        inspections: Inspections,
        sweep: Callable[[Iterable[int], float], Awaitable[list[Loss]]],
    ) -> None:
        self._gate, self._inspections, self._sweep = gate, inspections, sweep
        self._crossings = crossings
        self._running: dict[int, Task[list[Loss]]] = {}  # by router

    async def dead_router(self, losses: Sequence[Loss]) -> list[Loss]:
        """All the wires of one at the ends of these, those into it first."""
        first, baseline = losses[0], self._gate.baseline
        met = baseline.routers(it for each in first.courses for it in each.hops.values())
        routers = [it for loss in losses for it in reversed(loss.routers) if it not in met]
        for router in [*dict.fromkeys(routers)][:MOST_ROUTERS]:
            if router not in self._running or self._running[router].done:
                self._running[router] = self._gate.prober.tasks.spawn(self._examine(router, first))
            if found := await self._running[router]:
                return found
        return []

    async def _examine(self, router: int, loss: Loss) -> list[Loss]:
        """It takes two neighbours that live. Behind one link that failed, all look dead."""
        wires, baseline, since = loss.wires, self._gate.baseline, loss.first_seen
        into, out = ([*filter(wires.flow_hops, some)] for some in wires.at(router))
        # One address that is a link's own would go with that link.
        addresses = self._inspections.addresses_of(baseline.address(router))
        if not into or len(into) == len(addresses) == 1:
            return []
        for some in into[:FIRST_WIRES], into:
            if len(ways_in := await self._sweep(some, since)) < len(some):
                return []
        # An exit's far address may answer for other links too, and so pass for crossed.
        exits = await self._sweep(out, since)
        neighbours = {*baseline.identity[[it.near for it in ways_in]].tolist()}
        neighbours.update(baseline.identity[wires.far[out]].tolist())
        living = [each for each in neighbours if self._gate.heard_at[each] > since]
        is_cut = len({each.routers[0] for each in ways_in if each.is_the_end}) > 1
        sites = [it.site for it in ways_in], [it.site for it in exits]
        if len(living) < 2 or not await self._inspections.is_dead(*sites, is_cut):
            return []
        # A lossy link before it takes the flows of all its wires.
        shown = (self._crossings.is_shown_unused(it.wire, it.courses) for it in ways_in[:PROVED])
        if not all(await self._gate.prober.tasks.gather(shown)):
            return []
        return sorted(ways_in, key=lambda it: it is not loss) + exits
