"""The map's estimate of its own quality, from the sample that planner/sample.py measured."""

import math
from collections import Counter
from itertools import groupby
from operator import itemgetter

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from hopfleet.core.probes import Outcome
from hopfleet.maps import index as ix
from hopfleet.maps.arrays import distinct, last_rows, to_numpy
from hopfleet.maps.compact import AddressBook
from hopfleet.maps.manifest import Estimate, Interval
from hopfleet.maps.paths import infer
from hopfleet.maps.walk import is_complete

PAIRS_WALKED = 10_000  # to find the share of paths without an unknown hop
Z_95 = 1.96


def wilson(hits: int, trials: int, scale: float = 1.0) -> Interval:
    """Wilson's score interval, which unlike the normal one holds near 100%."""
    share, spread = hits / trials, Z_95**2 / trials
    centre = (share + spread / 2) / (1 + spread)
    half = math.sqrt(spread * (share * (1 - share) + spread / 4)) / (1 + spread)
    return Interval(
        *(round(scale * value, 4) for value in (share, max(centre - half, 0), centre + half))
    )


def estimate(
    index: ix.Index, vantage_count: int, checks: pa.Table, sample: pa.Table, book: AddressBook
) -> Estimate | None:
    """None when the round checked no path."""
    vantage, prefix, tree, right = (to_numpy(column) for column in checks.columns)
    # A check of a tree that the prefix later left says nothing about the map.
    rows = np.flatnonzero(index.prefixes.tree[prefix] == tree)
    rows = rows[last_rows(ix.pair_key(prefix[rows], vantage[rows]))]
    rows = rows[is_complete(infer(index, vantage[rows], prefix[rows]).cells)]
    if not len(rows):
        return None
    # Only whole paths can be checked. How many are whole takes no probes to find out.
    random = np.random.default_rng(0)
    drawn = (
        random.integers(n, size=PAIRS_WALKED) for n in (vantage_count, len(index.prefixes.key))
    )
    whole = float(is_complete(infer(index, *drawn).cells).mean())
    return Estimate(
        pairs=len(rows),
        path_accuracy=wilson(int(right[rows].sum()), len(rows), whole),
        link_coverage=_link_coverage(index, _rare_links(index, sample, book)),
    )


def _rare_links(index: ix.Index, sample: pa.Table, book: AddressBook) -> list[tuple[int, int]]:
    """The (router, next interface) of the links whose far end just one full trace met.

    Random traces mostly cross busy links, which no map misses. The rare ones stand for the rest.
    """
    columns = book.columns(sample.select(["prefix", "vantage", "flow", "hop_limit", "responder"]))
    exceeded = to_numpy(sample["outcome"]) == Outcome.TIME_EXCEEDED
    results = sorted(zip(*(each.tolist() for each in (*columns.values(), exceeded)), strict=True))
    router = index.addresses.router
    links: list[tuple[int, int]] = []
    for _, rows in groupby(results, itemgetter(0, 1, 2)):
        flow = [row[3:] for row in rows]
        # A flow that begins midway was picked for following the map.
        if flow[0][0] == 1:
            hops = {hop: at for hop, at, is_router in flow if is_router and book.is_identity[at]}
            links += {
                (int(router[hops[hop - 1]]), far)
                for hop, far in hops.items()
                if hop - 1 in hops and router[hops[hop - 1]] != router[far]
            }
    met = Counter(far for _, far in links)
    return [(near, far) for near, far in links if met[far] == 1]


def _link_coverage(index: ix.Index, links: list[tuple[int, int]]) -> Interval | None:
    """The map may hold a link under an unconfirmed alias of its near end.

    Routers that share a successor are taken for one, except in the interval's low end.
    """
    if not links:
        return None
    table = index.links
    plain = (table.doubt == 0) & (table.gap == 0)
    near, far = index.addresses.router[table.near[plain]], table.far[plain]
    forward, backward = distinct(ix.pair_key(near, far)), distinct(ix.pair_key(far, near))
    surely = sum(router in ix.partners(backward, address) for router, address in links)
    likely = sum(ix.joins(forward, backward, router, address) for router, address in links)
    return replace(wilson(likely, len(links)), low=wilson(surely, len(links)).low)
