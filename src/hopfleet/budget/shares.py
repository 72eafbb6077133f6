"""Leasing parts of hot routers' budgets to the shards that want them."""

from collections import defaultdict
from collections.abc import Hashable, Mapping
from typing import NamedTuple

from hopfleet.core.addresses import Address

TERM_S = 3.0


class _Lease(NamedTuple):
    demand: Mapping[Address, float]
    held: Mapping[Address, float]
    expires: float


class Shares:
    """The parts of one identity never add up to more than 1: what a shard is told to give up is
    free only once it has said so, or its lease has run out."""

    def __init__(self) -> None:
        self._leases: dict[Hashable, _Lease] = {}  # by a shard's owner
        self._wanted: defaultdict[Address, float] = defaultdict(float)  # sums over the leases
        self._held: defaultdict[Address, float] = defaultdict(float)

    def grant(
        self,
        owner: Hashable,
        demand: Mapping[Address, float],
        held: Mapping[Address, float],
        now: float,
    ) -> dict[Address, float]:
        """`held` is what the shard still uses of earlier grants. Its lease counts from before
        `now`; the margin covers the drift between the two clocks."""
        for other, lease in list(self._leases.items()):
            if other == owner or lease.expires <= now:
                self._count(self._leases.pop(other), -1)
        others_want, others_hold = self._wanted, self._held
        parts = {
            i: max(0.0, min(wanted / (wanted + others_want[i]), 1 - others_hold[i], 1.0))
            for i, wanted in demand.items()
        }
        kept = dict(held) | {i: max(part, held.get(i, 0.0)) for i, part in parts.items()}
        self._leases[owner] = _Lease(demand, kept, now + TERM_S * 1.01)
        self._count(self._leases[owner], 1)
        return parts

    def _count(self, lease: _Lease, sign: int) -> None:
        for sums, parts in (self._wanted, lease.demand), (self._held, lease.held):
            for identity, part in parts.items():
                sums[identity] += sign * part
