"""Some of the pairs that cross a router or a link, to trace them."""

import numpy as np

from hopfleet.core.arrays import Array, first_rows
from hopfleet.mapfile import index as ix
from hopfleet.maps.answers import Pair
from hopfleet.maps.inference.engine import Pairs
from hopfleet.maps.queries.drains.naming import Names
from hopfleet.maps.queries.drains.subjects import ANY, Part, Subject
from hopfleet.maps.reader import Map

DRAWS = 20  # for each pair that is wanted


def crossing_pairs(map_: Map, router: str, far: str = "", limit: int = 20) -> list[Pair]:
    """They are named as in `traffic`. Those whose own replies show it come first."""
    names, chance = Names(map_), np.random.default_rng(0)
    parts = names.link(router, far) if far else [Part(names.addresses(router))]
    subject = Subject(map_.index, sorted(parts, key=lambda part: part.is_back))
    seen = chance.permutation(subject.seen)
    if not len(seen):
        return []
    prefixes = chance.choice(ix.high(seen), DRAWS * limit)
    vantages = chance.integers(len(map_.vantages), size=len(prefixes))
    others = ix.pair_key(prefixes, vantages)[subject.judge(Pairs(vantages, prefixes))[ANY]]
    return _named(map_, np.append(seen[:limit], others), limit)


def pairs_among(map_: Map, vantages: Array, prefixes: Array, limit: int) -> list[Pair]:
    total = len(vantages) * len(prefixes)
    drawn = np.random.default_rng(0).choice(total, min(limit, total), replace=False)
    rows, columns = np.divmod(drawn, len(vantages))
    return _named(map_, ix.pair_key(prefixes[rows], vantages[columns]), limit)


def _named(map_: Map, keys: Array, limit: int) -> list[Pair]:
    keys = keys[np.sort(first_rows(keys))[:limit]]
    vantages = [map_.vantages[each].name for each in ix.low(keys)]
    return list(map(Pair, vantages, map_.prefix_texts(ix.high(keys))))
