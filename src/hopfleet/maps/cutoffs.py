"""Paths that end short of their prefix's last hop, at a router that refuses them."""

import numpy as np

from hopfleet.core.arrays import NONE, Array, distinct, find
from hopfleet.mapfile import index as ix
from hopfleet.mapfile.arcs import rows_under
from hopfleet.maps.bases import basis_words
from hopfleet.maps.inference.walk import lengths, walk


def cutoff_rows(index: ix.Index, vantages: Array, prefixes: Array) -> Array:
    """Each pair's row of `Cutoffs`, or NONE."""
    rows = np.full(len(prefixes), NONE)
    if len(index.cutoffs.key) and len(some := distinct(rows_under(index.cutoffs.key, prefixes)[0])):
        cells = walk(index, vantages[some], prefixes[some])
        last = cells[np.arange(len(some)), lengths(cells) - 1]
        rows[some] = find(index.cutoffs.key, ix.pair_key(prefixes[some], last))
    return rows


def pair_bases(index: ix.Index, vantages: Array, prefixes: Array) -> list[str | None]:
    """A prefix's basis says nothing of a path that never gets to its last hop."""
    words = basis_words(index.bases.basis, prefixes)
    for pair in np.flatnonzero(cutoff_rows(index, vantages, prefixes) != NONE).tolist():
        words[pair] = None
    return words
