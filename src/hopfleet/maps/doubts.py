"""Which of a path's silent hops the round bears out. journal/silent-hops.md has the reasons."""

from typing import NamedTuple

import numpy as np

from hopfleet.core.probes import Outcome
from hopfleet.maps import index as ix
from hopfleet.maps.arrays import NONE, Array, distinct, find, first_rows, hashed, search, spans
from hopfleet.maps.branching.arcs import arc_key, far_of, gap_of, rows_at
from hopfleet.maps.walk import SILENT, WIDTH, is_complete, lengths


class Listing(NamedTuple):
    """Paths before their silences are judged. A key is (flat position, address)."""

    vantages: Array
    prefixes: Array
    cells: Array
    expected: Array  # sorted keys, by the spine and its branches
    own: Array  # keys, of the pair's replies
    lent: Array  # and of its vantage's toward the tree's prefix
    disputed: Array  # as in `Graphs`
    stretched: Array  # as in `Layers`


def doubted_silences(index: ix.Index, paths: Listing) -> Array:
    """The flat positions of the silent cells that must be unknown."""
    flat = paths.cells.ravel()
    silent = np.flatnonzero(flat == SILENT)
    rows, hops = silent // WIDTH, silent % WIDTH + 1
    vantages, prefixes = paths.vantages[rows], paths.prefixes[rows]
    sighted = distinct(np.append(paths.own, paths.lent))

    doubted = _after_strays(index, flat, paths.expected, sighted)[silent]
    doubted |= hops > _undisputed(index, paths)[rows]
    is_shown = is_belied = np.zeros(len(silent), bool)
    if len(index.entrances.least_gap):
        silences = _Silences(index, paths, silent)
        doubted |= silences.are_rivalled(sighted)
        doubted[doubted] = ~silences.are_reached(doubted, sighted)
        is_shown = silences.are_shown(sighted)
        # The prefix may be in the wrong tree, so only its own results outweigh its own replies.
        is_belied = silences.are_belied(paths.own) & ~silences.are_shown(distinct(paths.own))
        is_belied &= ~was_missed(index, vantages, prefixes, hops)
    is_unmet = ~was_met(index, vantages, prefixes, hops)
    doubted &= is_unmet
    # A pair's reply shows that some longer flow exists, but not that it is this one.
    is_answered = np.isin(silent, ix.high(paths.own))
    is_belied = is_belied | (np.isin(rows, paths.stretched) & is_answered & is_unmet)
    is_expected = find(paths.expected, paths.own) != NONE
    doubted |= _are_unexplained(index, paths, silent, paths.own[is_expected])
    is_past_end = hops > _ends(index, paths, paths.own[~is_expected])[rows]
    return silent[doubted & ~is_shown | is_belied | is_past_end]


class _Silences:
    """Silent cells, and what the hops before and after each one's run say of it."""

    def __init__(self, index: ix.Index, paths: Listing, places: Array) -> None:
        self._index, self._paths, self._places = index, paths, places
        run = places - np.arange(len(places))
        self._start = places[run.searchsorted(run)]
        self._stop = places[run.searchsorted(run, "right") - 1] + 1
        self._is_inner = self._start % WIDTH > 0  # the builder has judged the start of a path

    def are_shown(self, sighted: Array) -> Array:
        """Whether the vantage met an address after it that only silent routers lead to."""
        return self._is_followed(sighted, by_rival=False)

    def are_rivalled(self, sighted: Array) -> Array:
        """Whether the hop after it may be right without it. That is no matter where the tree's
        flows crossed it from the hop before."""
        expected = self._paths.expected
        rivalled = self._is_followed(expected, by_rival=True) & self._is_inner
        rivalled[rivalled] = self._are_unvouched(rivalled)
        rivalled |= self.are_belied(sighted)
        return rivalled

    def are_belied(self, sighted: Array) -> Array:
        """Whether the vantage met a rival after it, which the path does not expect there."""
        unexpected = distinct(sighted[find(self._paths.expected, sighted) == NONE])
        belied: Array = self._is_followed(unexpected, by_rival=True) & self._is_inner
        return belied

    def are_reached(self, chosen: Array, sighted: Array) -> Array:
        """Whether the tree's measured steps lead into it from a router that the vantage met."""
        index, steps, wanted = self._index, self._index.steps, self._places[chosen]
        trees, reached = index.prefixes.tree[self._paths.prefixes], np.zeros(len(wanted), bool)
        last = np.full(len(trees), NONE)
        last[wanted // WIDTH] = wanted
        met = ix.pair_key(ix.high(sighted), index.nodes.node[ix.low(sighted)])
        while len(met := distinct(met[ix.high(met) < last[ix.high(met) // WIDTH]])):
            owners, rows = rows_at(
                steps.key, ix.pair_key(trees[ix.high(met) // WIDTH], ix.low(met))
            )
            taken = steps.measured[rows]
            after, arcs = ix.high(met[owners[taken]]) + 1, index.arcs.key[steps.arc[rows[taken]]]
            reached |= np.isin(wanted, spans(after, after + gap_of(arcs))[1])
            fits = after % WIDTH + gap_of(arcs) < WIDTH
            met = ix.pair_key(after + gap_of(arcs), far_of(arcs))[fits]
        return reached

    def _are_unvouched(self, chosen: Array) -> Array:
        """Whether no router of the hop before was seen to lead into it, or one that was not has a
        way round it. Any vantage's flow toward the tree counts right after that router, and its
        own at that hop. Before a graft, flows toward the base count."""
        index, steps = self._index, self._index.steps
        places, start = self._places[chosen], self._start[chosen]
        owners, addresses = _at(self._paths.expected, start - 1)
        rows, columns = np.divmod(places[owners], WIDTH)
        nodes, trees = index.nodes.node[addresses], index.prefixes.tree[self._paths.prefixes[rows]]
        is_own = find(steps.key, ix.pair_key(trees, nodes)) != NONE
        trees = np.where(is_own, trees, index.prefixes.base[trees])
        crossed = was_missed(index, self._paths.vantages[rows], trees, columns + 1)
        which, taken = rows_at(steps.key, ix.pair_key(trees, nodes))
        which, arcs = which[steps.measured[taken]], steps.arc[taken][steps.measured[taken]]
        crossed[which[gap_of(index.arcs.key[arcs]) > (places - start)[owners[which]]]] = True
        unvouched: Array = np.bincount(owners[crossed], minlength=len(places)) == 0
        is_lost = find(steps.key, ix.pair_key(trees, nodes)) == NONE
        others = np.flatnonzero(is_lost & ~crossed & ~unvouched[owners])
        stop = self._stop[chosen][owners[others]]
        is_open = self._lead_round(
            nodes[others], start[owners[others]], places[owners[others]], stop
        )
        unvouched[owners[others[is_open]]] = True
        return unvouched

    def _lead_round(self, nodes: Array, start: Array, places: Array, stop: Array) -> Array:
        """Whether arcs lead from each node before `start` to one that is listed at `stop`, by a
        router that answers at its place."""
        arcs, expected = self._index.arcs.key, self._paths.expected
        listed = np.sort(ix.pair_key(ix.high(expected), self._index.nodes.node[ix.low(expected)]))
        leads = np.zeros(len(nodes), bool)
        which, at = np.arange(len(nodes)), start - 1
        while len(which):
            owners, rows = spans(
                *(search(arcs, arc_key(nodes + n, 0 * nodes, 0 * nodes)) for n in (0, 1))
            )
            which, before, nodes = which[owners], at[owners], far_of(arcs[rows])
            at = before + gap_of(arcs[rows]) + 1
            fits = (places[which] <= before) | (places[which] >= at)
            has_arrived = (
                fits & (at == stop[which]) & (find(listed, ix.pair_key(at, nodes)) != NONE)
            )
            leads[which[has_arrived]] = True
            going = np.flatnonzero(fits & (at < stop[which]))
            going = going[first_rows(hashed(which[going], at[going], nodes[going]))]
            which, at, nodes = which[going], at[going], nodes[going]
        return leads

    def _is_followed(self, keys: Array, *, by_rival: bool) -> Array:
        """A *rival* is an address to which a link leads across fewer silent hops."""
        owners, addresses = _at(keys, self._stop)
        is_rival = self._index.entrances.least_gap[addresses] < (self._stop - self._start)[owners]
        return np.bincount(owners[is_rival == by_rival], minlength=len(self._places)) > 0


def was_met(index: ix.Index, vantages: Array, prefixes: Array, hops: Array) -> Array:
    """Whether the vantage met a silence at that hop, toward the prefix or its tree's."""
    trees = index.prefixes.tree[prefixes]
    met: Array = was_missed(index, vantages, prefixes, hops)
    return met | was_missed(index, vantages, trees, hops)


def was_missed(index: ix.Index, vantages: Array, prefixes: Array, hops: Array) -> Array:
    """Whether a probe to each of these hops went unanswered."""
    keys = ix.reply_key(prefixes, vantages, hops, Outcome.UNANSWERED)
    missed: Array = find(index.misses.key, keys) != NONE
    return missed


def is_dead_end(index: ix.Index, vantages: Array, prefixes: Array, hops: Array) -> Array:
    """Whether the probes that went unanswered there may have been past the end of their flows."""
    keys = ix.reply_key(prefixes, vantages, hops, Outcome.UNANSWERED)
    dead: Array = find(index.dead_ends.key, keys) != NONE
    return dead


def _at(keys: Array, places: Array) -> tuple[Array, Array]:
    """The addresses of the sorted keys at each place, after its position."""
    owners, rows = spans(search(keys, places << 32), search(keys, places + 1 << 32))
    return owners, ix.low(keys[rows])


def _after_strays(index: ix.Index, flat: Array, expected: Array, sighted: Array) -> Array:
    """Which cells are at or next to a hop where the vantage found only unexpected routers. If a
    link leads on from one, that way may be longer or shorter, and all later cells count too."""
    router, places = index.addresses.router, ix.high(sighted)
    stray = np.zeros(flat.size + 2, bool)
    stray[places + 1] = (flat[places] >= 0) | (flat[places] == SILENT)
    expected = expected[stray[ix.high(expected) + 1]]
    routers = distinct(ix.pair_key(ix.high(expected), router[ix.low(expected)]))
    stray[places[find(routers, ix.pair_key(places, router[ix.low(sighted)])) != NONE] + 1] = False
    parting = np.zeros(flat.size, bool)
    parting[
        places[
            stray[places + 1] & (find(index.links.near, ix.low(sighted).astype(np.int32)) != NONE)
        ]
    ] = True
    after: Array = np.logical_or.accumulate(parting.reshape(-1, WIDTH), axis=1).ravel()
    after |= stray[:-2] | stray[1:-1] | stray[2:]
    return after


def _are_unexplained(index: ix.Index, paths: Listing, silent: Array, fitting: Array) -> Array:
    """Whether each is a dead end that no `fitting` reply of its pair accounts for. One from as far
    on does, and so does one from the last router on a shorter branch."""
    rows, hops = silent // WIDTH, silent % WIDTH + 1
    owners, columns = np.divmod(ix.high(fitting), WIDTH)
    reached = np.zeros(len(paths.cells), int)
    np.maximum.at(reached, owners, columns + 1)
    is_explained = (reached[rows] >= hops) | (_ends(index, paths, fitting)[rows] < hops)
    is_explained &= is_complete(paths.cells)[rows]  # or else any reply fits
    is_dead = is_dead_end(index, paths.vantages[rows], paths.prefixes[rows], hops)
    unexplained: Array = is_dead & ~is_explained
    return unexplained


def _undisputed(index: ix.Index, paths: Listing) -> Array:
    """How many hops of each path come before any that its tree's flows dispute."""
    hops = np.full(len(paths.cells), WIDTH)
    if len(paths.disputed):
        rows, columns = np.divmod(ix.high(paths.expected), WIDTH)
        nodes = ix.pair_key(rows, index.nodes.node[ix.low(paths.expected)])
        is_disputed = np.isin(nodes, paths.disputed)
        np.minimum.at(hops, rows[is_disputed], columns[is_disputed] + 1)
        hops[ix.high(np.setdiff1d(paths.disputed, nodes))] = 0
    return hops


def _ends(index: ix.Index, paths: Listing, own: Array) -> Array:
    """The first hop at which each pair has met its last router, by these of its replies. Its probes
    to later hops may have been past the end."""
    node = index.nodes.node if len(index.nodes.node) else index.addresses.router
    cells, met = paths.cells, ix.low(own)
    rows, columns = np.divmod(ix.high(own), WIDTH)
    last = cells[rows, lengths(cells)[rows] - 1]
    is_last = (last >= 0) & (node[np.maximum(last, 0)] == node[met])
    is_last |= met == index.prefixes.last_hop[paths.prefixes[rows]]
    ended = np.full(len(cells), WIDTH)
    np.minimum.at(ended, rows[is_last], columns[is_last] + 1)
    return ended
