"""The latest probes that each interface should have answered, and did not."""

import math
from collections import Counter
from collections.abc import Iterable

import numpy as np

from hopfleet.budget.drops import PROBE, SURE_MISSES, Probes
from hopfleet.core.addresses import Address
from hopfleet.core.bookings import Miss
from hopfleet.core.findings import LimitKind as Kind

KEPT = 96  # for each interface
RECENT, RECENT_S = 4_096, 130.0  # for a `Backoff`, which needs two periods of a window
FIT_GROWTH = 8  # a fit is due after one new miss for every so many that are kept


class Misses:
    def __init__(self) -> None:
        self.counts: Counter[Address] = Counter()  # of all sure ones so far
        self._kept: dict[Address, dict[tuple[float, int], Miss]] = {}
        self._forgotten_at: dict[Address, float] = {}
        self._recent: dict[Address, dict[tuple[float, int], bool]] = {}  # whether refused
        self._recent_since: dict[Address, float] = {}
        self._unfitted: Counter[Address] = Counter()

    def add(self, miss: Miss) -> bool:
        """Whether a fit is due. A miss may be told again, once it is sure."""
        address, at, vantage, refused, is_sure = miss
        self.counts[address] += is_sure
        kept = self._kept.setdefault(address, {})
        kept[at, vantage] = miss
        if len(kept) > KEPT:
            self._forgotten_at[address] = kept.pop(min(kept))[1]
        recent = self._recent.setdefault(address, {})
        recent[at, vantage] = refused
        while (first := next(iter(recent)))[0] < at - RECENT_S or len(recent) > RECENT:
            self._recent_since[address] = first[0]
            del recent[first]
        self._unfitted[address] += 1
        if is_due := self._unfitted[address] * FIT_GROWTH >= len(kept):
            del self._unfitted[address]
        return is_due

    def of(self, addresses: Iterable[Address]) -> list[Miss]:
        return [miss for each in addresses for miss in self._kept.get(each, {}).values()]

    def sure(self, addresses: Iterable[Address]) -> int:
        return sum(is_sure for *_, is_sure in self.of(addresses))

    def lately(self, addresses: Iterable[Address]) -> int:
        return sum([len(self._recent.get(each, ())) for each in addresses])

    def recent(self, addresses: list[Address]) -> tuple[Probes, float]:
        """And the time from which on they are all known."""
        rows = [
            (at, 0, vantage, refused)
            for each in addresses
            for (at, vantage), refused in self._recent.get(each, {}).items()
        ]
        return np.array(rows, PROBE), max(self._recent_since.get(a, -math.inf) for a in addresses)

    def acquit(
        self,
        vantage: int,
        addresses: Iterable[Address],
        span: tuple[float, float] = (-math.inf, math.inf),
    ) -> None:
        """That vantage's misses there and then were its own."""
        for address in addresses:
            kept, recent = self._kept.get(address, {}), self._recent.get(address, {})
            for key in [key for key in kept if key[1] == vantage and span[0] <= key[0] <= span[1]]:
                self.counts[address] -= kept.pop(key)[-1]
            for key in [
                key for key in recent if key[1] == vantage and span[0] <= key[0] <= span[1]
            ]:
                del recent[key]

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
            self._recent.pop(address, None)
            self._forgotten_at[address] = self._recent_since[address] = now
