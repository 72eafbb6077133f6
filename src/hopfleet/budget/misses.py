"""The latest probes that each interface should have answered, and did not."""

import math
from collections import Counter
from collections.abc import Iterable

from hopfleet.budget.drops import SURE_MISSES
from hopfleet.core.addresses import Address
from hopfleet.core.bookings import Miss
from hopfleet.core.findings import LimitKind as Kind

KEPT = 96  # for each interface
FIT_GROWTH = 8  # a fit is due after one new miss for every so many that are kept


class Misses:
    def __init__(self) -> None:
        self.counts: Counter[Address] = Counter()  # of all sure ones so far
        self._kept: dict[Address, dict[tuple[float, int], Miss]] = {}
        self._forgotten_at: dict[Address, float] = {}
        self._unfitted: Counter[Address] = Counter()

    def add(self, miss: Miss) -> bool:
        """Whether a fit is due. A miss may be told again, once it is sure."""
        address, at, vantage, _, is_sure = miss
        self.counts[address] += is_sure
        kept = self._kept.setdefault(address, {})
        kept[at, vantage] = miss
        if len(kept) > KEPT:
            self._forgotten_at[address] = kept.pop(min(kept))[1]
        self._unfitted[address] += 1
        if is_due := self._unfitted[address] * FIT_GROWTH >= len(kept):
            del self._unfitted[address]
        return is_due

    def of(self, addresses: Iterable[Address]) -> list[Miss]:
        return [miss for each in addresses for miss in self._kept.get(each, {}).values()]

    def sure(self, addresses: Iterable[Address]) -> int:
        return sum(is_sure for *_, is_sure in self.of(addresses))

    def kinds(self, addresses: Iterable[Address]) -> list[Kind]:
        """Of limit, that enough sure misses could be due to."""
        refused = [refused for *_, refused, is_sure in self.of(addresses) if is_sure]
        counts = dict.fromkeys(Kind, len(refused)) | {Kind.UNREACHABLES: sum(refused)}
        return [kind for kind, count in counts.items() if count >= SURE_MISSES]

    def known_since(self, addresses: Iterable[Address]) -> float:
        return max(self._forgotten_at.get(each, -math.inf) for each in addresses)

    def forget(self, addresses: Iterable[Address], now: float) -> None:
        for address in addresses:
            self._kept.pop(address, None)
            self._forgotten_at[address] = now
