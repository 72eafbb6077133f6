"""A traceroute on demand, under the same leases as the round and ahead of it."""

from hopfleet.core.addresses import Address
from hopfleet.core.errors import HopfleetError
from hopfleet.core.probes import Result
from hopfleet.planner.prober import Flow
from hopfleet.planner.trace import GAP_LIMIT, TRIES, Abandoned, Trace
from hopfleet.planner.tracer import Tracer

PRIORITY = -1


async def trace_live(tracer: Tracer, vantage: int, target: Address) -> list[Result] | HopfleetError:
    """One result for each hop from the first, until the path ends; or why it could not be had."""
    name = tracer.job.vantages[vantage].name
    trace = Trace(tracer, Flow(vantage, tracer.method, target, 0, purpose=None, priority=PRIORITY))
    try:
        for hop in range(1, GAP_LIMIT + 1):
            if (await trace.probe(hop, "blind", tracer.blind[hop])).responder is not None:
                break
        if hop in trace.routers:
            await trace.forward(hop)
        results = [result for _, result in sorted(trace.results.items())]
        if results[-1].responder is not None or await _still_hears(trace):
            return results
    except Abandoned:
        if tracer.prober.desk.is_alive(vantage):
            return HopfleetError(f"the agent of {name} cannot send there; its log says why")
        return HopfleetError(f"the agent of {name} is down")
    return HopfleetError(f"{name} hears no replies; its gateway or uplink may be dead")


async def _still_hears(trace: Trace) -> bool:
    """Silence is the path's only if a router that answered before it also answers after it."""
    prober = trace.tracer.prober
    for hop, router in sorted(trace.routers.items())[:GAP_LIMIT] * TRIES:
        if (result := await prober.probe(trace.flow, hop, "again", guess=router)) is None:
            raise Abandoned
        if result.responder is not None:
            return True
    return False
