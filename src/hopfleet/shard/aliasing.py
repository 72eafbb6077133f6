"""Runs the round's one alias resolver on a shard's prober."""

from collections.abc import Iterable
from random import Random

from hopfleet.aliases.resolver import Resolver
from hopfleet.core.addresses import BLOCK_BYTES, Address
from hopfleet.core.findings import Purpose
from hopfleet.core.probes import Method, Result
from hopfleet.planner.probing import Flow, Row
from hopfleet.shard.dispatcher import Dispatcher
from hopfleet.shard.reports import Advice

SPREAD_S = 1.0  # the interfaces of a bundle of links come to light together, and share a budget
ANSWERING = 0.2  # of the routers send a Port Unreachable


class Aliasing:
    def __init__(self, prober: Dispatcher, random: Random, saved: Iterable[Row]) -> None:
        self.stopped = False
        self._prober, self._random = prober, random
        self._seen_by: dict[Address, int] = {}
        self._resolver = Resolver(prober.tasks, self, self._emit)
        for row in saved:
            self._resolver.restore(*row)

    @property
    def now(self) -> float:
        return self._prober.now

    @property
    def idle(self) -> bool:
        return self.stopped or self._resolver.idle

    def follow(self, advice: Advice) -> None:
        self._seen_by.update(advice.sightings)
        for address in *(address for address, _ in advice.sightings), *advice.heat:
            if address in self._seen_by:
                self._resolver.add(address, self._load_s(address))
        for address, identity in advice.identities.items():
            if address != identity:
                self._resolver.hint(address, identity)

    def vantage_for(self, address: Address) -> int:
        vantage, desk = self._seen_by.get(address), self._prober.desk
        if vantage is None or not desk.is_alive(vantage):
            return self._random.choice(desk.alive or [0])
        return vantage

    async def ask(
        self, method: Method, address: Address, vantage: int, hop_limit: int
    ) -> Result | None:
        """The hottest go first, and ahead of the plan's probes: aliases make those safe."""
        prober, is_error = self._prober, method is Method.UDP
        if is_error:
            await prober.sleep(self._random.random() * SPREAD_S)
        rank = -round(10 * self._load_s(address)).bit_length() - 1
        flow = Flow(vantage, method, address, 0, purpose=Purpose.ALIAS, rank=rank)
        # A router on the way may reject it, and then does so for a whole network.
        footprint = [(address, ANSWERING)] * is_error
        like = "alias", method, hop_limit, address[:BLOCK_BYTES]
        return await prober.probe(flow, hop_limit, footprint, like)

    def _load_s(self, address: Address) -> float:
        gauges = self._prober.gauges
        return gauges.heat(address) * gauges.hottest_s

    def _emit(self, address: Address, signals: int, alias: Address | None) -> None:
        if not self.stopped:
            self._prober.note("aliases", address, signals, alias)
