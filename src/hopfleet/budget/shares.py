"""Leasing parts of hot routers' budgets to the shards that want them."""

from collections.abc import Mapping

from hopfleet.core.addresses import Address

TERM_S = 3.0


class Shares:
    """The parts of one identity never add up to more than 1: what a shard is told to give up is
    free only once it has said so, or its lease has run out."""

    def __init__(self) -> None:
        self._demand: dict[int, Mapping[Address, float]] = {}
        self._held: dict[int, dict[Address, float]] = {}
        self._expires: dict[int, float] = {}

    def grant(
        self,
        shard: int,
        demand: Mapping[Address, float],
        held: Mapping[Address, float],
        now: float,
    ) -> dict[Address, float]:
        """`held` is what the shard still uses of earlier grants. Its lease counts from before
        `now`; the margin covers the drift between the two clocks."""
        self._demand[shard], self._expires[shard] = demand, now + TERM_S * 1.01
        others = [
            (self._demand[other], self._held[other])
            for other, expires in self._expires.items()
            if other != shard and expires > now
        ]
        parts = {}
        for identity, wanted in demand.items():
            all_wanted, free = wanted, 1.0
            for their_demand, their_parts in others:
                all_wanted += their_demand.get(identity, 0.0)
                free -= their_parts.get(identity, 0.0)
            parts[identity] = max(0.0, min(wanted / all_wanted, free))
        self._held[shard] = dict(held) | {i: max(p, held.get(i, 0.0)) for i, p in parts.items()}
        return parts
