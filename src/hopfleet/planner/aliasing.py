"""Runs the round's one alias resolver on a shard's prober."""

from collections import Counter
from collections.abc import Iterable, Mapping
from itertools import islice

from hopfleet.aliases.counters import Record
from hopfleet.aliases.resolver import Resolver
from hopfleet.core.addresses import Address
from hopfleet.core.findings import Purpose
from hopfleet.core.probes import MAX_HOP_LIMIT, Method, Result
from hopfleet.planner.notebook import Row
from hopfleet.planner.prober import Flow
from hopfleet.planner.tracer import Tracer

PRIORITY = 0
USUAL_OUTAGE_S = 6.0  # from a predecessor's last tallies until its successor starts
SPREAD_S = 1.0  # the interfaces of a bundle of links come to light together, and share a budget


class Aliasing:
    def __init__(self, tracer: Tracer) -> None:
        self._tracer = tracer
        self._seen = 0
        self._degrees: Counter[Address] = Counter()
        self._resolver = Resolver(tracer.tasks, self, self._emit)
        tracer.graph.on_link = self._on_link

    @property
    def now(self) -> float:
        return self._tracer.prober.now

    @property
    def idle(self) -> bool:
        return self._resolver.idle

    def catch_up(self) -> None:
        """Hand over the interfaces seen since the last call."""
        seen = self._tracer.prober.seen_by
        for address in islice(reversed(seen), len(seen) - self._seen):
            self._resolver.add(address, 1)
        self._seen = len(seen)

    def restore(self, rows: Iterable[Row]) -> None:
        for row in rows:
            self._resolver.restore(*row)
        tallies = self._tracer.notebook.tallies
        records = tallies.watch("counters", Address, Record, self._resolver.records)
        if clock := tallies.watch("clock", str, float, lambda: {"now": self.now}):
            self._resolver.recall(records, self.now - USUAL_OUTAGE_S - clock["now"])

    def hint(self, identities: Mapping[Address, Address]) -> None:
        for address, identity in identities.items():
            if address != identity:
                self._resolver.hint(address, identity)

    def vantage_for(self, address: Address) -> int:
        tracer = self._tracer
        vantage, desk = tracer.prober.seen_by.get(address), tracer.prober.desk
        if vantage is None or not desk.is_alive(vantage):
            return tracer.rng.choice(desk.alive or [0])
        return vantage

    async def ask(
        self, method: Method, address: Address, vantage: int | None = None
    ) -> Result | None:
        source = self.vantage_for(address) if vantage is None else vantage
        flow = Flow(source, method, address, 0, purpose=Purpose.ALIAS, priority=PRIORITY)
        if method is Method.UDP:
            await self._tracer.prober.sleep(self._tracer.rng.random() * SPREAD_S)
            return await self._tracer.prober.probe(flow, MAX_HOP_LIMIT, "alias", guess=address)
        return await self._tracer.prober.probe(flow, MAX_HOP_LIMIT, "echo")

    def _on_link(self, *ends: Address) -> None:
        for address in ends:
            degree = self._degrees[address] = self._degrees[address] + 1
            if degree.bit_count() == 1:
                self._resolver.add(address, degree)

    def _emit(self, address: Address, signals: int, alias: Address | None) -> None:
        self._tracer.notebook.note("aliases", address, signals, alias)
