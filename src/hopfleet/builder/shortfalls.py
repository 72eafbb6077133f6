"""Ends of paths that lie short of the last hop. Without its end, a path closes with `unknown`."""

from typing import NamedTuple

import numpy as np

from hopfleet.builder.spines import with_onward
from hopfleet.core.arrays import NONE, Array, among, distinct, find, hashed, octets
from hopfleet.core.findings import Ending
from hopfleet.core.probes import Outcome
from hopfleet.mapfile import index as ix
from hopfleet.mapfile.arcs import rows_at, rows_under
from hopfleet.mapfile.labels import is_traced
from hopfleet.maps.inference.walk import chunks, is_complete, lengths, walk
from hopfleet.maps.paths import replies_of

# Whose paths end at a router that is nobody's last hop. Fewer may be its customers, behind silent
# routers of their own.
LEAST_NETWORKS = 3


class Shortfalls(NamedTuple):
    swallowed: Array  # the keys (tree, vantage) of paths that a router dropped
    interrupted: Array  # the trees in which flows ended for a while at a router that leads on

    def cut_off(self, index: ix.Index, vantage_count: int) -> Array:
        """The keys (tree, vantage) of both. Other flows' replies may have mended the latter."""
        pairs = ix.pair_key(self.interrupted[:, None], np.arange(vantage_count)).ravel()
        is_open = np.zeros(len(pairs), bool)
        for chunk in chunks(len(pairs)):
            is_open[chunk] = ~is_complete(walk(index, ix.low(pairs[chunk]), ix.high(pairs[chunk])))
        return distinct(np.append(self.swallowed, pairs[is_open]))


def withdraw_short_ends(index: ix.Index) -> tuple[ix.Index, Shortfalls]:
    """The index without them, and those that an outage may have caused."""
    onward = index.onward
    rows = np.flatnonzero(onward.far == NONE)
    trees = ix.high(onward.key[rows])
    rows = rows[is_traced(index.prefixes.ending[trees]) & (index.prefixes.last_hop[trees] != NONE)]
    rows = rows[~index.prefixes.loops(ix.high(onward.key[rows]))]
    ends = onward.key[rows]
    is_dropped, is_passed = _are_dropped(index, ends), _are_passed(index, ends)
    is_unreached = np.isin(ix.high(ends), _unreached(index, distinct(ix.high(ends))))
    short = rows[is_dropped | is_passed | is_unreached]
    if not len(short):
        return index, Shortfalls(ends[:0], ends[:0])

    steps = (np.delete(column, short) for column in (onward.key, onward.far, onward.gap))
    index = with_onward(index, *steps)

    replies, dropped = index.replies, ends[is_dropped]
    owners, met = rows_under(replies.key, ix.high(dropped))
    met = met[replies.address[met] == ix.low(dropped[owners])]
    swallowed = ix.pair_key(ix.high(replies.key[met]), replies.vantage(met))
    return index, Shortfalls(swallowed, distinct(ix.high(ends[is_passed])))


def _are_passed(index: ix.Index, ends: Array) -> Array:
    """For keys (tree, address): whether a flow toward that tree has gone on from there, and not
    by a per-packet branch. A target's last hop is left out: it may be a site that hands some on."""
    replies, links = index.replies, index.links
    tree, router = index.prefixes.tree, index.addresses.router
    odd = ends[~_are_last_hops(index, ix.low(ends))]
    met = replies.sent_by(ix.low(odd))
    met = met[replies.outcome(met) == Outcome.TIME_EXCEEDED]
    met = met[among(ix.pair_key(tree[ix.high(replies.key[met])], replies.address[met]), odd)]
    # A member that loops, or lies further on, passes the last hop by any of its addresses.
    member, last_hop = ix.high(replies.key[met]), index.prefixes.last_hop
    is_alike = (last_hop[member] != NONE) & (last_hop[member] == last_hop[tree[member]])
    met = met[is_alike & ~index.prefixes.loops(member)]
    owners, after = rows_at(replies.key, replies.key[met] + (1 << 8))  # the pair's next hop
    is_one_flow = replies.flow[met[owners]] == replies.flow[after]
    met, after = met[owners[is_one_flow]], after[is_one_flow]
    near, far = replies.address[met], replies.address[after]
    steady = links.were_travelled() | (links.doubt == ix.UNCONFIRMED)  # no walk came to prove it
    goes_on = among(ix.pair_key(near, far), ix.pair_key(links.near[steady], links.far[steady]))
    goes_on &= router[near] != router[far]
    return among(ends, ix.pair_key(tree[ix.high(replies.key[met])], near)[goes_on])


def _are_last_hops(index: ix.Index, addresses: Array) -> Array:
    prefixes, router = index.prefixes, index.addresses.router
    last_hops = prefixes.last_hop[is_traced(prefixes.ending) & (prefixes.last_hop != NONE)]
    return np.isin(router[addresses], router[last_hops])


def _are_dropped(index: ix.Index, ends: Array) -> Array:
    """For keys (tree, address): whether a router in mid-path swallowed the flows, as in an outage.
    A prefix without a route truly ends at the first router that knows it."""
    prefixes, router = index.prefixes, index.addresses.router
    tree, at = ix.high(ends), router[ix.low(ends)]
    is_odd = ~_are_last_hops(index, ix.low(ends))
    is_odd &= (prefixes.ending[tree] != Ending.UNREACHABLE) & (
        find(index.cutoffs.key, ends) == NONE
    )
    counts = count_networks(index, at[is_odd], tree[is_odd], len(router))
    dropped: Array = is_odd & (counts[at] >= LEAST_NETWORKS)
    return dropped


def count_networks(index: ix.Index, owners: Array, trees: Array, count: int) -> Array:
    """For each of `count` owners, how many /48s the last hops of its trees are numbered from."""
    last_hop = index.prefixes.last_hop[trees]
    owners, addresses = (
        owners[last_hop != NONE],
        index.addresses.address[last_hop[last_hop != NONE]],
    )
    network = hashed(*octets(addresses)[:, :6].T) >> np.uint64(32)
    return np.bincount(
        ix.high(distinct(ix.pair_key(owners, network.astype(np.int64)))), minlength=count
    )


def _unreached(index: ix.Index, trees: Array) -> Array:
    """The trees that do not come near their last hop, which their census met further on."""
    prefixes, onward, router, links = (
        index.prefixes,
        index.onward,
        index.addresses.router,
        index.links,
    )
    passed = distinct(ix.pair_key(ix.high(onward.key), router[ix.low(onward.key)]))
    last_hop = router[prefixes.last_hop[trees]]
    is_near = find(passed, ix.pair_key(trees, last_hop)) != NONE
    inward = distinct(ix.pair_key(router[links.far], router[links.near]))
    owners, rows = rows_under(inward, last_hop)
    before = ix.pair_key(trees[owners], ix.low(inward[rows]))
    goes_on = distinct(
        ix.pair_key(ix.high(onward.key), router[ix.low(onward.key)])[onward.far != NONE]
    )
    is_near[owners[find(goes_on, before) != NONE]] = True
    # An answer from before a route change says nothing of the distance.
    met = ix.reply_key(trees, prefixes.vantage[trees], prefixes.hop[trees], Outcome.TIME_EXCEEDED)
    trees = trees[~is_near & (find(index.replies.key, met) != NONE)]
    # The census may have come by a longer branch, to another interface than the reference path.
    replies, nearest = index.replies, prefixes.hop[trees].astype(int)
    owners, rows = replies_of(replies, prefixes.vantage[trees], trees)
    is_last = replies.address[rows] == prefixes.last_hop[trees[owners]]
    is_last &= replies.outcome(rows) == Outcome.TIME_EXCEEDED
    np.minimum.at(nearest, owners[is_last], replies.hop(rows[is_last]))
    is_short = np.zeros(len(trees), bool)
    for chunk in chunks(len(trees)):
        cells = walk(index, prefixes.vantage[trees[chunk]], trees[chunk])
        is_short[chunk] = is_complete(cells) & (lengths(cells) < nearest[chunk])
    unreached: Array = trees[is_short]
    return unreached
