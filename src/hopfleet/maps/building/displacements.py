"""Links that seem parallel, though one has only taken the other's place in mid-round."""

from dataclasses import replace

import numpy as np

from hopfleet.maps import index as ix
from hopfleet.maps.arrays import Array


def without_displaced(index: ix.Index, displaced: Array) -> ix.Index:
    """No tree is lent a link into one of these addresses, unless that has answered toward it."""
    if not len(links := np.flatnonzero(np.isin(ix.low(index.bundles.key), displaced))):
        return index
    unused = ix.pair_key(np.full_like(links, len(index.prefixes.tree)), links)
    return replace(index, unused=ix.Unused(np.union1d(index.unused.key, unused)))
