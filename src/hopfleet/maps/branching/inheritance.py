"""What a warm round's branches take over from the last map.

Such a round sees each link again, but sends far too few flows to tell anew which trees are spread
over it, or which vantages it answers.
"""

from concurrent.futures import Executor

import numpy as np

from hopfleet.core.findings import Findings
from hopfleet.core.job import Job
from hopfleet.maps import index as ix
from hopfleet.maps.arrays import (
    NONE,
    Array,
    components,
    distinct,
    find,
    first_rows,
    hashed,
    inverse,
    joined,
    neighbours,
    run_starts,
    search,
)
from hopfleet.maps.branching.arcs import arcs_between, far_of, near_of, rows_under
from hopfleet.maps.branching.steps import tree_ranges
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

    def nodes(self, index: ix.Index, node: Array, identity: Array) -> Array:
        """Join the addresses of an old node that still have one identity and lead to one address,
        unless they have confirmed aliases. Too few flows have paired its ways in and out anew."""
        if not len(self._old.nodes.node):
            return node
        links, router = index.links, index.addresses.router
        is_placed = (np.bincount(router)[router] > 1) | (index.addresses.inventory != NONE)
        was = self._old_nodes(links.near)
        rows = (links.doubt == 0) & (links.gap == 0) & (was != NONE) & ~is_placed[links.near]
        way = hashed(was, identity[links.near], links.far)[rows]
        _, a, b = neighbours(distinct(ix.pair_key(search(distinct(way), way), links.near[rows])))
        whole: Array = components(len(node), node[a], node[b])[node]
        return whole

    def taken(self, index: ix.Index, fresh: ix.Taken, pool: Executor) -> ix.Taken:
        """With those of the trees that were kept, but for the steps that lead up to a change."""
        old = self._old
        if not len(old.taken.key):
            return fresh
        links, arc_of = self._links(index), ix.high(old.bundles.key)
        is_gone = np.bincount(arc_of[links != NONE], minlength=len(old.arcs.key)) == 0
        has_new_way = self._has_new_way(index, links)
        lapsed = ix.pair_key(self._lapsed["tree"], self._old_nodes(self._lapsed["address"]))

        def part(seen: slice, kept: slice) -> tuple[Array, Array]:
            owners, rows = rows_under(old.taken.key, ix.low(self._kept[kept]))
            tree, was = ix.high(self._kept[kept])[owners], ix.low(old.taken.key[rows])
            arcs = old.arcs.key[arc_of[was]]
            stands = _standing(tree, arcs, is_gone[arc_of[was]], lapsed)
            stands &= (links[was] != NONE) & ~has_new_way[near_of(arcs)]
            key = np.append(fresh.key[seen], ix.pair_key(tree, links[was])[stands])
            flows = np.append(fresh.flows[seen], old.taken.flows[rows[stands]])
            order = key.argsort()
            starts = run_starts(key[order])
            # Replays and checks send the same flows in every round, which a sum would count again.
            return key[order[starts]], np.maximum.reduceat(flows[order], starts)

        parts = pool.map(part, *tree_ranges(fresh.key, self._kept))
        return ix.Taken(*(joined(each, pool) for each in zip(*parts, strict=True)))

    def _has_new_way(self, index: ix.Index, links: Array) -> Array:
        """For each old node, whether a new arc may divert its trees. At a hub that is unlikely.

        Most such arcs were only missed before, so the routers that lead here keep their steps.
        """
        is_new = np.ones(len(index.arcs.key), bool)
        is_new[ix.high(index.bundles.key[links[links != NONE]])] = False
        known = np.flatnonzero(self._was != NONE)
        old_node = np.full(len(self._was), NONE)
        old_node[index.nodes.node[known]] = self._old_nodes(known)
        near, count = old_node[near_of(index.arcs.key[is_new])], len(self._old.nodes.node)
        degree = np.bincount(near_of(self._old.arcs.key), minlength=count)
        return (np.bincount(near[near != NONE], minlength=count) > 0) & (degree <= HUB_ARCS)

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


def _standing(tree: Array, arcs: Array, is_cut: Array, lapsed: Array) -> Array:
    """Whether each tree's old step, given by its arc's key, lies far enough before any change.
    `is_cut` marks those whose arc is gone, and `lapsed` are keys (tree, node)."""
    near, far = ix.pair_key(tree, near_of(arcs)), ix.pair_key(tree, far_of(arcs))
    places = distinct(np.append(near, far))
    near, far = search(places, near), search(places, far)
    steps = np.bincount(near, minlength=len(places))
    is_changed = np.zeros(len(places) + 1, bool)  # the last is for NONE
    is_changed[find(places, lapsed)] = True
    for _ in range(RIPPLE):
        is_changed[near[is_changed[far]]] = True
        # A router that still has one of its old steps is as far from the tree's end as it was.
        is_dead = (np.bincount(near[is_cut], minlength=len(places)) == steps) & (steps > 0)
        is_cut = is_cut | is_dead[far]
    stands: Array = ~is_changed[near] & ~is_cut
    return stands


def _bundled(index: ix.Index, near: Array, far: Array, gap: Array) -> Array:
    return find(index.bundles.key, ix.pair_key(arcs_between(index, near, far, gap), far))
