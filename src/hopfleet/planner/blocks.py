"""Blocks: runs of targets that are likely to be routed alike, and their division among shards.

Targets without an origin are first put in blocks by address. Those serve only the census, whose
last hops then tell the origins apart.
"""

import math
from collections.abc import Iterator, Mapping, Sized
from itertools import compress, pairwise

import numpy as np
from numpy.typing import NDArray

from hopfleet.core.addresses import Address
from hopfleet.core.job import Job, Targets
from hopfleet.planner.constants import NETWORK_BYTES

Prefixes = NDArray[np.intp]

ALLOCATION_BITS = 32  # registries allocate at least this much to one holder
MOST_WITHOUT_ORIGIN = 512  # prefixes, when addresses are all there is to go by
SPARSE_BITS = 5

# Its trees cost a block about as much as so many prefixes. That grows with the vantages, but the
# division must stay as it is when a reload adds some.
BLOCK_COST = 60
SMALLEST_SLICE = 10_000  # prefixes; each slice of an origin needs trees of its own


def cost_of(block: Sized) -> int:
    return len(block) + BLOCK_COST


def blocks_of(job: Job, shard: int) -> list[Prefixes]:
    """One shard's blocks, largest first: a large one may hold the round up.

    Origins are dealt out by size, so shards get a like mix, and a wrong cost matters little.
    """
    shards, asn = job.settings.shards, job.targets.asn
    blocks = list(all_blocks(job.targets))
    most = max(sum(map(cost_of, blocks)) / shards, 2 * SMALLEST_SLICE)
    origins = (block for block in blocks if asn[block[0]])
    lots = [[each] for k in origins for each in np.array_split(k, math.ceil(len(k) / most))]
    # Neighbours without an origin stay together, as they may turn out to have one.
    others = [block for block in blocks if not asn[block[0]]]
    costs = np.array([*map(cost_of, others)])
    runs = ((np.cumsum(costs) - costs / 2) / max(costs.sum(), 1) * shards).astype(int)
    lots += [list(compress(others, runs == run)) for run in np.unique(runs)]

    loads, own = [0] * shards, []
    for lot in sorted(lots, key=lambda lot: -sum(map(cost_of, lot))):
        lightest = loads.index(min(loads))
        loads[lightest] += sum(map(cost_of, lot))
        own += lot * (lightest == shard)
    return sorted(own, key=len, reverse=True)


def by_last_hop(last_hops: Mapping[int, Address]) -> list[list[int]]:
    """Prefixes by origin, largest first. Two last hops are one origin's if they are numbered from
    one network and serve neighbouring prefixes. The network alone may be their provider's."""
    prefixes, leaders = sorted(last_hops), {address: address for address in last_hops.values()}

    def leader(address: Address) -> Address:
        while leaders[address] != address:
            leaders[address] = address = leaders[leaders[address]]
        return address

    for a, b in pairwise(map(last_hops.__getitem__, prefixes)):
        if a[:NETWORK_BYTES] == b[:NETWORK_BYTES]:
            leaders[leader(a)] = leader(b)
    origins: dict[Address, list[int]] = {}
    for prefix in prefixes:
        origins.setdefault(leader(last_hops[prefix]), []).append(prefix)
    return sorted(origins.values(), key=len, reverse=True)


def all_blocks(targets: Targets) -> Iterator[Prefixes]:
    order = np.argsort(targets.asn, kind="stable")
    for block in np.split(order, np.flatnonzero(np.diff(targets.asn[order])) + 1):
        if len(block) and targets.asn[block[0]]:
            yield block
        elif len(block):
            yield from _by_address(block, targets.network[block, :8].view(">u8").ravel())


def _by_address(prefixes: Prefixes, networks: NDArray[np.uint64]) -> Iterator[Prefixes]:
    """Split the address trie until each part is small, and dense enough to have one holder."""

    def common_bits(first: int, end: int) -> int:
        return 64 - (int(networks[first]) ^ int(networks[end - 1])).bit_length()

    ranges = [(0, len(prefixes))]
    while ranges:
        first, end = ranges.pop()
        bits = common_bits(first, end)
        if bits < 64:
            right = int(networks[end - 1]) >> 63 - bits << 63 - bits
            middle = first + int(networks[first:end].searchsorted(np.uint64(right)))
            halves = [(middle, end), (first, middle)]
            sparse = all(b - a > 2 and common_bits(a, b) > bits + SPARSE_BITS for a, b in halves)
            if bits < ALLOCATION_BITS or end - first > MOST_WITHOUT_ORIGIN or sparse:
                ranges += halves
                continue
        yield prefixes[first:end]
