"""Text and JSON put together column by column, for records too many to be objects."""

from collections.abc import Callable, Mapping
from typing import Any, TypeAlias

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from hopfleet.core.arrays import Array, to_numpy

Column: TypeAlias = Any  # from Arrow or numpy, or one string for every row


def numbered(*columns: Column) -> Array:
    """A number for each row, from 0 in order of appearance. Equal rows get the same."""
    numbers = np.zeros(len(columns[0]), np.int64)
    for column in columns:
        pairs = numbers << 32 | to_numpy(pc.dictionary_encode(column).indices)
        numbers = to_numpy(pc.dictionary_encode(pairs).indices).astype(np.int64)
    return numbers


def each(text: Callable[..., str], *columns: Column) -> pa.Array:
    """`text` of each row, called once for each distinct row."""
    numbers = numbered(*columns)
    examples = np.empty(numbers.max() + 1, np.int64)
    examples[numbers] = np.arange(len(numbers))
    values = (pc.take(column, examples).to_pylist() for column in columns)
    return pa.array(list(map(text, *values))).take(numbers)


def join(*pieces: Column) -> pa.Array:
    """Each row's pieces as one string, which is null if one of them is."""
    return pc.binary_join_element_wise(*(pc.cast(piece, pa.string()) for piece in pieces), "")


def where(chosen: Array, *pieces: Column) -> pa.Array:
    """The same, but empty in the other rows."""
    return join(pc.if_else(chosen, "", None), *pieces).fill_null("")


def quoted(addresses: pa.Array) -> pa.Array:
    return join('"', addresses, '"')


def spaced(lists: pa.Array) -> pa.Array:
    return pc.binary_join(lists.cast(pa.list_(pa.string())), " ")


def contents(*pieces: pa.Array) -> memoryview:
    """All rows, one after another."""
    column = join(*pieces)
    return memoryview(column.buffers()[2])[: pc.sum(pc.binary_length(column)).as_py()]


def opening(values: Mapping[str, object]) -> str:
    """An object that is left open."""
    return "{" + members(values)[1:]


def members(values: Mapping[str, object]) -> str:
    """Further members of an object that is open."""
    return "".join(
        f',"{name}":{msgspec.json.encode(value).decode()}' for name, value in values.items()
    )
