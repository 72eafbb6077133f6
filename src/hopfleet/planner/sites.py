"""Sites: the prefixes behind one last hop, sorted into the trees that they follow."""

from collections import defaultdict

from hopfleet.core.addresses import Address, is_identity
from hopfleet.core.findings import Ending
from hopfleet.core.tasks import Group
from hopfleet.planner.blocks import EXPLORATIONS, Block
from hopfleet.planner.forest import Forest
from hopfleet.planner.trace import End, Trace
from hopfleet.planner.tracer import Tracer
from hopfleet.planner.tree import Tree
from hopfleet.planner.witness import Witnesses, distinct

# Prefixes that must match before the rest of a last hop are taken to have no further route.
SITE_TRUST = 24
FIRST_BATCH = 24

# Most tests that look for an unheard-of route are shared out over a block, since an origin's routes
# cut across its last hops. In case they do not, one in so many prefixes gets its own.
PREFIXES_PER_EXPLORATION = 6

MOST_TREES, MOST_ALIKE = 12, 1
NOISE = 0.04  # fewer strangers than this share are put down to balancers

# In a warm round, prefixes that end as they did stay together, but for this share.
RESORTED_SHARE = 0.125


class Site:
    def __init__(self, block: Block) -> None:
        self.block = block
        self.trees: list[Tree] = []
        self.kinds: list[Tree] = []  # those of the trees that surely differ
        self.heirs: dict[int, Tree] = {}  # of the last round's trees
        self.pending: list[int] = []
        self.placed: list[int] = []  # since the last tree turned up
        self.choices: dict[int, tuple[Tree, int]] = {}  # each prefix's tree, and among how many
        self.explored = 0  # tests at places drawn at random
        self.sorting = False

    def candidates(self, prefix: int, trees: list[Tree]) -> list[Tree]:
        """The trees that no earlier test has ruled out."""
        if prefix not in self.choices:
            return trees
        chosen, among = self.choices[prefix]
        return [chosen, *trees[among:]]


class Kin:
    """Sites of one origin, which announces the same kinds of route at each."""

    def __init__(self) -> None:
        self.sites: dict[Site, None] = {}
        self.kinds: list[Tree] = []  # of the site that has most trees


class Sites:
    def __init__(self, tracer: Tracer, group: Group, forest: Forest) -> None:
        self._tracer = tracer
        self._group = group
        self._forest = forest
        self._sites: dict[Address, Site] = {}
        self._kin: defaultdict[Block | Tree, Kin] = defaultdict(Kin)
        self._site_of: dict[int, Site] = {}  # of each prefix, by its latest end
        self.ended: set[int] = set()
        self.confirmed = tracer.notebook.tallies.set("confirmed", int)  # ends, by a second look
        self.unsorted = 0  # prefixes

    def __contains__(self, address: object) -> bool:
        return address in self._sites

    def end(
        self, block: Block, prefix: int, end: End, trace: Trace | None, old_tree: int | None = None
    ) -> None:
        """Record where a prefix ends. `old_tree` is given if it ended there last round too."""
        self.ended.add(prefix)
        vantage = trace.flow.vantage if trace else None
        row = prefix, end.ending, end.code, vantage, end.hop, end.address
        self._tracer.notebook.note("ends", *row)
        if end.ending is Ending.LOOP:
            self._forest.looping.add(prefix)
        if end.address is None or end.ending >= Ending.NO_REPLY or prefix in self._forest.trees:
            return
        site = self.site(block, end.address)
        if self._site_of.get(prefix) is site:
            return
        self._site_of[prefix] = site
        heir = None if old_tree is None else site.heirs.get(old_tree)
        if heir and self._tracer.rng.random() >= RESORTED_SHARE:
            self._forest.join(prefix, heir)
        elif not site.trees or (old_tree is not None and not heir and self._has_room(site)):
            tree = self.plant(site, Tree(self._tracer, prefix, block.priority), trace, end)
            if old_tree is not None:
                site.heirs[old_tree], tree.forebear = tree, old_tree
        else:
            self.place(site, prefix)

    @staticmethod
    def _has_room(site: Site) -> bool:
        """For an heir: every tree so far is one, so the new prefix is known to follow none."""
        return len(site.heirs) == len(site.trees) < MOST_TREES

    def site(self, block: Block, address: Address) -> Site:
        key = address if is_identity(address) else address + block.priority.to_bytes(4)
        return self._sites.get(key) or self._sites.setdefault(key, Site(block))

    def add_twin(self, address: Address, other: Address) -> None:
        """Two last hops of one prefix are one router, unless a silent one follows them."""
        if (
            address in self._sites
            and is_identity(other)
            and other not in self._tracer.graph.transit
        ):
            self._sites.setdefault(other, self._sites[address])

    def plant(self, site: Site, tree: Tree, trace: Trace | None, end: End | None) -> Tree:
        """`trace` is the tree's first, as far as it has come."""
        like = site.trees[0].path(trace.flow.vantage) if site.trees and trace and not end else []
        site.trees.append(tree)
        self._forest.plant(site.block, tree, trace, end, like[-1][0] if like else 1)
        self._group.start(self.adopt_ends(site, tree))
        return tree

    async def adopt_ends(self, site: Site, tree: Tree) -> None:
        for stage in (tree.ready, tree.explored):
            await stage
            for _, address in tree.ends:
                if is_identity(address) and address not in self._tracer.graph.transit:
                    self._sites.setdefault(address, site)

    def place(self, site: Site, *prefixes: int) -> None:
        site.pending += prefixes
        self.unsorted += len(prefixes)
        if not site.sorting:
            site.sorting = True
            self._group.start(self._sort(site))

    async def _sort(self, site: Site) -> None:
        """Find the tree of each pending prefix, and plant one when a prefix follows none."""
        tracer, block = self._tracer, site.block
        witnesses = Witnesses(tracer, block.priority + 1, block.telling)
        while site.pending:
            trees = list(site.trees)
            for tree in trees:
                await tree.ready
            await tracer.fresh_news()
            site.kinds = distinct(tracer, trees)
            kinds = self._related_kinds(site)
            is_trusted = len(site.placed) >= SITE_TRUST or tracer.closing
            batch = self._take(site, len(site.pending) if is_trusted else FIRST_BATCH * len(trees))
            explored = 0 if is_trusted else self._explorations(site, len(batch))
            matches = await tracer.tasks.gather(
                self._match(
                    site,
                    trees,
                    witnesses,
                    prefix,
                    [] if is_trusted else kinds,
                    n < explored,
                )
                for n, prefix in enumerate(batch)
            )
            found = dict(zip(batch, matches, strict=True))
            strangers = [(p, match) for p, match in found.items() if isinstance(match, int)]
            may_branch = len(strangers) > NOISE * len(batch) and self._may_branch(site)
            for prefix, match in found.items():
                if not (isinstance(match, Tree) or may_branch):
                    self._join(site, prefix, site.candidates(prefix, trees)[0], trees)
            if may_branch:
                self._branch_out(site, strangers, len(kinds))
            elif len(self._related_kinds(site)) > len(kinds):
                self._sort_again(site)
        site.sorting = False

    async def _match(
        self,
        site: Site,
        trees: list[Tree],
        witnesses: Witnesses,
        prefix: int,
        kinds: list[Tree],
        explore: bool,
    ) -> Tree | int:
        """A match counts at once, or a crash would undo all the tests of a long batch."""
        match = await witnesses.match(prefix, site.candidates(prefix, trees), kinds, explore)
        if isinstance(match, Tree):
            self._join(site, prefix, match, trees)
        return match

    def keep(self, site: Site, prefix: int, tree: Tree) -> None:
        """Take over a prefix that an earlier owner placed, and the tests that went with it."""
        self._site_of[prefix] = site
        self._forest.count(prefix, tree)
        if prefix != tree.prefix:
            site.placed.append(prefix)
            if tree in site.trees:
                site.choices[prefix] = tree, len(site.trees)
            site.explored = len(site.placed) // PREFIXES_PER_EXPLORATION

    def relate(self) -> None:
        """Take over what an earlier owner knew of related sites, which it has sorted already."""
        for site in dict.fromkeys(self._sites.values()):
            if site.placed and site.trees:  # a prefix may follow the tree of another site
                site.kinds = distinct(self._tracer, site.trees)
                for kin in self._kin_of(site):
                    kin.sites[site] = None
                    if len(site.kinds) > max(len(kin.kinds), 1):
                        kin.kinds = site.kinds

    def _take(self, site: Site, count: int) -> list[int]:
        batch, site.pending = site.pending[:count], site.pending[count:]
        self.unsorted -= len(batch)
        return batch

    @staticmethod
    def _explorations(site: Site, most: int) -> int:
        size = most + len(site.placed) + len(site.pending)
        own = min(max(-(-size // PREFIXES_PER_EXPLORATION) - site.explored, 0), most)
        shared = min(site.block.explorations, most - own)
        site.block.explorations -= shared
        site.explored += own + shared
        return own + shared

    def _join(self, site: Site, prefix: int, tree: Tree, among: list[Tree]) -> None:
        if prefix not in self._forest.trees and self._site_of.get(prefix, site) is site:
            site.placed.append(prefix)
            if site.choices.get(prefix, (None,))[0] is not tree:
                self._forest.join(prefix, tree)
            site.choices[prefix] = tree, len(among)

    def _related_kinds(self, site: Site) -> list[Tree]:
        """The trees of a related site, if it has more kinds. Sites that prove to have fewer
        were sorted without knowing what to look for."""
        trees, related = site.kinds, self._kin_of(site)
        for kin in related:
            kin.sites[site] = None
            if len(trees) > max(len(kin.kinds), 1):
                kin.kinds = trees
                for other in kin.sites:
                    if len(other.kinds) < len(trees) and not other.sorting:
                        self._sort_again(other)
        kinds = max((kin.kinds for kin in related), key=len)
        return kinds if len(kinds) > len(trees) else []

    def _kin_of(self, site: Site) -> list[Kin]:
        keys: list[Block | Tree] = [site.block]
        if not site.block.has_origin:
            keys += [tree.base or tree for tree in site.kinds]
        return [self._kin[key] for key in keys]

    def _sort_again(self, site: Site) -> None:
        if not self._tracer.closing:
            placed, site.placed = site.placed, []
            self.place(site, *placed)

    def _may_branch(self, site: Site) -> bool:
        """Not if it has led to trees that are routed alike too often."""
        most = min(len(site.kinds) + 1 + MOST_ALIKE, MOST_TREES)
        return len(site.trees) < most and not self._tracer.closing

    def _branch_out(self, site: Site, strangers: list[tuple[int, int]], kinds: int) -> None:
        """Each stranger comes with a vantage from which it follows none of the site's trees."""
        tracer, block = self._tracer, site.block
        if len(site.kinds) >= kinds:
            block.explorations = EXPLORATIONS
        block.tell([vantage for _, vantage in strangers[:2]])
        # A loop's way back would be taken for a part of the tree.
        strangers.sort(key=lambda stranger: stranger[0] in self._forest.looping)
        # A tree takes seconds to grow, so where there are many routes, several are tried at once.
        count = 2 if max(len(site.kinds), kinds) > 2 else 1
        count = min(count, MOST_TREES - len(site.trees))
        placed, site.placed = site.placed, []
        for prefix, _ in strangers:  # an earlier choice for them was wrong
            site.choices.pop(prefix, None)
        self.place(site, *(prefix for prefix, _ in strangers[count:]), *placed)
        for prefix, vantage in strangers[:count]:
            if prefix not in self._forest.trees:
                trace = Trace(tracer, tracer.flow(vantage, prefix, block.priority))
                self.plant(site, Tree(tracer, prefix, block.priority), trace, None)
