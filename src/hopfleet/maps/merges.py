"""Where a per-packet balancer's branches merge, no probe tells which leads to which interface.

A path there lists the interfaces of all branches, so that one flow runs through.
"""

from collections import defaultdict

import numpy as np

from hopfleet.core.probes import Outcome
from hopfleet.maps import index as ix
from hopfleet.maps.arrays import Array, components, distinct, hashed
from hopfleet.maps.branching.nodes import heard_for


def find_wavering(index: ix.Index) -> ix.Wavering:
    doubted = index.links.take(index.links.doubt == ix.PER_PACKET)
    ends = np.bincount(np.append(doubted.near, doubted.far), minlength=len(index.addresses.router))
    return ix.Wavering(heard_for(index, ends > 0))


def find_merges(links: ix.Links, replies: ix.Replies) -> ix.Merges:
    doubted = links.take((links.doubt == ix.PER_PACKET) & (links.gap == 0))
    before = _grouped(doubted.far, doubted.near)
    onward = links.take(np.isin(links.near, doubted.far))
    after = _grouped(onward.near, onward.far)
    rivals = _rivals(replies, distinct(doubted.far))
    wavering = set[int]().union(*rivals)
    rows = []
    for interfaces in rivals:
        branches = set[int]().union(*(before[each] for each in interfaces))
        if len(branches) < 2 or not branches.isdisjoint(interfaces):
            continue
        # After branches of unequal length every hop wavers, and looks like a merge.
        for balancer in set.intersection(*(before[each] for each in branches)) - wavering:
            rows += [
                (balancer, one, other)
                for one in interfaces
                for other in interfaces - {one}
                if after[one] & after[other] or after[one] == after[other]
            ]
    starts, ends, others = np.array(sorted(rows), np.int32).reshape(-1, 3).T
    return ix.Merges(ix.pair_key(starts, ends), np.ascontiguousarray(others))


def _rivals(replies: ix.Replies, addresses: Array) -> list[set[int]]:
    """Those of these addresses that have taken turns at one hop of a flow."""
    rows = np.flatnonzero(np.isin(replies.address, addresses))
    rows = rows[replies.outcome(rows) == Outcome.TIME_EXCEEDED]
    probe = hashed(replies.key[rows], replies.flow[rows])
    order = probe.argsort()
    probe, met = probe[order], addresses.searchsorted(replies.address[rows[order]])
    again = np.flatnonzero(probe[1:] == probe[:-1])
    groups = _grouped(components(len(addresses), met[again], met[again + 1]), addresses)
    return [group for group in groups.values() if len(group) > 1]


def _grouped(keys: Array, values: Array) -> defaultdict[int, set[int]]:
    groups = defaultdict(set)
    for key, value in zip(keys.tolist(), values.tolist(), strict=True):
        groups[key].add(value)
    return groups
