"""Paths as users get them: each hop with its evidence and its certain branches."""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass, replace
from itertools import pairwise
from typing import NamedTuple

import numpy as np

from hopfleet.core.probes import Outcome
from hopfleet.maps import index as ix
from hopfleet.maps.answers import Hop, Route
from hopfleet.maps.arrays import NONE, Array, distinct, find, run_starts, spans
from hopfleet.maps.bases import basis_words
from hopfleet.maps.building.branching.vetoes import for_tree_or_base
from hopfleet.maps.inference.doubts import Listing, is_dead_end, judge_silences
from hopfleet.maps.inference.heard import furthest_hops, rows_of, sightings
from hopfleet.maps.inference.layers import lay_out
from hopfleet.maps.inference.per_packet import merging, scattered
from hopfleet.maps.inference.silences import Results, misgivings, results_toward
from hopfleet.maps.inference.walk import (
    END,
    SILENT,
    UNKNOWN,
    WIDTH,
    answering,
    chunks,
    follow_traces,
    lengths,
    unmask,
    unmask_cells,
    walk_masked,
)
from hopfleet.maps.inference.widening import widen
from hopfleet.maps.reader import Map
from hopfleet.maps.support import weakest

LEAST_TURNS = 4  # at which one address stands in a path, for that to be a loop
_EVIDENCE = np.array(["inferred", "measured", "silent", "unknown"], object)


@dataclass(frozen=True)
class Paths:
    prefixes: Array
    cells: Array  # as from `walk`
    measured: Array  # by cell: the vantage got all its addresses, or its silence, toward the prefix
    branch_cells: Array  # flat positions in `cells`, in order
    branches: Array  # a further address at each
    doubted: Array  # flat positions of the unknown cells that a link has as silent
    placed: Array  # and of the silent ones whose distance the vantage's own results show


def replies_of(replies: ix.Replies, vantages: Array, prefixes: Array) -> tuple[Array, Array]:
    """The rows that each pair got, after the number of the pair."""
    return rows_of(replies.key, vantages, prefixes)


def infer(index: ix.Index, vantages: Array, prefixes: Array) -> Paths:
    own, own_address, own_hop = sightings(index, vantages, prefixes)
    furthest = furthest_hops(own[own_hop], len(prefixes))
    furthest[index.prefixes.loops(prefixes)] = 0  # its replies may be from past the first turn
    if not len(index.nodes.node):  # the first release's paths are one flow, however long others are
        furthest[:] = 0
    cells, branches, disputed, known, results = _widened(index, vantages, prefixes, furthest)
    is_traced = follow_traces(index.traces, cells, vantages, prefixes)
    branches, disputed = (
        branches[~is_traced[ix.high(branches) // WIDTH]],
        disputed[~is_traced[ix.high(disputed)]],
    )
    flat, trees = cells.ravel(), index.prefixes.tree[prefixes]
    # A tree's members share its routes, so its own prefix's branches are theirs too.
    lent = _first_turn(index, results[1].heard, trees)
    lent = lent[~((trees == prefixes) | is_traced)[ix.high(lent) // WIDTH]]
    from_base = scattered(index, vantages, np.where(is_traced, NONE, trees))
    # No other flow's reply adds to a trace that came to its own end, or puts it in doubt.
    is_whole = is_traced & index.watched_ends.are_shown(vantages, prefixes)
    is_aside = is_whole[own // WIDTH] & (flat[own] != own_address)
    if (is_aside := is_aside | _on_other_branches(cells, is_traced, known, own, own_address)).any():
        own, own_address, own_hop = own[~is_aside], own_address[~is_aside], own_hop[~is_aside]
        furthest = np.minimum(furthest, furthest_hops(own[own_hop], len(prefixes)))
    _reopen(index, cells, known, own[own_hop], own_address[own_hop], prefixes)
    _fill_in(cells, own[own_hop], own_address[own_hop])
    # A longer way to a listed router is no known flow's, so its reply cannot join the list.
    # Behind a per-packet balancer no flow is known, and such replies are the rule.
    wavers = for_tree_or_base(index, index.wavering.key, trees[own // WIDTH], own_address)
    is_steady = own_hop & (~wavers | is_traced[own // WIDTH])
    furthest = np.minimum(furthest, furthest_hops(own[is_steady], len(prefixes)))
    owners, columns = spans(np.minimum(lengths(cells), furthest), furthest)
    cells[owners, columns] = UNKNOWN
    _keep_one_turn(index, cells, distinct(own // WIDTH))
    got = distinct(ix.pair_key(own, own_address))
    own = ix.pair_key(own, own_address)[own_hop]

    places = np.flatnonzero(flat >= 0)
    expected = np.concatenate([ix.pair_key(places, flat[places]), branches])

    measured = np.zeros(flat.shape, bool)
    measured[places] = find(got, expected[: len(places)]) != NONE
    # It would make a measured hop inferred. But a pair's own replies may mix per-packet branches.
    lent_to = ix.pair_key(trees[ix.high(lent) // WIDTH], ix.low(lent))
    lent = lent[~measured[ix.high(lent)] | (find(index.wavering.key, lent_to) != NONE)]
    merged = merging(index, flat, trees)
    sighted = np.concatenate([own, merged, lent, from_base])
    sighted = _first_turn(index, sighted, prefixes)
    extra = distinct(np.concatenate([branches, sighted]))
    listed = distinct(np.append(expected, extra))
    listing = Listing(
        vantages, prefixes, cells, distinct(np.append(expected, merged)), listed, disputed
    )
    placed, doubted = judge_silences(index, listing, results)
    flat[doubted := doubted[~is_whole[doubted // WIDTH]]] = UNKNOWN
    shown = flat[ix.high(extra)]
    extra = extra[(shown >= 0) & (shown != ix.low(extra))]
    measured[ix.high(extra[find(got, extra) == NONE])] = False
    paths, columns = np.nonzero(cells == SILENT)
    probed = ix.reply_key(prefixes[paths], vantages[paths], columns + 1, Outcome.UNANSWERED)
    is_dead = is_dead_end(index, vantages[paths], prefixes[paths], columns + 1)
    measured[paths * WIDTH + columns] = index.misses.went_unanswered(probed) & ~is_dead
    return Paths(
        prefixes,
        cells,
        measured.reshape(cells.shape),
        ix.high(extra),
        ix.low(extra),
        doubted,
        placed,
    )


def _first_turn(index: ix.Index, heard: Array, toward: Array) -> Array:
    """Replies toward a prefix that loops may be from any turn. Of those, only the ones behind a
    per-packet balancer are known to be from before it."""
    prefixes = toward[ix.high(heard) // WIDTH]
    is_known = ~index.prefixes.loops(prefixes)
    trees = index.prefixes.tree[prefixes[~is_known]]
    is_known[~is_known] = for_tree_or_base(
        index, index.wavering.key, trees, ix.low(heard[~is_known])
    )
    return np.compress(is_known, heard)


def _on_other_branches(
    cells: Array, is_traced: Array, known: Array, places: Array, senders: Array
) -> Array:
    """Which replies to pairs that show one flow came by a known branch that it did not take.
    Such a branch may be longer, but that is no sign that the flow goes on."""
    pairs, flat = places // WIDTH, cells.ravel()
    is_aside: Array = is_traced[pairs] & (flat[places] != senders) & (flat[places] != UNKNOWN)
    is_aside[is_aside] = np.isin(ix.pair_key(pairs[is_aside], senders[is_aside]), known)
    return is_aside


def published(index: ix.Index, vantages: Array, prefixes: Array) -> Paths:
    """A watched pair shows only what it measured. Questions still reckon with its tree's other
    branches."""
    shown = replace(index, traces=index.watched) if len(index.watched.key) else index
    return infer(shown, vantages, prefixes)


class _Widened(NamedTuple):
    cells: Array  # one flow of each pair
    branches: Array  # the keys (flat position, address) of all its flows
    disputed: Array  # as in `Graphs`
    known: Array  # the keys (pair, address) of all branches, however long
    results: list[Results]


def _widened(index: ix.Index, vantages: Array, prefixes: Array, least: Array) -> _Widened:
    cells = walk_masked(index, vantages, prefixes)
    branches = disputed = known = np.zeros(0, np.int64)
    graphs = widen(index, cells, vantages, prefixes) if len(index.arcs.key) else None
    passed = ix.pair_key(graphs.path, graphs.node)[graphs.node != NONE] if graphs else known
    results = results_toward(index, vantages, prefixes, passed)
    if graphs:
        layers = lay_out(graphs, least, misgivings(results))
        disputed = graphs.disputed
        cells[layers.paths] = layers.cells
        addresses = unmask(index, layers.addresses, prefixes[layers.places // WIDTH])
        branches = ix.pair_key(layers.places, addresses)
        known = ix.pair_key(graphs.path[graphs.far[graphs.edge]], graphs.address)
    unmask_cells(index, cells, prefixes)
    return _Widened(cells, branches, disputed, known, results)


def _reopen(
    index: ix.Index, cells: Array, known: Array, places: Array, addresses: Array, prefixes: Array
) -> None:
    """A path goes on if the pair met a router past its end that is not on it. One that is on it
    was reached by a longer branch."""
    length = lengths(cells)
    paths = places // WIDTH
    beyond = (places % WIDTH >= length[paths]) & ~index.prefixes.loops(prefixes[paths])
    if not (beyond.any() and len(index.nodes.node)):  # the first release's maps have no branches
        return
    paths, addresses = paths[beyond], addresses[beyond]
    owners, _, listed = answering(cells)
    owners = np.append(owners, ix.high(known))
    listed = np.append(listed, ix.low(known))
    is_new = np.ones(len(paths), bool)
    for group in index.addresses.router, index.nodes.node:
        passed = np.sort(ix.pair_key(owners, group[listed]))
        is_new &= find(passed, ix.pair_key(paths, group[addresses])) == NONE
    cells[paths[is_new], length[paths[is_new]]] = UNKNOWN


def _fill_in(cells: Array, places: Array, addresses: Array) -> None:
    """Show what the pair itself measured where the walk knows nothing."""
    paths, columns = np.divmod(places, WIDTH)
    length = lengths(cells)[paths]
    beyond = (cells[paths, length - 1] == UNKNOWN) & (columns >= length - 1)
    owners, stretched = spans(length[beyond], columns[beyond] + 2)
    cells[paths[beyond][owners], stretched] = UNKNOWN
    unknown = cells[paths, columns] == UNKNOWN
    cells[paths[unknown], columns[unknown]] = addresses[unknown]


def _keep_one_turn(index: ix.Index, cells: Array, heard: Array) -> None:
    """One vantage's way may loop where the prefix's does not, as the pairs that were `heard` show.
    Which router is then its last has not been settled, so the rest is unknown."""
    paths, columns, addresses = answering(cells[heard])
    paths = heard[paths]
    keys = ix.pair_key(paths, addresses)
    order = keys.argsort(kind="stable")
    starts = run_starts(keys[order])
    starts = starts[np.diff(starts, append=len(keys)) >= LEAST_TURNS]
    again = order[starts + 1]
    again = again[~np.isin(addresses[again], index.stand_ins.shown)]
    cut = np.full(len(cells), WIDTH)
    np.minimum.at(cut, paths[again], columns[again])
    looping = np.flatnonzero(cut < WIDTH)
    cells[looping] = np.where(np.arange(WIDTH) < cut[looping, None], cells[looping], END)
    cells[looping, cut[looping]] = UNKNOWN


def _support(index: ix.Index, paths: Paths, places: Array) -> Array:
    branches = np.flatnonzero((hops := find(places, paths.branch_cells)) != NONE)
    hops = np.append(np.arange(len(places)), hops[branches])
    addresses = np.append(paths.cells.ravel()[places], paths.branches[branches])
    return weakest(index, hops, paths.prefixes[places[hops] // WIDTH], addresses)


def hop_lists(map_: Map, paths: Paths) -> list[list[Hop]]:
    places = np.flatnonzero(paths.cells != END)
    cells = paths.cells.ravel()[places]
    measured = paths.measured.ravel()[places]
    evidence = np.select([cells == SILENT, cells == UNKNOWN], [2, 3], measured)
    met = (measured & (cells == SILENT)).tolist()
    addresses = np.empty(len(cells), object)
    addresses.fill(())
    addresses[cells >= 0] = map_.singles(cells[cells >= 0])
    branches, starts = map_.texts(paths.branches), run_starts(paths.branch_cells)
    bounds = pairwise([*starts.tolist(), len(branches)])
    for at, (start, stop) in zip(
        places.searchsorted(paths.branch_cells[starts]).tolist(), bounds, strict=True
    ):
        addresses[at] += tuple(branches[start:stop])
    placed = (np.isin(places, paths.placed) & ~measured).tolist()
    support = np.full(len(places), None, object)
    if len(map_.index.responders.key):
        support[evidence == 0] = _support(map_.index, paths, places[evidence == 0])
    numbers = (places % WIDTH + 1).tolist()
    hops = list(map(Hop, numbers, addresses, _EVIDENCE[evidence], met, placed, support))
    ends = [0, *lengths(paths.cells).cumsum().tolist()]
    return [hops[start:stop] for start, stop in pairwise(ends)]


def routes(
    map_: Map, vantages: Array | Sequence[int], prefixes: Array | Sequence[int]
) -> Iterator[Route]:
    """The path of each (vantage id, prefix id), in order."""
    vantage_ids, prefix_ids = np.asarray(vantages, np.int64), np.asarray(prefixes, np.int64)
    for chunk in chunks(len(prefix_ids)):
        paths = published(map_.index, vantage_ids[chunk], prefix_ids[chunk])
        names = [map_.vantages[vantage].name for vantage in vantage_ids[chunk].tolist()]
        texts = map_.prefix_texts(prefix_ids[chunk])
        bases = basis_words(map_.index.bases.basis, prefix_ids[chunk])
        yield from map(Route, names, texts, hop_lists(map_, paths), bases)
