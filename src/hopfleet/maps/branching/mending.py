"""Spines that stop short, where the planner lost a step with a late change of aliases."""

import numpy as np

from hopfleet.maps import index as ix
from hopfleet.maps.arrays import NONE, Array, distinct, find, last_rows
from hopfleet.maps.branching.arcs import gap_of, rows_at, rows_under
from hopfleet.maps.spines import with_onward


def mend(index: ix.Index, flows: Array) -> ix.Index:
    """Lead each on by its tree's steps. `flows` counts those that took each."""
    onward, crossings = index.onward, index.crossings
    key, far, gap = onward.key, onward.far, onward.gap
    joined = ix.pair_key(ix.high(crossings.key), crossings.address)
    loose = ix.pair_key(ix.high(key), far)[(far != NONE) & (onward.next == NONE)]
    loose = distinct(np.append(loose, joined[crossings.step == NONE]))
    while len(loose):
        near, arc = _likeliest(index, flows, loose)
        ahead = _entered(index, key, ix.high(near), arc)
        gaps = gap_of(np.append(index.arcs.key, 0)[arc]).astype(gap.dtype)
        at = key.searchsorted(near)
        key, far, gap = (
            np.insert(key, at, near),
            np.insert(far, at, ahead),
            np.insert(gap, at, gaps),
        )
        loose = distinct(ix.pair_key(ix.high(near), ahead)[ahead != NONE])
        loose = loose[find(key, loose) == NONE]
    return index if len(key) == len(onward.key) else with_onward(index, key, far, gap)


def _likeliest(index: ix.Index, flows: Array, places: Array) -> tuple[Array, Array]:
    """Those of the keys (tree, address) that have a step, and its arc."""
    nodes = ix.pair_key(ix.high(places), index.nodes.node[ix.low(places)])
    owners, rows = rows_at(index.steps.key, nodes)
    best = np.lexsort((flows[rows], owners))[last_rows(owners)]
    return places[owners[best]], index.steps.arc[rows[best]]


def _entered(index: ix.Index, written: Array, trees: Array, arcs: Array) -> Array:
    """An address at the far end of each arc, if possible one that its tree's spines go on from."""
    owners, rows = rows_under(index.bundles.key, arcs)
    address = ix.low(index.bundles.key[rows])
    goes_on = find(written, ix.pair_key(trees[owners], address)) != NONE
    best = np.lexsort((goes_on, owners))[last_rows(owners)]
    entered = np.full(len(arcs), NONE, np.int32)
    entered[owners[best]] = address[best]
    return entered
