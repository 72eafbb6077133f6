"""Which vantages and prefixes cross a router or a link, without walking every pair.

A pair with its own crossing is settled by marking approaches and onward steps. Any other crosses
only if its path in the base does, or if its tree holds the subject, and only those are walked.
"""

from collections.abc import Callable, Iterator
from typing import TypeAlias

import numpy as np

from hopfleet.core.errors import InputError
from hopfleet.maps import index as ix
from hopfleet.maps.answers import Share, Traffic
from hopfleet.maps.arrays import NONE, Array, find, spans
from hopfleet.maps.reader import Map
from hopfleet.maps.walk import PAIRS_PER_CHUNK, UNKNOWN, answering_before, walk

MAX_WALKS = 200_000  # about half a second; past it, a sample is walked

Subject: TypeAlias = Callable[[Array, Array], Array]  # whether each step (near, far) touches it


def through_router(
    map_: Map, name_or_address: str, limit: int = 100, exact: bool = False
) -> Traffic:
    own = _router(map_, name_or_address)
    return _traffic(map_, name_or_address, lambda near, far: own[near] | own[far], limit, exact)


def through_link(map_: Map, near: str, far: str, limit: int = 100, exact: bool = False) -> Traffic:
    """From `near`'s router to `far`, which is one interface, or a router's name for all of its."""
    links, before = map_.index.links, _router(map_, near)
    if any(router.name == far for router in map_.inventory):
        after = _router(map_, far)
    else:
        after = _mask(np.arange(len(map_.index.addresses.router)) == map_.address_id(far))
    if not (before[links.near] & after[links.far]).any():
        raise InputError(f"map {map_.manifest.version} has no link from {near} to {far}")
    return _traffic(map_, f"{near} > {far}", lambda a, b: before[a] & after[b], limit, exact)


def _router(map_: Map, name_or_address: str) -> Array:
    """Its interfaces, and the other faces of those: a tree holds one face for all vantages."""
    own = map_.index.addresses.router == map_.router_id(name_or_address)
    held, shown = ix.low(map_.index.faces.key), map_.index.faces.face
    own[held[own[shown]]] = True
    own[shown[own[held]]] = True
    return _mask(own)


def _mask(chosen: Array) -> Array:
    """Padded, so that the negative markers index False."""
    return np.pad(chosen, (0, -UNKNOWN))


def _traffic(map_: Map, name: str, subject: Subject, limit: int, exact: bool) -> Traffic:
    index = map_.index
    trees = index.prefixes.tree
    members = np.bincount(trees[trees != NONE], minlength=len(trees))
    by_vantage, by_tree = np.zeros(len(map_.vantages)), np.zeros(len(trees))

    def count(vantage: Array, tree: Array, weight: Array) -> None:
        np.add.at(by_vantage, vantage, weight * members[tree])
        np.add.at(by_tree, tree, weight)

    approaches, onward, crossings = index.approaches, index.onward, index.crossings
    back = _spread(subject(approaches.near, ix.low(approaches.key)), approaches.previous)
    steps = subject(ix.low(onward.key), onward.far)
    crossed = crossings.key[back[crossings.approach] | _spread(steps, onward.next)[crossings.step]]
    count(ix.low(crossed), ix.high(crossed), np.ones(len(crossed)))

    candidates = _Candidates(index, crossed, ix.high(onward.key[steps]), members, len(by_vantage))
    exact = exact or candidates.sizes.sum() <= MAX_WALKS
    member = np.zeros(len(trees), np.int64)  # of each tree, any one
    member[trees[trees != NONE]] = np.flatnonzero(trees != NONE)
    for vantage, tree, weight in candidates.draw(exact):
        cells = walk(index, vantage, member[tree])
        hit = subject(answering_before(cells), cells).any(axis=1)
        hit &= find(crossings.key, ix.pair_key(tree, vantage)) == NONE
        count(vantage[hit], tree[hit], weight[hit])

    by_prefix = np.where(trees == NONE, 0, np.minimum(by_tree[trees], len(by_vantage)))
    vantages, prefixes = _busiest(by_vantage, limit), _busiest(by_prefix, limit)
    return Traffic(
        subject=name,
        exact=bool(exact),
        pairs=round(by_vantage.sum()),
        share=float(by_vantage.sum() / max(len(by_vantage) * len(trees), 1)),
        vantage_count=int(np.count_nonzero(by_vantage)),
        prefix_count=int(np.count_nonzero(by_prefix)),
        vantages=[Share(map_.vantages[v].name, round(by_vantage[v])) for v in vantages],
        prefixes=list(map(Share, map_.prefix_texts(prefixes), map(round, by_prefix[prefixes]))),
    )


def _spread(marked: Array, following: Array) -> Array:
    """Mark every row that leads to a marked one. A last, unmarked row stands for NONE."""
    marked = np.append(marked, False)
    while (fresh := marked[following] & ~marked[:-1]).any():
        marked[:-1] |= fresh
    return marked


def _busiest(pairs: Array, limit: int) -> Array:
    rows = np.flatnonzero(pairs)
    return rows[np.argsort(-pairs[rows], kind="stable")[:limit]]


class _Candidates:
    """For each tree with a base, the vantages that might cross: a range of `self.vantages`."""

    def __init__(
        self, index: ix.Index, crossed: Array, holders: Array, members: Array, vantage_count: int
    ) -> None:
        self.trees = np.flatnonzero((index.prefixes.base != NONE) & (members > 0))
        self.members = members[self.trees]
        self.vantages = np.concatenate([ix.low(crossed), np.arange(vantage_count)])
        bases = index.prefixes.base[self.trees].astype(np.int64)
        start, stop = crossed.searchsorted(bases << 32), crossed.searchsorted(bases + 1 << 32)
        holds = np.isin(self.trees, holders)
        self.starts = np.where(holds, len(crossed), start)
        self.sizes = np.where(holds, vantage_count, stop - start)

    def draw(self, everything: bool) -> Iterator[tuple[Array, Array, Array]]:
        """Chunks of (vantage, tree, weight). A sample favours the trees with many members."""
        if everything:
            strides = np.ones(len(self.trees))
        else:
            strides = np.maximum((self.sizes * self.members).sum() / MAX_WALKS / self.members, 1)
        offsets = np.random.default_rng(0).random(len(strides)) * strides
        counts = np.ceil((self.sizes - offsets) / strides).astype(np.int64)
        totals = counts.cumsum()
        cuts = totals.searchsorted(np.arange(PAIRS_PER_CHUNK, counts.sum(), PAIRS_PER_CHUNK))
        for rows in np.split(np.arange(len(counts)), cuts):
            owners, nth = spans(np.zeros_like(rows), counts[rows])
            owners = rows[owners]
            places = self.starts[owners] + (offsets[owners] + nth * strides[owners]).astype(int)
            yield self.vantages[places], self.trees[owners], strides[owners]
