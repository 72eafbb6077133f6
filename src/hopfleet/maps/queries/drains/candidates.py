"""The vantages and trees whose reference path may touch a router or a link, found without walking
them.

One with its own crossing is settled by marking approaches and onward steps. Any other can touch
only if its path in the base does, or if its tree holds the subject.
"""

from collections.abc import Callable, Iterator
from typing import TypeAlias

import numpy as np

from hopfleet.core.arrays import NONE, Array, find, spans
from hopfleet.mapfile import index as ix
from hopfleet.maps.inference.walk import PAIRS_PER_CHUNK, leading_to

Touches: TypeAlias = Callable[[Array, Array], Array]  # whether each step (near, far) does


class Candidates:
    """`crossed` has the sorted (tree, vantage) keys of the crossings that touch.

    The candidates are ranges of `_vantages`, each with its tree: first the grafted trees' and then,
    `with_crossed`, those of `crossed`. `members` counts each tree's.
    """

    def __init__(
        self, index: ix.Index, subject: Touches, members: Array, vantages: int, with_crossed: bool
    ) -> None:
        approaches, onward, self._crossings = index.approaches, index.onward, index.crossings
        back = leading_to(subject(approaches.near, ix.low(approaches.key)), approaches.previous)
        steps = subject(ix.low(onward.key), onward.far)
        ahead = leading_to(steps, onward.next)
        touch = back[self._crossings.approach] | ahead[self._crossings.step]
        self.crossed = crossed = self._crossings.key[touch]

        grafts = np.flatnonzero((index.prefixes.base != NONE) & (members > 0))
        own = np.flatnonzero(members * with_crossed)
        self._grafts, self._trees = len(grafts), np.concatenate([grafts, own])
        self._members = members[self._trees]
        self._vantages = np.concatenate([ix.low(crossed), np.arange(vantages)])
        through = np.concatenate([index.prefixes.base[grafts], own]).astype(np.int64)
        start, stop = crossed.searchsorted(through << 32), crossed.searchsorted(through + 1 << 32)
        holds = np.append(np.isin(grafts, ix.high(onward.key[steps])), np.zeros(len(own), bool))
        self._starts = np.where(holds, len(crossed), start)
        self._sizes = np.where(holds, vantages, stop - start)

    def __len__(self) -> int:
        return int(self._sizes.sum())

    def draw(self, most: int | None) -> Iterator[tuple[Array, Array, Array]]:
        """Chunks of (vantage, tree, weight). A sample favours the trees with many members."""
        strides = np.ones(len(self._trees))
        if most is not None and len(self) > most:
            strides = np.maximum((self._sizes * self._members).sum() / most / self._members, 1)
        offsets = np.random.default_rng(0).random(len(strides)) * strides
        counts = np.ceil((self._sizes - offsets) / strides).astype(np.int64)
        totals = counts.cumsum()
        cuts = totals.searchsorted(np.arange(PAIRS_PER_CHUNK, counts.sum(), PAIRS_PER_CHUNK))
        for rows in np.split(np.arange(len(counts)), cuts):
            owners, nth = spans(np.zeros_like(rows), counts[rows])
            owners = rows[owners]
            places = self._starts[owners] + (offsets[owners] + nth * strides[owners]).astype(int)
            vantages, trees = self._vantages[places], self._trees[owners]
            # A vantage with a crossing into a grafted tree does not go by way of the base.
            follows = find(self._crossings.key, ix.pair_key(trees, vantages)) == NONE
            kept = follows | (owners >= self._grafts)
            yield vantages[kept], trees[kept], strides[owners[kept]]
