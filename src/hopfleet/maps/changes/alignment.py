"""Two maps side by side: ids that both share, and which last hops are branches of one another."""

from functools import cache, cached_property

import numpy as np

from hopfleet.core.arrays import NONE, Array, components, distinct, find
from hopfleet.core.probes import Outcome
from hopfleet.mapfile import index as ix
from hopfleet.maps.reader import Map


class Side:
    """One of the two maps. `shared` and `router` give its addresses ids common to both."""

    other: "Side"

    def __init__(self, map_: Map, shared: Array, router: Array) -> None:
        self.map, self.index = map_, map_.index
        self.shared, self.router = shared, router
        replies, links, node = self.index.replies, self.index.links, self.index.nodes.node
        self.node = np.asarray(node if len(node) else self.index.addresses.router)
        self._current = replies.key[:] & 0xFF != Outcome.LATE
        # By address: it answered before a route change in mid-round, and then never again.
        self.answered_before = np.zeros(len(router), bool)
        self.answered_before[replies.address[~self._current]] = True
        has_left = self.answered_before.copy()
        if has_left.any():
            has_left[replies.address[self._current]] = False
        self.answers = self.index.addresses.seen & ~has_left
        self.lasted = ~(has_left[links.near] | has_left[links.far])  # by row
        self.links = ix.pair_key(router[links.near], shared[links.far])  # by row
        self._forward = distinct(self.links[self.lasted])
        backward = ix.pair_key(ix.low(self.links), ix.high(self.links))
        self._backward = cache(lambda gap: distinct(backward[self.lasted & (links.gap == gap)]))

    @cached_property
    def answers_other(self) -> Array:
        """By address: whether it answered in the other round."""
        return np.isin(self.shared, self.other.shared[self.other.answers])

    def other_vantages(self, vantages: Array) -> Array:
        """The other map's ids for these, or NONE."""
        ids = [self.other.map.vantage_ids.get(each.name, NONE) for each in self.map.vantages]
        found: Array = np.array(ids, np.int64)[vantages]
        return found

    def other_prefixes(self, prefixes: Array) -> Array:
        each, places = np.unique(prefixes, return_inverse=True)
        found: Array = self.other.map.exact(self.index.prefixes.key[each])[places]
        return found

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

    def joins(self, router: int, far: int, gap: int) -> bool:
        return ix.joins(self._forward, self._backward(gap), router, far)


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
        self.old.other, self.new.other = self.new, self.old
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
