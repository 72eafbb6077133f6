"""The last map, in this round's ids. It says where to look, and is never evidence."""

from collections import defaultdict
from collections.abc import Iterable
from pathlib import Path

import numpy as np

from hopfleet.core.addresses import Address
from hopfleet.core.arrays import NONE, inverse, packed
from hopfleet.core.findings import Ending
from hopfleet.core.job import Job
from hopfleet.evidence.ends import End
from hopfleet.evidence.trace import LONGEST_PATH
from hopfleet.mapfile.index import NO_ENDING
from hopfleet.maps.inference import walk
from hopfleet.maps.reader import Map


class LastMap:
    """A tree is named by the prefix that it was traced toward, which may since be gone. So trees
    keep their old ids."""

    def __init__(self, directory: Path, job: Job) -> None:
        self.map = Map(directory)
        self._old = self.map.index.prefixes
        # The old ids by the new and the reverse, or NONE.
        self.vantages, self.prefixes = (ids.astype(np.int32) for ids in self.map.ids_of(job))
        self.new_vantages = inverse(self.vantages, len(self.map.vantages))
        self.new_prefixes = inverse(self.prefixes, len(self._old.tree)).astype(np.int32)
        self.addresses: list[Address] = packed(self.map.index.addresses.address)

    def end(self, prefix: int) -> End | None:
        """None too if the vantage that found it is gone."""
        old, row = self._old, self.prefixes.item(prefix)
        if row == NONE or (last_hop := old.last_hop.item(row)) == NONE:
            return None
        ending, vantage = old.ending.item(row), self.new_vantages.item(old.vantage.item(row))
        if ending == NO_ENDING:  # a cancel leaves its unsettled dark ends so
            ending = Ending.DARK
        if vantage == NONE or ending >= Ending.NO_REPLY:
            return None
        return End(Ending(ending), self.addresses[last_hop], old.hop.item(row), vantage)

    def length(self, vantage: int, prefix: int) -> int:
        """Of a pair's path, in hops. 0 if that was not known."""
        pair = self.vantages[vantage : vantage + 1], self.prefixes[prefix : prefix + 1]
        if not len(pair[0]) or NONE in (pair[0].item(), pair[1].item()):
            return 0
        cells = walk.walk(self.map.index, *pair)[0].tolist()
        hops: int = len(cells) - cells.count(walk.END)
        return hops * (walk.UNKNOWN not in cells and hops < LONGEST_PATH)

    def loops(self, prefix: int) -> bool:
        row = self.prefixes.item(prefix)
        return bool(row != NONE and self._old.ending.item(row) == Ending.LOOP)

    def tree(self, prefix: int) -> int:
        """That it was a member of, or NONE."""
        row = self.prefixes.item(prefix)
        return NONE if row == NONE else int(self._old.tree[row])

    def base(self, prefix: int) -> int:
        """The tree of its routing class, or NONE."""
        tree = self.tree(prefix)
        return tree if tree == NONE or self._old.base[tree] == NONE else int(self._old.base[tree])

    def standing(self, prefix: int) -> int:
        """0 if it led a class's tree, 1 if a tail, and else 2."""
        row = self.prefixes.item(prefix)
        if row == NONE or self._old.tree.item(row) != row:
            return 2
        return int(self._old.base.item(row) != NONE)

    def classes(self, prefixes: Iterable[int]) -> list[list[int]]:
        """Those that were in any, by class. The largest class is first, and in each its leader."""
        classes: defaultdict[int, list[int]] = defaultdict(list)
        for prefix in sorted(prefixes, key=self.standing):
            classes[self.base(prefix)].append(prefix)
        classes.pop(NONE, None)
        return sorted(classes.values(), key=len, reverse=True)
