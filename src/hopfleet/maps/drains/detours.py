"""Where the addresses that a pair is known to meet lie, as seen from a router or a link.

Hops cannot tell: after branches of unequal length, a router shares a hop with the one before it.
So all of the map's links between those addresses are followed, the doubtful ones too.
"""

import numpy as np

from hopfleet.maps import index as ix
from hopfleet.maps.arcs import rows_under
from hopfleet.maps.arrays import NONE, Array, distinct, find
from hopfleet.maps.inference.walk import WIDTH


class Inlets:
    """The map's links by their far end: keys (address, node before it, whether per packet)."""

    def __init__(self, index: ix.Index) -> None:
        node, links = index.nodes.node, index.links
        self.node = np.asarray(node if len(node) else index.addresses.router)
        near = self.node[links.near].astype(np.int64) << 1 | (links.doubt == ix.PER_PACKET)
        self.key = distinct(ix.pair_key(np.asarray(links.far), near))


class Neighbours:
    """The links between each pair's addresses. A *place* is a pair's node.

    `met` are keys (pair, address) with repeats, and `hops` are 0 where they are not known. Masks
    have a row for each of `keys`.
    """

    def __init__(self, inlets: Inlets, met: Array, hops: Array) -> None:
        self.keys, rows = np.unique(met, return_inverse=True)
        pair, address = ix.high(self.keys), ix.low(self.keys)
        places, place = np.unique(ix.pair_key(pair, inlets.node[address]), return_inverse=True)
        heads, links = rows_under(inlets.key, address)
        near, is_scrambled = np.divmod(ix.low(inlets.key[links]), 2)
        tails = find(places, ix.pair_key(pair[heads], near))
        linked = (tails != NONE) & (tails != place[heads])
        tails, heads, is_steady = tails[linked], heads[linked], is_scrambled[linked] == 0

        # Other pairs may use a link in the opposite direction.
        first, last = np.full(len(places), WIDTH), np.zeros(len(places), int)
        np.minimum.at(first, place[rows], np.where(hops > 0, hops, WIDTH))
        np.maximum.at(last, place[rows], hops)
        steady = ix.pair_key(tails, place[heads])[is_steady]
        is_back = is_steady & np.isin(ix.pair_key(place[heads], tails), steady)
        is_back &= (last[place[heads]] < first[tails]) & (last[place[heads]] * last[tails] > 0)
        self._place, self._tails, self._heads = place, tails[~is_back], heads[~is_back]

    def beside(self, chosen: Array) -> Array:
        """The addresses that share a place with a chosen one."""
        return np.isin(self._place, self._place[chosen])

    def leading_to(self, chosen: Array) -> Array:
        leads, found = np.zeros((2, len(chosen)), bool)
        while (fresh := (chosen | found)[self._heads] & ~leads[self._tails]).any():
            leads[self._tails[fresh]] = True
            found = leads[self._place]
        return np.asarray(found)

    def led_to(self, chosen: Array) -> Array:
        leads, found = np.zeros((2, len(chosen)), bool)
        leads[self._place[chosen]] = True
        while (fresh := leads[self._tails] & ~found[self._heads]).any():
            found[self._heads[fresh]] = leads[self._place[self._heads[fresh]]] = True
        return np.asarray(found)


class Sides:
    """Masks of addresses. A way enters the subject at a `far` one, and from a `near` one unless
    that is None. Per-packet links join those `before` and `after` to it.

    Such links can skip routers, and a pair may not have met the ones that they skip.
    """

    def __init__(self, links: ix.Links, far: Array, near: Array | None) -> None:
        self.far, self.near = far, near
        scrambled = links.take(np.flatnonzero(links.doubt == ix.PER_PACKET))
        self.before = _spread(far if near is None else near, scrambled.far, scrambled.near)
        self.after = _spread(far, scrambled.near, scrambled.far)


def _spread(chosen: Array, tails: Array, heads: Array) -> Array:
    found = chosen.copy()
    while (fresh := found[tails] & ~found[heads]).any():
        found[heads[fresh]] = True
    return found


class Bearings:
    """Which of each pair's addresses are before the subject, and which are at it or after it."""

    def __init__(self, neighbours: Neighbours, sides: Sides) -> None:
        self._neighbours, self.keys = neighbours, neighbours.keys
        address = ix.low(self.keys)
        entered, before, after = sides.far[address], sides.before[address], sides.after[address]
        self._beyond = after & ~entered | neighbours.led_to(after)
        self.after = entered | self._beyond
        self.before = before | neighbours.leading_to(before)
        if sides.near is None:
            self.before &= ~entered
        else:
            self.before |= neighbours.beside(sides.near[address])
            self.before |= neighbours.leading_to(self.before)
            self._beyond = self.after

    def with_detours(self, is_last: Array) -> Array:
        """The keys on a way that parts before the subject, and does not lead to it. That way
        is back after it, or ends at an address that `is_last`."""
        near = self._neighbours
        aside = near.led_to(self.before) & ~(self.before | self.after)
        is_back = near.leading_to(near.beside(self._beyond))
        return np.compress(aside & (is_back | is_last), self.keys)
