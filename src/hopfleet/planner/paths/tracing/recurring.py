"""Addresses that answer one flow at two hops, as a router's two VRFs do from one loopback.

Such an address does not tell where on its way a flow is. So paths show it as they show a
link-local one, between the routers before and after it. Where a last hop's two passes have an
address each, the first is only kept apart from the second.
"""

from collections.abc import Collection, Sequence
from dataclasses import replace

from hopfleet.core.addresses import Address, is_identity
from hopfleet.core.tasks import Group, Task
from hopfleet.planner import constants
from hopfleet.planner.model.graph import stand_in
from hopfleet.planner.paths.tracing.proving import Proving, router_of
from hopfleet.planner.probing import Flow, Prober, Row, Unsent


class Recurring:
    def __init__(self, prober: Prober, proving: Proving, proofs: Group) -> None:
        self.addresses: set[Address] = set()
        self.first_passes: set[Address] = set()  # of a router that answers again from another
        self._prober, self._proving, self._proofs = prober, proving, proofs
        self._trials: dict[tuple[Address, int], Task[None]] = {}  # by vantage too
        self._ends: dict[tuple[Address, int], Task[None]] = {}  # by prefix too

    def follow(self, stand_ins: Sequence[Row]) -> None:
        self.addresses.update(shown for _, shown in stand_ins if shown and is_identity(shown))

    def suspicion(self, flow: Flow) -> Task[None] | None:
        """The trial that is under way of an address that the flow has met twice."""
        hops: dict[Address, int] = {}
        for hop, result in flow.results.items():
            # A quoted hop limit of 0 is the mark of a router that forwards expired packets.
            if not (result.quoted_hop_limit and (address := router_of(result))):
                continue
            if (other := hops.setdefault(address, hop)) != hop and address not in self.addresses:
                if (key := (address, flow.vantage)) not in self._trials:
                    work = self._try(flow.again(), dict.fromkeys((hop, other), address))
                    self._trials[key] = self._prober.tasks.spawn(work)
                if not self._trials[key].done:
                    return self._trials[key]
        return None

    def look_past(
        self, flow: Flow, hop: int, last_hop: Address, aliases: Collection[Address], silent: int
    ) -> Task[None]:
        """Walks stop at the census's last hop, so one in each tree asks whether its router answers
        further on too, past at most so many `silent` hops. Another tree's prefix may end at the
        first of the two."""
        if (key := (last_hop, flow.prefix)) not in self._ends:
            work = self._look(flow.again(), hop, last_hop, aliases, silent)
            self._ends[key] = self._prober.tasks.spawn(work)
        return self._ends[key]

    async def _look(
        self, flow: Flow, hop: int, address: Address, aliases: Collection[Address], silent: int
    ) -> None:
        for at in range(hop + 1, hop + 1 + constants.RECURRING_WITHIN):
            after = await self._prober.probe(flow, at, [(None, 0.9)], ("twofold", flow.prefix))
            if after and not after.responder and (silent := silent - 1) >= 0:
                continue
            if not (after and after.quoted_hop_limit and (router := router_of(after))):
                return
            if router in aliases:
                return await self._try(flow, {hop: address, at: router})

    def prove_links(self, flow: Flow) -> None:
        """No tree has the links to and from these addresses, but the map does."""
        for hop, result in flow.results.items() if self.addresses else ():
            if result.responder in self.addresses:
                for near in hop - 1, hop:
                    self._proofs.start(self._prove(replace(flow, results={**flow.results}), near))

    async def _prove(self, flow: Flow, hop: int) -> None:
        await self._proving.prove(flow, hop, hop + 1)

    async def _try(self, flow: Flow, passes: dict[int, Address]) -> None:
        """A loop comes round for ever, and per-packet branches shift an address now and then. Where
        they shift it into a silence, half of the probes seem lost."""
        lost = list[int]()
        (first, address), (second, again) = sorted(passes.items())
        try:
            turns = second + constants.LOOP_TURNS * (second - first)
            if turns > constants.LONGEST_PATH:
                return
            for turn in range(constants.PROOF_TURNS // 2):
                if (
                    turn < constants.PROBE_TRIES
                    and await self._answer(flow, turns, None, []) == again
                ):
                    return
                for hop in first, second:
                    if await self._answer(flow, hop, passes[hop], lost) != passes[hop]:
                        return
                if len(lost) > constants.PROOF_TURNS // 4:
                    return
        except Unsent:
            return
        if address != again:
            self.first_passes.add(address)
        elif address not in self.addresses:
            self.addresses.add(address)
            self._prober.note("stand_ins", stand_in(address), address)

    async def _answer(
        self, flow: Flow, hop: int, likely: Address | None, lost: list[int]
    ) -> Address | None:
        footprint = [(likely, 0.9)] if likely else []
        for _ in range(constants.PROBE_TRIES if likely else 1):
            if not (result := await self._prober.probe(flow, hop, footprint, ("twofold", likely))):
                raise Unsent
            if result.responder:
                return router_of(result)
            lost.append(hop)
        return None
