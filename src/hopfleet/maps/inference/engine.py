"""The way to the path engine, which is C. Each of its headers builds on the one it includes."""

from collections.abc import Callable
from dataclasses import replace
from functools import cache, partial
from typing import NamedTuple
from weakref import WeakKeyDictionary

import numpy as np

from hopfleet.core.addresses import share_a_link
from hopfleet.core.arrays import NONE, Array, packed
from hopfleet.mapfile import index as ix
from hopfleet.mapfile.arcs import arcs_between, rows_at
from hopfleet.mapfile.checksums import CheckedColumn
from hopfleet.maps.inference._engine import Engine

_ENGINES: WeakKeyDictionary[ix.Index, Engine] = WeakKeyDictionary()  # each learns where keys start


class Pairs(NamedTuple):
    vantages: Array
    prefixes: Array
    with_own_results: bool = True  # or else as if no vantage had probed its prefix


def engine_of(index: ix.Index) -> Engine:
    if (engine := _ENGINES.get(index)) is None:
        most_ids = max(map(len, (index.prefixes.key, index.addresses.router, index.bundles.key)))
        copy = replace(index)  # which lets the index be freed
        turns_back = cache(partial(_turns_back, copy, cache(partial(_sprayed, copy))))
        engine = _ENGINES[index] = Engine(partial(_column, index), most_ids + 2, turns_back)
    return engine


def numbers(output: bytearray) -> Array:
    return np.frombuffer(output, np.int64)


def _column(index: ix.Index, table: str, name: str, is_key: int) -> tuple[object, ...]:
    column = getattr(getattr(index, table), name)
    if isinstance(column, CheckedColumn):
        return column.guard()
    return (np.ascontiguousarray(column, np.int64) if is_key else column,)


def _sprayed(index: ix.Index) -> set[int]:
    """The addresses behind a per-packet balancer."""
    return {*index.links.far[np.asarray(index.links.doubt) == ix.PER_PACKET].tolist()}


def _turns_back(index: ix.Index, sprayed: Callable[[], set[int]], *hops: int) -> bool:
    """Whether a path has come back to a router that seems to be the one of two hops before.

    It has if the two hops are the ends of one link, which no flow met in a row. Or the step away
    was never proved, and lies behind a per-packet balancer: it leads back into a longer branch.
    """
    links, (first, away, back) = index.links, np.array(hops, np.int32)[:, None]
    is_unproved = arcs_between(index, first, away, np.array(0))[0] == NONE
    if is_unproved and hops[0] in sprayed():
        return True
    was_met = back[0] in links.far[rows_at(links.near, away)[1]]
    return not was_met and share_a_link(*packed(index.addresses.address[np.append(away, back)]))
