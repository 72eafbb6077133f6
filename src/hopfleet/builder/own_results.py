"""The results that say how one pair fared: its refusals, and a watched pair's trace."""

from collections import defaultdict

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from hopfleet.builder.compact import AddressBook
from hopfleet.core.arrays import (
    NONE,
    Array,
    distinct,
    find,
    first_rows,
    hashed,
    packed,
    run_starts,
    strings,
    to_numpy,
)
from hopfleet.core.findings import NO_PREFIX, SCHEMAS, Findings, Purpose
from hopfleet.core.job import Job
from hopfleet.core.probes import Outcome, Result, steady_flow
from hopfleet.evidence.hops import Outdated, flow_hashes, results_in
from hopfleet.mapfile import index as ix

_REFUSAL = ["vantage", "prefix", "purpose", "id", "target", "outcome", "responder", "code"]


class OwnResults:
    def __init__(self, found: Findings, job: Job, book: AddressBook) -> None:
        self._book = book
        self._targets = strings(job.targets.address)
        self._outdated = Outdated(found, len(job.targets))
        self.watched = distinct(
            ix.pair_key(*np.array(job.watched, np.int64).reshape(-1, 2).T[::-1])
        )
        self._refusals: list[ix.Refusals] = []
        self._past: list[Array] = []
        self._traced = [SCHEMAS["hops"].empty_table()]

    def hear(self, hops: pa.Table) -> None:
        """All results toward a range of prefixes, in any thread."""
        refusals = pa.array([Outcome.UNREACHABLE, Outcome.PACKET_TOO_BIG], pa.uint8())
        refused = hops.select(_REFUSAL).filter(pc.is_in(hops["outcome"], refusals))
        self._refusals.append(self._kinds(self._current(refused)))
        is_past = pc.equal(hops["purpose"], Purpose.LINK.value)
        self._past.append(self._steps(hops.filter(is_past)))
        if len(self.watched):
            prefixes = pa.array(distinct(ix.high(self.watched)), pa.uint32())
            toward = self._current(hops.filter(pc.is_in(hops["prefix"], prefixes)))
            toward = toward.filter(find(self.watched, _pairs(toward)) != NONE)
            self._traced.append(self._traces(toward))

    def refusals(self) -> ix.Refusals:
        parts = sorted(self._refusals, key=lambda part: part.key[:1].tolist())
        return ix.Refusals(
            *map(np.concatenate, zip(*(vars(k).values() for k in parts), strict=True))
        )

    def past_targets(self) -> Array:
        """Three rows: the prefix, and two addresses that a look past its target met in turn."""
        return np.hstack(self._past)

    def traces(self) -> dict[int, list[Result]]:
        """By (prefix, vantage), in the order of sending."""
        rows, traces = pa.concat_tables(self._traced).sort_by("id"), defaultdict(list)
        for key, result in zip(_pairs(rows).tolist(), results_in(rows), strict=True):
            traces[key].append(result)
        return traces

    def _steps(self, hops: pa.Table) -> Array:
        hops = hops.filter(hops["responder"].is_valid()).combine_chunks()
        flow = hashed(to_numpy(hops["vantage"]), flow_hashes(hops))
        order = np.lexsort((to_numpy(hops["hop_limit"]), flow))
        is_one_flow = flow[order[:-1]] == flow[order[1:]]
        near, far = order[:-1][is_one_flow], order[1:][is_one_flow]
        address = self._book.ids(hops["responder"])
        steps = np.stack([to_numpy(hops["prefix"])[near], address[near], address[far]])
        is_step = (steps[0] != NO_PREFIX) & (steps[1:] != NONE).all(axis=0) & (steps[1] != steps[2])
        return steps[:, is_step]

    def _kinds(self, rows: pa.Table) -> ix.Refusals:
        key, outcome, code = _pairs(rows), to_numpy(rows["outcome"]), to_numpy(rows["code"])
        columns = key, _senders(rows, self._book), outcome, code, self._is_listed(rows)
        ids = to_numpy(rows["id"])
        order = ids.argsort(kind="stable")
        kept = order[first_rows(hashed(*columns)[order])]
        kept = kept[np.lexsort((ids[kept], key[kept]))]
        return ix.Refusals(*(column[kept] for column in columns))

    def _current(self, hops: pa.Table) -> pa.Table:
        prefix, purpose, outcome = (to_numpy(hops[n]) for n in ("prefix", "purpose", "outcome"))
        is_new = ~self._outdated.covers(hops)
        is_result = (purpose == Purpose.MAP) & (outcome <= Outcome.REACHED)
        return hops.filter(is_new & is_result & (prefix != NO_PREFIX)).combine_chunks()

    def _is_listed(self, hops: pa.Table) -> Array:
        listed: Array = to_numpy(hops["target"]) == self._targets[to_numpy(hops["prefix"])]
        return listed

    def _traces(self, hops: pa.Table) -> pa.Table:
        """Each pair's steady flow. If that was never begun, the one answered most widely."""
        prefixes, owner = np.unique(to_numpy(hops["prefix"]), return_inverse=True)
        numbers = np.array(list(map(steady_flow, packed(self._targets[prefixes]))), int)
        is_steady = self._is_listed(hops) & (to_numpy(hops["flow"]) == numbers[owner])
        pairs, hop = _pairs(hops), to_numpy(hops["hop_limit"])
        _, first, flow = np.unique(hashed(pairs, flow_hashes(hops)), True, True)
        is_heard = to_numpy(hops["outcome"]) == Outcome.TIME_EXCEEDED
        met = ix.high(distinct(ix.pair_key(flow, hop)[is_heard]))
        breadth = np.bincount(met, minlength=len(first))
        is_begun = np.isin(np.arange(len(first)), flow[is_steady & (hop == 1)])
        order = np.lexsort((-breadth, ~is_begun, pairs[first]))
        return hops.filter(np.isin(flow, order[run_starts(pairs[first[order]])]))


def _pairs(hops: pa.Table) -> Array:
    return ix.pair_key(to_numpy(hops["prefix"]), to_numpy(hops["vantage"]))


def _senders(hops: pa.Table, book: AddressBook) -> Array:
    is_target = to_numpy(pc.equal(hops["responder"], hops["target"]).fill_null(False))
    is_host = is_target & (to_numpy(hops["outcome"]) != Outcome.TIME_EXCEEDED)
    return np.where(is_host, np.int32(NONE), book.ids(hops["responder"]))
