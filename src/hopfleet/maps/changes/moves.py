"""Prefixes whose last router is another one. Each round measured its own."""

import numpy as np

from hopfleet.core.arrays import NONE, Array, distinct
from hopfleet.mapfile import index as ix
from hopfleet.mapfile.labels import is_traced
from hopfleet.maps.changes.alignment import Alignment, Side
from hopfleet.maps.changes.ways import ways_of
from hopfleet.maps.inference.walk import chunks


def have_moved(both: Alignment, old_ids: Array, new_ids: Array) -> Array:
    """For each prefix, given by its id in either map."""
    old, new = both.old, both.new
    moved = _names_router(old, old_ids) & _names_router(new, new_ids)
    moved[moved] = _last_routers(old, old_ids[moved]) != _last_routers(new, new_ids[moved])
    for side, ids, others in (old, old_ids, new_ids), (new, new_ids, old_ids):
        rows = np.flatnonzero(moved)
        for chunk in chunks(len(rows)):
            moved[rows[chunk]] = ~_ends_there(both, side, ids[rows[chunk]], others[rows[chunk]])
    return np.asarray(moved)


def _ends_there(both: Alignment, side: Side, ids: Array, others: Array) -> Array:
    """Whether the other map's path ends at this one's last hop too, or at a branch beside it.

    Two vantages may meet one router on different interfaces, so the path is the same vantage's.
    """
    there = side.other
    vantages = side.other_vantages(side.index.prefixes.vantage[ids])
    vantages = np.where(vantages == NONE, there.index.prefixes.vantage[others], vantages)
    ways = ways_of(there, vantages, others)
    measured = ix.pair_key(np.arange(len(ids)), _last_routers(there, others))
    ends = ix.pair_key(ways.pair, there.router[ways.address])[ways.is_last]
    ends = distinct(np.append(ends, measured))
    lasts = enumerate(_last_routers(side, ids).tolist())
    found = [any(both.alike(last, end) for end in ix.partners(ends, n)) for n, last in lasts]
    return np.array(found, bool)


def _last_routers(side: Side, prefixes: Array) -> Array:
    return np.asarray(side.router[side.index.prefixes.last_hop[prefixes]])


def _names_router(side: Side, prefixes: Array) -> Array:
    """Some routers answer from the probe's target, and refuse from an address of their own."""
    table = side.index.prefixes
    last_hops = table.last_hop[prefixes]
    named: Array = (last_hops != NONE) & is_traced(table.ending[prefixes])
    named[named] = side.index.addresses.address[last_hops[named]] != table.address[prefixes[named]]
    return named
