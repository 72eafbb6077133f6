"""What a warm round's branches take over from the last map.

Such a round sees each link again, but sends far too few flows to tell anew which trees are spread
over it, or which vantages it answers.
"""

import numpy as np

from hopfleet.core.findings import Findings
from hopfleet.core.job import Job
from hopfleet.maps import index as ix
from hopfleet.maps.arrays import NONE, Array, distinct, find, first_rows, inverse, search
from hopfleet.maps.branching.arcs import arcs_between, far_of, near_of, rows_at, rows_under
from hopfleet.maps.branching.steps import counted
from hopfleet.maps.compact import AddressBook
from hopfleet.maps.reader import Map

OLDEST_VIEW = 16  # rounds; every tree has been searched twice since
RIPPLE = 4  # routers before a change, whose choice among branches it is likely to alter
HUB_ARCS = 8  # of a router that sends few of its trees over any one


class Inheritance:
    """`index` is the new map's, as yet without branches."""

    def __init__(
        self, last: Map, job: Job, index: ix.Index, found: Findings, book: AddressBook
    ) -> None:
        self._old = old = last.index
        vantages, prefixes = last.ids_of(job)
        self._vantage = inverse(vantages, len(last.vantages))
        seen = np.flatnonzero(index.addresses.seen)
        self._address = np.append(seen, NONE)[find(book.address[seen], old.addresses.address)]
        self._was = inverse(self._address, len(book))
        kept, self._lapsed = book.columns(found["kept"]), book.columns(found["lapsed"])
        trees = np.append(old.prefixes.tree, NONE)[prefixes[kept["like"]]]
        self._kept = distinct(ix.pair_key(kept["tree"], trees)[trees != NONE])

    def views(self, fresh: ix.Views) -> ix.Views:
        """With the old ones, but for a vantage that now sees another face of the same router."""
        old = self._old
        if not len(old.views.key):
            return fresh
        was, age = ix.high(old.views.key), old.views.age + 1
        address, vantage = self._address[was], self._vantage[ix.low(old.views.key)]
        met = distinct(ix.pair_key(self._old_nodes(ix.high(fresh.key)), ix.low(fresh.key)))
        stands = (address != NONE) & (vantage != NONE) & (age <= OLDEST_VIEW)
        faces = np.flatnonzero(old.nodes.has_faces[was])
        stands[faces] &= find(met, ix.pair_key(old.nodes.node[was[faces]], vantage[faces])) == NONE
        key = np.append(fresh.key, ix.pair_key(address, vantage)[stands])
        rows = first_rows(key)
        return ix.Views(key[rows], np.append(fresh.age, age[stands])[rows])

    def taken(self, index: ix.Index, fresh: ix.Taken) -> ix.Taken:
        """With those of the trees that were kept, but for the steps that lead up to a change."""
        old = self._old
        if not len(old.taken.key):
            return fresh
        owners, rows = rows_under(old.taken.key, ix.low(self._kept))
        tree, was, links = (
            ix.high(self._kept)[owners],
            ix.low(old.taken.key[rows]),
            self._links(index),
        )
        arc_of = ix.high(old.bundles.key)
        is_gone = np.bincount(arc_of[links != NONE], minlength=len(old.arcs.key)) == 0
        key = old.arcs.key[arc_of[was]]
        near, far = ix.pair_key(tree, near_of(key)), ix.pair_key(tree, far_of(key))
        places = distinct(np.append(near, far))
        near, far = search(places, near), search(places, far)

        is_changed = np.zeros(len(places) + 1, bool)  # the last is for NONE
        is_changed[near[is_gone[arc_of[was]]]] = True
        lapsed = ix.pair_key(self._lapsed["tree"], self._old_nodes(self._lapsed["address"]))
        is_changed[find(places, lapsed)] = True
        is_changed[self._with_new_ways(index, links, places)] = True
        for _ in range(RIPPLE):
            is_changed[near[is_changed[far]]] = True

        stands = (links[was] != NONE) & ~is_changed[near]
        key = np.append(fresh.key, ix.pair_key(tree, links[was])[stands])
        return ix.Taken(*counted(key, np.append(fresh.flows, old.taken.flows[rows[stands]])))

    def _with_new_ways(self, index: ix.Index, links: Array, places: Array) -> Array:
        """The rows of `places`, which are keys (tree, old node), that a new arc may divert. At a
        hub that is unlikely, unless it leads to another router of the tree."""
        is_new = np.ones(len(index.arcs.key), bool)
        is_new[ix.high(index.bundles.key[links[links != NONE]])] = False
        known = np.flatnonzero(self._was != NONE)
        old_node = np.full(len(self._was), NONE)
        old_node[index.nodes.node[known]] = self._old_nodes(known)
        near, far = (old_node[end(index.arcs.key[is_new])] for end in (near_of, far_of))
        order = near.argsort()
        rows, arcs = rows_at(near[order], ix.low(places))
        degree = np.bincount(near_of(self._old.arcs.key), minlength=len(self._old.nodes.node))
        rejoins = find(places, ix.pair_key(ix.high(places[rows]), far[order[arcs]])) != NONE
        diverted: Array = rows[rejoins | (degree[ix.low(places[rows])] <= HUB_ARCS)]
        return diverted

    def _old_nodes(self, addresses: Array) -> Array:
        nodes: Array = np.append(self._old.nodes.node, NONE)[self._was[addresses]]
        return nodes

    def _links(self, index: ix.Index) -> Array:
        """For each row of the old `Bundles`, the new one or NONE."""
        old = self._old.links.take(self._old.links.doubt == 0)
        before = _bundled(self._old, old.near, old.far, old.gap)
        now = _bundled(index, self._address[old.near], self._address[old.far], old.gap)
        rows = np.full(len(self._old.bundles.key), NONE)
        np.maximum.at(rows, before[before != NONE], now[before != NONE])
        return rows


def _bundled(index: ix.Index, near: Array, far: Array, gap: Array) -> Array:
    return find(index.bundles.key, ix.pair_key(arcs_between(index, near, far, gap), far))
