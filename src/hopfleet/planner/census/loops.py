"""Paths that loop, and their last router: the last one that is new to the path."""

from collections import Counter
from collections.abc import Callable

from hopfleet.core.addresses import Address, share_a_link
from hopfleet.core.findings import Purpose
from hopfleet.core.probes import Outcome, Result
from hopfleet.planner import constants
from hopfleet.planner.census.asker import Asker
from hopfleet.planner.census.trace import Trace, distance, is_from_host
from hopfleet.planner.probing import Flow, Footprint


class Loops:
    """Each loop is walked once in a view, since every probe into it draws a reply."""

    def __init__(self, asker: Asker) -> None:
        self._asker = asker
        self._walked: dict[tuple[Address | None, ...], tuple[range, Trace]] = {}

    def forget(self) -> None:
        self._walked.clear()

    async def follow(self, trace: Trace) -> None:
        """Set `trace.turn` if its top router has come round again, and goes on doing so."""
        routers, top = trace.routers, trace.top
        if not (period := trace.period()):
            return
        # Placed by the hop modulo the period, so that all traces through one loop agree.
        members = tuple(routers.get(top - (top - phase) % period) for phase in range(period))
        # A loop answers every probe. Branches of two lengths can look like a known one.
        is_unbroken = not trace.arrival and max(trace.misses, default=0) < top - period
        if members in self._walked:
            turn, walked = self._walked[members]
            way_in = walked.routers.get(turn[0] - 1)
            if turn[0] == 1 or await self._router(trace, turn[0] - 1, way_in) == way_in:
                if is_unbroken or await self._goes_on(trace, top, turn):
                    trace.routers, trace.turn = walked.routers | routers, turn
                    trace.is_way_back = walked.is_way_back
                    trace.flow.results |= walked.flow.results
                return
        turn = await self._first_turn(trace, top, period)
        if await self._goes_on(trace, top, turn):
            trace.is_way_back = await self._is_way_back(trace, turn)
            trace.turn, self._walked[members] = turn, (turn, trace)

    async def _goes_on(self, trace: Trace, top: int, turn: range) -> bool:
        """A longer route, branches of two lengths or a shared address repeat too, but not for
        long."""
        router, period = trace.routers[top], len(turn)
        far = top + period * max(-((top - turn[0] - constants.LONG_LOOK) // period), 0)
        return far > constants.LONGEST_PATH or await self._router(trace, far, router) == router

    async def _is_way_back(self, trace: Trace, turn: range) -> bool | None:
        """In `a b c b c`, whether `c` is on the router of `a`, by probes toward `c` itself. It is
        not if they pass `a`, or `b` where the trace did, and it is if they arrive as the trace
        arrived at `a`. Another route may pass `b` on its way to either."""
        hop, own, context = turn[0] - 1, trace.flow, self._asker.context
        a, b, c = (trace.routers.get(each) for each in (hop, turn[-2], turn[-1]))
        if not (a and c and trace.names_router(a) and trace.names_router(c)):
            return None
        flow = Flow(own.vantage, own.method, c, own.number, purpose=Purpose.ALIAS, rank=own.rank)

        async def ask(hop: int, footprint: Footprint) -> Result | None:
            result = await context.prober.probe(flow, hop, footprint, ("census", "loop"))
            return result if result and result.responder else None

        for further in range(constants.FEW_TRIES):  # another flow may take a longer branch
            result = await ask(hop + further, [(a, 0.9)])
            if result is None or result.outcome is not Outcome.TIME_EXCEEDED:
                break
            if result.responder == a or (result.responder, result.hop_limit) == (b, turn[-2]):
                return False
        if result is None or not is_from_host(result) or min(hop, distance(result)) < 2:
            return None
        way_in = await ask(distance(result) - 1, [])
        if way_in is None or way_in.outcome is not Outcome.TIME_EXCEEDED or not way_in.responder:
            return None
        if way_in.responder in (a, b):
            return False if way_in.responder == a or way_in.hop_limit == turn[-2] else None
        if b and share_a_link(b, c):
            return distance(result) == hop or None
        before = await self._router(trace, hop - 1, None)
        return bool(before and context.router(before) == context.router(way_in.responder)) or None

    async def _first_turn(self, trace: Trace, top: int, period: int) -> range:
        routers, entry = trace.routers, top - period
        members = {await self._router(trace, hop, None) for hop in range(entry, top)}
        # Lost replies can make a period seem a multiple of the true one.
        again = (n for n in range(2, period) if routers.get(top - n) == routers[top])
        period = next(again, period)
        while entry > 1:
            expected = routers.get(entry - 1 + period)
            found = await self._router(trace, entry - 1, expected)
            if found != expected and not (found and found in members):
                break
            entry -= 1
        return range(entry, entry + period)

    async def _router(self, trace: Trace, hop: int, expected: Address | None) -> Address | None:
        tries = constants.FEW_TRIES if expected else 1
        while hop not in trace.routers and trace.misses.get(hop, 0) < tries and not trace.refusal:
            if hop in trace.misses:
                await self._asker.pause()
            await self._asker.ask_of(trace, [(hop, [(expected, 1.0)] if expected else [])], "loop")
        return trace.routers.get(hop)


def last_of_loop(
    trace: Trace, ends_of: Callable[[Address], Counter[int]], router: Callable[[Address], Address]
) -> int:
    """The hop of the last router that is new to the path.

    In `a b c b c`, `c` is mostly the way back into the router of `a`. It is a new router if `b`
    answers from one address whichever way a packet comes. Unless a probe has told, no one
    sign does. `ends_of` counts, by hop, the other paths that have ended at a router. Those that
    come to the way back through the last hop take another route, mostly of another length.
    """
    assert trace.turn
    turn, routers = trace.turn, trace.routers
    *earlier, last = (hop for hop in turn if hop in routers)
    if last != turn[-1] or turn[0] - 1 not in routers:
        return last
    if trace.is_way_back is not None:
        return [turn[0] - 1, *earlier][-1] if trace.is_way_back else last
    # Identities are generous, and the loop itself gives `a` and `c` a common successor.
    is_alike = _come_back_alike(trace, turn[0] - 1, last)
    if is_alike is False:
        return last
    a, c = routers[turn[0] - 1], routers[last]
    ends_at_c = last in ends_of(c) or ends_of(c).total() >= constants.USUAL_ENDS
    if not earlier:  # `b` is silent
        return turn[0] - 1 if (is_alike and not ends_at_c) or router(a) == router(c) else last
    if router(a) == router(c):
        return earlier[-1]
    b = routers[earlier[-1]]
    is_way_back = len(turn) > 2 or share_a_link(b, c)
    return last if ends_at_c and not (ends_of(b) and is_way_back) else earlier[-1]


def _come_back_alike(trace: Trace, first: int, second: int) -> bool | None:
    """Whether two replies a turn apart can be of one router, by the hop limits that they arrive
    with. Later turns show how much these change from turn to turn for one router."""
    results, period = trace.flow.results, second - first
    left = {hop: result.reply_hop_limit for hop, result in results.items() if result.responder}
    steps = {left[hop + period] - left[hop] for hop in left if hop > first and hop + period in left}
    if len(steps) != 1 or not {first, second} <= left.keys():
        return None
    return left[second] - left[first] in steps
