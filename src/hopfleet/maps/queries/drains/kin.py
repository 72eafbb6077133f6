"""The addresses that nothing tells apart from a router's, though nothing ties them to it either.

Most aliases of an unlisted router are never found, and links do not rule one out: a router that
answers from its egresses looks like several side by side.
"""

import numpy as np

from hopfleet.core.arrays import NONE, Array, distinct
from hopfleet.core.findings import Signals
from hopfleet.evidence.nodes import egresses
from hopfleet.mapfile import index as ix


class Kin:
    """`router` is equal for the addresses that may be one router's by other signs."""

    def __init__(self, index: ix.Index, router: Array) -> None:
        self._links = links = index.links.take(index.links.doubt == 0)
        self._router, self._is_unlisted = router, index.addresses.inventory == NONE
        onward = distinct(ix.pair_key(links.near, router[links.far]))
        self._may_be_egress = np.bincount(ix.high(onward), minlength=len(router)) == 1
        self._is_egress = np.bincount(egresses(index), minlength=len(router)) > 0
        self._signals = np.zeros(len(router), np.uint8)
        np.bitwise_or.at(self._signals, index.aliases.address, index.aliases.signals)
        self._counts = self._signals & Signals.COUNTER != 0

    def possible(self, own: Array) -> Array:
        """By address: whether it may be an alias of these. It is not if it enters their next router
        only by other interfaces: an egress would share its link's subnet with that."""
        links = self._links
        is_apart = self._sharing(own, links.near, self._router[links.far])
        is_apart &= ~self._sharing(own, links.near, links.far) & ~self._is_egress
        return np.asarray(self._alike(own) & ~(is_apart & ~self._is_egress[own].any()))

    def would_tie(self, own: Array) -> bool:
        """Whether the inventory or alias probes would show further addresses of their router."""
        is_told = self._signals[own] & (Signals.COUNTER | Signals.COMMON_SOURCE) != 0
        return bool((is_told | ~self._is_unlisted[own]).any())

    def tells_links_apart(self, before: Array, far: int) -> bool:
        """Whether another address of `far`'s router may mean another link from these. An egress
        does not tell how its router was entered, but several egresses before it do."""
        outs = np.intersect1d(before, self._links.near[self._links.far == far])
        return not self._is_egress[far] or bool(len(outs) > 1 and self._is_egress[before].any())

    def _sharing(self, own: Array, ends: Array, others: Array) -> Array:
        is_shared = np.isin(others, others[np.isin(ends, own)])
        return np.bincount(ends[is_shared], minlength=len(self._router)) > 0

    def _alike(self, own: Array) -> Array:
        """By address: whether the inventory and fragment ids allow it to be an alias of these.
        An inventory may lack some of a router's addresses, but never lists one router twice."""
        found, both = np.zeros(len(self._router), bool), Signals.COUNTER | Signals.RANDOM_IDS
        for is_unlisted, signals in {*zip(self._is_unlisted[own], self._signals[own], strict=True)}:
            found |= ((self._signals ^ signals) & both != both) & (self._is_unlisted | is_unlisted)
        return found

    def with_twins(self, own: Array) -> Array:
        """And those that lie beside them as a router's egresses do, where the budget leaves such
        ones apart: at a listed router, or before an address that other routers lead to as well.
        Two counters are no twins, as alias probes have compared them."""
        links, some = self._links, own[self._may_be_egress[own]]
        is_beside = self._sharing(some, links.far, self._router[links.near])
        is_beside &= self._may_be_egress & self._alike(some)
        if self._counts[some].all():
            is_beside &= ~self._counts
        is_parallel = self._sharing(some, links.near, links.far)
        is_unlike = self._is_unlisted != self._is_unlisted[own].all()
        is_twin = is_beside & is_parallel & ~is_unlike
        shared = links.far[~is_twin[links.near] & ~np.isin(links.near, some)]
        is_twin &= np.isin(np.arange(len(is_twin)), links.near[np.isin(links.far, shared)])
        if self._is_egress[some].any():
            is_twin |= is_beside & is_unlike & self._is_egress & ~is_parallel
        return np.union1d(own, np.flatnonzero(is_twin))
