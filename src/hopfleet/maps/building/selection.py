"""Which of a round's saved results count, and in which part of hops.parquet each goes."""

from concurrent.futures import Executor
from dataclasses import dataclass
from functools import partial

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from hopfleet.core.findings import Purpose
from hopfleet.core.job import Job
from hopfleet.core.probes import HOP_METHODS, Outcome
from hopfleet.maps.arrays import Array, distinct, run_starts, to_numpy

# Parts are written and exported in parallel. Each holds a range of prefixes.
ROWS_PER_PART = 500_000
# Threads sort slices of the results by prefix, so that no step has all of them to go through.
ROWS_PER_SLICE = 500_000


@dataclass(frozen=True)
class Selection:
    parts: list[pa.Table]
    probes: Array  # by vantage
    answers: Array  # by vantage
    late: pa.ChunkedArray  # the responders of errors that came after the wait
    sample: pa.Table


@dataclass(frozen=True)
class _Slice:
    hops: pa.Table  # in order of prefix
    prefixes: Array  # each of those once; the number of targets stands for NO_PREFIX
    bounds: Array  # the row at which each begins, and the end
    probes: Array
    answers: Array
    sample: pa.Table
    late: pa.Table
    copies: pa.Table  # results whose id is not theirs alone; nothing above counts them


def select(hops: pa.Table, job: Job, pool: Executor) -> Selection:
    pieces = [hops.slice(at, ROWS_PER_SLICE) for at in range(0, len(hops) or 1, ROWS_PER_SLICE)]
    sorting = pool.map(partial(_sort, job, _repeated_ids(pieces, pool)), pieces)
    del hops, pieces  # so that each piece is freed once it is sorted
    slices = list(sorting)
    copies = _once(pa.concat_tables(each.copies for each in slices))
    slices.append(_sort(job, pa.array([], pa.int64()), copies))

    sizes = np.zeros(len(job.targets) + 1, np.int64)
    for each in slices:
        sizes[each.prefixes] += np.diff(each.bounds)
    present = np.flatnonzero(sizes)
    part = (sizes.cumsum() - sizes)[present] // ROWS_PER_PART
    # A first part always exists, for the schema.
    cuts = [0, *present[run_starts(part)[1:]], len(sizes)]
    rows = [each.bounds[each.prefixes.searchsorted(cuts)] for each in slices]
    return Selection(
        parts=[
            pa.concat_tables(s.hops[r[n] : r[n + 1]] for s, r in zip(slices, rows, strict=True))
            for n in range(len(cuts) - 1)
        ],
        probes=np.sum([each.probes for each in slices], axis=0),
        answers=np.sum([each.answers for each in slices], axis=0),
        late=_once(pa.concat_tables(each.late for each in slices))["responder"].drop_null(),
        sample=pa.concat_tables(each.sample for each in slices).combine_chunks(),
    )


def _was_sent(outcome: Array) -> Array:
    """Whether each row stands for a probe that left."""
    sent: Array = (outcome != Outcome.NOT_SENT) & (outcome != Outcome.LATE)
    return sent


def _repeated_ids(pieces: list[pa.Table], pool: Executor) -> pa.Array:
    def ordered(piece: pa.Table) -> Array:
        return np.sort(to_numpy(piece["id"])[_was_sent(to_numpy(piece["outcome"]))])

    ids = list(pool.map(ordered, pieces))
    # Ids grow as a shard saves, so the pieces' lowest cut them into ranges of about equal size.
    cuts = distinct(np.concatenate([each[:1] for each in ids]))[1:]

    def repeats(*ranges: Array) -> Array:
        joined = np.sort(np.concatenate(ranges))
        return np.compress(joined[1:] == joined[:-1], joined[1:])

    found = pool.map(repeats, *(np.split(each, each.searchsorted(cuts)) for each in ids))
    return pa.array(np.concatenate(list(found)))


def _sort(job: Job, repeated: pa.Array, piece: pa.Table) -> _Slice:
    piece = piece.combine_chunks()
    outcome, prefix, vantage, method, purpose = (
        to_numpy(piece[name]) for name in ("outcome", "prefix", "vantage", "method", "purpose")
    )
    sent = _was_sent(outcome)
    copies = sent & to_numpy(pc.is_in(piece["id"], repeated))
    sent &= ~copies
    rows = np.flatnonzero(sent & np.isin(method, HOP_METHODS, kind="sort"))
    key = np.sort(np.minimum(prefix[rows], len(job.targets)).astype(np.int64) << 32 | rows)
    starts = run_starts(key >> 32)
    heard = sent & (outcome != Outcome.UNANSWERED)
    return _Slice(
        hops=piece.take(key & 0xFFFFFFFF),
        prefixes=key[starts] >> 32,
        bounds=np.append(starts, len(key)),
        probes=np.bincount(vantage[sent], minlength=len(job.vantages)),
        answers=np.bincount(vantage[heard], minlength=len(job.vantages)),
        sample=piece.take(rows[purpose[rows] == Purpose.SAMPLE]),
        late=piece.filter(outcome == Outcome.LATE),
        copies=piece.filter(copies),
    )


def _once(hops: pa.Table) -> pa.Table:
    """Without repeats of a (vantage, id). A copy that knows its prefix is preferred."""
    prefix, vantage, ids = (to_numpy(hops[name]) for name in ("prefix", "vantage", "id"))
    rows = np.lexsort((prefix, vantage, ids))
    return hops.take(rows[np.union1d(run_starts(ids[rows]), run_starts(vantage[rows]))])
