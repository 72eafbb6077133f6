"""Reach a tree from every vantage."""

from contextlib import suppress

from hopfleet.core.tasks import Group, Turnstile
from hopfleet.planner import constants
from hopfleet.planner.probing import Flow, Unsent
from hopfleet.planner.tracer import Tracer
from hopfleet.planner.tree import Tree
from hopfleet.planner.walk import Walk


class Spanning:
    """Each walk spares later ones, so few go at first: in each tree, and in the whole shard."""

    def __init__(self, tracer: Tracer) -> None:
        self._tracer = tracer
        self._walks = Turnstile(
            tracer.tasks, max(len(tracer.graph.vantages), constants.FIRST_WALKS)
        )

    async def span(
        self, tree: Tree, vantages: list[int], begun: dict[int, Flow] | None = None
    ) -> None:
        """Each vantage that gets through becomes one of the tree's doors. Those in `begun` go on
        with a flow that has results already."""
        tracer, walks = self._tracer, self._walks
        tracer.forecast.trees += not (tree.doors or tree.is_kept)
        waiting, group = tracer.random.sample(vantages, len(vantages)), Group(tracer.tasks)
        # Those without an agent go last, so that nobody waits for them.
        waiting.sort(key=set(tracer.prober.alive).__contains__)

        def start(count: int) -> None:
            for _ in range(min(count, len(waiting))):
                group.start(reach(waiting.pop()))

        async def reach(vantage: int) -> None:
            await walks.enter(tree.destination.rank)
            await self._reach(tree, vantage, begun.get(vantage) if begun else None)
            walks.width = min(walks.width + 1, constants.MOST_WALKS)
            walks.leave()
            start(constants.WALK_GROWTH)

        start(1 + len(tree.doors))
        await group.finish()

    async def _reach(self, tree: Tree, vantage: int, begun: Flow | None) -> None:
        tracer, start = self._tracer, self._tracer.graph.vantages[vantage]
        with suppress(Unsent):
            for attempt in range(constants.TRIES + 1):
                flow, begun = begun or tracer.flow(tree, vantage, roam=attempt > 0), None
                walk = Walk(tracer, tree, flow, "span")
                if await walk.run(start, 0, insist=attempt == constants.TRIES) is not None:
                    tree.doors[start] = [(vantage, 0)]
                    tree.revisions += 1
                    return
