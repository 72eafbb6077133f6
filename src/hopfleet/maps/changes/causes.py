"""Which links failed or came up, among the many that lost or gained their traffic through that.

A link that fails takes with it the links that led only to it, or only from it. So the fewest wires
and routers are sought that account for all the others.
"""

from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from functools import cache, cached_property
from typing import NamedTuple

import numpy as np

from hopfleet.core.addresses import share_a_link
from hopfleet.maps import index as ix
from hopfleet.maps.arrays import NONE, Array, components, distinct, find, packed
from hopfleet.maps.branching.arcs import rows_at
from hopfleet.maps.changes.alignment import Side
from hopfleet.maps.changes.links import Missing
from hopfleet.maps.changes.pairs import Comparison
from hopfleet.maps.changes.ways import Ways, ways_of
from hopfleet.maps.wires import Wires

MOST_MOVED = 10_000  # pairs with a moved flow that are weighed, beside each link's own witnesses
BRANCHES_KNOWN = 0.9  # so a suspect with this share of another's paths may really have as many


@dataclass(eq=False)
class Suspect:
    """A wire or a router that only one side has in use."""

    ways: Ways
    rows: Array  # of that side's links
    steps: Array  # of `ways`, that cross it
    is_router: bool

    @property
    def side(self) -> Side:
        return self.ways.side

    @cached_property
    def pairs(self) -> Array:
        return distinct(self.ways.pair[self.steps])

    def stranded(self) -> Array:
        """The steps that lie on no whole way without it."""
        _, steps = rows_at(self.ways.pair, self.pairs)
        ways, is_clear = self.ways.take(steps), ~np.isin(steps, self.steps)
        return np.compress(~(is_clear & ways.come_to(is_clear) & ways.go_on(is_clear)), steps)


class Finding(NamedTuple):
    culprit: Suspect
    alternatives: list[Suspect]  # that account for just the same


def find_causes(comparison: Comparison) -> list[Finding]:
    """Those of the whole maps, whichever pairs a question is about."""
    old, new = comparison.both.old, comparison.both.new
    vantages, prefixes = _witnesses(comparison)
    was = ways_of(old, new.other_vantages(vantages), new.other_prefixes(prefixes))
    now = ways_of(new, vantages, prefixes)
    is_open, suspects = {}, list[Suspect]()  # by side and step: nothing accounts for it yet
    for ways in was, now:
        places = comparison.missing[ways.side].places(ways)
        is_open[ways.side] = places != NONE
        suspects += _suspects(ways, comparison.missing[ways.side], places)
    stranded = cache(Suspect.stranded)

    def weight(suspect: Suspect) -> int:
        steps = suspect.steps[is_open[suspect.side][suspect.steps]]
        if 2 * len(steps) <= len(suspect.steps):  # left over from a cause whose branch they lack
            return 0
        return len(distinct(suspect.ways.pair[steps]))

    def account(suspect: Suspect) -> float:
        """A router must clearly outdo each of its wires."""
        steps = int(is_open[suspect.side][stranded(suspect)].sum())
        return steps * (BRANCHES_KNOWN if suspect.is_router else 1)

    crossing = defaultdict(list)
    for suspect in suspects:
        for pair in suspect.pairs.tolist():
            crossing[pair].append(suspect)

    def sharing(pairs: Array) -> Counter[Suspect]:
        return Counter(each for pair in pairs.tolist() for each in crossing[pair])

    findings, weights = [], {each: weight(each) for each in suspects}
    while any(weights.values()):
        pairs = max(weights, key=weights.__getitem__).pairs
        rivals = [s for s, count in sharing(pairs).items() if weights[s] and 2 * count > len(pairs)]
        # If one way has replaced another, the old one has failed. But a shorter may have come back.
        sides = {each.side for each in _heaviest(rivals, weights)}
        side = new if new in sides and now.length[pairs].sum() < was.length[pairs].sum() else old
        tied = _heaviest([each for each in rivals if each.side is side] or rivals, weights)
        most = max(map(account, tied))
        culprit, *others = sorted((s for s in tied if account(s) == most), key=_unlikeliness)
        is_open[culprit.side][stranded(culprit)] = False
        other = was if culprit.side is new else now
        if culprit.side is old or old not in sides:
            is_open[other.side][rows_at(other.pair, culprit.pairs)[1]] = False
        weights |= {each: weight(each) for each in sharing(culprit.pairs)}
        findings.append(Finding(culprit, [s for s in others if not (s.is_router or weights[s])]))
    return findings


def _heaviest(suspects: list[Suspect], weights: dict[Suspect, int]) -> list[Suspect]:
    least = BRANCHES_KNOWN * max(weights[each] for each in suspects)
    return [each for each in suspects if weights[each] >= least]


def _witnesses(comparison: Comparison) -> tuple[Array, Array]:
    """The new map's ids of pairs that met a missing link, or one of whose flows has moved."""
    new, sides = comparison.both.new, comparison.missing.values()
    vantages, prefixes = comparison.repeats.pairs(new)
    moved = ix.pair_key(prefixes, vantages)
    drawn = np.random.default_rng(0).permutation(distinct(moved))[:MOST_MOVED]
    proofs = (moved[each.proofs[each.proofs != NONE]] for each in sides)
    keys = distinct(np.concatenate([drawn, *proofs, *(each.witnesses for each in sides)]))
    return ix.low(keys), ix.high(keys)


def _suspects(ways: Ways, missing: Missing, places: Array) -> Iterator[Suspect]:
    side, rows, order = ways.side, missing.absent, places.argsort()
    ordered, links = places[order], side.index.links
    wires = Wires(side.index, np.append(rows, missing.unsought), side.router)
    router = wires.router
    near, far = router[links.near[rows]], router[links.far[rows]]
    backs = [wires.back(links.near[[row]], links.far[[row]]) for row in rows]

    groups = defaultdict(list)
    for place, wire in enumerate(_wires(near, far, rows, backs).tolist()):
        groups[False, wire].append(place)
    for ends in near, far:
        for place in np.flatnonzero(~np.isin(ends, router[side.answers_other])).tolist():
            groups[True, ends[place]].append(place)
    for (is_router, _), members in groups.items():
        back = np.concatenate([backs[each] for each in members])
        steps = order[rows_at(ordered, distinct(np.array(members)))[1]]
        yield Suspect(ways, np.union1d(rows[members], back), steps, is_router)


def _wires(near: Array, far: Array, rows: Array, backs: list[Array]) -> Array:
    """Equal for links between the same two routers, and for a link and its way back."""
    ends = ix.pair_key(np.minimum(near, far), np.maximum(near, far))
    _, first, kind = np.unique(ends, return_index=True, return_inverse=True)
    places, order = np.arange(len(rows)), rows.argsort()
    owners = places.repeat([len(back) for back in backs])
    mates = find(rows[order], np.concatenate([rows[:0], *backs]))
    a, b = owners[mates != NONE], order[mates[mates != NONE]]
    return components(len(rows), np.append(places, a), np.append(first[kind], b))


def _unlikeliness(suspect: Suspect) -> tuple[int, bool, int]:
    """Among equals: one wire before a bundle, and then the nearest to the vantage.

    A router that answers from its egress has lost that address with the wire after it.
    """
    index, ways = suspect.side.index, suspect.ways
    near, far = (
        packed(index.addresses.address[e[suspect.rows]])
        for e in (index.links.near, index.links.far)
    )
    steps = rows_at(ways.pair, suspect.pairs)[1]
    before = int(ways.take(steps).come_to(~np.isin(steps, suspect.steps)).sum())
    return len(suspect.steps), not any(map(share_a_link, near, far)), before
