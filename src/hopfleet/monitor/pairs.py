"""Watched pairs: a sentinel at every hop of the flow that the round traced."""

import math
from collections.abc import Callable
from contextlib import suppress

import numpy as np

from hopfleet.core.addresses import Address, text
from hopfleet.core.events import Event, Kind, Reading
from hopfleet.core.probes import steady_flow
from hopfleet.core.tasks import Turnstile
from hopfleet.monitor.asking import Asker
from hopfleet.monitor.baseline import FLOW_HOP, Baseline, FlowHop, Hops
from hopfleet.monitor.courses import written
from hopfleet.monitor.locating import CONVERGENCE_S
from hopfleet.monitor.sentinels import Gate, Sentinels
from hopfleet.planner.probing import Unsent

PERIOD_S = 60.0
MOST_TRACES = 32  # at once
# A round trip has changed if the least of some repeats is off by both of these, twice.
LEAST_MS, LEAST_PART, TIMINGS = 20.0, 0.2, 5


def mapped_pairs(baseline: Baseline) -> dict[FlowHop, Hops]:
    """Each one's last hop, and its routers."""
    pairs = {}
    for vantage, prefix in baseline.map.watched:
        target = baseline.index.prefixes.address[prefix : prefix + 1].tobytes()
        flow_hop = FlowHop(
            vantage, prefix, int.from_bytes(target[14:]) << 16 | steady_flow(target), 1
        )
        seen = baseline.index.addresses.seen
        hops = {h: a for h, a in baseline.measured(flow_hop).items() if seen[baseline.id(a)]}
        if hops and baseline.allows(np.array([flow_hop], FLOW_HOP))[0]:
            pairs[flow_hop.at(max(hops))] = hops
    return pairs


class Pairs:
    def __init__(
        self,
        gate: Gate,
        asker: Asker,
        mapped: dict[FlowHop, Hops],
        emit: Callable[[Event], None],
        suspect: Callable[[FlowHop, Address], None],
    ) -> None:
        self._prober, self._baseline, self._asker = gate.prober, gate.baseline, asker
        self._mapped, self._emit, self._suspect = mapped, emit, suspect
        self.readings: dict[FlowHop, Reading] = {}  # that have not been taken
        self._turnstile = Turnstile(gate.prober.tasks, MOST_TRACES)
        self._straying: set[FlowHop] = set()  # these are traced, while their sentinels rest
        self._timed: set[FlowHop] = set()
        self._slow: dict[str, Event] = {}
        self._ends = [end for end, hops in mapped.items() for _ in hops]  # by row
        self._last_row = {end: row for row, end in enumerate(self._ends)}
        self.sentinels = it = Sentinels(gate, "watch", len(self._ends), self._alarm)
        it.flow_hop[:] = np.array(
            [end.at(hop) for end, hops in mapped.items() for hop in hops], FLOW_HOP
        )
        addresses = np.array([each for hops in mapped.values() for each in hops.values()], "S16")
        it.expected[:], it.period_s[:] = gate.baseline.map.address_ids(addresses), PERIOD_S
        it.begin(np.arange(len(self._ends)))

    def resume(self, event: Event) -> None:
        self._slow[event.subject] = event

    def tick(self) -> None:
        for row in self.sentinels.tick().tolist():
            if self._last_row[end := self._ends[row]] == row and end not in self._straying:
                reading = self._read(end, self._mapped[end], self.sentinels.rtt_ms.item(row))
                subject = f"latency {reading.vantage} {reading.prefix}"
                if end not in self._timed and _differ(self._usual_ms(end, subject), reading.rtt_ms):
                    self._timed.add(end)
                    self._prober.tasks.spawn(self._time(end, subject))

    def _read(
        self, end: FlowHop, hops: Hops, rtt_ms: float | None, reached: bool = True
    ) -> Reading:
        baseline, as_mapped = self._baseline, hops is self._mapped[end]
        pair = baseline.map.vantages[end.vantage].name, baseline.prefix_text(end.prefix)
        self.readings[end] = Reading(
            *pair, self._prober.now, reached, as_mapped, written(hops), rtt_ms
        )
        return self.readings[end]

    def _alarm(self, row: int) -> None:
        if (end := self._ends[row]) not in self._straying:
            self._straying.add(end)
            self._prober.tasks.spawn(self._follow(end))

    async def _follow(self, end: FlowHop) -> None:
        """Trace it once a period, until it is as the map has it."""
        rows = self._last_row[end] - np.arange(len(self._mapped[end]))
        self.sentinels.due[rows] = math.inf
        while await self._strays(end):
            await self._prober.sleep(PERIOD_S)
        self._straying.remove(end)
        self.sentinels.begin(rows)
        self.sentinels.due[rows] += PERIOD_S / 2

    async def _strays(self, end: FlowHop) -> bool:
        baseline, mapped = self._baseline, self._mapped[end]
        await self._turnstile.enter(0)
        courses = await self._asker.traces([end])
        self._turnstile.leave()
        if not courses:
            return True
        (course,) = courses
        changed = [
            h for h in course.differing if not baseline.wavers[baseline.id(course.before[h])]
        ]
        if not (course.falls_short or (changed and course.strange)):
            self._read(end, mapped, course.rtt_ms)
            return False
        self._read(end, course.hops, course.rtt_ms, not course.falls_short)
        hop = end.hop if course.falls_short else changed[-1]
        self._suspect(end.at(hop), course.before[hop])
        return True

    def _usual_ms(self, end: FlowHop, subject: str) -> float:
        known = self._slow.get(subject)
        return known.rtt_after_ms or 0.0 if known else self._baseline.least_ms(end)

    async def _time(self, end: FlowHop, subject: str) -> None:
        seen_at, usual_ms = self._prober.now, self._usual_ms(end, subject)
        if _differ(usual_ms, await self._least_ms(end)):
            await self._prober.sleep(CONVERGENCE_S)
            with suppress(Unsent):
                course, now_ms = await self._asker.trace(end), await self._least_ms(end)
                if _differ(usual_ms, now_ms) and not course.differing:
                    example, is_back = (
                        course.example(),
                        not _differ(self._baseline.least_ms(end), now_ms),
                    )
                    self._slow[subject] = event = Event(
                        kind=Kind.LATENCY,
                        subject=subject,
                        state="" if is_back else f"{now_ms:.0f} ms",
                        last_normal=seen_at - PERIOD_S,
                        first_seen=seen_at,
                        confirmed=self._prober.now,
                        far=text(self._mapped[end][end.hop]),
                        asn=self._baseline.asn(end.prefix),
                        prefix=example.prefix,
                        vantage=example.vantage,
                        paths=1,
                        vantages=1,
                        prefixes=1,
                        example=example,
                        rtt_before_ms=usual_ms,
                        rtt_after_ms=now_ms,
                    )
                    self._emit(event)
        self._timed.remove(end)

    async def _least_ms(self, end: FlowHop) -> float | None:
        """A second apart, so that one queue does not delay them all."""
        last, times = self._mapped[end][end.hop], []
        for _ in range(TIMINGS):
            if (result := await self._asker.result(end, last)) and result.responder == last:
                times.append(result.rtt_ms)
            await self._prober.sleep(1.0)
        return min(times) if 2 * len(times) > TIMINGS else None


def _differ(usual_ms: float, now_ms: float | None) -> bool:
    return now_ms is not None and abs(now_ms - usual_ms) > max(LEAST_MS, LEAST_PART * usual_ms)
