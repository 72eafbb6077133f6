"""Paths as users get them: each hop with its evidence and its certain branches."""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from itertools import pairwise

import numpy as np

from hopfleet.core.probes import MAX_HOP_LIMIT, Outcome
from hopfleet.maps import index as ix
from hopfleet.maps.answers import Hop, Route
from hopfleet.maps.arrays import NONE, Array, find, first_rows, run_starts, search, spans
from hopfleet.maps.reader import Map
from hopfleet.maps.walk import END, SILENT, UNKNOWN, WIDTH, chunks, lengths, walk

_EVIDENCE = np.array(["inferred", "measured", "silent", "unknown"], object)


@dataclass(frozen=True)
class Paths:
    cells: Array  # as from `walk`
    measured: Array  # by cell: the vantage got all of its addresses toward the prefix
    branch_cells: Array  # flat positions in `cells`, in order
    branches: Array  # a further address at each


def replies_of(replies: ix.Replies, vantages: Array, prefixes: Array) -> tuple[Array, Array]:
    """The rows that each pair got, after the number of the pair. Probes that follow a loop may
    have gone further than a path can, and are left out."""
    start = ix.reply_key(prefixes, vantages, 0, 0)
    stop = ix.reply_key(prefixes, vantages, MAX_HOP_LIMIT + 1, 0)
    return spans(search(replies.key, start), search(replies.key, stop))


def infer(index: ix.Index, vantages: Array, prefixes: Array) -> Paths:
    cells = walk(index, vantages, prefixes)
    flat = cells.ravel()
    own, own_address, own_hop = _sightings(index, vantages, prefixes)
    _fill_in(cells, own[own_hop], own_address[own_hop])
    measured = np.zeros(flat.shape, bool)
    measured[own[flat[own] == own_address]] = True

    # A tree's members share its routes, so its own prefix's branches are theirs too.
    # A prefix that loops gives no branches: its replies may be from past the first turn.
    trees = index.prefixes.tree[prefixes]
    lenders = np.where((trees == prefixes) | index.prefixes.loops(trees), NONE, trees)
    lent, lent_address, lent_hop = _sightings(index, vantages, lenders)
    sighted = np.concatenate([own[own_hop], lent[lent_hop]])
    responders = np.concatenate([own_address[own_hop], lent_address[lent_hop]])
    paths, columns = _doubted_silences(index.addresses.router, cells, sighted, responders)
    unmet = _unmet(index, vantages[paths], prefixes[paths], columns + 1)
    cells[paths[unmet], columns[unmet]] = UNKNOWN
    merging, merging_address = _merging(index.merges, flat)
    places = np.concatenate([own[own_hop], merging, lent[lent_hop]])
    addresses = np.concatenate([own_address[own_hop], merging_address, lent_address[lent_hop]])
    rows = first_rows(ix.pair_key(places, addresses))
    places, addresses, borrowed = places[rows], addresses[rows], rows >= own_hop.sum()
    loops = index.prefixes.loops(prefixes)
    extra = (flat[places] >= 0) & (flat[places] != addresses) & ~loops[places // WIDTH]
    needed = rows < own_hop.sum() + len(merging)
    extra &= needed | ~(borrowed & measured[places])  # it would make a measured hop inferred
    measured[places[extra & borrowed]] = False
    return Paths(cells, measured.reshape(cells.shape), places[extra], addresses[extra])


def _doubted_silences(
    router: Array, cells: Array, places: Array, addresses: Array
) -> tuple[Array, ...]:
    """The silent cells at or next to a hop where the vantage found only other routers."""
    flat, stray = cells.ravel(), np.zeros(cells.size + 2, bool)
    shown = flat[places]
    stray[places + 1] = (shown >= 0) | (shown == SILENT)
    stray[places[(shown >= 0) & (router[shown] == router[addresses])] + 1] = False
    doubted = (flat == SILENT) & (stray[:-2] | stray[1:-1] | stray[2:])
    return np.nonzero(doubted.reshape(cells.shape))


def _unmet(index: ix.Index, vantages: Array, prefixes: Array, hops: Array) -> Array:
    """Whether no probe to that hop went unanswered, toward the prefix or its tree's."""
    own, lent = (
        find(index.misses.key, ix.reply_key(toward, vantages, hops, Outcome.UNANSWERED))
        for toward in (prefixes, index.prefixes.tree[prefixes])
    )
    unmet: Array = (own == NONE) & (lent == NONE)
    return unmet


def _merging(merges: ix.Merges, flat: Array) -> tuple[Array, Array]:
    """The flat positions at which per-packet branches merge, and another address at each."""
    places = np.flatnonzero((flat[:-2] >= 0) & (flat[2:] >= 0) if len(merges.key) else []) + 2
    keys = ix.pair_key(flat[places - 2], flat[places])
    owners, rows = spans(search(merges.key, keys), search(merges.key, keys + 1))
    return places[owners], merges.other[rows]


def _sightings(index: ix.Index, vantages: Array, prefixes: Array) -> tuple[Array, Array, Array]:
    """Each reply's flat position and address, and whether it fixes the responder's distance.

    An Unreachable does not: it comes back for every hop limit from the responder's on.
    """
    replies = index.replies
    pairs, rows = replies_of(replies, vantages, prefixes)
    places = pairs * WIDTH + replies.hop(rows) - 1
    return places, replies.address[rows], replies.outcome(rows) == Outcome.TIME_EXCEEDED


def _fill_in(cells: Array, places: Array, addresses: Array) -> None:
    """Show what the pair itself measured where the walk knows nothing."""
    paths, columns = np.divmod(places, WIDTH)
    length = lengths(cells)[paths]
    beyond = (cells[paths, length - 1] == UNKNOWN) & (columns >= length - 1)
    owners, stretched = spans(length[beyond], columns[beyond] + 2)
    cells[paths[beyond][owners], stretched] = UNKNOWN
    unknown = cells[paths, columns] == UNKNOWN
    cells[paths[unknown], columns[unknown]] = addresses[unknown]


def hop_lists(map_: Map, paths: Paths) -> list[list[Hop]]:
    places = np.flatnonzero(paths.cells != END)
    cells = paths.cells.ravel()[places]
    evidence = np.select(
        [cells == SILENT, cells == UNKNOWN], [2, 3], paths.measured.ravel()[places]
    )
    addresses = np.empty(len(cells), object)
    addresses.fill(())
    addresses[cells >= 0] = map_.singles(cells[cells >= 0])
    branches, starts = map_.texts(paths.branches), run_starts(paths.branch_cells)
    bounds = pairwise([*starts.tolist(), len(branches)])
    for at, (start, stop) in zip(
        places.searchsorted(paths.branch_cells[starts]).tolist(), bounds, strict=True
    ):
        addresses[at] += tuple(branches[start:stop])
    hops = list(map(Hop, (places % WIDTH + 1).tolist(), addresses, _EVIDENCE[evidence]))
    ends = [0, *lengths(paths.cells).cumsum().tolist()]
    return [hops[start:stop] for start, stop in pairwise(ends)]


def routes(
    map_: Map, vantages: Array | Sequence[int], prefixes: Array | Sequence[int]
) -> Iterator[Route]:
    """The path of each (vantage id, prefix id), in order."""
    vantage_ids, prefix_ids = np.asarray(vantages, np.int64), np.asarray(prefixes, np.int64)
    for chunk in chunks(len(prefix_ids)):
        paths = infer(map_.index, vantage_ids[chunk], prefix_ids[chunk])
        names = [map_.vantages[vantage].name for vantage in vantage_ids[chunk].tolist()]
        yield from map(Route, names, map_.prefix_texts(prefix_ids[chunk]), hop_lists(map_, paths))
