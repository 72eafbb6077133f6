"""One routing class: a tree from every vantage, and a tail for each of its other last hops."""

from collections.abc import Hashable, Iterable, Mapping
from dataclasses import dataclass
from itertools import takewhile

from hopfleet.core.findings import Ending
from hopfleet.core.tasks import Future, Task
from hopfleet.planner import constants
from hopfleet.planner.arrivals import Arrivals
from hopfleet.planner.census import End
from hopfleet.planner.checks import check_steps
from hopfleet.planner.faces import ask_for_faces
from hopfleet.planner.grafting import Border, graft
from hopfleet.planner.graph import Interface
from hopfleet.planner.loops import turn_back
from hopfleet.planner.search import Search
from hopfleet.planner.spines import Spines
from hopfleet.planner.spots import Spot, Spots
from hopfleet.planner.tracer import Tracer
from hopfleet.planner.tree import Tree
from hopfleet.planner.unsteady import list_branches


@dataclass(eq=False)
class Site:
    """The prefixes of one routing class behind one last hop."""

    tree: Tree
    searched: Future[None]
    written: Task[bool]  # False for a tail whose own prefix does not come by its base
    arrivals: Arrivals
    has_loop: bool = False


class Route:
    """Searches `tree` once its last walks, `spanned`, are done. It serves about `prefixes`."""

    def __init__(
        self,
        tracer: Tracer,
        spines: Spines,
        tree: Tree,
        prefixes: int,
        spanned: Task[None] | None = None,
    ) -> None:
        self.tree = tree
        self.members: list[int] = []
        self.joined: dict[int, tuple[int, End]] = {}  # each prefix that is in a tree, with that
        self._tracer, self._spines = tracer, spines
        self._border = Border(tree)
        self._trees: dict[int, int] = {}  # that each prefix has last joined
        self._entrances: list[Interface] = []  # doors lie on spines only
        self._shown: set[Interface] = set()
        searched: Future[None] = Future()
        written = tracer.tasks.spawn(self._grow(prefixes, spanned))
        self.own = Site(tree, searched, written, Arrivals(tracer, tree))
        self._sites: dict[Hashable, Site] = {tree.goal: self.own}

    @property
    def trees(self) -> list[Tree]:
        """Its own first."""
        tails = (k.tree for k in self._sites.values() if k.tree.base and k.written.value)
        return [self.tree, *tails]

    def site(self, goal: Hashable) -> Site | None:
        """By last hop, or by the name that it was given for want of one."""
        aliases = goal.node.interfaces if isinstance(goal, Interface) else [goal]
        return next((self._sites[each] for each in aliases if each in self._sites), None)

    def give(self, prefixes: Iterable[int], other: "Route") -> None:
        """Those that are its members."""
        given = set(prefixes)
        other.members += [prefix for prefix in self.members if prefix in given]
        self.members = [prefix for prefix in self.members if prefix not in given]

    def add_site(self, tail: Tree, prefixes: int, name: Hashable = None) -> Site:
        searched: Future[None] = Future()
        written = self._tracer.tasks.spawn(self._grow_tail(tail, prefixes, searched))
        site = Site(tail, searched, written, Arrivals(self._tracer, tail))
        self._sites[name or tail.goal] = site
        return site

    async def join(
        self, site: Site, ends: Mapping[int, End], *, is_sure: bool
    ) -> dict[int, Spot | None]:
        """Put prefixes in a site's tree. Unless it `is_sure` of them, returns those instead that
        take another way."""
        self._trees |= dict.fromkeys(ends, site.tree.prefix)
        strangers: dict[int, Spot | None] = dict.fromkeys(ends)
        is_written = await site.written  # by when a tail has all its entrances
        looping = [prefix for prefix, end in ends.items() if end.ending is Ending.LOOP]
        turning = None
        if looping and is_written and not site.has_loop:
            site.has_loop = True
            turning = self._tracer.tasks.spawn(turn_back(self._tracer, site.tree, looping[0]))
        for each in dict.fromkeys([self._first_like(site), site] if is_written else ()):
            if not await each.written:
                continue
            strangers = {} if is_sure else await each.arrivals.strangers(ends)
            if turning:  # a successor would leave the prefixes that are noted
                await turning
            if each is site:  # a prefix whose end was revised may lead a tree already
                leaders = site.tree.destination.leaders
                strangers = {prefix: k for prefix, k in strangers.items() if prefix not in leaders}
            for prefix in ends:
                if prefix not in strangers and self._trees[prefix] == site.tree.prefix:
                    self._trees[prefix] = each.tree.prefix
                    self._note_member(prefix, each.tree)
                    self.joined[prefix] = each.tree.prefix, ends[prefix]
            ends = {prefix: end for prefix, end in ends.items() if prefix in strangers}
        return {p: spot for p, spot in strangers.items() if self._trees[p] == site.tree.prefix}

    def _first_like(self, site: Site) -> Site:
        """Two interfaces of a last hop may each get a tree. The later one is spared the search,
        and so lacks the branches to the other interface."""
        if not (goal := site.tree.goal):
            return site
        earlier = takewhile(lambda each: each is not site, self._sites.values())
        alike = (k for k in earlier if not k.tree.loops and k.tree.has_ended_at(goal))
        return next(alike, site)

    def _note_member(self, prefix: int, tree: Tree) -> None:
        """Unless its end has been revised, and it has joined another tree meanwhile."""
        if self._trees.get(prefix, tree.prefix) == tree.prefix:
            self._tracer.prober.note("members", prefix, tree.prefix)

    async def _grow(self, prefixes: int, spanned: Task[None] | None) -> bool:
        if spanned and not spanned.done:
            await spanned
            self._border.guess()
        await self._explore(self.tree, prefixes, self.own.searched)
        if not self.tree.loops:
            self._tracer.pairings.start(list_branches(self._tracer, self.tree))
        self._entrances = self.tree.entrances()
        self._shown |= self._spines.write(self.tree)
        self._note_member(self.tree.prefix, self.tree)
        return True

    async def _grow_tail(self, tail: Tree, prefixes: int, searched: Future[None]) -> bool:
        border = self._border
        await graft(self._tracer, tail, border)
        await self._explore(tail, prefixes, searched)
        await self.own.written  # its search may have moved the doors
        await graft(self._tracer, tail, border)
        await Search(self._tracer, tail).enter(self._entrances)
        if not tail.loops:  # the later grafts have inferred steps too
            await check_steps(self._tracer, tail, prefixes)
        if await self._is_astray(tail):
            tail.destination.leaders.remove(tail.prefix)
            return False
        self._spines.write_tail(tail, self.tree, self._shown)
        if not tail.loops:  # or `join` does, once a successor need not turn back
            self._note_member(tail.prefix, tail)
        return True

    async def _is_astray(self, tail: Tree) -> bool:
        if not tail.destination.spare_trees:
            return False
        spots = Spots.borrowed_by(self._tracer, tail, self.tree)
        return bool(await spots.strangers([tail.prefix])) and tail.destination.take_tree()

    async def _explore(self, tree: Tree, prefixes: int, searched: Future[None]) -> None:
        tasks = self._tracer.tasks
        checks = None if tree.loops else tasks.spawn(check_steps(self._tracer, tree, prefixes))
        await Search(self._tracer, tree).run()
        self._tracer.tasks.resolve(searched, None)
        if checks:
            await checks
        if not tree.loops:
            await ask_for_faces(self._tracer, tree, constants.FEWEST_FACES + 2 * prefixes)
