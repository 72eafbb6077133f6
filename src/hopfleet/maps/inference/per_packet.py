"""Paths behind a per-packet balancer. No link is proved there, so a spine may mix branches."""

import numpy as np

from hopfleet.maps import index as ix
from hopfleet.maps.arrays import NONE, Array, find, first_rows, search, spans
from hopfleet.maps.building.branching.vetoes import for_tree_or_base
from hopfleet.maps.inference.heard import sightings
from hopfleet.maps.inference.walk import WIDTH, answering, walk_masked


def merging(index: ix.Index, flat: Array, trees: Array) -> Array:
    """The keys (flat position, address) that take turns with those of the paths."""
    merges = index.merges
    balancers = np.flatnonzero(np.isin(flat, ix.high(merges.key)) if len(merges.key) else [])
    owners, places = spans(balancers + 1, (balancers // WIDTH + 1) * WIDTH)
    keys = ix.pair_key(flat[balancers[owners]], flat[places])
    owners, rows = spans(search(merges.key, keys), search(merges.key, keys + 1))
    places, others = places[owners], merges.other[rows]
    # Past the graft, the base's branches may be other than the tail's.
    trees = trees[places // WIDTH]
    is_own = find(index.onward.key, ix.pair_key(trees, flat[places - 1])) != NONE
    is_used = find(index.wavering.key, ix.pair_key(trees, others)) != NONE
    is_used |= ~is_own & for_tree_or_base(index, index.wavering.key, trees, others)
    return np.compress(is_used | (not len(index.wavering.key)), ix.pair_key(places, others))


def scattered(index: ix.Index, vantages: Array, trees: Array) -> Array:
    """What the vantage met toward the tree's base, behind a per-packet balancer and not past the
    graft. No link is proved there, so a spine may mix branches."""
    bases = np.where(
        (trees == NONE) | (not len(index.wavering.key)), NONE, index.prefixes.base[trees]
    )
    places, address, fixes = sightings(index, vantages, bases)
    fixes &= find(index.wavering.key, ix.pair_key(bases[places // WIDTH], address)) != NONE
    places, address = places[fixes], address[fixes]
    pairs, path = np.unique(places // WIDTH, return_inverse=True)
    if not len(pairs):
        return places
    column, node = places % WIDTH, index.nodes.node

    owners, columns, spine = answering(walk_masked(index, vantages[pairs], trees[pairs]))
    is_tail = find(index.onward.key, ix.pair_key(trees[pairs[owners]], spine)) != NONE
    in_tail = np.isin(ix.pair_key(path, node[address]), ix.pair_key(owners, node[spine])[is_tail])
    graft = np.full(len(pairs), WIDTH)
    np.minimum.at(
        graft,
        np.append(owners[is_tail], path[in_tail]),
        np.append(columns[is_tail], column[in_tail]),
    )
    # Longer branches put a router at later hops too.
    met = ix.pair_key(path, address)
    is_shared = np.isin(met, met[(column <= graft[path]) & (graft[path] < WIDTH)])
    # Whatever it met nearer than a router of the tail's own is on the way there.
    nearest = first_rows(met)
    is_passed = np.isin(ix.pair_key(path, node[address])[nearest], ix.pair_key(owners, node[spine]))
    shared = np.zeros(len(pairs), int)
    np.maximum.at(shared, path[nearest[is_passed]], column[nearest[is_passed]])
    is_shared |= np.isin(met, met[column < shared[path]])
    # And shorter ones put those that follow the graft at earlier hops.
    past = _past_graft(index, vantages[pairs], trees[pairs])
    is_shared &= ~np.isin(ix.pair_key(path, node[address]), past)
    return ix.pair_key(places, address)[is_shared]


def _past_graft(index: ix.Index, vantages: Array, tails: Array) -> Array:
    """The keys (pair, node) on the base's spine after the tail has left it."""
    owners, columns, spine = answering(walk_masked(index, vantages, index.prefixes.base[tails]))
    is_tail = find(index.onward.key, ix.pair_key(tails[owners], spine)) != NONE
    graft = np.full(len(tails), WIDTH)
    np.minimum.at(graft, owners[is_tail], columns[is_tail])
    keys = ix.pair_key(owners, index.nodes.node[spine])[columns > graft[owners]]
    owners, _, spine = answering(walk_masked(index, vantages, tails))
    return np.setdiff1d(keys, ix.pair_key(owners, index.nodes.node[spine]))
