"""What each last hop rests on: its own trace's basis, and whether another vantage agrees."""

import numpy as np

from hopfleet.maps import index as ix
from hopfleet.maps.arrays import NONE, Array, distinct
from hopfleet.maps.labels import is_traced
from hopfleet.topology.ends import Basis

_WORDS = np.array([*(each.name.lower() for each in Basis), None], object)  # the last for NONE


def graded(index: ix.Index) -> ix.Bases:
    """From those that the census saved. Whether a router stops some vantages is a question about
    the router, so a reply toward any prefix that ends there counts."""
    prefixes, replies, saved = index.prefixes, index.replies, index.bases
    router = np.append(index.addresses.router, np.int32(NONE))
    last = np.where(is_traced(prefixes.ending), router[prefixes.last_hop], NONE)
    heard = np.flatnonzero(router[replies.address] == last[ix.high(replies.key)])
    views = distinct(ix.pair_key(router[replies.address[heard]], replies.vantage(heard)))
    is_agreed = np.bincount(ix.high(views), minlength=len(router))[last] > 1

    basis = np.where((saved.basis == Basis.SINGLE) & is_agreed, Basis.AGREED, saved.basis)
    stands = (last != NONE) | (basis == Basis.AMBIGUOUS)
    columns = basis.astype(np.int8), saved.likelier, saved.other
    return ix.Bases(*(np.where(stands, each, each.dtype.type(NONE)) for each in columns))


def basis_words(column: Array, rows: Array) -> list[str | None]:
    """An earlier release's map has an empty column."""
    words: list[str | None] = _WORDS[column[rows] if len(column) else [NONE] * len(rows)].tolist()
    return words


def candidates_of(bases: ix.Bases, prefix: int) -> Array:
    both = np.array([bases.likelier[prefix], bases.other[prefix]] if len(bases.basis) else [], int)
    found: Array = both[both != NONE]
    return found
