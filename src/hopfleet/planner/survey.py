"""The default plan: each prefix's last hop, then a tree for each distinct way of getting there."""

import math
from collections.abc import Callable
from itertools import islice

from hopfleet.core.tasks import Group
from hopfleet.planner.blocks import Block, Prefixes
from hopfleet.planner.census import Census
from hopfleet.planner.forest import Forest
from hopfleet.planner.heritage import Heritage
from hopfleet.planner.memory import Memory
from hopfleet.planner.sites import Sites
from hopfleet.planner.tracer import Tracer

# More blocks are begun only while the fleet has room.
MOST_IN_FLIGHT = 40_000
MOST_BACKLOG = 100
BEGIN_EVERY_S, MOST_BEGUN_AT_ONCE = 0.05, 20
# Once this share of the trees is grown, the rest get a little longer to refine themselves.
NEARLY_GROWN, OVERTIME, LEAST_OVERTIME_S = 0.97, 0.02, 3.0
# Searches then go on while as long again would add this share to the links.
LEAST_YIELD, DRY_WINDOW, LEAST_DRY_WINDOW_S = 0.006, 0.04, 5.0
MOSTLY_GROWN = 0.6
# Times as large a share of the prefixes may be left as of the trees.
MOST_UNSORTED, MOST_UNENDED = 2, 0.02
GATHERING_S = 0.2  # for the other agents, once one is there


class Survey:
    def __init__(self, tracer: Tracer, blocks: list[Prefixes], memory: Memory | None) -> None:
        self._tracer = tracer
        self._memory = memory
        self.group = Group(tracer.tasks)
        asn = tracer.job.targets.asn
        self.blocks = [Block(b, 2 * rank, bool(asn[b[0]])) for rank, b in enumerate(blocks)]
        self._heritage = Heritage(tracer, self.group, memory) if memory else None
        self.forest = Forest(tracer, self.group, self._heritage)
        self.sites = Sites(tracer, self.group, self.forest)
        self.ended = self.sites.ended
        self.began = tracer.prober.now  # a successor counts its predecessors' time too

    @property
    def trees_begun(self) -> int:
        return len(self.forest.trees)

    @property
    def trees_done(self) -> int:
        return self.forest.grown

    async def run(self) -> None:
        tracer, prober = self._tracer, self._tracer.prober
        await tracer.identified
        await tracer.any_vantage()
        await prober.sleep(GATHERING_S)
        if self._heritage:
            self.group.start(self._heritage.take_up(self.forest.pairs, self.blocks))
        waiting = [b for b in self.blocks if not self.ended.issuperset(b.prefixes.tolist())]
        blocks, begun = iter(waiting), 0
        while begun < len(waiting):
            backlog = tracer.ledger.backlog + len(prober.pools["blind"].queue)
            crowded = max(backlog, len(tracer.tasks.ready) // 10) > MOST_BACKLOG
            if prober.in_flight < MOST_IN_FLIGHT and not crowded:
                for block in islice(blocks, min(4 + begun // 20, MOST_BEGUN_AT_ONCE)):
                    census = Census(tracer, self.group, self.sites, block, self._memory)
                    self.group.start(census.take())
                    begun += 1
            await prober.sleep(BEGIN_EVERY_S)
        tracer.tasks.spawn(self._close())
        await self.group.finish()
        await self.forest.include_latecomers()
        await self.group.finish()

    async def _close(self) -> None:
        """Refinements come in chains, so the last few would keep a whole fleet waiting."""
        prober = self._tracer.prober
        await self._until_grown(MOSTLY_GROWN, lambda: self.forest.explored)
        self._tracer.tasks.resolve(self._tracer.mature, None)
        await self._until_grown(NEARLY_GROWN, lambda: self.forest.grown)
        await prober.sleep(max(OVERTIME * (prober.now - self.began), LEAST_OVERTIME_S))
        self._tracer.closing = True
        await self._until_dry(prober.now - self.began)
        self._tracer.ledger.searching = False

    async def _until_dry(self, elapsed_s: float) -> None:
        """Until the search for links finds too few for the time that it takes."""
        graph, window_s = self._tracer.graph, max(DRY_WINDOW * elapsed_s, LEAST_DRY_WINDOW_S)
        before = -math.inf
        while graph.found - before > LEAST_YIELD * len(graph.nears) * window_s / elapsed_s:
            before = graph.found
            await self._tracer.prober.sleep(window_s)

    async def _until_grown(self, share: float, trees: Callable[[], int]) -> None:
        targets = sum(len(block.prefixes) for block in self.blocks)
        while (
            targets - len(self.ended) > MOST_UNENDED * (1 - share) * targets
            or trees() < share * self.trees_begun
            or self.sites.unsorted > MOST_UNSORTED * (1 - share) * targets
        ):
            await self._tracer.prober.sleep(4 * BEGIN_EVERY_S)
