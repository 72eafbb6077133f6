"""Which links failed or came up, among the many that lost or gained their traffic through that.

A link that fails takes with it the links that led only to it, or only from it. So the fewest wires
and routers are sought that account for all the others.
"""

from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from functools import cached_property
from typing import NamedTuple

import numpy as np

from hopfleet.core.addresses import share_a_link
from hopfleet.core.arrays import NONE, Array, components, distinct, packed
from hopfleet.evidence.sightings import link_key
from hopfleet.mapfile import index as ix
from hopfleet.mapfile.arcs import rows_at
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

    @cached_property
    def stranded(self) -> Array:
        """The steps that lie on no whole way without it."""
        _, steps = rows_at(self.ways.pair, self.pairs)
        ways, is_clear = self.ways.take(steps), ~np.isin(steps, self.steps)
        return np.compress(~(is_clear & ways.come_to(is_clear) & ways.go_on(is_clear)), steps)


class Finding(NamedTuple):
    culprit: Suspect
    alternatives: list[int]  # the rows of the other suspects that account for just the same


def find_causes(comparison: Comparison) -> list[Finding]:
    """Those of the whole maps, whichever pairs a question is about."""
    old, new = comparison.both.old, comparison.both.new
    vantages, prefixes = _witnesses(comparison)
    was = ways_of(old, new.other_vantages(vantages), new.other_prefixes(prefixes))
    return list(_Cover(comparison, was, ways_of(new, vantages, prefixes)))


class _Cover:
    """A greedy search. A step is *open* while nothing accounts for its missing link."""

    def __init__(self, comparison: Comparison, was: Ways, now: Ways) -> None:
        self._was, self._now, self._missing = was, now, comparison.missing
        self._has_side_map = any(each.side.map.manifest.side for each in (was, now))
        self._is_open, suspects = {}, list[Suspect]()
        for ways in was, now:
            missing = comparison.missing[ways.side]
            self._is_open[ways.side] = (missing.places(ways) != NONE) | missing.are_unsought(ways)
            suspects += _suspects(ways, missing)
        self._weights = {each: self._weight(each) for each in suspects}
        self._by_pair = defaultdict(list)
        for suspect in suspects:
            for pair in suspect.pairs.tolist():
                self._by_pair[pair].append(suspect)

    def __iter__(self) -> Iterator[Finding]:
        was, now, weights = self._was, self._now, self._weights
        while any(weights.values()):
            rivals = self._rivals(top := max(weights, key=weights.__getitem__))
            # Where one way replaced another, the old one failed. But a shorter may have come back.
            sides = {each.side for each in self._heaviest(rivals)}
            is_shorter = now.length[top.pairs].sum() < was.length[top.pairs].sum()
            side = now.side if now.side in sides and is_shorter else was.side
            tied = self._heaviest([each for each in rivals if each.side is side] or rivals)
            most = max(map(self._account, tied))
            culprit, *others = sorted(
                (s for s in tied if self._account(s) == most), key=_unlikeliness
            )
            others += [s for s in tied if s.is_router and self._open(s) == most]
            if self._has_side_map:
                others += self._unsought_equals(culprit)
            self._close(culprit, both_sides=culprit.side is was.side or was.side not in sides)
            rows = [row for s in others if not weights.get(s) for row in s.rows.tolist()]
            yield Finding(culprit, [row for row in dict.fromkeys(rows) if row not in culprit.rows])

    def _unsought_equals(self, culprit: Suspect) -> list[Suspect]:
        """A side map may have too few probes to show the absence of every link of a chain."""
        ways, side, links = culprit.ways, culprit.side, culprit.side.index.links
        rows = self._missing[side].unsought
        keys = link_key(side.node[links.near[rows]], links.far[rows], links.gap[rows])
        crossed = link_key(ways.near, ways.address, ways.gap)
        suspects = (
            Suspect(ways, rows[[place]], np.flatnonzero(crossed == keys[place]), is_router=False)
            for place in np.flatnonzero(np.isin(keys, crossed[culprit.stranded]))
        )
        return [each for each in suspects if self._open(each) >= self._account(culprit)]

    def _rivals(self, top: Suspect) -> list[Suspect]:
        """Those on most of its pairs. One link that came is likelier than many that went."""
        old, pairs = self._was.side, top.pairs
        shared = self._sharing(pairs)
        rivals = [each for each in shared if self._weights[each] and 2 * shared[each] > len(pairs)]
        if top.side is old:
            return rivals
        enough = BRANCHES_KNOWN * self._is_open[old][rows_at(self._was.pair, pairs)[1]].sum()
        return [each for each in rivals if each.side is not old or self._account(each) >= enough]

    def _close(self, culprit: Suspect, both_sides: bool) -> None:
        self._is_open[culprit.side][culprit.stranded] = False
        if both_sides:
            other = self._now if culprit.ways is self._was else self._was
            self._is_open[other.side][rows_at(other.pair, culprit.pairs)[1]] = False
        self._weights.update({each: self._weight(each) for each in self._sharing(culprit.pairs)})

    def _sharing(self, pairs: Array) -> Counter[Suspect]:
        return Counter(each for pair in pairs.tolist() for each in self._by_pair[pair])

    def _heaviest(self, suspects: list[Suspect]) -> list[Suspect]:
        least = BRANCHES_KNOWN * max(self._weights[each] for each in suspects)
        return [each for each in suspects if self._weights[each] >= least]

    def _weight(self, suspect: Suspect) -> int:
        """The pairs with an open step across it."""
        steps = suspect.steps[self._is_open[suspect.side][suspect.steps]]
        if 2 * len(steps) <= len(suspect.steps):  # left over from a cause whose branch they lack
            return 0
        return len(distinct(suspect.ways.pair[steps]))

    def _account(self, suspect: Suspect) -> float:
        """A router must clearly outdo each of its wires."""
        return self._open(suspect) * (BRANCHES_KNOWN if suspect.is_router else 1)

    def _open(self, suspect: Suspect) -> int:
        """The open steps that it strands."""
        return int(self._is_open[suspect.side][suspect.stranded].sum())


def _witnesses(comparison: Comparison) -> tuple[Array, Array]:
    """The new map's ids of pairs that met a missing link, or one of whose flows has moved."""
    new, sides = comparison.both.new, comparison.missing.values()
    vantages, prefixes = comparison.repeats.pairs(new)
    moved = ix.pair_key(prefixes, vantages)
    drawn = np.random.default_rng(0).permutation(distinct(moved))[:MOST_MOVED]
    proofs = (moved[each.proofs[each.proofs != NONE]] for each in sides)
    keys = distinct(np.concatenate([drawn, *proofs, *(each.witnesses for each in sides)]))
    return ix.low(keys), ix.high(keys)


def _suspects(ways: Ways, missing: Missing) -> Iterator[Suspect]:
    side, rows, links = ways.side, missing.absent, ways.side.index.links
    order = (crossed := link_key(ways.near, ways.address, ways.gap)).argsort()
    crossed = crossed[order]
    router = _with_parallel_ingresses(ways, missing)
    for _ in range(2):  # each way back also shows two aliases, which may find further ones
        wires = Wires(side.index, np.append(rows, missing.unsought), router)
        backs = [wires.back(links.near[[row]], links.far[[row]]) for row in rows]
        there, back = rows.repeat(list(map(len, backs))), np.concatenate([rows[:0], *backs])
        ends = (
            np.append(links.near[there], links.far[there]),
            np.append(links.far[back], links.near[back]),
        )
        router = components(len(router), *(wires.router[each] for each in ends))[wires.router]
    near, far = router[links.near[rows]], router[links.far[rows]]

    groups = defaultdict(list)
    between = ix.pair_key(np.minimum(near, far), np.maximum(near, far))
    for place, wire in enumerate(between.tolist()):
        groups[False, wire].append(place)
    for end in near, far:
        for place in np.flatnonzero(~np.isin(end, router[side.answers_other])).tolist():
            groups[True, end[place]].append(place)
    for (is_router, _), members in groups.items():
        own = distinct(np.concatenate([rows[members], *(backs[each] for each in members)]))
        keys = link_key(side.node[links.near[own]], links.far[own], links.gap[own])
        yield Suspect(ways, own, order[rows_at(crossed, keys)[1]], is_router)


def _with_parallel_ingresses(ways: Ways, missing: Missing) -> Array:
    """By address, its router. Those from which one pair has lost links to one interface are taken
    for the ends of a bundle."""
    steps = np.flatnonzero(missing.places(ways) != NONE)
    keys = link_key(ways.pair[steps], ways.address[steps], ways.gap[steps])
    _, first, kind = np.unique(keys, return_index=True, return_inverse=True)
    router, near = ways.side.router, ways.near[steps]
    return np.asarray(
        components(router.max(initial=0) + 1, router[near], router[near[first[kind]]])[router]
    )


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
