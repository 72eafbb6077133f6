"""The arcs that flows toward each tree took. Routing follows the destination, so these serve every
vantage that gets to their near end."""

from collections.abc import Iterable, Iterator
from concurrent.futures import Executor
from functools import partial

import numpy as np

from hopfleet.core.arrays import (
    NONE,
    Array,
    among,
    distinct,
    find,
    hashed,
    in_order,
    in_threads,
    joined,
    run_starts,
)
from hopfleet.core.probes import Outcome
from hopfleet.evidence.nodes import heard_for
from hopfleet.mapfile import index as ix
from hopfleet.mapfile.arcs import arcs_between, gap_of, near_of, rows_at, rows_under

STEPS_PER_TASK = 1 << 18
_DRAWN_EVERY = 1 << 10


def last_hops(index: ix.Index) -> Array:
    """The sorted keys (tree, address at which one of its paths ends).

    Loops are left out, since a router may answer for them from the way back.
    """
    prefixes, onward = index.prefixes, index.onward
    ended = np.flatnonzero((prefixes.tree != NONE) & (prefixes.last_hop != NONE))
    ended = ended[~prefixes.loops(ended)]
    met = ix.pair_key(prefixes.tree[ended], prefixes.last_hop[ended])
    planned = onward.key[onward.far == NONE]
    return distinct(np.concatenate([met, planned[~prefixes.loops(ix.high(planned))]]))


def with_twin_ends(index: ix.Index, ends: Array) -> Array:
    """Before a silent last hop each branch ends at a router of its own, and all of a tree's
    prefixes may have been traced to one of them. Adds the others that answered toward the tree."""
    siblings, links = index.siblings, index.links
    owners, rows = rows_at(siblings.a, ix.low(ends).astype(siblings.a.dtype))
    twins = ix.pair_key(ix.high(ends[owners]), siblings.b[rows])[siblings.terminal[rows]]
    node = index.nodes.node
    twins = twins[~np.isin(node[ix.low(twins)], node[links.near])]
    heard = heard_for(index, np.bincount(ix.low(twins), minlength=len(node)) > 0)
    return distinct(np.append(ends, twins[find(heard, twins) != NONE]))


def find_taken(index: ix.Index, pool: Executor) -> ix.Taken:
    named = _named_links(index)
    slices, circling = index.replies.ranges(), find_circling(index)
    parts = [
        part
        for trees in _servings(index.prefixes.tree)
        for part in pool.map(partial(_taken, index, named, circling, trees), slices)
    ]
    return ix.Taken(*map(np.concatenate, zip(*added_up(parts), strict=True)))


def _named_links(index: ix.Index) -> Array:
    """By address: the link by which all flows come to it, or NONE. Any router may lead to a silent
    one, and a link behind a per-packet balancer may be true though it is not proved."""
    node, links = index.nodes.node, index.links
    far, arcs = ix.low(index.bundles.key), index.arcs.key[ix.high(index.bundles.key)]
    only = np.flatnonzero((np.bincount(far)[far] == 1) & (gap_of(arcs) == 0))
    named, before = np.full((2, len(node)), NONE)
    named[far[only]], before[far[only]] = only, near_of(arcs[only])
    named[links.far[(links.doubt == ix.PER_PACKET) & (node[links.near] != before[links.far])]] = (
        NONE
    )
    return np.asarray(named)


def find_circling(index: ix.Index) -> Array:
    """The sorted keys (prefix that loops, address whose replies may be from any turn). Those are
    its last hop, and all that links lead to from there."""
    replies, prefixes, node = index.replies, index.prefixes, index.nodes.node
    looping = np.flatnonzero(prefixes.loops(np.arange(len(prefixes.key))))
    owners, rows = rows_under(replies.key, looping)
    heard = distinct(ix.pair_key(looping[owners], replies.address[rows]))
    toward, address = ix.high(heard), ix.low(heard)
    inward = distinct(ix.pair_key(index.links.far, node[index.links.near]))
    far, rows = rows_under(inward, address)
    near = ix.pair_key(toward[far], ix.low(inward[rows]))
    place = ix.pair_key(toward, node[address])
    circles = node[address] == node[prefixes.last_hop[toward]]
    while (fresh := among(near, place[circles]) & ~circles[far]).any():
        circles[far[fresh]] = True
    return np.compress(circles, heard)


def _servings(tree: Array) -> list[Array]:
    """By prefix, the trees that its replies serve. One that has left its own tree to others still
    serves that."""
    own = np.arange(len(tree))
    has_left = np.isin(own, tree) & (tree != own) & (tree != NONE)
    return [tree, np.where(has_left, own, NONE)] if has_left.any() else [tree]


def _taken(
    index: ix.Index, named: Array, circling: Array, trees: Array, part: slice
) -> tuple[Array, ...]:
    """An address with one link into it names that link. Otherwise the flow's hop before does."""
    replies, prefixes = index.replies, index.prefixes
    key, address, flow = replies.key[part], replies.address[part], replies.flow[part]
    tree = trees[ix.high(key)]
    toward = ix.high(key)
    usable = (key & 0xFF == Outcome.TIME_EXCEEDED) & (tree != NONE)
    looping = np.flatnonzero(prefixes.loops(toward))
    usable[looping] &= find(circling, ix.pair_key(toward, address)[looping]) == NONE
    # A member may be in the wrong tree, and would then lend its way to all the others.
    usable &= (toward == tree) | (address == prefixes.last_hop[toward])
    key, address, flow, tree = key[usable], address[usable], flow[usable], tree[usable]

    link = named[address]
    link[ix.hop_of(key) < 2] = NONE

    unclear = np.flatnonzero(named[address] == NONE)
    probe = hashed(key, flow)
    order = probe.argsort()
    probe = probe[order]
    for gap in distinct(gap_of(index.arcs.key)).tolist():
        before = find(probe, hashed(key[unclear] - (gap + 1 << 8), flow[unclear]))
        rows, near = unclear[before != NONE], address[order[before[before != NONE]]]
        # Where answering routers lead to it too, the two ends alone do not show a silence.
        missed = key[rows] - (1 << 8) - Outcome.TIME_EXCEEDED + Outcome.UNANSWERED
        shown = index.entrances.least_gap[address[rows]] >= gap
        shown[~shown] = find(index.misses.key, missed[~shown]) != NONE
        rows, near = rows[shown], near[shown]
        arc = arcs_between(index, near, address[rows], np.array(gap))
        link[rows] = np.maximum(
            link[rows], find(index.bundles.key, ix.pair_key(arc, address[rows]))
        )
        unclear = unclear[link[unclear] == NONE]

    # Where no flow has told, the pair's others do if they have all met one node the hop before.
    entered = ix.pair_key(tree, address)
    if len(unclear := unclear[~among(entered[unclear], entered[link != NONE])]):
        starts, node = run_starts(key), index.nodes.node[address]
        starts = starts[np.minimum.reduceat(node, starts) == np.maximum.reduceat(node, starts)]
        before = find(key[starts], key[unclear] - (1 << 8))
        rows, near = unclear[before != NONE], address[starts[before[before != NONE]]]
        arc = arcs_between(index, near, address[rows], np.array(0))
        link[rows] = find(index.bundles.key, ix.pair_key(arc, address[rows]))

    once = order[run_starts(probe)]  # of a probe that was repeated
    once = once[link[once] != NONE]
    return counted(ix.pair_key(tree, link)[once], np.ones_like(once))


def counted(key: Array, flows: Array) -> tuple[Array, Array]:
    order = in_order(key)
    starts = run_starts(key[order])
    return key[order[starts]], np.add.reduceat(flows[order], starts)


def added_up(parts: Iterable[tuple[Array, ...]]) -> Iterator[tuple[Array, Array]]:
    """Several results of `counted` as one, in ranges that part no high half."""
    keys, flows = zip(*parts, strict=True)
    drawn = np.sort(np.concatenate([key[::_DRAWN_EVERY] for key in keys]))
    cuts = distinct(drawn[:: STEPS_PER_TASK // _DRAWN_EVERY + 1] >> 32 << 32)[1:]
    bounds = [key.searchsorted(cuts) for key in keys]
    ranges = (zip(*map(np.split, column, bounds), strict=True) for column in (keys, flows))
    return in_threads(lambda *columns: counted(*map(np.concatenate, columns)), *ranges)


def tree_ranges(first: Array, *others: Array) -> list[list[slice]]:
    """For each of some sorted keys (tree, anything), its rows in the same ranges of trees."""
    cuts = distinct(first[STEPS_PER_TASK::STEPS_PER_TASK] >> 32 << 32)
    bounds = ([0, *keys.searchsorted(cuts).tolist(), len(keys)] for keys in (first, *others))
    return [list(map(slice, rows, rows[1:])) for rows in bounds]


def find_steps(
    index: ix.Index, taken: ix.Taken, ends: Array, pool: Executor
) -> tuple[ix.Steps, Array]:
    """Each tree's steps, and the flows that took each."""

    def part(planned: slice, measured: slice, ended: slice) -> tuple[Array, Array, Array]:
        onward = ix.Onward(*(column[planned] for column in vars(index.onward).values()))
        some = ix.Taken(taken.key[measured], taken.flows[measured])
        return _steps(index, onward, some, ends[ended])

    parts = pool.map(part, *tree_ranges(index.onward.key, taken.key, ends))
    key, arc, flows = (joined(each, pool) for each in zip(*parts, strict=True))
    return ix.Steps(key, arc, flows > 0, np.minimum(flows, 255).astype(np.uint8)), flows


def _steps(
    index: ix.Index, onward: ix.Onward, taken: ix.Taken, ends: Array
) -> tuple[Array, Array, Array]:
    node, arcs = index.nodes.node, index.arcs.key
    planned = arcs_between(index, ix.low(onward.key), onward.far, onward.gap)
    planned = ix.pair_key(ix.high(onward.key), planned)[planned != NONE]
    arc = ix.high(index.bundles.key[ix.low(taken.key)])
    key = np.concatenate([ix.pair_key(ix.high(taken.key), arc), planned])
    flows = np.concatenate([taken.flows, np.zeros_like(planned)])
    key, flows = counted(key, flows)
    arc = ix.low(key)
    key = ix.pair_key(ix.high(key), near_of(arcs[arc]))
    # The planner's step is inferred, and gives way to any that replies show.
    kept = (flows > 0) | (find(distinct(key[flows > 0]), key) == NONE)
    key, arc, flows = key[kept], arc[kept], flows[kept]

    ends = distinct(ix.pair_key(ix.high(ends), node[ix.low(ends)]))
    key, arc = np.concatenate([key, ends]), np.concatenate([arc, np.full(len(ends), NONE)])
    flows = np.concatenate([flows, np.zeros_like(ends)])
    order = key.argsort(kind="stable")
    return key[order], arc[order].astype(np.int32), flows[order]
