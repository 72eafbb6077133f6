"""Longest-prefix match, for many prefixes at once.

A prefix's key is 17 bytes: its network's 16, then its length. Keys sort in address order.
"""

from collections.abc import Iterable
from functools import cached_property
from typing import Any, TypeAlias

import numpy as np
from numpy.typing import NDArray

from hopfleet.core.job import Prefix

Keys: TypeAlias = NDArray[np.bytes_]
Rows: TypeAlias = NDArray[np.intp]

KEY = "S17"
NO_ROW = -1

# Row n is the mask of a /n.
MASKS = np.packbits(np.arange(128) < np.arange(129)[:, None], axis=1)

_MATCHES_PER_CHUNK = 10_000  # each is tried at every prefix length at once


def prefix_keys(network: NDArray[np.uint8], length: NDArray[np.uint8] | int) -> Keys:
    """Of the rows of an (n, 16) array."""
    octets = np.empty((len(network), 17), np.uint8)
    octets[:, :16], octets[:, 16] = network, length
    return octets.view(KEY).ravel()


def keys_of(prefixes: Iterable[Prefix]) -> Keys:
    return np.array([prefix.network + prefix.length.to_bytes() for prefix in prefixes], KEY)


def _octets(keys: Keys) -> NDArray[np.uint8]:
    return np.ascontiguousarray(keys).view(np.uint8).reshape(-1, 17)


class PrefixTable:
    """Distinct keys, which are in order or are sorted by `order`. Answers are their rows."""

    def __init__(self, keys: Keys, order: NDArray[Any] | None = None) -> None:
        self._keys, self._order = keys, order

    def exact(self, wanted: Keys) -> Rows:
        """The row of each prefix, or NO_ROW."""
        if not len(self._keys):
            return np.full(len(wanted), NO_ROW)
        rows, in_order = np.empty(len(wanted), np.intp), wanted.argsort()  # spares cache misses
        rows[in_order] = self._keys.searchsorted(wanted[in_order], sorter=self._order)
        rows = np.minimum(rows, len(self._keys) - 1)
        if self._order is not None:
            rows = self._order[rows]
        return np.where(self._keys[rows] == wanted, rows, NO_ROW)

    def longest(self, wanted: Keys) -> Rows:
        """The row of the longest prefix that covers each, or NO_ROW."""
        rows = self.exact(wanted)
        missed = np.flatnonzero(rows == NO_ROW)
        for start in range(0, len(missed), _MATCHES_PER_CHUNK):
            chunk = missed[start : start + _MATCHES_PER_CHUNK]
            rows[chunk] = self._try_each_length(_octets(wanted[chunk]))
        return rows

    def are_shorter(self, rows: Rows, length: int) -> NDArray[np.bool_]:
        """Than that, and than some other prefix of the table."""
        return np.asarray(_octets(self._keys[rows])[:, 16] < min(length, self._lengths[0]))

    def within(self, prefix: Prefix) -> Rows:
        """The rows of the prefix itself and of all that are more specific."""
        last = int.from_bytes(prefix.network) | (1 << 128 - prefix.length) - 1
        bounds = keys_of([prefix, Prefix(last.to_bytes(16), 129)])
        rows = np.arange(*self._keys.searchsorted(bounds, sorter=self._order))
        return rows if self._order is None else self._order[rows]

    def _try_each_length(self, wanted: NDArray[np.uint8]) -> Rows:
        lengths = self._lengths
        candidates = np.empty((len(wanted), len(lengths), 17), np.uint8)
        candidates[..., :16] = wanted[:, None, :16] & MASKS[lengths]
        candidates[..., 16] = lengths
        rows = self.exact(candidates.view(KEY).ravel()).reshape(len(wanted), len(lengths))
        rows[lengths > wanted[:, 16:]] = NO_ROW
        return np.take_along_axis(rows, (rows != NO_ROW).argmax(axis=1, keepdims=True), 1).ravel()

    @cached_property
    def _lengths(self) -> Rows:
        """The table's prefix lengths, longest first, and 0 so that there is one."""
        used = np.zeros(129, bool)
        used[0] = used[_octets(self._keys)[:, 16]] = True
        return np.flatnonzero(used)[::-1]
