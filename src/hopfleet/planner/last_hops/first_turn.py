"""Loops that have turned before they seem to.

A router in a loop may rewrite the flow label. The first turn then crosses other links than all
later ones, and looks like the way in. Some other flow takes the same links in every turn.
"""

from dataclasses import replace
from itertools import compress, pairwise

from hopfleet.core.addresses import Address, share_a_link
from hopfleet.core.probes import MAX_FLOW
from hopfleet.planner import constants
from hopfleet.planner.last_hops.asker import Asker
from hopfleet.planner.last_hops.trace import Trace
from hopfleet.planner.last_hops.waves import doubling, together


async def earlier_flow(asker: Asker, loop: Trace, turn: range) -> int | None:
    """The number of a flow that is in the loop a whole turn earlier."""
    before = range(turn[0] - len(turn), turn[0])
    if before[0] < 1:
        return None
    whole, first_turns = range(before[0], turn.stop), asker.context.first_turns

    def places(trace: Trace) -> set[tuple[int, Address | None]]:
        return {(hop - turn[0], trace.routers.get(hop)) for hop in whole}

    seen = places(loop)
    if any(seen <= first_turns.get(each, set()) for each in _members(loop, seen)):
        return None
    back = range(max(before[0] - constants.HOPS_AT_ONCE, 1), turn[0])
    for tries in range(constants.PROBE_TRIES):  # one lost reply could hide the only sign
        due = [hop for hop in back if hop not in loop.routers and loop.misses.get(hop, 0) <= tries]
        await asker.ask_of(loop, [(hop, []) for hop in due], "back")
    if not await _may_have_turned(asker, loop, back, turn):
        return None

    async def ask(trace: Trace, hops: range) -> list[Address | None]:
        likely = [loop.routers.get(hop) for hop in hops]
        asks = [(hop, [(a, 1.0)] if a else []) for hop, a in zip(hops, likely, strict=True)]
        await asker.ask_of(trace, asks, "turn")
        return [trace.routers.get(hop) for hop in hops]

    own = [loop.routers.get(hop) for hop in before]
    repeats: dict[int, bool] = {}  # by the number of each flow that comes another way

    async def compare(number: int) -> None:
        other = Trace(replace(loop.flow.again(), number=number, drawn=number))
        if (met := await ask(other, before)) != own and any(met):
            repeats[other.flow.number] = met == await ask(other, turn)
            seen.update(places(other))

    # Fewer would too often all take the same of two links.
    for flows in doubling(constants.TURN_FLOWS, constants.MOST_TRIES):
        numbers = [asker.context.random.randint(0, MAX_FLOW) for _ in flows]
        await together(asker.context.prober.tasks, map(compare, numbers))
        if any(repeats.values()):
            return next(compress(repeats, repeats.values()))
        if not repeats:
            break
    first_turns.update(dict.fromkeys(_members(loop, seen), seen))
    return None


def _members(loop: Trace, places: set[tuple[int, Address | None]]) -> list[Address]:
    return [each for hops, each in places if hops >= 0 and each and loop.names_router(each)]


async def _may_have_turned(asker: Asker, loop: Trace, back: range, turn: range) -> bool:
    """A turn shows one address or silence twice, or both ends of one link. A router that answers
    from its egress shows the latter too, but does not come again."""
    routers = loop.routers
    met = [routers[hop] for hop in (*back, *turn) if hop in routers]
    is_silent_twice = any(routers.keys().isdisjoint((hop, hop - len(turn))) for hop in turn)
    if is_silent_twice or len(set(met)) < len(met):
        return True

    def may_be_one(first: int, second: int) -> bool:
        return first == second or loop.come_back_alike(first, second, turn[0]) is not False

    for hop, after in pairwise(back):
        if hop in routers and after in routers and share_a_link(routers[hop], routers[after]):
            for first, again in (hop, after + 1), (hop - 1, after):
                # From its second visit on the label stays, so it comes round in every turn.
                if first > 0 and may_be_one(again, turn[(again - turn[0]) % len(turn)]):
                    if first not in loop.flow.results:
                        await asker.ask_of(loop, [(first, [])], "back")
                    if may_be_one(first, again):
                        return True
    return False
