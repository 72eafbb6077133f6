"""Whether routes have changed while a shard was tracing.

Its trees would then mix old ways with new ones, and its graph would go on offering links that are
gone. A flow keeps to its path for as long as routing does, so old walks tell.
"""

from dataclasses import replace
from typing import NamedTuple

import pyarrow as pa
import pyarrow.compute as pc

from hopfleet.core.addresses import Address, is_identity
from hopfleet.core.findings import NO_PREFIX, Purpose
from hopfleet.core.probes import Outcome, Result
from hopfleet.planner import constants
from hopfleet.planner.probing import Flow, Footprint
from hopfleet.planner.proving import router_of
from hopfleet.planner.tracer import Tracer

RARE_WAY_TURNS = 200  # in which a way that one packet in 32 takes shows, but for once in 500


class _Move(NamedTuple):
    """A flow now meets another router. It is not sure where the old one may lie on a rare branch
    of a per-packet balancer, or may have dropped its replies."""

    flow: Flow
    hop: int
    now: Address
    is_sure: bool


class Milestones:
    """A random few of the walks so far, each with the routers that it met. The flows that first
    met each interface count too, so that no link fails unseen."""

    def __init__(self, tracer: Tracer) -> None:
        self._tracer = tracer
        self._walks: list[tuple[Flow, dict[int, Address]]] = []
        self._inherited: list[tuple[Flow, dict[int, Address]]] = []
        self._count = self._last_id = 0

    def add(self, flow: Flow) -> None:
        self._count += 1
        met = {hop: router for hop, each in flow.results.items() if (router := router_of(each))}
        if len(self._walks) < constants.MILESTONES:
            self._walks.append((flow, met))
        elif (place := self._tracer.random.randrange(self._count)) < len(self._walks):
            self._walks[place] = flow, met

    def restore(self, hops: pa.Table, outdated: int | None) -> None:
        """Single answers that a predecessor has saved stand in for its walks."""
        tracer, field = self._tracer, pc.field
        names = ["vantage", "prefix", "target", "flow", "hop_limit", "responder"]
        is_mapping = (field("purpose") == int(Purpose.MAP)) & (field("prefix") != NO_PREFIX)
        is_hop = field("outcome") == int(Outcome.TIME_EXCEEDED)
        hops = hops.filter(is_mapping & is_hop & (field("id") > (outdated or -1))).select(names)
        rows = set(tracer.random.sample(range(len(hops)), min(len(hops), constants.MILESTONES)))
        rows.update(pc.index_in(hops["responder"].unique(), hops["responder"]).to_pylist())
        for result in hops.take(pa.array(sorted(rows), pa.int64())).to_pylist():
            vantage, prefix, target, number, hop, router = result.values()
            if router != target and is_identity(router):
                flow = tracer.flows.steady(vantage, prefix, 0)
                self._inherited.append((replace(flow, target=target, number=number), {hop: router}))

    async def find_change(self, tolerated: float = 0.0) -> int | None:
        """If a larger share now go another way, the id of a probe after all that are outdated."""
        tracer, present = self._tracer, set(self._tracer.prober.alive)
        firsts = [(flow, {hop: at}) for at, (flow, hop) in tracer.vantages.first_met.items()]
        heat = tracer.prober.heat
        others = [
            (flow, {hop: at for hop, at in met.items() if heat(at) <= constants.SAMPLED_HEAT})
            for flow, met in (*self._walks, *self._inherited)
        ]
        asked = others if tolerated else firsts + others  # the first flows are no fair sample
        walks = [walk for walk in asked if walk[0].vantage in present]
        moved: list[_Move] = []

        async def ask(walk: tuple[Flow, dict[int, Address]]) -> None:
            asks = (self._find_move(walk[0].again(), *each) for each in walk[1].items())
            if moves := [*filter(None, await tracer.tasks.gather(asks))]:
                moved.append(max(moves, key=lambda move: move.is_sure))

        await tracer.tasks.each(walks, ask, min(len(walks), constants.MOST_WALKS))
        # The others are asked for longer, and one at a time so that no bucket is drained.
        count, most = sum(move.is_sure for move in moved), tolerated * len(walks)
        doubtful = [move for move in moved if not move.is_sure]
        while count <= most < count + len(doubtful):
            flow, hop, now, _ = doubtful.pop()
            count += await self._answers(flow, hop, now, RARE_WAY_TURNS) is not None
        return self._last_id if count > most else None

    async def _find_move(self, flow: Flow, hop: int, was: Address) -> _Move | None:
        result = await self._ask(flow, hop, [(was, constants.PASSING)], "milestone")
        if (now := router_of(result)) is None or now == was:
            return None
        if (answers := await self._answers(flow, hop, now, constants.PROOF_TURNS)) is None:
            return None
        is_steady = self._tracer.proving.wavering.isdisjoint((was, now))
        return _Move(flow, hop, now, is_steady and answers == constants.PROOF_TURNS)

    async def _answers(self, flow: Flow, hop: int, router: Address, turns: int) -> int | None:
        """None if another answers too, as behind a per-packet balancer."""
        answers = 0
        for _ in range(turns):
            again = await self._ask(flow, hop, [(router, 0.9)], "milestone", "again")
            if not again or again.responder not in (router, None):
                return None
            answers += again.responder == router
        return answers

    async def _ask(self, flow: Flow, hop: int, footprint: Footprint, *like: str) -> Result | None:
        if result := await self._tracer.prober.probe(flow, hop, footprint, like):
            self._last_id = max(self._last_id, result.id)
        return result
