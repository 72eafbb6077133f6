"""What a census takes over from its predecessor in this round."""

from collections import Counter

from hopfleet.core.findings import Ending, Findings
from hopfleet.evidence.ends import End
from hopfleet.planner import constants
from hopfleet.planner.last_hops.repeat import repeats_in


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
