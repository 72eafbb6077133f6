"""Errors from a target's own LAN, which may all be one router's.

A router may hold the target's address in each prefix that it serves, or refuse from its address on
each LAN. No two such errors have one sender. So a sample of an origin's is followed by a probe
that expires at the same hop, and the others are charged as those turned out. A router may serve
many small origins, so the errors of one without a sample are charged as the latest others' were.
"""

from collections import Counter, defaultdict, deque
from dataclasses import replace

from hopfleet.budget.pricing.responder_estimate import LAN_BYTES, ResponderEstimate
from hopfleet.core.addresses import Address
from hopfleet.core.bookings import shadow
from hopfleet.core.findings import NO_PREFIX, Purpose
from hopfleet.core.job import Targets
from hopfleet.core.probes import Outcome, Result
from hopfleet.evidence.trace import distance
from hopfleet.planner.probing import Flow, Prober

# So many of an origin's errors go to a sample: at first, and once it has as many as it keeps.
FIRST_STEP, LATER_STEP, KEPT_SAMPLES = 4, 64, 16
SAMPLE_RANK = -1  # ahead of the probes that it makes safe
_BEHIND = b"\xffbehind"  # with a router's address, a name for what lies right behind it


class Gateways:
    def __init__(
        self, prober: Prober, responder_estimate: ResponderEstimate, targets: Targets
    ) -> None:
        self._prober, self._responder_estimate, self._targets = prober, responder_estimate, targets
        self._errors: Counter[bytes] = Counter()  # by origin and kind, like the routers found
        self._found: defaultdict[bytes, deque[Address | None]] = defaultdict(
            lambda: deque(maxlen=KEPT_SAMPLES)
        )
        # Of each origin: for refusals, and for the targets' own errors.
        self._firsts = [deque[Address | None](maxlen=KEPT_SAMPLES) for _ in range(2)]
        self._sampled: set[int] = set()  # prefixes
        self._joins: dict[Address, Address] = {}  # of the names behind parallel routers

    def behind(self, flow: Flow, error: Result) -> Address | None:
        """The router to charge for an Unreachable, if that is not its sender."""
        sender = error.responder
        if flow.prefix == NO_PREFIX or not sender or sender[:LAN_BYTES] != flow.target[:LAN_BYTES]:
            return None
        if self._responder_estimate.is_listed(sender):
            return None
        is_host = sender == flow.target
        self._errors[kind := self._kind(flow, error)] += 1
        count = self._errors[kind]
        is_due = not count % (FIRST_STEP if count <= FIRST_STEP * KEPT_SAMPLES else LATER_STEP)
        is_due |= count == 1
        if is_due and flow.purpose is not None and flow.prefix not in self._sampled:
            self._sampled.add(flow.prefix)
            self._prober.tasks.spawn(self._sample(kind, flow, error))
        if found := self._found.get(kind):
            router = found[count % len(found)]
        else:
            (firsts := self._firsts[is_host]).rotate()
            router = firsts[0] if firsts else shadow(b"gateway", 0)
        if router and router.startswith(_BEHIND):  # joined first, since shadows collide
            return shadow(self._joined(router), 0)
        return router

    def is_certain(self, flow: Flow, error: Result) -> bool:
        """Whether several samples of such errors have all found one router."""
        found = self._found.get(self._kind(flow, error), ())
        return len(found) > 1 and len(set(found)) == 1

    def _kind(self, flow: Flow, error: Result) -> bytes:
        return self._responder_estimate.origin(flow) + bytes([error.responder == flow.target])

    async def _sample(self, kind: bytes, flow: Flow, error: Result) -> None:
        own = replace(flow, results={}, purpose=Purpose.LINK, rank=SAMPLE_RANK)
        is_host, hop = error.responder == flow.target, distance(error)
        if not is_host:  # it may have lowered the hop limit before it refused
            router = await self._expire(own, hop) or await self._expire(own, hop - 1)
        elif self._targets.free_bits[flow.prefix]:
            own.target = flow.target[:15] + bytes([flow.target[15] ^ self._other(flow.prefix)])
            router = await self._expire(own, hop)
        else:  # nothing can expire there, so all that lie right behind one router count as one
            router = await self._name_by_router_before(own, hop) or shadow(kind, 0)
        if kind not in self._found:
            self._firsts[is_host].append(router)
        self._found[kind].append(router)

    async def _name_by_router_before(self, flow: Flow, hop: int) -> Address | None:
        """Another flow may come by a parallel router. Unless its reply has as far to go, that is
        one on a longer branch, and would chain a whole region's last hops together."""
        other = replace(flow, results={}, number=(flow.number + len(self._sampled)) & 0xFFFF)
        names: list[Address] = []
        for each in flow, other:
            await self._expire(each, hop - 1)
            if not (before := self._responder_estimate.last_before(each, hop)):
                return names[0] if names else None
            names.append(_BEHIND + before[0])
        one, two = (each.results[hop - 1].reply_hop_limit for each in (flow, other))
        first, last = sorted(map(self._joined, names))
        if one == two > 0 and first != last:
            self._joins[last] = first
        return names[0]

    def _joined(self, name: Address) -> Address:
        while name in self._joins:
            name = self._joins[name]
        return name

    async def _expire(self, flow: Flow, hop: int) -> Address | None:
        result = await self._prober.probe(flow, hop, (), ("gateway",)) if hop > 0 else None
        is_hop = result and result.outcome is Outcome.TIME_EXCEEDED
        return self._responder_estimate.spender(flow, result) if result and is_hop else None

    def _other(self, prefix: int) -> int:
        """The bits to change for another address. ::1 must not become the routers' anycast."""
        return (1 << min(int(self._targets.free_bits[prefix]), 8)) - 1
