"""A watched pair's round trip, and its changes on the same routers."""

import math
from collections.abc import Callable, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from hopfleet.core.addresses import parse, text
from hopfleet.core.arrays import NONE
from hopfleet.core.events import Event, Kind
from hopfleet.core.probes import TIMINGS, Outcome, spread_ms
from hopfleet.evidence.delay import LEAST_MS, LEAST_PART, onset
from hopfleet.evidence.trace import is_from_host
from hopfleet.monitor.asking import Asker
from hopfleet.monitor.baseline import LOOP_HOPS, TIGHT_RATE, FlowHop, Hops
from hopfleet.monitor.courses import Course, Times
from hopfleet.monitor.impact import Touched
from hopfleet.monitor.locating import CONVERGENCE_S
from hopfleet.monitor.slow_links import SlowLinks
from hopfleet.planner.probing import Prober

# The least of some repeats must be off by so many times their spread, on top of a change, twice.
SPREADS = 3
HOP_TIMINGS = 3  # of each hop, to see where a change begins
_OF_ITS_END = (
    *("state", "last_normal", "first_seen", "confirmed"),
    *("example", "witnesses", "rtt_before_ms", "rtt_after_ms"),
)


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
        links: SlowLinks,
    ) -> None:
        self._prober, self._asker, self._emit = prober, asker, emit
        self._flow_hop, self._way, self._answers = mapped.flow_hop, mapped.hops, mapped.arrives
        self._usual, self._links, self._baseline = usual, links, mapped.wires.baseline
        self._hops_ms: dict[int, float] | None = None  # as usual; at first the round's
        self._first: Timing | None = None  # from before the events that are open
        self._told: Event | None = None  # the last
        self._usual_at, self._is_timed = 0.0, False

    def resume(self, story: Sequence[Event], mapped_at: float) -> None:
        for event in story:
            before = self._first or Timing(event.rtt_before_ms or 0.0, 0.0)
            self._first, self._told = before if event.state else None, event
        self._links.take(event, self._crosses)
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
            self._hops_ms = {} if is_moved else self._hops_ms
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
            timing = self._prober.tasks.spawn(self._time_hops())
            courses, again = await self._asker.traces([self._flow_hop]), await self._times()
            hops_ms = await timing
        if not (courses and again) or courses[0].has_left(self._way):
            return
        is_steady = not Timing(min(times), 0.0).differs(Timing(min(again)))
        times += again
        if not (is_steady and (usual.differs(now := Timing.of(times)) or is_back())):
            return
        self._usual, self._first = now, None if is_back() else first or Timing(usual.least_ms, 0.0)
        shown, state = courses[0].example(), f"{now.least_ms:.0f} ms" if self._first else ""
        subject, when = subject_of(shown.vantage, shown.prefix), Times(self._usual_at, seen_at)
        place = self._place(courses[0], hops_ms, now.least_ms - usual.least_ms)
        link = place and not first and courses[0].link(*place)
        if link and self._links.is_told(link.far, subject, self._prober.now):
            self._first = None
            return
        event = courses[0].event(
            Kind.LATENCY, subject, state, when, self._prober.now, Touched(1, 1, 1)
        )
        far, baseline = self._way[max(self._way)], courses[0].wires.baseline
        timed, told = parse(shown.target) if self._answers else far, self._told
        event = replace(
            event,
            far=text(far),
            asn=baseline.asn(self._flow_hop.prefix),
            prefix=shown.prefix,
            vantage=shown.vantage,
            rtt_before_ms=told.rtt_after_ms if told and usual is UNKNOWN else usual.least_ms,
            rtt_after_ms=now.least_ms,
            witnesses=(baseline.witness(self._timed, timed),),
        )
        if told and told.links and not state:  # it ends where it began
            event = replace(told, **{name: getattr(event, name) for name in _OF_ITS_END})
        elif place:
            event = self._links.placed(event, courses[0], *place)
        self._links.take(event, self._crosses)
        self._emit(event)
        self._told = event

    def _crosses(self, far: str) -> bool:
        return parse(far) in self._way.values()

    def _place(
        self, course: Course, hops_ms: dict[int, float], change_ms: float
    ) -> tuple[int, int] | None:
        """The hops between which the change begins. These times are usual from now on."""
        if (usual := self._hops_ms) is None:
            mapped = {hop: self._baseline.times_ms(self._flow_hop.at(hop)) for hop in hops_ms}
            usual = {hop: min(times) for hop, times in mapped.items() if times}
        self._hops_ms = hops_ms
        changes = {hop: ms - usual[hop] for hop, ms in hops_ms.items() if hop in usual}
        place = onset(changes, change_ms) if math.isfinite(change_ms) and change_ms else None
        if not place or not course.named.keys() >= {*place}:
            return None
        # A router between them that could not be timed would make it one of two links.
        return place if self._way.keys().isdisjoint(range(place[0] + 1, place[1])) else None

    async def _time_hops(self) -> dict[int, float]:
        """The least round trip to each router that can be asked without a wait."""

        async def least(hop: int) -> float:
            times = [math.inf]
            for _ in range(HOP_TIMINGS):
                pause = self._prober.sleep(1.0)
                result = await self._asker.result(self._flow_hop.at(hop), way[hop])
                times += [result.rtt_ms] if result and result.responder == way[hop] else []
                await pause
            return min(times)

        way, baseline = self._way, self._baseline
        ids = {hop: baseline.id(address) for hop, address in way.items()}
        hops = [hop for hop, id in ids.items() if id == NONE or baseline.rate[id] >= TIGHT_RATE]
        times = zip(hops, await self._prober.tasks.gather(map(least, hops)), strict=True)
        return {hop: ms for hop, ms in times if ms < math.inf}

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
