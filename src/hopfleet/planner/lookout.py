"""One prefix's last hop, for one reply from that router and none from any other.

Probes start past the end of the path, where most cost no budget, and come down until one draws a
reply. Neighbouring prefixes, or the last map, say where to start.
"""

import zlib
from collections import Counter, defaultdict
from collections.abc import Container
from contextlib import suppress

from hopfleet.budget.odds import Context
from hopfleet.core.addresses import Address, is_identity
from hopfleet.core.findings import Ending
from hopfleet.core.probes import MAX_FLOW, Outcome
from hopfleet.planner.memory import Hint
from hopfleet.planner.prober import NO_PRIOR, Flow
from hopfleet.planner.trace import (
    FAMILIAR_GAP_LIMIT,
    LATE_CHANCE,
    MAX_HOPS,
    Abandoned,
    End,
    Trace,
    distance,
    ending_of,
)
from hopfleet.planner.tracer import Tracer

START_QUANTILE = 0.9

# Address Unreachable waits for neighbour discovery. Coming down meanwhile would draw more errors
# from the same router, which matters where one router has very many prefixes.
NEIGHBOUR_DISCOVERY_S = 3.6
PATIENT_AFTER = 200  # probes, since long waits would slow the start

UNTRIED_LATE_CHANCE = 0.5
LEARNING_PREFIXES = 30

ATTEMPTS = 4
FICKLE_TRIES, SCRAMBLED_TRIES = 10, 3
USUAL_LAST_HOP = 64  # prefixes

SILENT_ENDINGS = (Ending.DARK, Ending.REACHED)
REFUSALS = (Outcome.UNREACHABLE, Outcome.PACKET_TOO_BIG)


class Lookout:
    """One vantage, and what it has seen of one block."""

    def __init__(self, tracer: Tracer, priority: int, patient: bool, vantage: int | None) -> None:
        self._tracer = tracer
        self._priority = priority
        self._wait_s = NEIGHBOUR_DISCOVERY_S if patient else 0.0
        self._move(vantage)

    def _move(self, vantage: int | None) -> None:
        self._vantage = vantage
        self.lengths: Counter[int] = Counter()
        self._ends = Context()
        self._learning_until = 0.0
        self.last_hops: dict[Address, tuple[int, Flow]] = {}  # and where a flow met each
        self._contexts: defaultdict[object, Context] = defaultdict(Context)

    async def last_hop(
        self, prefix: int, sites: Container[Address], hint: Hint | None
    ) -> tuple[End, Trace | None]:
        """`sites` are interfaces known to be last hops."""
        tracer = self._tracer
        end = End(Ending.INCONCLUSIVE, 0, 0, None)
        for _ in range(ATTEMPTS):
            if tracer.address(prefix) in tracer.prober.blocklist:
                return End(Ending.BLOCKED, 0, 0, None), None
            while self._vantage is None or not tracer.prober.desk.is_alive(self._vantage):
                if (vantage := await tracer.any_vantage()) is None:
                    return End(Ending.NO_VANTAGE, 0, 0, None), None
                if self._vantage is None or not tracer.prober.desk.is_alive(self._vantage):
                    self._move(vantage)
            vantage = self._vantage
            trace = Trace(tracer, tracer.flow(vantage, prefix, self._priority, roam=False))
            trace.flow.patient = False
            trace.flow.flow = zlib.crc32(trace.flow.target) & MAX_FLOW  # the same every round
            try:
                end = await self._find(
                    trace, sites, hint if hint and hint.vantage == vantage else None
                )
                if end.address and self._is_fickle(vantage, end.address):
                    end, trace = await self._farthest(end, trace, FICKLE_TRIES)
            except Abandoned:
                continue
            trace.flow.prior = NO_PRIOR
            if end.address is not None:
                if not end.loop:
                    self._learn(trace.flow, end, end.address)
                    tracer.graph.transit.update(a for _, a in trace.hops(1, end.hop - 1))
                return end, trace
            if self.lengths:  # the prefix may lie so near that only silent routers are between
                return await Lookout(tracer, self._priority, False, None).last_hop(
                    prefix, sites, None
                )
            self._move(None)  # or this vantage may be cut off from the network
        return end, None

    def _is_fickle(self, vantage: int, last_hop: Address) -> bool:
        """Whether silence after this router is a poor sign, from there, that a path ends."""
        tracer, graph = self._tracer, self._tracer.graph
        is_rare = last_hop in graph.transit and tracer.last_hops.get(last_hop, 0) < USUAL_LAST_HOP
        scrambled = graph.is_scrambled(vantage, self._priority)
        return (is_rare and scrambled) or graph.is_fickle(last_hop)

    def tries_past(self, vantage: int, last_hop: Address) -> int:
        """How many more probes should stay unanswered after this router, by what is known now."""
        tracer, graph = self._tracer, self._tracer.graph
        if last_hop not in graph.transit:
            return 0
        if self._is_fickle(vantage, last_hop):
            return FICKLE_TRIES
        is_rare = tracer.last_hops.get(last_hop, 0) < USUAL_LAST_HOP
        if is_rare and vantage in graph.scrambled_blocks:
            return SCRAMBLED_TRIES
        return int(tracer.lossy or graph.longest_gap.get(last_hop, 0) >= FAMILIAR_GAP_LIMIT)

    async def look_further(self, end: End, flow: Flow) -> tuple[End, Trace] | None:
        """A later end than the one that was found, now that paths are known to go on from it."""
        assert end.address
        with suppress(Abandoned):
            tries = self.tries_past(flow.vantage, end.address)
            further = await self._farthest(end, Trace(self._tracer, flow), tries)
            if further[0].address != end.address and further[0].ending < Ending.NO_REPLY:
                return further
        return None

    async def twin(self, prefix: int, last_hop: Address) -> Address | None:
        """The interface at which another flow toward the prefix ends."""
        tracer, vantage = self._tracer, self._vantage
        if vantage is None or not self.lengths or not is_identity(last_hop):
            return None
        trace = Trace(tracer, tracer.flow(vantage, prefix, self._priority - 1))
        try:
            if last_hop not in self.last_hops:
                return (await self._find(trace, (), None)).address
            hop, _ = self.last_hops[last_hop]
            await trace.probe(hop, "twin", None, last_hop)
            if trace.routers.get(hop, last_hop) == last_hop:
                return None
            return (await trace.to_end(hop)).address
        except Abandoned:
            return None

    async def _find(self, trace: Trace, sites: Container[Address], hint: Hint | None) -> End:
        tracer, contexts = self._tracer, self._contexts
        if not (hint or self.lengths):
            start = round(tracer.usual_length)
            hop = await trace.descend(start, "blind", tracer.blind.__getitem__)
            return await trace.to_end(hop)
        if tracer.prober.now < self._learning_until:  # late errors have not shown themselves yet
            ends = tracer.ledger.footprint(self._ends)
            prior = [
                (account, UNTRIED_LATE_CHANCE * chance) for account, chance in ends if chance > 0.05
            ]
            trace.flow.prior = prior, self._learning_until
        start = hint.hop + 1 if hint else self._start()
        context = contexts["start", hint and hint.ending]
        guess = hint.last_hop if hint and hint.ending == Ending.UNREACHABLE else None
        wait_s = self._wait_s if context.trials > PATIENT_AFTER else 0.0
        result = await trace.probe(start, "census", context, guess, wait_s=wait_s)
        if result.outcome in REFUSALS and result.responder in sites:
            return End(ending_of(result), result.code, distance(result), result.responder)
        if hint and start not in trace.routers:
            await trace.probe(hint.hop, "census", contexts["hinted"], hint.last_hop)
        # A reply says how far away its sender is, which makes the next probe unlike the others.
        kind = result.responder is None, hint is None
        return await trace.to_end(await trace.descend(start, "census", lambda h: contexts[kind, h]))

    async def _farthest(self, end: End, trace: Trace, tries: int) -> tuple[End, Trace]:
        """Where one flow has paths of several lengths, silence after a router may only mean that
        the next probe took a shorter one. At the greatest length, only the last hop can answer."""
        tracer, graph = self._tracer, self._tracer.graph
        while end.address in graph.transit and end.ending in SILENT_ENDINGS and end.hop < MAX_HOPS:
            offsets = sorted({1, 1 + graph.longest_gap.get(end.address, 0)}) * tries
            others = [(end.hop + offset, Trace(tracer, trace.flow)) for offset in offsets]
            futures = [
                tracer.prober.probe(
                    trace.flow,
                    end.hop + offset,
                    "retry",
                    graph.around(end.address, offset),
                    end.address,
                    LATE_CHANCE,
                )
                for offset in offsets
            ]
            for (hop, other), future in zip(others, futures, strict=True):
                other.keep(hop, await future)
            if (longer := next((other for other in others if other[1].routers), None)) is None:
                break
            hop, trace = longer
            end = await trace.to_end(hop)
        return end, trace

    def _learn(self, flow: Flow, end: End, address: Address) -> None:
        tracer = self._tracer
        tracer.last_hops[address] = tracer.last_hops.get(address, 0) + 1
        if flow.vantage == self._vantage and end.ending is not Ending.HOP_LIMIT:
            if not self.lengths:
                tracer.usual_length += (end.hop - tracer.usual_length) / 10
            self.lengths[end.hop] += 1
            self.last_hops[address] = end.hop, flow
            if self._ends.trials < LEARNING_PREFIXES:
                self._ends.tried()
                self._ends.answered(address)
                self._learning_until = tracer.prober.now + NEIGHBOUR_DISCOVERY_S

    def _start(self) -> int:
        shorter, total = 0, self.lengths.total()
        for length in sorted(self.lengths):
            shorter += self.lengths[length]
            if shorter >= START_QUANTILE * total:
                break
        return length + 1
