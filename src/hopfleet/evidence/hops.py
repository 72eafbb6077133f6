"""Saved hop results, as the planner, the builder and the questions all read them."""

from typing import NamedTuple

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from hopfleet.core.arrays import (
    GOLDEN,
    NONE,
    Array,
    distinct,
    find,
    hashed,
    octets,
    run_starts,
    to_numpy,
)
from hopfleet.core.findings import Findings, Purpose
from hopfleet.core.probes import Outcome, Result
from hopfleet.evidence import rules
from hopfleet.evidence.sightings import AS_TARGET, NO_HOP, Answers
from hopfleet.mapfile import index as ix

_RESULT = Result.__struct_fields__[: Result.__struct_fields__.index("fragment_id")]


def outdated_ids(outdated: pa.Table, prefixes: int) -> Array:
    """By prefix, the last result from before a route change."""
    since = np.full(prefixes + 1, NONE, np.int64)  # the last is for NO_PREFIX
    np.maximum.at(since, to_numpy(outdated["prefix"]), to_numpy(outdated["id"]))
    return since


def are_due(found: Findings, prefixes: int) -> Array:
    """By prefix, whether it was known to need tracing again. One more value is for NONE."""
    since, until = (outdated_ids(found[name], prefixes) for name in ("outdated", "retraced"))
    is_due: Array = since > until
    return is_due


class Outdated:
    """The results from before a route change or an outage, which say nothing of their paths."""

    def __init__(self, found: Findings, prefixes: int) -> None:
        self._by_prefix = outdated_ids(found["outdated"], prefixes)
        prefix, vantage, since = map(to_numpy, found["rerouted"].columns)
        pairs = ix.pair_key(prefix, vantage)
        self._pairs = distinct(pairs)
        self._by_pair = np.full(len(self._pairs) + 1, NONE, np.int64)  # the last is for the others
        np.maximum.at(self._by_pair, find(self._pairs, pairs), since)

    def covers(self, hops: pa.Table) -> Array:
        prefix = to_numpy(hops["prefix"])
        since = self._by_prefix.take(prefix, mode="clip")
        if len(self._pairs):
            pairs = ix.pair_key(prefix, to_numpy(hops["vantage"]))
            since = np.maximum(since, self._by_pair[find(self._pairs, pairs)])
        is_old: Array = to_numpy(hops["id"]) <= since
        return is_old


def flow_hashes(hops: pa.Table) -> Array:
    """A hash of each probe's method, target and flow, which is the same in every round."""
    mixed = to_numpy(hops["method"]).astype(np.uint64) << np.uint64(16) | to_numpy(hops["flow"])
    for word in octets(to_numpy(hops["target"])).view("<u4").T:
        mixed *= GOLDEN
        mixed ^= mixed >> np.uint64(32) ^ word
    hashes: Array = mixed * GOLDEN
    return hashes


def flow_keys(hops: pa.Table) -> Array:
    """As in `Replies.flow_key`."""
    hosts = octets(to_numpy(hops["target"])).view(">u2")[:, -1]
    keys: Array = hosts.astype(np.uint32) << 16 | to_numpy(hops["flow"])
    return keys


def results_in(hops: pa.Table) -> list[Result]:
    rows = zip(*(hops[name].to_pylist() for name in _RESULT), strict=True)
    return msgspec.convert(list(rows), list[Result])


class Steps(NamedTuple):
    """Each two hops in succession at which one flow expired."""

    near: Array  # the row of a reply from each
    far: Array
    gap: Array
    near_ms: Array  # their quickest times
    far_ms: Array


def flow_steps(replies: ix.Replies, rows: Array) -> Steps:
    rows = rows[replies.outcome(rows) == Outcome.TIME_EXCEEDED]
    keys = replies.key[rows]
    probes = hashed(keys >> 16, replies.flow[rows]) >> 8 << 8 | ix.hop_of(keys).astype(np.uint64)
    order = probes.argsort()
    starts = run_starts(probes[order])
    times = np.minimum.reduceat(replies.rtt_ms[rows[order]], starts)
    rows, probes = rows[order[starts]], probes[order[starts]]
    near = np.flatnonzero(probes[1:] >> 8 == probes[:-1] >> 8)
    gap = (probes[near + 1] - probes[near]).astype(np.int64) - 1
    return Steps(rows[near], rows[near + 1], gap, times[near], times[near + 1])


def answers_of(hops: pa.Table, responder: Array, flows: Array) -> Answers:
    """`responder` holds address ids, and `flows` is from `flow_hashes`."""
    outcome, code, quoted, vantage, hop, ids = (
        to_numpy(hops[name])
        for name in ("outcome", "code", "quoted_hop_limit", "vantage", "hop_limit", "id")
    )
    is_target = to_numpy(pc.equal(hops["responder"], hops["target"]).fill_null(False))
    is_router = rules.is_hop(outcome, code, quoted) & ~is_target
    other = np.where(is_target & (outcome == Outcome.TIME_EXCEEDED), AS_TARGET, NO_HOP)
    is_fluke = to_numpy(hops["purpose"]) == Purpose.FLUKE  # each passes for a flow of its own
    return Answers(
        flow=(np.where(is_fluke, ids.astype(flows.dtype), flows) ^ vantage) * GOLDEN,
        vantage=vantage,
        hop=hop,
        id=ids,
        responder=np.where(
            is_router | (responder == NONE), responder, other.astype(responder.dtype)
        ),
        expired=rules.arrived_expired(outcome, quoted),
    )
