"""Which of a round's saved results count, and in which part of hops.parquet each goes.

This is an external sort. Slices of the results are sorted by prefix as they come, and spilled. Each
part then takes its range of prefixes from every slice.
"""

from bisect import bisect_left
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from functools import partial
from itertools import pairwise

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from hopfleet.builder import spill
from hopfleet.core.arrays import Array, distinct, in_threads, run_starts, spans, to_numpy
from hopfleet.core.findings import SCHEMAS
from hopfleet.core.job import Job
from hopfleet.core.probes import HOP_METHODS, Outcome

# Parts are written and exported in parallel. Each holds a range of prefixes.
ROWS_PER_PART = 500_000
ROWS_PER_SLICE = 1_000_000
SLICES_AT_ONCE = 12  # each takes about 300 MB while it is sorted

_RANKED = SCHEMAS["hops"].append(pa.field("rank", pa.int32()))


@dataclass(frozen=True)
class _Slice:
    """In order of *rank*: the prefix, or for NO_PREFIX the number of targets. After that come the
    rows that stand for no hop probe."""

    rows: spill.Spilled
    firsts: list[int]  # by block: its lowest rank
    lasts: list[int]
    ids: Array  # two rows: where each run of consecutive ones starts and stops
    probes: Array
    answers: Array
    seconds: Array  # two rows: each in which probes were sent, and how many
    responders: pa.Array
    late: pa.Table
    copies: pa.Table  # results whose id is not theirs alone; `rows` and the counts lack them

    def blocks(self, ranks: range) -> bytes:
        """Those that may have some of them."""
        start, stop = bisect_left(self.lasts, ranks.start), bisect_left(self.firsts, ranks.stop)
        return self.rows.blocks(start, stop)


class Selection:
    def __init__(self, results: Iterable[pa.Table], job: Job, disk: spill.Spill) -> None:
        sort, none = partial(_sort, job, disk), np.zeros(0, np.int64)
        sizes, slices = np.zeros(len(job.targets) + 2, np.int64), []
        for done, ranks, counts in in_threads(
            partial(sort, none), _pieces(results), threads=SLICES_AT_ONCE
        ):
            slices.append(done)
            sizes[ranks] += counts

        def without_copies(each: _Slice) -> _Slice:
            starts, stops = repeated.searchsorted(each.ids)
            if not (starts < stops).any():
                return each
            return sort(repeated, spill.decode(_RANKED, [each.rows.blocks()]))[0]

        self.responders = pa.chunked_array([each.responders for each in slices])
        repeated = _repeated_ids(slices)
        slices = list(in_threads(without_copies, slices, threads=SLICES_AT_ONCE))
        slices.append(sort(none, _once(pa.concat_tables(each.copies for each in slices)))[0])
        self._slices = slices
        self.probes = np.sum([each.probes for each in slices], axis=0)  # by vantage
        self.answers = np.sum([each.answers for each in slices], axis=0)
        self.seconds = np.hstack([each.seconds for each in slices])
        # The responders of errors that came after the wait.
        self.late = _once(pa.concat_tables(each.late for each in slices))["responder"].drop_null()

        present = np.flatnonzero(sizes := sizes[:-1])
        part = (sizes.cumsum() - sizes)[present] // ROWS_PER_PART
        # A first part always exists, for the schema.
        cuts = [0, *present[run_starts(part)[1:]], len(sizes)]
        self.parts = [range(*bounds) for bounds in pairwise(cuts)]
        self.others = range(len(sizes), len(sizes) + 1)  # which hops.parquet leaves out

    def read(self, part: range) -> pa.Table:
        found = spill.decode(_RANKED, (each.blocks(part) for each in self._slices))
        rank, found = to_numpy(found["rank"]), found.drop_columns("rank")
        is_own = (rank >= part.start) & (rank < part.stop)
        runs = np.flatnonzero(np.diff(is_own, prepend=False, append=False)).reshape(-1, 2).tolist()
        pieces = (found[start:stop] for start, stop in runs)
        return pa.concat_tables([found[:0], *pieces]).combine_chunks()


def _pieces(tables: Iterable[pa.Table]) -> Iterator[pa.Table]:
    loose, rows = [SCHEMAS["hops"].empty_table()], 0
    for table in tables:
        loose.append(table)
        rows += len(table)
        while rows >= ROWS_PER_SLICE:
            whole = pa.concat_tables(loose)
            loose, rows = [whole[ROWS_PER_SLICE:]], rows - ROWS_PER_SLICE
            yield whole[:ROWS_PER_SLICE]
    yield pa.concat_tables(loose)


def _repeated_ids(slices: list[_Slice]) -> Array:
    starts, stops = np.sort(np.hstack([each.ids for each in slices]))
    overlaps = np.flatnonzero(starts[1:] < stops[:-1])
    return distinct(spans(starts[overlaps + 1], stops[overlaps])[1])


def _runs(ids: Array) -> Array:
    """A shard numbers its probes in a row, so these are few."""
    ids = np.sort(ids)
    starts = run_starts(ids - np.arange(len(ids)))
    return np.stack([ids[starts], ids[starts] + np.diff(starts, append=len(ids))])


def _sort(
    job: Job, disk: spill.Spill, repeated: Array, piece: pa.Table
) -> tuple[_Slice, Array, Array]:
    """With its ranks, and how many rows each has."""
    piece, targets = piece.select(SCHEMAS["hops"].names).combine_chunks(), len(job.targets)
    outcome, prefix, vantage, method, ids = (
        to_numpy(piece[name]) for name in ("outcome", "prefix", "vantage", "method", "id")
    )
    sent = (outcome != Outcome.NOT_SENT) & (outcome != Outcome.LATE)
    copies = sent & np.isin(ids, repeated)
    sent &= ~copies
    is_hop = sent & np.isin(method, HOP_METHODS, kind="sort")
    rank = np.where(is_hop, np.minimum(prefix, targets), targets + 1)
    key = np.sort((rank.astype(np.int64) << 32 | np.arange(len(rank)))[~copies])
    rank = (key >> 32).astype(np.int32)
    starts, blocks = run_starts(rank), np.arange(0, len(rank), spill.ROWS_PER_BLOCK)
    heard = sent & (outcome != Outcome.UNANSWERED)
    done = _Slice(
        rows=disk.write(piece.take(key & 0xFFFFFFFF).append_column("rank", pa.array(rank))),
        firsts=rank[blocks].tolist(),
        lasts=np.maximum.reduceat(rank, blocks).tolist(),
        ids=_runs(ids[sent]),
        probes=np.bincount(vantage[sent], minlength=len(job.vantages)),
        answers=np.bincount(vantage[heard], minlength=len(job.vantages)),
        seconds=np.stack(np.unique(np.floor(to_numpy(piece["time"])[sent]), return_counts=True)),
        responders=pc.unique(piece["responder"]),
        late=piece.filter(outcome == Outcome.LATE),
        copies=piece.filter(copies),
    )
    return done, rank[starts], np.diff(starts, append=len(rank))


def _once(hops: pa.Table) -> pa.Table:
    """Without repeats of a (vantage, id). A copy that knows its prefix is preferred."""
    prefix, vantage, ids = (to_numpy(hops[name]) for name in ("prefix", "vantage", "id"))
    rows = np.lexsort((prefix, vantage, ids))
    return hops.take(rows[np.union1d(run_starts(ids[rows]), run_starts(vantage[rows]))])
