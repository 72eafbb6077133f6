"""One path in full: ASes, router names, round-trip times, and the replies that it rests on."""

from itertools import pairwise

import numpy as np

from hopfleet.core.arrays import NONE, Array, distinct, find, first_rows, spans
from hopfleet.core.probes import Outcome
from hopfleet.evidence.sightings import link_key
from hopfleet.mapfile import index as ix
from hopfleet.mapfile.labels import ending_word, is_traced
from hopfleet.maps.answers import DetailedHop, DetailedRoute, Measurement, Miss
from hopfleet.maps.as_paths import as_paths
from hopfleet.maps.bases import candidates_of
from hopfleet.maps.cutoffs import pair_bases
from hopfleet.maps.endings import ending_of, is_own_unkept
from hopfleet.maps.inference.walk import SILENT, UNKNOWN, answering
from hopfleet.maps.paths import Paths, hop_lists, infer, replies_of
from hopfleet.maps.reader import Map
from hopfleet.maps.times import quickest

MAX_LIKELY = 16  # the widest common balancers
MAX_REASONS = 3


def detailed_route(map_: Map, vantage: str, target: str, explain: bool = False) -> DetailedRoute:
    """The path from a vantage to the longest target that covers an address or prefix."""
    index = map_.index
    source, prefix = map_.vantage_id(vantage), map_.prefix_id(target)
    paths = infer(index, np.array([source]), np.array([prefix]), published=True)
    (hops,) = hop_lists(map_, paths)
    cells = paths.cells[0, : len(hops)]
    ids = np.concatenate([cells[cells >= 0], paths.branches])
    interfaces = {interface.address: interface for interface in map_.interfaces(ids)}
    support = _support(index, source, prefix, cells)
    replies, times = index.replies, quickest(index, source, cells)
    details = []
    for hop, cell, likely in zip(hops, cells.tolist(), _likely(index, paths, cells), strict=True):
        rows = support[replies.address[support] == cell]
        rows = rows[np.sort(first_rows(replies.key[rows]))]  # one for all flows of a pair and hop
        misses = []
        if explain and cell == SILENT:
            misses = _misses(map_, source, prefix, cells, hop.hop, support)
        details.append(
            DetailedHop(
                hop.hop,
                hop.addresses,
                hop.evidence,
                hop.met,
                interfaces=[interfaces[address] for address in hop.addresses],
                rtt_ms=times[hop.hop - 1],
                likely=map_.texts(likely[:MAX_LIKELY]),
                because=measurements(map_, rows[:MAX_REASONS]) if explain else [],
                unanswered=misses,
                placed=hop.placed,
                support=hop.support,
            )
        )
    slowest_hop = _add_delays(index, cells, details)
    rows, columns, firsts = answering(paths.cells)
    passed = as_paths(map_, np.array([prefix]), rows, columns + 1, firsts)
    prefixes = index.prefixes
    tree, own_end = prefixes.tree[prefix], ending_of(index, source, prefix, hops)
    is_borrowed = own_end.borrowed
    if is_borrowed and hops and hops[-1].evidence != "unknown" and (source, prefix) in map_.watched:
        is_borrowed = not is_own_unkept(map_, source, prefix, hops)
    return DetailedRoute(
        vantage,
        prefix=(name := map_.prefix_texts(np.array([prefix]))[0]),
        asn=int(map_.announcements.of_targets(np.array([prefix]))[0]) or None,
        status="traced" if is_traced(prefixes.ending[prefix]) else "unfinished",
        ending=ending_word(own_end.ending, map_.manifest.cancelled),
        code=own_end.code,
        like=None if tree in (prefix, NONE) else map_.prefix_texts(np.array([tree]))[0],
        hops=details,
        slowest_hop=slowest_hop,
        as_path=passed[0].as_py(),
        borrowed=is_borrowed,
        basis=pair_bases(index, np.array([source]), np.array([prefix]))[0],
        candidates=map_.texts(candidates_of(index.bases, prefix)),
        label=map_.labels.of_pair(vantage, name),
        vantage_label=map_.labels.of_vantage(vantage),
        **map_.source,
    )


def _add_delays(index: ix.Index, cells: Array, hops: list[DetailedHop]) -> int | None:
    """Returns the hop that surely adds the most, be its delay known closely or not. None does, if
    any other part of the path may add more."""
    links, delays, router, bounds = index.links, index.delays, index.addresses.router, {}
    columns = np.flatnonzero((cells >= 0) & bool(len(delays.ms)))
    # A path may have entered a router by an interface that no flow took to its next link.
    aliases = np.flatnonzero(np.isin(router, router[cells[columns]])).astype(links.near.dtype)
    _, out = spans(links.near.searchsorted(aliases), links.near.searchsorted(aliases + 1))
    keys = link_key(router[links.near[out]], links.far[out], links.gap[out])
    rivals_ms: dict[int, float] = {}  # by the hop at which each part ends
    untimed = set()
    for before, column in pairwise([NONE, *columns.tolist()]):
        near = cells[column if before == NONE else before]  # the last cell may be no address
        key = link_key(router[near], cells[column], np.array(column - before - 1))
        rows = out[(keys == key) & (before != NONE)]
        if not len(rows) or UNKNOWN in cells[before + 1 : column]:
            start_ms, end_ms = 0.0 if before == NONE else hops[before].rtt_ms, hops[column].rtt_ms
            is_timed = start_ms is not None and end_ms is not None
            rivals_ms[column + 1] = ((end_ms or 0) - (start_ms or 0)) / 2 if is_timed else np.inf
            continue
        hops[column].delay_ms = delays.known(rows[:1])["delay_ms"][0].as_py()
        ms, spread_ms = delays.ms[rows[0]], delays.spread_ms[rows[0]]
        rivals_ms[column + 1] = ms
        if ms > spread_ms:
            bounds[column + 1] = ms - spread_ms
        if np.isinf(spread_ms):  # only the sum of such links in a row means anything
            rivals_ms[column + 1] += rivals_ms.pop(before + 1) if before in untimed else 0
            untimed.add(column)
    if not bounds or cells[-1] == UNKNOWN:
        return None
    slowest = max(bounds, key=bounds.__getitem__)
    return slowest if rivals_ms[slowest] >= max(rivals_ms.values()) else None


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


def _misses(
    map_: Map, vantage: int, prefix: int, cells: Array, hop: int, support: Array
) -> list[Miss]:
    """Who met the silence at `hop`, the most telling first.

    That is the pair itself, a pair that met the answering hop on either side and the silence at the
    same distance from it, or the flow that is kept for the link across it.
    """
    replies, passages = map_.index.replies, map_.index.passages
    keys = [ix.reply_key(np.array([prefix]), vantage, hop, Outcome.UNANSWERED)]
    answering = np.flatnonzero(cells >= 0) + 1
    sides = [*answering[answering < hop][-1:], *answering[answering > hop][:1]]
    for side in reversed(sides):
        rows = support[replies.address[support] == cells[side - 1]]
        toward, there = ix.high(replies.key[rows]), replies.hop(rows) + hop - side
        keys.append(ix.reply_key(toward, replies.vantage(rows), there, Outcome.UNANSWERED))
    if len(sides) == 2:
        near, far = cells[np.array(sides) - 1]
        rows = np.flatnonzero((passages.near == near) & (passages.far == far))
        there = passages.hop[rows] + hop - sides[1]
        crossed = passages.prefix[rows], passages.vantage[rows]
        keys.append(ix.reply_key(*crossed, there, Outcome.UNANSWERED))
    met = np.concatenate(keys)
    met = met[map_.index.misses.went_unanswered(met)]
    met = met[np.sort(first_rows(met))[:MAX_REASONS]]
    names = [map_.vantages[each].name for each in ix.vantage_of(met).tolist()]
    return list(map(Miss, names, map_.prefix_texts(ix.high(met)), ix.hop_of(met).tolist()))


def _likely(index: ix.Index, paths: Paths, cells: Array) -> list[Array]:
    """For each hop, the branches seen toward other prefixes that leave this path and rejoin it.

    One interface can be a branch of several balancers, so most of its siblings lie on other paths.
    """
    siblings, links, router = index.siblings, index.links, index.addresses.router
    listed = {n: {cell} for n, cell in enumerate(cells.tolist()) if cell >= 0}
    for n, branch in zip(paths.branch_cells.tolist(), paths.branches.tolist(), strict=True):
        listed[n].add(branch)
    likely: list[set[int]] = [set() for _ in cells]
    steps = list(pairwise(listed))
    for before, n in steps:
        if others := _beside(siblings.a, siblings.b, listed[n]) - listed[n]:
            likely[n] = others & _beside(links.near, links.far, listed[before] | likely[before])
    for n, after in reversed(steps):
        ahead = {router[address] for address in listed[after] | likely[after]}
        likely[n] = {
            branch
            for branch in likely[n]
            if any(router[far] in ahead for far in _beside(links.near, links.far, {branch}))
        }
    return [np.array(sorted(branches), np.int64) for branches in likely]


def _beside(keys: Array, values: Array, wanted: set[int]) -> set[int]:
    """The values in the rows where a sorted column holds one of the wanted keys."""
    found: set[int] = set()
    for key in wanted:
        start, stop = keys.searchsorted(np.array([key, key + 1], keys.dtype))
        found.update(values[start:stop].tolist())
    return found


def measurements(map_: Map, rows: Array) -> list[Measurement]:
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
