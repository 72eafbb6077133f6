"""Behind a per-packet balancer, no probe tells which branch leads to which interface.

A path there lists the interfaces of all branches, so that one flow runs through.
"""

from collections import Counter, defaultdict
from itertools import permutations

import numpy as np

from hopfleet.builder.branching.steps import find_circling
from hopfleet.core.arrays import (
    NONE,
    Array,
    among,
    components,
    distinct,
    find,
    first_rows,
    hashed,
    last_rows,
)
from hopfleet.core.probes import Outcome
from hopfleet.evidence.nodes import heard_for
from hopfleet.mapfile import index as ix
from hopfleet.mapfile.arcs import arcs_between, rows_under


def find_wavering(index: ix.Index) -> ix.Wavering:
    doubted = index.links.take(index.links.doubt == ix.PER_PACKET)
    ends = np.bincount(np.append(doubted.near, doubted.far), minlength=len(index.addresses.router))
    circling = find_circling(index)
    circling = ix.pair_key(index.prefixes.tree[ix.high(circling)], ix.low(circling))
    circling = circling[index.prefixes.loops(ix.high(circling))]
    heard = heard_for(index, ends > 0)
    return ix.Wavering(heard[~among(heard, circling)])


def find_shortcuts(index: ix.Index) -> ix.Shortcuts:
    """Where branches differ by one hop, the chain a x b answers with a or x at one hop, and with x
    or b at the next. So an address that one flow met at both lies between the others."""
    replies, links, node = index.replies, index.links, index.nodes.node
    doubted = links.take((links.doubt == ix.PER_PACKET) & (links.gap == 0))
    rows = replies.sent_by(np.append(doubted.near, doubted.far))
    rows = rows[replies.outcome(rows) == Outcome.TIME_EXCEEDED]
    met = replies.take(rows[~index.prefixes.loops(ix.high(replies.key[rows]))])
    flow = np.unique(hashed(met.key >> 16, met.flow), return_inverse=True)[1]
    seen = distinct(ix.pair_key(flow << 7 | ix.hop_of(met.key), met.address))
    twice = seen[find(seen, seen + (1 << 32)) != NONE]
    owners, before = rows_under(seen, ix.high(twice))
    which, after = rows_under(seen, ix.high(twice[owners]) + 1)
    a, x, b = map(ix.low, (seen[before[which]], twice[owners[which]], seen[after]))
    # Branches that lie side by side are met in both orders.
    pairs = ix.pair_key(doubted.near, doubted.far)
    is_chain = ~np.isin(ix.pair_key(x, a), pairs) & ~np.isin(ix.pair_key(b, x), pairs)
    is_chain &= (node[a] != node[x]) & (node[x] != node[b])
    chains = np.flatnonzero(is_chain & (arcs_between(index, a, b, np.array(0)) == NONE))
    chains = chains[first_rows(ix.pair_key(a, b)[chains])]
    return ix.Shortcuts(ix.pair_key(a, b)[chains], x[chains].astype(np.int32))


def find_merges(links: ix.Links, replies: ix.Replies) -> ix.Merges:
    doubted = links.take((links.doubt == ix.PER_PACKET) & (links.gap == 0))
    before = _grouped(doubted.far, doubted.near)
    rivals = _rivals(replies, distinct(doubted.far))
    wavering = set[int]().union(*rivals)
    balancers: dict[int, set[int]] = {}  # that each address lies behind
    rows = []
    while layer := [k for k in rivals if _follow(k, before) & wavering <= balancers.keys()]:
        for interfaces in layer:
            rivals.remove(interfaces)
            branches = _follow(interfaces, before) & wavering
            ways_out = Counter(each for k in interfaces for each in before[k])
            forks = {each for each, count in ways_out.items() if 2 * count > len(interfaces)}
            found = _follow(branches, balancers) if branches else forks
            balancers |= dict.fromkeys(interfaces, found)
            rows += [(each, *pair) for each in found for pair in permutations(interfaces, 2)]
    starts, ends, others = np.array(sorted(rows), np.int32).reshape(-1, 3).T
    return ix.Merges(ix.pair_key(starts, ends), np.ascontiguousarray(others))


def _follow(addresses: set[int], table: dict[int, set[int]]) -> set[int]:
    return set[int]().union(*(table[each] for each in addresses))


def _rivals(replies: ix.Replies, addresses: Array) -> list[set[int]]:
    """Those of these addresses that have taken turns at one hop of a flow, and at no other."""
    rows = replies.sent_by(addresses)
    rows = rows[replies.outcome(rows) == Outcome.TIME_EXCEEDED]
    probe = hashed(replies.key[rows], replies.flow[rows])
    order = probe.argsort()
    probe, met = probe[order], addresses.searchsorted(replies.address[rows[order]])
    again = np.flatnonzero(probe[1:] == probe[:-1])
    groups = _grouped(components(len(addresses), met[again], met[again + 1]), addresses)
    key, address = replies.key[rows], replies.address[rows]
    flow = hashed(key >> 16, replies.flow[rows], address)
    shifting = {*address[first_rows(flow)][key[first_rows(flow)] != key[last_rows(flow)]].tolist()}
    return [group for group in groups.values() if len(group) > 1 and shifting.isdisjoint(group)]


def _grouped(keys: Array, values: Array) -> defaultdict[int, set[int]]:
    groups = defaultdict(set)
    for key, value in zip(keys.tolist(), values.tolist(), strict=True):
        groups[key].add(value)
    return groups
