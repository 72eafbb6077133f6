"""Paths that end in another way, such as by a refusal where the target used to answer."""

from typing import TypeAlias

import numpy as np

from hopfleet.core.arrays import NONE, Array, find, search
from hopfleet.core.findings import Ending
from hopfleet.core.probes import Outcome
from hopfleet.mapfile import index as ix
from hopfleet.mapfile.arcs import rows_at
from hopfleet.maps.changes.alignment import Alignment
from hopfleet.maps.cutoffs import cutoff_rows
from hopfleet.maps.endings import ending_of, may_share_ending

Pairs: TypeAlias = tuple[Array, Array]  # vantages and prefixes


def compare_endings(both: Alignment, earlier: Pairs, later: Pairs) -> tuple[Array, Array]:
    """Whether each pair ends otherwise, and whether it only may: its two endings differ, but are
    those of different vantages, which fare differently."""
    (was, was_own), (now, is_own) = (
        _of_pairs(both.old.index, *earlier),
        _of_pairs(both.new.index, *later),
    )
    is_shown = (was_own & is_own) | end_otherwise(both, earlier[1], later[1])
    return (was != now) & is_shown, (was != now) & ~is_shown


def end_otherwise(both: Alignment, old_ids: Array, new_ids: Array) -> Array:
    """Whether each prefix does, and not just because another vantage has traced it.

    Neither of its tracers may have seen the same ending twice. A silence may be a filter on one
    vantage's way, so it differs only for a tracer that saw the other ending too.
    """
    was, now = _of_prefixes(both.old.index, old_ids), _of_prefixes(both.new.index, new_ids)
    differ, is_witnessed = was != now, (ix.high(was) != Ending.DARK) & (ix.high(now) != Ending.DARK)
    for side, ids, others in (both.old, old_ids, new_ids), (both.new, new_ids, old_ids):
        rows = np.flatnonzero(differ)
        tracers = side.other_vantages(side.index.prefixes.vantage[ids[rows]])
        rows, tracers = rows[tracers != NONE], tracers[tracers != NONE]
        theirs, is_own = _of_pairs(side.other.index, tracers, others[rows])
        differ[rows[is_own & (theirs == _of_prefixes(side.index, ids[rows]))]] = False
        is_silent = _met_silence(side.other.index, tracers, others[rows])
        is_witnessed[rows[is_own | (is_silent & (ix.high(theirs) == Ending.DARK))]] = True
    return np.asarray(differ & is_witnessed)


def _met_silence(index: ix.Index, vantages: Array, prefixes: Array) -> Array:
    start = ix.reply_key(prefixes, vantages, 0, 0)
    return np.asarray(
        search(index.dead_ends.key, start) < search(index.dead_ends.key, start + (1 << 16))
    )


def _of_prefixes(index: ix.Index, prefixes: Array) -> Array:
    """Keys of (ending, code)."""
    ending, code = index.prefixes.ending[prefixes], index.prefixes.code[prefixes]
    return ix.pair_key(ending, np.where(ending == Ending.UNREACHABLE, code, 0))


def _of_pairs(index: ix.Index, vantages: Array, prefixes: Array) -> tuple[Array, Array]:
    """The same for pairs, and whether each saw its ending itself."""
    endings, keys = _of_prefixes(index, prefixes), ix.pair_key(prefixes, vantages)
    refusals, has_arrived = index.refusals, find(index.arrivals.key, keys) != NONE
    refused, rows = rows_at(refusals.key, keys)
    is_own = has_arrived | (index.prefixes.vantage[prefixes] == vantages)
    is_own[refused] = True
    # Only the few whose own results disagree with their prefix's are read one by one.
    is_odd = has_arrived & (ix.high(endings) != Ending.REACHED)
    is_watched = find(index.watched_ends.key, keys) != NONE
    is_odd |= is_watched
    agrees = endings[refused] == ix.pair_key(np.array(Ending.UNREACHABLE), refusals.code[rows])
    agrees &= refusals.outcome[rows] == Outcome.UNREACHABLE
    is_odd[refused[~agrees & ~has_arrived[refused]]] = True
    if (is_cut := (cut := cutoff_rows(index, vantages, prefixes)) != NONE).any():
        is_big = index.cutoffs.outcome[cut[is_cut]] == Outcome.PACKET_TOO_BIG
        ending = np.where(is_big, Ending.PACKET_TOO_BIG, Ending.UNREACHABLE)
        endings[is_cut] = ix.pair_key(ending, index.cutoffs.code[cut[is_cut]] * ~is_big)
        is_own[is_cut], is_odd[is_cut] = True, False
    for pair in np.flatnonzero(is_odd).tolist():
        own = ending_of(index, int(vantages[pair]), int(prefixes[pair]), ())
        endings[pair], is_own[pair] = int(own.ending) << 32 | (own.code or 0), not own.borrowed
        # Its full trace would have got the answer that other vantages did.
        if own.borrowed and is_watched[pair] and not may_share_ending(index, int(prefixes[pair])):
            endings[pair] = Ending.INCONCLUSIVE << 32
    return endings, is_own
