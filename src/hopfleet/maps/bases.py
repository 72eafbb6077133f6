"""What each last hop rests on: its own trace's basis, and whether another vantage agrees."""

import numpy as np

from hopfleet.core.arrays import NONE, Array, find, octets
from hopfleet.core.findings import Ending
from hopfleet.evidence.ends import Basis
from hopfleet.mapfile import index as ix
from hopfleet.mapfile.arcs import rows_under
from hopfleet.mapfile.labels import is_traced

NETWORK_BYTES = 6  # an operator numbers its routers from a /48

_WORDS = np.array([*(each.name.lower() for each in Basis), None], object)  # the last for NONE


def graded(index: ix.Index) -> ix.Bases:
    """From those that the census saved. Whether a router stops some vantages is a question about
    the router, so a reply toward any prefix that ends there counts."""
    prefixes, replies, saved = index.prefixes, index.replies, index.bases
    router = np.append(index.addresses.router, np.int32(NONE))
    last = np.where(is_traced(prefixes.ending), router[prefixes.last_hop], NONE)

    def at_last_hops(some: ix.Replies) -> Array:
        heard = np.flatnonzero(router[some.address] == last[ix.high(some.key)])
        return ix.pair_key(router[some.address[heard]], some.vantage(heard))

    views = replies.keys_of(at_last_hops)
    is_agreed = np.bincount(ix.high(views), minlength=len(router))[last] > 1

    basis = np.where((saved.basis == Basis.SINGLE) & is_agreed, Basis.AGREED, saved.basis)
    rival = _rivals(index)
    is_disputed = (basis <= Basis.AGREED) & (rival != NONE)
    stands = (last != NONE) | np.isin(prefixes.ending, (Ending.AMBIGUOUS, Ending.UNSTABLE))
    columns = (
        np.where(is_disputed, Basis.DISPUTED, basis).astype(np.int8),
        np.where(is_disputed, prefixes.last_hop, saved.likelier),
        np.where(is_disputed, rival, saved.other),
    )
    return ix.Bases(*(np.where(stands, each, each.dtype.type(NONE)) for each in columns))


def _rivals(index: ix.Index) -> Array:
    """By prefix, another address at which its tree ends too. It may be the same router, another
    site, or what lies past a filter that passes for the last hop. Within one network it counts only
    if no target has answered from behind the last hop."""
    prefixes, router = index.prefixes, index.addresses.router
    placed = np.flatnonzero((prefixes.tree != NONE) & (prefixes.last_hop != NONE))
    keys = ix.pair_key(prefixes.tree[placed], prefixes.last_hop[placed])
    sites, site = np.unique(keys, return_inverse=True)
    ends = index.onward.key[index.onward.far == NONE]
    ends = ends[~np.isin(ix.low(ends), index.stand_ins.address)]
    ends = ends[find(index.cutoffs.key, ends) == NONE]  # others get past those
    owners, rows = rows_under(ends, ix.high(sites))
    own, other = ix.low(sites[owners]), ix.low(ends[rows])
    network = octets(index.addresses.address)[:, :NETWORK_BYTES]
    is_reached = prefixes.ending[placed] == Ending.REACHED
    may_stop = ~np.isin(router[own], router[prefixes.last_hop[placed[is_reached]]])
    may_stop |= (network[own] != network[other]).any(axis=1)
    differs = (router[own] != router[other]) & may_stop
    by_site, rivals = (np.full(len(each), NONE, np.int32) for each in (sites, prefixes.key))
    by_site[owners[differs]] = other[differs]
    rivals[placed] = by_site[site]
    return rivals


def basis_words(column: Array, rows: Array) -> list[str | None]:
    """An earlier release's map has an empty column."""
    words: list[str | None] = _WORDS[column[rows] if len(column) else [NONE] * len(rows)].tolist()
    return words


def candidates_of(bases: ix.Bases, prefix: int) -> Array:
    both = np.array([bases.likelier[prefix], bases.other[prefix]] if len(bases.basis) else [], int)
    found: Array = both[both != NONE]
    return found
