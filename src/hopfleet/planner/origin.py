"""One block of targets, from its census to the trees of its routing classes."""

import math
from collections import defaultdict
from collections.abc import Container, Hashable
from contextlib import suppress
from dataclasses import dataclass
from itertools import compress, cycle, islice

from hopfleet.core.addresses import is_identity
from hopfleet.core.findings import Ending
from hopfleet.core.tasks import Future, Group, Task
from hopfleet.planner import constants
from hopfleet.planner.census import Census, End
from hopfleet.planner.graph import Interface, Node
from hopfleet.planner.leads import note_ends
from hopfleet.planner.past_targets import look_past_targets
from hopfleet.planner.probing import Unsent
from hopfleet.planner.route import Route, Site
from hopfleet.planner.sorting import Divider, Test, Trial
from hopfleet.planner.spanning import Spanning
from hopfleet.planner.spines import Spines
from hopfleet.planner.tracer import Stage, Tracer
from hopfleet.planner.tree import Destination, Tree

# Which prefix a tree should be traced toward. Probes past the end of the first two cost no budget.
_FITNESS = (Ending.REACHED, Ending.DARK, Ending.UNREACHABLE, Ending.PACKET_TOO_BIG, Ending.LOOP)


@dataclass(frozen=True)
class Crew:
    """What all of a shard's blocks work with."""

    tracer: Tracer
    census: Census
    spanning: Spanning
    spines: Spines
    placed: Container[int]  # prefixes that a predecessor has put in a tree


class Origin:
    def __init__(self, crew: Crew, prefixes: list[int], destination: Destination) -> None:
        self.prefixes = prefixes
        self.routes: list[Route] = []
        self._crew, self._tracer, self._destination = crew, crew.tracer, destination
        self._ends: dict[int, End] = {}
        self._unplaced: list[int] = []
        self._classes = 0  # with those that are being spanned
        self._asides: dict[Hashable, Task[Route]] = {}  # for strangers
        self._has_ends: Future[None] = Future()
        self._is_traced = False  # the census has only loops and revisions left
        destination.lossy_after = crew.census.lossy_after
        destination.prefixes = len(prefixes)
        # They may cost about as many probes again as it takes to find the strangers.
        affordable = crew.tracer.allowance(destination).probes // constants.TREE_PROBES
        affordable //= len(crew.tracer.graph.vantages)
        destination.spare_trees = constants.MOST_ROUTES + math.isqrt(len(prefixes)) + affordable
        self._census = self._tracer.tasks.spawn(self._count())

    async def sort(self) -> None:
        """Span a tree for each routing class, as soon as the census has a few ends."""
        await self._has_ends
        if self._ends:
            first = await self._span(min(sorted(self._ends), key=self._unfitness))
            first.members = [prefix for prefix in self.prefixes if prefix not in self._crew.placed]
            await self._split_all()

    async def place(self) -> None:
        """Put each prefix in a tree for its class and last hop, as the census finds it."""
        routes = {prefix: route for route in self.routes for prefix in route.members}
        group = Group(self._tracer.tasks)
        while not self._census.done:
            self._place(routes, group, can_wait=not self._is_traced)
            await self._tracer.prober.sleep(constants.IDENTITY_S)
        self._place(routes, group, can_wait=False)
        await group.finish()
        for route in self.routes:
            await route.own.written
        note_ends(self._tracer, self._ends, rank := self._destination.rank)
        self._tracer.pairings.start(look_past_targets(self._tracer, self._ends, rank))
        self._asides.clear()  # they lead back to this, and a cycle would keep the block for good

    async def _count(self) -> None:
        rank = self._tracer.rank(self._destination, Stage.SPAN)
        await self._crew.census.run(self.prefixes, rank, self._on_end, self._on_traced)
        self._tracer.tasks.resolve(self._has_ends, None)

    def _on_traced(self) -> None:
        self._is_traced = True
        if self._ends:
            self._tracer.tasks.resolve(self._has_ends, None)

    def _on_end(self, prefix: int, end: End) -> None:
        if end.ending in _FITNESS and end.last_hop and prefix not in self._crew.placed:
            self._ends[prefix] = end
            self._unplaced.append(prefix)
            if goal := self._goal(prefix):
                self._destination.last_hops[goal] = None
            if len(self._ends) == constants.FIRST_ENDS:
                self._tracer.tasks.resolve(self._has_ends, None)

    def _goal(self, prefix: int) -> Interface | None:
        address = self._ends[prefix].last_hop
        if not (address and is_identity(address)) or address in self._tracer.twofold.addresses:
            return None
        return self._tracer.graph.interface(address)

    def _unfitness(self, prefix: int) -> int:
        return _FITNESS.index(self._ends[prefix].ending)

    def _loops(self, prefix: int) -> bool:
        return self._ends[prefix].ending is Ending.LOOP

    def _tree(self, prefix: int, base: Tree | None = None) -> Tree:
        goal, ending = self._goal(prefix), self._ends[prefix].ending
        return Tree(self._tracer.graph, self._destination, prefix, goal, base, ending=ending)

    async def _span(self, prefix: int) -> Route:
        crew, destination, tree = self._crew, self._destination, self._tree(prefix)
        bad = crew.census.vantages.bad
        vantages = [v for v in range(len(crew.tracer.unlike)) if v not in bad]
        mostly: Future[None] = Future()
        spanned = self._tracer.tasks.spawn(crew.spanning.span(tree, vantages, mostly))
        await mostly
        destination.learn_networks()
        size = len(self.prefixes)
        route = Route(self._tracer, crew.spines, tree, size, spanned)
        self.routes.append(route)
        return route

    async def _split_all(self) -> None:
        group, self._classes = Group(self._tracer.tasks), len(self.routes)
        for route in self.routes:
            group.start(self._split(route, group))
        await group.finish()

    async def _split(self, route: Route, group: Group) -> None:
        """Look for members that are routed in another way, and make those a class of their own."""
        pairs = self._pairs(route)
        # A large class shows in the first few, and once it has left, the rest take a probe each.
        for batch in pairs[: constants.FIRST_TRIALS], pairs[constants.FIRST_TRIALS :]:
            if not await self._pursue(route, await self._suspects(route, batch), group):
                return

    async def _pursue(self, route: Route, suspects: list[Trial], group: Group) -> bool:
        """Whether it is worth looking further."""
        while suspects and self._classes < constants.MOST_ROUTES:
            # One stranger is enough for a tree, and the division then accounts for most others.
            tried, suspects = (
                suspects[: constants.FIRST_SUSPECTS],
                suspects[constants.FIRST_SUSPECTS :],
            )
            if not (strangers := await self._strangers(route, tried)):
                strangers, suspects = await self._strangers(route, suspects), []
            if not strangers or self._classes >= constants.MOST_ROUTES:
                break
            self._classes += 1
            new = await self._span(strangers[0].prefix)
            await self._divide(route, new, route.members, strangers[0].witness)
            if len(new.members) == 1:
                return False  # another tree would tell no more
            group.start(self._split(new, group))
            members = set(route.members)
            suspects = [each for each in strangers + suspects if each.prefix in members]
        return self._classes < constants.MOST_ROUTES

    def _pairs(self, route: Route) -> list[tuple[int, int]]:
        """Of prefix and vantage, to be tried."""
        tracer, leaders = self._tracer, {each.tree.prefix for each in self.routes}
        known = [p for p in route.members if p in self._ends and not self._loops(p)]
        known = [prefix for prefix in known if prefix not in leaders]
        vantages = [vantage for [(vantage, _)] in route.tree.doors.values()]
        tracer.random.shuffle(known)
        tracer.random.shuffle(vantages)
        size = len(route.members)
        most = constants.SORTING_TESTS + min(size // constants.SORTING_TESTS, math.isqrt(size))
        most = min(2 * constants.TRIES * len(known), most) * (self._classes < constants.MOST_ROUTES)
        return list(islice(zip(cycle(known), cycle(vantages)), most))

    async def _suspects(self, route: Route, pairs: list[tuple[int, int]]) -> list[Trial]:
        """The fittest first."""
        tracer, members = self._tracer, set(route.members)
        trials = [Trial(tracer, route.tree, *pair) for pair in pairs if pair[0] in members]
        verdicts = await tracer.tasks.gather(trial.is_suspect() for trial in trials)
        return sorted(compress(trials, verdicts), key=lambda trial: self._unfitness(trial.prefix))

    async def _strangers(self, route: Route, suspects: list[Trial]) -> list[Trial]:
        """Those that fit no class. One that fits another was divided wrongly, and goes there."""
        tracer = self._tracer

        async def is_homeless(trial: Trial) -> bool:
            if not await trial.is_stranger():
                return False
            for other in [each for each in self.routes if each is not route and each.members]:
                if await Trial(tracer, other.tree, trial.prefix, trial.vantage).fits():
                    route.give([trial.prefix], other)
                    return False
            return True

        verdicts = await tracer.tasks.gather(map(is_homeless, suspects))
        return [trial for trial in compress(suspects, verdicts) if trial.prefix in route.members]

    async def _divide(
        self, route: Route, new: Route, prefixes: list[int], witness: Test | None = None
    ) -> None:
        """Move those of a class's `prefixes` that follow the new tree."""
        leaders = {each.tree.prefix for each in self.routes}
        divider = Divider(self._tracer, route.tree, new.tree)
        most = max(constants.SORTING_TESTS, math.isqrt(len(prefixes)))
        await divider.calibrate(min(4 + len(prefixes) // 4, most), witness)
        led = [prefix for prefix in prefixes if prefix not in leaders]
        route.give([new.tree.prefix, *(await divider.divide(led) if divider.tests else ())], new)

    def _place(self, routes: dict[int, Route], group: Group, *, can_wait: bool) -> None:
        sites: defaultdict[tuple[Route, Node | None], list[int]] = defaultdict(list)
        unplaced, self._unplaced = self._unplaced, []
        for prefix in dict.fromkeys(unplaced):
            goal = self._goal(prefix)
            sites[routes[prefix], goal.node if goal else None].append(prefix)
        for (route, node), prefixes in sites.items():
            if not node:
                group.start(self._place_nameless(route, prefixes, group))
            elif site := self._site(route, self._goal(prefixes[0]), prefixes, can_wait=can_wait):
                group.start(self._place_named(route, site, prefixes, group))
            else:
                self._unplaced += prefixes

    def _site(
        self, route: Route, name: Hashable, prefixes: list[int], *, can_wait: bool
    ) -> Site | None:
        """None if it `can_wait` for a fitter prefix to trace a new one toward."""
        if site := route.site(name):
            return site
        # A prefix whose end was revised may lead a tree already.
        free = [prefix for prefix in prefixes if prefix not in self._destination.leaders]
        leader = min(free, key=self._unfitness, default=-1)
        if not free or (can_wait and self._unfitness(leader) > 1):
            return None
        expected = len(prefixes) * len(self.prefixes) // len(self._ends)
        return route.add_site(self._tree(leader, route.tree), expected, name)

    async def _place_named(
        self, route: Route, site: Site, prefixes: list[int], group: Group
    ) -> None:
        """The site's walks may find that its last hop's address stands for two hops."""
        await self._join(route, site, prefixes)
        leaders = self._destination.leaders
        if nameless := [k for k in prefixes if not (k in leaders or self._goal(k))]:
            await self._place_nameless(route, nameless, group)

    async def _place_nameless(self, route: Route, prefixes: list[int], group: Group) -> None:
        """Many routers may answer from one address that is no identity, such as a link-local one.
        The way there from the last router that has one tells them apart."""
        tracer, rank = self._tracer, self._tracer.rank(self._destination, Stage.GRAFT)
        sites: defaultdict[Hashable, list[int]] = defaultdict(list)

        async def name(prefix: int) -> None:
            end = self._ends[prefix]
            flow, way = tracer.flows.steady(end.vantage, prefix, rank), [end.last_hop]
            with suppress(Unsent):
                for hop in range(end.hop - 1, 0, -1):
                    before = await tracer.ask(flow, hop, (), "graft")
                    way.append(flow.results[hop].responder)
                    if before:
                        break
            # The prefix that its tree was traced to belongs there.
            sites[route.tree.goal if prefix == route.tree.prefix else tuple(way)].append(prefix)

        await tracer.tasks.each(prefixes, name, min(len(prefixes), constants.LARGE_BLOCK))
        for way, some in sites.items():
            if site := self._site(route, way, some, can_wait=False):
                group.start(self._join(route, site, some))

    async def _join(self, route: Route, site: Site, prefixes: list[int]) -> None:
        """Those that do not go as the site's tree does get a tree of their own."""
        tasks, destination = self._tracer.tasks, self._destination
        ends = {prefix: self._ends[prefix] for prefix in prefixes}
        is_sure = not destination.spare_trees
        kinds: defaultdict[Hashable, list[int]] = defaultdict(list)
        for prefix, spot in (await route.join(site, ends, is_sure=is_sure)).items():
            goal = self._goal(prefix)
            kinds[site, spot, goal.node.interfaces[0] if goal else None].append(prefix)

        async def move(kind: Hashable, some: list[int]) -> None:
            free = [prefix for prefix in some if prefix not in destination.leaders]
            is_new = kind not in self._asides and bool(free)
            if is_new and (not site.written.value or destination.take_tree()):
                destination.leaders.add(leader := min(free, key=self._unfitness))
                self._asides[kind] = tasks.spawn(self._span(leader))
            if spanning := self._asides.get(kind):
                aside = await spanning
                await self._join(aside, aside.own, some)
            else:
                await route.join(site, {prefix: ends[prefix] for prefix in some}, is_sure=True)

        await tasks.gather(move(*each) for each in kinds.items())
