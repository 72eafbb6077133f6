"""The paths that may pass a drained AS though none of its routers is on them."""

from collections.abc import Sequence

import numpy as np

from hopfleet.core.arrays import Array
from hopfleet.maps.inference.walk import END, SILENT, UNKNOWN, answering_before
from hopfleet.maps.reader import Map


class Unseen:
    """Its routers may be silent, or all answer from a neighbour's addresses."""

    def __init__(self, map_: Map, asns: Sequence[int]) -> None:
        self._asns, self.origins = asns, map_.origins
        self._owners = np.pad(map_.owners, (0, -UNKNOWN))  # a path's markers are in no AS

    def may_pass(self, prefixes: Array, cells: Array) -> Array:
        """By path: whether it leads into one of them, or is silent between two other ASes. Routes
        do not leave an AS and come back to it."""
        origins = self.origins[prefixes]
        paths, columns = np.nonzero((cells[:, :-1] == SILENT) & (cells[:, 1:] != SILENT))
        before, far = (
            self._owners[answering_before(cells)[paths, columns]],
            cells[paths, columns + 1],
        )
        after = np.where(far == END, origins[paths], self._owners[far])
        found = np.isin(origins, self._asns)
        found[paths[(before != after) | (before == 0)]] = True
        return found
