"""Paths that loop, and their last router: the last one that is new to the path."""

import math
from collections import Counter
from collections.abc import Callable
from itertools import pairwise

from hopfleet.core.addresses import Address, share_a_link
from hopfleet.planner import constants
from hopfleet.planner.census.asker import Asker
from hopfleet.planner.census.trace import Trace, WayBack
from hopfleet.planner.census.way_back import way_back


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
                    trace.way_back = walked.way_back
                    trace.flow.results |= walked.flow.results
                return
        entry = await self._entry(trace, top - period, period, set())
        if await self._goes_on(trace, top, range(entry, entry + period)):
            turn = await self._first_turn(trace, entry)
            trace.way_back = await way_back(self._asker.context, trace, turn)
            trace.turn = turn
            # Where addresses take turns, another prefix may not have heard those of this turn.
            if len({trace.routers[h] for h in trace.routers if h >= turn[0]}) <= len(turn):
                self._walked[members] = turn, trace

    async def _goes_on(self, trace: Trace, top: int, turn: range) -> bool:
        """A longer route, branches of two lengths or a shared address repeat too, but not for
        long."""
        router, period = trace.routers[top], len(turn)
        far = top + period * max(-((top - turn[0] - constants.LONG_LOOK) // period), 0)
        return far > constants.LONGEST_PATH or await self._router(trace, far, router) == router

    async def _first_turn(self, trace: Trace, start: int) -> range:
        """`start` is a hop in the loop. Silent routers and lost replies can make a period seem a
        multiple of the true one, so it is taken from a stretch in which every hop was asked."""
        routers = trace.routers
        for hop in range(start, min(start + constants.MOST_TRIES, constants.LONGEST_PATH)):
            await self._router(trace, hop, routers.get(hop - 2))
        seen = sorted((address, hop) for hop, address in routers.items() if hop >= start)
        gaps = [b[1] - a[1] for a, b in pairwise(seen) if a[0] == b[0]]
        members, period = {address for address, _ in seen}, math.gcd(*gaps)
        # Behind a per-packet balancer each hop may show any of them, or a router before them.
        is_fickle = len(members) > period or (period == 1 and len(members) > 1)
        if period == 1:
            period = min((gap for gap in gaps if gap > 1), default=2)
        for hop in list(range(trace.top - period + 1, trace.top + 1)) * is_fickle:
            for _ in range(constants.MOST_TRIES):
                await self._ask_among(trace, hop, members)
                members.update(filter(None, [routers.get(hop)]))
        entry = await self._entry(trace, start, period, members if is_fickle else set())
        before = await self._router(trace, entry - 2, None) if entry > 2 else None
        if before and before in members and trace.names_router(before):  # one took its turn late
            return await self._first_turn(trace, entry - 2)
        return range(entry, entry + period)

    async def _entry(self, trace: Trace, entry: int, period: int, fickle: set[Address]) -> int:
        """Go back from a hop in the loop, for as long as its routers answer. `fickle` has all
        their addresses if they take turns."""
        routers = trace.routers
        for hop in range(entry, entry + period):
            await self._router(trace, hop, None)
        members = fickle | {address for hop, address in routers.items() if hop >= entry}
        while entry > 1:
            expected = routers.get(entry - 1 + period)
            found = await self._router(trace, entry - 1, expected)
            if found not in members and fickle:
                found = await self._hunt(trace, entry - 1, members)
            if found not in members and found != expected:
                break
            entry -= 1
        return entry

    async def _hunt(self, trace: Trace, hop: int, members: set[Address]) -> Address | None:
        for _ in range(constants.MOST_TRIES):
            await self._ask_among(trace, hop, members)
            if trace.routers.get(hop) in members:
                break
        return trace.routers.get(hop)

    async def _ask_among(self, trace: Trace, hop: int, members: set[Address]) -> None:
        footprint = [(each, 1 / len(members)) for each in sorted(members)]
        await self._asker.ask_of(trace, [(hop, footprint)], "among")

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
    # Identities are generous, and the loop itself gives `a` and `c` a common successor.
    is_alike = _come_back_alike(trace, turn[0] - 1, last)
    if is_alike is False or trace.way_back is WayBack.NO:
        return last
    if trace.way_back is WayBack.YES:
        return [turn[0] - 1, *earlier][-1]
    a, c = routers[turn[0] - 1], routers[last]
    ends_at_c = last in ends_of(c) or ends_of(c).total() >= constants.USUAL_ENDS
    if not earlier:  # `b` is silent
        return turn[0] - 1 if (is_alike and not ends_at_c) or router(a) == router(c) else last
    if router(a) == router(c):
        return earlier[-1]
    b = routers[earlier[-1]]
    is_way_back = len(turn) > 2 or share_a_link(b, c)
    return last if ends_at_c and not (ends_of(b) and is_way_back) else earlier[-1]


def is_a_guess(
    trace: Trace, ends_of: Callable[[Address], Counter[int]], router: Callable[[Address], Address]
) -> bool:
    """Whether two readings of a loop are equally likely. Other prefixes decide by ending at just
    one of the two routers."""
    if trace.way_back is not WayBack.TORN or not (turn := trace.turn):
        return False
    a, c = trace.routers[turn[0] - 1], trace.routers[turn[-1]]
    if router(a) == router(c) or _come_back_alike(trace, turn[0] - 1, turn[-1]) is False:
        return False
    chosen = trace.routers[last_of_loop(trace, ends_of, router)]
    other = c if chosen != c else trace.routers.get(turn[-2], a)
    return not ends_of(chosen) or bool(ends_of(other))


def _come_back_alike(trace: Trace, first: int, second: int) -> bool | None:
    """Whether two replies a turn apart can be of one router, by the hop limits that they arrive
    with. Later turns show how much these change from turn to turn for one router."""
    results, period = trace.flow.results, second - first
    left = {hop: result.reply_hop_limit for hop, result in results.items() if result.responder}
    steps = {left[hop + period] - left[hop] for hop in left if hop > first and hop + period in left}
    if len(steps) != 1 or not {first, second} <= left.keys():
        return None
    return left[second] - left[first] in steps
