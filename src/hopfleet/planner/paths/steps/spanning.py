"""Reach a tree from every vantage."""

from collections.abc import Callable
from contextlib import suppress
from copy import copy
from functools import cache

from hopfleet.core.tasks import Future, Group, Turnstile, Work
from hopfleet.planner import constants
from hopfleet.planner.forecasting.precedents import Precedents
from hopfleet.planner.model.tree import Place, Tree
from hopfleet.planner.paths.tracing.proving import router_of
from hopfleet.planner.paths.tracing.tracer import Stage, Tracer
from hopfleet.planner.paths.tracing.walk import Walk
from hopfleet.planner.paths.tracing.walk_plan import PlannedWalk, first_probe, plan_walks
from hopfleet.planner.probing import Flow, Unsent

PATIENCE_S = 4.0  # with a walk that others wait to join
STALLED_S = 15.0  # without a walk that ends, after which one more begins
# Of a tree's walks, fewer than this share hold its later steps up for so long at most.
LATE_SHARE, LATE_S = 0.04, 5.0
OWN_WALKS = 3  # beside a tree's first, to the target's own address; so many need not take turns


class Spanning:
    """Each walk spares later ones, so few go at first: in each tree, and in the whole shard."""

    def __init__(self, tracer: Tracer) -> None:
        self._tracer, self._precedents = tracer, Precedents()
        self.blind: set[tuple[int, int]] = set()  # trees, and vantages that meet no router at all
        self._walks = Turnstile(
            tracer.tasks, max(len(tracer.graph.vantages), constants.FIRST_WALKS)
        )

    def of(self, tracer: Tracer) -> "Spanning":
        """For another tracer with the same graph."""
        other = copy(self)
        other._tracer, other.blind = tracer, set()
        return other

    async def span(
        self,
        tree: Tree,
        vantages: list[int],
        mostly: Future[None] | None = None,
        distance: int = 0,
        nearly: Future[None] | None = None,
    ) -> None:
        """Each vantage that gets through becomes an ingress of the tree. `mostly` is resolved when
        only stragglers are left, and `nearly` when the last few have had their time. The tree's
        witness has met its goal at `distance`, if not 0."""
        tracer, tasks, walks = self._tracer, self._tracer.tasks, self._walks
        await tracer.recall(tree)
        tracer.forecast.trees += not tree.ingresses
        waiting, group = tracer.random.sample(vantages, len(vantages)), Group(tracer.tasks)
        # Those without an agent go last, so that nobody waits for them.
        alive, slow = set(tracer.prober.alive), tracer.vantages.slow
        waiting.sort(key=lambda each: (each in alive, each not in slow, each == tree.witness))

        failed: list[int] = []
        asked: dict[int, Flow] = {}
        inside: set[int] = set()  # the turnstile
        matched_at = ended = 0
        due, is_timed = nearly or Future(), False

        def go_on() -> None:
            """A vantage behind a slow router may take minutes, in every tree."""
            if not due.done:
                for each in filter(None, (mostly, due)):
                    tasks.resolve(each, None)
                self._precedents.add(tree)
                for _ in inside:
                    walks.leave()
                inside.clear()

        async def reach(vantage: int) -> int:
            """Returns how many walks to start next."""
            nonlocal matched_at, ended, is_timed
            await walks.enter(tree.destination.rank)
            inside.add(vantage)
            if len(tree.ingresses) > 2 * matched_at:
                matched_at = len(tree.ingresses)
                self._precedents.match(tree)
            with suppress(Unsent):
                first = asked.pop(vantage, None)
                if distance and vantage == tree.witness and not (first or tree.next or tree.loops):
                    first = await self._trace_at_once(tree, vantage, distance)
                first = first or self._first_flow(tree, vantage, joins=bool(tree.ingresses))
                if not await self._reach(tree, first):
                    failed.append(vantage)
            walks.width = min(walks.width + 1, constants.MOST_WALKS)
            if vantage in inside:
                inside.remove(vantage)
                walks.leave()
            if mostly and len(tree.ingresses) >= (1 - constants.STRAGGLERS) * len(vantages):
                tracer.tasks.resolve(mostly, None)
            ended += 1
            left = len(vantages) - ended + len(failed)
            if not is_timed and 0 < left < LATE_SHARE * len(vantages):
                is_timed = True
                tasks.after(tracer.prober.sleep(LATE_S), go_on)
            later = constants.LATER_GROWTH[ended % len(constants.LATER_GROWTH)]
            return constants.WALK_GROWTH if ended <= constants.FIRST_INGRESSES else later

        async def overtake() -> None:
            """One of the first walks may stand in a slow router's queue, which others avoid."""
            while waiting:
                before = ended
                await tracer.prober.until(tracer.prober.now + STALLED_S)
                if inside and ended == before:
                    _fan_out(group, waiting, reach, 1)

        async def insist(vantage: int) -> None:
            with suppress(Unsent):
                await self._walk(tree, tracer.flow(tree, vantage, stage=Stage.SPAN), insist=True)

        async def reach_in_turn(walk: PlannedWalk) -> None:
            asked[walk.vantage] = await self._ask_first(tree, walk)
            if walk.after:
                await walk.after.over
            if walk.joins and walk in awaited:
                tasks.after(tracer.prober.sleep(PATIENCE_S), tasks.resolve, walk.over, None)
            await reach(walk.vantage)
            tasks.resolve(walk.over, None)

        if tree.last and not tree.ingresses:
            plan = plan_walks(tracer.graph, tree.last, waiting[::-1])
            awaited = {walk.after for walk in plan}
            for walk in plan:
                group.start(reach_in_turn(walk))
        else:
            _fan_out(group, waiting, reach, 1 + len(tree.ingresses))
            tasks.spawn(overtake())
        await group.finish()
        # By now the others have shown where paths may end.
        await tracer.tasks.gather(map(insist, failed))
        go_on()

    async def _ask_first(self, tree: Tree, walk: PlannedWalk) -> Flow:
        await self._walks.enter(tree.destination.rank)
        flow = self._first_flow(tree, walk.vantage, joins=walk.joins)
        assert tree.last
        if (advice := first_probe(self._tracer, tree.last, walk, tree.destination.doubt)).hop:
            flow.recalled = True
            with suppress(Unsent):
                await self._tracer.ask(flow, advice.hop, advice.footprint, "span")
            flow.recalled = False
        self._walks.leave()
        return flow

    async def _trace_at_once(self, tree: Tree, vantage: int, distance: int) -> Flow | None:
        """All other walks wait for the first, which would ask hop after hop where no tree has been.
        But the census's flow has a known length, so no nearer probe can pass its end."""
        if not tree.goal:
            return None
        tracer = self._tracer
        flow = tracer.flows.steady(vantage, tree.prefix, tracer.rank(tree.destination, Stage.SPAN))

        async def ask(hop: int) -> None:
            with suppress(Unsent):
                await tracer.ask(flow, hop, (), "span", ("hop", hop))

        if await tracer.ask(flow, distance, [(tree.goal.address, 0.9)], "span"):
            await tracer.tasks.gather(map(ask, range(1, distance)))
        return flow

    def _first_flow(self, tree: Tree, vantage: int, *, joins: bool) -> Flow:
        """Only a few probes toward one address may be unanswered, as its last hop may be holding
        them. So a walk that should only join the tree has an address of its own in the prefix."""
        tracer = self._tracer
        roam = joins and tree.goal is not None and not tree.loops and vantage != tree.witness
        roam &= (vantage + tree.prefix) % len(tracer.graph.vantages) >= OWN_WALKS
        rank = tracer.rank(tree.destination, Stage.SPAN)
        return tracer.flows.lasting(vantage, tree.prefix, rank, roam=roam)

    async def _reach(self, tree: Tree, first: Flow) -> bool:
        """False if it is worth one more try. Raises Unsent."""
        tracer, vantage = self._tracer, first.vantage
        if first.target != tracer.flows.address(tree.prefix):
            is_open = first.target not in tracer.prober.blocklist
            if is_open and await self._walk(tree, first, must_join=True):
                return True
            first = self._first_flow(tree, vantage, joins=False)  # a filter may pass only that
        if await self._walk(tree, first):
            return True
        others = [
            tracer.flow(tree, vantage, stage=Stage.SPAN) for _ in range(constants.FLOW_TRIES - 1)
        ]

        async def retry(flow: Flow) -> bool | None:
            with suppress(Unsent):
                return await self._walk(tree, flow)
            return None

        if any(verdicts := await tracer.tasks.gather(map(retry, others))):
            return True
        if None in verdicts:
            raise Unsent
        if any(router_of(each) for flow in (first, *others) for each in flow.results.values()):
            return False
        self.blind.add((tree.prefix, vantage))
        return True

    async def _walk(
        self, tree: Tree, flow: Flow, *, insist: bool = False, must_join: bool = False
    ) -> bool:
        start = self._tracer.graph.vantages[flow.vantage]
        walk = Walk(self._tracer, tree, flow, "span")
        if await walk.run(start, 0, insist=insist, must_join=must_join) is None:
            return False
        tree.ingresses[start] = _at_start(flow.vantage)
        tree.revisions += 1
        return True


@cache
def _at_start(vantage: int) -> list[Place]:
    """All trees share it, and none alters it."""
    return [(vantage, 0)]


def _fan_out(
    group: Group, waiting: list[int], reach: Callable[[int], Work[int]], count: int
) -> None:
    """As a closure that calls itself, this would be a cycle and keep the tree for good."""

    async def lead(vantage: int) -> None:
        _fan_out(group, waiting, reach, await reach(vantage))

    for _ in range(min(count, len(waiting))):
        group.start(lead(waiting.pop()))
