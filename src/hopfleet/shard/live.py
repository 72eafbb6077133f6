"""A traceroute on demand, under the same budget as the round and ahead of it."""

from itertools import pairwise

from hopfleet.core.errors import HopfleetError
from hopfleet.core.probes import Outcome, Result
from hopfleet.planner.constants import LONGEST_PATH
from hopfleet.planner.probing import Flow, Footprint
from hopfleet.shard.dispatcher import Dispatcher

GAP_LIMIT, TRIES = 5, 2  # silent hops that end a trace, and probes for each


class _Unsent(Exception):
    pass


async def trace_live(prober: Dispatcher, flow: Flow, name: str) -> list[Result] | HopfleetError:
    """One result for each hop from the first, until the path ends; or why it could not be had."""
    try:
        results = await _walk(prober, flow)
        if results[-1].responder is not None or await _still_hears(prober, flow, results):
            return results
    except _Unsent:
        if prober.desk.is_alive(flow.vantage):
            return HopfleetError(f"the agent of {name} cannot send there; its log says why")
        return HopfleetError(f"the agent of {name} is down")
    return HopfleetError(f"{name} hears no replies; its gateway or uplink may be dead")


async def _ask(prober: Dispatcher, flow: Flow, hop: int, footprint: Footprint = ()) -> Result:
    for _ in range(TRIES):
        if (result := await prober.probe(flow, hop, footprint, ("live", hop))) is None:
            raise _Unsent
        if result.responder is not None:
            return result
    return flow.results[hop]


async def _walk(prober: Dispatcher, flow: Flow) -> list[Result]:
    results: list[Result] = []
    for hop in range(1, LONGEST_PATH + 1):
        results.append(result := await _ask(prober, flow, hop))
        responders = [each.responder for each in results]
        if result.responder is None:
            if hop >= GAP_LIMIT and not any(responders[-GAP_LIMIT:]):
                break
        elif result.outcome is not Outcome.TIME_EXCEEDED or _has_looped(responders):
            break
    return results


def _has_looped(responders: list[bytes | None]) -> bool:
    """One address may answer for two routers, but a loop repeats its steps."""
    steps = list(pairwise(responders))
    return bool(steps) and steps[-1] in steps[:-1]


async def _still_hears(prober: Dispatcher, flow: Flow, results: list[Result]) -> bool:
    """Silence is the path's only if a router that answered before it also answers after it."""
    for before in [each for each in results if each.responder][:GAP_LIMIT]:
        if (await _ask(prober, flow, before.hop_limit, [(before.responder, 1.0)])).responder:
            return True
    return False
