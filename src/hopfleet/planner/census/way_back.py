"""In a loop `a b c b c`, whether `c` is on the router of `a`, by probes toward both addresses.

If it is, they are reached in one way, however the looping prefix is routed. If it is not, the way
to `c` is that to `a` and two hops more, or another altogether.
"""

from contextlib import suppress

from hopfleet.core.addresses import Address, share_a_link
from hopfleet.core.findings import Purpose
from hopfleet.planner import constants
from hopfleet.planner.census.asker import Context
from hopfleet.planner.census.trace import Trace, WayBack, distance
from hopfleet.planner.probing import Flow, Unsent


async def way_back(context: Context, loop: Trace, turn: range) -> WayBack:
    hop = turn[0] - 1
    a, b, c = (loop.routers.get(each) for each in (hop, turn[-2], turn[-1]))
    if not (a and c and loop.names_router(a) and loop.names_router(c)):
        return WayBack.UNTOLD
    ways: dict[Address, list[Trace]] = {a: [], c: []}

    def ends(address: Address) -> set[tuple[Address, int]]:
        return {(context.router(way.routers[way.top]), way.top) for way in ways[address] if way.top}

    def passes(toward: Address, router: Address | None) -> bool:
        return any(router in way.routers.values() for way in ways[toward])

    with suppress(Unsent):
        for number in range(constants.WAY_BACK_FLOWS):
            for address in a, c:
                ways[address].append(await way_to(context, loop, address, hop, number))
            to_a, to_c = ways[a][-1], ways[c][-1]
            if to_a.arrival and to_c.arrival and to_a.arrival.responder == to_c.arrival.responder:
                return WayBack.YES
            if passes(c, a) or passes(a, c):
                return WayBack.NO
            if passes(c, b):  # to both, if they are spokes of a hub, or one router behind `b`
                return WayBack.TORN if passes(a, b) else WayBack.NO
            if not (ends(a) and ends(c)):
                return WayBack.UNTOLD
            if shared := ends(a) & ends(c):
                before = loop.routers.get(hop - 1)
                is_as_traced = before and (context.router(before), hop - 1) in shared
                is_near = any(top >= hop - 1 for _, top in shared)
                if is_as_traced or to_a.is_at_host() or to_c.is_at_host() or (b and is_near):
                    return WayBack.YES
                # Both also end alike at a silent hub, or at a border that guards the routers.
                return WayBack.TORN if is_near or to_a.arrival or to_c.arrival else WayBack.UNTOLD
        # Balancers that hash only the destination may lead to one router by two ways.
        if not (b and share_a_link(b, c)):
            return WayBack.TORN
    return WayBack.UNTOLD


async def way_to(context: Context, loop: Trace, address: Address, hop: int, number: int) -> Trace:
    """The last hops toward an address that is thought to be about `hop` away."""
    own = loop.flow
    flow = Flow(own.vantage, own.method, address, own.number ^ number, rank=own.rank)
    flow.purpose, way = Purpose.ALIAS, Trace(flow)

    async def ask(at: int) -> None:
        likely = loop.routers.get(at) if at < hop else None
        footprint = [(likely, constants.PASSING)] if likely else []
        if not (result := await context.prober.probe(flow, at, footprint, ("census", "loop"))):
            raise Unsent
        way.take(result)

    first = max(hop - 1, 1)
    for at in range(first, hop + constants.LONG_LOOK):
        await ask(at)
        if way.arrival or way.refusal or at > max(way.top, first) + constants.SHORT_LOOK:
            break
    if way.arrival:
        first = min(first, distance(way.arrival))
    for at in range(first - 1, max(first - constants.LONG_LOOK // 2, 0), -1):
        if not way.top:
            await ask(at)
    return way
