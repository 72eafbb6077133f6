"""Paths as users get them: each hop with its evidence and its certain branches."""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from itertools import pairwise
from typing import get_args

import numpy as np

from hopfleet.core.arrays import NONE, Array, run_starts, search, spans
from hopfleet.core.probes import MAX_HOP_LIMIT
from hopfleet.mapfile import index as ix
from hopfleet.maps.answers import Hop, Route, Scope, Support
from hopfleet.maps.cutoffs import pair_bases
from hopfleet.maps.inference.engine import Pairs, engine_of, numbers
from hopfleet.maps.inference.walk import (
    END,
    SILENT,
    UNKNOWN,
    WIDTH,
    as_cells,
    chunks,
    lengths,
)
from hopfleet.maps.reader import Map

EVIDENCE = np.array(["inferred", "measured", "silent", "unknown"], object)  # in the engine's order
_SCOPES = get_args(Scope)


@dataclass(frozen=True)
class Paths:
    cells: Array  # as from `walk`
    measured: Array  # by cell: the vantage got all its addresses, or its silence, toward the prefix
    branch_cells: Array  # flat positions in `cells`, in order
    branches: Array  # a further address at each
    doubted: Array  # flat positions of the unknown cells that a link has as silent
    placed: Array  # and of the silent ones whose distance the pair's own results show
    support: Array  # by hop: the key (scope, flows), or NONE


def replies_of(replies: ix.Replies, vantages: Array, prefixes: Array) -> tuple[Array, Array]:
    """The rows that each pair got, after the number of the pair. Probes that follow a loop may have
    gone further than a path can, and are left out."""
    start = ix.reply_key(prefixes, vantages, 0, 0)
    stop = ix.reply_key(prefixes, vantages, MAX_HOP_LIMIT + 1, 0)
    return spans(search(replies.key, start), search(replies.key, stop))


def infer(
    index: ix.Index,
    vantages: Array,
    prefixes: Array,
    with_own_results: bool = True,
    *,
    published: bool = False,
) -> Paths:
    """A watched pair is published with only what it measured. Questions still reckon with its
    tree's other branches."""
    pairs = Pairs(vantages, prefixes, with_own_results)
    matrix, *others = engine_of(index).paths(pairs, published)
    cells, (places, branches, *rest) = as_cells(matrix), map(numbers, others)
    measured = np.zeros(cells.shape, bool)
    measured.ravel()[places] = True
    return Paths(cells, measured, ix.high(branches), ix.low(branches), *rest)


def hop_lists(map_: Map, paths: Paths) -> list[list[Hop]]:
    places = np.flatnonzero(paths.cells != END)
    cells = paths.cells.ravel()[places]
    measured = paths.measured.ravel()[places]
    evidence = np.select([cells == SILENT, cells == UNKNOWN], [2, 3], measured)
    met = (measured & (cells == SILENT)).tolist()
    addresses = np.empty(len(cells), object)
    addresses.fill(())
    addresses[cells >= 0] = map_.singles(cells[cells >= 0])
    branches, starts = map_.texts(paths.branches), run_starts(paths.branch_cells)
    bounds = pairwise([*starts.tolist(), len(branches)])
    for at, (start, stop) in zip(
        places.searchsorted(paths.branch_cells[starts]).tolist(), bounds, strict=True
    ):
        addresses[at] += tuple(branches[start:stop])
    placed = (np.isin(places, paths.placed) & ~measured).tolist()
    kinds, kind = np.unique(paths.support, return_inverse=True)
    made = [
        None if k == NONE else Support(_SCOPES[k >> 32], k & 0xFFFFFFFF) for k in kinds.tolist()
    ]
    columns = addresses, EVIDENCE[evidence], met, placed, np.array(made, object)[kind]
    hops = list(map(Hop, (places % WIDTH + 1).tolist(), *columns))
    ends = [0, *lengths(paths.cells).cumsum().tolist()]
    return [hops[start:stop] for start, stop in pairwise(ends)]


def routes(
    map_: Map, vantages: Array | Sequence[int], prefixes: Array | Sequence[int]
) -> Iterator[Route]:
    """The path of each (vantage id, prefix id), in order."""
    vantage_ids, prefix_ids = np.asarray(vantages, np.int64), np.asarray(prefixes, np.int64)
    for chunk in chunks(len(prefix_ids)):
        paths = infer(map_.index, vantage_ids[chunk], prefix_ids[chunk], published=True)
        names = [map_.vantages[vantage].name for vantage in vantage_ids[chunk].tolist()]
        texts = map_.prefix_texts(prefix_ids[chunk])
        bases = pair_bases(map_.index, vantage_ids[chunk], prefix_ids[chunk])
        yield from map(Route, names, texts, hop_lists(map_, paths), bases)
