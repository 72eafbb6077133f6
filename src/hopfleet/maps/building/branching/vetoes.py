"""Branches that other trees suggest, and that a tree's own flows speak against."""

import numpy as np

from hopfleet.maps import index as ix
from hopfleet.maps.arcs import gap_of, near_of, rows_under
from hopfleet.maps.arrays import NONE, Array, find
from hopfleet.maps.building.branching.nodes import heard_for
from hopfleet.maps.building.branching.steps import counted
from hopfleet.maps.inference._engine import VETO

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
