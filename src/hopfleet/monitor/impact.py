"""How many paths cross each address, by a sample of the map's."""

from collections.abc import Collection, Sequence, Set
from typing import NamedTuple

import numpy as np

from hopfleet.core.arrays import NONE, Array, distinct
from hopfleet.mapfile import index as ix
from hopfleet.mapfile.arcs import rows_under
from hopfleet.maps.inference.walk import WIDTH, chunks
from hopfleet.maps.listed import listed
from hopfleet.maps.paths import infer
from hopfleet.monitor.baseline import Baseline, FlowHop

SAMPLED_PAIRS = 100_000
MOST_ASNS = 32  # that the event of a link names


class Touched(NamedTuple):
    paths: int
    vantages: int
    prefixes: int


def scaled(total: int, changed: Set[int], sample: Set[int]) -> int:
    """The vantages or prefixes that a change touches. Those that were tried because they had
    changed say nothing of the rest, so the share is that in a fair `sample`."""
    return max(total * len(changed & sample) // max(len(sample), 1), len(changed))


class Impact:
    """Each routing class is sampled from as many vantages. In a small map, that is all."""

    def __init__(self, baseline: Baseline) -> None:
        self._baseline, vantages = baseline, len(baseline.sender)
        self.sizes = np.bincount(baseline.routing_class, minlength=len(baseline.origin))
        classes = np.argsort(-self.sizes)[: min(np.count_nonzero(self.sizes), SAMPLED_PAIRS)]
        each = min(SAMPLED_PAIRS // len(classes), vantages)
        self._class, self._scale = np.sort(classes).repeat(each), vantages / each
        self._vantage = np.arange(len(self._class)) % vantages
        keys = []
        for chunk in chunks(len(self._class)):
            at, address = listed(infer(baseline.index, self._vantage[chunk], self._class[chunk]))
            keys.append(ix.pair_key(address, chunk.start + at // WIDTH))
        self._key = distinct(np.concatenate(keys))  # address, pair
        weights = self.sizes[self._class[ix.low(self._key)]] / (each * len(baseline.origin))
        self.share = np.bincount(ix.high(self._key), weights, len(baseline.router))  # by address
        # By address too: whether it lies on the way to several origins.
        ids, origins = ix.high(self._key), baseline.origin[self._class[ix.low(self._key)]]
        differs = (ids[1:] == ids[:-1]) & (origins[1:] != origins[:-1])
        self.is_transit = np.bincount(ids[1:][differs], minlength=len(baseline.router)) > 0

    def pairs_across(self, address: int, senders: Sequence[int], most: int) -> list[FlowHop]:
        """Some from these of the job's vantages whose paths list it. Their flows may miss it."""
        baseline, pairs = self._baseline, self._through(np.array([address]))
        pairs = pairs[np.isin(baseline.sender[self._vantage[pairs]], senders)]
        pairs = pairs[baseline.target[self._class[pairs]] != NONE]
        drawn = pairs[baseline.flows.random.sample(range(len(pairs)), min(most, len(pairs)))]
        flow_hops = [
            FlowHop(self._vantage.item(each), self._class.item(each), 0, 0) for each in drawn
        ]
        return [each.at(baseline.listed(each)[address]) for each in flow_hops]

    def across(self, wires: Collection[tuple[int, int]], seen: Sequence[FlowHop]) -> Touched:
        """Of each (upstream router, far address). The sample may miss what was `seen` there."""
        pairs = self._crossing(wires)
        known = {(each.vantage, int(self._baseline.routing_class[each.prefix])) for each in seen}
        vantages, classes = np.array([*known]).T
        paths = max(self._scale * self.sizes[self._class[pairs]].sum(), self.sizes[classes].sum())
        prefixes = self.sizes[np.union1d(self._class[pairs], classes)].sum()
        return Touched(int(paths), len(np.union1d(self._vantage[pairs], vantages)), int(prefixes))

    def between(self, near: int, far: int, seen: FlowHop) -> Touched:
        """Of two addresses, which the map may lack."""
        if NONE in (near, far):
            return Touched(1, 1, 1)
        return self.across([(self._baseline.router.item(near), far)], [seen])

    def asns_across(self, wires: Collection[tuple[int, int]]) -> tuple[int, ...]:
        """All of them, or none."""
        classes, baseline = self._class[self._crossing(wires)], self._baseline
        origins = np.unique(baseline.origin[np.isin(baseline.routing_class, classes)])
        return tuple(origins.tolist()) if len(origins) <= MOST_ASNS and all(origins > 0) else ()

    def _crossing(self, wires: Collection[tuple[int, int]]) -> Array:
        router = self._baseline.router
        crossing = [
            np.intersect1d(
                self._through(np.flatnonzero(router == upstream)), self._through(np.array([far]))
            )
            for upstream, far in wires
        ]
        return distinct(np.concatenate(crossing))

    def _through(self, addresses: Array) -> Array:
        return ix.low(self._key[rows_under(self._key, addresses)[1]])
