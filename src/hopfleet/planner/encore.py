"""Probes of the last map, sent once more so that two maps can be compared.

Only another answer to the very same probe proves a reroute. Nothing of the last map is taken for
true: these results count like any others.
"""

from collections.abc import Iterable
from contextlib import suppress
from dataclasses import replace

import numpy as np

from hopfleet.core.addresses import Address
from hopfleet.core.job import Job
from hopfleet.maps.arrays import NONE, inverse, packed
from hopfleet.maps.reader import Map
from hopfleet.planner import constants
from hopfleet.planner.probing import Flow, Unsent
from hopfleet.planner.tracer import Tracer

_DONE = 1 << 34  # in the key of a search


class Encore:
    """Asks both ends of each link, by the flow that crossed it toward one of `prefixes`."""

    def __init__(self, tracer: Tracer, last: Map, job: Job, prefixes: Iterable[int]) -> None:
        self._tracer = tracer
        self._expected: dict[tuple[int, int, Address, int], dict[int, Address]] = {}
        table, (vantages, ids) = last.index.passages, last.ids_of(job)
        vantage = inverse(vantages, len(last.vantages))[table.vantage]
        prefix = inverse(ids, len(last.index.prefixes.key))[table.prefix]
        rows = np.flatnonzero((vantage != NONE) & np.isin(prefix, list(prefixes)))
        ends = (packed(last.index.addresses.address[c[rows]]) for c in (table.near, table.far))
        numbers = (c[rows].tolist() for c in (vantage, prefix, table.flow, table.hop, table.gap))
        for target, near, far, sender, toward, flow, hop, gap in zip(
            packed(table.target[rows]), *ends, *numbers, strict=True
        ):
            # The operator may have chosen another address, and then the old one is off limits.
            differing = int.from_bytes(target) ^ int.from_bytes(tracer.flows.address(toward))
            if differing.bit_length() <= job.targets.free_bits[toward]:
                hops = self._expected.setdefault((sender, toward, target, flow), {})
                hops |= {hop - gap - 1: near, hop: far}

    async def run(self) -> None:
        tracer, key = self._tracer, hash((_DONE, self._tracer.shard))
        if key not in tracer.searched:
            present = set(tracer.prober.alive)
            flows = [each for each in self._expected if each[0] in present]
            await tracer.tasks.each(flows, self._resend, min(len(flows), constants.MOST_WALKS))
            tracer.finish_searches([key])

    async def _resend(self, name: tuple[int, int, Address, int]) -> None:
        tracer, (vantage, prefix, target, number) = self._tracer, name
        flow = replace(tracer.flows.steady(vantage, prefix, rank=0), target=target, number=number)
        asks = (self._ask(flow, *each) for each in self._expected[name].items())
        await tracer.tasks.gather(asks)

    async def _ask(self, flow: Flow, hop: int, address: Address) -> None:
        with suppress(Unsent):
            await self._tracer.ask(flow, hop, [(address, constants.PASSING)], "encore")
