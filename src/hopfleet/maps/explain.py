"""One path in full: ASes, router names, round-trip times, and the replies that it rests on."""

from itertools import pairwise

import numpy as np

from hopfleet.maps import index as ix
from hopfleet.maps.answers import DetailedHop, DetailedRoute, Measurement
from hopfleet.maps.arrays import NONE, Array, distinct, find, first_rows, spans
from hopfleet.maps.labels import ending_word, is_traced
from hopfleet.maps.paths import Paths, hop_lists, infer, replies_of
from hopfleet.maps.reader import Map
from hopfleet.maps.walk import UNKNOWN

MAX_LIKELY = 16  # the widest common balancers
MAX_REASONS = 3


def detailed_route(map_: Map, vantage: str, target: str, explain: bool = False) -> DetailedRoute:
    """The path from a vantage to the longest target that covers an address or prefix."""
    index = map_.index
    source, prefix = map_.vantage_id(vantage), map_.prefix_id(target)
    paths = infer(index, np.array([source]), np.array([prefix]))
    (hops,) = hop_lists(map_, paths)
    cells = paths.cells[0, : len(hops)]
    ids = np.concatenate([cells[cells >= 0], paths.branches])
    interfaces = {interface.address: interface for interface in map_.interfaces(ids)}
    support = _support(index, source, prefix, cells)
    replies = index.replies
    details = []
    for hop, cell, likely in zip(hops, cells.tolist(), _likely(index, paths, cells), strict=True):
        rows = support[replies.address[support] == cell]
        own = rows[replies.vantage(rows) == source]
        rows = rows[np.sort(first_rows(replies.key[rows]))]  # one for all flows of a pair and hop
        details.append(
            DetailedHop(
                hop.hop,
                hop.addresses,
                hop.evidence,
                interfaces=[interfaces[address] for address in hop.addresses],
                rtt_ms=round(float(replies.rtt_ms[own].min()), 3) if len(own) else None,
                likely=map_.texts(likely[:MAX_LIKELY]),
                because=_measurements(map_, rows[:MAX_REASONS]) if explain else [],
            )
        )
    prefixes = index.prefixes
    tree = prefixes.tree[prefix]
    return DetailedRoute(
        vantage,
        prefix=map_.prefix_texts(np.array([prefix]))[0],
        asn=int(prefixes.asn[prefix]) or None,
        status="traced" if is_traced(prefixes.ending[prefix]) else "unfinished",
        ending=ending_word(int(prefixes.ending[prefix]), map_.manifest.cancelled),
        like=None if tree in (prefix, NONE) else map_.prefix_texts(np.array([tree]))[0],
        hops=details,
    )


def _support(index: ix.Index, vantage: int, prefix: int, cells: Array) -> Array:
    """The replies that may bear on a path, the most telling first.

    Those are this vantage's toward the prefix and its trees, then its own that bore out its
    approaches, then other vantages' toward the prefix and its trees.
    """
    replies, tree = index.replies, index.prefixes.tree[prefix]
    related = np.array([prefix, tree, index.prefixes.base[tree] if tree != NONE else NONE])
    hops = np.arange(1, len(cells) + 1)
    approaches = find(
        index.approaches.key, ix.approach_key(np.full_like(hops, vantage), hops, cells)
    )
    witnesses = index.approaches.witness[approaches[approaches != NONE]]
    toward = np.concatenate([related, distinct(witnesses)])
    _, own = replies_of(replies, np.full_like(toward, vantage), toward)
    at_hop = np.append(cells, UNKNOWN)[np.minimum(replies.hop(own) - 1, len(cells))]
    own = own[np.argsort(at_hop != replies.address[own], kind="stable")]
    start = ix.reply_key(related, 0, 0, 0)
    _, others = spans(replies.key.searchsorted(start), replies.key.searchsorted(start + (1 << 32)))
    return np.concatenate([own, others])


def _likely(index: ix.Index, paths: Paths, cells: Array) -> list[Array]:
    """For each hop, the branches seen toward other prefixes that leave this path and rejoin it.

    One interface can be a branch of several balancers, so most of its siblings lie on other paths.
    """
    siblings, links, router = index.siblings, index.links, index.addresses.router
    columns = np.flatnonzero(cells >= 0).tolist()
    listed = {n: np.append(paths.branches[paths.branch_cells == n], cells[n]) for n in columns}
    likely = [cells[:0]] * len(cells)
    for before, n in pairwise(columns):
        reached = links.far[_rows(links.near, np.append(listed[before], likely[before]))]
        branches = np.intersect1d(siblings.b[_rows(siblings.a, listed[n])], reached)
        likely[n] = np.setdiff1d(branches, listed[n])
    for n, after in reversed(list(pairwise(columns))):
        rows = _rows(links.near, likely[n])
        rejoins = np.isin(router[links.far[rows]], router[np.append(listed[after], likely[after])])
        likely[n] = distinct(links.near[rows[rejoins]])
    return likely


def _rows(column: Array, values: Array) -> Array:
    """Those of a sorted column that hold one of the values."""
    values = values.astype(column.dtype)  # or numpy would convert the whole column
    return spans(column.searchsorted(values), column.searchsorted(values, "right"))[1]


def _measurements(map_: Map, rows: Array) -> list[Measurement]:
    replies = map_.index.replies
    return list(
        map(
            Measurement,
            [map_.vantages[vantage].name for vantage in replies.vantage(rows).tolist()],
            map_.prefix_texts(ix.high(replies.key[rows])),
            replies.hop(rows).tolist(),
            map_.texts(replies.address[rows]),
            replies.rtt_ms[rows].astype(float).round(3).tolist(),
        )
    )
