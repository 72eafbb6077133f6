"""What one tree's steps say about another's.

Part of a shortest path is a shortest path. So a router that spreads one tree over two arcs, which
meet again at some node, does the same with every tree that takes one of them toward that node.
"""

from collections.abc import Iterator

import numpy as np

from hopfleet.maps import index as ix
from hopfleet.maps.arrays import (
    NONE,
    Array,
    components,
    distinct,
    find,
    first_rows,
    hashed,
    pairs_in_runs,
    run_starts,
)
from hopfleet.maps.branching.arcs import arcs_between, far_of, near_of, rows_at
from hopfleet.maps.walk import answering, chunks, walk_trees

REACH = 6  # nodes ahead that an arc is known to lead to
SPINES_WALKED = 300_000
# In nats: what a tree that took both sides counts for a diamond, and the most that one which took
# only one counts against it. Its flows may all have hashed alike.
SUPPORT, MOST_DOUBT = 4.0, 2.0


def find_diamonds(index: ix.Index, flows: Array) -> tuple[ix.Forks, ix.Leads]:
    """`flows` counts those that took each of the index's steps."""
    arc = index.steps.arc
    ahead = _stretches(index, flows, arc != NONE)
    # One wrong spine would make a diamond for every tree, so those rest on replies alone.
    measured = _leads(arc, _stretches(index, flows, flows > 0))
    inferred = [_leads(arc, ahead), *(_leads(*each) for each in _spine_stretches(index))]
    leads = distinct(np.concatenate(inferred))
    key = ix.pair_key(near_of(index.arcs.key[ix.high(leads)]), ix.low(leads))
    order = key.argsort()
    by_node = ix.Leads(key[order], ix.high(leads[order]).astype(np.int32))
    return _forks(index, flows, ahead, measured), by_node


def _stretches(index: ix.Index, flows: Array, usable: Array) -> Array:
    """For each step, the nodes that most of its tree's flows meet next. NONE pads the rows."""
    steps, count = index.steps, len(flows)
    far = np.full(count + 1, NONE, np.int32)  # the last is for NONE
    far[:-1][usable] = far_of(index.arcs.key[steps.arc[usable]])
    starts = run_starts(steps.key)
    best = ix.low(np.maximum.reduceat(ix.pair_key(flows + usable, np.arange(count)), starts))
    following = find(steps.key[starts], ix.pair_key(ix.high(steps.key), far[:-1]))
    following = np.append(np.append(best, NONE)[following], NONE)
    ahead, rows = np.empty((REACH, count), np.int32), np.arange(count)
    for column in ahead:
        column[:], rows = far[rows], following[rows]
    return ahead.T


def _spine_stretches(index: ix.Index) -> Iterator[tuple[Array, Array]]:
    """The vantages' own ends of the spines are in no tree's steps."""
    crossings = index.crossings.key
    if len(crossings) > SPINES_WALKED:
        crossings = crossings[np.random.default_rng(0).integers(len(crossings), size=SPINES_WALKED)]
    for chunk in chunks(len(crossings)):
        keys = crossings[chunk]
        cells = walk_trees(index, ix.low(keys), ix.high(keys), np.zeros(len(keys), bool))
        path, column, address = answering(cells)
        arc = arcs_between(index, address[:-1], address[1:], np.diff(column).clip(1) - 1)
        later = np.arange(len(arc))[:, None] + np.arange(1, REACH + 1)
        same = np.append(path, [NONE] * REACH)[later] == path[:-1, None]
        yield arc, np.where(same, index.nodes.node[address].take(later, mode="clip"), NONE)


def _leads(arc: Array, ahead: Array) -> Array:
    """The sorted keys (arc, node that it leads to)."""
    rows = first_rows(hashed(arc, *ahead.T))  # most stretches repeat
    keys = ix.pair_key(arc[rows, None], ahead[rows]).ravel()
    return distinct(keys[keys >= 0])


def _forks(index: ix.Index, flows: Array, ahead: Array, leads: Array) -> ix.Forks:
    steps, seen = index.steps, np.flatnonzero(flows)
    one, other = (seen[rows] for rows in pairs_in_runs(steps.key[seen]))
    one, other = np.concatenate([one, other]), np.concatenate([other, one])
    # Where they meet again: the first node on one's way to which the other is known to lead.
    rejoin, open_ = np.full(len(one), NONE), np.arange(len(one))
    for column in range(REACH):
        node = ahead[one[open_], column]
        met = find(leads, ix.pair_key(steps.arc[other[open_]], node)) != NONE
        rejoin[open_[met]], open_ = node[met], open_[~met & (node != NONE)]
    one, other, rejoin = (each[rejoin != NONE] for each in (one, other, rejoin))
    tree = ix.high(steps.key[one])
    a, b = ix.pair_key(steps.arc[one], rejoin), ix.pair_key(steps.arc[other], rejoin)

    sides = distinct(np.concatenate([a, b]))
    a, b = sides.searchsorted(a), sides.searchsorted(b)
    pair = ix.pair_key(np.minimum(a, b), np.maximum(a, b))
    diamonds = distinct(pair)
    shown_by = distinct(ix.pair_key(diamonds.searchsorted(pair), tree))
    support = np.bincount(ix.high(shown_by), minlength=len(diamonds))
    sound = SUPPORT * support > _doubt(index, flows, ahead, sides, diamonds)
    a, b = ix.high(diamonds[sound]), ix.low(diamonds[sound])
    # The sides of a wide diamond are seldom all seen toward one tree.
    group = components(len(sides), a, b)
    order = group.argsort()
    a, b = (order[rows] for rows in pairs_in_runs(group[order]))
    both = np.sort(ix.pair_key(np.concatenate([a, b]), np.concatenate([b, a])))
    return ix.Forks(sides[ix.high(both)], ix.high(sides[ix.low(both)]).astype(np.int32))


def _doubt(index: ix.Index, flows: Array, ahead: Array, sides: Array, diamonds: Array) -> Array:
    """How unlikely it is, in nats, that so many flows of other trees all took just one side."""
    steps, width = index.steps, np.bincount(ix.high(index.bundles.key))
    ends = np.concatenate([ix.high(diamonds), ix.low(diamonds)])
    order = ends.argsort()
    ends, opposite = ends[order], ix.high(sides[np.roll(ends, len(diamonds))[order]])
    busy = np.flatnonzero(flows > 1)
    side = find(sides, ix.pair_key(steps.arc[busy, None], ahead[busy]).ravel())
    owners, rows = rows_at(ends, side[side != NONE])
    step, twin = busy.repeat(REACH)[side != NONE][owners], opposite[rows]
    taken = distinct(ix.pair_key(ix.high(steps.key), steps.arc))
    alone = find(taken, ix.pair_key(ix.high(steps.key[step]), twin)) == NONE
    surprise = (flows[step] - 1) * np.log1p(width[twin] / width[steps.arc[step]])
    weights = np.minimum(surprise, MOST_DOUBT) * alone
    return np.bincount(order[rows] % max(len(diamonds), 1), weights, len(diamonds))
