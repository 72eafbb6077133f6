"""Each pair's reference path, one flow's path, from the planners' findings to the index.

A round's vantages begin their paths with `heads` and `joins`, or with `approaches` and
`crossings`. Both become the same two tables.
"""

from concurrent.futures import Future
from dataclasses import dataclass, replace

import numpy as np
import pyarrow as pa

from hopfleet.builder.compact import AddressBook
from hopfleet.core.arrays import (
    NONE,
    Array,
    distinct,
    find,
    first_rows,
    in_pieces,
    in_threads,
    last_rows,
    to_numpy,
)
from hopfleet.core.findings import Findings
from hopfleet.core.probes import Outcome
from hopfleet.evidence import rules
from hopfleet.evidence.sightings import Sightings, link_key
from hopfleet.mapfile import index as ix
from hopfleet.mapfile.arcs import rows_under

Columns = dict[str, Array]


@dataclass(frozen=True)
class Beginnings:
    approaches: ix.Approaches
    joins: Columns  # key, hop, address and approach, as in `Crossings`


class Silences:
    """Tells whether a link bears out a step's silent hops. If none does, paths are unknown.
    A step across an `unsettled` gap stays, and only those hops are unknown."""

    def __init__(
        self, links: ix.Links, stand_ins: ix.StandIns, seen: Sightings, unsettled: Array
    ) -> None:
        # A silence that was repeated holds even if its ends waver.
        repeated = seen.key[seen.silences >= rules.silences_needed(suspect=True)]
        sure = np.isin(link_key(links.near, links.far, links.gap), repeated)
        sure = sure & (links.doubt == ix.PER_PACKET) | links.were_travelled()
        self._gaps = distinct(ix.pair_key(links.gap[sure], links.far[sure]))
        # Many routers answer from one such address, so a gap elsewhere says nothing of these.
        refuted = links.doubt == ix.DOUBTS.index("rate_limited")
        refuted &= np.isin(links.far, stand_ins.shown)
        self._refuted = distinct(ix.pair_key(links.near[refuted], links.far[refuted]))
        # Behind a per-packet balancer few silences can be repeated, but the hops around them hold.
        open_ = links.take((links.doubt == ix.PER_PACKET) & (links.gap > 0))
        open_ = open_.take(find(self._gaps, ix.pair_key(open_.gap, open_.far)) == NONE)
        self.unsettled = ix.UnsettledGaps(np.union1d(unsettled, ix.pair_key(open_.far, open_.gap)))
        self._stand_ins = stand_ins

    def proven(self, near: Array, far: Array, gap: Array) -> Array:
        keep: Array = gap == 0
        is_first, gap = near[~keep] == NONE, gap[~keep]
        near, far = (self._stand_ins.show(each[~keep]) for each in (near, far))
        is_known = find(self._gaps, ix.pair_key(gap, far)) != NONE
        is_known &= find(self._refuted, ix.pair_key(near, far)) == NONE
        keep[~keep] = is_known | is_first | np.isin(ix.pair_key(far, gap), self.unsettled.key)
        return keep

    def steps(self, found: Columns) -> Columns:
        return _take(found, self.proven(found["near"], found["far"], found["gap"]))


def stand_ins(table: pa.Table, book: AddressBook) -> ix.StandIns:
    found = book.columns(table)
    return ix.StandIns(**_take(found, last_rows(found["address"])))


def onward(
    table: pa.Table, prefixes: ix.Prefixes, silences: Silences, book: AddressBook
) -> ix.Onward:
    found = silences.steps(_standing(book.columns(table), prefixes))
    key = ix.pair_key(found["tree"], found["near"])
    rows = first_rows(key)
    key, far = key[rows], found["far"][rows]
    return ix.Onward(key, far, found["gap"][rows], _steps_from(key, key, far))


def _standing(steps: Columns, prefixes: ix.Prefixes) -> Columns:
    """Without those that were taken back, or whose tree has lost all its members to newer ones."""
    if not len(erasures := np.flatnonzero(steps["near"] == NONE)):
        return steps
    since = np.full(len(prefixes.key), NONE)
    np.maximum.at(since, steps["tree"][erasures], erasures)
    trees = distinct(prefixes.tree[prefixes.tree != NONE])
    is_used = np.isin(steps["tree"], np.append(trees, prefixes.base[trees]))
    return _take(steps, is_used & (np.arange(len(is_used)) > since[steps["tree"]]))


def with_turn_offs(index: ix.Index) -> ix.Index:
    """Give a tail's step from a router to the other interfaces of it that paths come in by. They
    would pass it, meet the tail further on, and come back."""
    onward, router, base = index.onward, index.addresses.router, index.prefixes.base
    aliased = np.flatnonzero(np.bincount(router, minlength=len(router))[router] > 1)
    aliases = np.sort(ix.pair_key(router[aliased], aliased))
    is_approached = np.bincount(ix.low(index.approaches.key), minlength=len(router)) > 0

    def lacking(steps: Array, *rest: Array) -> Array:
        tree, near = ix.high(steps), ix.low(steps)
        rows = np.flatnonzero((base[tree] != NONE) & (index.addresses.inventory[near] == NONE))
        owners, found = rows_under(aliases, router[near[rows]])
        rows, alias = rows[owners], ix.low(aliases[found])
        is_passed = find(onward.key, ix.pair_key(base[tree[rows]], alias)) != NONE
        is_passed |= is_approached[alias]
        rows, key = rows[is_passed], ix.pair_key(tree[rows], alias)[is_passed]
        return np.stack([key, *(each[rows] for each in rest)])[:, find(onward.key, key) == NONE]

    return with_further(index, *in_pieces(lacking, onward.key, onward.far, onward.gap))


def with_further(index: ix.Index, key: Array, far: Array, gap: Array) -> ix.Index:
    """With steps that it lacks. The first of each key stands. They are few, so only what has led
    nowhere is looked up again."""
    onward, joins, rows = index.onward, index.crossings, first_rows(key)
    at = onward.key.searchsorted(key[rows])
    added = key[rows], far[rows], gap[rows], NONE
    key, far, gap, stale = in_threads(np.insert, vars(onward).values(), [at] * len(added), added)
    moved = np.delete(np.arange(len(key) + 1, dtype=np.int32), at + np.arange(len(at)))
    moved[-1] = NONE  # the last is for NONE

    def among(steps: Array, some: Array, address: Array) -> Array:
        found, loose = moved.take(steps), np.flatnonzero((steps == NONE) & (address != NONE))
        found[loose] = find(key, ix.pair_key(ix.high(some[loose]), address[loose]))
        return found

    onward = ix.Onward(key, far, gap, in_pieces(among, stale, key, far))
    crossings = replace(joins, step=in_pieces(among, joins.step, joins.key, joins.address))
    return replace(index, onward=onward, crossings=crossings)


def with_onward(index: ix.Index, key: Array, far: Array, gap: Array) -> ix.Index:
    """With other steps, in order of `key`."""
    joins, onward = index.crossings, ix.Onward(key, far, gap, _steps_from(key, key, far))
    crossings = replace(joins, step=_steps_from(key, joins.key, joins.address))
    return replace(index, onward=onward, crossings=crossings)


def _steps_from(steps: Array, keys: Array, addresses: Array) -> Array:
    """The row of `steps` that leads on from each address, in the tree of its sorted key."""

    def among(some: Array, address: Array) -> Array:
        return find(steps, ix.pair_key(ix.high(some), address)).astype(np.int32)

    return in_pieces(among, keys, addresses)


def beginnings(
    found: Findings, prefixes: ix.Prefixes, silences: Silences, book: AddressBook
) -> Beginnings:
    steps, joins = _from_approaches(found, silences, book)
    heads, joined = _from_heads(found, silences, book)
    trees, rows = ix.high(joined["key"]), found["trees"]
    was_whole = np.isin(trees, to_numpy(rows["tree"].filter(rows["base"].is_null())))
    joined = _take(joined, ~was_whole | (prefixes.base[trees] == NONE))  # or it has become a tail
    for rows in heads["previous"], joined["approach"]:
        rows[rows != NONE] += len(steps["key"])
    steps, joins = _stack(steps, heads), _stack(joins, joined)

    order = steps["key"].argsort(kind="stable")
    moved = np.full(len(order) + 1, NONE, np.int32)  # the last is for NONE
    moved[order] = np.arange(len(order))
    steps, joins = _take(steps, order), _take(joins, last_rows(joins["key"]))
    steps["previous"], joins["approach"] = moved[steps["previous"]], moved[joins["approach"]]
    approaches = ix.Approaches(**steps, witness=np.full(len(order), NONE, np.int32))
    return Beginnings(approaches, _take(joins, joins["address"] != NONE))


def mend_first_hops(
    approaches: ix.Approaches, replies: ix.Replies, links: ix.Links, identity: Array, lasted: Array
) -> None:
    """No link bears out the silence with which a path begins, but the vantage's other probes can
    refute it. All its paths have one first hop, and the hops after that become unknown.

    Past the first hop the answers may be another branch's. They are, if links lead on from the
    nearest, and none from their routers reaches the address after the silence by its hop. They are
    too if the silence is among those that have `lasted`."""
    rows = np.flatnonzero((approaches.near == NONE) & (ix.high(approaches.key) & 0xFF > 1))
    if not len(rows):
        return
    vantage, hop = np.divmod(ix.high(approaches.key[rows]), 1 << 8)
    early = replies.where(lambda some: ix.hop_of(some.key) < hop.max())
    early = early[replies.outcome(early) == Outcome.TIME_EXCEEDED]
    heard = ix.pair_key(replies.vantage(early), replies.hop(early))
    routers = ix.pair_key(replies.vantage(early), identity[replies.address[early]])
    routers = distinct(routers << 8 | replies.hop(early))
    ways_in = np.sort(ix.pair_key(links.far, np.arange(len(links.far))))
    owners, ways = rows_under(ways_in, ix.low(approaches.key[rows]))
    entered = links.take(ix.low(ways_in[ways]))
    before = ix.pair_key(vantage[owners], identity[entered.near]) << 8
    too_far = before | np.maximum(hop[owners] - entered.gap, 0)
    is_inside = routers.searchsorted(too_far) > routers.searchsorted(before)

    order = first_rows(heard)
    heard, early = heard[order], early[order]
    nearest = heard.searchsorted(ix.pair_key(vantage, 0 * hop))
    refuted = heard.searchsorted(ix.pair_key(vantage, hop)) > nearest
    first = early[nearest[refuted]]
    refuted[refuted] = ~np.isin(replies.address[first], links.near)
    refuted[owners[is_inside]] = True
    gaps = link_key(approaches.near[rows], ix.low(approaches.key[rows]), approaches.gap[rows])
    refuted &= ~np.isin(gaps, lasted)
    refuted |= find(heard, ix.pair_key(vantage, np.ones_like(hop))) != NONE
    approaches.gap[rows[refuted]] = 0
    second = refuted & (hop == 2)
    approaches.near[rows[second]] = replies.address[early[nearest[second]]]


def crossings(begun: Future[Beginnings], on: Future[ix.Onward]) -> ix.Crossings:
    joins = begun.result().joins
    return ix.Crossings(**joins, step=_steps_from(on.result().key, joins["key"], joins["address"]))


def _from_approaches(
    found: Findings, silences: Silences, book: AddressBook
) -> tuple[Columns, Columns]:
    steps = silences.steps(book.columns(found["approaches"]))
    key = ix.approach_key(steps["vantage"], steps["hop"], steps["far"])
    rows = first_rows(key)
    key, steps = key[rows], _take(steps, rows)
    # A negative hop or a null `near` makes a negative key, which no row has.
    hop_before = steps["hop"].astype(np.int16) - 1 - steps["gap"]
    previous = find(key, ix.approach_key(steps["vantage"], hop_before, steps["near"]))
    met = book.columns(found["crossings"])
    return {"key": key, "near": steps["near"], "gap": steps["gap"], "previous": previous}, {
        "key": ix.pair_key(met["tree"], met["vantage"]),
        "hop": met["hop"],
        "address": met["address"],
        "approach": find(key, ix.approach_key(met["vantage"], met["hop"], met["address"])),
    }


def _from_heads(found: Findings, silences: Silences, book: AddressBook) -> tuple[Columns, Columns]:
    heads = book.columns(found["heads"])
    heads = _take(heads, first_rows(heads["id"]))
    parent = find(heads["id"], heads["parent"])
    address, hop = np.append(heads["address"], np.int32(NONE)), np.append(heads["hop"], np.uint8(0))
    kept = silences.proven(address[parent], heads["address"], heads["gap"])
    row = np.append(np.where(kept, kept.cumsum() - 1, NONE), NONE)
    steps = {
        "key": ix.approach_key(heads["vantage"], heads["hop"], heads["address"]),
        "near": address[parent],
        "gap": heads["gap"],
        "previous": row[parent],
    }
    joins = book.columns(found["joins"])
    head = find(heads["id"], joins["head"])
    return _take(steps, kept), {
        "key": ix.pair_key(joins["tree"], joins["vantage"]),
        "hop": hop[head],
        "address": address[head],
        "approach": row[head],
    }


def _take(columns: Columns, rows: Array) -> Columns:
    return {name: column[rows] for name, column in columns.items()}


def _stack(first: Columns, second: Columns) -> Columns:
    return {name: np.concatenate([first[name], second[name]]) for name in first}
