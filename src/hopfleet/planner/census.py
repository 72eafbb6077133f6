"""Each prefix's own last hop, for one reply from that router and none from any other.

Probes start past the end of the path, where most cost no budget, and come down until one draws a
reply. Neighbouring prefixes say where to start.
"""

from collections import Counter, defaultdict
from collections.abc import Container

from hopfleet.budget.odds import Context
from hopfleet.core.addresses import Address, is_identity
from hopfleet.core.findings import Ending
from hopfleet.core.probes import Outcome
from hopfleet.planner.trace import MAX_HOPS, Abandoned, End, Trace, distance, ending_of
from hopfleet.planner.tracer import Tracer

START_QUANTILE = 0.9

# Address Unreachable waits for neighbour discovery. Coming down meanwhile would draw more errors
# from the same router, which matters where one router has very many prefixes.
NEIGHBOUR_DISCOVERY_S = 3.6
PATIENT_AFTER = 200  # probes, since long waits would slow the start

ATTEMPTS = 6
FICKLE_TRIES = 10


class Lookout:
    """One vantage, and what it has seen of one block."""

    def __init__(self, tracer: Tracer, priority: int, patient: bool) -> None:
        self._tracer = tracer
        self._priority = priority
        self._wait_s = NEIGHBOUR_DISCOVERY_S if patient else 0.0
        self._move(None)

    def _move(self, vantage: int | None) -> None:
        self._vantage = vantage
        self._lengths: Counter[int] = Counter()
        self._hops: dict[Address, int] = {}
        self._contexts: defaultdict[int, Context] = defaultdict(Context)

    async def last_hop(self, prefix: int, sites: Container[Address]) -> tuple[End, Trace | None]:
        """`sites` are interfaces known to be last hops."""
        tracer = self._tracer
        end = End(Ending.NO_VANTAGE, 0, 0, None)
        for _ in range(ATTEMPTS):
            if tracer.address(prefix) in tracer.prober.blocklist:
                return End(Ending.BLOCKED, 0, 0, None), None
            if self._vantage is None or not tracer.prober.desk.is_alive(self._vantage):
                self._move(await tracer.any_vantage())
            if (vantage := self._vantage) is None:
                break
            trace = Trace(tracer, tracer.flow(vantage, prefix, self._priority, roam=False))
            trace.flow.patient = False
            try:
                end = await self._find(trace, sites)
                if end.address and not end.loop and tracer.graph.is_fickle(end.address):
                    end, trace = await self._farthest(end, trace)
            except Abandoned:
                continue
            if end.address is not None:
                self._learn(vantage, end, end.address)
                return end, trace
            self._move(None)  # perhaps this vantage is cut off from the network
        return end, None

    async def _farthest(self, end: End, trace: Trace) -> tuple[End, Trace]:
        """Where one flow has paths of several lengths, silence after a router may only mean that
        the next probe took a shorter one. At the greatest length, only the last hop can answer."""
        tracer = self._tracer
        while end.address and not end.loop and end.hop < MAX_HOPS:
            if (
                end.address not in tracer.graph.longest_gap
                and end.address not in tracer.graph.unstable
            ):
                break
            hop, context = end.hop + 1, tracer.graph.around(end.address, 1)
            tries = [Trace(tracer, trace.flow) for _ in range(FICKLE_TRIES)]
            futures = [tracer.prober.probe(trace.flow, hop, "retry", context) for _ in tries]
            for other, future in zip(tries, futures, strict=True):
                other.keep(hop, await future)
            if (longer := next((other for other in tries if other.routers), None)) is None:
                break
            further = await longer.forward(hop)
            assert isinstance(further, End)
            end, trace = further, longer
        return end, trace

    async def twin(self, prefix: int, last_hop: Address) -> Address | None:
        """The interface at which another flow toward the prefix ends."""
        tracer, vantage = self._tracer, self._vantage
        if vantage is None or not self._lengths or not is_identity(last_hop):
            return None
        trace = Trace(tracer, tracer.flow(vantage, prefix, self._priority - 1))
        try:
            if (hop := self._hops.get(last_hop)) is None:
                return (await self._find(trace, ())).address
            await trace.probe(hop, "twin", None, last_hop)
            if trace.routers.get(hop, last_hop) == last_hop:
                return None
            end = await trace.forward(hop)
        except Abandoned:
            return None
        return end.address if isinstance(end, End) else None

    def _learn(self, vantage: int, end: End, address: Address) -> None:
        tracer = self._tracer
        tracer.last_hops[address] = tracer.last_hops.get(address, 0) + 1
        if vantage == self._vantage and end.ending is not Ending.HOP_LIMIT:
            if not self._lengths:
                tracer.usual_length += (end.hop - tracer.usual_length) / 20
            self._lengths[end.hop] += 1
            self._hops[address] = end.hop

    async def _find(self, trace: Trace, sites: Container[Address]) -> End:
        tracer, contexts = self._tracer, self._contexts
        if self._lengths:
            start = self._start()
            wait_s = self._wait_s if contexts[0].trials > PATIENT_AFTER else 0.0
            result = await trace.probe(start, "census", contexts[0], wait_s=wait_s)
            refused = result.outcome in (Outcome.UNREACHABLE, Outcome.PACKET_TOO_BIG)
            if refused and result.responder in sites:
                return End(ending_of(result), result.code, distance(result), result.responder)
            # A reply says how far away its sender is, which makes the next probe unlike the others.
            side = 1 if result.responder is None else -1
            hop = await trace.descend(start, "census", lambda hop: contexts[side * hop])
        else:
            start = max(1, round(tracer.usual_length) - 3)
            hop = await trace.descend(start, "blind", tracer.blind.__getitem__)
        if not hop:
            return End(Ending.NO_REPLY, 0, 0, None)
        end = await trace.forward(hop)
        assert isinstance(end, End)
        return end

    def _start(self) -> int:
        shorter, total = 0, self._lengths.total()
        for length in sorted(self._lengths):
            shorter += self._lengths[length]
            if shorter >= START_QUANTILE * total:
                break
        return length + 1
