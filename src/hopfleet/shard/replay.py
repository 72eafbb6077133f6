"""A predecessor's last results, which answer its successor's first probes.

Unfinished traces and trees are not saved, so a successor begins them again. This brings it at once
to where they had got, and a round ends however often its shards change hands.
"""

from collections import defaultdict, deque
from typing import TypeAlias

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from hopfleet.core.addresses import Address
from hopfleet.core.arrays import Array, to_numpy
from hopfleet.core.findings import NO_PREFIX, Findings, Purpose
from hopfleet.core.job import Job
from hopfleet.core.probes import Result
from hopfleet.evidence import outages
from hopfleet.evidence.hops import Outdated, results_in
from hopfleet.planner import constants
from hopfleet.planner.probing import Flow

MOST_RESULTS = 500_000  # more than a shard's unfinished work has drawn
_APART_S = np.float64(1e8)  # longer than any round
_ABOUT_NOW = pa.array(["prove", "check", "recheck", "twin"])  # steps whose probes must be new

_Name: TypeAlias = tuple[Address, int]  # of a flow: its target and number


class _Pair:
    def __init__(self, hops: pa.Table, own: Address) -> None:
        self.results: defaultdict[tuple[str, int, _Name], deque[Result]] = defaultdict(deque)
        # By the step and hop that they began with, and whether they went to the `own` address.
        self.flows: defaultdict[tuple[str, int, bool], deque[_Name]] = defaultdict(deque)
        self.own, self.unused = own, set[_Name]()
        columns = (hops[name].to_pylist() for name in ("step", "time", "wait_s"))
        for result, step, time, wait_s in zip(results_in(hops), *columns, strict=True):
            result.time, result.wait_s = time, wait_s
            hop, name = result.hop_limit, (result.target, result.flow)
            self.results[step, hop, name].append(result)
            if name not in self.unused:
                self.unused.add(name)
                self.flows[step, hop, result.target == own].append(name)

    def answer(self, flow: Flow, hop: int, step: str, wait_s: float) -> Result | None:
        if flow.drawn == flow.number:
            alike = self.flows[step, hop, flow.target == self.own]
            while alike and alike[0] not in self.unused:
                alike.popleft()
            if alike:
                flow.target, flow.number = alike[0]
        self.unused.discard(name := (flow.target, flow.number))
        results = self.results[step, hop, name]
        while results:
            if (result := results.popleft()).responder or result.wait_s >= np.float32(wait_s):
                return result
        return None


class Replay:
    """Each result serves once. None serves for as long as an outage takes to pass, so whoever has
    waited for that gets a new one."""

    def __init__(self, job: Job, saved: Findings, now: float) -> None:
        self.ends_at = outages.due(now)
        self._addresses, hops = job.targets.address, _reusable(job, saved)
        keys = to_numpy(hops["prefix"]).astype(np.int64) << 16 | to_numpy(hops["vantage"])
        order = np.lexsort((to_numpy(hops["id"]), keys))
        self._keys, self._hops = keys[order], hops.take(order)
        self._pairs: dict[int, _Pair] = {}
        self._outdated: set[int] = set()  # prefixes, since the takeover

    def follow(self, batch: Findings) -> None:
        for name in batch.keys() & {"outdated", "rerouted"}:
            self._outdated.update(batch[name]["prefix"].to_pylist())

    def answer(self, flow: Flow, hop: int, step: str, wait_s: float) -> Result | None:
        """A flow that was drawn at random becomes one that the predecessor drew for the same."""
        if (key := flow.prefix << 16 | flow.vantage) not in self._pairs:
            first, end = self._keys.searchsorted([key, key + 1])
            if first < end:
                own = self._addresses[flow.prefix].tobytes()
                self._pairs[key] = _Pair(self._hops[first:end], own)
        may_serve = flow.purpose is Purpose.MAP and flow.prefix not in self._outdated
        pair = self._pairs.get(key) if may_serve else None
        result, flow.drawn = pair.answer(flow, hop, step, wait_s) if pair else None, None
        return result


def _reusable(job: Job, saved: Findings) -> pa.Table:
    hops = saved["hops"][-MOST_RESULTS:]
    hops = hops.filter(pc.is_valid(hops["step"])).combine_chunks()
    prefix, time = to_numpy(hops["prefix"]), to_numpy(hops["time"])
    counts = (prefix != NO_PREFIX) & (to_numpy(hops["purpose"]) == Purpose.MAP)
    counts &= ~to_numpy(pc.is_in(hops["step"], _ABOUT_NOW))
    counts &= ~Outdated(saved, len(job.targets)).covers(hops)
    # The census tests the ends that it has found, which only much later results can do.
    found = _ends_found(saved, len(job.targets)).take(prefix, mode="clip")
    counts &= to_numpy(pc.not_equal(hops["step"], "census")) | outages.has_lasted(found, time)
    return hops.filter(counts & _was_hearing(hops))


def _was_hearing(hops: pa.Table) -> Array:
    """Whether each probe's vantage drew a reply while it waited. If not, silence means nothing."""
    time = to_numpy(hops["time"]) + to_numpy(hops["vantage"]) * _APART_S
    heard = np.sort(time[to_numpy(pc.is_valid(hops["responder"]))])
    until = time + to_numpy(hops["wait_s"]) + constants.LATE_REPLY_S
    was_hearing: Array = heard.searchsorted(time) < heard.searchsorted(until)
    return was_hearing


def _ends_found(saved: Findings, prefixes: int) -> Array:
    """When each prefix's was: NaN if that is not known, and minus infinity if it has none."""
    found = np.full(prefixes + 1, -np.inf)
    found[to_numpy(saved["ends"]["prefix"])] = np.nan
    repeats = saved["repeats"].filter(pc.is_valid(saved["repeats"]["since"]))
    np.fmax.at(found, to_numpy(repeats["prefix"]), to_numpy(repeats["since"]))
    return found
