"""What links' delays say of a pair's round trip. Most pairs have no times of their own.

A way's links add up to its round trip, and a router that is slow to answer cancels out between the
link into it and the one out. So each pair is given the way whose sum has changed the most.
"""

from collections.abc import Callable
from dataclasses import replace
from typing import NamedTuple

import numpy as np

from hopfleet.core.arrays import NONE, Array, find, first_rows, hashed, last_rows, run_starts
from hopfleet.evidence.link_views import find_views
from hopfleet.evidence.sightings import link_key
from hopfleet.mapfile import index as ix
from hopfleet.mapfile.arcs import rows_under
from hopfleet.maps.changes.alignment import Alignment, Side
from hopfleet.maps.changes.latency import LEAST_MS, Timing, matters
from hopfleet.maps.changes.ways import Ways

WITNESSES = 2  # vantages, routers or answers of a target, that confirm a change
SPREADS = 3  # by which two delays must differ, if different vantages measured them
TELLING_MS = 2 * LEAST_MS  # at one link, which leaves its pairs in doubt whatever their sums
LONGER_BRANCHES = 4  # steps by which a pair's ways may exceed the one whose length is known


class _Sums(NamedTuple):
    """Of round trips, in ms."""

    before: Array
    change: Array
    confirmed: Array  # the part of `change` that has its witnesses


class Delays:
    def __init__(self, both: Alignment) -> None:
        self._old, self._new = old, new = both.old, both.new
        self._earlier = find(np.asarray(old.shared), new.shared)  # by address
        links, (sums, is_timed) = new.index.links, _link_changes(both, self._times)
        # A way does not tell which of the routers that lead on alike it passed.
        keys = link_key(new.node[links.near], links.far[:], links.gap[:])
        order = np.argsort(-abs(sums.change), kind="stable")
        rows = order[first_rows(keys[order])]
        self._keys, self._links = keys[rows], np.pad(np.array(sums)[:, rows], ((0, 0), (0, 1)))
        self._is_timed = np.append(is_timed[rows], False)

    def compare(self, ways: Ways) -> Timing:
        """Of pairs that have kept these ways of the new map."""
        own = self._times(ways.address, ways.vantages[ways.pair])
        shift = np.nan_to_num(own[1] - own[0])
        is_first = ways.near == NONE
        links = find(self._keys, link_key(ways.near, ways.address, ways.gap))
        steps = self._links[:, links]
        steps[1, is_first] = shift[is_first]
        tails = self._tails(ways.prefixes)
        count = len(ways.prefixes)
        is_calm = np.bincount(ways.pair, abs(steps[1]), count) + abs(tails.change) < LEAST_MS
        kept = ~is_calm[ways.pair]
        sums = _most_changed(ways.take(kept), _Sums(*steps[:, kept]), own[0, kept])
        goes_on = ~matters(sums.before, sums.before + sums.change)
        before, change, confirmed = np.array(sums) + np.array(tails) * goes_on
        rtt_ms = np.array([before, before + change]).clip(0)
        differs = matters(*rtt_ms)
        is_shown = differs & (abs(change - confirmed) < np.minimum(LEAST_MS, abs(change) / 2))
        is_shown &= ~ways.side.index.prefixes.loops(ways.prefixes)

        # Its vantage's replies may come back by another way, which no link's delay shows.
        timed = np.flatnonzero(~np.isnan(own.sum(axis=0)))
        timed = timed[own[:, timed].min(axis=0).argsort()]
        is_further = np.ones(count, bool)
        for _ in range(WITNESSES):  # one router may just be slow to answer
            last = last_rows(ways.pair[timed])
            is_further &= ways.pairs_with(timed[last][matters(*own[:, timed[last]])])
            timed = np.delete(timed, last)
        untimed = np.flatnonzero(~self._is_timed[links] & ~is_first & np.isnan(own.sum(axis=0)))
        is_touched = ways.pairs_with(untimed[self._have_shifted(ways.address[untimed])])
        is_touched |= ways.pairs_with(abs(steps[1]) >= TELLING_MS)
        return Timing(rtt_ms, is_shown, (differs | is_further | is_touched) & ~is_shown)

    def _times(self, addresses: Array, vantages: Array) -> Array:
        """The quickest round trips, in a row for each map or NaN. The ids are the new map's."""
        earlier = self._earlier[addresses], self._new.other_vantages(vantages)
        found = np.full((2, len(addresses)), np.nan)
        for row, side, ids in (0, self._old, earlier), (1, self._new, (addresses, vantages)):
            rows = find(side.index.times.key, ix.pair_key(*ids))
            found[row, rows != NONE] = side.index.times.ms[rows[rows != NONE]]
        return found

    def _have_shifted(self, addresses: Array) -> Array:
        """Whether other vantages' round trips to each agree on a change, wherever that lies."""
        each, place = np.unique(addresses, return_inverse=True)
        owners, rows = rows_under(self._new.index.times.key, each)
        before, after = self._times(each[owners], ix.low(self._new.index.times.key[rows]))
        owners, changes = (column[~np.isnan(before)] for column in (owners, after - before))
        change = _typical(owners, changes, len(each))
        witnesses = np.bincount(owners, abs(changes - change[owners]) < LEAST_MS, len(each))
        return np.asarray(((abs(change) >= TELLING_MS) & (witnesses >= WITNESSES))[place])

    def _tails(self, prefixes: Array) -> _Sums:
        """From each last hop to its target and back."""
        (was, earlier), (now, later) = (
            (side.index.tails.ms[ids], side.index.tails.answers[ids])
            if len(side.index.tails.ms)
            else (np.full(len(ids), np.nan), np.zeros(len(ids)))
            for side, ids in (
                (self._old, self._new.other_prefixes(prefixes)),
                (self._new, prefixes),
            )
        )
        was, now = was.clip(0), now.clip(0)  # the last hop may be slow to answer
        change = np.where(abs(now - was) >= LEAST_MS, now - was, 0)
        is_confirmed = np.where(change > 0, later, earlier) >= WITNESSES
        return _Sums(np.nan_to_num(was), change, change * is_confirmed)


def _link_changes(both: Alignment, times: Callable[[Array, Array], Array]) -> tuple[_Sums, Array]:
    """By row of the new map's links, with whether it could be compared. Replies come back by ways
    that differ with the vantage, so only one vantage's two views are."""
    old, new = both.old, both.new
    was, now = _views(old), _views(new)
    wires, wire = np.unique(hashed(new.links, new.index.links.gap[:]), return_inverse=True)
    earlier = find(wires, hashed(old.links, old.index.links.gap[:]))  # by row of its links
    keys = ix.pair_key(earlier[ix.high(was.key)], old.other_vantages(ix.low(was.key)))
    order = keys.argsort()
    rows = find(keys[order], ix.pair_key(wire[ix.high(now.key)], ix.low(now.key)))
    links, vantages = ix.high(now.key[rows != NONE]), ix.low(now.key[rows != NONE])
    owners = wire[links]
    changes = 2.0 * (now.ms[rows != NONE] - was.ms[order[rows[rows != NONE]]])
    change, views = _typical(owners, changes, len(wires)), np.bincount(owners, None, len(wires))
    agrees = abs(changes - change[owners]) < np.minimum(LEAST_MS, abs(change[owners]) / 2)
    # Or else only the near end's replies have changed, or their way back.
    agreeing = np.flatnonzero(agrees & (abs(changes) >= LEAST_MS))
    earlier_ms, later_ms = times(new.index.links.far[links[agreeing]], vantages[agreeing])
    agrees[agreeing] = (later_ms - earlier_ms) / changes[agreeing] > 1 / 2
    witnesses = np.bincount(owners, agrees, len(wires))
    is_shown = (witnesses >= WITNESSES) & (2 * witnesses > views)

    is_erratic = np.bincount(wire, _are_erratic(new, now), len(wires)) > 0
    is_erratic[earlier[_are_erratic(old, was) & (earlier != NONE)]] = True
    is_shown &= ~is_erratic | (witnesses > WITNESSES)
    change[is_erratic & ~is_shown] = 0
    (before, old_error), (after, error) = _stored(old), _stored(new)
    rows = np.flatnonzero(earlier != NONE)
    bounds = np.full((2, len(wires)), np.nan)
    bounds[:, earlier[rows]] = before[rows], old_error[rows]
    rise = after - bounds[0, wire]
    is_beyond = (views[wire] == 0) & (abs(rise) > SPREADS * (bounds[1, wire] + error))
    change = np.where(is_beyond, rise, change[wire])
    change[abs(change) < LEAST_MS] = 0  # or some one of a pair's many ways would add up its jitter
    sums = _Sums(np.nan_to_num(after - change), change, change * is_shown[wire])
    return sums, ((views > 0) & (is_shown | ~is_erratic))[wire]


def _typical(owners: Array, changes: Array, count: int) -> Array:
    """By link: the median, or a quartile that is far from it, as in a bundle with one slow wire."""
    order = np.lexsort((changes, owners))
    starts = run_starts(owners[order])
    last = np.diff(starts, append=len(order)) - 1
    low, below, above, high = (
        changes[order[starts + rank]]
        for rank in (-(-last // 4), last // 2, -(-last // 2), last * 3 // 4)
    )
    middle, outer = (below + above) / 2, np.where(high > -low, high, low)
    found = np.zeros(count)
    found[owners[order[starts]]] = np.where(abs(outer) - abs(middle) >= TELLING_MS, outer, middle)
    return found


def _views(side: Side) -> ix.LinkViews:
    views = side.index.link_views
    if not len(views.key) and len(side.index.delays.ms):  # an earlier release's map
        replies = ix.Replies(*map(np.asarray, vars(side.index.replies).values()))
        return find_views(replace(side.index, replies=replies))[0]
    return ix.LinkViews(*map(np.asarray, vars(views).values()))


def _stored(side: Side) -> Array:
    """By row of its links: what each adds to a round trip, and how far off that may be."""
    delays = side.index.delays
    if not len(delays.ms):
        return np.full((2, len(side.links)), np.nan)
    return np.array([2.0 * delays.ms[:], 2.0 * delays.spread_ms[:]])


def _are_erratic(side: Side, views: ix.LinkViews) -> Array:
    """By row of its links: whether an end answers late, and is not seen to do so steadily."""
    links, is_repeated = side.index.links, ~np.isnan(views.range_ms)
    rows, ranges = ix.high(views.key[is_repeated]), views.range_ms[is_repeated]
    is_steady = np.zeros(len(side.router), bool)
    votes = np.where(2 * ranges < LEAST_MS, 1, -1)
    for end in links.near, links.far:
        is_steady |= np.bincount(end[rows], votes, len(is_steady)) > 0
    is_late = np.isinf(_stored(side)[1])
    return np.asarray(is_late & ~(is_steady[links.near] & is_steady[links.far]))


def _most_changed(ways: Ways, steps: _Sums, own_ms: Array) -> _Sums:
    """By pair, along its way that has grown or shrunk the most. Where its vantage has timed an
    address, that time stands for the links up to it."""
    tails, heads = (ix.pair_key(ways.pair, nodes + 1) for nodes in (ways.near, ways.node))
    places, (tails, heads) = np.unique([tails, heads], return_inverse=True)
    adds, found = np.array(steps), np.zeros((3, len(ways.prefixes)))
    for sign in 1, -1:
        at = np.full((3, len(places)), np.nan)
        at[:, tails[ways.near == NONE]] = 0
        for _ in range(int(ways.length.max(initial=0)) + LONGER_BRANCHES):
            rows = np.flatnonzero(~np.isnan(at[0, tails]))
            sums = at[:, tails[rows]] + adds[:, rows]
            sums[0] = np.where(np.isnan(own_ms[rows]), sums[0], own_ms[rows])
            order = (sign * sums[1]).argsort()  # of several writes to one place, the last stands
            rows, sums = rows[order], sums[:, order]
            ends = ways.is_last[rows] & (sign * sums[1] >= abs(found[1, ways.pair[rows]]))
            found[:, ways.pair[rows[ends]]] = sums[:, ends]
            at.fill(np.nan)
            at[:, heads[rows[~ways.is_last[rows]]]] = sums[:, ~ways.is_last[rows]]
    return _Sums(*found)
