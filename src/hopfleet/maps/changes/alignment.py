"""Two maps side by side: which of their differences an alias or a balancer explains."""

from collections.abc import Iterator, Set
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
from hopfleet.maps.walk import WIDTH, chunks, is_complete, walk

NETWORK_BYTES = 6  # a /48 stands for its AS, which the targets rarely give for a router's address


class Path(NamedTuple):
    """The answering hops of one map's path."""

    addresses: list[int]  # by that map's ids
    routers: list[int]  # by the ids that both maps share


class Side:
    """One of the two maps. `shared` and `router` give its addresses ids common to both."""

    def __init__(self, map_: Map, shared: Array, router: Array) -> None:
        self.map, self.index = map_, map_.index
        self.shared, self.router = shared, router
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
        self.backward = distinct(ix.pair_key(ix.low(self.forward), ix.high(self.forward)))

    def paths(self, vantages: Array, prefixes: Array) -> Iterator[Path | None]:
        """None where a part of the path is unknown."""
        for chunk in chunks(len(prefixes)):
            cells = walk(self.index, vantages[chunk], prefixes[chunk])
            named, start = cells >= 0, 0
            addresses, routers = cells[named].tolist(), self.router[cells[named]].tolist()
            columns = is_complete(cells), named.sum(axis=1).cumsum()
            for whole, end in zip(*(column.tolist() for column in columns), strict=True):
                yield Path(addresses[start:end], routers[start:end]) if whole else None
                start = end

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

    def joins(self, router: int, far: int) -> bool:
        return ix.joins(self.forward, self.backward, router, far)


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

    def parting(
        self, was: Path, now: Path, shared: Set[int] = frozenset()
    ) -> tuple[int, int] | None:
        """The places at which an old and a new path first part, other than at a balancer.

        `shared` are routers that both maps list for the pair, on whichever branch.
        """
        old, new = was.routers, now.routers
        same_end = self.alike(old[-1], new[-1])
        i = j = 0
        while i < len(old) and j < len(new):
            if old[i] != new[j]:
                rest = set(new[j:])
                k = next((k for k in range(i, len(old)) if old[k] in rest), len(old))
                if k < len(old):
                    m = new.index(old[k], j)
                elif same_end:  # they meet at the last router, by two of its interfaces
                    k, m = len(old) - 1, len(new) - 1
                else:
                    return i, j
                detours = was.addresses[i:k], now.addresses[j:m]
                is_listed = {*old[i:k], *new[j:m]} <= shared
                is_fork = is_listed or self.alike(old[i], new[j])
                if not (is_fork or (self._is_diamond(*detours) and self._met_both(old[i], new[j]))):
                    return i, j
                i, j = k, m
            i, j = i + 1, j + 1
        return None if same_end else (len(old) - 1, len(new) - 1)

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
