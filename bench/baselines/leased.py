"""Textbook Doubletree as a plan for hopfleet's own shards, and so under its per-router leases."""

from collections import Counter, defaultdict
from contextlib import suppress
from itertools import pairwise

from hopfleet.core.findings import Ending
from hopfleet.core.tasks import Group
from hopfleet.planner.blocks import blocks_of
from hopfleet.planner.constants import LONGEST_PATH
from hopfleet.planner.paths.tracing.proving import Proving, router_of
from hopfleet.planner.probing import Flows, Progress, Unsent

PREFIXES_AT_ONCE = 10_000
GAP_LIMIT = 3
MOST_NAMED = 8  # in a footprint


class LeasedDoubletree:
    """Pass it to a `Shard` as `make_plan`. Its links are proven as hopfleet's own are."""

    def __init__(self, prober, job, index, random, saved, previous, vantages=5, start_hop=11):
        self._prober, self._random, self._flows = prober, random, Flows(job, random)
        self._prefixes = [prefix for block in blocks_of(job, index) for prefix in block.tolist()]
        self._vantages, self._start_hop = vantages, start_hop
        self._ended = set(saved["ends"]["prefix"].to_pylist())
        self._local_stops = defaultdict(set)  # by vantage
        self._answered = defaultdict(Counter)  # by the nearest router that is known, and the offset
        self._proving, self._proofs = Proving(prober), Group(prober.tasks)

    async def run(self):
        left = [prefix for prefix in self._prefixes if prefix not in self._ended]
        self._random.shuffle(left)
        await self._prober.tasks.each(left, self._map, PREFIXES_AT_ONCE)
        await self._proofs.finish()
        await self._proving.finish()

    async def _map(self, prefix):
        global_stops, end = set(), None
        for _ in range(self._vantages):
            vantage = self._random.choice(self._prober.alive)
            with suppress(Unsent):
                path = await self._trace(
                    self._flows.draw(vantage, prefix, 0, roam=False), global_stops
                )
                if path and not end:
                    end = Ending.DARK, 0, vantage, max(path), path[max(path)]
        self._prober.note(
            "ends", prefix, *(end or (Ending.NO_REPLY, 0, None, 0, None)), None, None, None
        )
        self._ended.add(prefix)

    async def _trace(self, flow, global_stops):
        path, local_stops = {}, self._local_stops[flow.vantage]
        for hop in range(self._start_hop, LONGEST_PATH):
            if hop > max(path, default=self._start_hop - 1) + GAP_LIMIT:
                break
            router = await self._ask(flow, hop, path, max(path, default=None))
            if router in global_stops or (not router and flow.results[hop].responder):
                break
            global_stops.update([router] if router else ())
        for hop in reversed(range(1, self._start_hop)):
            router = await self._ask(flow, hop, path, min(path, default=None))
            if router in local_stops:
                break
            local_stops.update([router] if router else ())
        for near, far in pairwise(sorted(path)):
            if far == near + 1 and (path[near], path[far], 0) not in self._proving.proven:
                self._proofs.start(self._proving.prove(flow, near, far))
        return path

    async def _ask(self, flow, hop, path, known_hop):
        place = (path[known_hop], hop - known_hop) if known_hop else (flow.vantage, hop)
        seen = self._answered[place]
        footprint = [(each, n / (seen.total() + 1)) for each, n in seen.most_common(MOST_NAMED)]
        if (result := await self._prober.probe(flow, hop, footprint, ("trace", *place))) is None:
            raise Unsent
        seen[None if result.responder == flow.target else result.responder] += 1
        if router := router_of(result):
            path[hop] = router
        return router

    async def catch_up(self):
        return False

    def follow(self, table, rows):
        if table == "links":
            self._proving.follow(rows)

    def identify(self, identities):
        """Doubletree knows no aliases."""

    def progress(self):
        targets, ended = len(self._prefixes), len(self._ended)
        return Progress(targets, ended, ended / max(targets, 1))
