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
from hopfleet.core.tasks import Turnstile
from hopfleet.planner.memory import Hint
from hopfleet.planner.prober import NO_PRIOR, Flow
from hopfleet.planner.trace import (
    FAMILIAR_GAP_LIMIT,
    LATE_CHANCE,
    Abandoned,
    End,
    Trace,
    distance,
    ending_of,
)
from hopfleet.planner.tracer import Tracer

START_QUANTILE = 0.9
MOST_SCOUTS = 6  # at once
MORE_PER_SCOUT = 0.2  # in case none finds a length, as when all paths loop

# Address Unreachable waits for neighbour discovery. Coming down meanwhile would draw more errors
# from the same router, which matters where one router has very many prefixes.
NEIGHBOUR_DISCOVERY_S = 3.6
PATIENT_AFTER = 200  # probes, since long waits would slow the start

UNTRIED_LATE_CHANCE = 0.5
LEARNING_PREFIXES = 30

ATTEMPTS = 4
FICKLE_TRIES, MOST_STEPS_FURTHER = 10, 8
SAME_HOP = -1  # as an offset of `Graph.around`, where 0 stands for retries
RARE_LAST_HOP, USUAL_LAST_HOP = 12, 64  # prefixes

SILENT_ENDINGS = (Ending.DARK, Ending.REACHED)
REFUSALS = (Outcome.UNREACHABLE, Outcome.PACKET_TOO_BIG)


def census_flow(target: Address) -> int:
    """The same in every round, and for every owner of a shard."""
    return zlib.crc32(target) & MAX_FLOW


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
        self._scouts = Turnstile(self._tracer.tasks, MOST_SCOUTS)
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
        attempts, blind = 0, set[int]()
        while attempts < ATTEMPTS:
            if tracer.address(prefix) in tracer.prober.blocklist:
                return End(Ending.BLOCKED, 0, 0, None), None
            while self._vantage is None or not tracer.prober.desk.is_alive(self._vantage):
                if (vantage := await tracer.any_vantage()) is None:
                    return End(Ending.NO_VANTAGE, 0, 0, None), None
                if self._vantage is None or not tracer.prober.desk.is_alive(self._vantage):
                    self._move(vantage)
            vantage = self._vantage
            trace = Trace(tracer, self.flow(vantage, prefix))
            try:
                end = await self._find(
                    trace, sites, hint if hint and hint.vantage == vantage else None
                )
                if end.address and not end.loop and tracer.graph.is_fickle(end.address):
                    end, trace = await self._farthest(end, trace)
            except Abandoned:  # a lost agent says nothing about the prefix
                attempts += vantage == self._vantage and tracer.prober.desk.is_alive(vantage)
                continue
            attempts += 1
            trace.flow.prior = NO_PRIOR
            if end.address is not None:
                if not end.loop:
                    self._learn(trace.flow, end, end.address)
                    tracer.graph.transit.update(a for _, a in trace.hops(1, end.hop - 1))
                return end, trace
            blind.add(vantage)
            other = await tracer.any_vantage(blind)
            if self.lengths:  # the prefix may lie so near that only silent routers are between
                return await Lookout(tracer, self._priority, False, other).last_hop(
                    prefix, sites, None
                )
            self._move(other)  # or this vantage may be cut off from the network
        return end, None

    def flow(self, vantage: int, prefix: int) -> Flow:
        flow = self._tracer.flow(vantage, prefix, self._priority, roam=False)
        flow.patient = False
        flow.flow = census_flow(flow.target)
        return flow

    def _tries_past(self, vantage: int, last_hop: Address) -> int:
        """How many probes past this router should go unanswered, to believe that a path ends."""
        tracer, graph = self._tracer, self._tracer.graph
        ends, is_scrambled = tracer.last_hops.get(last_hop, 0), vantage in graph.scrambled_blocks
        nearby = graph.scrambled_for(self._priority)
        at_source = graph.is_scrambled_at_source(nearby, tracer.vantages)
        if at_source and not (is_scrambled or tracer.lossy):
            return 0
        if last_hop not in graph.transit:
            # Behind the balancer itself, those that end there by mistake add up.
            is_behind = last_hop in graph.unstable or graph.is_scrambled(vantage, self._priority)
            few = USUAL_LAST_HOP if is_behind else RARE_LAST_HOP
            return FICKLE_TRIES if is_scrambled and nearby and ends < few else 0
        if graph.is_fickle(last_hop) or (nearby and ends < USUAL_LAST_HOP):
            return FICKLE_TRIES
        if is_scrambled and ends < USUAL_LAST_HOP:
            return FICKLE_TRIES if ends < RARE_LAST_HOP else 2
        return int(tracer.lossy)

    async def look_further(self, end: End, flow: Flow) -> tuple[End, Trace] | None:
        """A later end than the one that was found, by what is known now of what follows it."""
        with suppress(Abandoned):
            further = await self._farthest(end, Trace(self._tracer, flow))
            if further[0].address != end.address:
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

    async def _scout(self, trace: Trace) -> End | None:
        """Find a path's length knowing nothing, unless others do meanwhile. Such probes all meet
        the same routers, and a lookout that has moved has thousands of prefixes under way."""
        tracer, scouts = self._tracer, self._scouts
        await scouts.enter(0)
        try:
            if trace.flow.vantage != self._vantage:
                raise Abandoned
            if self.lengths:
                return None
            start = round(tracer.usual_length)
            return await trace.to_end(await trace.descend(start, "blind", tracer.blind.__getitem__))
        finally:
            scouts.width += MORE_PER_SCOUT
            scouts.leave()

    async def _find(self, trace: Trace, sites: Container[Address], hint: Hint | None) -> End:
        tracer, contexts = self._tracer, self._contexts
        if not (hint or self.lengths) and (end := await self._scout(trace)):
            return end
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

    async def _farthest(self, end: End, trace: Trace) -> tuple[End, Trace]:
        """Where one flow has paths of several lengths, silence after a router may only mean that
        the next probe took a shorter one. Only a router that comes later can answer past it, and
        on a shorter path that one answers at the same hop."""
        tracer, graph, flow = self._tracer, self._tracer.graph, trace.flow
        for _ in range(MOST_STEPS_FURTHER):
            if end.address is None or end.ending >= Ending.LOOP:
                break
            tries = self._tries_past(flow.vantage, end.address)
            gap = graph.longest_gap.get(end.address, 0)
            past = sorted({1, 1 + gap}) * tries if end.ending in SILENT_ENDINGS else [1][:tries]
            if end.ending is Ending.DARK and end.address in graph.transit:
                # Where paths had ended before, a short silence was taken for the end.
                past += range(FAMILIAR_GAP_LIMIT + 1, max(FAMILIAR_GAP_LIMIT, gap) + 2)
            waves = [past]
            waves += [[0]] * (tries // 3 if end.address in graph.transit else 0)
            for offsets in waves:
                asked = (self._ask_past(end, Trace(tracer, flow), offset) for offset in offsets)
                if later := [found for found in await tracer.tasks.gather(asked) if found]:
                    break
            else:
                break
            end, trace = max(later, key=lambda found: found[0].hop)
            if end.hop in trace.routers and end.address not in tracer.last_hops:
                end = await trace.to_end(end.hop)
        return end, trace

    async def _ask_past(self, end: End, trace: Trace, offset: int) -> tuple[End, Trace] | None:
        assert end.address
        tracer, graph, hop = self._tracer, self._tracer.graph, end.hop + offset
        context = graph.around(end.address, offset or SAME_HOP)
        chance = LATE_CHANCE if offset and end.ending in SILENT_ENDINGS else 1.0
        with suppress(Abandoned):
            result = await trace.probe(hop, "retry", context, end.address, chance)
            if (sender := result.responder) is None or sender == result.target:
                return None
            follows = graph.joins(end.address, sender, 0) and not graph.joins(
                sender, end.address, 0
            )
            if result.outcome in REFUSALS:
                later = End(ending_of(result), result.code, distance(result), sender)
                is_other = sender != end.address and sender in tracer.last_hops
                return (later, trace) if follows or is_other else None
            if hop in trace.routers and (offset or follows):
                return end._replace(hop=hop, address=sender), trace
        return None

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
