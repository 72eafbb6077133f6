"""From spines to the graphs of all their branches, for many pairs at once."""

from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from hopfleet.maps import index as ix
from hopfleet.maps.arcs import arc_key, far_of, gap_of, near_of, rows_at, rows_under
from hopfleet.maps.arrays import (
    NONE,
    Array,
    distinct,
    find,
    first_rows,
    last_rows,
    run_starts,
    spans,
)
from hopfleet.maps.building.branching.crowding import in_use
from hopfleet.maps.building.branching.diamonds import REACH
from hopfleet.maps.building.branching.vetoes import are_shunned, for_tree_or_base
from hopfleet.maps.inference.walk import WIDTH, answering, is_complete


@dataclass(frozen=True)
class Graphs:
    """A *place* is a node on one pair's path, or its vantage. An *edge* leads to the next."""

    path: Array  # by place, in order
    node: Array  # NONE for the vantage
    is_end: Array
    near: Array  # by edge: places, in order of `near`
    far: Array
    gap: Array
    on_spine: Array
    edge: Array  # by address that answers at an edge's far end, in order; the spine's comes first
    address: Array
    # Keys (path, node) from which its tree was seen only on other ways, none known to its end.
    disputed: Array


class _Spines:
    """The answering hops of whole paths that pass no node twice, end to end in flat arrays."""

    def __init__(self, index: ix.Index, cells: Array) -> None:
        path, column, address = answering(cells)
        node = index.nodes.node[address]
        keys = np.sort(ix.pair_key(path, node))
        usable = is_complete(cells)
        usable[ix.high(keys[1:][keys[1:] == keys[:-1]])] = False
        rows = usable[path]
        self.path, self.address, self.node = path[rows], address[rows], node[rows]
        self.starts = run_starts(self.path)
        self.stop = self.path.searchsorted(np.arange(len(cells)), "right")  # by path
        self.near = np.roll(self.node, 1)
        self.near[self.starts] = NONE
        self.gap = np.diff(column[rows], prepend=0) - 1
        self.gap[self.starts] = column[rows][self.starts]
        self.arc = find(index.arcs.key, arc_key(self.near, self.node, self.gap))

    def ahead(self, rows: Array, most: int) -> tuple[Array, Array]:
        """Each of `rows` and those after it on its path, after its position."""
        return spans(rows, np.minimum(rows + most, self.stop[self.path[rows]]))


class _Moves(NamedTuple):
    """Nodes or arcs on some paths, each with the first row of the spine that lies ahead."""

    row: Array
    what: Array

    def take(self, rows: Array) -> "_Moves":
        return _Moves(self.row[rows], self.what[rows])


def _together(*moves: _Moves) -> _Moves:
    return _Moves(*map(np.concatenate, zip(*moves, strict=True)))


def widen(index: ix.Index, cells: Array, vantages: Array, prefixes: Array) -> Graphs:
    """`cells` are the spines, from `walk_masked`. One that cannot be widened gets no places."""
    trees = index.prefixes.tree[prefixes]
    growth = _Growth(index, spines := _Spines(index, cells), trees)
    inner = np.flatnonzero(spines.near != NONE)
    arcs = growth.measured(_Moves(inner, spines.near[inner]))
    refuted = growth.refuted(arcs)
    inner = np.setdiff1d(inner, refuted)
    arcs = _together(arcs, growth.twins(_Moves(inner, spines.arc[inner])))
    while len(arcs.row):
        growth.follow(arcs)
        arcs = growth.twins(growth.rejoining())
    ends = np.concatenate(growth.ends)
    return _graphs(index, spines, growth.arcs, ends, refuted, vantages, trees)


class _Growth:
    """The arcs that are found beside the spines."""

    def __init__(self, index: ix.Index, spines: _Spines, trees: Array) -> None:
        self._index, self._spines, self._trees = index, spines, trees[spines.path]
        self._bases = _bases(index, spines, self._trees)
        places = ix.pair_key(spines.path, spines.node)
        self._spine_rows = places.argsort()
        self._spine_places = self._visited = places[self._spine_rows]
        self._spine_arcs = np.sort(ix.pair_key(spines.path, spines.arc))
        self.arcs = np.zeros(0, np.int64)  # keys (path, arc), in order
        self.ends = [places[spines.stop[spines.path[spines.starts]] - 1]]  # keys (path, node)
        self._rejoined = self.arcs  # keys (row, arc)

    def _keys(self, moves: _Moves) -> Array:
        return ix.pair_key(self._spines.path[moves.row], moves.what)

    def follow(self, arcs: _Moves) -> None:
        """Add these arcs, and a way on from each node that is new."""
        while len(arcs.row):
            keys = self._keys(arcs)
            self.arcs = distinct(np.append(self.arcs, keys[find(self._spine_arcs, keys) == NONE]))
            nodes = _Moves(arcs.row, far_of(self._index.arcs.key[arcs.what]))
            rows = first_rows(keys := self._keys(nodes))
            rows = rows[find(self._visited, keys[rows]) == NONE]
            self._visited = np.sort(np.append(self._visited, keys[rows]))
            arcs, lost = self.steps(nodes.take(rows))
            bases = self._index.prefixes.base[self._trees[lost.row]]
            guessed = _guess(self._index, self._spines, lost, bases, self._bases[lost.row] != NONE)
            arcs = _together(arcs, guessed)

    def steps(self, nodes: _Moves) -> tuple[_Moves, _Moves]:
        """The tree's own arcs from these nodes, and the nodes that it does not have."""
        steps = self._index.steps
        owners, rows = rows_at(steps.key, ix.pair_key(self._trees[nodes.row], nodes.what))
        arcs = _Moves(nodes.row[owners], steps.arc[rows])
        self.ends.append(self._keys(nodes.take(owners[arcs.what == NONE])))
        is_lost = np.bincount(owners, minlength=len(nodes.row)) == 0
        return arcs.take(arcs.what != NONE), nodes.take(is_lost)

    def measured(self, nodes: _Moves) -> _Moves:
        """The arcs that flows were seen to take from these nodes of the spines. A step that was
        only inferred is no reason to leave a spine."""
        steps, found = self._index.steps, []
        for trees in self._trees, self._bases:
            owners, rows = rows_at(steps.key, ix.pair_key(trees[nodes.row], nodes.what))
            found.append(_Moves(nodes.row[owners], steps.arc[rows]).take(steps.measured[rows]))
        self.steps(nodes)  # for the ends among them
        return _together(*found)

    def refuted(self, taken: _Moves) -> Array:
        """The rows of the spines whose arc is neither among these steps nor among their twins."""
        spines, (owners, twins) = self._spines, self._twins(taken)
        ways = _together(taken, _Moves(taken.row[owners], twins.what))
        rows = np.setdiff1d(taken.row, ways.row[ways.what == spines.arc[ways.row]])
        # A reply from an address with several ways in is no step, but it may have come by this one.
        index, address = self._index, spines.address[rows]
        is_heard = for_tree_or_base(index, index.responders.key, self._trees[rows], address)
        return np.compress(~is_heard | (spines.arc[rows] == NONE), rows)

    def rejoining(self) -> _Moves:
        """The arcs newly known to lead back to the spine, with the first row that they reach."""
        key, path = self._index.arcs.key[ix.low(self.arcs)], ix.high(self.arcs)
        near, far = (
            self._visited.searchsorted(ix.pair_key(path, f(key))) for f in (near_of, far_of)
        )
        nowhere = len(self._spine_rows)
        row = np.full(len(self._visited), nowhere)
        row[self._visited.searchsorted(self._spine_places)] = self._spine_rows
        aside = row[near] == nowhere
        while (sooner := aside & (row[far] < row[near])).any():
            np.minimum.at(row, near[sooner], row[far[sooner]])
        back = row[far] != nowhere
        found = ix.pair_key(row[far], ix.low(self.arcs))[back]
        fresh = found[find(self._rejoined, found) == NONE]
        self._rejoined = np.sort(found)
        return _Moves(ix.high(fresh), ix.low(fresh))

    def twins(self, arcs: _Moves) -> _Moves:
        """The other sides of the diamonds that begin with these arcs and end on the spine."""
        _, twins = self._twins(arcs)
        return twins.take(~are_shunned(self._index, self._trees[twins.row], twins.what))

    def _twins(self, arcs: _Moves) -> tuple[Array, _Moves]:
        forks, spines = self._index.forks, self._spines
        owners, ahead = spines.ahead(arcs.row, REACH)
        which, rows = rows_at(forks.key, ix.pair_key(arcs.what[owners], spines.node[ahead]))
        return owners[which], _Moves(ahead[which], forks.arc[rows])


def _bases(index: ix.Index, spines: _Spines, trees: Array) -> Array:
    """By row: the tree's base if the path has not been grafted before it, or else NONE."""
    is_own = find(index.onward.key, ix.pair_key(trees, spines.address)) != NONE
    has_step = find(index.steps.key, ix.pair_key(trees, spines.node)) != NONE
    own = np.flatnonzero(is_own | (has_step & index.nodes.has_faces[spines.address]))
    graft = np.full(len(spines.stop), len(trees))
    np.minimum.at(graft, spines.path[own], own)
    return np.where(np.arange(len(trees)) <= graft[spines.path], index.prefixes.base[trees], NONE)


def _guess(
    index: ix.Index, spines: _Spines, nodes: _Moves, bases: Array, is_before: Array
) -> _Moves:
    """The way on from nodes that the tree does not have, by other trees' ways to the spine.

    For a node that `is_before` the graft, the base's ways count. Others part with this tree
    somewhere, so one arc must lead both furthest along the spine and to more of its nodes, and the
    base must not take another. Or else the branch is left open.
    """
    owners, ahead = spines.ahead(nodes.row, WIDTH)
    which, rows = rows_at(index.leads.key, ix.pair_key(nodes.what[owners], spines.node[ahead]))
    leads = ix.pair_key(owners[which], index.leads.arc[rows])
    choices, votes = np.unique(leads, return_counts=True)
    owner, furthest = ix.high(choices), ahead[which][last_rows(leads)]
    best = np.lexsort((votes, furthest, owner))[last_rows(owner)]
    rivals = np.zeros(len(nodes.row), int)
    np.maximum.at(rivals, np.delete(owner, best), np.delete(votes, best))
    best = best[votes[best] > rivals[owner[best]]]
    # Any way may cross the spine once. It has joined if it stays for another node, or ends.
    is_last = furthest[best] == spines.stop[spines.path[furthest[best]]] - 1
    best = best[(votes[best] > 1) | is_last]

    known, rows = rows_at(index.steps.key, ix.pair_key(bases, nodes.what))
    in_base = find(choices, ix.pair_key(known, index.steps.arc[rows]))
    best = best[~np.isin(owner[best], known) | np.isin(best, in_base)]
    best = distinct(np.append(best, in_base[(in_base != NONE) & is_before[known]]))
    return _Moves(nodes.row[owner[best]], ix.low(choices[best]))


def _graphs(
    index: ix.Index,
    spines: _Spines,
    found: Array,
    ends: Array,
    refuted: Array,
    vantages: Array,
    trees: Array,
) -> Graphs:
    """`found` and `ends` are keys (path, arc) and (path, node). `refuted` are rows of `spines`."""
    key = index.arcs.key[ix.low(found)]
    path = np.concatenate([spines.path, ix.high(found)])
    near = ix.pair_key(path, np.concatenate([spines.near, near_of(key)]) + 1)
    far = ix.pair_key(path, np.concatenate([spines.node, far_of(key)]) + 1)
    kept, disputed = _without(near, far, ends + 1, refuted)
    order = np.flatnonzero(kept)[near[kept].argsort(kind="stable")]
    places = distinct(np.concatenate([near[order], far[order]]))
    near, far = places.searchsorted(near[order]), places.searchsorted(far[order])
    arc = np.concatenate([spines.arc, ix.low(found)])[order]
    own = np.append(spines.address, np.full(len(found), NONE))[order]
    edge, address = _addresses(
        index, near, far, arc, own, vantages[path[order]], trees[path[order]]
    )
    is_end = find(np.sort(ends + 1), places) != NONE
    gap = np.concatenate([spines.gap, gap_of(key)])[order]
    return Graphs(
        ix.high(places),
        ix.low(places) - 1,
        is_end,
        near,
        far,
        gap,
        own != NONE,
        edge,
        address,
        ix.pair_key(spines.path, spines.near)[refuted[np.isin(spines.path[refuted], disputed)]],
    )


def _without(near: Array, far: Array, ends: Array, refuted: Array) -> tuple[Array, Array]:
    """The edges that flows get to without the `refuted` ones. A path on which none would get to
    an end keeps all its edges, and is among the second result."""
    path, cut = ix.high(near), distinct(ix.high(near[refuted]))
    kept = ~np.isin(path, cut)
    waiting = np.setdiff1d(np.flatnonzero(~kept), refuted)
    reached = cut << 32  # the vantages
    while (is_next := np.isin(near[waiting], reached)).any():
        kept[waiting[is_next]] = True
        reached, waiting = far[waiting[is_next]], waiting[~is_next]
    disputed = np.setdiff1d(cut, path[kept & np.isin(far, ends)])
    return kept | np.isin(path, disputed), disputed


def _addresses(
    index: ix.Index, near: Array, far: Array, arc: Array, own: Array, vantage: Array, tree: Array
) -> tuple[Array, Array]:
    """The addresses at the far end of each edge. `own` is the spine's, or NONE."""
    edge, links = rows_under(index.bundles.key, arc)
    address = ix.low(index.bundles.key[links])
    plain = ~index.nodes.has_faces[address]
    used = ~plain
    used[plain] = in_use(index.company, near, arc, edge[plain], links[plain])
    used[plain] &= ~for_tree_or_base(index, index.unused.key, tree[edge[plain]], links[plain])
    owners, rows = rows_under(index.cuts.key, links)
    which, then = rows_at(near, far[edge[owners]])
    is_cut = far_of(index.arcs.key[arc[then]]) == ix.low(index.cuts.key[rows[which]])
    used[owners[which[is_cut]]] = False
    edge, address = edge[used], address[used]
    turning = np.flatnonzero(~plain[used])
    rows = find(index.faces.key, ix.pair_key(vantage[edge[turning]], address[turning]))
    address[turning] = NONE
    address[turning[rows != NONE]] = index.faces.face[rows[rows != NONE]]
    edge, address = edge[address != NONE], address[address != NONE]

    # A spine is joined by routers, so its own address may be another link's. It is a last resort.
    bare = np.flatnonzero((own != NONE) & (np.bincount(edge, minlength=len(arc)) == 0))
    edge, address = np.append(edge, bare), np.append(address, own[bare])
    rows = first_rows(ix.pair_key(edge << 1 | (address != own[edge]), address))
    return edge[rows], address[rows]
