"""The addresses that paths list, and the links that fit between them."""

import numpy as np

from hopfleet.core.arrays import Array, search, spans
from hopfleet.mapfile import index as ix
from hopfleet.maps.inference.walk import WIDTH
from hopfleet.maps.paths import Paths


def listed(paths: Paths) -> tuple[Array, Array]:
    """The flat position of every address on every branch, in order, and that address."""
    flat = paths.cells.ravel()
    places = np.flatnonzero(flat >= 0)
    branches = ix.pair_key(paths.branch_cells, paths.branches)
    keys = np.sort(np.append(ix.pair_key(places, flat[places]), branches))
    return ix.high(keys), ix.low(keys)


def steps(paths: Paths, gaps: Array, chosen: Array) -> tuple[Array, Array, Array]:
    """(path, near, far) for each `chosen` address and all that a path lists a gap before it.

    The last hop before it to list any counts too, however far back it is.
    """
    places, addresses = listed(paths)
    ends = np.flatnonzero(chosen[addresses])
    last = places[search(places, places[ends]) - 1]
    earlier = np.concatenate([last, *(places[ends] - 1 - gap for gap in gaps.tolist())])
    ends = np.tile(ends, 1 + len(gaps))
    fits = (earlier < places[ends]) & (earlier // WIDTH == places[ends] // WIDTH)
    owners, near = spans(search(places, earlier[fits]), search(places, earlier[fits] + 1))
    far = ends[fits][owners]
    return places[far] // WIDTH, addresses[near], addresses[far]
