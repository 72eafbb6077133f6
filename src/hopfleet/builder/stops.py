"""Ends that may be a filter's, where no probe can tell.

Vantages whose paths to dark targets end at two addresses have mostly met one router, or two before
a silent one. Or some are stopped short of the last hop. The planner tells these apart by probes
toward both addresses, which say nothing where routers are guarded.
"""

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from hopfleet.builder.compact import AddressBook
from hopfleet.core.arrays import NONE, Array, distinct, find, to_numpy
from hopfleet.core.findings import Ending, Purpose
from hopfleet.core.probes import Outcome
from hopfleet.mapfile import index as ix
from hopfleet.mapfile.arcs import rows_under


class Guards:
    def __init__(self, book: AddressBook) -> None:
        self._book = book
        # By address, and last for NONE: whether any probe toward it drew a reply. One that only
        # ignores probes has routers answer before it.
        self.is_heard = np.zeros(len(book) + 1, bool)
        self.is_reached = np.zeros(len(book) + 1, bool)  # it has answered such a probe itself
        self._asked = [np.zeros((3, 0), np.int64)]  # about ways: address, vantage and hop limit

    def hear(self, hops: pa.Table) -> None:
        """Some of the round's results, in any thread."""
        is_to_router = to_numpy(hops["purpose"]) == Purpose.ALIAS
        hops = hops.select(["target", "vantage", "outcome", "step", "hop_limit"])
        hops = hops.filter(is_to_router)
        target = self._book.ids(hops["target"])
        is_census = to_numpy(pc.equal(hops["step"], "census").fill_null(False))
        hop = to_numpy(hops["hop_limit"])
        asked = np.array([target, to_numpy(hops["vantage"]), hop], np.int64)
        has_way = hop > 1  # no router lies before a first hop
        self._asked.append(asked[:, is_census & has_way & (target != NONE)])
        self.is_heard[target[(outcome := to_numpy(hops["outcome"])) != Outcome.UNANSWERED]] = True
        self.is_reached[target[outcome == Outcome.REACHED]] = True

    def sought(self, prefixes: ix.Prefixes) -> Array:
        """By address, whether the way to it was asked about. A probe that could go as far as its
        vantage has found that last hop is not about the way: the router itself may ignore it."""
        address, vantage, hop = np.concatenate(self._asked, axis=1)
        rows = np.flatnonzero((prefixes.last_hop != NONE) & (prefixes.vantage != NONE))
        ends = ix.pair_key(prefixes.last_hop[rows], prefixes.vantage[rows])
        pairs, pair = np.unique(ix.pair_key(address, vantage), return_inverse=True)
        nearest = np.full(len(pairs) + 1, np.inf)  # the last is for NONE
        np.minimum.at(nearest, find(pairs, ends), prefixes.hop[rows].astype(float))
        is_sought = np.zeros_like(self.is_heard)
        is_sought[address[hop < nearest[pair]]] = True
        return is_sought


def rival_stops(index: ix.Index, guards: Guards) -> Array:
    """By prefix, another end of its tree that may lie past its own, or else NONE."""
    prefixes, router, links = index.prefixes, index.addresses.router, index.links
    ends = index.onward.key[index.onward.far == NONE]
    rows = np.flatnonzero((prefixes.tree != NONE) & (prefixes.last_hop != NONE))
    reached = rows[prefixes.ending[rows] == Ending.REACHED]
    rows = rows[~guards.is_heard[prefixes.last_hop[rows]] & (prefixes.ending[rows] < Ending.LOOP)]
    rows = rows[~np.isin(prefixes.tree[rows], prefixes.tree[reached])]
    keys = ix.pair_key(prefixes.tree[rows], prefixes.last_hop[rows])
    sites, site = np.unique(keys, return_inverse=True)
    owners, others = rows_under(ends, ix.high(sites))
    own, other = ix.low(sites[owners]), ix.low(ends[others])

    # Two ends are level if both end the paths to a target that answers, or follow one router.
    served = distinct(ix.pair_key(prefixes.tree[reached], router[prefixes.last_hop[reached]]))
    trees, beside = rows_under(ends, ix.high(served))
    level = ix.pair_key(ix.low(served[trees]), router[ix.low(ends[beside])])
    is_level = np.isin(ix.pair_key(router[own], router[other]), level)
    inward = distinct(ix.pair_key(links.far, router[links.near]))
    pairs, ways = rows_under(inward, own)
    is_level[pairs[find(inward, ix.pair_key(other[pairs], ix.low(inward[ways]))) != NONE]] = True

    is_sought = guards.sought(prefixes)
    is_guarded = (is_sought[own] | is_sought[other]) & ~guards.is_heard[other]
    # A guard that silences the hop before an end keeps probes from that router too.
    is_open = np.isin(router[links.near], router[guards.is_reached[: len(router)]])
    is_guarded &= ~np.isin(own, links.far[is_open])
    is_rival = is_guarded & (router[own] != router[other]) & ~is_level
    is_rival[is_rival] = ~_met_abreast(index, own[is_rival], other[is_rival])
    by_site, rivals = (np.full(len(each), NONE, np.int32) for each in (sites, prefixes.key))
    by_site[owners[is_rival]] = other[is_rival]
    rivals[rows] = by_site[site]
    return rivals


def _met_abreast(index: ix.Index, own: Array, other: Array) -> Array:
    """Whether one vantage has met each two at one distance toward one prefix. They then end the
    branches of a balancer, as if they followed one router."""
    met = index.replies.take(index.replies.sent_by(np.append(own, other)))
    met = met.take(met.key & 0xFF == Outcome.TIME_EXCEEDED)
    places = distinct(ix.pair_key(met.address, np.unique(met.key, return_inverse=True)[1]))
    pairs, rows = rows_under(places, own)
    is_shared = find(places, ix.pair_key(other[pairs], ix.low(places[rows]))) != NONE
    return np.bincount(pairs[is_shared], minlength=len(own)) > 0
