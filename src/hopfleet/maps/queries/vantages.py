"""Which vantages earn their place: the links that lie on one vantage's paths alone.

Who measured a link says little, since a round asks as few vantages as it can about each.
"""

import numpy as np

from hopfleet.core.arrays import NONE, Array, distinct, find, in_threads
from hopfleet.mapfile import index as ix
from hopfleet.maps.answers import VantageWorth, VantageWorths
from hopfleet.maps.inference.walk import chunks
from hopfleet.maps.listed import steps
from hopfleet.maps.paths import infer
from hopfleet.maps.reader import Map

EXAMPLES = 3


def vantages(map_: Map) -> VantageWorths:
    """By each vantage's path to one prefix of every tree, with all known branches."""
    index, router = map_.index, map_.possible_routers  # each vantage has its own way into one
    rows = np.flatnonzero(index.links.doubt == 0)
    keys, firsts = np.unique(
        ix.pair_key(router[index.links.near[rows]], index.links.far[rows]), return_index=True
    )
    trees, gaps = distinct(index.prefixes.tree[:]), np.zeros(1, int)
    trees, everywhere = trees[trees != NONE], np.ones(len(router), bool)

    def links_of(vantage: int) -> Array:
        is_crossed = np.zeros(len(keys) + 1, bool)
        for chunk in chunks(len(trees)):
            paths = infer(index, np.full(len(trees[chunk]), vantage), trees[chunk])
            _, near, far = steps(paths, gaps, everywhere)
            is_crossed[find(keys, distinct(ix.pair_key(router[near], far)))] = True
        return np.flatnonzero(is_crossed[:-1]).astype(np.int32)

    crossed = list(in_threads(links_of, range(len(map_.vantages))))
    sharers = np.zeros(len(keys), int)
    for some in crossed:
        sharers[some] += 1
    worths = []
    for vantage, some in zip(map_.vantages, crossed, strict=True):
        own, name = some[sharers[some] == 1], vantage.name
        examples = map_.links(rows[firsts[own[-EXAMPLES:]]])
        label, missing = map_.labels.of_vantage(name), map_.manifest.missing.vantages.get(name)
        worths.append(VantageWorth(name, len(some), len(own), examples, label, missing))
    worths.sort(key=lambda each: -each.only)
    return VantageWorths(int(np.count_nonzero(sharers)), worths, **map_.source)
