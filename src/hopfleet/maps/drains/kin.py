"""The addresses that nothing tells apart from a router's, though nothing ties them to it either.

Most aliases of an unlisted router are never found, and links do not rule one out: a router that
answers from its egresses looks like several side by side.
"""

import numpy as np

from hopfleet.core.findings import Signals
from hopfleet.maps import index as ix
from hopfleet.maps.arrays import NONE, Array, distinct


class Kin:
    """`router` is equal for the addresses that may be one router's by other signs."""

    def __init__(self, index: ix.Index, router: Array) -> None:
        self._links = links = index.links.take(index.links.doubt == 0)
        self._router, self._is_unlisted = router, index.addresses.inventory == NONE
        onward = distinct(ix.pair_key(links.near, router[links.far]))
        self._may_be_egress = np.bincount(ix.high(onward), minlength=len(router)) == 1
        self._signals = np.zeros(len(router), np.uint8)
        np.bitwise_or.at(self._signals, index.aliases.address, index.aliases.signals)

    def possible(self, own: Array) -> Array:
        """By address: whether the inventory and fragment ids allow it to be an alias of these."""
        found, both = np.zeros(len(self._router), bool), Signals.COUNTER | Signals.RANDOM_IDS
        for signals in distinct(self._signals[own[self._is_unlisted[own]]]):
            found |= ((self._signals ^ signals) & both != both) & self._is_unlisted
        return found

    def with_twins(self, own: Array) -> Array:
        """And those that lie between the very same neighbours, as parallel egresses do. The
        budget joins such ones, unless other routers lead to their next address too."""
        links, some = self._links, own[self._may_be_egress[own]]
        is_twin = self._may_be_egress & self.possible(some)
        for ends, others in (links.near, links.far), (links.far, self._router[links.near]):
            is_shared = np.isin(others, others[np.isin(ends, some)])
            is_twin &= np.bincount(ends[is_shared], minlength=len(is_twin)) > 0
        shared = links.far[~is_twin[links.near]]
        is_twin &= np.isin(np.arange(len(is_twin)), links.near[np.isin(links.far, shared)])
        return np.union1d(own, np.flatnonzero(is_twin))
