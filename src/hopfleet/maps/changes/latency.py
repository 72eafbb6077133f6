"""A pair's round trip in two maps, to the furthest router that answered its vantage in both."""

from typing import NamedTuple

import numpy as np

from hopfleet.core.arrays import NONE, Array, find, hashed, last_rows, run_starts
from hopfleet.mapfile import index as ix
from hopfleet.maps.changes.ways import Ways

LEAST_MS, LEAST_SHARE = 10.0, 0.2  # by which the slower exceeds the quicker
# On the same path a reply may just have been queued. So many must show it, or two that agree.
LEAST_REPLIES = 3


class Timing(NamedTuple):
    """By pair."""

    rtt_ms: Array  # a row for each map; NaN where the two cannot be compared
    has_changed: Array
    may_have_changed: Array  # they differ by too few replies to tell


def matters(before: Array, after: Array) -> Array:
    least = np.maximum(LEAST_MS, LEAST_SHARE * np.minimum(before, after))
    return np.asarray(abs(after - before) >= least)


def compare_times(was: Ways, now: Ways, is_rerouted: Array) -> Timing:
    (old_keys, *old), (new_keys, *new) = _times(was, is_rerouted), _times(now, is_rerouted)
    keys, ours, theirs = np.intersect1d(old_keys, new_keys, True, return_indices=True)
    times, scatter, counts, hops = (
        np.array([a[ours], b[theirs]]) for a, b in zip(old, new, strict=True)
    )
    pairs, order, rise = ix.high(keys), hops[0].argsort(kind="stable"), times[1] - times[0]
    furthest = order[last_rows(pairs[order])]
    # Some routers take their time over a reply, and a different one for each.
    noise, change = np.zeros((2, len(is_rerouted)))
    np.maximum.at(noise, pairs, scatter.max(axis=0) * ~is_rerouted[pairs])
    change[pairs[furthest]] = (rise * (matters(*times) & (abs(rise) >= noise[pairs])))[furthest]
    margin = np.minimum(LEAST_MS, abs(change) / 2)
    agrees = abs(rise - change[pairs]) < margin[pairs]
    slow = np.bincount(pairs, np.where(rise > 0, counts[1], counts[0]) * agrees, len(change))
    slow = slow + (abs(_to_target(now) - _to_target(was) - change) < margin)
    is_shown = is_rerouted | (slow >= LEAST_REPLIES) | ((slow > 1) & (noise < LEAST_MS))
    rtt_ms = np.full((2, len(is_rerouted)), np.nan)
    rtt_ms[:, pairs[furthest]] = times[:, furthest]
    return Timing(rtt_ms, (change != 0) & is_shown, (change != 0) & ~is_shown)


def _to_target(ways: Ways) -> Array:
    """By pair: the round trip to a watched target that answered, or NaN."""
    keys, known = ways.side.index.watched_ends.key, ways.side.index.target_times.ms
    rows = find(keys[: len(known)], ix.pair_key(ways.prefixes, ways.vantages))
    times = np.append(known, 0.0)[rows]
    return np.where(times > 0, times, np.nan)


def _times(ways: Ways, is_rerouted: Array) -> tuple[Array, ...]:
    """The sorted keys (pair, what was timed), each with its quickest time, their range, their
    count and a hop. Branches differ in delay, so on the same path each flow is timed apart."""
    side, replies = ways.side, ways.side.index.replies
    is_timed = ~side.index.prefixes.loops(ways.prefixes)[ways.replies[0]]  # or from any turn
    pairs, rows = (column[is_timed] for column in ways.replies)
    senders = replies.address[rows]
    is_last = find(np.sort(ways.keys[ways.is_last]), ix.pair_key(pairs, side.shared[senders]))
    flows = replies.flow[rows] * ~is_rerouted[pairs] if len(replies.flow) else np.zeros_like(rows)
    timed = hashed(np.where(is_last == NONE, side.router[senders], NONE), flows) >> 32
    keys = ix.pair_key(pairs, timed.astype(np.int64))
    order = np.lexsort((replies.rtt_ms[rows], keys))
    starts = run_starts(keys[order])
    quickest, counts = rows[order[starts]], np.diff(starts, append=len(order))
    least, most = replies.rtt_ms[quickest], replies.rtt_ms[rows[order[starts + counts - 1]]]
    return keys[order[starts]], least, most - least, counts, replies.hop(quickest)
