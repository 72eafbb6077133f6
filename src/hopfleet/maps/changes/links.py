"""Links that only one of two maps has, and whether the other round's packets show them absent."""

import numpy as np

from hopfleet.maps import index as ix
from hopfleet.maps.arrays import NONE, Array, distinct, find, first_rows, hashed, search, spans
from hopfleet.maps.changes.alignment import Alignment, Side
from hopfleet.maps.changes.moves import have_moved
from hopfleet.maps.changes.repeats import Repeats
from hopfleet.maps.changes.ways import Ways
from hopfleet.maps.sightings import link_key
from hopfleet.maps.walk import chunks, is_complete, walk

# An interface that so many pairs met in one round is not missed by chance in the other.
ENOUGH_PAIRS = 8
MOST_WITNESSES = 32  # pairs that met an interface, whose path is looked up in the other map


class Missing:
    """The links of one side that the other lacks, as rows of its table."""

    def __init__(self, both: Alignment, repeats: Repeats, side: Side) -> None:
        links, there = side.index.links, side.other
        rows = _lacking(side)
        near, far = links.near[rows], links.far[rows]
        keys = link_key(side.node[near], far, links.gap[rows])
        is_dead = ~side.answers_other[far]
        crossed, proofs = _crossed(side, repeats.moved[side])
        proofs = np.append(proofs, NONE)[find(crossed, keys)]
        # Across another number of silent hops, its far end answers at another hop.
        shifted = np.flatnonzero((proofs == NONE) & np.isin(side.links[rows], there.links))
        instead = there.shared[repeats.senders[there]]
        first = first_rows(instead)
        proofs[shifted] = np.append(first, NONE)[find(instead[first], side.shared[far[shifted]])]
        # If only its far end still answers, what now precedes that may be the same router.
        has_near = np.isin(side.router[near], there.router[there.answers])
        is_absent = (proofs != NONE) & (is_dead | has_near)
        is_missed, self.witnesses = _would_have_answered(both, side, far[is_dead])
        is_absent[is_dead] |= is_missed
        # It may not have come to look for balancers' branches.
        is_absent &= not there.map.manifest.cancelled
        self.absent, self.unsought = rows[is_absent], rows[~is_absent]
        self.proofs = proofs[is_absent]  # a flow that has left each, or NONE
        self._keys = keys[is_absent]

    def places(self, ways: Ways) -> Array:
        """For each step, the position of its link in `absent`, or NONE."""
        order = self._keys.argsort()
        found = find(self._keys[order], link_key(ways.near, ways.address, ways.gap))
        return np.asarray(np.append(order, NONE)[found])


def _lacking(side: Side) -> Array:
    """One row for each link that the other map does not have with the same gap."""
    links, there = side.index.links, side.other
    rows = np.flatnonzero((links.doubt == 0) & side.lasted)
    keys = link_key(side.node[links.near[rows]], links.far[rows], links.gap[rows])
    is_kept = np.zeros(len(rows), bool)
    for gap in distinct(links.gap[rows]).tolist():
        own, theirs = links.gap[rows] == gap, there.lasted & (there.index.links.gap == gap)
        is_kept[own] = np.isin(side.links[rows[own]], there.links[theirs])
    ends = ix.high(side.links[rows]), ix.low(side.links[rows]), links.gap[rows]
    is_kept[~is_kept] = list(map(there.joins, *(column[~is_kept].tolist() for column in ends)))
    # The interface by which a path entered the near router makes no other link.
    is_lacking = ~np.isin(keys, keys[is_kept])
    return np.asarray(rows[is_lacking][first_rows(keys[is_lacking])])


def _crossed(side: Side, moved: Array) -> tuple[Array, Array]:
    """The sorted keys of the links that flows took into and out of these replies' hops, each with
    the position of one such reply."""
    replies = side.index.replies
    pairs = distinct(replies.key[moved] >> 16) << 16
    _, rows = spans(search(replies.key, pairs), search(replies.key, pairs + (1 << 16)))
    flows = hashed(replies.key[rows] >> 16, replies.flow[rows])
    order = flows.argsort(kind="stable")
    rows, flows = rows[order], flows[order]
    gaps = np.diff(replies.hop(rows)) - 1
    is_step = (flows[1:] == flows[:-1]) & (gaps >= 0)
    near, far, gaps = rows[:-1][is_step], rows[1:][is_step], gaps[is_step]
    keys = np.tile(link_key(side.node[replies.address[near]], replies.address[far], gaps), 2)
    order = moved.argsort()
    proofs = np.append(order, NONE)[find(moved[order], np.append(far, near))]
    keys, proofs = keys[proofs != NONE], proofs[proofs != NONE]
    first = first_rows(keys)
    return keys[first], proofs[first]


def _would_have_answered(both: Alignment, side: Side, addresses: Array) -> tuple[Array, Array]:
    """Of interfaces that only this side met: whether the other round traced many of the pairs that
    met them, or found another last hop for one. Then those pairs' keys in the new map."""
    replies, count = side.index.replies, len(side.router)
    rows = np.flatnonzero(np.isin(np.arange(count), addresses)[replies.address])
    rows = rows[first_rows(hashed(replies.address[rows], replies.key[rows] >> 16))]
    rows = rows[replies.address[rows].argsort(kind="stable")]
    senders = replies.address[rows]
    rows = rows[np.arange(len(rows)) - senders.searchsorted(senders) < MOST_WITNESSES]
    ours = ix.high(replies.key[rows])
    vantages, theirs = side.other_vantages(replies.vantage(rows)), side.other_prefixes(ours)
    is_known = (vantages != NONE) & (theirs != NONE)
    shared = np.flatnonzero(is_known)
    for some in map(shared.__getitem__, chunks(len(shared))):
        is_known[some] = is_complete(walk(side.other.index, vantages[some], theirs[some]))
    senders, ids = replies.address[rows[is_known]], [ours[is_known], theirs[is_known]]
    is_told = np.bincount(senders, minlength=count) >= ENOUGH_PAIRS
    is_told[senders[have_moved(both, *(ids if side is both.old else ids[::-1]))]] = True
    pairs = (theirs, vantages) if side is both.old else (ours, replies.vantage(rows))
    return is_told[addresses], ix.pair_key(*pairs)[is_known]
