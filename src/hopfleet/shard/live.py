"""A traceroute on demand, under the same budget as the round and ahead of it."""

from functools import partial
from itertools import takewhile

from hopfleet.core.addresses import text
from hopfleet.core.bookings import TRACE_TIMEOUT_S
from hopfleet.core.errors import HopfleetError
from hopfleet.core.probes import Outcome, Result
from hopfleet.core.tasks import Future
from hopfleet.planner.constants import DISCOVERY_S, LONG_LOOK, LONGEST_PATH
from hopfleet.planner.probing import Flow, Footprint
from hopfleet.shard.live_turns import LiveTurns
from hopfleet.topology import ends
from hopfleet.topology.trace import Trace

PATIENCE_S, POLL_S = 0.5, 0.05  # between the hops that are asked past a silent one
WITNESSES = 2  # earlier hops that are asked, twice each, whether the vantage still hears


class _Unsent(Exception):
    pass


async def trace_live(turns: LiveTurns, flow: Flow, name: str) -> list[Result] | HopfleetError:
    """One result for each hop from the first, until the path ends; or why it could not be had."""
    until = turns.prober.now + TRACE_TIMEOUT_S
    try:
        while True:
            results = await _walk(turns, flow, until)
            if results[-1].responder is None and not await _still_hears(turns, flow, results):
                break
            if await _stays_silent(turns, flow, results):
                return results
    except TimeoutError:
        if not turns.prober.desk.is_alive(flow.vantage):  # its probes never got a slot to fail in
            return HopfleetError(f"the agent of {name} is down")
        heard = flow.results.values()
        if len(heard) < 2 or any(each.responder for each in heard):
            return HopfleetError("the trace did not end in time")
    except _Unsent:
        if flow.target in turns.prober.blocklist:
            return HopfleetError(f"{text(flow.target)} is on the blocklist")
        if turns.prober.desk.is_alive(flow.vantage):
            return HopfleetError(f"the agent of {name} cannot send there; its log says why")
        return HopfleetError(f"the agent of {name} is down")
    turns.prober.gauges.take_deafness(flow.vantage)
    return HopfleetError(f"{name} hears no replies; its gateway or uplink may be dead")


def _ask(
    turns: LiveTurns, flow: Flow, hop: int, footprint: Footprint = ()
) -> Future[Result | None]:
    """It waits as long as an Address Unreachable takes."""
    return turns.take(partial(turns.prober.probe, flow, hop, footprint, ("live", hop), DISCOVERY_S))


def _sent(result: Result | None) -> Result:
    if result is None:
        raise _Unsent
    return result


async def _walk(turns: LiveTurns, flow: Flow, until: float) -> list[Result]:
    asked: list[Future[Result | None]] = []
    retried: set[int] = set()
    asked_at = 0.0
    while turns.prober.now <= until:
        known = [_sent(each.value) for each in asked if each.done]
        answers = [each for each in known if each.responder]
        last = answers[-1].hop_limit if answers else 0
        # Further on, each silence is borne out by the others.
        for hop in {each.hop_limit for each in known if not each.responder} - retried:
            if hop <= last + 1:
                retried.add(hop)
                asked[hop - 1] = _ask(turns, flow, hop)
        results = [_sent(each.value) for each in takewhile(lambda each: each.done, asked)]
        if ends.has_ended(trace := ends.read(flow.vantage, flow.target, results)):
            return _up_to_end(results, trace)
        goes_on = all(each.outcome is Outcome.TIME_EXCEEDED for each in answers)
        # Only a silence is looked past: a probe that is merely queued may be the last router's.
        is_due = len(asked) == last or (
            last + 1 in retried and turns.prober.now > asked_at + PATIENCE_S
        )
        if goes_on and is_due and len(asked) < min(last + LONG_LOOK, LONGEST_PATH):
            asked.append(_ask(turns, flow, len(asked) + 1))
            asked_at = turns.prober.now
        await turns.prober.sleep(POLL_S)
    raise TimeoutError


def _up_to_end(results: list[Result], trace: Trace) -> list[Result]:
    """Two turns show a loop, unless its routers hide behind one address."""
    if turn := trace.turn:
        turns = results[: turn[-1] + len(turn)]
        is_shown = ends.read(trace.flow.vantage, trace.flow.target, turns, look=1).turn == turn
        return turns if is_shown else results
    final = (each for each in results if each.outcome > Outcome.TIME_EXCEEDED)
    return results[: next(final, results[-1]).hop_limit]


async def _stays_silent(turns: LiveTurns, flow: Flow, results: list[Result]) -> bool:
    """The vantage hears now, but may not have when it asked. So each silent hop is asked again."""
    asked = [_ask(turns, flow, each.hop_limit) for each in results if not each.responder]
    return not any([_sent(await each).responder for each in asked])


async def _still_hears(turns: LiveTurns, flow: Flow, results: list[Result]) -> bool:
    """Silence is the path's only if a router that answered before it also answers after it."""
    for before in [each for each in results if each.responder][:WITNESSES] * 2:
        if _sent(await _ask(turns, flow, before.hop_limit, [(before.responder, 1.0)])).responder:
            return True
    return False
