"""The part of two maps that a comparison is about."""

from collections.abc import Callable

import msgspec
import numpy as np

from hopfleet.core.arrays import NONE, Array, distinct
from hopfleet.core.errors import InputError
from hopfleet.mapfile import index as ix
from hopfleet.mapfile.labels import is_traced
from hopfleet.maps.changes.alignment import Alignment, Side
from hopfleet.maps.changes.pairs import Comparison, Verdicts
from hopfleet.maps.inference.classes import Batch, Classes
from hopfleet.maps.inference.engine import Pairs
from hopfleet.maps.listed import steps
from hopfleet.maps.paths import infer
from hopfleet.maps.queries.drains import usage
from hopfleet.maps.queries.drains.naming import Names
from hopfleet.maps.queries.drains.subjects import ANY, Part, Subject

MOST_PAIRS = 100_000  # of more, a random so many are compared


class Only(msgspec.Struct, frozen=True):
    """Each that is not empty must hold."""

    vantage: str = ""
    target: str = ""  # all targets within a prefix, or else the longest that covers it
    router: str = ""  # an inventory name or any of its addresses, an AS, or a block
    far: str = ""  # the same; then only the links between the two count


class Scope:
    """What a side map was never asked for is outside it."""

    def __init__(self, both: Alignment, only: Only) -> None:
        self._both, self._only = both, only
        self.old_targets, self.new_targets = map(self._targets, (both.old, both.new))
        if only.target and not (self.old_targets.any() or self.new_targets.any()):
            sides = [it.map.manifest.version for it in (both.old, both.new) if it.map.manifest.side]
            which = f"side map {sides[0]} has no" if sides else "neither map has a"
            raise InputError(f"{which} target in or around {only.target}")
        if only.far and not only.router:
            raise InputError("a link's far end needs a router at its near end")
        self._ends = [self._shared_routers(name) for name in (only.router, only.far) if name]
        self.vantages, self.prefixes, self.is_sampled = self._draw_pairs()

    def concerns(
        self, comparison: Comparison, old_ids: Array, verdict: Callable[[Verdicts], Array]
    ) -> Array:
        """Whether each changed prefix counts: the router ends or ended it, and the verdict on the
        vantage's pair agrees."""
        old, new = self._both.old, self._both.new
        ids = {old: old_ids, new: old.other_prefixes(old_ids)}
        kept = self._has_router(*(s.router[s.index.prefixes.last_hop[ids[s]]] for s in ids))
        if self._only.vantage and kept.any():
            found = comparison.judge(self._vantages(new).repeat(kept.sum()), ids[new][kept])
            kept[kept] = np.concatenate(list(map(verdict, found)))
        return kept

    def _has_router(self, *routers: Array) -> Array:
        """Whether each end that was asked for is in one of these columns of shared ids."""
        found = np.ones(len(routers[0]), bool)
        for end in self._ends:
            found &= np.isin(routers, end).any(axis=0)
        return found

    def links(self, side: Side, rows: Array) -> Array:
        """Those at the router. For a vantage or a target, those on any branch of its paths."""
        near, far = (side.router[e[rows]] for e in (side.index.links.near, side.index.links.far))
        kept = self._has_router(near, far)
        targets = self.old_targets if side is self._both.old else self.new_targets
        if len(vantages := self._vantages(side)) < len(side.map.vantages) or not targets.all():
            kept[kept] = _on_paths(side, rows[kept], vantages, np.flatnonzero(targets))
        chosen: Array = rows[kept]
        return chosen

    def vantages_of_only(self, side: Side) -> list[str]:
        ids = self._vantages(side)
        return sorted(side.map.vantages[n].name for n in ids[side.other_vantages(ids) == NONE])

    def _vantages(self, side: Side) -> Array:
        if self._only.vantage:
            return np.array([side.map.vantage_id(self._only.vantage)])
        focus = side.other.map.manifest.side
        names = {*focus.vantages} if focus and focus.vantages else side.map.vantage_ids
        return np.flatnonzero([each.name in names for each in side.map.vantages])

    def _targets(self, side: Side) -> Array:
        chosen = np.full(len(side.index.prefixes.key), not self._only.target)
        if self._only.target:
            chosen[side.map.targets_in(self._only.target)] = True
        if (focus := side.other.map.manifest.side) and focus.origins:
            ids = np.arange(len(chosen))
            is_theirs = np.isin(side.map.announcements.of_targets(ids), focus.origins)
            chosen &= is_theirs | (side.other_prefixes(ids) != NONE)
        return chosen

    def _shared_routers(self, name: str) -> Array:
        """One that is new, or gone, is known to one map only."""
        found, mistakes = [], []
        for side in self._both.old, self._both.new:
            try:
                found.append(side.router[Names(side.map).addresses(name)])
            except InputError as error:
                mistakes.append(error)
        if not found:
            raise mistakes[0]
        return distinct(np.concatenate(found))

    def _subject(self, side: Side) -> Subject:
        names = Names(side.map)
        near, *far = (np.flatnonzero(np.isin(side.router, end)) for end in self._ends)
        if not far:
            return Subject(side.index, [Part(near)])
        rows = np.append(names.between(near, far[0]), names.between(far[0], near))
        return Subject(side.index, list(names.parts(rows)))

    def _draw_pairs(self) -> tuple[Array, Array, bool]:
        """The new map's ids of all that both maps have traced, or of a random sample, and which."""
        old, new = self._both.old, self._both.new
        _, vantages = map(self._vantages, (old, new))  # both maps must know it
        vantages = vantages[new.other_vantages(vantages) != NONE]
        prefixes = np.flatnonzero(self.new_targets & is_traced(new.index.prefixes.ending))
        earlier = new.other_prefixes(prefixes)
        prefixes, earlier = prefixes[earlier != NONE], earlier[earlier != NONE]
        prefixes = prefixes[is_traced(old.index.prefixes.ending[earlier])]
        subjects = {side: self._subject(side) for side in (old, new) if self._ends}
        if subjects:
            (was_from, was_to), (now_from, now_to) = (_users(*each) for each in subjects.items())
            vantages = np.intersect1d(vantages, [*old.other_vantages(was_from), *now_from])
            prefixes = prefixes[np.isin(prefixes, np.append(old.other_prefixes(was_to), now_to))]
        total = len(vantages) * len(prefixes)
        count = min(total, MOST_PAIRS)
        drawn = np.random.default_rng(0).choice(total, count, replace=False)
        rows, columns = np.divmod(np.sort(drawn), max(len(vantages), 1))
        vantages, prefixes = vantages[columns].astype(np.int64), prefixes[rows]
        kept = np.full(count, not subjects)
        same = Pairs(new.other_vantages(vantages), new.other_prefixes(prefixes))
        for subject, pairs in zip(
            subjects.values(), (same, Pairs(vantages, prefixes)), strict=False
        ):
            kept[ix.high(subject.crossings(pairs))] = True
        return vantages[kept], prefixes[kept], count < total


def _users(side: Side, subject: Subject) -> tuple[Array, Array]:
    """The vantages and the prefixes of the pairs that cross it."""
    counts = usage.count(side.index, len(side.map.vantages), subject, exact=False)
    return np.flatnonzero(counts.by_vantage[ANY]), np.flatnonzero(counts.by_prefix[ANY])


def _on_paths(side: Side, rows: Array, vantages: Array, prefixes: Array) -> Array:
    """Which of these links a path from those vantages to those prefixes lists."""
    links, found = side.index.links, np.zeros(len(rows), bool)
    chosen = np.zeros(len(side.router), bool)
    chosen[links.far[rows]] = True

    def mark(batch: Batch) -> None:
        for pairs, weights in batch.weighted():
            paths, near, far = steps(infer(side.index, *pairs), distinct(links.gap[rows]), chosen)
            crossed = ix.pair_key(side.router[near], side.shared[far])[weights[paths] > 0]
            found[np.isin(side.links[rows], crossed)] = True

    if len(rows):
        list(Classes(side.index, vantages, prefixes).map(mark))
    return found
