"""Which of a path's silent hops the round bears out. journal/silent-hops.md has the reasons."""

from typing import NamedTuple

import numpy as np

from hopfleet.core.probes import Outcome
from hopfleet.maps import index as ix
from hopfleet.maps.arcs import gap_of
from hopfleet.maps.arrays import NONE, Array, distinct, find, search, spans
from hopfleet.maps.inference.silences import Results, measured_steps
from hopfleet.maps.inference.walk import SILENT, WIDTH, is_complete, lengths


class Listing(NamedTuple):
    """Paths before their silences are judged. A key is (flat position, address)."""

    vantages: Array
    prefixes: Array
    cells: Array
    expected: Array  # sorted keys, by the spine and its branches
    listed: Array  # those, and the vantage's other replies that the path shows
    disputed: Array  # as in `Graphs`


def judge_silences(index: ix.Index, paths: Listing, results: list[Results]) -> tuple[Array, Array]:
    """The flat positions of the silent cells that are placed, and of those that must be unknown.

    A silence stands where the vantage's results place one. Elsewhere it must be as right as the hop
    before it or the hop after, and none of those results may speak against the path.
    """
    flat, (own, tree, base) = paths.cells.ravel(), results
    silent = np.flatnonzero(flat == SILENT)
    rows, hops = silent // WIDTH, silent % WIDTH + 1
    is_bypassed, is_grafted = _ways_in(index, paths, silent)
    is_inner = hops < _ends(index, paths, paths.listed)[rows]  # or else a flow may have ended

    def place(each: Results, missed: Array) -> Array:
        return np.asarray(each.placed.ravel()[silent] | missed.ravel()[silent] & is_inner)

    # A prefix may be in the wrong tree, and a tail on the wrong base. So results count only as far
    # as nearer ones fit the path.
    fitting = own.heard[find(paths.expected, own.heard) != NONE]
    fitting = fitting[is_complete(paths.cells)[ix.high(fitting) // WIDTH]]  # or else any reply fits
    is_placed = place(own, own.likely(fitting))
    is_astray = _are_astray(index, paths, own.heard, silent)
    is_placed |= place(tree, tree.missed) & ~is_astray
    is_astray |= _are_astray(index, paths, tree.heard, silent)
    is_answered = np.isin(silent, ix.high(np.append(own.heard, tree.heard)))
    is_placed |= place(base, base.missed) & ~(is_astray | is_grafted | is_answered)

    is_astray |= is_answered | (hops > _undisputed(index, paths)[rows])
    is_astray |= is_dead_end(index, paths.vantages[rows], paths.prefixes[rows], hops)
    is_astray |= _are_shifted(index, paths, np.append(tree.heard, base.heard))[rows]
    is_loose = is_bypassed & _have_rivals(index, paths.listed, silent)
    return silent[is_placed], silent[~is_placed & (is_astray | is_loose)]


def _are_astray(index: ix.Index, paths: Listing, heard: Array, silent: Array) -> Array:
    """Whether replies that the path does not expect bear on each silence."""
    strays = heard[find(paths.expected, heard) == NONE]
    is_astray: Array = _after_strays(index, paths.cells.ravel(), paths.expected, heard)[silent]
    is_astray |= silent % WIDTH >= _ends(index, paths, strays)[silent // WIDTH]
    return np.asarray(is_astray | _have_rivals(index, strays, silent))


def _are_shifted(index: ix.Index, paths: Listing, heard: Array) -> Array:
    """By path, whether one of its routers answered from a distance at which no branch has it."""
    router, rows = index.addresses.router, ix.high(heard) // WIDTH
    places, listed, met = (
        ix.high(paths.expected),
        router[ix.low(paths.expected)],
        router[ix.low(heard)],
    )
    is_shifted = np.isin(ix.pair_key(rows, met), ix.pair_key(places // WIDTH, listed))
    is_shifted &= ~np.isin(ix.pair_key(ix.high(heard), met), ix.pair_key(places, listed))
    return np.bincount(rows[is_shifted], minlength=len(paths.cells)) > 0


def _runs(silent: Array) -> tuple[Array, Array]:
    """Where each one's run of silent cells starts and stops."""
    run = silent - np.arange(len(silent))
    return silent[run.searchsorted(run)], silent[run.searchsorted(run, "right") - 1] + 1


def _have_rivals(index: ix.Index, keys: Array, silent: Array) -> Array:
    """Whether one of the addresses right after each one's run can be reached without it. The
    builder has judged the silences with which a path starts."""
    if not len(index.entrances.least_gap):  # the first release's maps do not tell
        return np.zeros(len(silent), bool)
    start, stop = _runs(silent)
    owners, after = _at(keys, stop)
    is_rival = index.entrances.least_gap[after] < (stop - start)[owners]
    return np.asarray(np.bincount(owners[is_rival], minlength=len(silent)) * (start % WIDTH) > 0)


def _ways_in(index: ix.Index, paths: Listing, silent: Array) -> tuple[Array, Array]:
    """Whether some router right before each one's run was not seen to lead into it, and whether
    the listed flow's is such a one, and in the prefix's own tree rather than its base."""
    is_bypassed, is_grafted = np.zeros((2, len(silent)), bool)
    if len(index.nodes.node):
        start, _ = _runs(silent)
        owners, before = _at(paths.listed, start - 1)
        trees = index.prefixes.tree[paths.prefixes[silent[owners] // WIDTH]]
        which, arcs = measured_steps(index, trees, nodes := index.nodes.node[before])
        is_unseen = np.ones(len(owners), bool)
        is_unseen[which[gap_of(arcs) > (silent - start)[owners[which]]]] = False
        is_own = find(index.steps.key, ix.pair_key(trees, nodes)) != NONE
        is_own &= before == paths.cells.ravel()[start[owners] - 1]
        is_bypassed[owners[is_unseen]] = is_grafted[owners[is_unseen & is_own]] = True
    return is_bypassed, is_grafted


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
