"""Where each address lies, as its replies show: their hop limit and least round trip to each
vantage. A router's interfaces all lie in one place, whatever they are numbered from."""

from collections.abc import Sequence
from typing import TypeAlias

import numpy as np
from numpy.typing import NDArray

# A place is one number: the reply's hop limit in the high byte, and its speed in the low one. So
# the highest is the shortest way, which leaves out loops and queues. 0 is for none.
Places: TypeAlias = NDArray[np.uint16]
Columns: TypeAlias = NDArray[np.intp]  # addresses, by number

# Round trips agree within 10 ms and 5%.
SCALE_S, STEPS, NEAR = 0.2, 100, 5
SPEED, FASTEST = np.uint16(0xFF), 250
MOST_PLACES = 1 << 28  # later addresses get no position


def places(reply_hop_limits: NDArray[np.uint8], rtts_s: NDArray[np.float32]) -> Places:
    slowness = np.minimum(STEPS * np.log1p(np.abs(rtts_s) / SCALE_S), FASTEST).astype(np.uint16)
    seen: Places = reply_hop_limits.astype(np.uint16) << 8 | FASTEST - slowness
    return seen


def agree(a: Places, b: Places) -> NDArray[np.bool_]:
    """Unsigned differences wrap around, so one comparison serves for both sides."""
    return a - (b - NEAR) <= 2 * NEAR


def are_as_far(a: Places, b: Places) -> NDArray[np.bool_]:
    """By their round trips alone, since a router's replies may take different ways back."""
    return agree(a & SPEED, b & SPEED) & (a > 0)


class Positions:
    """A row for each vantage, and a column for each address."""

    def __init__(self, vantages: int) -> None:
        self._table: Places = np.zeros((vantages, 1), np.uint16)
        self._most = MOST_PLACES // max(vantages, 1)

    def record(self, columns: Columns, vantages: NDArray[np.int16], seen: Places) -> None:
        """The last column stays empty, and stands for all beyond it."""
        kept, width = columns < self._most, self._table.shape[1]
        if (needed := int(columns[kept].max(initial=0)) + 2) > width:
            self._table = np.pad(self._table, ((0, 0), (0, needed + needed // 4 - width)))
        np.maximum.at(self._table, (vantages[kept], columns[kept]), seen[kept])

    def of(self, columns: Sequence[int]) -> Places:
        """The position of a router with these addresses."""
        position: Places = self._table.take(columns, axis=1, mode="clip").max(axis=1)
        return position

    def seen_from(self, vantages: Columns, columns: Columns | Sequence[int]) -> Places:
        within = np.minimum(np.asarray(columns, np.intp), self._table.shape[1] - 1)
        seen: Places = self._table[vantages[:, None], within]
        return seen

    def at(self, vantages: Columns, seen: Places) -> Columns:
        """The addresses that any of the vantages sees in its place."""
        return np.flatnonzero(agree(self._table[vantages], seen[:, None]).any(axis=0))
