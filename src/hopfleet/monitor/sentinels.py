"""Sentinels: probes whose answer is known, sent again and again. Their state is columns."""

import math
from collections.abc import Callable

import numpy as np

from hopfleet.core.probes import Outcome
from hopfleet.maps.arrays import NONE, Array, first_rows, packed
from hopfleet.monitor.baseline import FLOW_HOP, Baseline, FlowHop
from hopfleet.planner.probing import Prober
from hopfleet.planner.waves import Waves

TICK_S = 0.05
# At one router: replies a second, and the most of the fleet's share that this may be.
BETWEEN_ROUNDS, DURING_ROUND = (12.0, 0.3), (4.0, 0.1)
MOST_PER_S = 6_000  # of one kind
MOST_PENDING = 8_000  # so that a pause leaves no backlog


class Gate:
    """Spaces the sentinels of all kinds at each router."""

    def __init__(self, prober: Prober, baseline: Baseline, has_round: bool) -> None:
        self.prober, self.baseline, table = prober, baseline, baseline.index.addresses
        settings, rates = baseline.job.settings, baseline.rate
        self.random = np.random.default_rng([settings.seed, int(prober.now)])
        most, part = DURING_ROUND if has_round else BETWEEN_ROUNDS
        self._spacing_s = 1 / np.minimum(part * settings.share * rates, most)
        self._free_at = np.zeros(len(rates))
        self.names = np.full(len(rates), NONE)  # by address: its id in `Prober.addresses`
        self.names[table.seen] = prober.addresses.ids(packed(table.address[table.seen]))
        self._ids = np.full(len(prober.addresses) + 1, NONE)
        self._ids[self.names[table.seen]] = np.flatnonzero(table.seen)

    def ids(self, names: Array) -> Array:
        """The reverse of `names`."""
        ids: Array = self._ids[np.where((names >= 0) & (names < len(self._ids)), names, NONE)]
        return ids

    def admit(self, addresses: Array, most: int) -> Array:
        """The positions of those that may be asked now, the first first."""
        routers, now = self.baseline.identity[addresses], self.prober.now
        firsts = np.sort(first_rows(routers))
        admitted: Array = firsts[self._free_at[routers[firsts]] <= now][:most]
        self._free_at[routers[admitted]] = now + self._spacing_s[routers[admitted]]
        return admitted


class Sentinels:
    """Rows of one kind. One whose answer differs is handed to `alarm`, and rests until `resume`."""

    def __init__(self, gate: Gate, step: str, rows: int, alarm: Callable[[int], None]) -> None:
        self.flow_hop = np.zeros(rows, FLOW_HOP)
        self.expected = np.full(rows, NONE, np.int32)
        self.by_router = np.zeros(rows, bool)  # any address of the expected router will do
        self.period_s = np.zeros(rows, np.float32)
        self.due = np.full(rows, math.inf)
        self.normal_at = np.full(rows, -math.inf)
        self.rtt_ms = np.full(rows, math.nan, np.float32)
        self._gate, self._alarm = gate, alarm
        self._waves = Waves(gate.prober, gate.baseline.flows, step, purpose=None)

    def flow_hop_of(self, row: int) -> FlowHop:
        return FlowHop(*self.flow_hop[row].item())

    def begin(self, rows: Array) -> None:
        """At random times, so that no path's probes come together."""
        self.due[rows] = self._gate.prober.now + self._gate.random.uniform(0, self.period_s[rows])

    def resume(self, row: int) -> None:
        self.due[row] = self._gate.prober.now + self.period_s.item(row)

    def tick(self) -> Array:
        """Send what is due. Return the rows that have had the expected answer since the last."""
        normal = self._take()
        due = np.flatnonzero(self.due <= self._gate.prober.now)
        if len(due) and self._waves.pending < MOST_PENDING:
            due = due[self.due[due].argsort()]
            rows = due[self._gate.admit(self.expected[due], int(MOST_PER_S * TICK_S))]
            self.due[rows] = math.inf
            flow_hops, names = self.flow_hop[rows], self._gate.names[self.expected[rows]]
            vantage, prefix, key, hop = (flow_hops[name] for name in FlowHop._fields)
            self._waves.send(rows, vantage, prefix, key, hop, names, 1.0, recalled=True)
            self._waves.close(rows)
        return normal

    def _take(self) -> Array:
        if not len(got := self._waves.take()):
            return got.row
        gate, flow_hops = self._gate, self.flow_hop[got.row]
        got = got[
            (flow_hops["key"] == got.flow) & (flow_hops["hop"] == got.hop)
        ]  # it has not moved since
        heard, expected, router = (
            gate.ids(got.responder),
            self.expected[got.row],
            gate.baseline.router,
        )
        is_alias = self.by_router[got.row] & (heard != NONE) & (router[heard] == router[expected])
        is_normal = (got.outcome != Outcome.NOT_SENT) & ((heard == expected) | is_alias)
        rows: Array = got.row[is_normal]
        self.normal_at[rows], self.rtt_ms[rows] = got.time[is_normal], got.rtt_ms[is_normal]
        self.due[rows] = got.time[is_normal] + self.period_s[rows]
        for row in got.row[~is_normal].tolist():
            self._alarm(row)
        return rows
