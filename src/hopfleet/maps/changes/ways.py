"""All the ways that one map knows for some pairs. Another prefix's balancer is none of them."""

from dataclasses import dataclass, replace
from functools import cached_property

import numpy as np

from hopfleet.core.arrays import NONE, Array, distinct, find
from hopfleet.core.probes import Outcome
from hopfleet.mapfile import index as ix
from hopfleet.mapfile.arcs import rows_at
from hopfleet.maps.changes.alignment import Side
from hopfleet.maps.inference.walk import (
    answering,
    is_complete,
    lengths,
    spines,
    unmask,
)
from hopfleet.maps.inference.widening import widen
from hopfleet.maps.paths import replies_of


@dataclass(frozen=True)
class Ways:
    """A row for each step, in order of pair. The pairs are numbered as they were given."""

    side: Side
    vantages: Array  # this and the next three are by pair
    prefixes: Array
    is_whole: Array  # no part of its path is unknown
    length: Array  # of one of its ways
    replies: tuple[Array, Array]  # a pair, and the row of a router's answer to it or to its tree's
    pair: Array
    near: Array  # a node, or NONE for the vantage
    node: Array  # that it leads to
    address: Array  # that answers there
    gap: Array
    is_last: Array

    @cached_property
    def keys(self) -> Array:
        """(pair, shared id) of each step's address."""
        return ix.pair_key(self.pair, self.side.shared[self.address])

    @cached_property
    def heard(self) -> Array:
        """The same for the senders of `replies`, in order."""
        pairs, rows = self.replies
        return distinct(ix.pair_key(pairs, self.side.shared[self.side.index.replies.address[rows]]))

    @cached_property
    def met(self) -> Array:
        return distinct(np.append(self.keys, self.heard))

    def pairs_with(self, steps: Array) -> Array:
        """By pair: whether it has any of the chosen steps."""
        return np.bincount(self.pair[steps], minlength=len(self.is_whole)) > 0

    def kept_in(self, other: "Ways") -> Array:
        """By step: whether the other map has it for the same pair."""
        is_step = find(np.sort(other.keys << 8 | other.gap), self.keys << 8 | self.gap) != NONE
        only_heard = np.delete(other.met, find(other.met, other.keys))
        return np.asarray(is_step | (find(only_heard, self.keys) != NONE))

    def come_to(self, chosen: Array) -> Array:
        """By step: whether chosen steps alone lead from the vantage to its near end."""
        return _spread(self._places(self.near), self._places(self.node), chosen, self.near == NONE)

    def go_on(self, chosen: Array, ends: Array | None = None) -> Array:
        """By step: whether chosen steps alone lead on from it to where one of `ends` does. By
        default those are the last steps, also of branches that the map cannot follow."""
        near, far = self._places(self.near), self._places(self.node)
        return _spread(
            far, near, chosen, self.is_last | ~np.isin(far, near) if ends is None else ends
        )

    def take(self, steps: Array) -> "Ways":
        columns = "pair", "near", "node", "address", "gap", "is_last"
        return replace(self, **{name: getattr(self, name)[steps] for name in columns})

    def _places(self, nodes: Array) -> Array:
        return ix.pair_key(self.pair, nodes + 1)


def _spread(tails: Array, heads: Array, chosen: Array, first: Array) -> Array:
    """By edge: whether chosen edges lead to its tail from that of one of the `first`."""
    places, (tails, heads) = np.unique([tails, heads], return_inverse=True)
    reached = np.bincount(tails[first], minlength=len(places)) > 0
    while (fresh := chosen & reached[tails] & ~reached[heads]).any():
        reached[heads[fresh]] = True
    return np.asarray(reached[tails])


def ways_of(side: Side, vantages: Array, prefixes: Array) -> Ways:
    """A pair that has a trace of its own, off its tree, has only that."""
    index = side.index
    cells, is_traced = spines(index, vantages, prefixes, with_stand_ins=True)
    widened = np.flatnonzero(~is_traced & bool(len(index.arcs.key)))
    steps = [_branches(index, vantages, prefixes, widened)] if len(widened) else []
    plain = np.setdiff1d(np.arange(len(cells)), steps[0][0] if steps else [])
    steps.append(_reference_paths(side, cells, plain))
    columns = [np.concatenate(parts) for parts in zip(*steps, strict=True)]
    order = columns[0].argsort(kind="stable")
    pair, near, node, address, gap, is_last = (column[order] for column in columns)
    trees = index.prefixes.tree[prefixes]
    lenders = np.where((trees == prefixes) | is_traced | index.prefixes.loops(trees), NONE, trees)
    pairs, rows = replies_of(index.replies, np.tile(vantages, 2), np.append(prefixes, lenders))
    pairs %= len(prefixes)
    is_hop = index.replies.outcome(rows) == Outcome.TIME_EXCEEDED
    replies, address = (pairs[is_hop], rows[is_hop]), unmask(index, address, prefixes[pair])
    by_pair = vantages, prefixes, is_complete(cells), lengths(cells)
    return Ways(side, *by_pair, replies, pair, near, node, address, gap, is_last)


def _branches(index: ix.Index, vantages: Array, prefixes: Array, pairs: Array) -> tuple[Array, ...]:
    """A tree's members share their branches, so these are worked out once."""
    trees, loops = index.prefixes.tree[prefixes[pairs]], index.prefixes.loops(prefixes[pairs])
    kinds = ix.pair_key(trees, vantages[pairs] << 1 | loops)
    _, first, kind = np.unique(kinds, return_index=True, return_inverse=True)
    deputies = pairs[first]
    graphs = widen(index, vantages[deputies], prefixes[deputies])
    owners, rows = rows_at(graphs.path[graphs.near[graphs.edge]], kind)
    edge = graphs.edge[rows]
    near, far = graphs.node[graphs.near[edge]], graphs.node[graphs.far[edge]]
    is_last = graphs.is_end[graphs.far[edge]]
    return pairs[owners], near, far, graphs.address[rows], graphs.gap[edge], is_last


def _reference_paths(side: Side, cells: Array, pairs: Array) -> tuple[Array, ...]:
    path, column, address = answering(cells[pairs])
    is_first, node = np.diff(path, prepend=NONE) != 0, side.node[address]
    near = np.where(is_first, NONE, np.roll(node, 1))
    gap = np.where(is_first, column, np.diff(column, prepend=0) - 1)
    return pairs[path], near, node, address, gap, np.roll(is_first, -1)
