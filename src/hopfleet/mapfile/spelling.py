"""Addresses and prefixes as columns of text, for millions at a time.

`addresses.text` holds the GIL for each address, which would stall all the builder's threads.
"""

import re
from functools import cache

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from hopfleet.core.arrays import Array, octets, strings, texts

_MAYBE_DOTTED = 0b11111000  # the zero groups before an embedded IPv4 address
_COLON = ord(":")
_GROUP_BYTES = 5  # a colon and four digits


def address_column(values: Array) -> pa.Array:
    """The RFC 5952 forms. Each is spelled in full, and then loses the letters that it may."""
    groups = octets(values).view(">u2")
    zeros = np.packbits(groups == 0)
    letters = np.full((len(values), 8 * _GROUP_BYTES + 1), _COLON, np.uint8)
    letters[:, :-1] = _groups().take(groups, axis=0).reshape(-1, 8 * _GROUP_BYTES)
    kept = _layouts().take(zeros, axis=0) & (letters != 0)
    offsets = np.zeros(len(values) + 1, np.int32)
    kept.sum(axis=1, dtype=np.uint8).cumsum(dtype=np.int32, out=offsets[1:])
    column = pa.StringArray.from_buffers(len(values), *map(pa.py_buffer, (offsets, letters[kept])))
    if (odd := zeros >= _MAYBE_DOTTED).any():
        return pc.replace_with_mask(column, odd, pa.array(texts(values[odd])))
    return column


def prefix_column(keys: Array) -> pa.Array:
    rows = octets(keys)
    lengths = pa.array(rows[:, 16]).cast(pa.string())
    return pc.binary_join_element_wise(address_column(strings(rows[:, :16])), lengths, "/")


@cache
def _groups() -> Array:
    """For each value: a colon and four digits, with null bytes for leading zeros."""
    leading = np.arange(1 << 16)[:, None] >> np.array([12, 8, 4, 0])
    digits = np.frombuffer(b"0123456789abcdef", np.uint8)[leading & 0xF]
    digits[:, :3][leading[:, :3] == 0] = 0
    spelled: Array = np.insert(digits, 0, _COLON, axis=1)
    return spelled


@cache
def _layouts() -> Array:
    """For each pattern of zero groups: the letters that "::" leaves. The last is a colon."""
    layouts = np.ones((256, 8 * _GROUP_BYTES + 1), bool)
    layouts[:, [0, -1]] = False
    for zeros, kept in enumerate(layouts):
        if runs := list(re.finditer("11+", f"{zeros:08b}")):
            start, stop = max(runs, key=lambda run: len(run[0])).span()
            kept[start * _GROUP_BYTES : stop * _GROUP_BYTES] = False
            kept[[start * _GROUP_BYTES, stop * _GROUP_BYTES]] = True
    return layouts
