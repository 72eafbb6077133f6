"""Which flows toward one origin no longer get to their ends, and how much of it that is."""

from collections.abc import Iterable
from itertools import islice
from typing import NamedTuple

from msgspec.structs import replace

from hopfleet.core.addresses import Address, parse
from hopfleet.core.arrays import NONE
from hopfleet.core.events import Witness
from hopfleet.monitor.asking import Asker
from hopfleet.monitor.baseline import Baseline, End, FlowHop
from hopfleet.monitor.courses import Approach, Course
from hopfleet.monitor.impact import Touched, scaled
from hopfleet.monitor.samples import Samples

VANTAGES = 8  # flows toward one prefix, from as many as there are


class Survey(NamedTuple):
    lost: list[Course]
    whole: list[Course]
    touched: Touched

    @property
    def is_total(self) -> bool:
        """Most vantages have lost all of it. Those within the origin need no route to it."""
        lost, whole = ({each.flow_hop.vantage for each in some} for some in self[:2])
        return lost.isdisjoint(whole) and len(lost) > 2 * len(whole)


class Reach:
    """A pair that has been lost is judged by its witness, since a later map may show the outage."""

    def __init__(self, baseline: Baseline, asker: Asker, samples: Samples, origin: int) -> None:
        self._baseline, self._asker, self._samples, self.origin = baseline, asker, samples, origin
        self.witnesses: dict[FlowHop, Witness] = {}  # of all that have been lost
        self.lost: list[FlowHop] = []  # those that still are
        self.whole: list[FlowHop] = []  # any that got through when they were last surveyed
        self.was_refused = False  # then a silence may be a refusal that a rate limit has dropped
        self._are_one: dict[tuple[Address | None, Address], bool] = {}  # a stop, and a last router

    def is_lost(self, course: Course) -> bool:
        flow_hop = course.flow_hop
        if not (own := self._witnessed(course)):
            return course.is_lost
        witness, baseline = self.witnesses[own], self._baseline
        usual = End[witness.ending.upper()] if witness.ending else course.end
        if usual is End.REACHED or course.end not in (End.DARK, usual):
            return True
        last = parse(witness.address)
        if (has_ended := self._gets_to(course, last)) is not None:
            return not has_ended
        if baseline.id(last) == baseline.index.prefixes.last_hop[flow_hop.prefix] != NONE:
            return course.is_lost or self._stays_lost(course)  # the map has its whole way
        is_own = own.vantage == flow_hop.vantage
        if is_own and witness.ending and course.top < witness.hop:
            return True  # it gets no further, whatever address that router now answers from
        is_as_far = is_own and not witness.ending and course.top >= witness.hop
        # By a new way, its last router answers from a new address.
        is_on_path = any(course.top in course.meets(each) for each in course.listed)
        stop = course.ids.get(course.top)
        is_short = (
            stop is None
            or is_on_path
            or not course.listed
            or (stop != NONE and bool(course.wires.after(stop)))
        )
        return is_short and not is_as_far

    async def placed(self, courses: list[Course]) -> list[Course]:
        """The same, once it is known whether those that fall silent after a new address have got
        to their last routers. A trace toward such a router ends at that hop, or passes it."""
        tried = set()
        for course in courses:
            if not (own := self._witnessed(course)) or self.witnesses[own].ending == "reached":
                continue
            top, last = course.top, parse(self.witnesses[own].address)
            if top and self._gets_to(course, last) is None and (course.last, last) not in tried:
                tried.add(pair := (course.last, last))
                way = await self._asker.approach(course.flow_hop.at(top), last)
                if way.hops.get(top) == course.last:
                    self._are_one[pair] = False
                elif _ends_with(way, course) and await self._is_told_apart(way, course, own):
                    self._are_one[pair] = True
        return courses

    async def _is_told_apart(self, way: Approach, course: Course, own: FlowHop) -> bool:
        """A silence may be a lost probe, which does not recur, or a filter. That would also end
        the trace toward the router at which the outage began."""
        if way.is_answered:
            return True
        witness, at = self.witnesses[own], course.flow_hop.at(course.top)
        stops = (id for id, hop in course.listed.items() if hop == witness.hop - 1)
        addresses = parse(witness.address), *map(self._baseline.address, islice(stops, 1))
        ends = [_ends_with(await self._asker.approach(at, each), course) for each in addresses]
        return ends == [True, False]

    def _witnessed(self, course: Course) -> FlowHop | None:
        """The flow whose witness judges it, unless it needs none."""
        vantage, prefix = course.flow_hop[:2]
        alike = (each for each in self.witnesses if each.prefix == prefix)
        own = max(alike, key=lambda each: each.vantage == vantage, default=None)
        return None if course.arrives or course.falls_short else own

    def _gets_to(self, course: Course, last: Address) -> bool | None:
        routers = self._baseline.identities([last])
        is_met = last in course.hops.values() or any(map(course.meets, routers))
        return is_met or self._are_one.get((course.last, last))

    def _stays_lost(self, course: Course) -> bool:
        """Whether its pair is lost, and nothing shows a return. Silence after a strange address
        does not: that may be the router that drops it, reached by another link."""
        lacked = [self.witnesses[it].hop for it in self.lost if it[:2] == course.flow_hop[:2]]
        length = max(course.listed.values(), default=0)
        if not lacked or course.top >= length or (course.is_refused and not self.was_refused):
            return False
        beyond = min(length, *lacked)
        return not any(course.meets(it) for it, hop in course.listed.items() if hop >= beyond)

    def was_whole(self, course: Course) -> bool:
        """Whether its pair is known to have got further. Some vantages never do."""
        flow_hop, baseline = course.flow_hop, self._baseline
        return (
            any(flow_hop[:2] == each[:2] for each in (*self.witnesses, *self.whole))
            or baseline.measured_end(*flow_hop[:2]) not in (None, course.end)
            or baseline.furthest(flow_hop) > course.top
        )

    async def survey(self, first: FlowHop, others: list[FlowHop], prefixes: int) -> Survey:
        """Trace these, the prefix of one that is lost from other vantages, and other prefixes."""
        baseline, samples, anchor = self._baseline, self._samples, first
        verdicts: dict[Course, bool] = {}
        if self.lost:
            verdicts = await self._judged([first, *others])
            if not any(verdicts.values()):
                return Survey([], [*verdicts], Touched(0, 0, 0))
            anchor = next(filter(verdicts.get, verdicts)).flow_hop
        vantages = samples.vantages(self.origin, self._asker.senders, VANTAGES)
        flow_hops = [baseline.own_flow(each, anchor.prefix) for each in (anchor.vantage, *vantages)]
        # One without a route in the map has nothing left to lose.
        sample = samples.prefixes(self.origin, prefixes)
        own = [baseline.own_flow(anchor.vantage, it) for it in sample]
        own = [each for each in own if baseline.end[each.prefix] != End.NO_ROUTE]
        verdicts |= await self._judged([anchor, *flow_hops, *own, *others], verdicts)
        verdicts = await self._heard(verdicts)
        # Only the vantage that traced a prefix is sure to have seen how it ended.
        told = {it.flow_hop.prefix for it in verdicts if not verdicts[it] or self.was_whole(it)}
        if all(verdicts[each] for each in verdicts if each.flow_hop.prefix == anchor.prefix):
            tracer = baseline.index.prefixes.vantage.item
            untold = [it._replace(vantage=tracer(it.prefix)) for it in own if it.prefix not in told]
            verdicts = await self._heard(verdicts | await self._judged(untold, verdicts))

        lost, whole = ([it for it in verdicts if verdicts[it] is want] for want in (True, False))
        counts = [
            scaled(
                total, {it.flow_hop[n] for it in lost}, {it.flow_hop[n] for it in verdicts} & some
            )
            for n, total, some in (
                (0, len(baseline.sender), {*vantages}),
                (1, samples.size(self.origin), {*sample}),
            )
        ]
        return Survey(lost, whole, Touched(counts[0] * counts[1], *counts))

    def adopt(self, survey: Survey, untried: list[FlowHop]) -> None:
        """Those that are `untried` stay lost."""
        shown = {it.flow_hop[:2]: it for it in reversed(survey.lost) if self.was_whole(it)}
        for course in shown.values():
            if course.flow_hop not in self.witnesses:
                self.witnesses[course.flow_hop] = self._witness(course)
        self.lost = [*dict.fromkeys([*(each.flow_hop for each in shown.values()), *untried])]
        self.whole = [each.flow_hop for each in survey.whole]

    def _witness(self, course: Course) -> Witness:
        """At the first hop that it no longer gets to."""
        baseline, flow_hop = self._baseline, course.flow_hop.at(course.top + 1)
        for other, known in self.witnesses.items():
            if other.prefix == flow_hop.prefix and not course.is_lost:
                return replace(
                    baseline.witness(flow_hop, parse(known.address)), ending=known.ending
                )
        if (end := baseline.measured_end(*flow_hop[:2])) is None:
            theirs = End(baseline.end[flow_hop.prefix])
            end = End.DARK if theirs is End.REACHED and course.is_lost else theirs
        last = baseline.index.prefixes.last_hop.item(flow_hop.prefix)
        if last == NONE:
            last = max(course.listed, key=course.listed.__getitem__, default=0)
        # A flow that still gets to its last hop may meet another of its addresses.
        top = course.top - course.loops
        is_there = top in course.hops and top >= max(course.listed.values(), default=top + 1)
        address = (
            course.hops[top] if is_there and not course.falls_short else baseline.address(last)
        )
        return replace(baseline.witness(flow_hop, address), ending=end.name.lower())

    async def _judged(
        self, flow_hops: list[FlowHop], known: Iterable[Course] = ()
    ) -> dict[Course, bool]:
        """Whether each is lost, which takes two traces. Those that cannot tell are left out."""
        asker, tried = self._asker, {each.flow_hop[:3] for each in known}
        courses = await asker.traces(
            asker.present(it for it in flow_hops if it[:3] not in tried), is_brief=True
        )
        again = await asker.again(filter(self.is_lost, await self.placed(courses)))
        latest = {each.flow_hop: each for each in courses + again}
        for each in [*latest.values()] * self.was_refused:
            if each.is_silent and not self.is_lost(each):
                latest |= {it.flow_hop: it for it in await asker.alone(each.flow_hop)}
        # A host may answer some vantages and not others.
        whole = [
            each
            for each in latest.values()
            if not self.is_lost(each) and (each.listed or each.arrives or self.witnesses)
            if each.arrives
            or each.flow_hop in self.witnesses
            or self._baseline.end[each.flow_hop.prefix] != End.REACHED
        ]
        return dict.fromkeys(filter(self.is_lost, latest.values()), True) | dict.fromkeys(
            whole, False
        )

    async def _heard(self, verdicts: dict[Course, bool]) -> dict[Course, bool]:
        """Without those of a vantage that gets nowhere."""
        lost = await self._asker.without_outages([*filter(verdicts.get, verdicts)], are_lost=True)
        return {each: is_lost for each, is_lost in verdicts.items() if each in lost or not is_lost}


def _ends_with(way: Approach, course: Course) -> bool:
    """At the course's last hop, and after the same router."""
    before = course.hops.get(course.top - 1)
    return way.end == course.top and way.hops.get(course.top - 1) == before is not None
