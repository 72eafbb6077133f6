"""One routing class: a tree from every vantage, and a tail for each of its other last hops."""

from collections.abc import Hashable, Mapping
from dataclasses import dataclass
from itertools import takewhile

from hopfleet.core.findings import Ending
from hopfleet.core.tasks import Future, Task
from hopfleet.planner import constants
from hopfleet.planner.last_hops import End
from hopfleet.planner.model.graph import Interface, Node
from hopfleet.planner.model.tree import Tree
from hopfleet.planner.paths.membership import Comparison, Difference, Part, Sign, Table
from hopfleet.planner.paths.steps.attaching import Border, graft
from hopfleet.planner.paths.steps.checks import check_steps
from hopfleet.planner.paths.steps.loops import turn_back
from hopfleet.planner.paths.steps.reply_sources import ask_for_reply_sources
from hopfleet.planner.paths.steps.search import Search
from hopfleet.planner.paths.steps.spines import ReferencePaths
from hopfleet.planner.paths.steps.uplinks import check_uplinks
from hopfleet.planner.paths.tracing.long_ways import trace_back
from hopfleet.planner.paths.tracing.tracer import Tracer


@dataclass(eq=False)
class Site:
    """The prefixes of one routing class behind one last hop."""

    tree: Tree
    prefixes: int  # about
    written: Task[None]
    comparison: Comparison | None = None
    turned: Task[None] | None = None  # a looping prefix has been followed back


class Route:
    """Searches `tree` once it is `spanned`, if only nearly. It serves about `prefixes`."""

    def __init__(
        self,
        tracer: Tracer,
        spines: ReferencePaths,
        table: Table,
        tree: Tree,
        prefixes: int,
        spanned: Future[None] | None = None,
        joined: dict[int, tuple[int, End]] | None = None,
    ) -> None:
        self.tree = tree
        self.joined = {} if joined is None else joined  # the block's prefixes, with their trees
        self._tracer, self._reference_paths, self._table = tracer, spines, table
        self._border = Border(tree)
        self.comparison = Comparison(tracer, table, tree, Part.OUTER, prefixes)
        self.forks = Comparison(tracer, table, tree, Part.FORKS, prefixes)
        self._entrances: list[Interface] = []  # ingresses lie on reference paths only
        self._shown: set[Interface] = set()
        self._written_from: set[Interface] = set()  # ingresses
        self.own = Site(tree, prefixes, tracer.tasks.spawn(self._grow(prefixes, spanned)))
        self._sites: dict[Hashable, Site] = {tree.goal: self.own}

    @property
    def trees(self) -> list[Tree]:
        """Its own first."""
        return [self.tree, *(site.tree for site in self._sites.values() if site.tree.base)]

    def site(self, goal: Hashable) -> Site | None:
        """By last hop, or by the name that it was given for want of one."""
        aliases = goal.node.interfaces if isinstance(goal, Interface) else [goal]
        return next((self._sites[each] for each in aliases if each in self._sites), None)

    def add_site(self, tail: Tree, prefixes: int, name: Hashable = None) -> Site:
        site = Site(tail, prefixes, self._tracer.tasks.spawn(self._grow_tail(tail, prefixes)))
        self._sites[name or tail.goal] = site
        return site

    def tail_to(self, prefix: int) -> Site | None:
        return next(
            (k for k in self._sites.values() if k.tree.base and k.tree.prefix == prefix), None
        )

    def drop(self, site: Site) -> None:
        """Its leader may then lead another tree, whose rows replace its own."""
        self._sites = {name: each for name, each in self._sites.items() if each is not site}
        site.tree.destination.leaders.discard(site.tree.prefix)
        site.tree.destination.is_afresh = True

    async def strangers(self, site: Site, ends: Mapping[int, End]) -> dict[int, Difference]:
        """Prefixes that take another way through the last network than a site's tree does. A
        loop's replies may be from any turn, so nothing is compared with one."""
        await site.written
        tracer, tree = self._tracer, site.tree
        if (end := ends.get(tree.prefix)) and tree.goal:  # the census's flow may be a longer one
            flow = tracer.flows.steady(end.vantage, tree.prefix, tree.destination.rank)
            tracer.pairings.start(trace_back(tracer, tree, flow, end.hop, tree.goal))
        if tree.loops or not ends.keys() - {tree.prefix}:
            return {}
        if site.comparison is None:
            site.comparison = Comparison(tracer, self._table, tree, Part.INNER, site.prefixes)
        return await site.comparison.strangers(ends)

    def signs_against(self, other: Tree) -> list[Sign]:
        """A few routers on its reference paths that another class's tree does not pass."""
        tree, signs = self.tree, dict[Node, Sign]()
        for each in tree, other:
            each.refresh()
        for start, [(vantage, hop)] in tree.ingresses.items():
            for arc in takewhile(
                lambda k: k.near not in other.inside, tree.reference_path(start.node)
            ):
                hop += arc.length
                if arc.far not in other.next and arc.links and arc.far in tree.next:
                    signs.setdefault(arc.far, Sign(tree.prefix, vantage, hop, arc.links[0].far))
                    break
        return sorted(signs.values(), key=lambda each: each.at.node.price)[: constants.FLOW_TRIES]

    async def turn_back(self, site: Site, ends: Mapping[int, End]) -> None:
        await site.written
        if looping := [prefix for prefix, end in ends.items() if end.ending is Ending.LOOP]:
            tracer = self._tracer
            site.turned = site.turned or tracer.tasks.spawn(
                turn_back(tracer, site.tree, looping[0])
            )
            await site.turned

    def first_like(self, site: Site) -> Site:
        """Two interfaces of a last hop may each get a tree. The later one is spared the search,
        and so lacks the branches to the other interface."""
        if not (goal := site.tree.goal):
            return site
        earlier = takewhile(lambda each: each is not site, self._sites.values())
        alike = (k for k in earlier if not k.tree.loops and k.tree.has_ended_at(goal))
        return next(alike, site)

    async def add_late_walks(self) -> None:
        """Once all its trees are written, and the walks that they did not wait for have ended."""
        tracer, tree = self._tracer, self.tree
        if not (late := tree.ingresses.keys() - self._written_from):
            return
        self._border.guess()
        await self._explore(tree, self.own.prefixes)
        shown = self._reference_paths.write(tree, late)

        async def add(site: Site) -> None:
            await site.written
            await graft(tracer, tail := site.tree, self._border)
            await self._explore(tail, site.prefixes)
            self._reference_paths.write_tail(tail, tree, shown, adds=True)

        await tracer.tasks.gather(add(site) for site in self._sites.values() if site.tree.base)

    def _note_leader(self, tree: Tree) -> None:
        """Unless it has joined another tree meanwhile."""
        if tree.prefix not in self.joined:
            self._tracer.prober.note("members", tree.prefix, tree.prefix)

    async def _grow(self, prefixes: int, spanned: Future[None] | None) -> None:
        if spanned and not spanned.done:
            await spanned
            self._border.guess()
        await self._explore(self.tree, prefixes)
        self._entrances = self.tree.entrances()
        self._shown |= self._reference_paths.write(self.tree)
        self._written_from.update(self.tree.ingresses)
        self._note_leader(self.tree)

    async def _grow_tail(self, tail: Tree, prefixes: int) -> None:
        border = self._border
        await graft(self._tracer, tail, border)
        await self._explore(tail, prefixes)
        await self.own.written  # its search may have moved the ingresses
        await graft(self._tracer, tail, border)
        await Search(self._tracer, tail, prefixes).enter(self._entrances)
        if not tail.loops:  # the later grafts have inferred steps too
            await check_steps(self._tracer, tail, prefixes)
        self._reference_paths.write_tail(tail, self.tree, self._shown)
        if not tail.loops:  # which joins once a successor need not turn back
            self._note_leader(tail)

    async def _explore(self, tree: Tree, prefixes: int) -> None:
        tasks = self._tracer.tasks
        checks = None if tree.loops else tasks.spawn(check_steps(self._tracer, tree, prefixes))
        uplinks = None if tree.base else tasks.spawn(check_uplinks(self._tracer, tree))
        await Search(self._tracer, tree, prefixes).run()
        if uplinks:
            await uplinks
            await self.comparison.close()
            if tree.fresh:
                await Search(self._tracer, tree, prefixes).run()
        if checks:
            await checks
        if not tree.loops:
            await ask_for_reply_sources(self._tracer, tree, prefixes)
