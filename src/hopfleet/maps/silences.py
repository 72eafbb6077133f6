"""The hops at which a vantage's own results place a silent router.

A tree tells that such a router is on the way, but not how far away: one wrongly inferred step or
branch before it shifts it to a hop that answers. journal/silent-hops.md has the figures.
"""

from typing import NamedTuple

import numpy as np

from hopfleet.maps import index as ix
from hopfleet.maps.arrays import NONE, Array, distinct, find, spans
from hopfleet.maps.branching.arcs import far_of, gap_of, rows_at
from hopfleet.maps.heard import furthest_hops, rows_of, sightings
from hopfleet.maps.walk import WIDTH


class Results(NamedTuple):
    """What each pair's vantage got toward one prefix. The matrices are laid out as paths are."""

    heard: Array  # sorted keys (flat position, address) of the replies that fix a distance
    placed: Array  # whether some flow surely meets a silent router there
    missed: Array  # whether a probe drew nothing there, though its flow may have ended before

    def likely(self, heard: Array) -> Array:
        """Those that are placed, or were missed before one of these replies."""
        furthest = furthest_hops(ix.high(heard), len(self.placed))
        likely: Array = self.placed | self.missed & (np.arange(1, WIDTH + 1) < furthest[:, None])
        return likely


def results_toward(index: ix.Index, vantages: Array, prefixes: Array) -> list[Results]:
    """Toward the prefix itself, the one that its tree was traced to, and that of the base."""
    trees = index.prefixes.tree[prefixes]
    bases = np.where(trees == NONE, NONE, index.prefixes.base[trees])
    return [_results(index, vantages, toward, trees) for toward in (prefixes, trees, bases)]


def _results(index: ix.Index, vantages: Array, toward: Array, trees: Array) -> Results:
    places, addresses, fixes = sightings(index, vantages, toward)
    heard = distinct(ix.pair_key(places, addresses)[fixes])
    placed, missed = np.zeros((2, len(toward), WIDTH), bool)
    pairs, rows = rows_of(index.misses.key, vantages, toward)
    keys = index.misses.key[rows]
    missed[pairs, ix.hop_of(keys) - 1] = True
    went_on = find(index.dead_ends.key, keys) == NONE
    placed[pairs[went_on], ix.hop_of(keys[went_on]) - 1] = True
    if len(index.entrances.least_gap):
        placed.ravel()[_before(index, heard)] = placed.ravel()[_after(index, heard, trees)] = True
    return Results(heard, placed, missed)


def _before(index: ix.Index, heard: Array) -> Array:
    """The flat positions of the silent hops that every link into these addresses crosses."""
    places = ix.high(heard)
    gaps = np.minimum(index.entrances.least_gap[ix.low(heard)], places % WIDTH)
    return spans(places - gaps, places)[1]


def _after(index: ix.Index, heard: Array, trees: Array) -> Array:
    """The flat positions of the silent hops that measured steps lead into from these routers."""
    met = seen = distinct(ix.pair_key(ix.high(heard), index.nodes.node[ix.low(heard)]))
    silent = [met[:0]]
    while len(met):
        owners, arcs = measured_steps(index, trees[ix.high(met) // WIDTH], ix.low(met))
        places = ix.high(met[owners])
        fits = places % WIDTH + 1 + gap_of(arcs) < WIDTH
        after, arcs = places[fits] + 1, arcs[fits]
        silent.append(spans(after, after + gap_of(arcs))[1])
        met = distinct(ix.pair_key(after + gap_of(arcs), far_of(arcs)))
        met = met[find(seen, met) == NONE]
    return np.concatenate(silent)


def measured_steps(index: ix.Index, trees: Array, nodes: Array) -> tuple[Array, Array]:
    """The keys of the arcs that flows toward each tree took from each node, after its position.
    Before a graft those are the base's."""
    steps, arcs = index.steps, index.arcs.key
    is_own = find(steps.key, ix.pair_key(trees, nodes)) != NONE
    trees = np.where(is_own | (trees == NONE), trees, index.prefixes.base[trees])
    owners, rows = rows_at(steps.key, ix.pair_key(trees, nodes))
    is_sure = steps.measured[rows]
    return owners[is_sure], arcs[steps.arc[rows[is_sure]]]
