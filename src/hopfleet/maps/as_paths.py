"""The ASes that paths pass. journal/router-ases.md has the reasons."""

import numpy as np
import pyarrow as pa

from hopfleet.maps.arrays import Array, first_rows, run_starts
from hopfleet.maps.index import pair_key
from hopfleet.maps.reader import Map


def as_paths(map_: Map, prefixes: Array, paths: Array, hops: Array, addresses: Array) -> pa.Array:
    """A list for the path to each prefix, which ends with its origin. The other three arrays have a
    row for each hop that answers, in order."""
    stored, origins = map_.index.owners.on_paths, map_.announcements.of_targets(prefixes)
    asns = np.zeros((len(addresses), 2), np.uint32)
    asns[:, 1] = stored[addresses] if len(stored) else map_.asns(addresses)
    # A lent address after a silence is all that shows of the silent router's AS.
    is_after_gap = np.diff(hops.astype(int), prepend=0) != 1
    is_after_gap &= hops > 1
    asns[is_after_gap, 0] = map_.asns(addresses[is_after_gap])
    asns[asns == origins[paths, None]] = 0
    keys = pair_key(paths[:, None], asns)[asns > 0]
    keys = keys[run_starts(keys)]
    keys = np.delete(keys, 1 + np.flatnonzero(keys[:-2] == keys[2:]))  # no route returns to an AS
    keys = np.append(keys, pair_key(np.arange(len(origins)), origins)[origins > 0])
    keys = keys[np.sort(first_rows(keys))]
    keys = keys[(keys >> 32).argsort(kind="stable")]
    offsets = (keys >> 32).searchsorted(np.arange(len(prefixes) + 1))
    return pa.ListArray.from_arrays(offsets, keys & 0xFFFFFFFF)
