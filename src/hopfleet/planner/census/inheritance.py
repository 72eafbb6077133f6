"""What a census takes over: from its predecessor in this round, and from the last map."""

from collections import Counter
from collections.abc import Callable

import numpy as np

from hopfleet.core.findings import Ending, Findings
from hopfleet.core.job import Job
from hopfleet.maps.arrays import NONE, inverse, packed
from hopfleet.maps.index import NO_ENDING
from hopfleet.maps.reader import Map
from hopfleet.planner import constants
from hopfleet.planner.census.repeat import repeats_in
from hopfleet.topology.ends import End


class Inheritance:
    """By prefix. Ends are saved at once, so their block may still have had to review them."""

    def __init__(self, saved: Findings) -> None:
        self.ends = ends = _ends_in(saved, "ends")
        self.glimpses = {p: end for p, end in _ends_in(saved, "glimpses").items() if p not in ends}
        self.repeats = repeats_in(saved)
        self.unsure = set(ends)
        self.suspects = _suspects(ends, saved)
        self.may_be_refused = _may_be_refused(ends)

    def forget(self, prefix: int) -> None:
        for table in self.ends, self.glimpses, self.repeats:
            table.pop(prefix, None)
        self.unsure.discard(prefix)


def _ends_in(saved: Findings, table: str) -> dict[int, End]:
    if table not in saved:
        return {}
    columns = (saved[table][name].to_pylist() for name in ("prefix", *End._fields))
    return {p: End(Ending(ending), *rest) for p, ending, *rest in zip(*columns, strict=True)}


def _suspects(ends: dict[int, End], saved: Findings) -> set[int]:
    """The prefixes that seemed to end at a router from which a link leads to another last hop."""
    if not (ends and "links" in saved):
        return set()
    last_hops = {end.last_hop for end in ends.values()}
    links = zip(saved["links"]["near"].to_pylist(), saved["links"]["far"].to_pylist(), strict=True)
    passed = {near for near, far in links if far in last_hops}
    return {p for p, end in ends.items() if end.ending <= Ending.REACHED and end.last_hop in passed}


def _may_be_refused(ends: dict[int, End]) -> set[int]:
    """The dark prefixes, but for those of a router that has left many dark and refused none."""
    dark = {prefix: end.last_hop for prefix, end in ends.items() if end.ending is Ending.DARK}
    counts = Counter(dark.values())
    for end in ends.values():
        if end.ending in (Ending.UNREACHABLE, Ending.PACKET_TOO_BIG):
            del counts[end.last_hop]
    return {prefix for prefix, router in dark.items() if counts[router] < constants.USUAL_ENDS}


def last_ends(last: Map, job: Job) -> Callable[[int], End | None]:
    """Where each prefix's path ended in the last map, in this round's ids."""
    old, targets = last.index.prefixes, job.targets
    old_vantages, ids = last.ids_of(job)
    vantages = inverse(old_vantages, len(last.vantages))
    rows = np.flatnonzero(ids != NONE)
    # A cancel leaves its unsettled dark ends without an ending.
    endings = np.where(old.ending == NO_ENDING, np.uint8(Ending.DARK), old.ending)
    rows = rows[(endings[ids[rows]] < Ending.NO_REPLY) & (old.last_hop[ids[rows]] != NONE)]
    ids, addresses = ids[rows], packed(last.index.addresses.address)
    ends = np.full((len(targets), len(End._fields)), NONE, np.int32)
    columns = endings[ids], old.last_hop[ids], old.hop[ids], vantages[old.vantage[ids]]
    ends[rows] = np.column_stack(columns)

    def end_of(prefix: int) -> End | None:
        ending, last_hop, hop, vantage = ends[prefix].tolist()
        return None if vantage == NONE else End(Ending(ending), addresses[last_hop], hop, vantage)

    return end_of
