"""The ASes that paths pass. journal/maps/router-ases.md has the reasons."""

import numpy as np
import pyarrow as pa

from hopfleet.core.arrays import NONE, Array, find, first_rows, run_starts
from hopfleet.mapfile.index import high, low, pair_key
from hopfleet.maps.reader import Map


def as_paths(map_: Map, prefixes: Array, paths: Array, hops: Array, addresses: Array) -> pa.Array:
    """A list for the path to each prefix, which ends with its origin unless a router in mid-path
    refuses it. The other three arrays have a row for each hop that answers, in order."""
    stored, origins = map_.index.owners.on_paths, map_.announcements.of_targets(prefixes)
    if len(cutoffs := map_.index.cutoffs.key):
        last = np.flatnonzero(np.diff(paths, append=len(prefixes)))
        is_cut = find(cutoffs, pair_key(prefixes[paths[last]], addresses[last])) != NONE
        origins = origins * ~np.isin(np.arange(len(origins)), paths[last[is_cut]])
    asns = np.zeros((len(addresses), 2), np.uint32)
    asns[:, 1] = stored[addresses] if len(stored) else map_.asns(addresses)
    # A lent address after a silence is all that shows of the silent router's AS.
    is_after_gap = np.diff(hops.astype(int), prepend=0) != 1
    is_after_gap &= hops > 1
    is_after_gap &= find(map_.index.exchanges.address, addresses) == NONE
    asns[is_after_gap, 0] = map_.asns(addresses[is_after_gap])
    asns[asns == origins[paths, None]] = 0
    keys = pair_key(paths[:, None], asns)[asns > 0]
    listed = pair_key(paths, asns[:, 1])[map_.index.addresses.inventory[addresses] != NONE]
    keys = np.append(keys, pair_key(np.arange(len(origins)), origins)[origins > 0])
    keys = _without_third_parties(map_, keys[high(keys).argsort(kind="stable")], listed)
    keys = keys[np.sort(first_rows(keys))]
    offsets = high(keys).searchsorted(np.arange(len(prefixes) + 1))
    return pa.ListArray.from_arrays(offsets, low(keys))


def _without_third_parties(map_: Map, keys: Array, listed: Array) -> Array:
    """Each run of the keys (path, AS) once. No route returns to an AS, and hardly any passes a
    single router of a third between two that are neighbours, unless that router is `listed`."""
    starts = run_starts(keys)
    keys, hops = keys[starts], np.diff(starts, append=len(keys))
    before, after = keys[:-2], keys[2:]
    is_third = (hops[1:-1] == 1) & (high(before) == high(after))
    if is_third.any():
        is_third &= ~np.isin(keys[1:-1], listed)
        is_third &= find(map_.as_neighbours, pair_key(low(before), low(after))) != NONE
    return np.delete(keys, 1 + np.flatnonzero(is_third | (before == after)))
