"""How many pairs cross each of many groups of routers or links, in one pass over the paths."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from hopfleet.core.arrays import NONE, Array, distinct, in_threads
from hopfleet.mapfile import index as ix
from hopfleet.maps.inference.classes import Classes
from hopfleet.maps.inference.engine import Pairs
from hopfleet.maps.inference.walk import chunks
from hopfleet.maps.queries.drains import usage
from hopfleet.maps.queries.drains.subjects import Part, Subject, has_unknown_part

SAMPLED_PAIRS = 50_000  # toward the favoured prefixes, and as many toward the others


class Loads(NamedTuple):
    pairs: Array  # by group
    exact: bool
    unknown: int  # pairs, a part of whose path is


def count_loads(
    index: ix.Index,
    vantages: int,
    parts: Sequence[Part],
    groups: Array,
    exact: bool = False,
    favoured: Array | None = None,
) -> Loads:
    """Each part is in the `groups` of its column, or NONE. A pair counts once for a group.

    A large map gets an estimate unless `exact`. The `favoured` prefixes are then sampled apart.
    """
    subject, count = Subject(index, parts), groups.max(initial=NONE) + 1

    def add_up(pairs: Pairs, weights: Array) -> Array:
        crossed = subject.crossings(pairs)
        keys = distinct(ix.pair_key(ix.high(crossed), groups[:, ix.low(crossed)]).ravel())
        keys = keys[keys != NONE]
        unknown = weights[has_unknown_part(index, pairs)].sum()
        return np.append(np.bincount(ix.low(keys), weights[ix.high(keys)], count), unknown)

    classes = Classes(index, np.arange(vantages))
    if exact := exact or classes.most_paths <= usage.MAX_PATHS:
        sums = classes.map(lambda batch: np.add(*(add_up(*each) for each in batch.weighted())))
    else:
        is_favoured = np.zeros(len(classes.numbers), bool) if favoured is None else favoured
        samples = [_sample(vantages, np.flatnonzero(each)) for each in (is_favoured, ~is_favoured)]
        sums = in_threads(lambda each: add_up(*each), samples[0] + samples[1])
    totals = sum(sums, np.zeros(count + 1)).round().astype(np.int64)
    return Loads(totals[:-1], exact, int(totals[-1]))


def _sample(vantages: int, prefixes: Array) -> list[tuple[Pairs, Array]]:
    total = vantages * len(prefixes)
    drawn = np.sort(np.random.default_rng(0).choice(total, min(total, SAMPLED_PAIRS), False))
    return [
        (Pairs(some % vantages, prefixes[some // vantages]), np.full(len(some), total / len(drawn)))
        for some in map(drawn.__getitem__, chunks(len(drawn)))
    ]
