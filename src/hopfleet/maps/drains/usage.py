"""How many pairs have a known branch across a router or a link, or replies that show it."""

from dataclasses import dataclass

import numpy as np

from hopfleet.maps import index as ix
from hopfleet.maps.arrays import Array
from hopfleet.maps.drains.passing import ANY, ROWS, SEEN_ROUND, SOLE, Judge, Subject
from hopfleet.maps.drains.sampled_usage import estimate
from hopfleet.maps.inference.deputies import Deputies

MAX_PATHS = 50_000  # to work out unasked, which takes some seconds


@dataclass(frozen=True)
class Counts:
    """Pairs, in the rows of `passing.ROWS`."""

    by_vantage: Array
    by_prefix: Array
    exact: bool
    reverse: int = 0  # the pairs that cross a link only in its other direction


def count(
    index: ix.Index, vantages: int, subject: Subject, exact: bool, back: Subject | None = None
) -> Counts:
    """A count over all paths, unless the map is large and `exact` is not asked for. `back` is a
    link's other direction."""
    prefixes, subjects = np.arange(len(index.prefixes.key)), [subject, back] if back else [subject]
    if exact or len(prefixes) <= MAX_PATHS:  # each prefix was probed, so it has a deputy of its own
        deputies = Deputies(index, np.arange(vantages), prefixes)
        exact |= len(deputies) <= MAX_PATHS
    if not exact:  # only a loop takes both directions, so their estimates add up
        estimates = zip(*(estimate(index, vantages, each) for each in subjects), strict=True)
        senders, targets = (np.array(each, np.int64) for each in estimates)
        by_prefix = targets.sum(axis=0).clip(max=vantages).astype(np.uint16)
        by_vantage = senders.sum(axis=0).clip(max=len(prefixes))
        return Counts(by_vantage, by_prefix, False, int(senders[1:, ANY].sum()))
    by_vantage, by_prefix = (
        np.zeros((ROWS, vantages), np.int64),
        np.zeros((ROWS, len(prefixes)), np.uint16),
    )
    judges, reverse = [Judge(index, each) for each in subjects], 0
    for vantage, chosen, places in deputies:
        uses = np.array([each.uses(np.full_like(chosen, vantage), chosen) for each in judges])
        found = uses.max(axis=0)[:, places]
        found[SEEN_ROUND] &= ~found[SOLE]
        by_vantage[:, vantage] = found.sum(axis=1)
        by_prefix += found
        reverse += int((found[ANY] & ~uses[0, ANY, places]).sum())
    return Counts(by_vantage, by_prefix, True, reverse)
