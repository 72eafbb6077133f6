"""A traceroute on demand, under the same leases as the round and ahead of it."""

from contextlib import suppress

from hopfleet.core.addresses import Address
from hopfleet.core.probes import Result
from hopfleet.planner.prober import Flow
from hopfleet.planner.trace import GAP_LIMIT, Abandoned, Trace
from hopfleet.planner.tracer import Tracer

PRIORITY = -1


async def trace_live(tracer: Tracer, vantage: int, target: Address) -> list[Result]:
    """One result for each hop from the first, until the path ends."""
    trace = Trace(tracer, Flow(vantage, tracer.method, target, 0, purpose=None, priority=PRIORITY))
    with suppress(Abandoned):
        for hop in range(1, GAP_LIMIT + 1):
            if (await trace.probe(hop, "blind", tracer.blind[hop])).responder is not None:
                break
        if hop in trace.routers:
            await trace.forward(hop)
    return [result for _, result in sorted(trace.results.items())]
