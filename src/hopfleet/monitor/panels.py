"""The flows by which an origin is followed once its routes have changed."""

from collections.abc import Iterable

from msgspec.structs import replace

from hopfleet.core.addresses import parse, text
from hopfleet.core.events import Event, Witness
from hopfleet.monitor import stand_ins
from hopfleet.monitor.baseline import Baseline, FlowHop, Hops
from hopfleet.monitor.courses import Course

MOST_FLOWS, MOST_AT_ONCE = 64, 24  # so that one change leaves room for the next


class Panel:
    """Its flows are named by their first hops. All that it knows goes into an event's witnesses."""

    def __init__(self, baseline: Baseline) -> None:
        self._baseline = baseline
        self.ways: dict[FlowHop, Hops] = {}  # as they were when the last event was confirmed
        self.steady_at: dict[FlowHop, float] = {}  # when each was last seen so
        self._marks: dict[FlowHop, list[int]] = {}  # the hops that show its change
        self._old: dict[FlowHop, Hops] = {}  # who answered there, unless it has gone back

    def resume(self, event: Event) -> None:
        baseline, shown = self._baseline, event.example
        flows = ((stand_ins.of_reroute(baseline, each), each) for each in event.witnesses)
        for flow_hop, it in baseline.flow_hops_for(flows).items():
            way = self.ways.setdefault(flow := flow_hop.at(1), {})
            self.steady_at[flow] = event.confirmed
            self._marks.setdefault(flow, []).append(it.hop)
            if it.now:
                way[it.hop] = parse(it.now)
            if it.now != it.address:
                self._old.setdefault(flow, {})[it.hop] = parse(it.address)
            if shown and (shown.vantage, shown.target, shown.flow) == (
                it.vantage,
                it.target,
                it.flow,
            ):
                way |= {hop: parse(each) for hop, each in enumerate(shown.after, 1) if each}

    @property
    def has_moved(self) -> bool:
        return bool(self._old)

    def witnesses(self) -> tuple[Witness, ...]:
        return tuple(
            replace(self._baseline.witness(flow.at(hop), old), now=(now and text(now)) or None)
            for flow, marks in self._marks.items()
            for hop in marks
            if (old := self._old.get(flow, {}).get(hop, now := self.ways[flow].get(hop)))
        )

    def left(self, course: Course) -> list[int]:
        """The hops at which it has changed since."""
        return [] if course.is_lost else course.has_left(self.ways[course.flow_hop.at(1)])

    def keep(self, course: Course) -> None:
        """Take its way as the usual one."""
        flow = course.flow_hop.at(1)
        self.ways[flow], self.steady_at[flow] = course.named, course.time

    def move(self, courses: Iterable[Course]) -> None:
        """Each has left the way that it has as `before`. The first has a place in reserve."""
        room = min(len(self.ways) + MOST_AT_ONCE, MOST_FLOWS)
        for n, course in enumerate(courses):
            if course.flow_hop.at(1) in self.ways or len(self.ways) < room + MOST_AT_ONCE * (not n):
                self.keep(course)
            if (flow := course.flow_hop.at(1)) in self.ways and flow not in self._old:
                old = _passed_over(course)
                self._marks[flow] = [*old] or [*course.strange][:1]
                if old:
                    self._old[flow] = old

    def is_return(self, courses: Iterable[Course]) -> bool:
        """Whether most of these changed flows that had moved meet their old routers again."""
        votes = [self._is_back(each) for each in courses if each.flow_hop.at(1) in self._old]
        return 2 * sum(votes) >= len(votes) > 0

    def is_back_unseen(self, course: Course) -> bool:
        """A saved witness may lack its new way, and then its return shows as no change."""
        is_same = not (course.is_lost or self.left(course))
        return is_same and course.flow_hop.at(1) in self._old and self._is_back(course)

    def take_back(self, courses: Iterable[Course]) -> None:
        """A flow that had moved in two places may have returned in one."""
        for course in courses:
            old, way = self._old.get(flow := course.flow_hop.at(1), {}), self.ways[flow]
            if old and (
                self._is_back(course) or not {*map(way.get, old)} & {*course.hops.values()}
            ):
                del self._old[flow]
            self.keep(course)

    def drop(self, flows: Iterable[FlowHop]) -> None:
        for flow in flows:
            for table in self.ways, self.steady_at, self._marks, self._old:
                table.pop(flow, None)

    def _is_back(self, course: Course) -> bool:
        flow = course.flow_hop.at(1)
        regained = {*course.hops.values()} - {*self.ways[flow].values()}
        return all(it in regained or course.hops.get(h) == it for h, it in self._old[flow].items())


def _passed_over(course: Course) -> Hops:
    """The first and last of the routers that it surely met before, and meets no more. Or else one
    that it meets at another hop."""
    baseline = course.wires.baseline
    is_as_mapped = all(baseline.id(each) in course.listed for each in course.before.values())
    way = baseline.sure(course.listed) | course.before if is_as_mapped else course.before
    left = sorted(course.has_left(way)) or course.differing[-1:]
    return {hop: way[hop] for hop in left[:1] + left[-1:]}
