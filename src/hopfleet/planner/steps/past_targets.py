"""Routers that only a prefix's other addresses meet.

A router often holds the first address of a prefix that it serves. It then answers the census as a
host would, and no flow to that address shows it or anything behind it. Paths end before it, but
its links belong in the map.
"""

from collections.abc import Mapping
from contextlib import suppress

from hopfleet.core.addresses import Address
from hopfleet.core.findings import Ending, Purpose
from hopfleet.planner import constants
from hopfleet.planner.allowance import has_room
from hopfleet.planner.model.graph import key_of
from hopfleet.planner.probing import Flow, Unsent
from hopfleet.planner.tracing.proving import router_of
from hopfleet.planner.tracing.tracer import Tracer
from hopfleet.topology import ends
from hopfleet.topology.ends import End


async def look_past_targets(tracer: Tracer, found: Mapping[int, End], rank: int) -> None:
    """One probe to another address of each prefix whose target answers, at the target's hop."""

    def draw(vantage: int, prefix: int) -> Flow:
        flow = tracer.flows.draw(vantage, prefix, rank)
        flow.purpose = Purpose.LINK
        return flow

    async def look(prefix: int) -> None:
        _, last_hop, hop, vantage = found[prefix]
        flow = draw(vantage, prefix)
        is_own = flow.target == tracer.flows.address(prefix)
        if is_own or not (last_hop and has_room(tracer.prober, last_hop)):
            return
        with suppress(Unsent):
            met = await _ask(tracer, flow, hop + 1, last_hop)
            for _ in range(constants.STEPS_BACK):  # it may be on a longer branch than the census
                if met and _is_known(tracer, met):
                    met = await _ask(tracer, flow, (hop := hop + 1) + 1, last_hop)
            if met and not _is_known(tracer, met) and tracer.claim(key_of(met), hop):
                # Other vantages may come to it by other links.
                others = [each for each in tracer.vantages.trusted() if each != vantage]
                some = tracer.random.sample(others, min(len(others), constants.AIMED_TRIES))
                flows = flow, *(draw(each, prefix) for each in some)
                await tracer.tasks.gather(_link(tracer, each, hop + 1, met) for each in flows)

    reached = [prefix for prefix, end in found.items() if end.ending is Ending.REACHED]
    await tracer.tasks.each(reached, look, min(len(reached), constants.MOST_WALKS))


async def _link(tracer: Tracer, flow: Flow, hop: int, likely: Address) -> None:
    """Prove a flow's links from the last router that paths have, to its end."""
    with suppress(Unsent):
        for before in range(hop, 0, -1):
            if (met := await _ask(tracer, flow, before, likely)) and _is_known(tracer, met):
                break
        for further in range(hop + 1, constants.LONGEST_PATH):
            trace = ends.read(flow.vantage, flow.target, flow.results.values(), look=1)
            if ends.has_ended(trace, constants.SHORT_LOOK):
                break
            await _ask(tracer, flow, further, likely)
        await tracer.proving.prove_all(flow)


def _is_known(tracer: Tracer, address: Address) -> bool:
    interface = tracer.graph.interfaces.get(address)
    return interface is not None and bool(interface.before)


async def _ask(tracer: Tracer, flow: Flow, hop: int, likely: Address) -> Address | None:
    footprint, like = [(likely, constants.PASSING)], ("past", bool(flow.results))
    if hop not in flow.results and not await tracer.prober.probe(flow, hop, footprint, like):
        raise Unsent
    return router_of(flow.results[hop])
