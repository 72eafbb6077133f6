"""The round's results: each one once in hops.parquet, and the routers' replies in the index."""

from concurrent.futures import Executor
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from hopfleet.core.findings import NO_PREFIX, Purpose
from hopfleet.core.probes import Method, Outcome
from hopfleet.maps import index as ix
from hopfleet.maps.arrays import NONE, Array, find, gather, run_starts, texts, to_numpy
from hopfleet.maps.compact import AddressBook
from hopfleet.maps.labels import Labels, words

HOPS = "hops.parquet"
# Parts are written in parallel, and exported one at a time. Each holds a range of prefixes.
ROWS_PER_PART = 500_000

_HOP_METHODS = (Method.UDP, Method.ICMP, Method.TCP)
_ERRORS = (Outcome.TIME_EXCEEDED, Outcome.UNREACHABLE, Outcome.PACKET_TOO_BIG)


@dataclass(frozen=True)
class Tally:
    """What the results say besides the file."""

    probes: int
    seen: Array  # by address: it answered as a router
    errors: Array  # by address
    replies: ix.Replies
    sample: pa.Table  # the results of purpose SAMPLE


@dataclass(frozen=True)
class _Part:
    routers: Array
    errors: Array
    replies: ix.Replies
    approaches: Array  # for each reply, the row that it bears out


def write_hops(
    map_dir: Path,
    hops: pa.Table,
    book: AddressBook,
    labels: Labels,
    approaches: ix.Approaches,
    pool: Executor,
) -> Tally:
    """Also fills in `approaches.witness`."""
    outcome, prefix = to_numpy(hops["outcome"]), to_numpy(hops["prefix"])
    sent = _once(hops, (outcome != Outcome.NOT_SENT) & (outcome != Outcome.LATE))
    late = hops["responder"].filter(_once(hops, outcome == Outcome.LATE)).drop_null()
    kept = sent & np.isin(to_numpy(hops["method"]), _HOP_METHODS)

    folder = map_dir / HOPS
    folder.mkdir(exist_ok=True)
    jobs = [
        pool.submit(
            _write_part, folder / f"part-{n:05}.parquet", hops, rows, book, labels, approaches
        )
        for n, rows in enumerate(_parts(prefix, kept, len(labels.prefixes)))
    ]
    seen, errors = np.zeros(len(book), bool), np.bincount(book.ids(late), minlength=len(book))
    parts = [job.result() for job in jobs]
    for part in parts:
        seen[part.routers] = True
        errors += np.bincount(part.errors, minlength=len(book))
        witnessed = part.approaches != NONE
        approaches.witness[part.approaches[witnessed]] = ix.high(part.replies.key[witnessed])
    columns = zip(*(vars(part.replies).values() for part in parts), strict=True)
    replies = ix.Replies(*map(np.concatenate, columns))
    sample = hops.take(np.flatnonzero(kept & (to_numpy(hops["purpose"]) == Purpose.SAMPLE)))
    return Tally(int(sent.sum()), seen, errors.astype(np.uint32), replies, sample)


def _once(hops: pa.Table, chosen: Array) -> Array:
    """`chosen` without repeats of a (vantage, id). A copy that knows its prefix is preferred."""
    ids = to_numpy(hops["id"])
    ordered = np.sort(ids[chosen])
    repeated = pa.array(ordered[1:][ordered[1:] == ordered[:-1]])
    rows = np.flatnonzero(chosen & to_numpy(pc.is_in(hops["id"], repeated)))
    vantage = to_numpy(hops["vantage"])
    rows = rows[np.lexsort((to_numpy(hops["prefix"])[rows], vantage[rows], ids[rows]))]
    copies = (ids[rows[1:]] == ids[rows[:-1]]) & (vantage[rows[1:]] == vantage[rows[:-1]])
    result = chosen.copy()
    result[rows[1:][copies]] = False
    return result


def _parts(prefix: Array, kept: Array, prefix_count: int) -> list[Array]:
    """The rows of each part. There is always one, so that the folder has a schema."""
    rows = np.flatnonzero(kept)
    slots = np.minimum(prefix[rows], prefix_count)
    sizes = np.bincount(slots, minlength=1)
    part = ((sizes.cumsum() - sizes) // ROWS_PER_PART).astype(np.uint16)[slots]
    order = part.argsort(kind="stable")
    return np.split(rows[order], run_starts(part[order])[1:])


def _write_part(
    path: Path,
    hops: pa.Table,
    rows: Array,
    book: AddressBook,
    labels: Labels,
    approaches: ix.Approaches,
) -> _Part:
    prefix, vantage, hop, outcome = (
        to_numpy(hops[name])[rows] for name in ("prefix", "vantage", "hop_limit", "outcome")
    )
    # Unsigned, so that NO_PREFIX sorts last.
    key = ix.reply_key(prefix, vantage, hop, outcome).view(np.uint64)
    order = key.argsort()
    key, table = key[order].view(np.int64), hops.take(rows[order])
    prefix, vantage, hop, outcome = prefix[order], vantage[order], hop[order], outcome[order]
    responder, purpose = book.ids(table["responder"]), to_numpy(table["purpose"])
    rtt_ms = to_numpy(table["rtt_ms"])
    answered = responder != NONE
    targets = table["target"].combine_chunks().dictionary_encode()
    columns = {
        "vantage": labels.vantages.take(vantage),
        "target": pa.array(texts(to_numpy(targets.dictionary)), pa.string()).take(targets.indices),
        "flow": table["flow"].cast(pa.int32()),
        "hop_limit": table["hop_limit"].cast(pa.int32()),
        "responder": gather(book.text, responder),
        "rtt_ms": pa.array(rtt_ms.astype(np.float64).round(3), mask=~answered),
        "prefix": labels.prefixes.take(pa.array(prefix, mask=prefix == NO_PREFIX)),
        "purpose": words(Purpose).take(purpose),
        "method": words(Method).take(table["method"]),
        "outcome": words(Outcome).take(outcome),
        "code": table["code"].cast(pa.int32()),
        "mpls_labels": table["mpls_labels"],
    }
    pq.write_table(pa.table(columns), path, compression="zstd")

    error = answered & np.isin(outcome, _ERRORS)
    # A target's own Unreachable comes from a host, unless the target is a router's interface.
    elsewhere = to_numpy(pc.not_equal(table["responder"], table["target"]).fill_null(False))
    routed = error & (elsewhere | (outcome == Outcome.TIME_EXCEEDED) | (purpose == Purpose.ALIAS))
    mapped = routed & (purpose == Purpose.MAP) & (prefix != NO_PREFIX)
    wanted = ix.approach_key(vantage[mapped], hop[mapped], responder[mapped])
    return _Part(
        routers=responder[routed],
        errors=responder[error],
        replies=ix.Replies(key[mapped], responder[mapped], rtt_ms[mapped]),
        approaches=find(approaches.key, wanted).astype(np.int32),
    )
