"""The graphs of some pairs' branches."""

from dataclasses import dataclass

from hopfleet.core.arrays import Array
from hopfleet.mapfile import index as ix
from hopfleet.maps.inference.engine import Pairs, engine_of, numbers


@dataclass(frozen=True)
class Graphs:
    """A *place* is a node on one pair's path, or its vantage. An *edge* leads to the next."""

    path: Array  # by place, in order
    node: Array  # NONE for the vantage
    is_end: Array
    near: Array  # by edge: places, in order of `near`
    far: Array
    gap: Array
    # By address that answers at an edge's far end, in order; the reference path's comes first.
    edge: Array
    address: Array  # it may be a stand-in


def widen(index: ix.Index, vantages: Array, prefixes: Array) -> Graphs:
    """A pair whose reference path is not whole, or passes a node twice, gets no places."""
    path, node, is_end, *edges = map(numbers, engine_of(index).graphs(Pairs(vantages, prefixes)))
    return Graphs(path, node, is_end.astype(bool), *edges)
