"""The errors that each router was asked for, and gave. See journal/budget/routers-loads.md.

A silence names no router. It is charged to the one that answered a probe which had to end at the
same place: one of the same flow and hop limit, or a refusal of that flow from nearer by. Behind a
per-packet balancer no two probes have to, so there it also takes a limit that the round learned.
"""

from collections.abc import Callable
from itertools import pairwise
from pathlib import Path
from threading import Lock
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from hopfleet.builder.compact import AddressBook
from hopfleet.core.arrays import (
    NONE,
    Array,
    among,
    distinct,
    find,
    hashed,
    in_threads,
    run_starts,
    search,
    to_numpy,
)
from hopfleet.core.job import Job
from hopfleet.core.loads import DROPPING_SHARE, Load, is_dropping
from hopfleet.core.probes import Outcome
from hopfleet.evidence.hops import flow_hashes
from hopfleet.mapfile import index as ix
from hopfleet.mapfile.limits import standing
from hopfleet.maps.loads import FILE, loads_at

IN_MANIFEST = 10  # routers of each kind: that drop, that are nearest their rate, and the busiest
LONGEST_WAY_BACK_S = 0.25  # the rest of a longer round trip was spent before the error was made
TWIN_S = 30.0  # further apart, a route or an uplink may have failed between two probes
LOSSY = 4  # times the median vantage's share of misses
UNEXPLAINED = 0.1  # of those, at routers that had not just answered it
REFILL_MS, EARLY_MS = 1500, 50  # what "just" is; and by how much two slots may be out of order
WAVERING_LEAST, WAVERING_SHARE = 3, 0.25  # of a vantage's ways with misses: then all are in doubt
ROWS_PER_TASK = 1 << 21
_ERRORS = (Outcome.TIME_EXCEEDED, Outcome.UNREACHABLE, Outcome.PACKET_TOO_BIG)
_AFTER_THE_FACT = (Outcome.LATE, Outcome.COPY)
_VANTAGE_BITS = 16  # of a way, below its origin
_MS_BITS = 36  # of a key, below its router. The clock may wrap: only differences count
_SHIFT = _MS_BITS + 1


class Counts(NamedTuple):
    """By router."""

    asked: Array
    answered: Array
    peak_per_s: Array  # NONE where results have no times


class Requests:
    def __init__(self, book: AddressBook, job: Job) -> None:
        self._book, self._vantages = book, len(job.vantages)
        self._origins = np.append(job.targets.asn, 0)  # the last is for NO_PREFIX
        self._adding = Lock()  # parts are heard in threads
        self._heard: list[Array] = []  # the vantages of `_keys`
        self._misses: list[tuple[Array, Array, Array]] = []  # keys as below, vantages and ways
        self._wavering: list[Array] = []  # ways
        self._keys: list[Array] = []  # (address, millisecond, whether it answered), by part
        self._late = np.zeros(0, np.int64)
        self._is_timed = True

    def hear_others(self, rows: pa.Table) -> None:
        """Those that hops.parquet leaves out. Call it first."""
        outcome = to_numpy(rows["outcome"])
        self._late = np.sort(to_numpy(rows["id"])[outcome == Outcome.LATE])
        self.hear(rows.filter(np.isin(outcome, _ERRORS + _AFTER_THE_FACT)))

    def hear(self, hops: pa.Table) -> None:
        """All results toward some prefixes."""
        outcome, hop, quoted, rtt_ms = (
            to_numpy(hops[name]) for name in ("outcome", "hop_limit", "quoted_hop_limit", "rtt_ms")
        )
        senders = hops["responder"].combine_chunks().dictionary_encode()
        known = pa.array(self._book.ids(senders.dictionary))
        sender = to_numpy(known.take(senders.indices).fill_null(NONE))
        heard = np.flatnonzero(np.isin(outcome, _ERRORS + _AFTER_THE_FACT) & (sender != NONE))
        silent = np.flatnonzero(outcome == Outcome.UNANSWERED)
        silent = silent[find(self._late, to_numpy(hops["id"])[silent]) == NONE]
        vantage, time = (to_numpy(hops[name]) for name in ("vantage", "time"))
        self._is_timed &= bool(np.isfinite(time[heard]).all())
        flows, time = hashed(flow_hashes(hops), vantage), np.nan_to_num(time)
        near = heard[among(flows[heard], flows[silent])]
        twin = _twins(near, silent, lambda rows: hashed(flows[rows], hop[rows]), time)
        expired = heard[outcome[heard] == Outcome.TIME_EXCEEDED]
        refusal = _twins(near[outcome[near] == Outcome.UNREACHABLE], silent, flows.take, time)
        origin = self._origins[np.minimum(to_numpy(hops["prefix"]), len(self._origins) - 1)]
        ways = origin.astype(np.int64) << _VANTAGE_BITS | vantage
        rows = expired[among(ways[expired], ways[silent[(twin != NONE) | (refusal != NONE)]])]
        wavering = _wavering(ways[rows], hashed(flows[rows], hop[rows]), sender[rows])
        is_passed = among(ways[silent], wavering) & _are_beyond(ways, hop, sender, expired, twin)
        twin[is_passed] = NONE  # a shorter branch takes the probe past it, whatever its limit
        # At its own distance a router sends Time Exceeded instead, if it sends any.
        spare = np.maximum(quoted[refusal].astype(int) - 1, 1)
        twin = np.where((twin == NONE) & (hop[silent] > hop[refusal] - spare), refusal, twin)
        # An answer that takes as long as its twin's may have come after the wait.
        twin[to_numpy(hops["wait_s"])[silent] < rtt_ms[twin] / 1000] = NONE
        silent, twin = silent[twin != NONE], twin[twin != NONE]

        def keys(rows: Array, answers: Array) -> Array:
            rtt_s = rtt_ms[answers] / 1000
            at = time[rows] + rtt_s - np.minimum(rtt_s / 2, LONGEST_WAY_BACK_S)
            ms = (1000 * at).astype(np.int64) % (1 << _MS_BITS)
            return np.asarray((sender[answers].astype(np.int64) << _MS_BITS | ms) << 1)

        answers, misses = keys(heard, heard) | 1, keys(silent, twin)
        with self._adding:
            self._keys.append(answers)
            self._heard.append(vantage[heard])
            self._misses.append((misses, vantage[silent], ways[silent]))
            self._wavering.append(wavering)

    def _routers_misses(self, router: Array, is_router: Array, has_limit: Array) -> Array:
        """Without those of a vantage that loses far more than the others, unless routers' limits
        for each source explain that: such a bucket is empty only just after its own answers."""
        keys, vantage, ways = map(np.concatenate, zip(*self._misses, strict=True))
        kept = is_router[keys >> _SHIFT]  # a host has one limit for many addresses
        wavering = distinct(np.concatenate(self._wavering))
        is_sure = ~among(ways, wavering) & ~_are_unsteady(ways, wavering, self._vantages)[vantage]
        kept &= is_sure | np.isin(router[keys >> _SHIFT], router[has_limit])
        keys, vantage = keys[kept], vantage[kept]
        missed = np.bincount(vantage, minlength=self._vantages)
        asked = missed + sum(np.bincount(each, minlength=self._vantages) for each in self._heard)
        share = missed / np.maximum(asked, 1)
        usual = np.sort(share[asked > 0])[: (np.count_nonzero(asked) + 1) // 2].max(initial=0)
        is_suspect = (share > LOSSY * usual) & (share > DROPPING_SHARE / 2)
        if not is_suspect.any():
            return np.asarray(keys)

        def in_time(keys: Array, vantage: Array) -> Array:
            keys, vantage = keys[is_suspect[vantage]], vantage[is_suspect[vantage]]
            places = hashed(vantage, router[keys >> _SHIFT]) >> np.uint64(_SHIFT + 1)
            return np.asarray(places.astype(np.int64) << _SHIFT | keys % (1 << _SHIFT) >> 1)

        answers = np.sort(np.concatenate([[-REFILL_MS], *map(in_time, self._keys, self._heard)]))
        misses = in_time(keys, vantage)
        is_idle = misses - answers[answers.searchsorted(misses + EARLY_MS) - 1] >= REFILL_MS
        idle = np.bincount(vantage[is_suspect[vantage]], is_idle, self._vantages)
        return np.asarray(keys[~(idle > UNEXPLAINED * missed)[vantage]])

    def counts(self, router: Array, is_router: Array, has_limit: Array) -> Counts:
        """All are by address, and `router` has the same ids. It can be called once."""
        self._keys.append(self._routers_misses(router, is_router, has_limit))

        def by_router(keys: Array) -> Array:
            keys[:] = np.sort(
                router[keys >> _SHIFT].astype(np.int64) << _SHIFT | keys % (1 << _SHIFT)
            )
            return np.bincount(keys >> _SHIFT, minlength=len(router))

        def count(bounds: tuple[int, int]) -> None:
            edges = np.array(bounds, np.int64) << _SHIFT
            keys = np.sort(np.concatenate([p[slice(*p.searchsorted(edges))] for p in self._keys]))
            starts, times = run_starts(keys >> _SHIFT), keys >> 1
            routers, within = keys[starts] >> _SHIFT, times.searchsorted(times + 1000)
            answered[routers] = np.add.reduceat(keys & 1, starts)
            peak[routers] = np.maximum.reduceat(within - np.arange(len(keys)), starts)

        asked = np.asarray(sum(in_threads(by_router, self._keys)))
        answered, peak = np.zeros((2, len(router)), np.int64)
        cuts = run_starts((asked.cumsum() - asked) // ROWS_PER_TASK).tolist()
        list(in_threads(count, pairwise([*cuts, len(router)])))
        self._keys = []
        return Counts(asked, answered, peak if self._is_timed else np.full_like(peak, NONE))


def _wavering(ways: Array, probes: Array, senders: Array) -> Array:
    """Of these replies' ways, each a vantage and an origin, those where two shared a flow's hop."""
    order = probes.argsort()
    ways, probes, senders = ways[order], probes[order], senders[order]
    return distinct(ways[1:][(probes[1:] == probes[:-1]) & (senders[1:] != senders[:-1])])


def _are_unsteady(missing: Array, wavering: Array, vantages: int) -> Array:
    """By vantage, whether so many of its ways waver that the balancer may lie before they part.
    Its other ways need not show it: next to a silent router, a hop has only one address."""
    wavers, tried = (
        np.bincount(ways % (1 << _VANTAGE_BITS), minlength=vantages)
        for ways in (wavering, np.union1d(missing, wavering))
    )
    return np.asarray(wavers >= np.maximum(WAVERING_LEAST, WAVERING_SHARE * tried))


def _are_beyond(ways: Array, hop: Array, sender: Array, expired: Array, twins: Array) -> Array:
    """Whether each twin's router has also answered nearer by on its way."""

    def keys(rows: Array) -> Array:
        way = hashed(ways[rows], sender[rows])
        return np.asarray((way >> np.uint64(9)).astype(np.int64) << 8 | hop[rows])

    seen, own = distinct(keys(expired[np.isin(sender[expired], sender[twins])])), keys(twins)
    is_beyond = seen.searchsorted(own >> 8 << 8) < seen.searchsorted(own)
    return np.asarray(is_beyond & among(twins, expired))


def learned(limits: pa.Table, book: AddressBook, identity: Array) -> Array:
    """By address, whether what may be its router ended the round with a learned limit."""
    limited = pa.Table.from_pylist(standing(limits), limits.schema)["address"]
    return np.isin(identity, identity[book.ids(limited)])


def _twins(answers: Array, silent: Array, place: Callable[[Array], Array], time: Array) -> Array:
    """For each silent row, the answer with the same place that is nearest in time, or NONE."""

    def keys(rows: Array) -> Array:
        ticks = (time[rows] * 10).astype(np.int64) % (1 << 24)
        return np.asarray((place(rows) >> np.uint64(25)).astype(np.int64) << 24 | ticks)

    if not len(answers):
        return np.full(len(silent), NONE)
    known, wanted = keys(answers), keys(silent)
    order = known.argsort()
    answers, known = answers[order], known[order]
    after = np.minimum(search(known, wanted), len(known) - 1)
    before = np.maximum(after - 1, 0)
    twin = answers[
        np.where(abs(known[after] - wanted) < abs(known[before] - wanted), after, before)
    ]
    is_twin = (place(twin) == place(silent)) & (abs(time[twin] - time[silent]) <= TWIN_S)
    return np.where(is_twin, twin, NONE)


def write_loads(
    directory: Path,
    requests: Requests,
    addresses: ix.Addresses,
    has_limit: Array,
    texts: pa.Array,
    job: Job,
) -> tuple[Load, ...]:
    """Returns the few for the manifest. Targets that answer for themselves are left out."""
    asked, answered, peak = requests.counts(addresses.router, addresses.seen, has_limit)
    ids = distinct(addresses.router[addresses.seen])
    ids = ids[asked[ids] > 0]
    place, listed = addresses.inventory[ids], job.inventory
    names = pa.concat_arrays([pa.array([each.name for each in listed], pa.string()), texts])
    # A rate for each source sets no bound on the sum.
    rates = [np.nan if each.per_source else each.budget.rate for each in listed]
    rate = np.array([*rates, job.settings.budget.rate], float)[place]
    drops = is_dropping(asked[ids], answered[ids])
    is_over = peak[ids] > np.ceil(rate)
    table = pa.table(
        {
            "router": names.take(np.where(place == NONE, len(listed) + ids, place)),
            "asked": asked[ids],
            "answered": answered[ids],
            "peak_per_s": pa.array(peak[ids], mask=peak[ids] == NONE),
            "rate": pa.array(rate, mask=np.isnan(rate)),
            "dropping": drops,
            "overrun": is_over,
        }
    )
    table = table.take(np.lexsort((-asked[ids], ~is_over, (answered - asked)[ids] * drops)))
    pq.write_table(table, directory / FILE, compression="zstd")
    use = to_numpy(table["peak_per_s"].fill_null(0)) / to_numpy(table["rate"].fill_null(np.inf))
    ranks = [np.arange(drops.sum()), np.argsort(-use), np.argsort(-to_numpy(table["asked"]))]
    return tuple(loads_at(table, distinct(np.concatenate([each[:IN_MANIFEST] for each in ranks]))))
