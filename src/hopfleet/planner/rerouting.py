"""Whether routes have changed while a shard was tracing.

Its trees would then mix old ways with new ones, and its graph would go on offering links that are
gone. A flow keeps to its path for as long as routing does, so old walks tell.
"""

from dataclasses import replace

import pyarrow as pa

from hopfleet.core.addresses import Address
from hopfleet.core.findings import NO_PREFIX, Purpose
from hopfleet.core.probes import Outcome
from hopfleet.planner import constants
from hopfleet.planner.probing import Flow
from hopfleet.planner.proving import router_of
from hopfleet.planner.tracer import Tracer


class Milestones:
    """A random few of the walks so far, each with the routers that it met."""

    def __init__(self, tracer: Tracer) -> None:
        self._tracer = tracer
        self._walks: list[tuple[Flow, dict[int, Address]]] = []
        self._count = 0

    def add(self, flow: Flow) -> None:
        self._count += 1
        met = {hop: router for hop, each in flow.results.items() if (router := router_of(each))}
        if len(self._walks) < constants.MILESTONES:
            self._walks.append((flow, met))
        elif (place := self._tracer.random.randrange(self._count)) < len(self._walks):
            self._walks[place] = flow, met

    def restore(self, hops: pa.Table) -> None:
        """Single answers that a predecessor has saved stand in for its walks."""
        tracer, names = (
            self._tracer,
            ["vantage", "prefix", "target", "flow", "hop_limit", "responder"],
        )
        for row in tracer.random.sample(range(len(hops)), min(len(hops), constants.MILESTONES)):
            [result] = hops.slice(row, 1).to_pylist()
            vantage, prefix, target, number, hop, router = map(result.__getitem__, names)
            is_mapping = result["purpose"] == Purpose.MAP and prefix != NO_PREFIX
            if is_mapping and result["outcome"] == Outcome.TIME_EXCEEDED and router != target:
                flow = replace(
                    tracer.flows.steady(vantage, prefix, 0), target=target, number=number
                )
                self._walks.append((flow, {hop: router}))
        self._count = len(self._walks)

    async def find_change(self) -> int | None:
        """If too many now go another way, the id of a probe after all that are outdated."""
        tracer, present = self._tracer, set(self._tracer.prober.alive)
        walks = [walk for walk in self._walks if walk[0].vantage in present]
        moved = list(filter(None, await tracer.tasks.gather(self._moved(*each) for each in walks)))
        return max(moved) if len(moved) > constants.REROUTED * len(walks) else None

    async def _moved(self, flow: Flow, met: dict[int, Address]) -> int | None:
        asks = (self._ask_again(replace(flow, results={}), *each) for each in met.items())
        return max(filter(None, await self._tracer.tasks.gather(asks)), default=None)

    async def _ask_again(self, flow: Flow, hop: int, was: Address) -> int | None:
        """A per-packet balancer gives other answers too, but not always the same one."""
        prober = self._tracer.prober
        if prober.heat(was) > constants.SAMPLED_HEAT:
            return None
        result = await prober.probe(flow, hop, [(was, constants.PASSING)], ("milestone",))
        if not result or (now := router_of(result)) in (None, was):
            return None
        for _ in range(constants.PROOF_TURNS):
            again = await prober.probe(flow, hop, [(now, 0.9)], ("milestone", "again"))
            if not again or again.responder not in (now, None):
                return None
        return result.id
