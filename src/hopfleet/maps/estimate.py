"""The map's estimate of its own quality, from the sample that planner/sample.py measured."""

import math
from collections import Counter
from itertools import groupby, pairwise
from operator import itemgetter

import numpy as np
import pyarrow as pa

from hopfleet.core.probes import Outcome
from hopfleet.maps import index as ix
from hopfleet.maps.arrays import Array, distinct, find, last_rows, to_numpy
from hopfleet.maps.compact import AddressBook
from hopfleet.maps.manifest import Estimate, Interval
from hopfleet.maps.walk import is_complete, walk

PAIRS_WALKED = 10_000  # to find the share of paths without an unknown hop
Z_95 = 1.96


def wilson(hits: int, trials: int, scale: float = 1.0) -> Interval:
    """Wilson's score interval, which unlike the normal one holds near 100%.

    >>> wilson(98, 100)
    Interval(value=0.98, low=0.93, high=0.9945)
    """
    share, spread = hits / trials, Z_95**2 / trials
    centre = (share + spread / 2) / (1 + spread)
    half = math.sqrt(spread * (share * (1 - share) + spread / 4)) / (1 + spread)
    return Interval(*(round(scale * value, 4) for value in (share, centre - half, centre + half)))


def estimate(
    index: ix.Index, vantage_count: int, checks: pa.Table, sample: pa.Table, book: AddressBook
) -> Estimate | None:
    """None when the round checked no path."""
    vantage, prefix, tree, right = (to_numpy(column) for column in checks.columns)
    # A check of a tree that the prefix later left says nothing about the map.
    rows = np.flatnonzero(index.prefixes.tree[prefix] == tree)
    rows = rows[last_rows(ix.pair_key(prefix[rows], vantage[rows]))]
    rows = rows[is_complete(walk(index, vantage[rows], prefix[rows]))]
    if not len(rows):
        return None
    # Only whole paths can be checked. How many are whole takes no probes to find out.
    random = np.random.default_rng(0)
    drawn = (
        random.integers(n, size=PAIRS_WALKED) for n in (vantage_count, len(index.prefixes.key))
    )
    whole = float(is_complete(walk(index, *drawn)).mean())
    held = _rare_links_held(index, sample, book)
    return Estimate(
        pairs=len(rows),
        path_accuracy=wilson(int(right[rows].sum()), len(rows), whole),
        link_coverage=wilson(int(held.sum()), len(held)) if len(held) else None,
    )


def _rare_links_held(index: ix.Index, sample: pa.Table, book: AddressBook) -> Array:
    """For each link that just one full trace crossed, whether the map has it.

    Random traces mostly cross busy links, which no map misses. The rare ones stand for the rest.
    """
    columns = book.columns(sample.select(["prefix", "vantage", "flow", "hop_limit", "responder"]))
    answered = to_numpy(sample["outcome"]) == Outcome.TIME_EXCEEDED
    results = sorted(
        zip(*(column.tolist() for column in (*columns.values(), answered)), strict=True)
    )
    router = index.addresses.router
    crossings = Counter[tuple[int, int]]()
    for _, rows in groupby(results, itemgetter(0, 1, 2)):
        flow = list(rows)
        # A flow that was joined midway was picked for following the map.
        if flow[0][3] == 1:
            hops = {hop: address for *_, hop, address, is_router in flow if is_router}
            crossings.update(
                {
                    (int(router[near]), far)
                    for (before, near), (hop, far) in pairwise(hops.items())
                    if hop == before + 1 and router[near] != router[far]
                }
            )
    near, far = np.array([k for k, n in crossings.items() if n == 1], np.int64).reshape(-1, 2).T
    named = book.is_identity[near] & book.is_identity[far]
    links = index.links
    plain = (links.doubt == 0) & (links.gap == 0)
    held = distinct(ix.pair_key(router[links.near[plain]], links.far[plain]))
    found: Array = find(held, ix.pair_key(near[named], far[named])) >= 0
    return found
