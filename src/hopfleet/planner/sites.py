"""Sites: the prefixes behind one last hop, sorted into the trees that they follow."""

from hopfleet.core.addresses import Address, is_identity
from hopfleet.core.findings import Ending
from hopfleet.core.tasks import Group
from hopfleet.planner.blocks import Block
from hopfleet.planner.forest import Forest
from hopfleet.planner.trace import End, Trace
from hopfleet.planner.tracer import Tracer
from hopfleet.planner.tree import Tree
from hopfleet.planner.witness import Witnesses

# Prefixes that must match before the rest of a last hop, or of a block, are taken on trust.
SITE_TRUST, BLOCK_TRUST = 32, 96
FIRST_BATCH = 8
MOST_TREES = 8
NOISE = 0.04  # fewer strangers than this share are put down to balancers
MOST_RESORTED = 128  # when another tree turns up

# In a warm round, prefixes that end as they did stay together, but for this share.
RESORTED_SHARE = 0.2


class Site:
    def __init__(self, block: Block) -> None:
        self.block = block
        self.trees: list[Tree] = []
        self.heirs: dict[int, Tree] = {}  # of the last round's trees
        self.pending: list[int] = []
        self.placed: list[int] = []  # since the last tree turned up
        self.sorting = False


class Sites:
    def __init__(self, tracer: Tracer, group: Group, forest: Forest) -> None:
        self._tracer = tracer
        self._group = group
        self._forest = forest
        self._sites: dict[Address, Site] = {}
        self.ended: set[int] = set()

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
        heir = None if old_tree is None else site.heirs.get(old_tree)
        if heir and self._tracer.rng.random() >= RESORTED_SHARE:
            self._forest.join(prefix, heir)
        elif not site.trees or (old_tree is not None and not heir and self._has_room(site)):
            tree = self.plant(site, Tree(self._tracer, prefix, block.priority), trace, end)
            if old_tree is not None:
                site.heirs[old_tree] = tree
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

    def place(self, site: Site, prefix: int) -> None:
        site.pending.append(prefix)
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
            unmixed = block.matches >= BLOCK_TRUST and not block.mixed
            if len(trees) == 1 and (len(site.placed) >= SITE_TRUST or unmixed or tracer.closing):
                for prefix in site.pending:
                    self._forest.join(prefix, trees[0])
                site.pending.clear()
                break
            size = FIRST_BATCH + len(site.placed) if len(trees) == 1 else len(site.pending)
            size = min(size, 4 * (SITE_TRUST + len(site.placed)))
            batch, site.pending = site.pending[:size], site.pending[size:]
            found = await tracer.tasks.gather(witnesses.match(prefix, trees) for prefix in batch)
            block.matches += len(batch)
            strangers = []
            differing = sum(isinstance(match, int) for match in found)
            may_branch = differing > NOISE * len(batch) and self._may_branch(site)
            for prefix, match in zip(batch, found, strict=True):
                if isinstance(match, int) and may_branch:
                    strangers.append((prefix, match))
                elif prefix not in self._forest.trees:
                    site.placed.append(prefix)
                    self._forest.join(prefix, match if isinstance(match, Tree) else trees[0])
            if strangers:
                self._branch_out(site, strangers)
        site.sorting = False

    def _may_branch(self, site: Site) -> bool:
        """Not if it has led to trees on one base before, for those are routed alike."""
        bases = {tree.base or tree for tree in site.trees}
        return len(site.trees) < min(len(bases) + 1, MOST_TREES) and not self._tracer.closing

    def _branch_out(self, site: Site, strangers: list[tuple[int, int]]) -> None:
        """Each stranger comes with a vantage from which it follows none of the site's trees."""
        tracer, block = self._tracer, site.block
        block.mixed = True
        block.tell([vantage for _, vantage in strangers[:2]])
        (prefix, vantage), *others = strangers
        site.pending += [other for other, _ in others] + site.placed[:MOST_RESORTED]
        site.placed = []
        if prefix not in self._forest.trees:
            trace = Trace(tracer, tracer.flow(vantage, prefix, block.priority))
            self.plant(site, Tree(tracer, prefix, block.priority), trace, None)
