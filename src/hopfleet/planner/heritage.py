"""The last map's paths, as far as this round has seen every link of them again."""

from itertools import pairwise
from typing import NamedTuple

from hopfleet.core.addresses import Address
from hopfleet.core.tasks import Future, Group
from hopfleet.planner.approaches import Hop
from hopfleet.planner.blocks import Block
from hopfleet.planner.graph import Link
from hopfleet.planner.memory import Memory
from hopfleet.planner.pairs import Pairs
from hopfleet.planner.replay import Replay
from hopfleet.planner.tracer import Tracer
from hopfleet.planner.tree import Tree

# One vantage and one tree in so many inherit nothing, in turn, so that no error lasts.
RENEWAL = 8
TAIL_HOPS = 8  # of a tree, which it inherits without a check
GAP_CHECKS_S = 2.0
OTHER_SHARDS = 0.1  # of the time that the replay took here


class OldPath(NamedTuple):
    hops: list[Hop]
    crossing: int  # its place in `hops`


class Heritage:
    def __init__(self, tracer: Tracer, group: Group, memory: Memory) -> None:
        self._tracer = tracer
        self._group = group
        self._memory = memory
        self._seen: set[Link] = set()
        self.ready: Future[None] = Future()

    async def take_up(self, pairs: Pairs, blocks: list[Block]) -> None:
        prober, replay = (
            self._tracer.prober,
            Replay(self._tracer, pairs, self._memory.links(blocks)),
        )
        began = prober.now
        await replay.run()
        self._group.start(replay.make_up())
        others_s = OTHER_SHARDS * (prober.now - began) * (self._tracer.ledger.shards > 1)
        await prober.sleep(GAP_CHECKS_S + others_s)
        self._tracer.tasks.resolve(self.ready, None)

    def endow(self, tree: Tree) -> None:
        """Give a tree the lineage and the last hops of its forebear."""
        if tree.forebear is not None and not self._is_renewed(tree.forebear):
            tree.lineage = self._memory.lineage(tree.forebear)
            for hops in self._memory.tails(tree.forebear, TAIL_HOPS):
                if self.holds(hops):
                    tree.extend(hops)

    def paths(self, tree: Tree) -> dict[int, OldPath]:
        """Those of the tree's forebear, by vantage. Ask whether one `holds` before using it."""
        paths = {}
        if tree.forebear is not None:
            for vantage, hops, crossing_hop in self._memory.paths(tree.forebear):
                if not self._is_renewed(vantage):
                    before = sum(hop <= crossing_hop for hop, _ in hops)
                    paths[vantage] = OldPath(hops, max(before - 1, 0))
        return paths

    def holds(self, hops: list[Hop]) -> bool:
        return all(
            self._has_seen(near, far, far_hop - near_hop - 1)
            for (near_hop, near), (far_hop, far) in pairwise(hops)
        )

    def _has_seen(self, near: Address, far: Address, gap: int) -> bool:
        if (near, far, gap) not in self._seen and self._tracer.graph.joins(near, far, gap):
            self._seen.add((near, far, gap))
        return (near, far, gap) in self._seen

    def _is_renewed(self, number: int) -> bool:
        return (number + self._memory.version) % RENEWAL == 0
