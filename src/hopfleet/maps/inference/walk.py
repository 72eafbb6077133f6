"""Reference paths: for each pair, one flow's path.

Paths are the rows of a matrix. Column 0 is hop 1, and a cell is an address id or a marker.
"""

from collections.abc import Iterator

import numpy as np

from hopfleet.core.arrays import NONE, Array, find
from hopfleet.mapfile import index as ix
from hopfleet.maps.inference import _engine
from hopfleet.maps.inference.engine import Pairs, engine_of, numbers

END, SILENT, UNKNOWN = _engine.END, _engine.SILENT, _engine.UNKNOWN
WIDTH = _engine.WIDTH  # leaves room to say that a path goes on
PAIRS_PER_CHUNK = 5_000  # the most to walk at once: more would leave the CPU's cache


def walk(index: ix.Index, vantages: Array, prefixes: Array) -> Array:
    """A path whose end is not known ends with UNKNOWN."""
    return spines(index, vantages, prefixes)[0]


def spines(
    index: ix.Index, vantages: Array, prefixes: Array, *, with_stand_ins: bool = False
) -> tuple[Array, Array]:
    """The same, and whether each is the pair's own trace, which leaves its tree."""
    cells, traced = engine_of(index).spines(Pairs(vantages, prefixes), with_stand_ins)
    return as_cells(cells), np.bincount(numbers(traced), minlength=len(prefixes)) > 0


def as_cells(output: bytearray) -> Array:
    return np.frombuffer(output, np.int32).reshape(-1, WIDTH)


def chunks(pairs: int) -> Iterator[slice]:
    return (slice(start, start + PAIRS_PER_CHUNK) for start in range(0, pairs, PAIRS_PER_CHUNK))


def lengths(cells: Array) -> Array:
    counts: Array = (cells != END).sum(axis=1)
    return counts


def is_complete(cells: Array) -> Array:
    complete: Array = (cells != UNKNOWN).all(axis=1)
    return complete


def answering(cells: Array) -> tuple[Array, Array, Array]:
    """The path, column and address of each cell that has one, in order."""
    paths, columns = np.nonzero(cells >= 0)
    return paths, columns, cells[paths, columns]


def answering_before(cells: Array) -> Array:
    """For each cell, the last one before it that is not SILENT, or END at the start."""
    before = np.full_like(cells, END)
    for column in range(1, lengths(cells).max(initial=0)):
        last = cells[:, column - 1]
        before[:, column] = np.where(last == SILENT, before[:, column - 1], last)
    return before


def unmask(index: ix.Index, addresses: Array, prefixes: Array) -> Array:
    """What a router answers from, toward each prefix, in the place of its stand-in."""
    shown = index.stand_ins.show(addresses)
    targets = index.prefixes.address[prefixes[shown == NONE]]
    shown[shown == NONE] = find(index.addresses.address, targets)
    return shown


def leading_to(marked: Array, following: Array) -> Array:
    """Mark every row that leads to a marked one. A last, unmarked row stands for NONE."""
    marked = np.append(marked, False)
    while (fresh := marked[following] & ~marked[:-1]).any():
        marked[:-1] |= fresh
    return marked
