"""The last map's paths, as far as this round has seen every link of them again."""

from itertools import pairwise
from typing import NamedTuple

from hopfleet.core.tasks import Future, Group
from hopfleet.planner.approaches import Hop
from hopfleet.planner.blocks import Block
from hopfleet.planner.memory import Memory
from hopfleet.planner.pairs import Pairs
from hopfleet.planner.replay import SAME_CHANCE, Replay
from hopfleet.planner.trace import Trace
from hopfleet.planner.tracer import Tracer
from hopfleet.planner.tree import Tree

# One vantage and one tree in so many inherit nothing, in turn, so that no error lasts.
RENEWAL = 8
TAIL_HOPS = 8  # of a tree, which it inherits without a check
FLOWS_TO_KEEP = 2  # the first may take a balancer's other branch
MOST_PAST_HOT = 4  # hops

# After a shard's replay, trees wait for its gaps to be confirmed, and for other shards to finish.
GAP_CHECKS_S = 2.0
OTHER_SHARDS = 0.1  # of the time that the replay took here


class OldPath(NamedTuple):
    hops: list[Hop]
    crossing: int  # its place in `hops`


class Heritage:
    _replay: Replay  # once it is `ready`

    def __init__(self, tracer: Tracer, group: Group, memory: Memory) -> None:
        self._tracer = tracer
        self._group = group
        self._memory = memory
        self.ready: Future[None] = Future()

    async def take_up(self, pairs: Pairs, blocks: list[Block]) -> None:
        """See the last map's links again. Trees wait until that is `ready`."""
        prober = self._tracer.prober
        replay = self._replay = Replay(self._tracer, pairs, self._memory, blocks)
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
                if self._holds(hops):
                    tree.extend(hops)

    def paths(self, tree: Tree) -> dict[int, OldPath]:
        """Those of the tree's forebear, by vantage, for `keep`."""
        paths = {}
        if tree.forebear is not None:
            for vantage, hops, crossing_hop in self._memory.paths(tree.forebear):
                if not self._is_renewed(vantage):
                    before = sum(hop <= crossing_hop for hop, _ in hops)
                    paths[vantage] = OldPath(hops, max(before - 1, 0))
        return paths

    async def keep(self, tree: Tree, vantage: int, old: OldPath) -> bool:
        """Adopt a path if a probe still finds it where it entered the tree."""
        tracer, (hops, crossing) = self._tracer, old
        if not self._holds(hops):
            return False
        places = range(crossing, min(crossing + MOST_PAST_HOT, len(hops) - 1) + 1)
        place = next((i for i in places if not tracer.is_hot(hops[i][1])), places[-1])
        for _ in range(FLOWS_TO_KEEP):
            if await self._finds(tree, vantage, hops, place):
                tracer.approaches.add_path(vantage, hops[: crossing + 1])
                tree.extend(hops[crossing:])
                tree.cross(vantage, hops[crossing])
                return True
        return False

    async def _finds(self, tree: Tree, vantage: int, hops: list[Hop], place: int) -> bool:
        """The router at that place, or another that follows the one before."""
        tracer, (hop, expected) = self._tracer, hops[place]
        trace = Trace(tracer, tracer.flow(vantage, tree.prefix, tree.priority))
        await trace.probe(hop, "aim", None, expected, SAME_CHANCE)
        if (answer := trace.routers.get(hop)) is None:
            return False
        is_branch = place > 0 and tracer.graph.joins(hops[place - 1][1], answer, 0)
        return is_branch or tracer.ledger.identity(answer) == tracer.ledger.identity(expected)

    def _holds(self, hops: list[Hop]) -> bool:
        return all(
            self._replay.has_seen((near, far, far_hop - near_hop - 1))
            for (near_hop, near), (far_hop, far) in pairwise(hops)
        )

    def _is_renewed(self, number: int) -> bool:
        return (number + self._memory.version) % RENEWAL == 0
