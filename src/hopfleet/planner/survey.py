"""The default plan: each prefix's last hop, then a tree for each distinct way of getting there."""

from collections import defaultdict
from contextlib import suppress
from itertools import islice

from hopfleet.core.addresses import Address, is_identity
from hopfleet.core.findings import Ending
from hopfleet.core.tasks import Future, Work
from hopfleet.planner.blocks import Prefixes
from hopfleet.planner.census import Lookout
from hopfleet.planner.faces import find_faces
from hopfleet.planner.grafting import Base, Graft
from hopfleet.planner.multipath import Branches
from hopfleet.planner.spanning import span
from hopfleet.planner.stitch import stitch
from hopfleet.planner.trace import Abandoned, End, Trace
from hopfleet.planner.tracer import Tracer
from hopfleet.planner.tree import Tree
from hopfleet.planner.witness import Witnesses

# More blocks are begun only while the fleet has room.
MOST_IN_FLIGHT = 40_000
MOST_BACKLOG = 100

CENSUS_AT_ONCE = 4_000  # prefixes of one block
PREFIXES_PER_LOOKOUT, MOST_LOOKOUTS = 15_000, 3
PATIENT_PREFIXES = 20_000
TWINS_AT = (3, 12, 48, 192)  # prefixes behind one interface
TWIN_FLOWS = 2
SCOUTS = 4

FEW_VANTAGES = 16  # with no more than these, spanning costs what grafting does
BASES_TRIED = 3
INDEXED_DEPTH = 3  # a base is a candidate for trees that meet it this near its end

# Prefixes that must match before the rest of a last hop, or of a block, are taken on trust.
SITE_TRUST, BLOCK_TRUST = 32, 64
MOST_TREES_PER_SITE = 8
MOST_TELLING = 8


class Block:
    def __init__(self, prefixes: Prefixes, rank: int, has_origin: bool) -> None:
        self.prefixes = prefixes
        self.priority = 2 * rank  # and one more for the census, which is long and can wait
        self.has_origin = has_origin
        self.bases: list[Base] = []
        self.telling: list[int] = []  # vantages from which its prefixes have differed
        self.matches = 0
        self.mixed = False  # two prefixes behind one last hop have differed

    def tell(self, vantages: list[int]) -> None:
        self.telling[:] = list(dict.fromkeys(vantages + self.telling))[:MOST_TELLING]


class Site:
    """The prefixes behind one last hop."""

    def __init__(self, block: Block) -> None:
        self.block = block
        self.trees: list[Tree] = []
        self.pending: list[int] = []
        self.placed: list[int] = []  # to look at again if another tree turns up
        self.matches = 0
        self.sorting = False


class Survey:
    def __init__(self, tracer: Tracer, blocks: list[Prefixes]) -> None:
        self._tracer = tracer
        asn = tracer.job.targets.asn
        self.blocks = [Block(b, rank, bool(asn[b[0]])) for rank, b in enumerate(blocks)]
        self.ended: set[int] = set()
        self.looping: set[int] = set()
        self._planted: set[int] = set()
        self._looped: set[int] = set()  # trees whose loops have been explored
        self.sites: dict[Address, Site] = {}
        self.spanned: list[Tree] = []
        self.trees_begun = self.trees_done = 0
        self._bases_at: defaultdict[Address, list[Base]] = defaultdict(list)
        self._open = 0
        self._closed: Future[None] = Future()

    async def run(self) -> None:
        tracer, prober = self._tracer, self._tracer.prober
        await tracer.any_vantage()
        await prober.sleep(0.2)  # for the other agents
        blocks, begun = iter(self.blocks), 0
        while begun < len(self.blocks):
            backlog = tracer.ledger.backlog + len(prober.pools["blind"].queue)
            crowded = max(backlog, len(tracer.tasks.ready) // 10) > MOST_BACKLOG
            if prober.in_flight < MOST_IN_FLIGHT and not crowded:
                for block in islice(blocks, min(4 + begun // 20, 20)):
                    self._begin(self._count(block))
                    begun += 1
            await prober.sleep(0.05)
        while self._open:
            self._closed = Future()
            await self._closed
        await self._include_latecomers()

    def _begin(self, work: Work[None]) -> None:
        async def tracked() -> None:
            await work
            self._open -= 1
            if not self._open:
                self._tracer.tasks.resolve(self._closed, None)

        self._open += 1
        self._tracer.tasks.spawn(tracked())

    async def _include_latecomers(self) -> None:
        tracer = self._tracer
        alive = set(tracer.prober.desk.alive)
        partial = [tree for tree in self.spanned if not alive <= tree.crossings.keys()]
        await tracer.tasks.each(partial, lambda tree: span(tracer, tree), min(len(partial), 1000))

    async def _count(self, block: Block) -> None:
        tracer = self._tracer
        prefixes = [p for p in block.prefixes.tolist() if p not in self.ended]
        tracer.rng.shuffle(prefixes)  # so that the last replies foretell the next
        parts = min(1 + len(prefixes) // PREFIXES_PER_LOOKOUT, MOST_LOOKOUTS)
        loops: list[tuple[int, End, Trace]] = []

        patient = len(prefixes) > PATIENT_PREFIXES
        lookouts = [Lookout(tracer, block.priority + 1, patient) for _ in range(parts)]

        async def count(lookout: Lookout, prefixes: list[int]) -> None:
            trusted: list[tuple[int, Address]] = []

            async def one(prefix: int) -> None:
                end, trace = await lookout.last_hop(prefix, self.sites)
                if end.address and not end.loop and end.address not in tracer.graph.unstable:
                    trusted.append((prefix, end.address))
                if end.loop and trace:
                    self.looping.add(prefix)
                    loops.append((prefix, end, trace))
                else:
                    self._ended(block, prefix, end, trace)
                    if end.address and tracer.last_hops[end.address] in TWINS_AT:
                        self._begin(self._find_twins(lookouts, prefix, end.address))

            for stage in (prefixes[:1], prefixes[1 : 1 + SCOUTS], prefixes[1 + SCOUTS :]):
                await tracer.tasks.each(stage, one, min(len(stage), CENSUS_AT_ONCE // parts))
            doubted = [prefix for prefix, address in trusted if address in tracer.graph.unstable]
            await tracer.tasks.each(doubted, one, min(len(doubted), CENSUS_AT_ONCE // parts))

        await tracer.tasks.gather(count(lookouts[i], prefixes[i::parts]) for i in range(parts))
        # Which router of a loop is the last hop is best told by where other prefixes end.
        for prefix, end, trace in loops:
            if end.address not in self.sites:
                turn = (item for item in trace.routers.items() if item[1] in end.loop)
                known = min((item for item in turn if item[1] in self.sites), default=None)
                end = end._replace(hop=known[0], address=known[1]) if known else end
            self._ended(block, prefix, end, trace)

    async def _find_twins(self, lookouts: list[Lookout], prefix: int, address: Address) -> None:
        """Tie a busy last hop's interfaces together early, since they share one budget."""
        looks = lookouts * (1 + TWIN_FLOWS // len(lookouts))
        for other in await self._tracer.tasks.gather(look.twin(prefix, address) for look in looks):
            if other is not None:
                self._tracer.graph.add_siblings(address, other, terminal=True)
                if other not in self._tracer.graph.longest_gap and address in self.sites:
                    self.sites.setdefault(other, self.sites[address])

    def _ended(self, block: Block, prefix: int, end: End, trace: Trace | None) -> None:
        self.ended.add(prefix)
        vantage = trace.flow.vantage if trace else None
        self._tracer.notebook.note(
            "ends", prefix, end.ending, end.code, vantage, end.hop, end.address
        )
        if end.address is not None and end.ending < Ending.NO_REPLY:
            self.place(block, prefix, end.address, trace, end)

    def site(self, block: Block, address: Address) -> Site:
        key = address if is_identity(address) else address + block.priority.to_bytes(4)
        return self.sites.get(key) or self.sites.setdefault(key, Site(block))

    def place(
        self,
        block: Block,
        prefix: int,
        last_hop: Address,
        trace: Trace | None = None,
        end: End | None = None,
    ) -> None:
        """See to it that a prefix gets a tree."""
        site = self.site(block, last_hop)
        if prefix in self._planted:
            return
        if not site.trees:
            self.plant(site, Tree(self._tracer, prefix, block.priority), trace, end)
            return
        site.pending.append(prefix)
        if not site.sorting:
            site.sorting = True
            self._begin(self._sort(site))

    async def _sort(self, site: Site) -> None:
        """Find the tree of each pending prefix, and plant one when a prefix follows none."""
        tracer, block = self._tracer, site.block
        witnesses = Witnesses(tracer, block.priority + 1, block.telling)
        while site.pending:
            await site.trees[-1].ready
            alone = len(site.trees) == 1
            unmixed = block.matches >= BLOCK_TRUST and not block.mixed
            if alone and (site.matches >= SITE_TRUST or unmixed):
                batch, site.pending = site.pending, []
                found: list[Tree | int] = [site.trees[0]] * len(batch)
            else:
                size = 6 + site.matches if alone else 32 + 4 * site.matches
                batch, site.pending = site.pending[:size], site.pending[size:]
                found = await tracer.tasks.gather(witnesses.match(p, site.trees) for p in batch)
                site.matches += len(batch)
                block.matches += len(batch)
            strangers = []
            for prefix, tree in zip(batch, found, strict=True):
                if isinstance(tree, int) and len(site.trees) < MOST_TREES_PER_SITE:
                    strangers.append((prefix, tree))
                    continue
                site.placed.append(prefix)
                chosen = tree if isinstance(tree, Tree) else site.trees[0]
                self._join(prefix, chosen)
            if strangers:
                block.mixed = True
                block.tell([vantage for _, vantage in strangers[:2]])
                site.pending += [prefix for prefix, _ in strangers[1:]] + site.placed[
                    : SITE_TRUST * 4
                ]
                site.placed, site.matches = [], 0
                prefix, vantage = strangers[0]
                trace = Trace(tracer, tracer.flow(vantage, prefix, block.priority))
                self.plant(site, Tree(tracer, prefix, block.priority), trace, None)
        site.sorting = False

    def plant(self, site: Site, tree: Tree, trace: Trace | None, end: End | None) -> None:
        """`trace` is the tree's first, as far as it has come."""
        site.trees.append(tree)
        self._planted.add(tree.prefix)
        self._join(tree.prefix, tree)
        self.trees_begun += 1
        self._begin(self._grow(site, tree, trace, end))

    def _join(self, prefix: int, tree: Tree) -> None:
        self._tracer.notebook.note("members", prefix, tree.prefix)
        self._tracer.on_member(prefix, tree)
        if prefix in self.looping and tree.prefix not in self._looped:
            self._looped.add(tree.prefix)
            self._begin(self._explore_loop(prefix, tree))

    async def _explore_loop(self, prefix: int, tree: Tree) -> None:
        await tree.explored
        await Branches(self._tracer, tree).enumerate_loop(prefix)

    def keep(self, site: Site, tree: Tree) -> None:
        """Take over a tree that an earlier owner finished."""
        site.trees.append(tree)
        self._tracer.tasks.resolve(tree.ready, None)
        self._tracer.tasks.resolve(tree.explored, None)
        self.trees_begun += 1
        self.trees_done += 1
        self._adopt_ends(site, tree)
        if tree.base is None:
            self._enrol(site.block, tree)

    async def _grow(self, site: Site, tree: Tree, trace: Trace | None, end: End | None) -> None:
        tracer = self._tracer
        if trace is not None:
            trace.flow.priority = tree.priority
            known = site.trees[0].path(trace.flow.vantage)
            start = end.hop if end else max(1, known[-1][0] - 2) if known else 1
            with suppress(Abandoned):
                await stitch(trace, tree, start, end=end if start in trace.routers else None)
        tree.base = await self._find_base(site.block, tree)
        if tree.base is None:
            self._enrol(site.block, tree)
            await span(tracer, tree)
        tracer.tasks.resolve(tree.ready, None)
        await Branches(tracer, tree).enumerate()
        tracer.tasks.resolve(tree.explored, None)
        await find_faces(tracer, tree)
        tree.contexts.clear()
        self._adopt_ends(site, tree)
        tracer.notebook.note("trees", tree.prefix, tree.base.prefix if tree.base else None)
        self.trees_done += 1

    def _enrol(self, block: Block, tree: Tree) -> None:
        """Offer a tree that is, or is about to be, spanned as a base for others."""
        self.spanned.append(tree)
        base = Base(tree)
        block.bases.append(base)
        if not block.has_origin:
            for address, onward in tree.onward.items():
                if onward.depth <= INDEXED_DEPTH:
                    self._bases_at[address].append(base)

    def _adopt_ends(self, site: Site, tree: Tree) -> None:
        """The tree's other last hops are the same router, unless they lead to a silent one."""
        for address, onward in tree.onward.items():
            leads_on = address in self._tracer.graph.longest_gap
            if onward.far is None and not leads_on and is_identity(address):
                self.sites.setdefault(address, site)

    async def _find_base(self, block: Block, tree: Tree) -> Tree | None:
        tracer = self._tracer
        tried: list[Base] = []
        while tracer.vantages > FEW_VANTAGES and len(tried) < BASES_TRIED:
            near = [base for address in tree.onward for base in self._bases_at.get(address, ())]
            bases = [base for base in dict.fromkeys(near + block.bases) if base not in tried]
            ready = [base for base in bases if base.tree.ready.done]
            ranked = [(base.disagreements(tree), -base.grafts, i) for i, base in enumerate(ready)]
            if ranked and min(ranked)[0] <= 1:
                base = ready[min(ranked)[2]]
                graft = Graft(tracer, tree, base)
                if await graft.takes(block.telling[:2]):
                    return base.tree
                block.tell(graft.dissenters[:2])
                tried.append(base)
            elif len(ready) < len(bases):
                await next(base for base in bases if base not in ready).tree.ready
            else:
                break
        return None
