"""The time from each last hop to its target, which no link's delay holds."""

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from hopfleet.builder.compact import AddressBook
from hopfleet.core.arrays import NONE, Array, find, hashed, run_starts, to_numpy
from hopfleet.core.findings import NO_PREFIX
from hopfleet.core.probes import Outcome
from hopfleet.evidence.hops import flow_hashes
from hopfleet.mapfile import index as ix


class TargetAnswers:
    def __init__(self, book: AddressBook) -> None:
        self._book = book
        self._parts: list[tuple[Array, ...]] = []

    def hear(self, hops: pa.Table) -> None:
        """Keeps, of each flow that its target answered, the furthest router that did too."""
        prefix, vantage, hop, rtt_ms = (
            to_numpy(hops[name]) for name in ("prefix", "vantage", "hop_limit", "rtt_ms")
        )
        is_expiry = to_numpy(hops["outcome"]) == Outcome.TIME_EXCEEDED
        is_own = to_numpy(pc.equal(hops["responder"], hops["target"]).fill_null(False))
        flows = hashed(flow_hashes(hops), vantage, prefix)
        arrived = np.flatnonzero(is_own & ~is_expiry & (prefix != NO_PREFIX))
        arrived = arrived[np.lexsort((rtt_ms[arrived], flows[arrived]))]
        starts = run_starts(flows[arrived])
        arrived, answers = arrived[starts], np.diff(starts, append=len(arrived))
        expired = np.flatnonzero(is_expiry)
        flow = find(flows[arrived], flows[expired])
        expired, flow = expired[flow != NONE], flow[flow != NONE]
        order = np.lexsort((rtt_ms[expired], ~hop[expired], flow))
        last = order[run_starts(flow[order])]
        expired, flow = expired[last], flow[last]
        if len(expired):
            senders = self._book.ids(hops["responder"].take(expired))
            ms = rtt_ms[arrived[flow]] - rtt_ms[expired]
            self._parts.append((prefix[expired], senders, ms, answers[flow]))

    def tails(self, index: ix.Index) -> ix.Tails:
        """The median over a prefix's flows."""
        last_hop, router = index.prefixes.last_hop, index.addresses.router
        found = ix.Tails(np.full(len(last_hop), np.nan, np.float32), np.zeros(len(last_hop), "u1"))
        if not self._parts:
            return found
        prefix, sender, ms, answers = map(np.concatenate, zip(*self._parts, strict=True))
        rows = np.flatnonzero(
            (last_hop[prefix] != NONE) & (router[sender] == router[last_hop[prefix]])
        )
        rows = rows[np.lexsort((ms[rows], prefix[rows]))]
        starts = run_starts(prefix[rows])
        middle = rows[starts + (np.diff(starts, append=len(rows)) - 1) // 2]
        found.ms[prefix[middle]] = ms[middle]
        found.answers[:] = np.bincount(prefix[rows], answers[rows], len(last_hop)).clip(max=255)
        return found
