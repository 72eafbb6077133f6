"""Round trips that are the time of forwarding. A refusal may have waited for a host instead."""

import numpy as np

from hopfleet.core.arrays import NONE, Array, find, in_threads, run_starts
from hopfleet.core.probes import ADDRESS_UNREACHABLE, Outcome
from hopfleet.mapfile import index as ix
from hopfleet.maps.endings import LATE_MS


def find_times(replies: ix.Replies, refusals: ix.Refusals, overshoots: Array) -> ix.Times:
    """Only the replies with a key among `overshoots` may be of probes that could go on."""
    searchers = refusals.address[refusals.code[:] == ADDRESS_UNREACHABLE]

    def among(rows: slice) -> tuple[Array, Array]:
        some = replies.take(rows)
        outcomes = some.key & 0xFF
        may_have_waited = np.isin(some.address, searchers) & (find(overshoots, some.key) != NONE)
        may_have_waited |= some.rtt_ms > LATE_MS
        is_left_out = (outcomes == Outcome.UNREACHABLE) & may_have_waited
        some = some.take(~is_left_out & (outcomes != Outcome.LATE))
        return _least(ix.pair_key(some.address, ix.vantage_of(some.key)), some.rtt_ms)

    parts = zip(*in_threads(among, replies.ranges()), strict=True)
    return ix.Times(*_least(*map(np.concatenate, parts)))


def quickest(index: ix.Index, vantage: int, cells: Array) -> list[float | None]:
    """From a vantage to each of a path's cells, toward any prefix."""
    times = index.times
    if not len(times.key):  # an earlier release's map
        replies = ix.Replies(*map(np.asarray, vars(index.replies).values()))
        own = replies.take(replies.sent_by(cells[cells >= 0]))
        times = find_times(own, index.refusals, np.sort(own.key))
    rows = find(times.key, ix.pair_key(cells, np.array(vantage))).tolist()
    return [None if row == NONE else round(float(times.ms[row]), 3) for row in rows]


def _least(keys: Array, times: Array) -> tuple[Array, Array]:
    order = keys.argsort()
    starts = run_starts(keys[order])
    return keys[order[starts]], np.minimum.reduceat(times[order], starts)
