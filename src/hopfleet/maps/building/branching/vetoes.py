"""Branches that other trees suggest, and that a tree's own flows speak against."""

import numpy as np

from hopfleet.maps import index as ix
from hopfleet.maps.arcs import gap_of, near_of, rows_at, rows_under
from hopfleet.maps.arrays import NONE, Array, find, search
from hopfleet.maps.building.branching.nodes import heard_for
from hopfleet.maps.building.branching.steps import counted

# In nats. A true branch that is left out costs little, and a false one the whole path.
VETO = 2.0
NARROW = 4  # links; a crowded balancer's other bundles would need three times as many


def surprise(flows: Array, taken: Array, missed: Array | int) -> Array:
    """How unlikely it is, in nats, that flows kept to `taken` links beside `missed` ones."""
    nats: Array = (flows - 1) * np.log1p(missed / np.maximum(taken, 1))
    return nats


def find_unused(index: ix.Index, taken: ix.Taken) -> ix.Unused:
    """A bundle may be cut short at a crowded balancer, or hold links from two routers."""
    arc = ix.high(index.bundles.key)
    width = np.bincount(arc)
    crossed, flows = counted(ix.pair_key(ix.high(taken.key), arc[ix.low(taken.key)]), taken.flows)
    others = width[ix.low(crossed)] - 1
    is_cut = (others > 0) & (surprise(flows, others, 1) >= VETO)
    # A silent next hop hides how many links lead to it, so its balancer may be crowded.
    near = ix.pair_key(ix.high(crossed), near_of(index.arcs.key[ix.low(crossed)]))
    is_silent = gap_of(index.arcs.key[ix.low(crossed)]) > 0
    crossed = crossed[is_cut | np.isin(near, near[is_silent]) & ~is_silent & (others >= NARROW)]
    owners, links = rows_under(index.bundles.key, ix.low(crossed))
    tree, address = ix.high(crossed[owners]), ix.low(index.bundles.key[links])
    heard = heard_for(index, np.bincount(address, minlength=len(index.nodes.node)) > 0)
    return ix.Unused(ix.pair_key(tree, links)[find(heard, ix.pair_key(tree, address)) == NONE])


def for_tree_or_base(index: ix.Index, keys: Array, trees: Array, lows: Array) -> Array:
    """Whether the sorted keys have each (tree, low half), or the same for the tree's base."""
    found: Array = find(keys, ix.pair_key(trees, lows)) != NONE
    found |= find(keys, ix.pair_key(index.prefixes.base[trees], lows)) != NONE
    return found


def are_shunned(index: ix.Index, trees: Array, arcs: Array) -> Array:
    """Whether many flows toward each tree and its base left the arc's node, and none by it."""
    keys, which = np.unique(ix.pair_key(trees, arcs), return_inverse=True)  # a wide fork's repeat
    trees, arcs = ix.high(keys), ix.low(keys)
    steps, near = index.steps, near_of(index.arcs.key[arcs])
    flows, width, own = np.zeros((3, len(arcs)))
    for each in (trees, index.prefixes.base[trees]) if len(steps.flows) else ():
        owners, rows = rows_at(steps.key, ix.pair_key(each, near))
        owners, rows = owners[steps.measured[rows]], rows[steps.measured[rows]]
        flows += np.bincount(owners, steps.flows[rows], len(arcs))
        own += np.bincount(owners, steps.arc[rows] == arcs[owners], len(arcs))
        width = np.maximum(width, np.bincount(owners, _widths(index, steps.arc[rows]), len(arcs)))
    shunned: Array = (own == 0) & (surprise(flows, width, _widths(index, arcs)) >= VETO)
    return shunned[which]


def _widths(index: ix.Index, arcs: Array) -> Array:
    first, last = (search(index.bundles.key, arcs.astype(np.int64) + n << 32) for n in (0, 1))
    widths: Array = last - first
    return widths
