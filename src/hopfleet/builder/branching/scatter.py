"""Behind per-packet branches of unequal length, no two replies need come from one way, so a
reference path is easily mixed. But each reply shows that its sender can lie so far past the
balancer."""

import numpy as np

from hopfleet.core.arrays import NONE, Array, distinct, find, in_threads
from hopfleet.core.probes import Outcome
from hopfleet.mapfile import index as ix
from hopfleet.maps.inference.walk import answering_before, chunks, walk

_PER_OFFSET = 1 << 28  # ids of addresses, as in an arc's key


def find_scatter(index: ix.Index) -> ix.Scatter:
    replies, prefixes, links = index.replies, index.prefixes, index.links
    doubted = links.take(links.doubt == ix.PER_PACKET)
    met = replies.take(replies.sent_by(np.append(doubted.near, behind := distinct(doubted.far))))
    toward = ix.high(met.key)
    # A member may be in the wrong tree, but its last hop is its own.
    usable = (prefixes.tree[toward] == toward) | (met.address == prefixes.last_hop[toward])
    usable &= (met.key & 0xFF == Outcome.TIME_EXCEEDED) & (prefixes.tree[toward] != NONE)
    met = met.take(usable & ~prefixes.loops(toward))
    parts = in_threads(lambda rows: _placed(index, behind, met.take(rows)), chunks(len(met.key)))
    key, placed = np.unique(np.hstack([np.zeros((2, 0), np.int64), *parts]), axis=1)
    hops, address = np.divmod(placed, _PER_OFFSET)
    return ix.Scatter(key.copy(), hops.astype(np.uint8), address.astype(np.int32))


def _placed(index: ix.Index, behind: Array, met: ix.Replies) -> Array:
    """Past each of the last two steady routers, as the very last may be on only one branch."""
    toward, paths = ix.high(met.key), np.arange(len(met.key))
    cells, tree = walk(index, ix.vantage_of(met.key), toward), index.prefixes.tree[toward]
    path, column = np.isin(cells, behind).nonzero()
    wavers = np.zeros(cells.shape, bool)
    for each in tree, index.prefixes.base[tree]:
        keys = ix.pair_key(each[path], cells[path, column])
        wavers[path, column] |= find(index.wavering.key, keys) != NONE
    before, column, found = answering_before(cells), wavers.argmax(axis=1), []
    for _ in range(2):
        steady = before[paths, column]
        column = (cells == steady[:, None]).argmax(axis=1) * (steady >= 0)
        hops = ix.hop_of(met.key) - 1 - column
        placed = ix.pair_key(tree, index.nodes.node[steady]), hops * _PER_OFFSET + met.address
        found.append(np.stack(placed)[:, (steady >= 0) & (hops > 0)])
    return np.hstack(found)
