"""What one tree's steps say about another's.

Part of a shortest path is a shortest path. So a router that spreads one tree over two arcs, which
meet again at some node, does the same with every tree that takes one of them toward that node.
"""

from concurrent.futures import Executor

import numpy as np

from hopfleet.core.arrays import (
    NONE,
    Array,
    components,
    distinct,
    find,
    first_rows,
    hashed,
    pairs_in_runs,
    run_starts,
    search,
)
from hopfleet.mapfile import index as ix
from hopfleet.mapfile.arcs import far_of, near_of, rows_at
from hopfleet.maps.inference._engine import REACH

# In nats: what a tree that took both sides counts for a diamond, and the most that one which took
# only one counts against it. Its flows may all have hashed alike.
SUPPORT, MOST_DOUBT = 2.0, 2.0
MOST_SIDES = 32  # of a diamond that serves other trees; each path's work grows with their square


def find_diamonds(
    index: ix.Index, parts: list["Trees"], pool: Executor
) -> tuple[ix.Forks, ix.Leads]:
    # One wrongly inferred step would make a diamond for every tree, so those rest on replies alone.
    measured = distinct(np.concatenate([part.measured_leads for part in parts]))
    forks = _forks(parts, measured, np.bincount(ix.high(index.bundles.key)), pool)

    leads = distinct(np.concatenate([part.leads for part in parts]))
    key = ix.pair_key(near_of(index.arcs.key[ix.high(leads)]), ix.low(leads))
    order = key.argsort()
    return forks, ix.Leads(key[order], ix.high(leads[order]).astype(np.int32))


def surprise(flows: Array, taken: Array, missed: Array | int) -> Array:
    """How unlikely it is, in nats, that flows kept to `taken` links beside `missed` ones."""
    nats: Array = (flows - 1) * np.log1p(missed / np.maximum(taken, 1))
    return nats


class Trees:
    """The steps of some trees. A *side* of a diamond is the key (first arc, node at its end)."""

    def __init__(self, index: ix.Index, flows: Array, rows: slice) -> None:
        """`flows` counts those that took each of the index's steps."""
        self.key, self._arc, self._flows = (
            index.steps.key[rows],
            index.steps.arc[rows],
            flows[rows],
        )
        self.ahead = self._stretches(index.arcs, self._arc != NONE)
        self.leads = _leads(self._arc, self.ahead)
        self.measured_leads = _leads(self._arc, self._stretches(index.arcs, self._flows > 0))

    def _stretches(self, arcs: ix.Arcs, usable: Array) -> Array:
        """For each step, the nodes that most of its tree's flows meet next. NONE pads the rows."""
        key, rows = self.key, np.arange(len(self.key))
        far = np.full(len(key) + 1, NONE, np.int32)  # the last is for NONE
        far[:-1][usable] = far_of(arcs.key[self._arc[usable]])
        starts = run_starts(key)
        best = ix.low(np.maximum.reduceat(ix.pair_key(self._flows + usable, rows), starts))
        following = find(key[starts], ix.pair_key(ix.high(key), far[:-1]))
        following = np.append(np.append(best, NONE)[following], NONE)
        ahead = np.empty((REACH, len(key)), np.int32)
        for column in ahead:
            column[:], rows = far[rows], following[rows]
        return ahead.T

    def diamonds(self, leads: Array) -> Array:
        """Two rows of sides, with a column for each diamond in each tree.

        It ends at the first node on one arc's way to which the other is known to lead.
        """
        seen = np.flatnonzero(self._flows)
        first, second = (seen[rows] for rows in pairs_in_runs(self.key[seen]))
        ends = self._meeting(first, second, leads), self._meeting(second, first, leads)
        ends[1][ends[1] == ends[0]] = NONE
        end, arcs = np.concatenate(ends), np.tile(self._arc[np.stack([first, second])], 2)
        return ix.pair_key(arcs, end)[:, end != NONE]

    def _meeting(self, one: Array, other: Array, leads: Array) -> Array:
        end, open_ = np.full(len(one), NONE), np.arange(len(one))
        for column in self.ahead.T:
            node = column[one[open_]]
            met = find(leads, ix.pair_key(self._arc[other[open_]], node)) != NONE
            end[open_[met]], open_ = node[met], open_[~met & (node != NONE)]
        return end

    def doubt(self, sides: Array, twins: Array, width: Array) -> Array:
        """For each of the sorted sides: how unlikely it is, in nats, that so many of a tree's
        flows took it and none its twin arc."""
        busy = np.flatnonzero(self._flows > 1)
        owners, rows = rows_at(sides, ix.pair_key(self._arc[busy, None], self.ahead[busy]).ravel())
        step, twin, tree = busy[owners // REACH], twins[rows], ix.high(self.key)
        alone = find(distinct(ix.pair_key(tree, self._arc)), ix.pair_key(tree[step], twin)) == NONE
        nats = surprise(self._flows[step], width[self._arc[step]], width[twin])
        return np.bincount(rows, np.minimum(nats, MOST_DOUBT) * alone, len(sides))


def _forks(parts: list[Trees], leads: Array, width: Array, pool: Executor) -> ix.Forks:
    shown = np.concatenate(list(pool.map(lambda part: part.diamonds(leads), parts)), axis=1)
    sides = distinct(shown.ravel())
    a, b = (search(sides, each) for each in shown)
    diamonds, support = np.unique(ix.pair_key(a, b), return_counts=True)
    a, b = ix.high(diamonds), ix.low(diamonds)
    order = np.concatenate([a, b]).argsort()
    own, twins = sides[np.concatenate([a, b])[order]], ix.high(sides[np.concatenate([b, a])[order]])
    doubt = np.zeros(len(order))
    doubt[order] = sum(pool.map(lambda part: part.doubt(own, twins, width), parts))
    sound = SUPPORT * support > doubt.reshape(2, len(a)).sum(axis=0)

    # The sides of a wide diamond are seldom all seen toward one tree.
    group = components(len(sides), a[sound], b[sound])
    order = group.argsort()
    order = order[np.bincount(group, minlength=len(group))[group[order]] <= MOST_SIDES]
    a, b = (order[rows] for rows in pairs_in_runs(group[order]))
    both = np.sort(ix.pair_key(np.concatenate([a, b]), np.concatenate([b, a])))
    return ix.Forks(sides[ix.high(both)], ix.high(sides[ix.low(both)]).astype(np.int32))


def _leads(arc: Array, ahead: Array) -> Array:
    """The sorted keys (arc, node that it leads to)."""
    rows = first_rows(hashed(arc, *ahead.T))  # most stretches repeat
    keys = ix.pair_key(arc[rows, None], ahead[rows]).ravel()
    return distinct(keys[keys >= 0])
