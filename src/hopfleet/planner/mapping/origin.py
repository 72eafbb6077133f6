"""One block of targets, from its census to the trees of its routing classes."""

import math
from collections import defaultdict
from collections.abc import Callable, Hashable, Iterable, Iterator, Mapping
from contextlib import suppress
from dataclasses import dataclass
from functools import cached_property
from itertools import chain, compress
from typing import TypeAlias

from hopfleet.core.addresses import Address, is_identity
from hopfleet.core.arrays import NONE
from hopfleet.core.findings import Ending
from hopfleet.core.tasks import Future, Group, Task
from hopfleet.planner import constants
from hopfleet.planner.last_hops import Census, End
from hopfleet.planner.mapping.route import Route, Site
from hopfleet.planner.model.graph import Interface, Node
from hopfleet.planner.model.tree import Destination, Tree
from hopfleet.planner.paths.membership import Difference, Table
from hopfleet.planner.paths.steps.past_targets import look_past_targets
from hopfleet.planner.paths.steps.spanning import Spanning
from hopfleet.planner.paths.steps.spines import ReferencePaths
from hopfleet.planner.paths.tracing.leads import Leads, note_ends
from hopfleet.planner.paths.tracing.tracer import Stage, Tracer
from hopfleet.planner.probing import Unsent

# Which prefix a tree should be traced toward. Probes past the end of the first two cost no budget.
_FITNESS = (Ending.REACHED, Ending.DARK, Ending.UNREACHABLE, Ending.PACKET_TOO_BIG, Ending.LOOP)

USUAL_CLASSES = 8  # in a block, at most; few origins have more providers
TREE_PROBES = 8  # for each vantage, with the searches
TICK_S = 1.0  # in which the census's ends gather
BATCH, BATCHES_AT_ONCE = 512, 8  # prefixes; a batch goes on when its last answer is in

# Of strangers: how they differ, the classes that they have left, and their last map's class.
_Kind: TypeAlias = tuple[Difference, frozenset[Route], Task[Route] | None]


@dataclass(frozen=True)
class Crew:
    """What all of a shard's blocks work with."""

    tracer: Tracer
    census: Census
    spanning: Spanning
    spines: ReferencePaths
    placed: Mapping[int, Address]  # prefixes that a predecessor has put in a tree, and last hops
    outdate: Callable[[Iterable[int]], None]

    @cached_property
    def table(self) -> Table:
        return Table(self.tracer)

    @cached_property
    def leads(self) -> Leads:
        return Leads(self.tracer)


class Origin:
    """A prefix is compared with a class's tree up to the last network, and then with the tail for
    its last hop. If it differs from either, it goes to another class and begins again.

    The last map's classes get their trees at once. Their prefixes still begin with the first class,
    and try their last one next. So they pass a cold round's tests, and classes that have become
    alike merge.
    """

    def __init__(self, crew: Crew, prefixes: list[int], destination: Destination) -> None:
        self.prefixes = prefixes
        self.routes: list[Route] = []
        self.walks = Group(crew.tracer.tasks)  # a few may outlast `place`
        self._crew, self._tracer, self._destination = crew, crew.tracer, destination
        self._ends: dict[int, End] = {}
        self._unexplored: dict[int, End] = {}
        self._fresh: list[int] = []  # from the census
        self._waiting: defaultdict[Route, list[int]] = defaultdict(list)  # for a fit leader
        self._at: dict[int, Route | Site] = {}  # with which each prefix was last to be compared
        self._left: dict[int, frozenset[Route]] = {}  # by strangers
        self._homes: dict[_Kind, Task[Route | None]] = {}
        self._founded: list[tuple[Route | Site | None, Task[Route]]] = []  # for whose strangers
        self._joined: dict[int, tuple[int, End]] = {}
        # Leaders whose trees may still hold: both last hops, and whether two vantages met them.
        self._revised: list[tuple[int, Address, Address, bool]] = []
        self._work = Group(crew.tracer.tasks)
        self._batches = self._moves = 0  # under way: from the census, and from class to class
        self._fit: set[Interface] = set()  # last hops with a prefix that is fit to lead
        self._has_ends: Future[None] = Future()
        self._is_traced = False  # the census has only loops and revisions left
        destination.lossy_after = crew.census.lossy_after
        destination.prefixes = len(prefixes)
        # They may cost about as many probes again as it takes to find the strangers.
        affordable = crew.tracer.allowance(destination).probes // TREE_PROBES
        affordable //= len(crew.tracer.graph.vantages)
        destination.spare_trees = USUAL_CLASSES + math.isqrt(len(prefixes)) + affordable
        unplaced = (prefix for prefix in prefixes if prefix not in crew.placed)
        classes = crew.census.last.classes(unplaced) if crew.census.last else []
        # The last map's classes: their sizes by leader, until it has an end, and their new routes.
        self._awaited = {each[0]: len(each) for each in classes[1 : 1 + destination.spare_trees]}
        self._recalled: dict[int, Task[Route]] = {}
        self._first_leader = classes[0][0] if classes else None
        self._first: Task[Route] | None = None
        self._census = self._tracer.tasks.spawn(self._count())

    async def sort(self) -> None:
        """Span the first tree, as soon as the census has a fit end."""
        await self._has_ends
        if self._ends:
            ends = sorted(self._ends)
            self._first = self._found(min(ends, key=self._demerit), len(self.prefixes))
            self._recall(ends)
            await self._first

    async def place(self) -> None:
        """Put each prefix in a tree for its class and last hop, as the census finds it."""
        while not self._census.done or self._fresh or self._batches or self._moves:
            self._take_ends()
            joined = self._unexplored.keys() & self._joined.keys() if self._is_traced else set()
            if 2 * len(joined) > len(self._unexplored):
                self._look_around(sorted(joined))
            await self._tracer.prober.sleep(TICK_S)
        self._is_traced = True
        self._fit.clear()  # none will come, and nothing would seat a late stranger that waited
        self._take_ends()
        await self._work.finish()
        self._doubt_members()
        for recalled in self._recalled.values():
            self._work.start(self._doubt_merge(recalled))
        await self._work.finish()
        for route in self.routes:
            await route.own.written
        for prefix in chain(*self._waiting.values()):  # each leads a tree, and so can lead no other
            if prefix not in self._joined:
                self._tracer.prober.note("members", prefix, prefix)
        self._crew.outdate(self._moved_leaders())
        self._look_around(list(self._unexplored))

    async def finish(self) -> None:
        await self.walks.finish()
        await self._tracer.tasks.gather(route.add_late_walks() for route in self.routes)

    def _doubt_members(self) -> None:
        """A second vantage may have met a prefix's last hop at a distance that its tree lacks.
        It is then compared with its class again, and at that place."""
        trees = {tree.prefix: (route, tree) for route in self.routes for tree in route.trees}
        doubted: defaultdict[Route, list[int]] = defaultdict(list)
        for prefix in self.prefixes:
            end, joined = self._crew.census.second_ends.pop(prefix, None), self._joined.get(prefix)
            if not (end and joined and end[:2] == joined[1][:2]) or prefix in trees:
                continue
            (route, tree), goal = trees.get(joined[0], (None, None)), self._goal(prefix)
            if not (route and tree and goal) or tree.loops or end.ending is Ending.LOOP:
                continue
            tree.refresh()
            is_odd = goal.node in tree.next and not tree.may_meet(goal.node, (end.vantage, end.hop))
            if is_odd and self._tracer.is_steady(tree, end.vantage):
                self._ends[prefix] = end
                doubted[route].append(prefix)
        for each in doubted.items():
            self._work.start(self._enter(*each))

    async def _doubt_merge(self, recalled: Task[Route]) -> None:
        """A class of the last map may pass another's few tests, though their trees differ."""
        await (own := await recalled).own.written
        if not (joined := self._joined.get(leader := own.tree.prefix)):
            return
        for route in [k for k in self.routes if joined[0] in [tree.prefix for tree in k.trees]]:
            if route is not own and (signs := own.signs_against(route.tree)):
                strangers = await route.comparison.strangers({leader: joined[1]}, signs)
                self._send_away(route, route, strangers)

    def _look_around(self, prefixes: list[int]) -> None:
        """For links that no tree has. It begins while the census still waits out outages, or its
        own silences would have to wait them out afterwards."""
        if ends := {prefix: self._unexplored.pop(prefix) for prefix in prefixes}:
            note_ends(self._tracer, ends, rank := self._destination.rank)
            trees = [tree for route in self.routes for tree in route.trees]
            found = {k: (self._joined.get(k, (k,))[0], end) for k, end in ends.items()}
            self._tracer.pairings.start(look_past_targets(self._tracer, found, trees, rank))
            self._crew.leads.follow(ends)

    async def _count(self) -> None:
        rank = self._tracer.rank(self._destination, Stage.SPAN)
        await self._crew.census.run(self.prefixes, rank, self._on_end, self._on_traced)
        self._tracer.tasks.resolve(self._has_ends, None)

    def _on_traced(self) -> None:
        self._is_traced = True
        if self._ends:
            self._tracer.tasks.resolve(self._has_ends, None)

    def _on_end(self, prefix: int, end: End) -> None:
        if end.last_hop:
            self._revise(prefix, end.last_hop, end)
        if end.ending in _FITNESS and end.last_hop and prefix not in self._crew.placed:
            self._ends[prefix] = self._unexplored[prefix] = end
            self._fresh.append(prefix)
            if goal := self._goal(prefix):
                self._destination.last_hops[goal] = None
                if self._unfitness(prefix) <= 1:
                    self._fit.add(goal)
            if self._first:
                self._recall([prefix])
            elif self._can_begin():
                self._tracer.tasks.resolve(self._has_ends, None)
        elif prefix == self._first_leader:
            self._first_leader = None

    def _revise(self, prefix: int, last_hop: Address, end: End) -> None:
        """Undo what rests on another last hop, in the batch that has the new one."""
        crew, known = self._crew, self._ends.get(prefix)
        former = known.last_hop if known else crew.placed.get(prefix)
        if former is None or crew.census.router(former) == crew.census.router(last_hop):
            return
        leads = prefix in self._destination.leaders
        if leads and known and (known.hop == end.hop or known.vantage != end.vantage):
            self._revised.append((prefix, former, last_hop, known.vantage != end.vantage))
        elif leads or prefix in crew.placed:
            crew.outdate([prefix])
        elif self._joined.pop(prefix, None):  # it is in no tree until it has been placed again
            self._tracer.prober.note("members", prefix, prefix)

    def _moved_leaders(self) -> Iterator[int]:
        """By now two last hops may have proved to be one router, or the former to be no prefix's:
        it only stops some vantages, as the tree shows."""
        router = self._crew.census.router
        for prefix, former, last_hop, may_be_stop in self._revised:
            is_stop = may_be_stop and all(end.last_hop != former for end in self._ends.values())
            if not is_stop and router(former) != router(last_hop):
                yield prefix

    def _can_begin(self) -> bool:
        if (leader := self._first_leader) is not None and leader not in self._ends:
            return False
        is_fit = leader is not None and self._unfitness(leader) <= 1
        is_answered = any(self._unfitness(prefix) == 0 for prefix in self._ends)
        return is_fit or is_answered or len(self._ends) >= constants.FIRST_ENDS

    def _recall(self, ended: list[int]) -> None:
        for prefix in ended:
            size, is_free = self._awaited.pop(prefix, 0), prefix not in self._destination.leaders
            if size and is_free and (size == 1 or self._ends[prefix].ending is not Ending.LOOP):
                route = self._recalled[self._last_class(prefix)] = self._found(prefix, size)
                self._founded.append((None, route))

    def _last_class(self, prefix: int) -> int:
        return last.base(prefix) if (last := self._crew.census.last) else NONE

    def _goal(self, prefix: int) -> Interface | None:
        address = self._ends[prefix].last_hop
        if not (address and is_identity(address)) or address in self._tracer.recurring.addresses:
            return None
        return self._tracer.graph.interface(address)

    def _unfitness(self, prefix: int) -> int:
        return _FITNESS.index(self._ends[prefix].ending)

    def _demerit(self, prefix: int) -> tuple[int, ...]:
        """As a leader. The last one's flows and turns are known."""
        last, unfitness = self._crew.census.last, self._unfitness(prefix)
        return (
            max(unfitness, 1),
            last.standing(prefix) if last else 0,
            prefix != self._first_leader,
            unfitness,
        )

    def _tree(self, prefix: int, base: Tree | None = None) -> Tree:
        graph, goal, end = self._tracer.graph, self._goal(prefix), self._ends[prefix]
        return Tree(
            graph, self._destination, prefix, goal, base, ending=end.ending, witness=end.vantage
        )

    def _found(self, leader: int, size: int, difference: Difference | None = None) -> Task[Route]:
        self._destination.leaders.add(leader)
        return self._tracer.tasks.spawn(self._span(leader, size, difference))

    async def _span(self, prefix: int, size: int, difference: Difference | None) -> Route:
        crew, destination, tree = self._crew, self._destination, self._tree(prefix)
        bad = crew.census.vantages.bad
        vantages = [v for v in range(len(crew.tracer.graph.vantages)) if v not in bad]
        mostly, spanned = Future[None](), Future[None]()
        distance = self._ends[prefix].hop
        self.walks.start(crew.spanning.span(tree, vantages, mostly, distance, spanned))
        await mostly
        destination.learn_networks()
        route = Route(self._tracer, crew.spines, crew.table, tree, size, spanned, self._joined)
        self.routes.append(route)
        if difference:
            route.comparison.take_in(difference)
        return route

    def _take_ends(self) -> None:
        async def admit() -> None:
            while self._first and self._fresh:
                batch = list(dict.fromkeys(self._fresh[:BATCH]))
                del self._fresh[:BATCH]
                for prefix in batch:
                    self._left.pop(prefix, None)
                await self._enter(self._first.value, batch)
            self._batches -= 1

        for _ in range(min(math.ceil(len(self._fresh) / BATCH), BATCHES_AT_ONCE - self._batches)):
            self._batches += 1
            self._work.start(admit())
        for route in list(self._waiting):
            self._seat(route, self._waiting.pop(route))

    def _hold(self, at: Route | Site, prefixes: list[int]) -> dict[int, End]:
        self._at.update(dict.fromkeys(prefixes, at))
        return {prefix: self._ends[prefix] for prefix in prefixes}

    def _held(self, at: Route | Site, prefixes: Iterable[int]) -> list[int]:
        """The others have turned out to be strangers, or their ends have been revised."""
        return [prefix for prefix in prefixes if self._at.get(prefix) is at]

    async def _enter(self, route: Route, prefixes: list[int]) -> None:
        strangers = await route.comparison.strangers(self._hold(route, prefixes))
        self._send_away(route, route, strangers)
        members = {prefix: self._ends[prefix] for prefix in self._held(route, prefixes)}
        self._work.start(self._check_forks(route, members))
        self._seat(route, prefixes)

    async def _check_forks(self, route: Route, members: dict[int, End]) -> None:
        await route.own.written
        self._send_away(route, route, await route.forks.strangers(members))

    async def _release(self, route: Route, strangers: list[int]) -> None:
        """Some may have been given tails before they were found out."""
        leaving = set(strangers)
        for site in filter(None, map(route.tail_to, sorted(leaving & self._destination.leaders))):
            await site.written
            joined = (k for k, (tree, _) in self._joined.items() if tree == site.tree.prefix)
            if site not in self._at.values() and leaving.issuperset(joined):
                route.drop(site)

    def _send_away(self, route: Route, at: Route | Site, strangers: dict[int, Difference]) -> None:
        async def move(kind: _Kind, some: list[int]) -> None:
            await self._release(route, some)
            if kind not in self._homes:
                self._homes[kind] = self._tracer.tasks.spawn(self._find_home(at, kind, some))
            if home := await self._homes[kind]:
                await self._enter(home, some)
            elif isinstance(at, Site):
                self._note(at.tree, self._hold(at, some))
            else:
                self._seat(route, list(self._hold(route, some)))
            self._moves -= 1

        kinds: defaultdict[_Kind, list[int]] = defaultdict(list)
        only = frozenset([route])
        for prefix, difference in strangers.items():
            self._at.pop(prefix, None)
            left = self._left[prefix] = self._left[prefix] | only if prefix in self._left else only
            kinds[difference, left, self._recalled.get(self._last_class(prefix))].append(prefix)
        for each in kinds.items():
            self._moves += 1
            self._work.start(move(*each))

    async def _find_home(self, at: Route | Site, kind: _Kind, strangers: list[int]) -> Route | None:
        """A class that they seem to fit, or else a new one. Those that were founded for other
        strangers `at` the same tree are known to differ."""
        tasks, destination, seen = self._tracer.tasks, self._destination, 0
        difference, left, recalled = kind
        if recalled and await recalled not in left:
            recalled.value.comparison.take_in(difference)
            return recalled.value
        for _ in range(constants.PASSES):  # more may be founded meanwhile
            founded, seen = self._founded[seen:], len(self._founded)
            routes = [await route for source, route in founded if source is not at]
            routes = [route for route in routes if route not in left]
            verdicts = await tasks.gather(each.comparison.fits(strangers[0]) for each in routes)
            if any(verdicts):
                return next(compress(routes, verdicts))
        free = [prefix for prefix in strangers if prefix not in destination.leaders]
        if not (free and destination.take_tree()):
            return None
        size = len(self.prefixes) // (2 + len(self._founded))  # later classes are smaller
        route = self._found(min(free, key=self._demerit), size, difference)
        self._founded.append((at, route))
        return await route

    def _seat(self, route: Route, prefixes: list[int]) -> None:
        """Take members of a class to the sites of their last hops."""
        sites: defaultdict[Node | None, list[int]] = defaultdict(list)
        for prefix in self._held(route, prefixes):
            goal = self._goal(prefix)
            sites[goal.node if goal else None].append(prefix)
        for node, some in sites.items():
            if not node:
                self._work.start(self._place_nameless(route, route, some))
                continue
            is_coming = self._batches + self._moves > 0 and not self._fit.isdisjoint(
                node.interfaces
            )
            can_wait = is_coming or not self._is_traced
            if site := self._site(route, self._goal(some[0]), some, can_wait=can_wait):
                self._work.start(self._place_named(route, site, some))
            else:
                self._waiting[route] += some

    def _site(
        self, route: Route, name: Hashable, prefixes: list[int], *, can_wait: bool
    ) -> Site | None:
        """None if it `can_wait` for a fitter prefix to trace a new one toward."""
        if site := route.site(name):
            return site
        # A prefix whose end was revised may lead a tree already.
        free = [prefix for prefix in prefixes if prefix not in self._destination.leaders]
        leader = min(free, key=self._demerit, default=-1)
        if not free or (can_wait and self._unfitness(leader) > 1):
            return None
        expected = len(prefixes) * len(self.prefixes) // len(self._ends)
        return route.add_site(self._tree(leader, route.tree), expected, name)

    async def _place_named(self, route: Route, site: Site, prefixes: list[int]) -> None:
        """The site's walks may find that its last hop's address stands for two hops."""
        await self._join(route, site, prefixes)
        leaders = self._destination.leaders
        if nameless := [
            k for k in self._held(site, prefixes) if not (k in leaders or self._goal(k))
        ]:
            await self._place_nameless(route, site, nameless)

    async def _place_nameless(self, route: Route, at: Route | Site, prefixes: list[int]) -> None:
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
        for way, named in sites.items():
            some = self._held(at, named)
            if some and (site := self._site(route, way, some, can_wait=False)):
                self._work.start(self._join(route, site, some))

    async def _join(self, route: Route, site: Site, prefixes: list[int]) -> None:
        ends = self._hold(site, prefixes)
        turned = self._tracer.tasks.spawn(route.turn_back(site, ends))
        await site.written  # by when a tail has all its entrances
        for each in dict.fromkeys([route.first_like(site), site]):
            strangers = await route.strangers(each, ends)
            await turned  # a successor would leave the prefixes that are noted
            self._note(
                each.tree, {k: ends[k] for k in self._held(site, ends) if k not in strangers}
            )
            if each is not site:
                ends = {prefix: end for prefix, end in ends.items() if strangers.pop(prefix, None)}
            self._send_away(route, each, strangers)

    def _note(self, tree: Tree, ends: dict[int, End]) -> None:
        for prefix, end in ends.items():
            self._joined[prefix] = tree.prefix, end
            self._tracer.prober.note("members", prefix, tree.prefix)
