"""Roving sentinels that go past the last hop, and so see how each prefix's trace ends."""

from collections.abc import Callable

import numpy as np

from hopfleet.core.arrays import Array
from hopfleet.monitor.asking import Asker
from hopfleet.monitor.baseline import LOOP_HOPS, End, FlowHop, flow_hop_array
from hopfleet.monitor.samples import LEAST_PERIOD_S, MOST_PER_S, Samples
from hopfleet.monitor.sentinels import Gate, Sentinels

PER_ROVER, MOST_ROVERS = 4, 8  # a class has a rover for so many prefixes, up to so many


class Ends:
    """The rovers of a class take its prefixes in turn."""

    def __init__(
        self, gate: Gate, asker: Asker, samples: Samples, suspect: Callable[[FlowHop], None]
    ) -> None:
        self._gate, self._asker, self._suspect, baseline = gate, asker, suspect, gate.baseline
        watched = np.flatnonzero(samples.has_end & (baseline.end <= End.REACHED))
        self._members = watched[baseline.routing_class[watched].argsort(kind="stable")]
        _, starts, sizes = np.unique(
            baseline.routing_class[self._members], return_index=True, return_counts=True
        )
        most = np.clip(int(LEAST_PERIOD_S * MOST_PER_S) // max(len(sizes), 1), 1, MOST_ROVERS)
        rovers = np.minimum(-(-sizes // PER_ROVER), most)
        self._start, self._size, self._stride = (
            it.repeat(rovers) for it in (starts, sizes, rovers)
        )
        rows = np.arange(len(self._start))
        # Each monitor starts somewhere else, or a large class's last prefixes would get no turn.
        self._turn = rows + gate.random.integers(sizes).repeat(rovers)
        self.sentinels = Sentinels(gate, "end", len(rows), self._alarm)
        self.sentinels.period_s[:] = max(LEAST_PERIOD_S, len(rows) / MOST_PER_S)
        self._move(rows)
        self.sentinels.begin(rows)

    def tick(self) -> None:
        if len(normal := self.sentinels.tick()):
            self._move(normal)

    def _move(self, rows: Array) -> None:
        """From the vantage that traced the prefix, unless that is away."""
        baseline, it = self._gate.baseline, self.sentinels
        self._turn[rows] += self._stride[rows]
        prefix = self._members[self._start[rows] + self._turn[rows] % self._size[rows]]
        table, is_present = baseline.index.prefixes, np.isin(baseline.sender, self._asker.senders)
        others = np.flatnonzero(is_present if is_present.any() else baseline.sender >= 0)
        stand_in = self._gate.random.choice(others, len(rows))
        vantage = np.where(is_present[table.vantage[prefix]], table.vantage[prefix], stand_in)
        key = baseline.flows.steady_keys(baseline.target[prefix])
        it.flow_hop[rows] = flow_hop_array(vantage, prefix, key, table.hop[prefix] + LOOP_HOPS)
        it.expected[rows], it.end[rows] = table.last_hop[prefix], baseline.end[prefix]

    def _alarm(self, row: int) -> None:
        self._suspect(self._gate.baseline.own_flow(*self.sentinels.flow_hop_of(row)[:2]))
        self._move(np.array([row]))
        self.sentinels.resume(row)
