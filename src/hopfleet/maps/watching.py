"""A watched pair was traced in full, and that flow is its path."""

from collections.abc import Iterator, Sequence
from dataclasses import replace
from itertools import pairwise, repeat

import numpy as np

from hopfleet.core.probes import Outcome
from hopfleet.maps import index as ix
from hopfleet.maps.arrays import NONE, Array, distinct, find
from hopfleet.maps.doubts import was_missed
from hopfleet.maps.paths import infer, replies_of
from hopfleet.maps.walk import END, SILENT, UNKNOWN, WIDTH, chunks


def with_traces(index: ix.Index, watched: Sequence[tuple[int, int]]) -> ix.Index:
    pairs = distinct(ix.pair_key(*np.array(watched, np.int64).reshape(-1, 2).T[::-1]))
    found = [row for chunk in chunks(len(pairs)) for row in _rows(index, pairs[chunk])]
    key, cell, leaves = np.array(found, np.int64).reshape(-1, 3).T
    key, cell, is_own = key.copy(), cell.astype(np.int32), leaves > 0
    return replace(index, traces=ix.Traces(key[is_own], cell[is_own]), watched=ix.Traces(key, cell))


def _rows(index: ix.Index, pairs: Array) -> Iterator[tuple[int, int, bool]]:
    """Each cell after its key, and whether its flow leaves the tree."""
    vantages, prefixes, replies = ix.low(pairs), ix.high(pairs), index.replies
    unheard = ix.Replies(*(column[:0] for column in vars(replies).values()))
    paths = infer(replace(index, replies=unheard), vantages, prefixes)
    branches = ix.pair_key(paths.branch_cells, paths.branches)
    owners, rows = replies_of(replies, vantages, prefixes)
    expired = replies.outcome(rows) == Outcome.TIME_EXCEEDED
    owners, rows = owners[expired], rows[expired]
    sure = index.links.take(index.links.were_travelled())
    gaps = {*zip(*(each[sure.gap > 0].tolist() for each in (sure.far, sure.gap)), strict=True)}
    doubted = index.links.take(index.links.doubt == ix.PER_PACKET)
    mixed = {*zip(doubted.near.tolist(), doubted.far.tolist(), strict=True)}
    goes_on = np.bincount(index.links.near, minlength=len(index.addresses.router)) > 0
    bounds = owners.searchsorted(np.arange(len(pairs) + 1))
    for n in np.flatnonzero(np.diff(bounds)).tolist():
        listed = paths.cells[n]
        hops, addresses = _flow(index, rows[bounds[n] : bounds[n + 1]], prefixes[n])
        is_listed = listed[hops - 1] == addresses
        is_listed |= find(branches, ix.pair_key(n * WIDTH + hops - 1, addresses)) != NONE
        last_hops = [index.prefixes.last_hop[prefixes[n]], *listed[listed >= 0][-1:]]
        has_ended = _is_among(index, addresses[-1], last_hops)
        is_whole = not has_ended or (listed[hops[-1]] == END and UNKNOWN not in listed)
        is_own = not (is_listed.all() and is_whole)
        # It may have ended at another of the last hop's interfaces.
        is_as_far = listed[hops[-1]] == END and listed[hops[-1] - 1] >= 0
        has_ended |= is_as_far and not (is_own and goes_on[addresses[-1]])
        cells = np.full(hops[-1] + (not has_ended), UNKNOWN)
        for before, hop, address in zip([0, *hops], hops, addresses.tolist(), strict=False):
            between = np.arange(before + 1, hop)
            is_met = was_missed(index, vantages[[n]], prefixes[[n]], between).all()
            # No link proves a silence at the start, where an outage would leave the same.
            is_usual = not before and (listed[between - 1] == SILENT).all()
            if is_met and (is_usual or (address, len(between)) in gaps):
                cells[between - 1] = SILENT
            cells[hop - 1] = address
        # The tree's path is better than a flow that has holes, or may mix per-packet branches.
        if is_own or (UNKNOWN not in cells and mixed.isdisjoint(pairwise(addresses.tolist()))):
            keys = ix.reply_key(prefixes[[n]], vantages[n], np.arange(len(cells)) + 1, 0)
            yield from zip(keys.tolist(), cells.tolist(), repeat(is_own))


def _flow(index: ix.Index, rows: Array, prefix: int) -> tuple[Array, Array]:
    """The hops and addresses of the flow that was answered most widely. A loop ends at its last
    hop."""
    replies = index.replies
    met = distinct(ix.pair_key(replies.flow[rows] >> 1, replies.hop(rows)))
    flows, counts = np.unique(ix.high(met), return_counts=True)
    rows = rows[replies.flow[rows] >> 1 == flows[counts.argmax()]]
    hops, first = np.unique(replies.hop(rows), return_index=True)
    addresses = replies.address[rows[first]]
    if index.prefixes.loops(np.array(prefix)):
        last_hop = [index.prefixes.last_hop[prefix]]
        for n, address in enumerate(addresses.tolist()):
            if address in addresses[:n] or (n and _is_among(index, addresses[n - 1], last_hop)):
                return hops[:n], addresses[:n]
    return hops, addresses


def _is_among(index: ix.Index, address: int, others: Sequence[int]) -> bool:
    known = [each for each in others if each != NONE]
    groups = index.nodes.node, index.addresses.router
    return any(group[address] in group[known] for group in groups)
