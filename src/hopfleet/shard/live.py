"""A traceroute on demand, under the same budget as the round and ahead of it."""

from itertools import pairwise

from hopfleet.core.addresses import is_identity, text
from hopfleet.core.bookings import TRACE_TIMEOUT_S
from hopfleet.core.errors import HopfleetError
from hopfleet.core.probes import Outcome, Result
from hopfleet.core.tasks import Task
from hopfleet.planner.constants import DISCOVERY_S, LONG_LOOK, LONGEST_PATH
from hopfleet.planner.probing import Flow, Footprint
from hopfleet.shard.dispatcher import Dispatcher

TRIES = 2  # for each hop
PATIENCE_S, POLL_S = 0.5, 0.05  # until the next hop is asked beside one that has yet to answer
WITNESSES = 2  # earlier hops that are asked whether the vantage still hears


class _Unsent(Exception):
    pass


async def trace_live(prober: Dispatcher, flow: Flow, name: str) -> list[Result] | HopfleetError:
    """One result for each hop from the first, until the path ends; or why it could not be had."""
    try:
        results = await _walk(prober, flow)
        if results[-1].responder is not None or await _still_hears(prober, flow, results):
            return results
    except TimeoutError:
        return HopfleetError("the trace did not end in time")
    except _Unsent:
        if flow.target in prober.blocklist:
            return HopfleetError(f"{text(flow.target)} is on the blocklist")
        if prober.desk.is_alive(flow.vantage):
            return HopfleetError(f"the agent of {name} cannot send there; its log says why")
        return HopfleetError(f"the agent of {name} is down")
    return HopfleetError(f"{name} hears no replies; its gateway or uplink may be dead")


async def _ask(
    prober: Dispatcher, flow: Flow, hop: int, footprint: Footprint = ()
) -> Result | None:
    """Each try waits as long as an Address Unreachable takes."""
    for _ in range(TRIES):
        result = await prober.probe(flow, hop, footprint, ("live", hop), DISCOVERY_S)
        if result is None or result.responder is not None:
            break
    return result


def _sent(result: Result | None) -> Result:
    if result is None:
        raise _Unsent
    return result


async def _walk(prober: Dispatcher, flow: Flow) -> list[Result]:
    asked: list[Task[Result | None]] = []
    results: list[Result] = []
    asked_at, until = 0.0, prober.now + TRACE_TIMEOUT_S
    while len(results) < LONGEST_PATH and not _has_ended(results):
        if prober.now > until:
            raise TimeoutError
        if len(results) < len(asked) and asked[len(results)].done:
            results.append(_sent(asked[len(results)].value))
        elif _may_go_on(asked) and (
            not asked or asked[-1].done or prober.now > asked_at + PATIENCE_S
        ):
            asked.append(prober.tasks.spawn(_ask(prober, flow, len(asked) + 1)))
            asked_at = prober.now
        else:
            await prober.sleep(POLL_S)
    return results


def _may_go_on(asked: list[Task[Result | None]]) -> bool:
    """Whether the answers so far, with gaps where some are awaited, leave room for another hop."""
    known = [task.value if task.done else None for task in asked]
    answers = [each for each in known if each and each.responder]
    last = answers[-1].hop_limit if answers else 0
    goes_on = all(each.outcome is Outcome.TIME_EXCEEDED for each in answers)
    return goes_on and len(asked) < min(last + LONG_LOOK, LONGEST_PATH)


def _has_ended(results: list[Result]) -> bool:
    responders = [each.responder for each in results]
    if not results or responders[-1] is None:
        return len(results) >= LONG_LOOK and not any(responders[-LONG_LOOK:])
    return results[-1].outcome is not Outcome.TIME_EXCEEDED or _has_looped(responders)


def _has_looped(responders: list[bytes | None]) -> bool:
    """One address may answer for two routers, but a loop repeats its steps."""
    steps = list(pairwise(responders))
    if not steps or steps[-1] not in steps[:-1]:
        return False
    return any(is_identity(address) for address in steps[-1] if address)


async def _still_hears(prober: Dispatcher, flow: Flow, results: list[Result]) -> bool:
    """Silence is the path's only if a router that answered before it also answers after it."""
    for before in [each for each in results if each.responder][:WITNESSES]:
        if _sent(await _ask(prober, flow, before.hop_limit, [(before.responder, 1.0)])).responder:
            return True
    return False
