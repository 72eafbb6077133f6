"""The last hop of a prefix that loops: the last router that is new to its path.

Answers that go `a b c b c` fit two stories. Either `c` is the last hop, and `b` answers from one
address whichever way a packet comes. Or `b` is, and `c` is the way back into the router of `a`.
"""

from collections.abc import Container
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


class Loops:
    """`ends` are the last hops that one vantage found for prefixes that do not loop."""

    def __init__(self, tracer: Tracer, ends: Container[Address]) -> None:
        self._tracer = tracer
        self._ends = ends
        self._tests: dict[tuple[Address, ...], Task[bool | None]] = {}

    async def settle(self, end: End, trace: Trace) -> End:
        if (choice := trace.last_in_loop(end.loop)) is None:
            return end
        before, after = (end._replace(hop=hop, address=trace.routers[hop]) for hop in choice)
        assert before.address and after.address
        if before.address in self._ends and share_a_link(before.address, after.address):
            return before
        if after.address in self._ends:
            return after
        key = before.address, after.address
        if key not in self._tests:
            self._tests[key] = self._tracer.tasks.spawn(self._lies_beyond(trace, after.hop))
        beyond = await self._tests[key]
        if beyond is None:
            return before if before.address in self._ends else end
        return after if beyond else before

    async def _lies_beyond(self, loop: Trace, hop: int) -> bool | None:
        """Whether the way to the interface at `hop` itself leads through the two hops before it.
        None if nothing answers on that way."""
        tracer, identity = self._tracer, self._tracer.ledger.identity
        target, priority = loop.routers[hop], loop.flow.priority
        before = {identity(address) for _, address in loop.hops(hop - 2, hop - 1)}
        context, answered = Context(), False

        async def ask(flow: int, at: int) -> Address | None:
            echo = Flow(loop.flow.vantage, Method.ICMP, target, flow, purpose=Purpose.ALIAS)
            echo.priority, echo.patient = priority, False
            trace = Trace(tracer, echo)
            with suppress(Abandoned):
                await trace.probe(at, "loop", context, loop.routers.get(at), 0.5)
            return trace.routers.get(at)

        for flow in range(FLOWS if is_identity(target) else 0):
            asked = (ask(flow, at) for at in range(max(hop - 3, 1), hop + 1))
            answers = set(filter(None, await tracer.tasks.gather(asked)))
            if any(identity(answer) in before for answer in answers):
                return True
            answered |= bool(answers)
        return False if answered else None
