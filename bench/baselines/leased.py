"""Textbook Doubletree as a plan for hopfleet's own shards, and so under its per-router leases."""

from contextlib import suppress

from hopfleet.core.findings import Ending
from hopfleet.planner.stitch import stitch
from hopfleet.planner.trace import Abandoned, End, Trace
from hopfleet.planner.tree import Tree

PREFIXES_AT_ONCE = 10_000


class LeasedDoubletree:
    """Pass it to a `Shard` as `make_plan`."""

    def __init__(self, tracer, blocks, saved, previous, vantages=5, start_hop=11):
        self._tracer = tracer
        self._prefixes = [prefix for block in blocks for prefix in block.tolist()]
        self._vantages = vantages
        self._start_hop = start_hop
        self.ended = set(saved["ends"]["prefix"].to_pylist())
        self.trees_begun = self.trees_done = 0

    async def run(self):
        tracer = self._tracer
        tracer.rng.shuffle(self._prefixes)
        pending = enumerate(p for p in self._prefixes if p not in self.ended)
        await tracer.tasks.each(pending, lambda item: self._trace(*item), PREFIXES_AT_ONCE)

    async def _trace(self, age, prefix):
        tracer = self._tracer
        tree = Tree(tracer, prefix, age)
        end, seen_from = End(Ending.NO_VANTAGE, 0, 0, None), None
        for _ in range(self._vantages):
            if tracer.address(prefix) in tracer.prober.blocklist:
                end = End(Ending.BLOCKED, 0, 0, None)
            elif (vantage := await tracer.any_vantage()) is not None:
                trace = Trace(tracer, tracer.flow(vantage, prefix, age, roam=False))
                with suppress(Abandoned):
                    hop = await trace.descend(self._start_hop, "blind", tracer.blind.__getitem__)
                    stop = await trace.forward(hop, tree.onward) if hop else None
                    if isinstance(stop, End) and seen_from is None:
                        end, seen_from = stop, vantage
                    await stitch(trace, tree, hop, end=stop if isinstance(stop, End) else None)
        tracer.notebook.note("ends", prefix, end.ending, end.code, seen_from, end.hop, end.address)
        tracer.notebook.note("members", prefix, prefix)
        tracer.notebook.note("trees", prefix, None)
        self.ended.add(prefix)
