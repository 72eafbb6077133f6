"""Address space that no probe may be sent to."""

from __future__ import annotations

from bisect import bisect_right
from collections.abc import Iterable
from typing import TYPE_CHECKING

from hopfleet.core.addresses import Address
from hopfleet.core.job import Prefix

if TYPE_CHECKING:  # agents import this module, and stay small without numpy
    import numpy as np
    from numpy.typing import NDArray


class Blocklist:
    """The union of some prefixes, as disjoint ranges in address order."""

    def __init__(self, prefixes: Iterable[Prefix]) -> None:
        self._firsts: list[Address] = []
        self._lasts: list[Address] = []
        for prefix in sorted(prefixes, key=lambda p: (p.network, p.length)):
            # Prefixes nest or are disjoint, and the outer one sorts first.
            if not self._lasts or prefix.network > self._lasts[-1]:
                host_bits = (1 << 128 - prefix.length) - 1
                self._firsts.append(prefix.network)
                self._lasts.append((int.from_bytes(prefix.network) | host_bits).to_bytes(16))

    def __bool__(self) -> bool:
        return bool(self._firsts)

    def __contains__(self, address: Address) -> bool:
        after = bisect_right(self._firsts, address)
        return after > 0 and address <= self._lasts[after - 1]

    def lacks(self, other: Blocklist) -> list[Prefix]:
        """The outermost prefixes of `other` that this one does not block in full."""
        lacking = []
        for first, last in zip(other._firsts, other._lasts, strict=True):
            at, end = int.from_bytes(first), int.from_bytes(last)
            while at <= end and (address := at.to_bytes(16)) in self:
                at = int.from_bytes(self._lasts[bisect_right(self._firsts, address) - 1]) + 1
            if at <= end:
                lacking.append(Prefix(first, 128 - (end - int.from_bytes(first)).bit_length()))
        return lacking

    def covers(self, addresses: NDArray[np.uint8]) -> NDArray[np.bool_]:
        """Which rows of an (n, 16) array are blocked."""
        return self.meets(addresses, addresses)

    def meets(self, firsts: NDArray[np.uint8], lasts: NDArray[np.uint8]) -> NDArray[np.bool_]:
        """Which of these ranges hold a blocked address."""
        import numpy as np

        if not self:
            return np.zeros(len(firsts), bool)
        low, high = (np.ascontiguousarray(each).view("S16").ravel() for each in (firsts, lasts))
        after = np.array(self._firsts, "S16").searchsorted(high, side="right")
        return (after > 0) & (low <= np.array(self._lasts, "S16")[after - 1])
