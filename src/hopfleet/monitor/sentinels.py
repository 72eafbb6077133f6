"""Sentinels: probes whose answer is known, sent again and again. Their state is columns."""

import math
from collections.abc import Callable

import numpy as np

from hopfleet.core.arrays import NONE, Array, first_rows, packed
from hopfleet.core.probes import PORT_UNREACHABLE, Outcome
from hopfleet.monitor.baseline import FLOW_HOP, NO_ROUTE_CODES, Baseline, End, FlowHop
from hopfleet.planner.probing import Prober
from hopfleet.planner.waves import Replies, Waves

TICK_S = 0.05
# At one router: replies a second, and the most of the fleet's share that this may be.
BETWEEN_ROUNDS, DURING_ROUND = (12.0, 0.3), (4.0, 0.1)
MOST_PER_S = 6_000  # of one kind
MOST_PENDING = 8_000  # of one kind
# So that a pause leaves no backlog, a router has only so long's sentinels under way. One that was
# held up for longer takes its place in the spacing once more.
PENDING_S = 0.5
REFUSAL_S = 2.0  # between those that may draw one router's Unreachable, which is often scarcer
STALL_S = 8.0  # without any result, after which probing is paused or the agents are away


class Gate:
    """Spaces the sentinels of all kinds at each router."""

    def __init__(self, prober: Prober, baseline: Baseline, has_round: bool) -> None:
        self.prober, self.baseline, table = prober, baseline, baseline.index.addresses
        settings, rates = baseline.job.settings, baseline.rate
        self.random = np.random.default_rng([settings.seed, int(prober.now)])
        most, part = DURING_ROUND if has_round else BETWEEN_ROUNDS
        self._spacing_s = 1 / np.minimum(part * settings.share * rates, most)
        self._free_at, self._refuses_at = np.zeros((2, len(rates)))
        self._room = np.ceil(PENDING_S / self._spacing_s).astype(int)
        self.heard_at = np.full(len(rates), -math.inf)  # by router: its last reply to the monitor
        self.sent_at = prober.now  # of the latest
        self._pending, self._waits_since = 0, prober.now
        self.names = np.full(len(rates), NONE)  # by address: its id in `Prober.addresses`
        self.names[table.seen] = prober.addresses.ids(packed(table.address[table.seen]))
        self._ids = np.full(len(prober.addresses) + 1, NONE)
        self._ids[self.names[table.seen]] = np.flatnonzero(table.seen)

    @property
    def is_stalled(self) -> bool:
        is_overdue = self._pending > 0 and self.prober.now > self._waits_since + STALL_S
        return is_overdue or not self.prober.alive

    def ids(self, names: Array) -> Array:
        """The reverse of `names`."""
        ids: Array = self._ids[np.where((names >= 0) & (names < len(self._ids)), names, NONE)]
        return ids

    def admit(self, addresses: Array, may_be_refused: Array, most: int) -> Array:
        """The positions of those that may be asked now, the first first."""
        routers, now = self.baseline.identity[addresses], self.prober.now
        is_free = (self._free_at[routers] <= now) & (self._room[routers] > 0)
        free = np.flatnonzero(is_free & ~(may_be_refused & (self._refuses_at[routers] > now)))
        admitted: Array = free[np.sort(first_rows(routers[free]))][:most]
        asked = routers[admitted]
        self._free_at[asked] = now + self._spacing_s[asked]
        self._refuses_at[asked[may_be_refused[admitted]]] = now + REFUSAL_S
        self._room[asked] -= 1
        self._waits_since = self._waits_since if self._pending else now
        self._pending += len(admitted)
        return admitted

    def release(self, addresses: Array, admitted_at: Array, sent_at: Array) -> None:
        """Once their results have come."""
        np.add.at(self._room, routers := self.baseline.identity[addresses], 1)
        late = routers[sent_at > admitted_at + PENDING_S]
        self._free_at[late] = np.maximum(self._free_at[late], self.prober.now)
        np.add.at(self._free_at, late, self._spacing_s[late])
        self._pending, self._waits_since = self._pending - len(addresses), self.prober.now
        self.sent_at = max(self.sent_at, float(sent_at.max()))


class Sentinels:
    """Rows of one kind. One whose answer differs is handed to `alarm`, and rests until `resume`."""

    def __init__(self, gate: Gate, step: str, rows: int, alarm: Callable[[int], None]) -> None:
        self.flow_hop = np.zeros(rows, FLOW_HOP)
        self.expected = np.full(rows, NONE, np.int32)
        self.by_router = np.zeros(rows, bool)  # any address of the expected router will do
        self.end = np.full(rows, NONE, np.int8)  # of one that goes past the expected, last router
        self.period_s = np.zeros(rows, np.float32)
        self.due = np.full(rows, math.inf)
        self.normal_at = np.full(rows, -math.inf)
        self.rtt_ms = np.full(rows, math.nan, np.float32)
        self._gate, self._alarm = gate, alarm
        self._charged = np.full(rows, NONE, np.int32)  # who was expected, while it is under way
        self._admitted_at = np.zeros(rows)
        self._waves = Waves(gate.prober, gate.baseline.flows, step, purpose=None)

    def flow_hop_of(self, row: int) -> FlowHop:
        return FlowHop(*self.flow_hop[row].item())

    def begin(self, rows: Array) -> None:
        """At random times, so that no path's probes come together."""
        rows = rows[self._gate.baseline.is_watching[self.flow_hop["vantage"][rows]]]
        self.due[rows] = self._gate.prober.now + self._gate.random.uniform(0, self.period_s[rows])

    def hasten(self, within_s: float) -> None:
        """Those that wait for their turn."""
        now = self._gate.prober.now
        rows = np.flatnonzero(np.isfinite(self.due) & (self.due > now + within_s))
        self.due[rows] = now + self._gate.random.uniform(0, within_s, len(rows))

    def resume(self, row: int) -> None:
        self.due[row] = self._gate.prober.now + self.period_s.item(row)

    def tick(self) -> Array:
        """Send what is due. Return the rows that have had the expected answer since the last."""
        normal = self._take()
        due = np.flatnonzero(self.due <= (now := self._gate.prober.now))
        due = due[self._charged[due] == NONE]
        if len(due) and self._waves.pending < MOST_PENDING:
            due = due[self.due[due].argsort()]
            may_be_refused = (self.end[due] != NONE) & (self.end[due] != End.REACHED)
            most = int(MOST_PER_S * TICK_S)
            rows = due[self._gate.admit(self.expected[due], may_be_refused, most)]
            self.due[rows] = math.inf
            self._charged[rows], self._admitted_at[rows] = self.expected[rows], now
            flow_hops, names = self.flow_hop[rows], self._gate.names[self.expected[rows]]
            vantage, prefix, key, hop = (flow_hops[name] for name in FlowHop._fields)
            self._waves.send(rows, vantage, prefix, key, hop, names, 1.0, recalled=True)
            self._waves.close(rows)
        return normal

    def _take(self) -> Array:
        if not len(got := self._waves.take()):
            return got.row
        gate, flow_hops = self._gate, self.flow_hop[got.row]
        gate.release(self._charged[got.row], self._admitted_at[got.row], got.time)
        self._charged[got.row] = NONE
        got = got[
            (flow_hops["key"] == got.flow) & (flow_hops["hop"] == got.hop)
        ]  # it has not moved since
        heard, expected, router = (
            gate.ids(got.responder),
            self.expected[got.row],
            gate.baseline.router,
        )
        gate.heard_at[gate.baseline.identity[heard[heard != NONE]]] = gate.prober.now
        is_alias = self.by_router[got.row] & (heard != NONE) & (router[heard] == router[expected])
        end = self.end[got.row]
        is_normal = np.where(end == NONE, (heard == expected) | is_alias, _end_so(got, end))
        is_normal &= got.outcome != Outcome.NOT_SENT
        rows: Array = got.row[is_normal]
        self.normal_at[rows], self.rtt_ms[rows] = got.time[is_normal], got.rtt_ms[is_normal]
        self.due[rows] = got.time[is_normal] + self.period_s[rows]
        for row in got.row[~is_normal].tolist():
            self._alarm(row)
        return rows


def _end_so(got: Replies, end: Array) -> Array:
    """Whether each reply to a probe past the last hop fits that end."""
    is_refusal, goes_on = got.outcome == Outcome.UNREACHABLE, got.outcome == Outcome.TIME_EXCEEDED
    may_arrive = got.is_target | (got.outcome == Outcome.REACHED)
    fits_others = ~may_arrive & (
        (end == End.NO_ROUTE) | ~(is_refusal & np.isin(got.code, NO_ROUTE_CODES))
    )
    may_arrive |= is_refusal & (got.code == PORT_UNREACHABLE)
    fits: Array = np.where(end == End.REACHED, may_arrive, fits_others) & ~goes_on
    return fits
