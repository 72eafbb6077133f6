"""Which of a round's saved results count, and in which part of hops.parquet each goes."""

from concurrent.futures import Executor
from dataclasses import dataclass

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from hopfleet.core.findings import Purpose
from hopfleet.core.job import Job
from hopfleet.core.probes import HOP_METHODS, Outcome
from hopfleet.maps.arrays import Array, distinct, to_numpy

# Parts are written and exported in parallel. Each holds a range of prefixes.
ROWS_PER_PART = 500_000
SLICES = 12  # of the rows, which threads sort into parts


@dataclass(frozen=True)
class Selection:
    hops: pa.Table
    parts: list[list[Array]]  # the rows of each, by slice
    probes: Array  # by vantage
    answers: Array  # by vantage
    late: pa.ChunkedArray  # the responders of errors that came after the wait
    sample: pa.Table


def _find_sent(hops: pa.Table) -> Array:
    """For each row, whether it is the one that stands for a probe that left."""
    outcome = to_numpy(hops["outcome"])
    return _once(hops, (outcome != Outcome.NOT_SENT) & (outcome != Outcome.LATE))


def select(chunked: pa.Table, job: Job, pool: Executor) -> Selection:
    sending = pool.submit(_find_sent, chunked)
    # Taking rows from a chunked column would join its chunks anew each time.
    joined = pool.map(pa.ChunkedArray.combine_chunks, chunked.columns)
    hops, sent = pa.table(list(joined), schema=chunked.schema), sending.result()
    outcome, prefix, vantage, method, purpose = (
        to_numpy(hops[name]) for name in ("outcome", "prefix", "vantage", "method", "purpose")
    )
    late = pool.submit(lambda: hops["responder"].filter(_once(hops, outcome == Outcome.LATE)))

    def count(piece: slice) -> tuple[Array, ...]:
        rows = np.flatnonzero(sent[piece] & np.isin(method[piece], HOP_METHODS, kind="sort"))
        slots = np.minimum(prefix[piece][rows], len(job.targets))  # the last is for NO_PREFIX
        heard = sent[piece] & (outcome[piece] != Outcome.UNANSWERED)
        return (
            rows + piece.start,
            slots,
            rows[purpose[piece][rows] == Purpose.SAMPLE] + piece.start,
            np.bincount(slots, minlength=len(job.targets) + 1),
            np.bincount(vantage[piece][sent[piece]], minlength=len(job.vantages)),
            np.bincount(vantage[piece][heard], minlength=len(job.vantages)),
        )

    pieces = [slice(len(hops) * n // SLICES, len(hops) * (n + 1) // SLICES) for n in range(SLICES)]
    kept, slots, sampled, *counts = zip(*pool.map(count, pieces), strict=True)
    sizes, probes, answers = (np.sum(each, axis=0) for each in counts)
    part_of = ((sizes.cumsum() - sizes) // ROWS_PER_PART).astype(np.uint16)
    later_parts = distinct(part_of[sizes > 0])[1:]  # a first always exists, for the schema

    def sort(rows: Array, slots: Array) -> list[Array]:
        order = (part := part_of[slots]).argsort(kind="stable")
        return np.split(rows[order], part[order].searchsorted(later_parts))

    parts = list(map(list, zip(*pool.map(sort, kept, slots), strict=True)))
    sample = hops.take(np.concatenate(sampled))
    return Selection(hops, parts, probes, answers, late.result().drop_null(), sample)


def _once(hops: pa.Table, chosen: Array) -> Array:
    """`chosen` without repeats of a (vantage, id). A copy that knows its prefix is preferred."""
    ids = to_numpy(hops["id"])
    ordered = ids[chosen]
    ordered.sort()
    repeated = pa.array(ordered[1:][ordered[1:] == ordered[:-1]])
    if not len(repeated):
        return chosen
    rows = np.flatnonzero(chosen & to_numpy(pc.is_in(hops["id"], repeated)))
    vantage = to_numpy(hops["vantage"])
    rows = rows[np.lexsort((to_numpy(hops["prefix"])[rows], vantage[rows], ids[rows]))]
    copies = (ids[rows[1:]] == ids[rows[:-1]]) & (vantage[rows[1:]] == vantage[rows[:-1]])
    result = chosen.copy()
    result[rows[1:][copies]] = False
    return result
