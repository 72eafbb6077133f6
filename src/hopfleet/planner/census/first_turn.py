"""Loops that have turned before they seem to.

A router in a loop may rewrite the flow label. The first turn then crosses other links than all
later ones, and looks like the way in. Some other flow takes the same links in every turn.
"""

from itertools import pairwise

from hopfleet.core.addresses import Address, share_a_link
from hopfleet.core.probes import MAX_FLOW
from hopfleet.planner import constants
from hopfleet.planner.census.asker import Asker
from hopfleet.planner.census.trace import Trace


async def earlier_flow(asker: Asker, loop: Trace, turn: range) -> int | None:
    """The number of a flow that is in the loop a whole turn earlier."""
    before = range(turn[0] - len(turn), turn[0])
    if before[0] < 1:
        return None
    back = range(max(before[0] - constants.HOPS_AT_ONCE, 1), turn[0])
    unasked = [hop for hop in back if hop not in loop.routers and hop not in loop.misses]
    await asker.ask_of(loop, [(hop, []) for hop in unasked], "back")
    if not _may_have_turned(loop, back, turn):
        return None

    async def ask(trace: Trace, hops: range) -> list[Address | None]:
        likely = [loop.routers.get(hop) for hop in hops]
        asks = [(hop, [(a, 1.0)] if a else []) for hop, a in zip(hops, likely, strict=True)]
        await asker.ask_of(trace, asks, "turn")
        return [trace.routers.get(hop) for hop in hops]

    own, varies = [loop.routers.get(hop) for hop in before], False
    for tries in range(constants.TURN_FLOWS):
        if tries == constants.WAYS_INTO_LOOP and not varies:
            break
        other = Trace(loop.flow.again())
        other.flow.number = asker.context.random.randint(0, MAX_FLOW)
        if (met := await ask(other, before)) != own and any(met):
            varies = True
            if met == await ask(other, turn):
                return other.flow.number
    return None


def _may_have_turned(loop: Trace, back: range, turn: range) -> bool:
    """A turn shows one address or silence twice, or both ends of one link."""
    routers = loop.routers
    met = [routers[hop] for hop in (*back, *turn) if hop in routers]
    is_silent_twice = any(routers.keys().isdisjoint((hop, hop - len(turn))) for hop in turn)
    if is_silent_twice or len(set(met)) < len(met):
        return True
    for hop, after in pairwise(back):
        if hop in routers and after in routers and share_a_link(routers[hop], routers[after]):
            pairs = (hop - 1, after), (hop, after + 1)
            if any(loop.come_back_alike(*pair) is not False for pair in pairs):
                return True
    return False
