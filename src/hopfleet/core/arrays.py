"""Sorted-array idioms that the builder and the readers share."""

from collections import deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import Executor, Future, ThreadPoolExecutor
from functools import partial
from typing import Any, TypeAlias, TypeVar

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from hopfleet.core import addresses

Array: TypeAlias = NDArray[Any]

NONE = -1  # in any column of ids or row numbers
GOLDEN = np.uint64(0x9E3779B97F4A7C15)  # Knuth's multiplicative hash
_FEW, _MANY = 1_000, 1 << 21
_PIECE = 1 << 18  # rows that one thread sorts, within its cache
_SIEVE_BITS = 26
_DRAWN = 64  # keys for each such piece, to cut them into even ranges

T = TypeVar("T")


def in_threads(
    work: Callable[..., T], *arguments: Iterable[Any], threads: int | None = None
) -> Iterator[T]:
    """`map`, on all cores. It runs only a little ahead of its reader, so results do not pile up.
    With `threads`, no more than so many wait or run."""
    ahead = min(2 * pa.cpu_count(), threads or 2 * pa.cpu_count())
    with ThreadPoolExecutor(min(pa.cpu_count(), ahead)) as pool:
        begun = deque[Future[T]]()
        for each in zip(*arguments, strict=True):
            begun.append(pool.submit(work, *each))
            if len(begun) > ahead:
                yield begun.popleft().result()
        while begun:
            yield begun.popleft().result()


def in_pieces(work: Callable[..., Array], *columns: Array) -> Array:
    """The joined results for slices of the columns, so that no step holds much at once. Several
    results are the rows of a matrix."""
    starts = range(0, len(columns[0]) or 1, _PIECE)
    pieces = ([column[start : start + _PIECE] for start in starts] for column in columns)
    return np.concatenate(list(in_threads(work, *pieces)), axis=-1)


def in_order(keys: Array) -> Array:
    """argsort. Many keys are dealt into ranges, which threads sort."""
    if len(keys) <= _MANY:
        return keys.argsort()
    cuts = np.sort(keys[:: _PIECE // _DRAWN])[_DRAWN::_DRAWN]

    def deal(start: int) -> list[Array]:
        piece = keys[start : start + _PIECE]
        order = piece.argsort()
        return np.split(order + start, piece[order].searchsorted(cuts))

    def sort(*dealt: Array) -> Array:
        rows: Array = np.concatenate(dealt)
        return rows.take(keys[rows].argsort())

    dealt = in_threads(deal, range(0, len(keys), _PIECE))
    return np.concatenate(list(in_threads(sort, *dealt)))


def search(keys: Array, wanted: Array, sorter: Array | None = None) -> Array:
    """searchsorted. Many values are looked up in order, which spares most cache misses."""
    if len(wanted) < _FEW:
        return keys.searchsorted(wanted, sorter=sorter)
    if len(wanted) > _MANY:
        return in_pieces(partial(search, keys, sorter=sorter), wanted)
    places = np.empty(len(wanted), np.intp)
    order = wanted.argsort()
    places[order] = keys.searchsorted(wanted[order], sorter=sorter)
    return places


def find(keys: Array, wanted: Array) -> Array:
    """The row of each wanted value in sorted `keys`, or NONE."""
    if not len(keys):
        return np.full(wanted.shape, NONE)
    if wanted.ndim == 1 and len(wanted) > _MANY:
        return in_pieces(partial(find, keys), wanted)
    rows = np.minimum(search(keys, wanted), len(keys) - 1)
    return np.where(keys[rows] == wanted, rows, NONE)


def among(values: Array, others: Array) -> Array:
    """np.isin for whole numbers. That one hashes all of `others`, slowly and with the GIL held."""
    bits = min(max(16 * len(others), 2).bit_length(), _SIEVE_BITS)
    sieve, shift = np.zeros(1 << bits, bool), np.uint64(64 - bits)
    sieve[(others.astype(np.uint64) * GOLDEN >> shift).view(np.int64)] = True
    found: Array = sieve.take((values.astype(np.uint64) * GOLDEN >> shift).view(np.int64))
    rows = np.flatnonzero(found)
    found[rows] = find(np.sort(others), values[rows]) != NONE
    return found


def spans(starts: Array, stops: Array) -> tuple[Array, Array]:
    """Every position in the ranges [start, stop), after the number of the range that it is in."""
    sizes = stops - starts
    owners = np.arange(len(sizes)).repeat(sizes)
    return owners, np.arange(len(owners)) + (starts - sizes.cumsum() + sizes)[owners]


def run_starts(values: Array) -> Array:
    """The positions at which a sorted array takes a new value."""
    changes = np.ones(len(values), bool)
    changes[1:] = values[1:] != values[:-1]
    return np.flatnonzero(changes)


def distinct(values: Array) -> Array:
    """np.unique by sorting, which for integers is several times faster than its hashing."""
    ordered = np.sort(values)
    return ordered[run_starts(ordered)]


def joined(parts: Sequence[Array], pool: Executor) -> Array:
    """np.concatenate in threads. Most of its time goes on the first touch of fresh memory."""
    ends = np.cumsum([len(part) for part in parts])
    whole = np.empty(ends[-1], np.result_type(*{part.dtype for part in parts}))
    list(pool.map(np.copyto, np.split(whole, ends[:-1]), parts))
    return whole


def first_rows(keys: Array) -> Array:
    """The first row of each key, in order of key."""
    order = in_order(keys)
    return np.minimum.reduceat(order, run_starts(keys[order]))


def last_rows(keys: Array) -> Array:
    return len(keys) - 1 - first_rows(keys[::-1])


def inverse(ids: Array, count: int) -> Array:
    """For each of `count` ids, its position in `ids` or NONE."""
    positions = np.full(count, NONE)
    positions[ids[ids != NONE]] = np.flatnonzero(ids != NONE)
    return positions


def neighbours(keys: Array) -> tuple[Array, Array, Array]:
    """Of sorted pair keys, those in a row with equal high halves: that half, and the two low."""
    high, low = keys >> 32, keys & 0xFFFFFFFF
    rows = np.flatnonzero(high[1:] == high[:-1])
    return high[rows], low[rows], low[rows + 1]


def pairs_in_runs(values: Array, most_apart: int = 1 << 32) -> tuple[Array, Array]:
    """Every two positions at which a sorted array has the same value, the lower first."""
    after = np.arange(len(values)) + 1
    return spans(after, np.minimum(values.searchsorted(values, "right"), after + most_apart))


def hashed(*columns: Array) -> Array:
    """One number for each row, which rows that differ hardly ever share."""
    mixed = np.zeros(len(columns[0]), np.uint64)
    for column in columns:
        mixed ^= mixed >> np.uint64(32) ^ column.astype(np.uint64)
        mixed *= GOLDEN
    return mixed


def components(count: int, a: Array, b: Array) -> Array:
    """For each of `count` nodes, the lowest node that the edges (a, b) connect it to."""
    roots = np.arange(count, dtype=np.int32)
    while (roots[a] != roots[b]).any():
        left, right = roots[a], roots[b]
        np.minimum.at(roots, np.maximum(left, right), np.minimum(left, right))
        while (roots[roots] != roots).any():
            roots = roots[roots]
    return roots


def to_numpy(column: pa.Array | pa.ChunkedArray) -> Array:
    """A column without nulls. Fixed-size binary becomes bytes that sort in network order."""
    if isinstance(column, pa.ChunkedArray):
        column = column.chunk(0) if column.num_chunks == 1 else column.combine_chunks()
    if not pa.types.is_fixed_size_binary(column.type):
        return np.asarray(column)
    width = column.type.byte_width
    return np.frombuffer(column.buffers()[1], f"S{width}", len(column), column.offset * width)


def to_arrow(values: Array) -> pa.Array:
    if values.dtype.kind != "S":
        return pa.array(values)
    data = pa.py_buffer(np.ascontiguousarray(values).view(np.uint8))
    return pa.Array.from_buffers(pa.binary(values.itemsize), len(values), [None, data])


def gather(values: pa.Array, ids: Array) -> pa.Array:
    """The values at `ids`, and null for NONE."""
    return values.take(pa.array(ids, mask=ids == NONE))


def octets(values: Array) -> Array:
    """Byte strings as the rows of a matrix."""
    return np.ascontiguousarray(values).view(np.uint8).reshape(-1, values.itemsize)


def strings(rows: Array) -> Array:
    """The reverse of `octets`."""
    return np.ascontiguousarray(rows).view(f"S{rows.shape[1]}").ravel()


def packed(values: Array) -> list[addresses.Address]:
    """Addresses as bytes. Taken one by one, numpy would strip their trailing zeros."""
    listed: list[bytes] = values.view("V16").tolist()
    return listed


def texts(values: Array) -> list[str]:
    return list(map(addresses.text, packed(values)))
