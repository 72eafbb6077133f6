"""Watched pairs: a sentinel at every hop of the flow that the round traced, and one past them."""

import math
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from itertools import compress

import numpy as np

from hopfleet.core.addresses import Address
from hopfleet.core.arrays import NONE, Array, find
from hopfleet.core.events import Event, Reading
from hopfleet.core.tasks import Turnstile
from hopfleet.mapfile import index as ix
from hopfleet.monitor.asking import Asker
from hopfleet.monitor.baseline import FLOW_HOP, LOOP_HOPS, End, FlowHop
from hopfleet.monitor.courses import Course, written
from hopfleet.monitor.latencies import UNKNOWN, Latency, Timing, subject_of
from hopfleet.monitor.losses import Losses
from hopfleet.monitor.sentinels import Gate, Sentinels
from hopfleet.monitor.slow_links import SlowLinks
from hopfleet.monitor.wires import Wires

PERIOD_S = 60.0
MOST_TRACES = 32  # at once
FIRST_TIMED = 3  # pairs at once, while a new monitor learns their round trips

_OPEN = NONE, ix.NO_ENDING  # the basis and ending of a trace that got to no end


@dataclass(frozen=True, eq=False)
class Pair:
    names: tuple[str, str]
    mapped: Course  # as the round traced it
    is_cut: bool  # it stopped in mid-path then
    timing: Timing

    @property
    def asked(self) -> list[tuple[FlowHop, Address, int]]:
        """Its sentinels, as in the columns of `Sentinels`. The one that is timed comes last."""
        it = self.mapped
        hops = [(it.flow_hop.at(hop), address, NONE) for hop, address in it.hops.items()]
        past = [(it.flow_hop.at(it.top + LOOP_HOPS), it.hops[it.top], int(it.end))] * (not it.loops)
        return hops + past if it.arrives else past + hops


def mapped_pairs(wires: Wires) -> list[Pair]:
    baseline, pairs = wires.baseline, []
    seen, ends = baseline.index.addresses.seen, baseline.index.watched_ends
    table = baseline.index.prefixes
    for vantage, prefix in baseline.map.watched:
        flow_hop = baseline.own_flow(vantage, prefix).at(1)
        hops = {h: a for h, a in baseline.measured(flow_hop).items() if seen[baseline.id(a)]}
        is_allowed = baseline.allows(np.array([*map(flow_hop.at, hops)], FLOW_HOP))
        if not (hops := dict(compress(hops.items(), is_allowed))):
            continue
        flow_hop, theirs = flow_hop.at(max(hops)), End(baseline.end[prefix])
        if (end := baseline.measured_end(vantage, prefix)) is None:
            end = End.DARK if theirs is End.REACHED else theirs
        row = find(ends.key, ix.pair_key(np.array([prefix]), np.array([vantage])))[0]
        is_reached = end is End.REACHED
        timing = (
            _to_target(baseline.index, row)
            if is_reached
            else Timing.of(baseline.times_ms(flow_hop))
        )
        ending = end, end is End.NO_ROUTE, None, baseline.finished
        mapped = Course(wires, flow_hop, hops, baseline.listed(flow_hop), hops, *ending)
        is_open = NONE < row < len(ends.basis) and (ends.basis[row], ends.ending[row]) == _OPEN
        last = table.last_hop.item(prefix)
        has_ended = last != NONE and table.vantage[prefix] != vantage and mapped.passes(last)
        names = baseline.map.vantages[vantage].name, baseline.prefix_text(prefix)
        is_cut = bool(is_open and not (has_ended or mapped.arrives))
        pairs.append(Pair(names, mapped, is_cut, timing))
    return pairs


def _to_target(index: ix.Index, row: int) -> Timing:
    """An older map lacks one of these tables, or both."""
    least, spread = (
        float(it[row]) if NONE < row < len(it) else NONE
        for it in (index.target_times.ms, index.target_spreads.ms)
    )
    return Timing(least, spread if spread >= 0 else None) if least > 0 else UNKNOWN


class Pairs:
    """`is_lost` is `Outages.is_lost`."""

    def __init__(
        self,
        gate: Gate,
        asker: Asker,
        pairs: list[Pair],
        losses: Losses,
        slow_links: SlowLinks,
        emit: Callable[[Event], None],
        suspect: Callable[[FlowHop], None],
        is_lost: Callable[[Course], bool],
    ) -> None:
        self._prober, self._baseline, self._asker = gate.prober, gate.baseline, asker
        self._suspect, self._is_lost, self._losses = suspect, is_lost, losses
        self._numbers = {pair: n for n, pair in enumerate(pairs)}
        self.readings: dict[Pair, Reading] = {}  # that have not been taken
        self._turnstile = Turnstile(tasks := gate.prober.tasks, MOST_TRACES)
        self._straying: set[Pair] = set()  # these are traced, while their sentinels rest
        self._unread = set(pairs)  # these are read as soon as all their sentinels have answered
        self._latencies = {
            subject_of(*pair.names): Latency(
                gate.prober, asker, emit, pair.mapped, pair.timing, slow_links
            )
            for pair in pairs
        }
        self._pairs = [pair for pair in pairs for _ in pair.asked]  # by row
        self._last_row = {pair: row for row, pair in enumerate(self._pairs)}
        self.sentinels = it = Sentinels(gate, "watch", len(self._pairs), self._alarm)
        for row, (flow_hop, address, end) in enumerate(
            each for pair in pairs for each in pair.asked
        ):
            it.flow_hop[row], it.expected[row], it.end[row] = (
                flow_hop,
                gate.baseline.id(address),
                end,
            )
        it.period_s[:] = PERIOD_S
        it.begin(np.arange(len(self._pairs)))
        self._began_at = gate.prober.now
        tasks.spawn(tasks.each(self._latencies.values(), Latency.time, FIRST_TIMED))

    def resume(self, story: Sequence[Event]) -> None:
        if latency := self._latencies.get(story[-1].subject):
            latency.resume(story, self._baseline.started)

    def tick(self) -> None:
        for row in self.sentinels.tick().tolist():
            last = self._last_row[pair := self._pairs[row]]
            if row != last and pair not in self._unread:
                continue
            if self._was_lost(pair):
                self._alarm(row)
            elif self._is_as_mapped(pair):
                self._read(pair, pair.mapped, self.sentinels.rtt_ms.item(last), as_mapped=True)
        self._losses.tick()

    def _rows(self, pair: Pair) -> Array:
        """The last first."""
        return self._last_row[pair] - np.arange(len(pair.asked))

    def _was_lost(self, pair: Pair) -> bool:
        """In the round. Then a silence may be its return, which only a trace can tell."""
        return pair.is_cut or self._is_lost(pair.mapped)

    def _is_as_mapped(self, pair: Pair) -> bool:
        """Sentinels past a last hop that very many pairs share may take too long to wait for."""
        is_seen = self.sentinels.normal_at[self._rows(pair)] > 0
        is_overdue = self._prober.now > self._began_at + 2 * PERIOD_S
        return pair not in self._straying and bool(is_seen[0] if is_overdue else is_seen.all())

    def _read(self, pair: Pair, course: Course, rtt_ms: float | None, as_mapped: bool) -> None:
        is_cut = pair.is_cut and course.top <= pair.mapped.top and not course.arrives
        reached = not (is_cut or self._is_lost(course))
        is_longer = course.top > pair.mapped.top and self._was_lost(pair)
        hops = pair.mapped.hops if as_mapped and not is_longer else course.hops
        now, loss = self._prober.now, self._losses.of(self._numbers[pair])
        left = () if as_mapped else written(pair.mapped.hops)
        self._unread.discard(pair)
        self.readings[pair] = Reading(
            *pair.names, now, reached, as_mapped, written(hops), rtt_ms, loss, left
        )
        if reached and hops and rtt_ms:
            self._latencies[subject_of(*pair.names)].take(hops, course.arrives, rtt_ms)

    def _alarm(self, row: int) -> None:
        if (pair := self._pairs[row]) not in self._straying:
            self._straying.add(pair)
            self._prober.tasks.spawn(self._follow(pair))

    async def _follow(self, pair: Pair) -> None:
        """Trace it once a period, until it is as the map has it."""
        rows = self._rows(pair)
        self.sentinels.due[rows] = math.inf
        while await self._strays(pair):
            await self._prober.sleep(PERIOD_S)
        self._straying.remove(pair)
        self.sentinels.begin(rows)
        self.sentinels.due[rows] += PERIOD_S / 2

    async def _strays(self, pair: Pair) -> bool:
        baseline, flow_hop = self._baseline, pair.mapped.flow_hop
        await self._turnstile.enter(0)
        courses = await self._asker.traces([flow_hop])
        self._turnstile.leave()
        if not courses:
            return True
        (course,) = courses
        is_changed = any(
            not baseline.wavers[baseline.id(course.before[h])] for h in course.differing
        )
        is_moved = is_changed and bool(course.strange)
        self._read(pair, course, course.rtt_ms, as_mapped=not (is_moved or course.falls_short))
        if is_moved or course.is_lost:
            self._suspect(flow_hop)
        return is_moved or course.is_lost or self._was_lost(pair)
