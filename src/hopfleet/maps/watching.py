"""A watched pair was traced in full. Where its tree does not have that flow, the flow stands."""

from collections.abc import Iterator, Sequence
from dataclasses import replace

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
    key, cell = np.array(found, np.int64).reshape(-1, 2).T
    return replace(index, traces=ix.Traces(key.copy(), cell.astype(np.int32)))


def _rows(index: ix.Index, pairs: Array) -> Iterator[tuple[int, int]]:
    vantages, prefixes, replies = ix.low(pairs), ix.high(pairs), index.replies
    unheard = ix.Replies(*(column[:0] for column in vars(replies).values()))
    paths = infer(replace(index, replies=unheard), vantages, prefixes)
    branches = ix.pair_key(paths.branch_cells, paths.branches)
    owners, rows = replies_of(replies, vantages, prefixes)
    expired = replies.outcome(rows) == Outcome.TIME_EXCEEDED
    owners, rows = owners[expired], rows[expired]
    sure = index.links.take(index.links.were_travelled())
    gaps = {*zip(*(each[sure.gap > 0].tolist() for each in (sure.far, sure.gap)), strict=True)}
    bounds = owners.searchsorted(np.arange(len(pairs) + 1))
    for n in np.flatnonzero(np.diff(bounds)).tolist():
        listed = paths.cells[n]
        hops, addresses = _flow(index, rows[bounds[n] : bounds[n + 1]], prefixes[n])
        is_listed = listed[hops - 1] == addresses
        is_listed |= find(branches, ix.pair_key(n * WIDTH + hops - 1, addresses)) != NONE
        last_hops = [index.prefixes.last_hop[prefixes[n]], *listed[listed >= 0][-1:]]
        has_ended = _is_among(index, addresses[-1], last_hops)
        is_whole = not has_ended or (listed[hops[-1]] == END and UNKNOWN not in listed)
        if is_listed.all() and is_whole:
            continue
        cells = np.full(hops[-1] + (not has_ended), UNKNOWN)
        for before, hop, address in zip([0, *hops], hops, addresses.tolist(), strict=False):
            between = np.arange(before + 1, hop)
            is_met = was_missed(index, vantages[[n]], prefixes[[n]], between).all()
            # No link proves a silence at the start, where an outage would leave the same.
            is_usual = not before and (listed[between - 1] == SILENT).all()
            if is_met and (is_usual or (address, len(between)) in gaps):
                cells[between - 1] = SILENT
            cells[hop - 1] = address
        keys = ix.reply_key(prefixes[[n]], vantages[n], np.arange(len(cells)) + 1, 0)
        yield from zip(keys.tolist(), cells.tolist(), strict=True)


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
