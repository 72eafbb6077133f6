"""The last map's last hops that have learned limits, which bear no surprise.

A planner's footprints start from nothing in each round. These are precautions, and no findings.
"""

from pathlib import Path

import numpy as np

from hopfleet.core.addresses import Address
from hopfleet.core.arrays import NONE, distinct, packed
from hopfleet.core.findings import NO_PREFIX, Ending
from hopfleet.core.job import Job
from hopfleet.core.probes import Outcome, Result
from hopfleet.mapfile.index import high, low, pair_key
from hopfleet.mapfile.limits import read_limits
from hopfleet.mapfile.restore import seeming_endings
from hopfleet.maps.reader import Map
from hopfleet.planner.probing import Flow

TIGHT_RATE = 10.0


class TightLastHops:
    """A router is known by its place in `tight`, which has an address of each."""

    def __init__(self, job: Job, last: Map, tight: list[Address]) -> None:
        index, self._names = last.index, tight
        ids, recorded = last.address_ids(np.array(tight, "S16")), index.identities.identity
        routers = recorded if len(recorded) else index.addresses.router
        by_router = np.full(len(routers), NONE, np.int32)
        by_router[routers[ids[ids != NONE]]] = np.flatnonzero(ids != NONE)
        places = np.append(by_router[routers], np.int32(NONE))  # by address; the last for NONE
        addresses = packed(index.addresses.address)
        self._places = {addresses[n]: int(places[n]) for n in np.flatnonzero(places != NONE)}

        old, (vantages, prefixes) = index.prefixes, last.ids_of(job)
        self._ends = np.append(places[old.last_hop], np.int32(NONE))[prefixes]
        self._endings = np.append(seeming_endings(index), np.uint8(Ending.DARK))[prefixes]

        links = index.links.take(np.flatnonzero(places[index.links.far] != NONE))
        nears = [addresses[near] for near in links.near]
        self._links = set(zip(nears, places[links.far].tolist(), strict=True))

        replies = index.replies
        rows = np.flatnonzero((places != NONE)[replies.address])
        rows = rows[replies.outcome(rows) == Outcome.TIME_EXCEEDED]
        rows = rows[places[old.last_hop[high(replies.key[rows])]] == places[replies.address[rows]]]
        sights = replies.vantage(rows) << 8 | replies.hop(rows)
        keys = distinct(pair_key(sights, places[replies.address[rows]]))
        self._hops: dict[tuple[int, int], range] = {}  # at which it lies, by vantage and router
        ours = {theirs: n for n, theirs in enumerate(vantages.tolist())}
        for sight, place in zip(high(keys).tolist(), low(keys).tolist(), strict=True):
            if sight >> 8 in ours:
                self._see(ours[sight >> 8], place, sight & 0xFF)

    @classmethod
    def of(cls, job: Job, previous: Path | None) -> "TightLastHops | None":
        limits = read_limits(previous) if previous and len(job.targets) else ()
        tight = [address for address, _, rate, _ in limits if rate and rate <= TIGHT_RATE]
        return cls(job, Map(previous), tight) if previous and tight else None

    def take(self, flow: Flow, result: Result) -> None:
        """A Time Exceeded."""
        if result.responder in self._places and self._places[result.responder] == self._end(flow):
            self._see(flow.vantage, self._end(flow), result.hop_limit)

    def may_answer(
        self, flow: Flow, hop: int, before: Result | None, is_seeking: bool
    ) -> Address | None:
        """The prefix's, unless the probe falls short of it or passes it for free. `before` is the
        flow's last Time Exceeded short of that hop."""
        if (end := self._end(flow)) == NONE or any(
            h > hop and each.outcome is Outcome.TIME_EXCEEDED for h, each in flow.results.items()
        ):
            return None
        near = before.responder if before else None
        if near and self._places.get(near) == end:
            may_be_at, may_be_past = False, True
        elif near and before and before.hop_limit == hop - 1:
            may_be_at, may_be_past = (near, end) in self._links, False
        elif not is_seeking:  # it is for the way there, which must not wait for that router
            return None
        elif hops := self._hops.get((flow.vantage, end)):
            may_be_at, may_be_past = hop in hops, hop > hops.start
        else:
            may_be_at = may_be_past = True
        answers_past = self._endings[flow.prefix] in (Ending.UNREACHABLE, Ending.LOOP)
        return self._names[end] if may_be_at or (may_be_past and answers_past) else None

    def was_refused(self, prefix: int) -> bool:
        return prefix != NO_PREFIX and bool(self._endings[prefix] == Ending.UNREACHABLE)

    def _end(self, flow: Flow) -> int:
        return NONE if flow.prefix == NO_PREFIX else int(self._ends[flow.prefix])

    def _see(self, vantage: int, place: int, hop: int) -> None:
        hops = self._hops.get((vantage, place), range(hop, hop))
        self._hops[vantage, place] = range(min(hops.start, hop), max(hops.stop, hop + 1))
