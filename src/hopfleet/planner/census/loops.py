"""Paths that loop, and their last router: the last one that is new to the path."""

from collections.abc import Callable

from hopfleet.core.addresses import Address, share_a_link
from hopfleet.planner import constants
from hopfleet.planner.census.asker import Asker
from hopfleet.planner.census.trace import Trace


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
        if members in self._walked:
            turn, walked = self._walked[members]
            way_in = walked.routers.get(turn[0] - 1)
            if turn[0] == 1 or await self._router(trace, turn[0] - 1, way_in) == way_in:
                trace.routers, trace.turn = walked.routers | routers, turn
                trace.flow.results |= walked.flow.results
                return
        turn = await self._first_turn(trace, top, period)
        # A longer route, branches of two lengths or a shared address repeat too, but not for long.
        far = top + period * max(-((top - turn[0] - constants.LONG_LOOK) // period), 0)
        if (
            far > constants.LONGEST_PATH
            or await self._router(trace, far, routers[top]) == routers[top]
        ):
            trace.turn, self._walked[members] = turn, (turn, trace)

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
    trace: Trace, ends_at: Callable[[Address], bool], router: Callable[[Address], Address]
) -> int:
    """The hop of the last router that is new to the path.

    In `a b c b c`, `c` is mostly the way back into the router of `a`. It is a new router if `b`
    answers from one address whichever way a packet comes. No one sign tells.
    """
    assert trace.turn
    turn, routers = trace.turn, trace.routers
    *earlier, last = (hop for hop in turn if hop in routers)
    if last != turn[-1] or turn[0] - 1 not in routers:
        return last
    # Identities are generous, and the loop itself gives `a` and `c` a common successor.
    is_alike = _come_back_alike(trace, turn[0] - 1, last)
    if is_alike is False:
        return last
    a, c = routers[turn[0] - 1], routers[last]
    if not earlier:  # `b` is silent
        return turn[0] - 1 if (is_alike and not ends_at(c)) or router(a) == router(c) else last
    if router(a) == router(c):
        return earlier[-1]
    b = routers[earlier[-1]]
    is_way_back = len(turn) > 2 or share_a_link(b, c)
    return last if ends_at(c) and not (ends_at(b) and is_way_back) else earlier[-1]


def _come_back_alike(trace: Trace, first: int, second: int) -> bool | None:
    """Whether two replies a turn apart can be of one router, by the hop limits that they arrive
    with. Later turns show how much these change from turn to turn for one router."""
    results, period = trace.flow.results, second - first
    left = {hop: result.reply_hop_limit for hop, result in results.items() if result.responder}
    steps = {left[hop + period] - left[hop] for hop in left if hop > first and hop + period in left}
    if len(steps) != 1 or not {first, second} <= left.keys():
        return None
    return left[second] - left[first] in steps
