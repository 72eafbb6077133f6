"""Arcs: the parallel links from one node to the next."""

import numpy as np

from hopfleet.core.arrays import NONE, Array, distinct, find, search, spans
from hopfleet.mapfile import index as ix


def arc_key(near: Array, far: Array, gap: Array) -> Array:
    """Negative, and so no arc's, unless both are nodes."""
    key: Array = near.astype(np.int64) << 36 | far.astype(np.int64) << 8 | gap
    return key


def near_of(key: Array) -> Array:
    return key >> 36


def far_of(key: Array) -> Array:
    return key >> 8 & 0xFFFFFFF


def gap_of(key: Array) -> Array:
    return key & 0xFF


def find_arcs(links: ix.Links, node: Array) -> tuple[ix.Arcs, ix.Bundles]:
    sure = (links.doubt == 0) & (node[links.near] != node[links.far])
    far = links.far[sure]
    key = arc_key(node[links.near[sure]], node[far], links.gap[sure])
    arcs = distinct(key)
    return ix.Arcs(arcs), ix.Bundles(distinct(ix.pair_key(arcs.searchsorted(key), far)))


def find_ways_in(bundles: ix.Bundles, node: Array) -> ix.WaysIn:
    return ix.WaysIn(np.sort(ix.pair_key(node[ix.low(bundles.key)], np.arange(len(bundles.key)))))


def find_entrances(links: ix.Links, addresses: int) -> ix.Entrances:
    """A pair that skips a router which forwards expired packets is no way in."""
    links = links.take(links.doubt != ix.DOUBTS.index("expired"))
    least_gap = np.zeros(addresses, links.gap.dtype)
    least_gap[links.far] = links.gap
    np.minimum.at(least_gap, links.far, links.gap)
    return ix.Entrances(least_gap)


def arcs_between(index: ix.Index, near: Array, far: Array, gap: Array) -> Array:
    """The arc of each step between two addresses, or NONE."""
    node, rows = index.nodes.node, (near >= 0) & (far >= 0)
    gap, arcs = np.broadcast_to(gap, near.shape), np.full(near.shape, NONE)
    arcs[rows] = find(index.arcs.key, arc_key(node[near[rows]], node[far[rows]], gap[rows]))
    return arcs


def rows_under(keys: Array, firsts: Array) -> tuple[Array, Array]:
    """The rows of sorted pair keys with each of these high halves, after its position."""
    start = firsts.astype(np.int64) << 32
    return spans(search(keys, start), search(keys, start + (1 << 32)))


def rows_at(keys: Array, wanted: Array) -> tuple[Array, Array]:
    """The rows of sorted keys that equal each wanted one, after its position."""
    starts = find(keys, wanted)
    found = np.flatnonzero(starts != NONE)
    owners, rows = spans(starts[found], search(keys, wanted[found] + 1))
    return found[owners], rows
