"""A map's links are directed, and a wire carries two. Which link is the way back of another?"""

import numpy as np

from hopfleet.core.addresses import share_a_link
from hopfleet.core.arrays import (
    NONE,
    Array,
    components,
    distinct,
    find,
    first_rows,
    hashed,
    neighbours,
    packed,
)
from hopfleet.evidence.nodes import egresses
from hopfleet.mapfile import index as ix


def possible_routers(index: ix.Index) -> Array:
    """By address: equal for all that may be one router, by their links or their budget."""
    router, is_listed = np.asarray(index.addresses.router), index.addresses.inventory[:] != NONE
    ids = np.arange(len(router))
    ties = [
        (ids[: len(each)], each[:])
        for each in (router, index.nodes.node, index.identities.identity)
    ]
    group = components(len(ids), *map(np.concatenate, zip(*ties, _ways_out(index), strict=True)))
    ids[group[is_listed]] = router[is_listed]  # two listed routers are never one
    return np.where(is_listed, router, ids[group])


def _ways_out(index: ix.Index) -> tuple[Array, Array]:
    """A balancer that answers from its way out looks like several routers side by side. So each
    such address is tied to those that follow just the same routers, lead to one router, and answer
    alias probes alike."""
    links, router = index.links.take(index.links.doubt == 0), np.asarray(index.addresses.router)
    befores = distinct(ix.pair_key(links.far, router[links.near]))
    place = np.zeros(len(router), np.uint64)
    np.add.at(place, ix.high(befores), hashed(ix.low(befores) + 1))
    is_alone = (np.bincount(router)[router] == 1) & (index.addresses.inventory == NONE)
    afters = distinct(ix.pair_key(links.near, router[links.far]))
    is_alone &= (np.bincount(ix.high(afters), minlength=len(router)) == 1) & (place > 0)
    signals = np.zeros(len(router), np.uint8)
    np.bitwise_or.at(signals, index.aliases.address, index.aliases.signals)
    place ^= signals
    known = distinct(egresses(index))
    # Several in a row are routers that are numbered from one subnet.
    known = known[is_alone[known] & ~np.isin(known, links.far[np.isin(links.near, known)])]
    known = known[first_rows(place[known])]
    rows = find(place[known], place)
    beside = np.flatnonzero(is_alone & (rows != NONE))
    return beside, known[rows[beside]]


class Wires:
    """Among some rows of a map's links. `aliases` is equal for one router's addresses."""

    def __init__(self, index: ix.Index, rows: Array, aliases: Array) -> None:
        self._address, self._rows = index.addresses.address, rows
        self._near, self._far = index.links.near[rows], index.links.far[rows]
        ids, node = np.arange(len(aliases)), index.nodes.node
        _, a, b = neighbours(np.sort(ix.pair_key(aliases, ids)))
        # By address: equal also for those that lead on alike.
        self.router = components(len(ids), np.append(a, ids[: len(node)]), np.append(b, node))

    def back(self, near: Array, far: Array) -> Array:
        """The rows that run against the links from `near`'s router to the addresses `far`.

        The ends of a wire share a subnet, which tells parallel wires apart and makes up for one
        router's unknown aliases. Where none is shared, all links between the routers count.
        """
        tails, heads, router = self._near, self._far, self.router
        leaves, enters = np.isin(router[tails], router[far]), np.isin(router[heads], router[near])
        is_there = np.isin(heads, far)
        # An address from which probes went on to `far` is an egress, and met on the way there.
        is_mate = (leaves | (enters & ~np.isin(heads, tails[is_there]))) & ~is_there
        is_mate &= enters | ~np.isin(tails, far)
        ends, others = packed(self._address[far]), packed(self._address[heads[is_mate]])
        is_mate[is_mate] = [any(share_a_link(each, end) for end in ends) for each in others]
        is_one_wire = is_mate.any() and len(far) == 1
        return np.compress(is_mate if is_one_wire else is_mate | (leaves & enters), self._rows)
