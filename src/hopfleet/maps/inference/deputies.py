"""All of many pairs' paths, by working out each distinct one once.

Targets that the map holds alike share a vantage's path, unless that vantage probed them.
"""

from collections.abc import Iterator

import numpy as np

from hopfleet.maps import index as ix
from hopfleet.maps.arrays import NONE, Array, distinct, find, hashed, inverse


class Deputies:
    """For the pairs of these vantages and prefixes."""

    def __init__(self, index: ix.Index, vantages: Array, prefixes: Array) -> None:
        table, self._vantages, self._prefixes = index.prefixes, vantages, prefixes
        # A tree's own prefix lends to the others, and a router may answer from a target's address.
        apart = table.tree[prefixes] == prefixes
        apart |= find(index.addresses.address, table.address[prefixes]) != NONE
        traits = (column[prefixes] for column in (table.tree, table.ending, table.last_hop))
        kinds = hashed(*traits, np.where(apart, prefixes, NONE))
        kinds, self._kind = np.unique(kinds, return_inverse=True)
        self._kinds = len(kinds)

        places, probed = inverse(prefixes, len(table.key)), []
        for keys in index.replies.key, index.misses.key, index.dead_ends.key:
            keys = np.asarray(keys, np.int64)
            keys = keys[np.isin(ix.vantage_of(keys), vantages)]
            place = places[ix.high(keys)]
            probed.append(ix.pair_key(ix.vantage_of(keys), place)[place != NONE])
        self._probed = distinct(np.concatenate(probed))

    def __len__(self) -> int:
        """The most paths to work out."""
        alike = len(self._vantages) * self._kinds + len(self._probed)
        return min(alike, len(self._vantages) * len(self._prefixes))

    def __iter__(self) -> Iterator[tuple[int, Array, Array]]:
        """A vantage, its deputies, and for each prefix the place of its deputy among them."""
        for vantage in self._vantages.tolist():
            kind, own = self._kind.copy(), ix.partners(self._probed, vantage)
            kind[own] = self._kinds + np.arange(len(own))
            deputy = np.full(self._kinds + len(own), NONE)
            deputy[kind] = self._prefixes
            yield vantage, deputy[deputy != NONE], (deputy != NONE).cumsum()[kind] - 1
