"""The last hop of a prefix that loops: the last router that is new to its path.

Answers that go `a b c b c` fit two stories. Either `c` is the last hop, and `b` answers from one
address whichever way a packet comes. Or `b` is, and `c` is the way back into the router of `a`.
"""

from collections.abc import Mapping
from contextlib import suppress

from hopfleet.budget.odds import Context
from hopfleet.core.addresses import Address, is_identity, share_a_link
from hopfleet.core.findings import Purpose
from hopfleet.core.probes import Method
from hopfleet.core.tasks import Task
from hopfleet.planner.prober import Flow
from hopfleet.planner.trace import Abandoned, End, Trace
from hopfleet.planner.tracer import Tracer

FLOWS = 4  # toward an interface, since a balancer may take some round the routers before it


def busiest(tracer: Tracer, end: End, routers: Mapping[int, Address]) -> End:
    """The interface on a loop's links at which most paths end. It is all there is to go by where
    a per-packet balancer has put the answers out of order."""
    members = [
        (hop, address)
        for hop, address in sorted(routers.items())
        if any(share_a_link(address, member) for member in end.loop) or address in end.loop
    ]
    hop, address = max(members, key=lambda member: tracer.last_hops.get(member[1], 0))
    return end._replace(hop=hop, address=address) if address in tracer.last_hops else end


def _come_back_unlike(loop: Trace, hop: int) -> bool:
    """Whether the replies at `hop` and two hops before are of two routers, by the hop limits that
    they arrive with. The next turn shows how much these vary for one router."""
    if hop - 2 not in loop.routers:
        return False
    left = {at: loop.results[at].reply_hop_limit for at in loop.routers}
    turns = [
        left[at + 2] - left[at]
        for at, address in loop.routers.items()
        if loop.routers.get(at + 2) == address
    ]
    return len(set(turns)) == 1 and left[hop] - left[hop - 2] != turns[0]


class Loops:
    """`ends` are the last hops that one vantage found for prefixes that do not loop, each with
    its hop and a flow that met it."""

    def __init__(self, tracer: Tracer, ends: Mapping[Address, tuple[int, Flow]]) -> None:
        self._tracer = tracer
        self._ends = ends
        self._verdicts: dict[tuple[Address | None, ...], Task[bool | None]] = {}

    async def settle(self, end: End, trace: Trace) -> End:
        repeats = len(end.loop) - len(set(end.loop))
        if repeats or len(end.loop) > 2 or not self._tracer.graph.unstable.isdisjoint(end.loop):
            return busiest(self._tracer, end, trace.routers)
        if (hops := trace.last_in_loop(end.loop)) is None:
            return end
        # Each of two routers may be the other's hop before, so a verdict goes with the way in.
        key = tuple(trace.routers.get(hop) for hop in (*hops, hops[1] - 2))
        if key not in self._verdicts:
            self._verdicts[key] = self._tracer.tasks.spawn(self._is_new(trace, *hops))
        if (is_new := await self._verdicts[key]) is None:
            return end
        return end._replace(hop=hops[is_new], address=key[is_new])

    async def _is_new(self, loop: Trace, before_hop: int, hop: int) -> bool | None:
        """Whether the router at `hop` is new to the path. None if nothing tells."""
        before, after = loop.routers[before_hop], loop.routers[hop]
        passed = [(a, at) for at, a in loop.hops(min(before_hop, hop - 2), hop - 1)]
        tracer, ends = self._tracer, self._ends
        is_link = share_a_link(before, after)
        if _come_back_unlike(loop, hop) or (after in ends and before_hop < hop - 1):
            return True
        # Other prefixes may end at the way back too, if they come in by another border. Then they
        # pass the last hop, but not the hop before it.
        if after in ends:
            sign, at = passed[0] if before in ends else passed[-1]
            if await self._hop_before_end(after, hop - at) == sign:
                return True
        if is_link and before in ends and after not in tracer.last_hops:
            return False
        if not is_link and before in tracer.graph.transit and before not in tracer.last_hops:
            return True
        # The way to the interface itself cannot pass its own router. It may pass the last hop.
        others = [address for address, _ in passed[: 1 if before in ends or is_link else 2]]
        beyond = await self._lies_beyond(loop, hop, others)
        if beyond or (before in ends) == (after in ends):
            return beyond
        return after in ends and not is_link

    async def _hop_before_end(self, last_hop: Address, back: int) -> Address | None:
        hop, flow = self._ends[last_hop]
        trace = Trace(self._tracer, flow)
        if hop > back:
            with suppress(Abandoned):
                await trace.probe(hop - back, "loop", self._tracer.graph.before(last_hop))
        return trace.routers.get(hop - back)

    async def _lies_beyond(self, loop: Trace, hop: int, others: list[Address]) -> bool | None:
        """Whether the way to the interface at `hop` passes any of the others. None if
        nothing answers on that way."""
        tracer = self._tracer
        target, priority = loop.routers[hop], loop.flow.priority
        context, answered = Context(), False

        async def ask(flow: int, at: int) -> Address | None:
            echo = Flow(loop.flow.vantage, Method.ICMP, target, flow, purpose=Purpose.ALIAS)
            echo.priority, echo.patient = priority, False
            trace = Trace(tracer, echo)
            with suppress(Abandoned):
                await trace.probe(at, "loop", context, loop.routers.get(at), 0.5)
            return trace.results[at].responder if at in trace.results else None

        for flow in range(FLOWS if is_identity(target) else 0):
            asked = (ask(flow, at) for at in range(max(hop - 3, 1), hop + 1))
            answers = set(filter(None, await tracer.tasks.gather(asked)))
            if not answers.isdisjoint(others):
                return True
            answered |= bool(answers)
        return False if answered else None
