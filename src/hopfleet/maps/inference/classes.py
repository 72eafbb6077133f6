"""All of many pairs' paths, by working out each distinct one once.

A *class* is the targets that the map holds alike. They share a vantage's path, unless that vantage
probed them, or the path shows their own addresses.
"""

from collections.abc import Callable, Iterator
from itertools import pairwise
from typing import NamedTuple, TypeVar

import numpy as np

from hopfleet.core.arrays import NONE, Array, distinct, hashed, in_threads, inverse, run_starts
from hopfleet.mapfile import index as ix
from hopfleet.mapfile.arcs import rows_under
from hopfleet.maps.inference.engine import Pairs
from hopfleet.maps.inference.walk import leading_to

PATHS_PER_BATCH = 30_000
USUAL_PROBERS = 8  # vantages, for each prefix

T = TypeVar("T")


class Batch(NamedTuple):
    classes: slice
    shared: Pairs  # for each class, one from each vantage
    probed: Pairs  # which have paths of their own
    replaced: Array  # the position in `shared` of each of those
    sharers: Array  # how many pairs have each shared path

    def weighted(self) -> list[tuple[Pairs, Array]]:
        """All its paths, with the number of pairs that have each."""
        return [(self.shared, self.sharers), (self.probed, np.ones_like(self.replaced))]


class Classes:
    """Of these prefixes, or else all. `numbers` has the class of each.

    One member stands for a class. If more is read of it than its path, `apart` has that for each.
    """

    def __init__(
        self,
        index: ix.Index,
        vantages: Array,
        prefixes: Array | None = None,
        apart: Array | None = None,
    ) -> None:
        table, self._index, self._vantages = index.prefixes, index, vantages
        prefixes = np.arange(len(table.key)) if prefixes is None else prefixes
        trees = table.tree[prefixes]
        bases = np.where((trees == NONE) | (table.base[trees] == NONE), trees, table.base[trees])
        holders, mirrored = _mirrored(index)
        self._mirrored = mirrored[~np.isin(ix.high(mirrored), holders)]
        alone = np.where(np.isin(trees, holders) | np.isin(bases, holders), prefixes, NONE)
        apart = np.zeros(len(prefixes), int) if apart is None else apart
        traits = alone, apart, table.last_hop[prefixes], table.loops(prefixes), trees, bases
        order = np.lexsort(traits)  # a base's classes in a row read the same rows
        self._members, starts = prefixes[order], run_starts(hashed(*traits)[order])
        self._trees = trees[order], bases[order]
        self._bounds = np.append(starts, len(order))
        self.sizes = np.diff(self._bounds)
        self.numbers = np.arange(len(starts)).repeat(self.sizes)[inverse(order, len(order))]

    @property
    def most_paths(self) -> int:
        """That there are to work out."""
        alike = len(self._vantages) * len(self.sizes) + len(self._index.replies.key)
        alike += USUAL_PROBERS * len(self._members) * bool(len(self._mirrored))
        return min(alike, len(self._vantages) * len(self._members))

    def map(self, work: Callable[[Batch], T]) -> Iterator[T]:
        """Threads do the work for one batch after another."""
        return in_threads(lambda classes: work(self.batch(classes)), self.batches())

    def batches(self) -> list[slice]:
        """The classes of each."""
        paths = (len(self._vantages) + USUAL_PROBERS * self.sizes).cumsum()
        cuts = [*run_starts(paths // PATHS_PER_BATCH).tolist(), len(paths)]
        return [slice(*bounds) for bounds in pairwise(cuts)]

    def batch(self, classes: slice) -> Batch:
        index, vantages, sizes = self._index, self._vantages, self.sizes[classes]
        own = slice(self._bounds[classes.start], self._bounds[classes.stop])
        members, found = self._members[own], []
        for trees in self._trees:
            owners, rows = rows_under(self._mirrored, trees[own])
            found.append(ix.pair_key(owners, ix.low(self._mirrored[rows])))
        for keys in index.replies.key, index.misses.key, index.dead_ends.key, index.watched.key:
            owners, rows = rows_under(keys, members)
            found.append(ix.pair_key(owners, ix.vantage_of(keys[rows])))
        probed = distinct(np.concatenate(found))
        probed = probed[np.isin(ix.low(probed), vantages)]
        replaced = np.arange(len(sizes)).repeat(sizes)[ix.high(probed)] * len(vantages)
        replaced += vantages.searchsorted(ix.low(probed))
        deputies = self._members[self._bounds[classes]].repeat(len(vantages))
        return Batch(
            classes,
            Pairs(np.tile(vantages, len(sizes)), deputies, with_own_results=False),
            Pairs(ix.low(probed), members[ix.high(probed)]),
            replaced,
            sizes.repeat(len(vantages)) - np.bincount(replaced, minlength=len(deputies)),
        )


def _mirrored(index: ix.Index) -> tuple[Array, Array]:
    """Where a path passes a router that answers from the probe's target, and so differs for each:
    the trees in which many do, and the keys (tree, vantage) of the others' crossings that do."""
    mirrors = index.stand_ins.address[np.flatnonzero(index.stand_ins.shown == NONE)]
    if not len(mirrors):
        return np.zeros(0, np.int64), np.zeros(0, np.int64)
    approaches, crossings = index.approaches, index.crossings
    passes = leading_to(np.isin(ix.low(approaches.key), mirrors), approaches.previous)
    keys = crossings.key[passes[crossings.approach]]
    trees, counts = np.unique(ix.high(keys), return_counts=True)
    holders = ix.high(index.onward.key[np.isin(index.onward.far, mirrors)])
    return np.append(holders, trees[counts > USUAL_PROBERS]), keys
