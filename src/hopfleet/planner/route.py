"""One routing class: a tree from every vantage, and a tail for each of its other last hops."""

from collections.abc import Callable, Iterable
from dataclasses import dataclass

from hopfleet.core.tasks import Future, Task, Work
from hopfleet.planner import constants
from hopfleet.planner.checks import check_steps
from hopfleet.planner.faces import ask_for_faces
from hopfleet.planner.grafting import Border, graft
from hopfleet.planner.graph import Interface
from hopfleet.planner.loops import turn_back
from hopfleet.planner.search import Search
from hopfleet.planner.spines import Spines
from hopfleet.planner.tracer import Tracer
from hopfleet.planner.tree import Tree


@dataclass(eq=False)
class Site:
    """The prefixes of one routing class behind one last hop."""

    tree: Tree
    searched: Future[None]
    written: Task[None]
    number: int = 0  # in the order in which its route made them
    has_loop: bool = False


class Route:
    """Searches `tree` once its last walks, `spanned`, are done. It serves about `prefixes`.

    `respan` spans a tree afresh if its route has changed meanwhile, and says whether it did.
    """

    def __init__(
        self,
        tracer: Tracer,
        spines: Spines,
        tree: Tree,
        prefixes: int,
        respan: Callable[[Tree], Work[bool]] | None = None,
        spanned: Task[None] | None = None,
    ) -> None:
        self._respan = respan
        self.tree = tree
        self.members: list[int] = []
        self._tracer, self._spines = tracer, spines
        self._border = Border(tree)
        self._trees: dict[int, int] = {}  # that each prefix has last joined
        self._entrances: list[Interface] = []  # doors lie on spines only
        self._shown: set[Interface] = set()
        searched: Future[None] = Future()
        self.own = Site(tree, searched, tracer.tasks.spawn(self._grow(prefixes, spanned)))
        self._sites = {tree.goal: self.own}
        self._leaders = {tree.prefix}

    @property
    def trees(self) -> list[Tree]:
        """Its own first."""
        return [self.tree, *(site.tree for site in self._sites.values() if site.tree.base)]

    def site(self, goal: Interface | None) -> Site | None:
        aliases = goal.node.interfaces if goal else [goal]
        return next((self._sites[each] for each in aliases if each in self._sites), None)

    def give(self, prefixes: Iterable[int], other: "Route") -> None:
        """Those that are its members."""
        given = set(prefixes)
        other.members += [prefix for prefix in self.members if prefix in given]
        self.members = [prefix for prefix in self.members if prefix not in given]

    def leads(self, prefix: int) -> bool:
        return prefix in self._leaders

    def add_site(self, tail: Tree, prefixes: int) -> Site:
        searched: Future[None] = Future()
        written = self._tracer.tasks.spawn(self._grow_tail(tail, prefixes, searched))
        site = Site(tail, searched, written, len(self._sites))
        self._sites[tail.goal] = site
        self._leaders.add(tail.prefix)
        return site

    async def join(self, site: Site, prefixes: list[int], looping: int | None) -> None:
        self._trees |= dict.fromkeys(prefixes, site.tree.prefix)
        await site.searched
        if looping is not None and not site.has_loop:
            site.has_loop = True
            await turn_back(self._tracer, site.tree, looping)
        await site.written
        first = self._first_like(site)
        await first.written
        for prefix in prefixes:
            if self._trees[prefix] == site.tree.prefix:
                self._trees[prefix] = first.tree.prefix
                self._note_member(prefix, first.tree)

    def _first_like(self, site: Site) -> Site:
        """Two interfaces of a last hop may each get a tree before they are tied. The later one is
        spared the search, and so lacks the branches to the other interface."""
        aliases = site.tree.goal.node.interfaces if site.tree.goal else []
        alike = [self._sites[each] for each in aliases if each in self._sites]
        return min([site, *(each for each in alike if not each.tree.loops)], key=lambda s: s.number)

    def _note_member(self, prefix: int, tree: Tree) -> None:
        """Unless its end has been revised, and it has joined another tree meanwhile."""
        if self._trees.get(prefix, tree.prefix) == tree.prefix:
            self._tracer.prober.note("members", prefix, tree.prefix)

    async def _grow(self, prefixes: int, spanned: Task[None] | None) -> None:
        if spanned and not spanned.done:
            await spanned
            self._border.guess()
        await self._explore(self.tree, prefixes, self.own.searched)
        if prefixes and self._respan and await self._respan(self.tree):
            self._border = Border(self.tree)
            await self._explore(self.tree, prefixes, self.own.searched)
        self._entrances = self.tree.entrances()
        self._shown |= self._spines.write(self.tree)
        self._note_member(self.tree.prefix, self.tree)

    async def _grow_tail(self, tail: Tree, prefixes: int, searched: Future[None]) -> None:
        border = self._border
        await graft(self._tracer, tail, border)
        await self._explore(tail, prefixes, searched)
        await self.own.written  # its search may have moved the doors
        if border is not self._border:
            tail.clear()
            return await self._grow_tail(tail, prefixes, searched)
        await graft(self._tracer, tail, border)
        await Search(self._tracer, tail).enter(self._entrances)
        self._spines.write_tail(tail, self.tree, self._shown)
        if not tail.loops:  # or `join` does, once a successor need not turn back
            self._note_member(tail.prefix, tail)

    async def _explore(self, tree: Tree, prefixes: int, searched: Future[None]) -> None:
        checks = None if tree.loops else self._tracer.tasks.spawn(check_steps(self._tracer, tree))
        await Search(self._tracer, tree).run()
        self._tracer.tasks.resolve(searched, None)
        if checks:
            await checks
        if not tree.loops:
            await ask_for_faces(self._tracer, tree, constants.FEWEST_FACES + 2 * prefixes)
