"""Reference paths that stop short, where the planner lost a step with a late change of aliases, or
took the end of a shorter flow behind a per-packet balancer for this one's."""

import numpy as np

from hopfleet.builder.spines import with_onward
from hopfleet.core.arrays import NONE, Array, distinct, find, last_rows
from hopfleet.mapfile import index as ix
from hopfleet.mapfile.arcs import arcs_between, far_of, gap_of, rows_at, rows_under


def mend(index: ix.Index, flows: Array) -> ix.Index:
    """Lead each on by its tree's steps. `flows` counts those that took each."""
    crossings, ends = index.crossings, np.append(_early_ends(index), _mixed(index))
    onward = index.onward
    key, far, gap = (np.delete(column, ends) for column in (onward.key, onward.far, onward.gap))
    joined = ix.pair_key(ix.high(crossings.key), crossings.address)
    loose = ix.pair_key(ix.high(onward.key), onward.far)[
        (onward.far != NONE) & (onward.next == NONE)
    ]
    loose = distinct(np.concatenate([loose, joined[crossings.step == NONE], onward.key[ends]]))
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
    return (
        index
        if len(key) == len(onward.key) and not len(ends)
        else with_onward(index, key, far, gap)
    )


def _early_ends(index: ix.Index) -> Array:
    """The rows of `Onward` that end at a router from which the tree's flows went on: to its last
    hop, or anywhere if the router lies behind a per-packet balancer."""
    onward, steps, node = index.onward, index.steps, index.nodes.node
    ends = np.flatnonzero(onward.far == NONE)
    tree = ix.high(onward.key[ends])
    owners, rows = rows_at(steps.key, ix.pair_key(tree, node[ix.low(onward.key[ends])]))
    owners, arcs = owners[steps.measured[rows]], steps.arc[rows[steps.measured[rows]]]
    last_hop = index.prefixes.last_hop[tree[owners]]
    goes_on = (last_hop != NONE) & (far_of(index.arcs.key[arcs]) == node[last_hop])
    wavering = node[index.links.far[index.links.doubt == ix.PER_PACKET]]
    near = node[ix.low(onward.key[ends[owners]])]
    goes_on |= np.isin(near, wavering) & (last_hop != NONE) & (near != node[last_hop])
    return distinct(ends[owners[goes_on]])


def _mixed(index: ix.Index) -> Array:
    """The rows of `Onward` between the ends of doubted links, where the tree's flows took only
    another way, and a proved one."""
    onward, steps = index.onward, index.steps
    doubted = index.links.take(index.links.doubt == ix.PER_PACKET)
    near = ix.low(onward.key)
    rows = np.flatnonzero(np.isin(near, doubted.near) & np.isin(onward.far, doubted.far))
    rows = rows[~index.prefixes.loops(ix.high(onward.key[rows]))]
    arcs = arcs_between(index, near[rows], onward.far[rows], onward.gap[rows])
    nodes = ix.pair_key(ix.high(onward.key[rows]), index.nodes.node[near[rows]])
    owners, taken = rows_at(steps.key, nodes)
    owners, taken = owners[steps.measured[taken]], taken[steps.measured[taken]]
    mixed: Array = rows[np.setdiff1d(owners, owners[steps.arc[taken] == arcs[owners]])]
    return mixed


def _likeliest(index: ix.Index, flows: Array, places: Array) -> tuple[Array, Array]:
    """Those of the keys (tree, address) that have a step, and its arc."""
    nodes = ix.pair_key(ix.high(places), index.nodes.node[ix.low(places)])
    owners, rows = rows_at(index.steps.key, nodes)
    last_hop = index.prefixes.last_hop[ix.high(places[owners])]
    has_ended = (index.steps.arc[rows] == NONE) & (ix.low(places[owners]) == last_hop)
    best = np.lexsort((flows[rows], has_ended, owners))[last_rows(owners)]
    return places[owners[best]], index.steps.arc[rows[best]]


def _entered(index: ix.Index, written: Array, trees: Array, arcs: Array) -> Array:
    """An address at the far end of each arc, if possible one that its tree's reference paths go on
    from."""
    owners, rows = rows_under(index.bundles.key, arcs)
    address = ix.low(index.bundles.key[rows])
    goes_on = find(written, ix.pair_key(trees[owners], address)) != NONE
    best = np.lexsort((goes_on, owners))[last_rows(owners)]
    entered = np.full(len(arcs), NONE, np.int32)
    entered[owners[best]] = address[best]
    return entered
