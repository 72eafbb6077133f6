"""Which addresses have answered one flow in a row.

A link's proof asks both its ends many times, so the budget cannot wait for it. These steps are
unproved, and a per-packet balancer makes false ones. They only ever make routers share slots.
"""

from collections import defaultdict

import numpy as np
from numpy.typing import NDArray

from hopfleet.aliases.positions import Columns

RECENT_REPLIES = 1 << 21
MOST_NEIGHBOURS = 16  # that are kept of an address, on each side


class Steps:
    def __init__(self) -> None:
        self.after: defaultdict[int, tuple[int, ...]] = defaultdict(tuple)
        self.before: defaultdict[int, tuple[int, ...]] = defaultdict(tuple)
        self._recent = np.zeros(RECENT_REPLIES, [("flow_hop", "u4"), ("column", "u4")])

    def record(self, columns: Columns, flow_hops: NDArray[np.uint32]) -> list[int]:
        """Take replies, and return the addresses that have their first step on either side."""
        recent, firsts = self._recent, []
        recent["flow_hop"][flow_hops % RECENT_REPLIES] = flow_hops
        recent["column"][flow_hops % RECENT_REPLIES] = columns
        for beside, order in (flow_hops + 1, 1), (flow_hops - 1, -1):
            other = recent[beside % RECENT_REPLIES]
            met = (other["flow_hop"] == beside) & (other["column"] != columns)
            ends = columns[met].tolist(), other["column"][met].tolist()
            for near, far in dict.fromkeys(zip(*ends[::order], strict=True)):
                if not self.after[near]:
                    firsts.append(near)
                if not self.before[far]:
                    firsts.append(far)
                for side, one, neighbour in (self.after, near, far), (self.before, far, near):
                    if neighbour not in side[one] and len(side[one]) < MOST_NEIGHBOURS:
                        side[one] += (neighbour,)
        return firsts

    def beside(self, columns: list[int]) -> set[int]:
        return {each for column in columns for each in self.after[column] + self.before[column]}
