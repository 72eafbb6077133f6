"""Paths that would pass their turn-off, meet their tail further on, and come back."""

from functools import partial

import numpy as np

from hopfleet.builder.spines import with_further
from hopfleet.core.arrays import NONE, Array, distinct, find, first_rows, hashed, in_pieces
from hopfleet.mapfile import index as ix
from hopfleet.mapfile.arcs import far_of, rows_at, rows_under


def turn_off(index: ix.Index) -> ix.Index:
    """Give a tail's step to each router that leads into the tail just before the step's own, and
    seems to be that one. Each pass takes one more hop off a detour."""
    links = index.links.take((index.links.doubt == 0) & (index.links.gap == 0))
    inward = np.sort(ix.pair_key(links.far, links.near))
    tree = ix.high(index.onward.key)
    fresh = np.flatnonzero((index.prefixes.base[tree] != NONE) & ~index.prefixes.loops(tree))
    while (turns := in_pieces(partial(_turns, index, inward), fresh)).size:
        index = with_further(index, *turns)
        fresh = index.onward.key.searchsorted(distinct(turns[0]))
    return index


def _turns(index: ix.Index, inward: Array, back: Array) -> Array:
    """The key, far end and gap of each step that is lacking. `back` are the rows of `Onward` that
    may lead back to a turn-off, and `inward` the sorted keys (far, near) of links."""
    onward, node = index.onward, index.nodes.node
    back = back[onward.next[back] != NONE]
    beyond, turn, off = ix.low(onward.key[back]), onward.far[back], onward.far[onward.next[back]]
    shapes = hashed(beyond, turn, off)  # most repeat in many tails
    some = first_rows(shapes)
    owners, rows = rows_under(inward, beyond[some])
    some, passed = some[owners], ix.low(inward[rows])
    is_turn = node[passed] == node[turn[some]]
    is_turn |= (off[some] != NONE) & (find(inward, ix.pair_key(off[some], passed)) != NONE)
    owners, rows = rows_at(shapes[some[is_turn]], shapes)
    back, passed = back[owners], passed[is_turn][rows]

    tree = ix.high(onward.key[back])
    key = ix.pair_key(tree, passed)
    # A path that truly passes a router twice stays.
    owners, rows = rows_at(index.steps.key, ix.pair_key(tree, node[passed]))
    owners, arcs = (
        owners[index.steps.measured[rows]],
        index.steps.arc[rows[index.steps.measured[rows]]],
    )
    goes_on = distinct(
        owners[far_of(index.arcs.key[arcs]) == node[ix.low(onward.key[back[owners]])]]
    )
    lacking = np.setdiff1d(np.flatnonzero(find(onward.key, key) == NONE), goes_on)
    rows = onward.next[back[lacking]]
    return np.stack([key[lacking], onward.far[rows], onward.gap[rows]])
