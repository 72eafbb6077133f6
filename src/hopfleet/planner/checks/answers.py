"""The routers' answers that each tree rests on, as columns."""

import math
from collections import Counter
from collections.abc import Collection
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from hopfleet.core.addresses import Address, is_identity
from hopfleet.core.arrays import (
    NONE,
    Array,
    among,
    first_rows,
    hashed,
    last_rows,
    octets,
    run_starts,
    to_numpy,
)
from hopfleet.core.findings import Purpose
from hopfleet.core.job import Job
from hopfleet.core.probes import Method, Outcome
from hopfleet.evidence.hops import flow_keys
from hopfleet.planner.checks.ledger import Ledger
from hopfleet.planner.probing import AddressIds, Row
from hopfleet.planner.repeats import Sent

_COLUMNS = [("vantage", "u2"), ("prefix", "u4"), ("hop_limit", "u1"), ("time", "f8")]
ANSWER = np.dtype(
    [*_COLUMNS, ("wait_s", "f2"), ("is_of_end", "?"), ("key", "u4"), ("responder", "i4")]
)
_CENSUS = pa.array(["census", "check", "twin"])  # steps that add nothing to a written tree
_PAIR = np.dtype([("prefix", "u4"), ("vantage", "u2")])
_NO_ROWS, _BYTES = np.zeros(0, ANSWER), np.dtype(f"V{ANSWER.itemsize}")

QUIET_S = 3.0  # without an answer, after which a tree's last flows have ended
SMALL_PART = 10_000  # loose rows


class Gains(NamedTuple):
    trees: dict[int, Array]  # the answers that are new to each
    members: dict[int, Array]  # those toward the other prefixes, by class
    has_more: bool  # some tree is not yet quiet


class Answers:
    """Responders are ids of `addresses`."""

    def __init__(self, job: Job, addresses: AddressIds, ledger: Ledger) -> None:
        self._job, self._addresses, self._ledger = job, addresses, ledger
        self._loose = [_NO_ROWS]  # toward prefixes that are still at work
        self._pairs = [np.zeros(0, _PAIR)]  # all that is kept of members'
        self.trees: dict[int, Array] = {}  # toward the prefixes that lead them, in order of time
        self.revisions: Counter[int] = Counter()  # by tree: how often some were withdrawn
        self.first_heard: dict[int, float] = {}  # by interface
        self.heard: dict[int, float] = {}  # and last
        self.latest: dict[int, Row] = {}

    def read(self, hops: pa.Table) -> None:
        field = pc.field
        is_hop = (field("outcome") == Outcome.TIME_EXCEEDED.value) & (field("time").is_valid())
        is_hop &= (field("responder") != field("target")) & (field("purpose") == Purpose.MAP.value)
        if not (hops := hops.filter(is_hop).combine_chunks()):
            return
        rows = np.empty(len(hops), ANSWER)
        for name in (*dict(_COLUMNS), "wait_s"):
            rows[name] = to_numpy(hops[name])
        responders = hops["responder"].chunk(0).dictionary_encode()
        named = (k if is_identity(k) else None for k in responders.dictionary.to_pylist())
        rows["responder"] = self._addresses.ids(named)[to_numpy(responders.indices)]
        rows["key"], rows["is_of_end"] = flow_keys(hops), to_numpy(pc.is_in(hops["step"], _CENSUS))
        is_alike = octets(to_numpy(hops["target"])) == self._job.targets.address[rows["prefix"]]
        rows = _in_time(rows[is_alike[:, :14].all(axis=1) & (rows["responder"] != NONE)])
        meetings = hashed(rows["prefix"], _places(rows), rows["is_of_end"])
        self._loose.append(rows[np.sort(first_rows(meetings))])
        firsts, lasts = (rows[pick(rows["responder"])] for pick in (first_rows, last_rows))
        self.latest.update(zip(lasts["responder"].tolist(), lasts.tolist(), strict=True))
        for interface, time in np.append(firsts, lasts)[["responder", "time"]].tolist():
            self.hear(interface, time)

    def hear(self, interface: int, time: float) -> None:
        self.first_heard.setdefault(interface, time)
        self.heard[interface] = max(time, self.heard.get(interface, 0))

    def is_newer(self, address: Address, than: Address) -> bool:
        """Whether it has answered only since the other last did."""
        new, old = map(self._addresses.id, (address, than))
        return self.first_heard.get(new, math.inf) > self.heard[old]

    def file(self, is_done: Array, now: float) -> Gains:
        """Add those toward written trees to them. A prefix that `is_done` will lead no other."""
        loose = self._take_loose(self._ledger.is_written | is_done)
        leads = self._ledger.is_written[loose["prefix"]]
        members, gains, has_more = loose[~leads], {}, False
        self._pairs.append(loose[["prefix", "vantage"]].astype(_PAIR))
        for tree, rows in _grouped(loose[leads], loose["prefix"][leads]).items():
            known = self.of(tree)
            # A repeat adds nothing, and must not make a finished tree seem to span a later change.
            rows = rows[rows["is_of_end"] | ~among(_places(rows), _places(known))]
            gained = rows[~rows["is_of_end"]]
            if gained["time"].max(initial=0) > now - QUIET_S:
                self._loose.append(rows)
                has_more = True
                continue
            self.trees[tree] = _in_time(_joined([known, rows]))
            if len(gained):
                gains[tree] = gained
        by_class = _grouped(members, self._ledger.classes(members["prefix"]))
        return Gains(gains, by_class, has_more)

    def _take_loose(self, is_due: Array) -> Array:
        """Millions may stay, so those are copied only as bytes, and only beside some that go."""
        parts, self._loose, taken = self._loose, [], [_NO_ROWS]
        for rows in parts:
            if (goes := is_due.take(rows["prefix"])).any():
                taken.append(rows.compress(goes))
                rows = rows.compress(~goes)
            if self._loose and len(self._loose[-1]) + len(rows) < SMALL_PART:
                self._loose[-1] = _joined([self._loose[-1], rows])
            else:
                self._loose.append(rows)
        return _joined(taken)

    def of(self, tree: int) -> Array:
        return self.trees.get(tree, _NO_ROWS)

    def withdraw(self, prefixes: Array, vantages: Collection[int]) -> list[tuple[int, int]]:
        """Take out these vantages' toward these prefixes. Returns the pairs that had any."""

        def is_old(rows: Array) -> Array:
            found = np.isin(rows["prefix"], prefixes)
            found[found] = np.isin(rows["vantage"][found], list(vantages))
            return found

        self._loose = [rows[~is_old(rows)] for rows in self._loose]
        for tree in self.trees.keys() & prefixes.tolist():
            self.trees[tree] = self.trees[tree][~is_old(self.trees[tree])]
            self.revisions[tree] += 1
        self._pairs = [pairs := np.concatenate(self._pairs)]
        return sorted(set(pairs[is_old(pairs)].tolist()))

    def probes(self, rows: Array) -> list[Sent]:
        """Like the sample, they test the map and stay out of it: a tree whose route has changed
        since it was finished is still right."""
        method, probes = Method[self._job.settings.protocol.upper()], []
        for vantage, prefix, hop, time, wait_s, _, key, responder in rows.tolist():
            target = self._job.targets.address[prefix, :14].tobytes() + (key >> 16).to_bytes(2)
            probe = vantage, prefix, Purpose.SAMPLE, method, target, key & 0xFFFF, hop
            probes.append(Sent(*probe, self._addresses[responder], time, wait_s))
        return probes


def _grouped(rows: Array, keys: Array) -> dict[int, Array]:
    order = keys.argsort(kind="stable")
    starts = run_starts(keys[order])
    return dict(
        zip(keys[order[starts]].tolist(), np.split(rows.take(order), starts)[1:], strict=True)
    )


def _joined(parts: list[Array]) -> Array:
    """numpy would copy records field by field."""
    joined: Array = np.concatenate([rows.view(_BYTES) for rows in parts]).view(ANSWER)
    return joined


def _places(rows: Array) -> Array:
    return hashed(rows["vantage"], rows["hop_limit"], rows["responder"])


def _in_time(rows: Array) -> Array:
    ordered: Array = rows.take(rows["time"].argsort(kind="stable"))
    return ordered
