"""How many pairs have a known branch across a router or a link, or replies that show it."""

from dataclasses import dataclass

import numpy as np

from hopfleet.maps import index as ix
from hopfleet.maps.arrays import Array
from hopfleet.maps.deputies import Deputies
from hopfleet.maps.passing import Judge, Subject
from hopfleet.maps.sampled_usage import estimate

MAX_PATHS = 50_000  # to work out unasked, which takes some seconds


@dataclass(frozen=True)
class Counts:
    """Pairs, in two rows: those with a branch across the subject, and those with no other."""

    by_vantage: Array
    by_prefix: Array
    exact: bool


def count(index: ix.Index, vantages: int, subject: Subject, exact: bool) -> Counts:
    """A count over all paths, unless the map is large and `exact` is not asked for."""
    prefixes = np.arange(len(index.prefixes.key))
    if exact or len(prefixes) <= MAX_PATHS:  # each prefix was probed, so it has a deputy of its own
        deputies = Deputies(index, np.arange(vantages), prefixes)
        exact |= len(deputies) <= MAX_PATHS
    if not exact:
        by_vantage, by_prefix = estimate(index, vantages, subject)
        return Counts(by_vantage.astype(np.int64), by_prefix.astype(np.uint16), exact=False)
    counts = Counts(
        np.zeros((2, vantages), np.int64), np.zeros((2, len(prefixes)), np.uint16), exact=True
    )
    judge = Judge(index, subject)
    for vantage, chosen, places in deputies:
        found = judge.uses(np.full_like(chosen, vantage), chosen)[:, places]
        counts.by_vantage[:, vantage] = found.sum(axis=1)
        counts.by_prefix[:] += found
    return counts
