"""The last map's links, each proved anew by the flow that crossed it.

These results count like any others: where other routers answer now, their link is proved. And only
another answer to the very same probe shows `diff` a reroute.
"""

from collections import defaultdict, deque
from collections.abc import Callable, Sized
from contextlib import suppress
from dataclasses import replace
from itertools import pairwise

import numpy as np

from hopfleet.core.addresses import Address
from hopfleet.core.arrays import NONE, Array, distinct, first_rows, hashed, packed
from hopfleet.core.job import Job
from hopfleet.core.tasks import Future, Task, Turnstile
from hopfleet.evidence.nodes import egresses
from hopfleet.mapfile.index import Index
from hopfleet.planner.last_map import LastMap
from hopfleet.planner.model.graph import Interface
from hopfleet.planner.paths.tracing.tracer import Tracer
from hopfleet.planner.probing import Flow, Unsent

# In a shard; each has some 30 probes waiting. One that waits long at a hot router makes room.
FLOWS_AT_ONCE, PATIENCE_S = 400, 10.0
MOST = 0.85  # of the links or aliases, which are waited for; the rest are at a few slow routers
CALM_S = 10  # without a new one, after which the others are taken to be gone


class Passages:
    """Those toward `prefixes`. Other shards prove the rest."""

    def __init__(self, tracer: Tracer, last: LastMap, job: Job, prefixes: list[int]) -> None:
        self._tracer, self._last, self._prefixes = tracer, last, prefixes
        self._free_bits, index = job.targets.free_bits, last.map.index
        self._table = table = index.passages
        is_own = np.isin(last.new_prefixes[table.prefix], prefixes)
        is_own &= last.new_vantages[table.vantage] != NONE
        for ends in table.near, table.far:  # only a walk finds out that one stands for two hops
            is_own &= ~np.isin(ends, index.stand_ins.shown)
        is_first = _first_ways(index)
        self._first, self._further = (np.flatnonzero(is_own & k) for k in (is_first, ~is_first))
        self._links = int(is_first.sum())  # in all shards
        self._gate = Turnstile(tracer.tasks, FLOWS_AT_ONCE)
        # Only a link from an address ties it to its router. If that needed no proof, it has no
        # flow, so the one into the address goes a hop further.
        links = index.links.take((index.links.doubt == 0) & (index.links.gap == 0))
        self._next = np.full(len(last.addresses), NONE, np.int32)
        self._next[links.near] = links.far
        self._next[table.near] = NONE

    async def prove(self) -> None:
        """Returns when most are proved, in all shards. The rest go on as `Tracer.pairings`."""
        tracer, proven = self._tracer, self._tracer.proving.proven
        sent = tracer.tasks.spawn(self._resend_all(self._first))
        tracer.pairings.start(self._resend_further(sent))
        vantages = range(len(tracer.graph.vantages) if self._prefixes else 0)
        await tracer.tasks.gather(map(self._meet_gateway, vantages))  # by when probes flow
        await self._until(lambda: len(proven) >= MOST * self._links, proven)

    async def _until(self, is_enough: Callable[[], bool], growing: Sized) -> None:
        sizes = deque([-1], CALM_S)
        while not is_enough() and len(growing) > sizes[0]:
            sizes.append(len(growing))
            await self._tracer.prober.sleep(1)

    async def _meet_gateway(self, vantage: int) -> None:
        """No link leads to it, so each shard must see for itself where a vantage's paths start."""
        tracer, graph = self._tracer, self._tracer.graph
        flow = tracer.flows.steady(vantage, tracer.random.choice(self._prefixes), 0)
        with suppress(Unsent):
            if gateway := await tracer.ask(flow, 1, (), "gateway", ("vantage", vantage)):
                graph.link(graph.vantages[vantage], gateway, ())

    async def _resend_further(self, after: Task[None]) -> None:
        """They need little or no proof once this round has confirmed their routers' aliases."""
        await after
        names, aliased = self._last.addresses, self._tracer.proving.aliased
        router = self._last.map.index.addresses.router
        ids = distinct(np.append(self._table.near[self._further], self._table.far[self._further]))
        due = [names[id] for id in ids[router[ids] != ids].tolist()]
        await self._until(lambda: sum(k in aliased for k in due) >= MOST * len(due), aliased)
        await self._resend_all(self._further)

    async def _resend_all(self, rows: Array) -> None:
        """Returns when the last has begun."""
        tracer, tasks = self._tracer, self._tracer.tasks
        for flow in self._by_flow(rows):
            await self._gate.enter(0)
            tasks.after(over := Future[None](), self._gate.leave)
            tasks.after(tracer.prober.sleep(PATIENCE_S), tasks.resolve, over, None)
            tracer.pairings.start(self._resend(flow, over))

    def _by_flow(self, rows: Array) -> list[list[int]]:
        """In random order. One flow's repeats at a router serve its links in and out."""
        table, flows = self._table, defaultdict[object, list[int]](list)
        names = table.vantage[rows].tolist(), packed(table.target[rows]), table.flow[rows].tolist()
        for row, *name in zip(rows.tolist(), *names, strict=True):
            flows[tuple(name)].append(row)
        return self._tracer.random.sample([*flows.values()], len(flows))

    async def _resend(self, rows: list[int], over: Future[None]) -> None:
        gather, expected = self._tracer.tasks.gather, self._expected(rows)
        if flow := self._flow(rows[0]):
            hops = sorted(expected)
            met = await gather(self._ask(flow, hop, expected[hop]) for hop in hops)
            flow.recalled = False
            ends = [(hop, reply) for hop, reply in zip(hops, met, strict=True) if reply]
            await gather(self._link(flow, *near, *far) for near, far in pairwise(ends))
        self._tracer.tasks.resolve(over, None)

    def _expected(self, rows: list[int]) -> dict[int, Address | None]:
        """By hop. A predecessor may have proved some links already."""
        table, names, expected = self._table, self._last.addresses, dict[int, Address | None]()
        for row in rows:
            near, far = names[table.near.item(row)], names[table.far.item(row)]
            hop, gap = table.hop.item(row), table.gap.item(row)
            if (near, far, gap) not in self._tracer.proving.proven:
                expected |= dict.fromkeys(range(hop - gap, hop)) | {hop - gap - 1: near, hop: far}
                if (after := self._next.item(table.far[row])) != NONE:
                    expected.setdefault(hop + 1, names[after])
        return expected

    def _flow(self, row: int) -> Flow | None:
        table, last, flows = self._table, self._last, self._tracer.flows
        vantage = last.new_vantages.item(table.vantage[row])
        prefix, [target] = last.new_prefixes.item(table.prefix[row]), packed(table.target[[row]])
        # The operator may have chosen another address, and then the old one is off limits.
        differing = int.from_bytes(target) ^ int.from_bytes(flows.address(prefix))
        if differing.bit_length() > self._free_bits[prefix]:
            return None
        flow = flows.of_key(vantage, prefix, table.flow.item(row))
        return replace(flow, target=target, recalled=True)

    async def _ask(self, flow: Flow, hop: int, expected: Address | None) -> Interface | None:
        tracer, kin = self._tracer, ("shard", self._tracer.shard)
        with suppress(Unsent):
            return await tracer.ask(flow, hop, [(expected, 1.0)], "passage", kin)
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


def _first_ways(index: Index) -> Array:
    """By passage. The others only pair further ways into a router, or out of one that answers from
    its egress, with a link that these have."""
    table, router = index.passages, index.addresses.router
    far = np.where(np.isin(table.far, egresses(index)), router[table.far], table.far)
    is_first = np.zeros(len(far), bool)
    is_first[first_rows(hashed(router[table.near], far, table.gap))] = True
    rest = np.flatnonzero(~np.isin(table.far, table.far[is_first]))
    is_first[rest[np.unique(table.far[rest], return_index=True)[1]]] = True
    return is_first
