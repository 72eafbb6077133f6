"""Some blocks, from their census to their trees, with one graph for all of them."""

from collections import deque
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from itertools import count

from hopfleet.core.addresses import Address
from hopfleet.core.findings import Findings
from hopfleet.core.job import Job
from hopfleet.core.tasks import Group, Turnstile
from hopfleet.planner import constants
from hopfleet.planner.blocks import cost_of
from hopfleet.planner.last_hops import Census
from hopfleet.planner.last_map import LastMap
from hopfleet.planner.mapping.absentees import Absentees
from hopfleet.planner.mapping.backlog import Backlog
from hopfleet.planner.mapping.origin import Crew, Origin
from hopfleet.planner.model.last_graph import LastGraph
from hopfleet.planner.model.tree import Destination
from hopfleet.planner.paths.steps.passages import Passages
from hopfleet.planner.paths.steps.spanning import Spanning
from hopfleet.planner.paths.steps.spines import ReferencePaths
from hopfleet.planner.paths.tracing.tracer import Stage, Tracer
from hopfleet.planner.probing import Row


class Mapper:
    """Of so many `targets`. Those that are `placed` keep their trees. If it `replaces` others,
    their rows are taken back. `outdate` hears of the prefixes whose trees rest on a former end.
    Mappers with one graph have one `spanning`."""

    def __init__(
        self,
        tracer: Tracer,
        census: Census,
        saved: Findings,
        targets: int,
        outdate: Callable[[Iterable[int]], None],
        placed: Mapping[int, Address] = {},
        *,
        replaces: bool,
        spanning: Spanning | None = None,
    ) -> None:
        self.tracer, self.census, self.outdate = tracer, census, outdate
        tracer.leads_back = census.leads_back
        self.spanning = spanning.of(tracer) if spanning else Spanning(tracer)
        self._crew = crew = Crew(
            tracer, census, self.spanning, ReferencePaths(tracer), placed, outdate
        )
        self.leads = crew.leads
        self.absentees = Absentees(tracer, crew.spanning, crew.spines, saved, outdate)
        self._targets, self._replaces = targets, replaces
        self._count = 0  # blocks
        self._begun = self._sorted = self._done = 0  # their costs
        self._queues: list[Iterable[list[int]]] = []  # of those that have not begun
        self._blocks = Group(tracer.tasks)
        self._open = Turnstile(tracer.tasks, tracer.at_once)  # their trees fill the memory
        self._lingering = Turnstile(tracer.tasks, 2 * tracer.at_once)  # for a slow vantage's walks

    def recall(self, last: LastMap, job: Job, prefixes: list[int]) -> None:
        """Begin with the last map's links toward these, and let its trees forecast the new ones."""
        tracer = self.tracer
        tracer.relinked = tracer.tasks.spawn(Passages(tracer, last, job, prefixes).prove())
        tracer.last_graph = LastGraph(last, tracer.graph)

    def start(self, blocks: list[list[int]], then: Callable[[list[int]], None]) -> None:
        """`then` hears of each block when its trees are written."""
        self._count += len(blocks)
        self._blocks.start(self._admit(deque(blocks), then, count()))

    async def work_off(self, backlog: Backlog, then: Callable[[list[int]], None]) -> None:
        """Start its blocks, and then those that other shards hand over."""
        ranks = count()
        self._count += len(backlog)
        await self._admit(backlog, then, ranks)
        while blocks := await backlog.take():
            self._count += len(blocks)
            self._targets += sum(map(len, blocks))
            await self._admit(deque(blocks), then, ranks)

    async def _admit(
        self,
        blocks: Backlog | deque[list[int]],
        then: Callable[[list[int]], None],
        ranks: Iterator[int],
    ) -> None:
        self._queues.append(blocks)
        while waiting := len(blocks):
            await self._open.enter(rank := next(ranks))
            self._count -= waiting - len(blocks)  # which were handed over meanwhile
            if not blocks:
                return self._open.leave()
            self._begun += cost_of(block := blocks.popleft())
            self._blocks.start(self._map(block, rank, then))

    async def finish(self) -> None:
        await self._blocks.finish()

    @property
    def progress(self) -> float:
        """The census, the spanning and the search each take about a third of the probes."""
        ended = min(self.census.ended / max(self._targets, 1), 1)  # it may have other targets too
        cost = self._begun + sum(cost_of(block) for queue in self._queues for block in queue)
        return (ended + (self._sorted + self._done) / max(cost, 1)) / 3

    async def _map(self, prefixes: list[int], rank: int, then: Callable[[list[int]], None]) -> None:
        # A wrong path is wrong for every prefix of its tree, so large blocks bear less doubt.
        relative = len(prefixes) * self._count / self._targets
        doubt = constants.DOUBT / min(max(relative, constants.LIGHTEST), constants.HEAVIEST)
        destination = Destination(rank + Stage.SPAN * self.tracer.at_once, doubt, self._replaces)
        origin = Origin(self._crew, prefixes, destination)
        await origin.sort()
        self._sorted += cost_of(prefixes)
        await origin.place()
        seat = self._open if origin.walks.is_idle else self._lingering
        if seat is self._lingering:
            await seat.enter(rank)
            self._open.leave()
        await origin.finish()
        then(prefixes)
        self._done += cost_of(prefixes)
        for route in origin.routes:
            self.absentees.note(route)
        origin.routes.clear()  # they refer back to it, and a shard collects no cycles
        seat.leave()

    def follow(self, table: str, rows: Sequence[Row]) -> None:
        tracer, graph = self.tracer, self.tracer.graph
        if table == "stand_ins":
            tracer.recurring.follow(rows)
        elif table == "links":
            tracer.proving.follow(rows)
            for near, far, gap, is_doubted in rows:
                if not is_doubted and tracer.recurring.addresses.isdisjoint((near, far)):
                    graph.link(graph.interface(near), graph.interface(far), (None,) * gap)
        elif table == "aliases":
            tracer.proving.follow_aliases(rows)
        elif table == "crossed":
            tracer.counts.follow(rows)
        elif table == "claimed":
            for shard, keys in rows:
                if shard != tracer.shard:
                    tracer.searched.update(keys)
        elif table == "searched":
            for (keys,) in rows:
                tracer.searched.update(keys)
