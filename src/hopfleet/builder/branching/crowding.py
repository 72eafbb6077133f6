"""Balancers with more next hops than they can use, and which of them they use together."""

import numpy as np

from hopfleet.core.arrays import NONE, Array, distinct, find, first_rows, hashed, run_starts
from hopfleet.mapfile import index as ix
from hopfleet.mapfile.arcs import near_of, rows_at, rows_under
from hopfleet.maps.inference._engine import SURE_WIDTH

LEAST_CHANCE = 0.02  # of a link in use having been missed

_WITHOUT, _WITH = 0, 1


def find_company(index: ix.Index, taken: ix.Taken) -> ix.Company:
    steps, arc = index.steps, ix.high(index.bundles.key)
    near, width = near_of(index.arcs.key[arc]), np.bincount(arc)
    is_wide = (np.bincount(near) > SURE_WIDTH)[near]
    chosen = (is_wide | (width[arc] > 1))[ix.low(taken.key)]
    tree, link = ix.high(taken.key[chosen]), ix.low(taken.key[chosen])
    owners, rows = rows_at(steps.key, ix.pair_key(tree, near[link]))
    beside = (steps.arc[rows] != NONE) & (steps.arc[rows] != arc[link[owners]])
    owners, other = owners[beside], steps.arc[rows[beside]]
    starts = run_starts(owners)
    seen, fellows = link[owners[starts]], np.bitwise_or.reduceat(_bits(other), starts)
    rows = first_rows(hashed(seen, fellows))
    rows = rows[is_wide[seen[rows]]]

    # A loopback hides how wide its bundle is, so a balancer can be crowded without looking it.
    pairs, which = np.unique(ix.pair_key(arc[link[owners]], other), return_inverse=True)
    flows = np.bincount(which, taken.flows[chosen][owners])
    pairs = pairs[(1 - 1 / width[ix.high(pairs)]) ** flows < LEAST_CHANCE]
    which, links = rows_under(index.bundles.key, ix.high(pairs))
    apart = ix.pair_key(links, ix.low(pairs[which]))
    apart = apart[find(distinct(ix.pair_key(link[owners], other)), apart) == NONE]

    key = np.concatenate([seen[rows] << 1 | _WITH, ix.high(apart) << 1 | _WITHOUT])
    order = key.argsort()
    return ix.Company(key[order], np.concatenate([fellows[rows], _bits(ix.low(apart))])[order])


def _bits(arcs: Array) -> Array:
    """A node's arcs are numbered in a row, so its first 64 each have their own."""
    bits: Array = np.uint64(1) << (arcs % 64).astype(np.uint64)
    return bits
