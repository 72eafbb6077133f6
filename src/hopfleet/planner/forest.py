"""Growing trees: each is grafted onto a spanned one if it can be, and spanned if not."""

from collections import defaultdict
from collections.abc import Container
from contextlib import suppress

from hopfleet.core.addresses import Address
from hopfleet.core.findings import Stage
from hopfleet.core.tasks import Group
from hopfleet.planner.blocks import Block
from hopfleet.planner.detours import review
from hopfleet.planner.faces import find_faces
from hopfleet.planner.grafting import Base, Graft
from hopfleet.planner.heritage import Heritage
from hopfleet.planner.loose_ends import LooseEnds
from hopfleet.planner.multipath import Branches
from hopfleet.planner.pairs import Pairs
from hopfleet.planner.spanning import Spanner
from hopfleet.planner.stitch import stitch
from hopfleet.planner.strays import Strays
from hopfleet.planner.trace import Abandoned, End, Trace
from hopfleet.planner.tracer import Tracer
from hopfleet.planner.tree import Tree
from hopfleet.planner.ways_back import find_ways_back

FEW_VANTAGES = 16  # with no more than these, spanning costs what grafting does
BASES_TRIED, MOST_COMPARED = 3, 24
MOST_WAITS = 3  # for a base that is still being spanned
INDEXED_DEPTH = 3  # without origins, a base is tried for trees that meet it this near its end
PATIENCE_S = 6.0  # for the search for branches, whose last flows may wait long at a hot router
LATECOMERS_AT_ONCE = 1_000  # trees

Gates = tuple[int, frozenset[Address]]  # a base's `grafts` and `inner`
GATES: type[Gates] = tuple[int, frozenset[Address]]


class Forest:
    def __init__(self, tracer: Tracer, group: Group, heritage: Heritage | None) -> None:
        self._tracer = tracer
        self._heritage = heritage
        self._group = group
        self._spanner = Spanner(tracer, group, heritage)
        self.pairs = Pairs(tracer, group)
        tracer.graph.on_shared = self.pairs.notice
        self.trees: dict[int, Tree] = {}
        self._loose_ends = LooseEnds(tracer, group, self.pairs)
        self._strays = Strays(tracer, group, self.trees)
        tracer.on_answer = self._notice
        self.explored = self.grown = 0
        self.spanned: list[Tree] = []
        self.looping: set[int] = set()
        self._looped: set[int] = set()  # trees whose loops have been explored
        self._bases: defaultdict[Block, list[Base]] = defaultdict(list)
        self._bases_at: defaultdict[Address, list[Base]] = defaultdict(list)
        self._saved_gates = tracer.notebook.tallies.watch("gates", int, GATES, self._gates)

    def _gates(self) -> dict[int, Gates]:
        bases = (base for of_block in self._bases.values() for base in of_block if base.grafts)
        return {base.tree.prefix: (base.grafts, base.inner) for base in bases}

    def plant(
        self, block: Block, tree: Tree, trace: Trace | None, end: End | None, start: int
    ) -> None:
        """Its first `trace` goes on from its `end` if that is known, and else from `start`."""
        self.trees[tree.prefix] = tree
        tree.block_size = len(block.prefixes)
        self.join(tree.prefix, tree)
        self._group.start(self._grow(block, tree, trace, end, end.hop if end else start))

    def keep(self, block: Block, tree: Tree, stages: Container[int], delay_s: float) -> None:
        """Take over a tree that has its paths, and go on from the `stages` that it has passed."""
        self.trees[tree.prefix] = tree
        tree.block_size = len(block.prefixes)
        if tree.base is None:
            self._enrol(block, tree)
        if Stage.LOOPED in stages:
            self._looped.add(tree.prefix)
        self._group.start(self._refine(tree, stages, delay_s))

    def join(self, prefix: int, tree: Tree) -> None:
        self._tracer.notebook.note("members", prefix, tree.prefix)
        self._tracer.on_member(prefix, tree)
        self.count(prefix, tree)

    def count(self, prefix: int, tree: Tree) -> None:
        """Take account of a member, new or saved."""
        self.pairs.join(prefix, tree)
        tree.add_member()
        if prefix in self.looping and tree.prefix not in self._looped:
            self._looped.add(tree.prefix)
            self._group.start(self._explore_loop(prefix, tree))

    async def include_latecomers(self) -> None:
        """Span every tree from the vantages that were away when it was grown."""
        tracer = self._tracer
        alive = set(tracer.prober.desk.alive)
        partial = [tree for tree in self.spanned if len(alive - tree.crossings.keys() - tree.tried)]
        width = min(len(partial), LATECOMERS_AT_ONCE)
        await tracer.tasks.each(partial, self._spanner.span, width)

    def _notice(self, trace: Trace, hop: int) -> None:
        self._loose_ends.notice(trace, hop)
        self._strays.notice(trace, hop)

    async def _explore_loop(self, prefix: int, tree: Tree) -> None:
        await tree.explored
        await find_ways_back(self._tracer, tree, prefix)
        self._tracer.notebook.note("stages", tree.prefix, Stage.LOOPED)

    async def _grow(
        self, block: Block, tree: Tree, trace: Trace | None, end: End | None, start: int
    ) -> None:
        tracer = self._tracer
        await tracer.informed
        if self._heritage:
            await self._heritage.ready
        if trace is not None:
            trace.flow.priority, trace.flow.patient = tree.priority, True
            with suppress(Abandoned):
                await stitch(trace, tree, start, end=end if start in trace.routers else None)
        if self._heritage:
            self._heritage.endow(tree)
        tree.base = await self._find_base(block, tree)
        if tree.base is None:
            self._enrol(block, tree)
            await self._spanner.span(tree)
        tracer.notebook.note("trees", tree.prefix, tree.base.prefix if tree.base else None)
        await self._refine(tree, ())

    async def _refine(self, tree: Tree, stages: Container[int], delay_s: float = 0) -> None:
        tracer, is_explored = self._tracer, Stage.EXPLORED in stages
        await tracer.informed
        tracer.tasks.resolve(tree.ready, None)
        if delay_s and not is_explored:
            await tracer.prober.sleep(delay_s)
        if Stage.REVIEWED not in stages:
            self._group.start(self._review(tree, resumed=Stage.REVIEWING in stages))
        if not is_explored:
            tracer.tasks.spawn(self._go_on_after(tree, PATIENCE_S))
            branches = Branches(tracer, tree, self.pairs.joins)
            await branches.enumerate(resumed=Stage.SEARCHING in stages)
        self._go_on(tree)
        if not is_explored:
            await find_faces(tracer, tree)
            tracer.notebook.note("stages", tree.prefix, Stage.EXPLORED)
        self.grown += 1

    async def _go_on_after(self, tree: Tree, seconds: float) -> None:
        await self._tracer.prober.sleep(seconds)
        self._go_on(tree)

    def _go_on(self, tree: Tree) -> None:
        if not tree.explored.done:
            self._tracer.tasks.resolve(tree.explored, None)
            self.explored += 1

    async def _review(self, tree: Tree, *, resumed: bool) -> None:
        await tree.explored
        await review(self._tracer, tree, resumed=resumed)
        self._tracer.notebook.note("stages", tree.prefix, Stage.REVIEWED)

    def _enrol(self, block: Block, tree: Tree) -> None:
        """Offer a tree that is, or is about to be, spanned as a base for others."""
        self.spanned.append(tree)
        base = Base(tree)
        base.grafts, base.inner = self._saved_gates.get(tree.prefix, (0, frozenset()))
        self._bases[block].append(base)
        if not block.has_origin:
            for address, onward in tree.onward.items():
                if onward.depth <= INDEXED_DEPTH:
                    self._bases_at[address].append(base)

    async def _find_base(self, block: Block, tree: Tree) -> Tree | None:
        tracer = self._tracer
        tried: list[Base] = []
        waits = 0
        while tracer.vantages > FEW_VANTAGES and len(tried) < BASES_TRIED:
            near = [base for address in tree.onward for base in self._bases_at.get(address, ())]
            bases = [base for base in dict.fromkeys(near + self._bases[block]) if base not in tried]
            bases = [base for base in bases if not tree.is_stranger_to(base.tree)]
            ready = [base for base in bases if base.tree.ready.done]
            likely = ready[:MOST_COMPARED]
            ranked = [(base.disagreements(tree), -base.grafts, i) for i, base in enumerate(likely)]
            if ranked and min(ranked)[0] <= 1:
                base = ready[min(ranked)[2]]
                graft = Graft(tracer, tree, base)
                if await graft.takes(block.telling[:2]):
                    return base.tree
                block.tell(graft.dissenters[:2])
                tried.append(base)
            elif len(ready) < len(bases) and waits < MOST_WAITS and not tracer.closing:
                waits += 1
                await next(base for base in bases if base not in ready).tree.ready
            else:
                break
        return None
