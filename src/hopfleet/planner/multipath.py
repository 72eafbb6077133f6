"""Load balancers' branches: sending a tree the flows that `coverage` says are due."""

from collections import defaultdict
from collections.abc import Callable
from contextlib import suppress
from itertools import cycle, islice

from hopfleet.budget.odds import Context
from hopfleet.core.addresses import Address, is_identity
from hopfleet.core.findings import Stage
from hopfleet.core.tasks import Group
from hopfleet.planner.brackets import Bracket, ask_between, comes_through
from hopfleet.planner.coverage import Stretch
from hopfleet.planner.faces import unmask
from hopfleet.planner.stitch import Shy, stitch
from hopfleet.planner.tallies import count_down
from hopfleet.planner.trace import Abandoned, End, Trace
from hopfleet.planner.tracer import Tracer
from hopfleet.planner.tree import Place, Tree

FLOWS_PER_GAP = 6
MOST_WAVES = 3  # for an interface that few flows reach
STEPS_BACK = 2  # to tell a new link from a flow that came by another router
PATHS_SAMPLED = 40
BRANCH_CHANCE = 0.8  # that the expected router answers


class Branches:
    """Explores around the interfaces of one tree. No stretch waits for another."""

    def __init__(
        self, tracer: Tracer, tree: Tree, joins: Callable[[Address, Address], bool]
    ) -> None:
        self._joins = joins
        self._tracer = tracer
        self._tree = tree
        self._coverage = tracer.graph.coverage
        self._group = Group(tracer.tasks)
        # Parallel links lead to one router, long before its interfaces are tied together.
        self._fans: defaultdict[Address | None, Context] = defaultdict(
            lambda: Context(one_router=True)
        )
        self._stretch_at: dict[Address, Stretch] = {}
        self._passers: dict[Address, list[Place]] = {}  # by router
        self._topping: set[Address] = set()  # interfaces whose own flows some stretch sends

    def __contains__(self, address: object) -> bool:
        """As a stop set: the tree, but for interfaces whose next hop is still short of flows. A
        flow that has found its way into a rare branch is the best one to follow that branch."""
        assert isinstance(address, bytes)
        onward = self._tree.onward.get(address)
        return onward is not None and not (onward.far and self._coverage.is_rare(onward.far))

    async def enumerate(self, *, resumed: bool) -> None:
        """Top up what the tree's paths come by, and what that brings to light. If an earlier owner
        began, only its unfinished searches are `resumed`."""
        tracer, tree = self._tracer, self._tree
        sampled = min(tracer.vantages, PATHS_SAMPLED)
        for vantage in tracer.rng.sample(range(tracer.vantages), sampled):
            path = tree.path(vantage)
            tree.infer(vantage, path)
            for hop, far in path:
                self._passers.setdefault(tracer.ledger.identity(far), []).append((vantage, hop))
        if resumed:
            searches = self._coverage.searches
            tree.unexplored = [s for s in tree.unexplored if (tree.prefix, s.far) in searches]
            for far in {stretch.far for stretch in tree.unexplored}:
                del searches[tree.prefix, far]
        tracer.notebook.note("stages", tree.prefix, Stage.SEARCHING)
        self._begin()
        await self._group.finish()
        await unmask(tracer, tree)
        tree.sightings.clear()
        tree.unexplored.clear()
        tree.measured.clear()

    def _begin(self) -> None:
        """Start on whatever has been sighted since the last call."""
        tree = self._tree
        stretches, tree.unexplored = tree.unexplored, []
        for stretch in stretches:
            self._stretch_at.setdefault(stretch.far, stretch)
            if is_identity(stretch.far) and self._coverage.wants(stretch):
                self._coverage.searches[tree.prefix, stretch.far] += 1
                self._group.start(self._top_up(stretch))
        while tree.gaps:
            gap = tree.gaps.pop()
            for _ in range(FLOWS_PER_GAP):
                self._group.start(self._try_gap(*gap))

    async def _top_up(self, stretch: Stretch) -> None:
        tracer, coverage, far = self._tracer, self._coverage, stretch.far
        is_first = far not in self._topping
        self._topping.add(far)
        own = cycle(self._tree.sightings[stretch])
        for _ in range(MOST_WAVES):
            await tracer.fresh_news()
            alone = is_first * coverage.due_at(far)
            flows = max(alone, coverage.due_along(stretch))
            wave = self._strangers(stretch, flows, by_link=True)
            wave += islice(own, flows - len(wave))
            wave += self._strangers(stretch, is_first * coverage.strangers_due(far), by_link=False)
            if not wave:
                break
            # Counted at once, so that other trees do not send the same flows meanwhile.
            key = coverage.key(stretch)
            coverage.top_ups[far] += len(wave)
            coverage.under_way[far] += len(wave)
            coverage.promised[key] += flows
            answers = await tracer.tasks.gather(
                self._try_flow(stretch, *place, i < alone, key if i < flows else None)
                for i, place in enumerate(wave)
            )
            coverage.under_way[far] -= len(wave)
            if not any(answers):
                break
        count_down(coverage.searches, (self._tree.prefix, far))

    def _strangers(self, stretch: Stretch, most: int, *, by_link: bool) -> list[Place]:
        """Vantages that have not been asked at the interface's router, but are inferred to pass
        it, or else the router before. `by_link` wants both."""
        if most <= 0:
            return []
        identity, coverage = self._tracer.ledger.identity, self._coverage
        router = identity(stretch.far)
        before = self._passers.get(identity(stretch.near), []) if stretch.near else []
        after, at = [(v, hop + 1) for v, hop in before], self._passers.get(router, [])
        asked = coverage.askers[router] | coverage.viewers[stretch.far]
        places = sorted({*at} & {*after}, key=at.index) if by_link else at or after
        places = [place for place in places if not asked >> place[0] & 1][:most]
        for vantage, _ in places:
            coverage.askers[router] |= 1 << vantage
        return places

    def _count(self, stretch: Stretch, key: int, answer: Address | None) -> None:
        """A flow is evidence about the stretch that it took, whichever it was sent to."""
        coverage, identity = self._coverage, self._tracer.ledger.identity
        count_down(coverage.promised, key)
        if answer is None:
            return
        same = identity(answer) == identity(stretch.far)
        if taken := stretch if same else self._stretch_at.get(answer):
            coverage.flows[coverage.key(taken)] += 1

    async def _try_flow(
        self, stretch: Stretch, vantage: int, hop: int, is_needed: bool, key: int | None
    ) -> Address | None:
        """Who answers a new flow where the stretch's interface did. `key` is what the flow was
        counted under."""
        tracer, tree, (near, far, _) = self._tracer, self._tree, stretch
        identity, fans = tracer.ledger.identity, self._fans
        trace = Trace(tracer, tracer.flow(vantage, tree.prefix, tree.priority))
        trace.flow.optional = not is_needed
        other, fan = None, fans[near and identity(near)]
        bracket = Bracket(near, far, next(iter(stretch.after), None))
        with suppress(Abandoned):
            if key is not None and not is_needed and await comes_through(trace, hop, bracket, fans):
                self._count(stretch, key, far)
                return far
            other = await ask_between(
                trace, hop, bracket, "branch", fan, BRANCH_CHANCE, self._joins
            )
        if key is not None:
            self._count(stretch, key, other)
        with suppress(Abandoned):
            if hop in trace.misses:
                await self._past_silence(trace, hop, far)
            elif other and hop in trace.routers:
                await self._see_through(trace, hop, stretch, other)
            elif other and trace.routers[hop + 1] not in self:
                await stitch(trace, tree, hop + 1, stop_set=self)
        if other and ((vantage, hop, far) in tree.measured or self._is_parallel(stretch, other)):
            tracer.graph.add_siblings(far, other, terminal=False)
        self._begin()
        return other

    async def _see_through(self, trace: Trace, hop: int, stretch: Stretch, other: Address) -> None:
        tracer, (near, far, _) = self._tracer, stretch
        if self._leads_elsewhere(stretch, other):
            trace.flow.optional &= tracer.ledger.identity(other) == tracer.ledger.identity(far)
            if await self._comes_to_hot(trace, hop):
                await trace.backward(hop, lambda at, a: at < hop or a in tracer.graph.nears)
            else:
                await stitch(trace, self._tree, hop, back_to=hop, stop_set=self)
        if near and other != far and self._may_follow(near, other):
            await trace.backward(hop, lambda at, _: at < hop)

    async def _comes_to_hot(self, trace: Trace, hop: int) -> bool:
        """Whether a branch goes on to a hot router, by a way that is well known. No path needs it
        in the tree, and what lies beyond is on many others."""
        stop = await trace.forward(hop, Shy(self._tracer, self, self._tree.priority))
        if isinstance(stop, End) or (last := trace.routers[stop]) in self._tree.onward:
            return False
        return last in self._tracer.graph.fars and not self._coverage.is_rare(last)

    def _is_parallel(self, stretch: Stretch, other: Address) -> bool:
        identity, (near, far, _) = self._tracer.ledger.identity, stretch
        joins = near is not None and self._tracer.graph.joins(near, other, 0)
        return joins and identity(other) == identity(far)

    def _may_follow(self, near: Address, other: Address) -> bool:
        """Whether to ask if a flow came from `near`, which `other` is not known to follow."""
        key = self._tracer.ledger.identity(near), other
        if self._tracer.graph.joins(near, other, 0) or self._coverage.doubts[key] >= STEPS_BACK:
            return False
        self._coverage.doubts[key] += 1
        return True

    def _leads_elsewhere(self, stretch: Stretch, other: Address) -> bool:
        """Not if it is a known interface of the stretch's own routers, short of the last hop."""
        identity, (near, far, after) = self._tracer.ledger.identity, stretch
        if other in self:
            return False
        if other in self._tree.onward or other not in self._tracer.graph.fars or not after:
            return True
        return all(identity(other) != identity(a) for a in (near, far, *after[:-1]) if a)

    async def _past_silence(self, trace: Trace, hop: int, address: Address) -> None:
        """A silent branch hides nothing but itself, unless what follows it is new."""
        tree = self._tree
        if address in tree.onward and (far := tree.onward[address].far):
            if hop + 1 not in trace.results:
                await trace.probe(hop + 1, "branch", None, far, 0.5)
            if hop + 1 in trace.routers and trace.routers[hop + 1] not in tree.onward:
                await stitch(trace, tree, hop + 1)

    async def _try_gap(self, near: Address, vantage: int, hop: int) -> None:
        """A silent router may have siblings that answer."""
        tracer, tree = self._tracer, self._tree
        trace = Trace(tracer, tracer.optional_flow(vantage, tree.prefix, tree.priority))
        with suppress(Abandoned):
            await trace.probe(hop, "branch", self._fans[tracer.ledger.identity(near)])
            if hop in trace.routers and trace.routers[hop] not in tree.onward:
                await stitch(trace, tree, hop)
                self._begin()
