"""A watched pair's round trip, and its changes on the same routers."""

import math
from collections.abc import Callable, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from hopfleet.core.addresses import parse, text
from hopfleet.core.events import Event, Kind
from hopfleet.core.probes import TIMINGS, Outcome, spread_ms
from hopfleet.evidence.trace import is_from_host
from hopfleet.monitor.asking import Asker
from hopfleet.monitor.baseline import LOOP_HOPS, FlowHop, Hops
from hopfleet.monitor.courses import Course, Times
from hopfleet.monitor.impact import Touched
from hopfleet.monitor.locating import CONVERGENCE_S
from hopfleet.planner.probing import Prober

# A round trip has changed if the least of some repeats is off by both of these, and by so many
# times their spread on top, twice.
LEAST_MS, LEAST_PART, SPREADS = 20.0, 0.2, 3


class Timing(NamedTuple):
    least_ms: float
    spread_ms: float | None = None  # up to the median; None for few replies, which may all be late

    @classmethod
    def of(cls, times: Sequence[float]) -> "Timing":
        return cls(min(times), spread_ms(times))

    def differs(self, now: "Timing") -> bool:
        """Replies can only be late, so a rise is not put in doubt by the earlier spread."""
        least_ms = max(LEAST_MS, LEAST_PART * self.least_ms) + SPREADS * (now.spread_ms or 0)
        if now.least_ms - self.least_ms > least_ms:
            return True
        doubt_ms = math.inf if self.spread_ms is None else SPREADS * self.spread_ms
        return self.least_ms - now.least_ms > least_ms + doubt_ms


UNKNOWN = Timing(math.inf)


class Latency:
    """To the target if that answers, since a router may be slow only to answer. But what was
    timed at the last router, as an earlier release did with all, ends there too."""

    def __init__(
        self,
        prober: Prober,
        asker: Asker,
        emit: Callable[[Event], None],
        mapped: Course,
        usual: Timing,
    ) -> None:
        self._prober, self._asker, self._emit = prober, asker, emit
        self._flow_hop, self._way, self._answers = mapped.flow_hop, mapped.hops, mapped.arrives
        self._usual = usual
        self._first: Timing | None = None  # from before the events that are open
        self._told_ms: float | None = None  # by the last of those
        self._usual_at, self._is_timed = 0.0, False

    def resume(self, story: Sequence[Event], mapped_at: float) -> None:
        for event in story:
            before = self._first or Timing(event.rtt_before_ms or 0.0, 0.0)
            self._first, self._told_ms = before if event.state else None, event.rtt_after_ms
        if (event.state or event.confirmed > mapped_at) and event.example:
            self._usual = Timing(event.rtt_after_ms or 0.0, 0.0)
            self._answers = any(each.address == each.target for each in event.witnesses)
            self._way = {hop: parse(it) for hop, it in enumerate(event.example.after, 1) if it}

    def take(self, way: Hops, answers: bool, rtt_ms: float) -> None:
        """Of a reading. On other routers it starts afresh."""
        if self._is_timed:
            return
        is_moved = any(self._way.get(hop, each) != each for hop, each in way.items())
        times_target = answers and (self._answers or not self._first)
        if is_moved or times_target != self._answers:
            self._way, self._answers, self._usual = way, times_target, UNKNOWN
        if self._usual is UNKNOWN or times_target != answers or self._usual.differs(Timing(rtt_ms)):
            self._prober.tasks.spawn(self.time())
        else:
            self._usual_at = self._prober.now

    async def time(self) -> None:
        if not self._is_timed:
            self._is_timed = True
            await self._compare()
            self._is_timed = False

    async def _compare(self) -> None:
        if not (times := await self._times()):
            return
        usual, first, seen_at = self._usual, self._first, self._prober.now

        def is_back() -> bool:
            return bool(first and not first.differs(Timing(min(times))))

        if not (usual.differs(Timing.of(times)) or is_back()):
            if usual.spread_ms is None:
                self._usual = Timing.of([*times, usual.least_ms])
            return
        with self._asker.inquiry():
            await self._prober.sleep(CONVERGENCE_S)
            courses, again = await self._asker.traces([self._flow_hop]), await self._times()
        if not (courses and again) or courses[0].has_left(self._way):
            return
        is_steady = not Timing(min(times), 0.0).differs(Timing(min(again)))
        times += again
        if not (is_steady and (usual.differs(now := Timing.of(times)) or is_back())):
            return
        self._usual, self._first = now, None if is_back() else first or Timing(usual.least_ms, 0.0)
        shown, state = courses[0].example(), f"{now.least_ms:.0f} ms" if self._first else ""
        subject, when = subject_of(shown.vantage, shown.prefix), Times(self._usual_at, seen_at)
        event = courses[0].event(
            Kind.LATENCY, subject, state, when, self._prober.now, Touched(1, 1, 1)
        )
        far, baseline = self._way[max(self._way)], courses[0].wires.baseline
        timed = parse(shown.target) if self._answers else far
        self._emit(
            replace(
                event,
                far=text(far),
                asn=baseline.asn(self._flow_hop.prefix),
                prefix=shown.prefix,
                vantage=shown.vantage,
                rtt_before_ms=self._told_ms if usual is UNKNOWN else usual.least_ms,
                rtt_after_ms=now.least_ms,
                witnesses=(baseline.witness(self._timed, timed),),
            )
        )
        self._told_ms = now.least_ms

    @property
    def _timed(self) -> FlowHop:
        return self._flow_hop.at(max(self._way) + LOOP_HOPS * self._answers)

    async def _times(self) -> list[float]:
        """A second apart, so that one queue does not delay them all. None unless most came."""
        last, flow_hop, times = self._way[max(self._way)], self._timed, []
        for _ in range(TIMINGS):
            pause = self._prober.sleep(1.0)
            if (result := await self._asker.result(flow_hop, last)) and result.responder:
                arrives = result.outcome is not Outcome.TIME_EXCEEDED and is_from_host(result)
                if arrives if self._answers else result.responder == last:
                    times.append(result.rtt_ms)
            await pause
        return times if 2 * len(times) > TIMINGS else []


def subject_of(vantage: str, prefix: str) -> str:
    return f"latency {vantage} {prefix}"
