"""Ends of paths that lie short of the last hop. Without its end, a path closes with `unknown`."""

import numpy as np

from hopfleet.core.findings import Ending
from hopfleet.core.probes import Outcome
from hopfleet.maps import index as ix
from hopfleet.maps.arrays import NONE, Array, distinct, find, hashed, octets
from hopfleet.maps.branching.arcs import rows_under
from hopfleet.maps.labels import is_traced
from hopfleet.maps.paths import replies_of
from hopfleet.maps.spines import with_onward
from hopfleet.maps.walk import chunks, is_complete, lengths, walk

# Whose paths end at a router that is nobody's last hop. Fewer may be its customers, behind silent
# routers of their own.
LEAST_NETWORKS = 3


def withdraw_short_ends(index: ix.Index) -> tuple[ix.Index, Array]:
    """The index without them, and the keys (tree, vantage) of paths that a router swallowed."""
    onward = index.onward
    rows = np.flatnonzero(onward.far == NONE)
    trees = ix.high(onward.key[rows])
    rows = rows[is_traced(index.prefixes.ending[trees]) & (index.prefixes.last_hop[trees] != NONE)]
    rows = rows[~index.prefixes.loops(ix.high(onward.key[rows]))]
    ends = onward.key[rows]
    is_dropped = _are_dropped(index, ends)
    short = rows[is_dropped | np.isin(ix.high(ends), _unreached(index, distinct(ix.high(ends))))]
    if not len(short):
        return index, np.zeros(0, np.int64)

    steps = (np.delete(column, short) for column in (onward.key, onward.far, onward.gap))
    index = with_onward(index, *steps)

    replies, dropped = index.replies, ends[is_dropped]
    owners, met = rows_under(replies.key, ix.high(dropped))
    met = met[replies.address[met] == ix.low(dropped[owners])]
    return index, distinct(ix.pair_key(ix.high(replies.key[met]), replies.vantage(met)))


def _are_dropped(index: ix.Index, ends: Array) -> Array:
    """For keys (tree, address): whether a router in mid-path swallowed the flows, as in an outage.
    A prefix without a route truly ends at the first router that knows it."""
    prefixes, router = index.prefixes, index.addresses.router
    tree, at = ix.high(ends), router[ix.low(ends)]
    last_hops = prefixes.last_hop[is_traced(prefixes.ending) & (prefixes.last_hop != NONE)]
    is_odd = ~np.isin(at, router[last_hops])
    is_odd &= prefixes.ending[tree] != Ending.UNREACHABLE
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
    # The census may have come by a longer branch, to another interface than the spine.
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
