"""Routers that only a prefix's other addresses meet.

A router often holds the first address of a prefix that it serves. It then answers the census as a
host would, and no flow to that address shows it or anything behind it. Paths end before it, but
its links belong in the map.
"""

from collections.abc import Iterable, Mapping
from contextlib import suppress
from itertools import cycle, islice

from hopfleet.core.addresses import Address
from hopfleet.core.findings import Ending, Purpose
from hopfleet.evidence import ends, rules
from hopfleet.evidence.ends import End
from hopfleet.planner import constants
from hopfleet.planner.model.graph import key_of
from hopfleet.planner.model.tree import Tree
from hopfleet.planner.paths.tracing.proving import router_of
from hopfleet.planner.paths.tracing.tracer import Tracer
from hopfleet.planner.probing import Flow, Unsent


async def look_past_targets(
    tracer: Tracer, found: Mapping[int, tuple[int, End]], trees: Iterable[Tree], rank: int
) -> None:
    """A flow to another address of each prefix whose target answers, at the target's hop.
    `found` has each prefix's tree and end."""
    if reached := [prefix for prefix, (_, end) in found.items() if end.ending is Ending.REACHED]:
        look = _Look(tracer, found, trees, rank)
        await tracer.tasks.each(reached, look.past, min(len(reached), constants.MOST_WALKS))


class _Look:
    def __init__(
        self, tracer: Tracer, found: Mapping[int, tuple[int, End]], trees: Iterable[Tree], rank: int
    ) -> None:
        self._tracer, self._found, self._rank = tracer, found, rank
        # Not where a tree ends: a walk that missed its last hop may have gone on into a target.
        arcs = (arc for tree in trees for arcs in tree.next.values() for arc in arcs)
        nodes = {arc.near for arc in arcs if arc.far is not tracer.graph.end.node}
        self._on_paths = {each.address for node in nodes for each in node.interfaces}
        self._on_paths |= {end.last_hop for _, end in found.values() if end.last_hop}

    async def past(self, prefix: int) -> None:
        tracer, (tree, (_, last_hop, hop, vantage)) = self._tracer, self._found[prefix]
        for tries in range(constants.AIMED_TRIES):
            flow = self._draw(vantage, prefix)
            is_own = flow.target == tracer.flows.address(prefix)
            if is_own or not (last_hop and tracer.credit.has_room(last_hop)):
                return
            with suppress(Unsent):
                if await self._meets_router(flow, hop + 1, last_hop, tree):
                    return
                # On a shorter branch than the census it has overshot. One prefix finds out.
                is_first = tries or tracer.claim(key_of(last_hop), tree)
                if is_first and await _ask(tracer, flow, hop, last_hop) != last_hop:
                    continue
            return

    async def _meets_router(self, flow: Flow, hop: int, last_hop: Address, tree: int) -> bool:
        tracer = self._tracer
        met = await _ask(tracer, flow, hop, last_hop)
        for _ in range(constants.STEPS_BACK):  # it may be on a longer branch than the census
            if met in self._on_paths:
                met = await _ask(tracer, flow, hop := hop + 1, last_hop)
        if not met or met in self._on_paths:
            return False
        if tracer.claim(key_of(met), hop, tree):
            await self._search(flow, hop, met)
        return True

    async def _search(self, first: Flow, hop: int, met: Address) -> None:
        """Other flows and vantages may come to it by other links."""
        tracer = self._tracer
        trusted = tracer.vantages.trusted() or [first.vantage]
        vantages = cycle(tracer.random.sample(trusted, len(trusted)))
        flows, sent, ways = [first], 0, set[tuple[Address | None, ...]]()
        for _ in range(constants.MOST_WAVES):
            lacking = max(rules.flows_needed(len(ways) or 1), constants.AIMED_TRIES) - sent
            if lacking <= 0 or (sent and not tracer.may_search(met)):
                return
            flows += [self._draw(each, first.prefix) for each in islice(vantages, lacking)]
            await tracer.tasks.gather(self._link(each, hop, met) for each in flows)
            pairs = (tuple(router_of(k.results.get(at)) for at in (hop - 1, hop)) for k in flows)
            ways.update(filter(all, pairs))
            flows, sent = [], sent + lacking

    async def _link(self, flow: Flow, hop: int, likely: Address) -> None:
        """Prove a flow's links from the last router that paths have, to its end."""
        tracer = self._tracer
        with suppress(Unsent):
            for before in range(hop, 0, -1):
                if await _ask(tracer, flow, before, likely) in self._on_paths:
                    break
            for further in range(hop + 1, constants.LONGEST_PATH):
                trace = ends.read(flow.vantage, flow.target, flow.results.values(), look=1)
                if ends.has_ended(trace, constants.SHORT_LOOK):
                    break
                await _ask(tracer, flow, further, likely)
            await tracer.proving.prove_all(flow)

    def _draw(self, vantage: int, prefix: int) -> Flow:
        flow = self._tracer.flows.draw(vantage, prefix, self._rank)
        flow.purpose = Purpose.LINK
        return flow


async def _ask(tracer: Tracer, flow: Flow, hop: int, likely: Address) -> Address | None:
    footprint, like = [(likely, constants.PASSING)], ("past", bool(flow.results))
    if hop not in flow.results and not await tracer.prober.probe(flow, hop, footprint, like):
        raise Unsent
    return router_of(flow.results[hop])
