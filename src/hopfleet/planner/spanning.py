"""Spanning a tree: a path to it from every vantage, for about one probe each."""

from collections import deque
from contextlib import suppress
from itertools import islice
from statistics import fmean
from typing import NamedTuple

from hopfleet.core.addresses import Address
from hopfleet.core.tasks import Group, Task, Turnstile
from hopfleet.planner.approaches import Hop
from hopfleet.planner.detours import check_approach
from hopfleet.planner.heritage import Heritage, OldPath
from hopfleet.planner.stitch import stitch, take_up
from hopfleet.planner.trace import Abandoned, Trace
from hopfleet.planner.tracer import Tracer
from hopfleet.planner.tree import Tree

FIRST_WAVE, MOST_PER_TREE = 3, 32  # more would only queue for the routers that they share
ATTEMPTS = 3

# Traces begun before a vantage's approaches are known all walk the core, so its first few go alone.
FIRST_PER_VANTAGE, MORE_PER_TRACE, MOST_AT_ONCE = 8, 0.3, 30_000
LEAST_AT_ONCE = 500

DEPTH_WEIGHT = 1.3  # in choosing a junction, a hop of the tree against one of the approach
MARGIN = 2  # hops
AIM_CHANCE = 0.6


class Aim(NamedTuple):
    hop: int
    guess: Address | None


class Spanner:
    def __init__(self, tracer: Tracer, group: Group, heritage: Heritage | None) -> None:
        self._tracer = tracer
        self._heritage = heritage
        self._group = group  # of spot checks, which may wait long at hot routers
        self._turnstile = Turnstile(
            tracer.tasks,
            max(FIRST_PER_VANTAGE * tracer.vantages / tracer.ledger.shards, LEAST_AT_ONCE),
        )

    async def span(self, tree: Tree) -> None:
        """Each trace that ends starts two more, so that most can aim at what others found."""
        tracer = self._tracer
        vantages = [v for v in range(tracer.vantages) if v not in tree.crossings]
        tracer.rng.shuffle(vantages)
        waiting = deque(vantages)
        workers: list[Task[None]] = []
        old_paths = self._heritage.paths(tree) if self._heritage else {}

        async def work() -> None:
            while waiting:
                vantage = waiting.popleft()
                await self._reach(tree, vantage, old_paths.pop(vantage, None))
                if len(workers) < MOST_PER_TREE and len(waiting) > 1:
                    workers.extend(tracer.tasks.spawn(work()) for _ in range(2))

        workers.extend(tracer.tasks.spawn(work()) for _ in range(FIRST_WAVE))
        for worker in workers:  # grows as it is read
            await worker

    async def _reach(self, tree: Tree, vantage: int, old: OldPath | None) -> None:
        tracer, turnstile = self._tracer, self._turnstile
        # A trace that waits for an absent agent would keep others out.
        is_inside = tracer.prober.desk.is_alive(vantage)
        if is_inside:
            await turnstile.enter(tree.priority)
        crossing = None
        for _ in range(ATTEMPTS):
            with suppress(Abandoned):
                if not (old and self._heritage and await self._heritage.keep(tree, vantage, old)):
                    crossing = await self._cross(tree, vantage)
                break
        if is_inside:
            turnstile.width = min(turnstile.width + MORE_PER_TRACE, MOST_AT_ONCE)
            turnstile.leave()
        if crossing:
            self._group.start(check_approach(tracer, tree, vantage, crossing))

    async def _cross(self, tree: Tree, vantage: int) -> Hop | None:
        trace, hop = await take_up(self._tracer, tree, vantage) or await self._begin(tree, vantage)
        if crossing := self._junction_behind(tree, trace, hop):
            tree.cross(vantage, crossing)
            return crossing
        if hops := await stitch(trace, tree, hop):
            return hops[0]
        tree.tried.add(vantage)
        return None

    async def _begin(self, tree: Tree, vantage: int) -> tuple[Trace, int]:
        tracer = self._tracer
        trace = Trace(tracer, tracer.flow(vantage, tree.prefix, tree.priority))
        stale_at, better = 0.0, False

        def can_aim_better() -> bool:
            nonlocal stale_at, better
            if not better and tracer.prober.now > stale_at:
                stale_at = tracer.prober.now + 5
                better = self._aim(tree, vantage) != aim
            return better

        while True:
            aim, better, stale_at = self._aim(tree, vantage), False, tracer.prober.now + 2
            pool, context = ("aim", None) if aim.guess else ("blind", tracer.blind[aim.hop])
            if await trace.probe_unless(
                can_aim_better, aim.hop, pool, context, aim.guess, AIM_CHANCE
            ):
                return trace, aim.hop

    def _junctions(self, tree: Tree, vantage: int) -> list[tuple[float, int, Address]]:
        """The interfaces in both stop sets. The least is the likeliest: it makes the shortest path,
        and lies farthest along, since fewer other paths share a router there."""
        steps, onward = self._tracer.approaches.steps[vantage], tree.onward
        return [
            (steps[a].hop + DEPTH_WEIGHT * onward[a].depth, steps[a].hop, a)
            for a in steps.keys() & onward.keys()
        ]

    def _aim(self, tree: Tree, vantage: int) -> Aim:
        """Somewhat past the likeliest junction, and past all hot routers. When the junction is
        wrong the real route is mostly longer, and a probe at its hop would fall on the core."""
        tracer = self._tracer
        if not (junctions := self._junctions(tree, vantage)):
            known = islice(tree.crossings.values(), 8)
            lengths = [hop + tree.onward[address].depth for hop, address in known]
            return Aim(max(1, round(fmean(lengths or [tracer.usual_length])) - 1), None)
        _, hop, address = min(junctions)
        path = [(hop, address), *tree.rest(hop, address)]
        hot = [place for place, (_, a) in enumerate(path[:-1]) if tracer.is_hot(a)]
        return Aim(*path[max(hot[-1] + 1 if hot else 0, min(MARGIN, len(path) - 2))])

    def _junction_behind(self, tree: Tree, trace: Trace, hop: int) -> Hop | None:
        """The junction that explains an answer further on in the tree, if only one route does."""
        vantage, answer = trace.flow.vantage, trace.routers.get(hop)
        if answer not in tree.onward or self._tracer.approaches.step(vantage, hop, answer):
            return None
        depth = tree.onward[answer].depth
        fitting = [
            (at, address)
            for _, at, address in self._junctions(tree, vantage)
            if 0 < hop - at == tree.onward[address].depth - depth
            and (hop, answer) in tree.rest(at, address)
        ]
        if not fitting:
            return None
        on_route = self._tracer.approaches.path(vantage, *max(fitting))
        return max(fitting) if set(fitting) <= set(on_route) else None
