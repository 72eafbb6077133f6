"""The last map's links, each proved anew by the flow that crossed it.

These results count like any others: where other routers answer now, their link is proved. And only
another answer to the very same probe shows `diff` a reroute.
"""

from collections import defaultdict
from contextlib import suppress
from dataclasses import replace
from itertools import pairwise

import numpy as np

from hopfleet.core.addresses import Address
from hopfleet.core.job import Job
from hopfleet.maps.arrays import NONE, first_rows, hashed, packed
from hopfleet.planner.graph import Interface
from hopfleet.planner.last_map import LastMap
from hopfleet.planner.probing import Flow, Unsent
from hopfleet.planner.tracer import Tracer

FLOWS_AT_ONCE = 1_000  # in a shard; each has some 30 probes waiting
# Trees begin once a while has brought only this share of the last map's links. The rest wait at a
# few slow routers, or are gone.
WHILE_S, TRICKLE = 4.0, 0.005


class Passages:
    """Those toward `prefixes`. Other shards prove the rest."""

    def __init__(self, tracer: Tracer, last: LastMap, job: Job, prefixes: list[int]) -> None:
        self._tracer, self._last, self._free_bits = tracer, last, job.targets.free_bits
        index = last.map.index
        table = self._table = index.passages
        is_own = np.isin(last.new_prefixes[table.prefix], prefixes)
        is_own &= last.new_vantages[table.vantage] != NONE
        for ends in table.near, table.far:  # only a walk finds out that one stands for two hops
            is_own &= ~np.isin(ends, index.stand_ins.shown)
        # A further pair of two routers' addresses may be spared some of its proof, so it goes last.
        router = index.addresses.router
        self._is_first = np.zeros(len(is_own), bool)
        self._is_first[first_rows(hashed(router[table.near], table.far, table.gap))] = True
        self._rows = np.flatnonzero(is_own)
        self._left = len(self._rows)

    async def prove(self) -> None:
        """Returns when most are proved, in all shards. The rest go on as `Tracer.pairings`."""
        tracer, proven = self._tracer, self._tracer.proving.proven
        tracer.pairings.start(self._prove_all())
        before = -len(self._is_first)
        while (
            len(proven) - before > TRICKLE * len(self._is_first) or self._left > len(self._rows) / 2
        ):
            before = len(proven)
            await tracer.prober.sleep(WHILE_S)

    async def _prove_all(self) -> None:
        table, tracer = self._table, self._tracer
        order: list[list[int]] = []
        for is_first in True, False:
            rows = self._rows[self._is_first[self._rows] == is_first]
            names = (
                table.vantage[rows].tolist(),
                packed(table.target[rows]),
                table.flow[rows].tolist(),
            )
            flows = defaultdict[object, list[int]](list)
            for row, *name in zip(rows.tolist(), *names, strict=True):
                flows[tuple(name)].append(row)
            order += tracer.random.sample([*flows.values()], len(flows))
        await tracer.tasks.each(order, self._resend, min(len(order), FLOWS_AT_ONCE))

    async def _resend(self, rows: list[int]) -> None:
        tracer, table, names = self._tracer, self._table, self._last.addresses
        expected: dict[int, Address | None] = {}
        for row in rows:
            near, far = names[table.near.item(row)], names[table.far.item(row)]
            hop, gap = table.hop.item(row), table.gap.item(row)
            if (near, far, gap) not in tracer.proving.proven:
                expected |= dict.fromkeys(range(hop - gap, hop)) | {hop - gap - 1: near, hop: far}
        if flow := self._flow(rows[0]):
            hops = sorted(expected)
            met = await tracer.tasks.gather(self._ask(flow, hop, expected[hop]) for hop in hops)
            flow.recalled = False
            ends = [(hop, reply) for hop, reply in zip(hops, met, strict=True) if reply]
            await tracer.tasks.gather(self._link(flow, *a, *b) for a, b in pairwise(ends))
        self._left -= len(rows)

    def _flow(self, row: int) -> Flow | None:
        table, last, flows = self._table, self._last, self._tracer.flows
        prefix, [target] = last.new_prefixes.item(table.prefix[row]), packed(table.target[[row]])
        flow = flows.of_key(
            last.new_vantages.item(table.vantage[row]), prefix, table.flow.item(row)
        )
        # The operator may have chosen another address, and then the old one is off limits.
        differing = int.from_bytes(target) ^ int.from_bytes(flows.address(prefix))
        is_allowed = differing.bit_length() <= self._free_bits[prefix]
        return replace(flow, target=target, recalled=True) if is_allowed else None

    async def _ask(self, flow: Flow, hop: int, expected: Address | None) -> Interface | None:
        with suppress(Unsent):
            return await self._tracer.ask(
                flow, hop, [(expected, 1.0)], "passage", ("shard", self._tracer.shard)
            )
        return None

    async def _link(
        self, flow: Flow, hop: int, near: Interface, far_hop: int, far: Interface
    ) -> None:
        tracer, between = self._tracer, [flow.results.get(k) for k in range(hop + 1, far_hop)]
        if not all(each and not each.responder for each in between):
            return
        # The way back in a loop is on no path.
        loops = self._last.map.index.prefixes.loops(self._last.prefixes[flow.prefix])
        if await tracer.proving.prove(flow, hop, far_hop) and not loops:
            tracer.graph.link(near, far, (None,) * len(between))
