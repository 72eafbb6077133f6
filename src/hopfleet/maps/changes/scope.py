"""The part of two maps that a comparison is about."""

from itertools import compress

import msgspec
import numpy as np

from hopfleet.core.errors import InputError
from hopfleet.maps import traffic
from hopfleet.maps.arrays import NONE, Array
from hopfleet.maps.changes.alignment import Alignment, Side
from hopfleet.maps.changes.reroutes import Pair, pairs_of, routers_listed
from hopfleet.maps.labels import is_traced

PAIRS_COMPARED = 20_000


class Only(msgspec.Struct, frozen=True):
    """Each that is not empty must hold."""

    vantage: str = ""
    target: str = ""  # all targets within a prefix, or else the longest that covers it
    router: str = ""  # an inventory name or any of its addresses


class Scope:
    def __init__(self, both: Alignment, only: Only) -> None:
        self._both, self._only = both, only
        self.old_targets, self.new_targets = map(self._targets, (both.old, both.new))
        if only.target and not (self.old_targets.any() or self.new_targets.any()):
            raise InputError(f"neither map has a target in or around {only.target}")
        self._router = self._shared_router() if only.router else NONE
        self.pairs = self._draw_pairs()

    def moves(self, prefixes: Array, before: Array, after: Array) -> Array:
        """Of the new map's prefixes with these last routers, the places of those that count."""
        kept = self._has_router(before, after)
        if self._only.vantage:
            vantages = np.full_like(prefixes, self._both.new.map.vantage_id(self._only.vantage))
            pairs = pairs_of(self._both, vantages, prefixes)
            moved = [pair.prefix for pair in pairs if pair.was.routers[-1] != pair.now.routers[-1]]
            kept &= np.isin(prefixes, moved)
        return np.flatnonzero(kept)

    def _has_router(self, *routers: Array) -> Array:
        """Whether the router asked for, if any, is in one of these columns of shared ids."""
        found: Array = (np.array(routers) == self._router).any(axis=0) | (self._router == NONE)
        return found

    def links(self, side: Side, rows: Array) -> Array:
        """Those at the router. For a vantage or a target, those on any branch of its paths."""
        near, far = (side.router[e[rows]] for e in (side.index.links.near, side.index.links.far))
        kept = self._has_router(near, far)
        targets = self.old_targets if side is self._both.old else self.new_targets
        if self._only.vantage or not targets.all():
            kept[kept] = side.on_paths(rows[kept], self._vantages(side), np.flatnonzero(targets))
        chosen: Array = rows[kept]
        return chosen

    def _vantages(self, side: Side) -> Array:
        if self._only.vantage:
            return np.array([side.map.vantage_id(self._only.vantage)])
        return np.arange(len(side.map.vantages))

    def _targets(self, side: Side) -> Array:
        chosen = np.full(len(side.index.prefixes.key), not self._only.target)
        if self._only.target:
            chosen[side.map.targets_in(self._only.target)] = True
        return chosen

    def _shared_router(self) -> int:
        """A router that is new, or gone, is known to one map only."""
        old, new = self._both.old, self._both.new
        try:
            return int(new.router[new.map.router_id(self._only.router)])
        except InputError:
            return int(old.router[old.map.router_id(self._only.router)])

    def _draw_pairs(self) -> list[Pair]:
        """All of them, or a random sample."""
        old, new = self._both.old, self._both.new
        _, vantages = map(self._vantages, (old, new))  # both maps must know it
        prefixes = np.flatnonzero(self.new_targets & is_traced(new.index.prefixes.ending))
        if self._router != NONE:
            (was_from, was_to), (now_from, now_to) = (
                traffic.users(side.map, side.router == self._router) for side in (old, new)
            )
            vantages = np.intersect1d(vantages, [*old.vantages_in(new, was_from), *now_from])
            prefixes = prefixes[np.isin(prefixes, np.append(old.prefixes_in(new, was_to), now_to))]
        total = len(vantages) * len(prefixes)
        drawn = np.random.default_rng(0).choice(total, min(total, PAIRS_COMPARED), replace=False)
        rows, columns = np.divmod(np.sort(drawn), max(len(vantages), 1))
        earlier = new.prefixes_in(old, prefixes[rows])
        kept = earlier != NONE
        kept[kept] = is_traced(old.index.prefixes.ending[earlier[kept]])
        pairs = pairs_of(self._both, vantages[columns[kept]], prefixes[rows[kept]])
        if self._router == NONE:
            return pairs
        crossing = (was | now for was, now in routers_listed(self._both, pairs))
        return list(compress(pairs, (self._router in routers for routers in crossing)))
