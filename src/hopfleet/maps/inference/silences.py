"""The hops at which a vantage's own results place a silent router.

A tree tells that such a router is on the way, but not how far away: one wrongly inferred step or
branch before it shifts it to a hop that answers. journal/silent-hops.md has the figures.
"""

from typing import NamedTuple

import numpy as np

from hopfleet.maps import index as ix
from hopfleet.maps.arcs import far_of, gap_of, rows_at
from hopfleet.maps.arrays import NONE, Array, distinct, find, spans
from hopfleet.maps.inference.heard import furthest_hops, rows_of, sightings
from hopfleet.maps.inference.walk import WIDTH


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


def misgivings(results: list[Results]) -> Array:
    """By pair and hop, a rank that is lowest where the nearest results met a silence, or else place
    it. After those come the earliest hops: a false branch is mostly a detour."""
    signs = []
    for each in results:
        likely = each.likely(each.heard)
        signs += [likely & each.missed, likely]
    return np.select(signs, range(len(signs)), len(signs) + np.arange(WIDTH))


def results_toward(
    index: ix.Index, vantages: Array, prefixes: Array, passed: Array
) -> list[Results]:
    """Toward the prefix itself, the one that its tree was traced to, and that of the base.

    The base's replies count only from the routers that the pair has `passed`, as sorted keys
    (pair, node). Whatever rests on one of its steps is among its results.
    """
    trees = index.prefixes.tree[prefixes]
    bases = np.where(trees == NONE, NONE, index.prefixes.base[trees])
    own, tree, base = (_met(index, vantages, toward) for toward in (prefixes, trees, bases))
    if len(index.entrances.least_gap):
        routers = ix.pair_key(ix.high(base.heard) // WIDTH, index.nodes.node[ix.low(base.heard)])
        shared = np.concatenate([own.heard, tree.heard, base.heard[find(passed, routers) != NONE]])
        shared = shared[bases[ix.high(shared) // WIDTH] != NONE]
        for each, heard in (own, own.heard), (tree, tree.heard), (base, shared):
            after = _after(index, heard, trees, or_base=each is base)
            each.placed.ravel()[np.append(_before(index, heard), after)] = True
    return [own, tree, base]


def _met(index: ix.Index, vantages: Array, toward: Array) -> Results:
    places, addresses, fixes = sightings(index, vantages, toward)
    placed, missed = np.zeros((2, len(toward), WIDTH), bool)
    pairs, rows = rows_of(index.misses.key, vantages, toward)
    keys = index.misses.key[rows]
    missed[pairs, ix.hop_of(keys) - 1] = True
    went_on = find(index.dead_ends.key, keys) == NONE
    placed[pairs[went_on], ix.hop_of(keys[went_on]) - 1] = True
    return Results(distinct(ix.pair_key(places, addresses)[fixes]), placed, missed)


def _before(index: ix.Index, heard: Array) -> Array:
    """The flat positions of the silent hops that every link into these addresses crosses."""
    places = ix.high(heard)
    gaps = np.minimum(index.entrances.least_gap[ix.low(heard)], places % WIDTH)
    return spans(places - gaps, places)[1]


def _after(index: ix.Index, heard: Array, trees: Array, *, or_base: bool) -> Array:
    """The flat positions of the silent hops that measured steps lead into from these routers."""
    met = seen = distinct(ix.pair_key(ix.high(heard), index.nodes.node[ix.low(heard)]))
    silent = [met[:0]]
    while len(met):
        owners, arcs = measured_steps(
            index, trees[ix.high(met) // WIDTH], ix.low(met), or_base=or_base
        )
        places = ix.high(met[owners])
        fits = places % WIDTH + 1 + gap_of(arcs) < WIDTH
        after, arcs = places[fits] + 1, arcs[fits]
        silent.append(spans(after, after + gap_of(arcs))[1])
        met = distinct(ix.pair_key(after + gap_of(arcs), far_of(arcs)))
        met = met[find(seen, met) == NONE]
    return np.concatenate(silent)


def measured_steps(
    index: ix.Index, trees: Array, nodes: Array, *, or_base: bool = True
) -> tuple[Array, Array]:
    """The keys of the arcs that flows toward each tree took from each node, after its position.
    Before a graft those are the base's."""
    steps, arcs = index.steps, index.arcs.key
    if or_base:
        is_own = find(steps.key, ix.pair_key(trees, nodes)) != NONE
        trees = np.where(is_own | (trees == NONE), trees, index.prefixes.base[trees])
    owners, rows = rows_at(steps.key, ix.pair_key(trees, nodes))
    is_sure = steps.measured[rows]
    return owners[is_sure], arcs[steps.arc[rows[is_sure]]]
