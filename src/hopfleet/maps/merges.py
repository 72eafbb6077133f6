"""Where a per-packet balancer's branches merge, no probe tells which leads to which interface.

A path there lists the interfaces of all branches, so that one flow runs through.
"""

from collections import Counter, defaultdict

import numpy as np

from hopfleet.maps import index as ix

LEAST_DOUBTED = 1 / 3  # of the links into a merge; a few are doubted at the fork after it, too


def find_merges(links: ix.Links) -> ix.Merges:
    doubted = (links.doubt == ix.PER_PACKET) & (links.gap == 0)
    unsure = _successors(links.near[doubted].tolist(), links.far[doubted].tolist())
    after = _successors(links.near.tolist(), links.far.tolist()) if unsure else unsure
    # Branches of unequal length put all later hops out of order, and nothing merges there.
    shifted: set[int] = set()
    for near, fars in unsure.items():
        for far in fars:
            if near in after[far] or any(far in after[middle] for middle in after[near]):
                shifted |= {near, far}
    before = _successors(links.far[doubted].tolist(), links.near[doubted].tolist())
    rows: set[tuple[int, int, int]] = set()
    for balancer, successors in list(after.items()):
        branches = successors - shifted
        if unsure.keys().isdisjoint(branches):
            continue
        ways = Counter(far for near in branches for far in after[near] - shifted)
        for far in ways:
            alike = {f for f in ways if after[f] & after[far] or after[f] == after[far]}
            nears = set[int]().union(*(before[f] for f in alike))
            # Unless all have been seen after most of the same branches, and after nothing else,
            # some are on the way to other prefixes only.
            is_mixed = all(ways[f] > max(len(nears) / 2, 1) for f in alike)
            is_doubted = sum(len(before[f]) - LEAST_DOUBTED * ways[f] for f in alike) > 0
            if is_mixed and is_doubted and nears <= branches:
                rows.update((balancer, far, other) for other in alike - {far})
    starts, ends, others = np.array(sorted(rows), np.int32).reshape(-1, 3).T
    return ix.Merges(ix.pair_key(starts, ends), np.ascontiguousarray(others))


def _successors(nears: list[int], fars: list[int]) -> defaultdict[int, set[int]]:
    after = defaultdict(set)
    for near, far in zip(nears, fars, strict=True):
        after[near].add(far)
    return after
