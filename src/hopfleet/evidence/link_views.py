"""What each vantage measured of each link's delay. See journal/maps/link-delays.md."""

from itertools import pairwise

import numpy as np

from hopfleet.core.arrays import NONE, Array, find, in_threads, run_starts
from hopfleet.evidence.hops import flow_steps
from hopfleet.evidence.sightings import link_key
from hopfleet.mapfile import index as ix

ASYMMETRY = 0.04  # the usual error of a delay, as a share of the round trip to the link
JITTER_MS = 2.0  # and that of one flow's

_REPLIES_PER_TASK = 1 << 18
_TICKS_PER_MS, _ZERO = 100, 1 << 20  # a time is packed beside its key, for one plain sort


def find_views(index: ix.Index) -> tuple[ix.LinkViews, Array]:
    """And how far off each may be. Links from one router to one address share the first's rows."""
    replies, router = index.replies, index.addresses.router
    wires, firsts, _ = wires_of(index)

    def samples(bounds: tuple[int, int]) -> tuple[Array, Array, Array]:
        near, far, gap, near_ms, far_ms = flow_steps(replies, np.arange(*bounds))
        found = find(wires, link_key(router[replies.address[near]], replies.address[far], gap))
        keys, kept = found << 16 | replies.vantage(near), found != NONE
        return keys[kept], near_ms[kept], (far_ms - near_ms)[kept] / 2

    cuts = replies.key.searchsorted(replies.key[_REPLIES_PER_TASK::_REPLIES_PER_TASK] >> 16 << 16)
    parts = in_threads(samples, pairwise([0, *cuts, len(replies.flow)]))
    keys, distances, delays = map(np.concatenate, zip(*parts, strict=True))
    views, delays, flows, ranges = _medians(keys, delays)
    errors = np.hypot(ASYMMETRY * _medians(keys, distances)[1], JITTER_MS / np.sqrt(flows))
    times = (each.astype(np.float32) for each in (delays, np.where(flows > 1, ranges, np.nan)))
    return ix.LinkViews(ix.pair_key(firsts[views >> 16], views & 0xFFFF), *times), errors


def wires_of(index: ix.Index) -> tuple[Array, Array, Array]:
    """The sorted keys (router, far, gap), the first link of each, and each link's among them."""
    links = index.links
    keys = link_key(index.addresses.router[links.near], links.far[:], links.gap[:])
    return np.unique(keys, return_index=True, return_inverse=True)


def _medians(keys: Array, values: Array) -> tuple[Array, Array, Array, Array]:
    """The keys in order, each with the median, the count and the range of its values."""
    ticks = (values * _TICKS_PER_MS).round().astype(np.int64).clip(-_ZERO, _ZERO - 1) + _ZERO
    keys, ticks = np.divmod(np.sort(keys * 2 * _ZERO + ticks), 2 * _ZERO)
    starts = run_starts(keys)
    counts = np.diff(starts, append=len(keys))
    middle = (ticks[starts + counts // 2] + ticks[starts + (counts - 1) // 2]) / 2
    ranges = (ticks[starts + counts - 1] - ticks[starts]) / _TICKS_PER_MS
    return keys[starts], (middle - _ZERO) / _TICKS_PER_MS, counts, ranges
