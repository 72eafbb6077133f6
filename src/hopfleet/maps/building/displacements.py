"""Links that seem parallel, though one has only taken the other's place in mid-round."""

from dataclasses import replace

import numpy as np

from hopfleet.maps import index as ix
from hopfleet.maps.arcs import rows_under
from hopfleet.maps.arrays import Array
from hopfleet.maps.building.branching.nodes import heard_for


def without_displaced(index: ix.Index, displaced: Array) -> ix.Index:
    """No tree is lent a link into one of these addresses, unless that has answered toward it."""
    bundles, steps = index.bundles.key, index.steps
    if not len(links := np.flatnonzero(np.isin(ix.low(bundles), displaced))):
        return index
    owners, rows = rows_under(bundles[links], steps.arc)
    trees, links = ix.high(steps.key[owners]), links[rows]
    heard = heard_for(index, np.isin(np.arange(len(index.nodes.node)), displaced))
    unused = ix.pair_key(trees, links)[~np.isin(ix.pair_key(trees, ix.low(bundles[links])), heard)]
    return replace(index, unused=ix.Unused(np.union1d(index.unused.key, unused)))
