"""Two maps side by side: which of their differences an alias or a balancer explains."""

from collections.abc import Iterator
from functools import cache, cached_property
from itertools import pairwise
from typing import NamedTuple

import numpy as np

from hopfleet.core.probes import Outcome
from hopfleet.maps import index as ix
from hopfleet.maps.arrays import NONE, Array, components, distinct, find, packed
from hopfleet.maps.deputies import Deputies
from hopfleet.maps.listed import listed, steps
from hopfleet.maps.paths import infer
from hopfleet.maps.reader import Map
from hopfleet.maps.walk import SILENT, WIDTH, chunks, is_complete, walk

NETWORK_BYTES = 6  # a /48 stands for its AS, which the targets rarely give for a router's address


class Step(NamedTuple):
    near: int  # a router by its shared id, or NONE for the vantage
    far: int
    gap: int  # silent hops between them


class Path(NamedTuple):
    """The answering hops of one map's path."""

    addresses: list[int]  # by that map's ids
    routers: list[int]  # by the ids that both maps share
    hops: list[int]
    # It ends a silence, by an interface that the other map never met. Nothing else tells two silent
    # ways apart.
    novel: list[bool]

    def gap(self, place: int) -> int:
        """The silent hops before one."""
        return self.hops[place] - (self.hops[place - 1] if place else 0) - 1

    def steps(self) -> list[Step]:
        """The one that leads to each place."""
        gaps = map(self.gap, range(len(self.hops)))
        return list(map(Step, [NONE, *self.routers], self.routers, gaps))


class Split(NamedTuple):
    """The places at which an old and a new path part, and meet again or are over."""

    left: int
    taken: int
    old_stop: int
    new_stop: int


def splits(was: Path, now: Path) -> Iterator[Split]:
    """Where only a silence differs, they part and meet at one place."""
    old, new = was.routers, now.routers
    i = j = 0
    while i < len(old) or j < len(new):
        rest = set(new[j:])
        k = next((k for k in range(i, len(old)) if old[k] in rest), len(old))
        m = new.index(old[k], j) if k < len(old) else len(new)
        if (k, m) != (i, j) or was.gap(i) != now.gap(j) or (was.novel[i] and now.novel[j]):
            yield Split(i, j, k, m)
        i, j = k + 1, m + 1


class Side:
    """One of the two maps. `shared` and `router` give its addresses ids common to both."""

    def __init__(self, map_: Map, shared: Array, router: Array) -> None:
        self.map, self.index = map_, map_.index
        self.shared, self.router = shared, router
        self.is_alone = np.zeros(len(router), bool)  # by address: the other map never met it
        replies, links = self.index.replies, self.index.links
        self._current = replies.key[:] & 0xFF != Outcome.LATE
        # By address: it answered before a route change in mid-round, and then never again.
        self.answered_before = np.zeros(len(router), bool)
        self.answered_before[replies.address[~self._current]] = True
        self._has_left = self.answered_before.copy()
        if self._has_left.any():
            self._has_left[replies.address[self._current]] = False
        self._seen = shared[self.index.addresses.seen & ~self._has_left]
        self.lasted = ~(self._has_left[links.near] | self._has_left[links.far])  # by row
        self.links = ix.pair_key(router[links.near], shared[links.far])  # by row
        self.forward = distinct(self.links[self.lasted])
        backward = ix.pair_key(ix.low(self.links), ix.high(self.links))
        self._backward = cache(lambda gap: distinct(backward[self.lasted & (links.gap == gap)]))

    def paths(self, vantages: Array, prefixes: Array) -> Iterator[Path | None]:
        """None where a part of the path is unknown."""
        for chunk in chunks(len(prefixes)):
            cells = walk(self.index, vantages[chunk], prefixes[chunk])
            named, start = cells >= 0, 0
            addresses, routers = cells[named].tolist(), self.router[cells[named]].tolist()
            hops = (named.nonzero()[1] + 1).tolist()
            after_silence = (np.roll(cells, 1, axis=1) == SILENT)[named]
            novel = (after_silence & self.is_alone[cells[named]]).tolist()
            columns = is_complete(cells), named.sum(axis=1).cumsum()
            for whole, end in zip(*(column.tolist() for column in columns), strict=True):
                own, start = slice(start, end), end
                path = Path(addresses[own], routers[own], hops[own], novel[own])
                yield path if whole else None

    def listed(self, vantages: Array, prefixes: Array) -> Iterator[set[int]]:
        """The routers on all branches of each path."""
        for chunk in chunks(len(prefixes)):
            paths = infer(self.index, vantages[chunk], prefixes[chunk])
            places, addresses = listed(paths)
            keys = distinct(ix.pair_key(places // WIDTH, self.router[addresses]))
            bounds = ix.high(keys).searchsorted(np.arange(len(paths.cells) + 1)).tolist()
            yield from (set(ix.low(keys[a:b]).tolist()) for a, b in pairwise(bounds))

    def on_paths(self, rows: Array, vantages: Array, prefixes: Array) -> Array:
        """Which of these links a path from those vantages to those prefixes lists."""
        links, found = self.index.links, np.zeros(len(rows), bool)
        chosen = np.zeros(len(self.router), bool)
        chosen[links.far[rows]] = True
        for vantage, deputies, _ in Deputies(self.index, vantages, prefixes) if len(rows) else ():
            for chunk in chunks(len(deputies)):
                paths = infer(self.index, np.full_like(deputies[chunk], vantage), deputies[chunk])
                _, near, far = steps(paths, distinct(links.gap[rows]), chosen)
                found |= np.isin(self.links[rows], ix.pair_key(self.router[near], self.shared[far]))
        return found

    def vantages_in(self, other: "Side", vantages: Array) -> Array:
        """The other map's ids for these, or NONE."""
        ids = [other.map.vantage_ids.get(vantage.name, NONE) for vantage in self.map.vantages]
        found: Array = np.array(ids, np.int64)[vantages]
        return found

    def prefixes_in(self, other: "Side", prefixes: Array) -> Array:
        return other.map.exact(self.index.prefixes.key[prefixes])

    def saw(self, shared: Array) -> Array:
        """Whether each interface answered in this map's round."""
        seen: Array = find(self._seen, shared) != NONE
        return seen

    def met_both(self, a: int, b: int) -> bool:
        """Whether both routers answered one vantage toward one prefix, as branches do."""
        few, many = sorted(map(self._rows_of, (a, b)), key=len)
        key = self.index.replies.key
        return bool((find(key[many] >> 16, key[few] >> 16) != NONE).any())

    def _rows_of(self, router: int) -> Array:
        start, stop = self._by_router.searchsorted([router << 32, router + 1 << 32])
        return ix.low(self._by_router[start:stop])

    @cached_property
    def _by_router(self) -> Array:
        """Keys of (router, row) for all replies, but for those from before a route change."""
        replies, rows = self.index.replies, np.flatnonzero(self._current)
        return np.sort(ix.pair_key(self.router[replies.address[rows]], rows))

    def networks(self, addresses: list[int]) -> set[bytes]:
        return {
            address[:NETWORK_BYTES] for address in packed(self.index.addresses.address[addresses])
        }

    def joins(self, router: int, far: int, gap: int) -> bool:
        return ix.joins(self.forward, self._backward(gap), router, far)


class Alignment:
    def __init__(self, old: Map, new: Map) -> None:
        tables = old.index.addresses, new.index.addresses
        # A stable sort merges the two sorted runs in one pass.
        union = np.sort(np.concatenate([table.address for table in tables]), kind="stable")
        shared = [union.searchsorted(table.address) for table in tables]
        # An alias that either round confirmed holds for both.
        lowest = [ids[table.router] for ids, table in zip(shared, tables, strict=True)]
        router = components(len(union), np.concatenate(shared), np.concatenate(lowest))
        self.old = Side(old, shared[0], router[shared[0]])
        self.new = Side(new, shared[1], router[shared[1]])
        self.old.is_alone, self.new.is_alone = ~self.new.saw(shared[0]), ~self.old.saw(shared[1])
        self._siblings, self._ends = self._tied(terminal=False), self._tied(terminal=True)
        self._met_both = cache(lambda a, b: self.old.met_both(a, b) or self.new.met_both(a, b))
        self.branches = cache(self._branches)

    def _tied(self, terminal: bool) -> Array:
        pairs = [(side.router, side.index.siblings) for side in (self.old, self.new)]
        keys = [ix.pair_key(r[s.a], r[s.b])[s.terminal == terminal] for r, s in pairs]
        return distinct(np.concatenate(keys))

    def _branches(self, router: int) -> frozenset[int]:
        # Two ends of one prefix that no vantage met together may be the sites of an anycast one.
        ends = [end for end in ix.partners(self._ends, router) if self._met_both(router, end)]
        return frozenset([router, *ix.partners(self._siblings, router), *ends])

    def alike(self, a: int, b: int) -> bool:
        """Whether two routers are one, or branches of one balancer in either map."""
        # A balancer's branches are recorded in pairs, and not in every pairing.
        return a == b or not self.branches(a).isdisjoint(self.branches(b))

    def are_apart(self, was: Path, now: Path) -> bool:
        """Whether the paths pass other routers, and no balancer toward any prefix can be why."""
        old, new = was.routers, now.routers
        if not self.alike(old[-1], new[-1]):
            return True
        for i, j, k, m in splits(was, now):
            if i == len(old) or j == len(new) or old[i] == new[j] or self.alike(old[i], new[j]):
                continue
            if k == len(old):  # they meet at the last router, by two of its interfaces
                k, m = k - 1, m - 1
            detours = was.addresses[i:k], now.addresses[j:m]
            if not (self._is_diamond(*detours) and self._met_both(old[i], new[j])):
                return True
        return False

    def _is_diamond(self, left: list[int], taken: list[int]) -> bool:
        """Whether two ways between the same routers look like a balancer's branches.

        Busy balancers get no `siblings`, since traces enumerate them in passing. But both rounds
        then saw both ways, and these are equally long or run through the same networks. Two
        providers can look so too, but no one pair meets both.
        """
        old, new = self.old, self.new
        if not (new.saw(old.shared[left]).all() and old.saw(new.shared[taken]).all()):
            return False
        return len(left) == len(taken) or old.networks(left) == new.networks(taken)
