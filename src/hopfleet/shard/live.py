"""A traceroute on demand, under the same budget as the round and ahead of it."""

import math
from functools import partial
from itertools import takewhile

from hopfleet.core.addresses import text
from hopfleet.core.bookings import LONE_TRACE_S, TRACE_TIMEOUT_S
from hopfleet.core.errors import OUT_OF_TIME, HopfleetError
from hopfleet.core.probes import Outcome, Result
from hopfleet.core.tasks import Future
from hopfleet.evidence import ends
from hopfleet.evidence.trace import Trace
from hopfleet.planner.constants import DISCOVERY_S, LONG_LOOK, LONGEST_PATH
from hopfleet.planner.probing import Flow, Footprint
from hopfleet.shard.live_turns import LiveTurns

PATIENCE_S, POLL_S = 0.5, 0.05  # between the hops that are asked past a silent one
WITNESSES = 2  # earlier hops that are asked, twice each, whether the vantage still hears
# A provisional end waits for a late refusal until then, but gives every probe at least so long.
ANSWER_S, LEAST_WAIT_S = 5.0, 0.8

_ASSUMED = -1  # in place of a result's id


class _Unsent(Exception):
    pass


def is_assumed(result: Result) -> bool:
    """A silence whose probe may yet be answered. It makes its trace provisional."""
    return result.id == _ASSUMED


async def trace_live(
    turns: LiveTurns, flow: Flow, name: str, look: int = 0
) -> list[Result] | HopfleetError:
    """One result for each hop from the first, until the path ends; or why it could not be had.

    Unless `look` is 0, so many hops that do not answer promptly are a provisional end.
    """
    since = turns.prober.now
    try:
        while True:
            results = await _walk(turns, flow, since, look)
            if is_assumed(results[-1]):
                return results
            look = 0
            if results[-1].responder is None and not await _still_hears(turns, flow, results):
                break
            if await _stays_silent(turns, flow, results):
                return results
    except TimeoutError:
        if not turns.prober.lease_issuer.is_alive(
            flow.vantage
        ):  # its probes never got a slot to fail in
            return HopfleetError(f"the agent of {name} is down")
        heard = flow.results.values()
        if len(heard) < 2 or any(each.responder for each in heard):
            return HopfleetError(OUT_OF_TIME)
    except _Unsent:
        return why_unsent(turns, flow, name)
    turns.prober.gauges.take_deafness(flow.vantage)
    return HopfleetError(f"{name} hears no replies; its gateway or uplink may be dead")


def why_unsent(turns: LiveTurns, flow: Flow, name: str) -> HopfleetError:
    if flow.target in turns.prober.blocklist:
        return HopfleetError(f"{text(flow.target)} is on the blocklist")
    if turns.prober.lease_issuer.is_alive(flow.vantage):
        return HopfleetError(f"the agent of {name} cannot send there; its log says why")
    return HopfleetError(f"the agent of {name} is down")


def _ask(
    turns: LiveTurns, flow: Flow, hop: int, footprint: Footprint = ()
) -> Future[Result | None]:
    """It waits as long as an Address Unreachable takes."""
    return turns.take(partial(turns.prober.probe, flow, hop, footprint, ("live", hop), DISCOVERY_S))


def _ask_again(turns: LiveTurns, flow: Flow, answer: Result) -> Future[Result | None]:
    return _ask(turns, flow, answer.hop_limit, [(answer.responder, 1.0)])


def _sent(result: Result | None) -> Result:
    if result is None:
        raise _Unsent
    return result


async def _walk(turns: LiveTurns, flow: Flow, since: float, look: int) -> list[Result]:
    asked: list[Future[Result | None]] = []
    retried: set[int] = set()
    witnesses: dict[int, Future[Result | None]] = {}  # by the last hop that had answered
    asked_at, began = 0.0, turns.prober.now
    timeout_s = min(LONE_TRACE_S, TRACE_TIMEOUT_S)
    while (now := turns.prober.now) <= since + timeout_s:
        if turns.prober.is_crowded(flow):
            timeout_s = TRACE_TIMEOUT_S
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
        is_due = (
            last + 1 in retried
            and now > asked_at + PATIENCE_S
            and _are_quiet(asked[last + 1 :], now)
        )
        is_due |= len(asked) == last
        if look and goes_on and answers:
            if len(asked) < last + look:
                is_due |= _are_quiet(asked[last:], now)
            elif last not in witnesses and _are_quiet(asked[last:], now - PATIENCE_S):
                witnesses[last] = _ask_again(turns, flow, answers[0])
        witness = witnesses.get(last)
        hears = goes_on and witness and witness.done and _sent(witness.value).responder
        is_time = now > began + ANSWER_S or last + 1 in retried
        if hears and is_time and _are_quiet(asked[last + 1 : last + look], now - LEAST_WAIT_S):
            return _assuming_silence(flow, answers, last + look)
        if goes_on and is_due and len(asked) < min(last + LONG_LOOK, LONGEST_PATH):
            asked.append(_ask(turns, flow, len(asked) + 1))
            asked_at = turns.prober.now
        await turns.prober.sleep(POLL_S)
    raise TimeoutError


def _are_quiet(asked: list[Future[Result | None]], since: float) -> bool:
    return all(each.done or getattr(each, "slot", math.inf) < since for each in asked)


def _assuming_silence(flow: Flow, answers: list[Result], hops: int) -> list[Result]:
    heard = {each.hop_limit: each for each in answers}
    silence = partial(Result, _ASSUMED, flow.method, flow.target, flow.number)
    return [heard.get(hop) or silence(hop, Outcome.UNANSWERED) for hop in range(1, hops + 1)]


def _up_to_end(results: list[Result], trace: Trace) -> list[Result]:
    """Two turns show a loop, unless its routers hide behind one address."""
    if turn := trace.turn:
        turns = results[: turn[-1] + len(turn)]
        is_shown = ends.read(trace.flow.vantage, trace.flow.target, turns, look=1).turn == turn
        return turns if is_shown else results
    final = (each for each in results if each.outcome > Outcome.TIME_EXCEEDED)
    return results[: next(final, results[-1]).hop_limit]


async def _stays_silent(turns: LiveTurns, flow: Flow, results: list[Result]) -> bool:
    """The vantage hears now, but may not have when it asked. So each silent hop is asked again.

    A router that was met already shows nothing new, as on a balancer's longer branch, unless the
    path goes on through the last hop.
    """
    asked = [_ask(turns, flow, each.hop_limit) for each in results if not each.responder]
    heard = [_sent(await each).responder for each in asked]
    return {*heard} <= {each.responder for each in results} and not any(heard[-1:])


async def _still_hears(turns: LiveTurns, flow: Flow, results: list[Result]) -> bool:
    """Silence is the path's only if a router that answered before it also answers after it."""
    for before in [each for each in results if each.responder][:WITNESSES] * 2:
        if _sent(await _ask_again(turns, flow, before)).responder:
            return True
    return False
