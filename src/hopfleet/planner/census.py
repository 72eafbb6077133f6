"""The last hop of every prefix in one block."""

from collections import Counter
from itertools import cycle

from hopfleet.core.addresses import Address
from hopfleet.core.findings import Ending
from hopfleet.core.tasks import Group
from hopfleet.planner.blocks import Block
from hopfleet.planner.lookout import MOST_SCOUTS, Lookout
from hopfleet.planner.loops import Loops, busiest
from hopfleet.planner.memory import Hint, Memory
from hopfleet.planner.prober import Flow
from hopfleet.planner.sites import Sites
from hopfleet.planner.trace import End, Trace
from hopfleet.planner.tracer import Tracer

AT_ONCE, AGAIN_AT_ONCE = 4_000, 200  # prefixes
PREFIXES_PER_LOOKOUT, MOST_LOOKOUTS = 15_000, 3
PATIENT_PREFIXES = 20_000  # in a block, from which on it pays to wait for late errors
PREFIXES_PER_SCOUT = 40  # which goes ahead to find how long paths are

TWINS_AT = (6, 24, 96, 300)  # prefixes behind one interface
TWIN_FLOWS = 3
SECOND_OPINIONS = 3


class Census:
    def __init__(
        self, tracer: Tracer, group: Group, sites: Sites, block: Block, memory: Memory | None
    ) -> None:
        self._tracer = tracer
        self._group = group
        self._sites = sites
        self._block = block
        self._memory = memory
        self._lookouts: list[Lookout] = []
        self._seconds: list[Lookout] = []  # for second opinions

    async def take(self) -> None:
        tracer, block = self._tracer, self._block
        prefixes = [p for p in block.prefixes.tolist() if p not in self._sites.ended]
        tracer.rng.shuffle(prefixes)  # so that the last replies foretell the next
        parts = self._divide(prefixes)
        for vantage, _ in parts:
            lookout = Lookout(tracer, block.priority + 1, len(prefixes) > PATIENT_PREFIXES, vantage)
            if vantage is not None:
                lookout.lengths = block.lengths.get(vantage, lookout.lengths)
            self._lookouts.append(lookout)
        await tracer.tasks.gather(
            self._count(lookout, part, AT_ONCE // len(parts))
            for lookout, (_, part) in zip(self._lookouts, parts, strict=True)
        )

    def _divide(self, prefixes: list[int]) -> list[tuple[int | None, list[int]]]:
        """Among lookouts, keeping to the vantages that have seen these prefixes before."""
        hinted = [hint.vantage if (hint := self._hint(p)) else None for p in prefixes]
        hinted = list(map(self._block.begun.get, prefixes, hinted))
        usual = Counter(vantage for vantage in hinted if vantage is not None)
        kept = [vantage for vantage, _ in usual.most_common(MOST_LOOKOUTS)]
        parts: dict[int | None, list[int]] = {vantage: [] for vantage in kept}
        if kept:
            for prefix, vantage, other in zip(prefixes, hinted, cycle(kept)):
                parts.get(vantage, parts[other]).append(prefix)
            return list(parts.items())
        count = min(1 + len(prefixes) // PREFIXES_PER_LOOKOUT, MOST_LOOKOUTS)
        vantages = [*self._block.lengths, *[None] * count]
        return [(vantages[i], prefixes[i::count]) for i in range(count)]

    def _hint(self, prefix: int) -> Hint | None:
        return self._memory.hint(prefix) if self._memory else None

    async def _count(self, lookout: Lookout, prefixes: list[int], width: int) -> None:
        tracer = self._tracer
        looping: list[tuple[End, Trace]] = []
        found: list[tuple[End, Flow]] = []

        async def one(prefix: int) -> None:
            hint = self._hint(prefix)
            end, trace = await lookout.last_hop(prefix, self._sites, hint)
            if end.loop and trace:
                looping.append((end, trace))
                return
            same = hint and (hint.hop, hint.last_hop) == (end.hop, end.address)
            self._sites.end(self._block, prefix, end, trace, hint.tree if hint and same else None)
            if end.address and trace:
                found.append((end, trace.flow))
                if tracer.last_hops[end.address] in TWINS_AT:
                    self._group.start(self._find_twins(prefix, end.address))

        scouts = min(1 + len(prefixes) // PREFIXES_PER_SCOUT, MOST_SCOUTS)
        stages = [prefixes[:scouts], prefixes[scouts:MOST_SCOUTS], prefixes[MOST_SCOUTS:]]
        if lookout.lengths or (prefixes and self._hint(prefixes[0])):
            stages = [prefixes]
        for stage in stages:
            await tracer.tasks.each(stage, one, min(len(stage), width))
        # Last, since where other prefixes end mostly tells which router of a loop is the last.
        loops = Loops(tracer, lookout.last_hops)
        for end, trace in looping:
            self._group.start(self._end_loop(lookout, loops, end, trace))
        self._group.start(self.look_again(lookout, found))

    async def _end_loop(self, lookout: Lookout, loops: Loops, end: End, trace: Trace) -> None:
        tracer, flow = self._tracer, trace.flow
        end = await loops.settle(end, trace)
        self._sites.end(self._block, flow.prefix, end, trace)
        await tracer.mature
        if flow.vantage in tracer.graph.scrambled_blocks and end.address not in lookout.last_hops:
            self._sites.end(self._block, flow.prefix, busiest(tracer, end, trace.routers), trace)

    async def look_again(self, lookout: Lookout, found: list[tuple[End, Flow]]) -> None:
        """Only the grown trees show which routers have successors, and where replies are lost or
        scrambled."""
        tracer = self._tracer

        async def one(item: tuple[End, Flow]) -> None:
            end, flow = item
            later = await self._second_opinion(end, flow) if self._is_ill_placed(flow) else None
            if later is None:
                later = await lookout.look_further(end, flow)
                later = await self._second_opinion(later[0] if later else end, flow) or later
            if later:
                self._sites.end(self._block, flow.prefix, *later)
            self._sites.confirmed.add(flow.prefix)

        await tracer.mature
        await tracer.tasks.each(found, one, min(len(found), AGAIN_AT_ONCE))

    def _is_ill_placed(self, flow: Flow) -> bool:
        """Whether other vantages can tell with one reply what would take this one many."""
        graph, priority = self._tracer.graph, self._block.priority
        if not graph.is_scrambled(flow.vantage, priority):
            return False
        return graph.is_scrambled_at_source(graph.scrambled_for(priority), self._tracer.vantages)

    async def _second_opinion(self, end: End, flow: Flow) -> tuple[End, Trace] | None:
        """Behind a per-packet balancer, a rare long branch draws an end back to a router on the
        way. Another vantage may get there without passing the balancer."""
        tracer, graph, priority = self._tracer, self._tracer.graph, self._block.priority + 1
        if end.address is None or flow.vantage not in graph.scrambled_blocks:
            return None
        if not (end.address in graph.transit or self._is_ill_placed(flow)):
            return None
        scrambled = graph.scrambled_for(priority)
        if not (scrambled or end.address in graph.unstable):
            return None
        for turn in range(SECOND_OPINIONS):
            if (vantage := await tracer.any_vantage(scrambled)) in scrambled:
                break
            if turn == len(self._seconds):
                self._seconds.append(Lookout(tracer, priority, False, vantage))
            other, trace = await self._seconds[turn].last_hop(flow.prefix, self._sites, None)
            if trace and other.address and other.ending < Ending.LOOP:
                is_steady = trace.flow.vantage not in graph.scrambled_blocks
                if is_steady or other.address not in graph.transit:
                    return other, trace
                if tracer.ledger.identity(other.address) == tracer.ledger.identity(end.address):
                    break
        return None

    async def _find_twins(self, prefix: int, address: Address) -> None:
        """Tie a busy last hop's interfaces together early, since they share one budget."""
        lookouts = self._lookouts * max(1, TWIN_FLOWS // len(self._lookouts))
        for other in await self._tracer.tasks.gather(one.twin(prefix, address) for one in lookouts):
            if other is not None:
                self._tracer.graph.add_siblings(address, other, terminal=True)
                self._sites.add_twin(address, other)
