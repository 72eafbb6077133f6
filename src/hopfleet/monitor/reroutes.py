"""Routing classes that have taken another way, with no link to blame."""

from collections.abc import Callable, Collection
from contextlib import suppress
from dataclasses import dataclass
from itertools import compress

from msgspec.structs import replace

from hopfleet.core.addresses import Address, parse, text
from hopfleet.core.events import Event, Kind
from hopfleet.maps.arrays import NONE
from hopfleet.monitor.asking import Asker
from hopfleet.monitor.baseline import FlowHop
from hopfleet.monitor.courses import Course, Times
from hopfleet.monitor.failures import Failures
from hopfleet.monitor.impact import Touched, scaled
from hopfleet.monitor.locating import CONVERGENCE_S
from hopfleet.monitor.samples import Samples
from hopfleet.monitor.sentinels import Gate
from hopfleet.planner.probing import Unsent

# Repeats that must all get one new answer, which a per-packet balancer would not give: of the
# first flow, and of each that bears it out.
FIRST_REPEATS, REPEATS = 16, 6
SAMPLED, TRACED = 16, 3  # flows toward its class, and as many toward its origin; of the changed
SPREAD_PERIODS = 8  # in which every class that has changed shows that
LOOK_S = 30.0  # between looks for a further change


@dataclass(eq=False)
class _Reroute:
    event: Event
    classes: set[int]
    origin: int
    known_since: float  # to this monitor
    is_wide: bool = False  # other origins have moved with it

    @property
    def way(self) -> dict[int, Address]:
        hops = self.event.example.after if self.event.example else ()
        return {hop: parse(each) for hop, each in enumerate(hops, 1) if each}


class Reroutes:
    """Their origins are added to `strayed`."""

    def __init__(
        self,
        gate: Gate,
        asker: Asker,
        samples: Samples,
        failures: Failures,
        emit: Callable[[Event], None],
        strayed: set[int],
    ) -> None:
        self._prober, self._baseline, self._random = gate.prober, gate.baseline, gate.random
        self._asker, self._samples, self._failures, self._emit = asker, samples, failures, emit
        self._strayed = strayed
        self._open: dict[str, _Reroute] = {}

    def resume(self, event: Event) -> None:
        """A newer map may have the new way, and then there is nothing left to follow."""
        baseline = self._baseline
        if not (answers := baseline.flow_hops_for(event.witnesses)):
            return
        flow_hop, old = next(iter(answers.items()))
        is_of_this_map = event.map in (0, baseline.map.manifest.version)
        if is_of_this_map or baseline.id(parse(event.far or "::")) not in baseline.listed(flow_hop):
            origin = baseline.origin.item(flow_hop.prefix)
            reroute = _Reroute(event, self._classes(answers), origin, self._prober.now)
            self._open[event.subject] = reroute
            self._strayed.add(reroute.origin)
            self._prober.tasks.spawn(self._follow(reroute, flow_hop, old))

    def is_news(self, course: Course) -> bool:
        """Whether it has left its pair's branches, other than as an event has said."""
        if not (course.strange and course.differing) or self._failures.takes_new_link(course):
            return False
        origin, classes = (
            self._baseline.origin[course.flow_hop.prefix],
            self._classes([course.flow_hop]),
        )
        for known in self._open.values():
            spreads_until = known.known_since + SPREAD_PERIODS * self._samples.period_s
            if known.origin == origin and self._prober.now < spreads_until:
                known.classes |= classes
            if classes <= known.classes:
                return False
        return True

    async def confirm(self, first: Course, times: Times, is_watched: bool) -> None:
        flow_hop = first.flow_hop.at(hop := first.differing[-1])
        if not await self._new_answer(flow_hop, first.before[hop], FIRST_REPEATS):
            return
        drawn = self._samples.around(flow_hop.prefix, SAMPLED, self._random)
        asked = [it for it in self._asker.present(drawn) if it[:3] != flow_hop[:3]]
        asked = [it for it in asked if not self._is_diverted(it, times.first_seen)]
        asks = (self._new_answer(each, drawn[each], REPEATS) for each in asked)
        changed = list(compress(asked, await self._prober.tasks.gather(asks)))
        others = [each for each in await self._asker.traces(changed[:TRACED]) if each.strange]
        is_confirmed = others or is_watched or await self._ends_elsewhere(first)
        if not is_confirmed or self._is_diverted(flow_hop, times.first_seen):
            return
        # The map may lack the branch by which one vantage crossed a failed link.
        if all(
            it.flow_hop.vantage == flow_hop.vantage for it in others
        ) and self._failures.is_beside(first):
            return
        answers = {flow_hop: first.before[hop]} | {each: drawn[each] for each in changed}
        shared = [
            h for h, a in first.strange.items() if all(a in it.hops.values() for it in others)
        ]
        for known in self._open.values():  # one router may have turned many origins' paths
            looked_s = SPREAD_PERIODS * self._samples.period_s * (known.event.id > 0)  # inherited
            is_timely = known.is_wide or times.first_seen < known.known_since + looked_s
            if is_timely and known.event.far in [text(first.hops[each]) for each in shared]:
                known.classes, known.is_wide = known.classes | self._classes(answers), True
                return
        alike = [each for each in asked if drawn[each] in answers.values()]
        event = replace(
            self._event(
                first, times, [flow_hop, *alike], [flow_hop, *changed] if others else [flow_hop]
            ),
            witnesses=self._baseline.witnesses(answers),
        )
        self._emit(event := _parting(event, first, min(shared or first.strange), hop))
        self.resume(event)

    def _event(
        self, first: Course, times: Times, asked: list[FlowHop], changed: list[FlowHop]
    ) -> Event:
        baseline, prefix, samples = self._baseline, first.flow_hop.prefix, self._samples
        rows = samples.classes.searchsorted([*self._classes(changed)])
        prefixes = int(samples.sizes[rows].sum()) if len(changed) > 1 else 1
        vantages = scaled(len(baseline.sender), changed, asked, "vantage")
        subject = f"route {baseline.prefix_text(baseline.routing_class.item(prefix))}"
        touched = Touched(vantages * prefixes, vantages, prefixes)
        event = first.event(Kind.REROUTED, subject, "", times, self._prober.now, touched)
        only = baseline.prefix_text(prefix) if prefixes == 1 else None
        return replace(event, asn=baseline.asn(prefix), prefix=only)

    def _classes(self, flow_hops: Collection[FlowHop]) -> set[int]:
        return {self._baseline.routing_class.item(each.prefix) for each in flow_hops}

    def _is_diverted(self, flow_hop: FlowHop, since: float) -> bool:
        return self._failures.across(self._baseline.listed(flow_hop), since) is not None

    async def _new_answer(self, flow_hop: FlowHop, old: Address, repeats: int) -> Address | None:
        """The one that it steadily gets in place of the old."""
        with suppress(Unsent):
            if (new := await self._asker.ask(flow_hop, old)) and new != old:
                answers = await self._asker.repeat(flow_hop, new, repeats)
                return new if answers.keys() == {new} and 4 * answers[new] >= 3 * repeats else None
        return None

    async def _ends_elsewhere(self, course: Course) -> bool:
        """Whether its prefix alone has moved, to a last hop at which other vantages end too."""
        if course.top not in course.strange:
            return False
        old = self._baseline.index.prefixes.last_hop.item(course.flow_hop.prefix)
        others = await self._asker.traces(self._asker.from_elsewhere(course.flow_hop, 2))
        return bool(others) and not any(it.meets(old) or it.falls_short for it in [course, *others])

    async def _follow(self, reroute: _Reroute, flow_hop: FlowHop, mapped: Address) -> None:
        """Report each further change of its first flow, until that is as the map has it."""
        prober, steady_at = self._prober, reroute.event.confirmed
        while reroute.event.state:
            await prober.sleep(LOOK_S)
            seen_at, event, way = prober.now, reroute.event, reroute.way
            if not await self._new_answer(flow_hop, last := way.get(flow_hop.hop, mapped), REPEATS):
                steady_at = seen_at
                continue
            await prober.sleep(CONVERGENCE_S)
            new = await self._new_answer(flow_hop, last, FIRST_REPEATS)
            for course in await self._asker.traces([flow_hop] if new else []):
                passed = {*map(self._baseline.id, way.values())} - {NONE}
                if course.falls_short or course.hops.get(flow_hop.hop) != new:
                    break
                sequel = course.sequel(event, Kind.REROUTED, Times(steady_at, seen_at), prober.now)
                parts = min(
                    h for h, a in course.hops.items() if way.get(h, a) != a or h == flow_hop.hop
                )
                reroute.event = _parting(
                    replace(sequel, witnesses=event.witnesses), course, parts, flow_hop.hop
                )
                if new == mapped:
                    reroute.event = replace(reroute.event, state="", witnesses=())
                if new == mapped or not self._failures.across(passed, steady_at):
                    self._emit(reroute.event)
        self._open.pop(reroute.event.subject, None)
        self._strayed &= {each.origin for each in self._open.values()}


def _parting(event: Event, course: Course, parts: int, watched: int) -> Event:
    """Its place is the first hop that is new, and the router before that."""
    before = [address for hop, address in course.hops.items() if hop < parts]
    near, far = text(before[-1]) if before else None, text(course.hops[parts])
    return replace(event, near=near, far=far, state=f"by {text(course.hops[watched])}")
