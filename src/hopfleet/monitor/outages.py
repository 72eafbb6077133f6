"""Origins that can no longer be reached, wholly or in part, and their return."""

from collections import Counter, defaultdict
from collections.abc import Callable, Sequence
from dataclasses import dataclass

from msgspec.structs import replace

from hopfleet.core.addresses import text
from hopfleet.core.events import Event, Kind, Witness
from hopfleet.monitor import stand_ins
from hopfleet.monitor.asking import PATIENT_S, Asker
from hopfleet.monitor.baseline import FlowHop
from hopfleet.monitor.courses import Course, Times
from hopfleet.monitor.failures import Failures
from hopfleet.monitor.impact import Touched
from hopfleet.monitor.locating import CONVERGENCE_S
from hopfleet.monitor.looks import Looks
from hopfleet.monitor.reach import Reach, Survey
from hopfleet.monitor.samples import Samples
from hopfleet.monitor.sentinels import Gate
from hopfleet.monitor.silences import Silences

PREFIXES, BEHIND_A_LINK = 24, 5  # of one origin that are traced; a link may cut off thousands
STEADY_S = 20.0  # for which a return must last
MANY = 8  # origins that some vantages have lost at one place; further ones share one event
ALL, SOME = "unreachable", "partly unreachable"


@dataclass(eq=False)
class _Outage:
    reach: Reach
    event: Event | None = None  # its last; origins that are cut off at one place share a subject
    is_in_review: bool = False
    is_mapped: bool = False  # the map may show it, so its sentinels would miss a relapse


class Outages:
    def __init__(
        self,
        gate: Gate,
        asker: Asker,
        samples: Samples,
        failures: Failures,
        silences: Silences,
        emit: Callable[[Event], None],
    ) -> None:
        self._gate, self._prober, self._baseline = gate, gate.prober, gate.baseline
        self._asker, self._samples, self._failures, self._emit = asker, samples, failures, emit
        self._silences = silences
        self._followed: defaultdict[int, list[_Outage]] = defaultdict(list)  # by origin
        self._members: defaultdict[str, list[_Outage]] = defaultdict(list)  # by open subject
        # Those from before the map are paced apart, since origins that are gone for good pile up.
        self._counts: Counter[bool] = Counter()

    def resume(self, story: Sequence[Event]) -> None:
        """One that has ended is followed too, since the map may show it. Shared ones come last."""
        baseline, event = self._baseline, story[-1]
        opened = next((each for each in reversed(story) if each.state), event)
        by_origin = defaultdict[int, dict[FlowHop, Witness]](dict)
        for at, it in stand_ins.of_outage(baseline, opened).items():
            by_origin[baseline.origin.item(at.prefix)][at] = it
        for witnesses in by_origin.values():
            known = self._of(first := next(iter(witnesses)))
            if event.is_shared and event.state and any(each.reach.lost for each in known):
                continue  # it has left for an event of its own
            outage = self._outage_of(first)
            outage.event, outage.reach.witnesses = event, witnesses
            (outage.reach.lost if event.state else outage.reach.whole).extend(witnesses)
            if event.state:
                self._members[event.subject].append(outage)
                self._silences.presume(witnesses)
            outage.is_mapped = story[0].last_normal <= baseline.finished
            self._begin(outage)

    def covers(self, flow_hop: FlowHop) -> bool:
        """Whether an open event stands for its pair. Its origin's flows are traced in turn then."""
        for outage in self._of(flow_hop):
            if (event := outage.event) and (lost := outage.reach.lost):
                vantages, prefixes = ({each[n] for each in lost} for n in (0, 1))
                if (flow_hop.vantage in vantages or event.vantages > len(vantages)) and (
                    flow_hop.prefix in prefixes or event.prefixes > len(prefixes)
                ):
                    return True
        return False

    def is_lost(self, course: Course) -> bool:
        """Whatever the map says, if that was made during the outage."""
        reaches = [each.reach for each in self._of(course.flow_hop)]
        if any(it.prefix == course.flow_hop.prefix for each in reaches for it in each.witnesses):
            return any(each.is_lost(course) for each in reaches)
        stops = {it.event.near for it in self._of(course.flow_hop) if it.event and it.reach.lost}
        is_all = any(
            it.event and it.event.state == ALL and self._is_everyones(it.event)
            for it in self._of(course.flow_hop)
        )
        is_alike = is_all or bool(course.last and text(course.last) in stops)
        return course.is_lost or (is_alike and self.covers(course.flow_hop) and not course.arrives)

    async def confirm(self, first: Course, times: Times) -> None:
        """`first` has been lost since then."""
        known = self._of(first.flow_hop)
        outage = known[0] if known else self._outage_of(first.flow_hop)
        if outage.reach.was_whole(first) and not self.covers(first.flow_hop):
            await self._review(outage, self._baseline.own_flow(*first.flow_hop[:2]), first, times)
            if outage.reach.lost and outage not in self._of(first.flow_hop):
                self._begin(outage)

    def _of(self, flow_hop: FlowHop) -> list[_Outage]:
        return self._followed.get(self._baseline.origin.item(flow_hop.prefix), [])

    def _outage_of(self, flow_hop: FlowHop) -> _Outage:
        origin = self._baseline.origin.item(flow_hop.prefix)
        return _Outage(Reach(self._baseline, self._asker, self._samples, origin))

    def _begin(self, outage: _Outage) -> None:
        self._followed[outage.reach.origin].append(outage)
        self._prober.tasks.spawn(self._follow(outage))

    async def _follow(self, outage: _Outage) -> None:
        """Until it has ended, and the map's own sentinels would see it begin again."""
        steady_at = outage.event.confirmed if outage.event else 0.0
        self._counts[is_old := steady_at < self._baseline.started] += 1
        reach, looks = outage.reach, Looks(self._gate, self._asker, lambda: self._counts[is_old])
        while reach.lost or (outage.is_mapped and not self._hands_over(outage)):
            await looks.wait()
            lost = [*self._askable(outage).values()]
            courses = await reach.placed(await looks.at(lost, reach.whole))
            changed = [each for each in courses if reach.is_lost(each) != (each.flow_hop in lost)]
            for first in changed[:1]:
                await self._prober.sleep(STEADY_S if first.flow_hop in lost else CONVERGENCE_S)
                await self._review(outage, first.flow_hop, first, Times(steady_at, first.time))
            steady_at = min((each.time for each in courses), default=steady_at)
        self._followed[reach.origin].remove(outage)
        self._counts[is_old] -= 1

    def _hands_over(self, ended: _Outage) -> bool:
        """To another of its origin, if there is one, or each would report the next outage."""
        heir = next((it for it in self._followed[ended.reach.origin] if it is not ended), None)
        if heir:
            heir.is_mapped, reach = True, heir.reach
            reach.witnesses = ended.reach.witnesses | reach.witnesses
            reach.whole += [it for it in ended.reach.whole if not self.covers(it)]
        return bool(heir)

    def _askable(self, outage: _Outage) -> dict[FlowHop, FlowHop]:
        """For each lost flow, itself. If all vantages have lost it, any other may stand in."""
        asker, lost = self._asker, outage.reach.lost
        askable = {each: each for each in asker.present(lost)}
        if self._is_everyones(outage.event):
            for vantage in self._samples.vantages(outage.reach.origin, asker.senders, 1):
                return {each: each._replace(vantage=vantage) for each in lost} | askable
        return askable

    def _is_everyones(self, event: Event | None) -> bool:
        return stand_ins.is_everyones(self._baseline, event)

    async def _review(self, outage: _Outage, flow_hop: FlowHop, seen: Course, times: Times) -> None:
        """Survey it, and report the result if that flow is still as it was `seen` afterwards."""
        if outage.is_in_review:
            return
        outage.is_in_review, reach, askable = True, outage.reach, self._askable(outage)
        is_loss, link = reach.is_lost(seen), self._failures.that_stops(seen)
        reach.was_refused |= is_loss and seen.is_refused
        count = BEHIND_A_LINK if link else PREFIXES
        # Further flows of its pair show if the link is only one branch of a balancer.
        more = [flow_hop._replace(key=flow_hop.key ^ n) for n in range(count if link else 2)]
        survey = await reach.survey(flow_hop, [*askable.values(), *reach.witnesses, *more], count)
        # The survey takes a while, and must not mix two states.
        edges = {flow_hop: is_loss} | {each.flow_hop: False for each in survey.whole[:1]}
        await self._prober.sleep(PATIENT_S * reach.was_refused)
        after = await self._asker.again(
            it for it in survey.lost + survey.whole if it.flow_hop in edges
        )
        if is_loss and not link:  # a failed link's event has had that proof
            after = [
                it for it in after if it.flow_hop != flow_hop or await self._asker.stays_short(it)
            ]
        outage.is_in_review = False
        tried = {each.flow_hop: each in survey.lost for each in survey.lost + survey.whole}
        was_lost = flow_hop in askable.values() or (
            self.covers(flow_hop) and flow_hop not in reach.whole
        )
        is_news = tried.get(flow_hop) is is_loss and is_loss != was_lost
        if not is_news or {each.flow_hop: reach.is_lost(each) for each in after} != edges:
            return
        # One flow alone may have met a rate limit. A link that drops only some has its own event.
        if is_loss and (len(survey.lost) < 2 or (link and not survey.is_total)):
            return
        untried = [each for each in reach.lost if askable.get(each) not in tried]
        was_total = outage.event and outage.event.state == ALL
        is_over = (was_total or self._is_everyones(outage.event)) and not survey.lost
        # A blocked prefix must not hold the others' return back, nor pass for returned.
        blocked = [] if survey.lost else [*filter(self._asker.is_blocked, untried)]
        reach.adopt(survey, [it for it in untried if not (is_over or it in blocked)])
        reach.whole += blocked
        if not reach.lost:
            self._leave(outage, survey.whole, times)
        elif survey.lost:
            self._tell(outage, survey, times)

    def _tell(self, outage: _Outage, survey: Survey, times: Times) -> None:
        event, last = self._event(outage.reach, survey, times), outage.event
        if last and last.state and not last.is_shared:
            event = replace(event, subject=last.subject)
        else:
            event = self._shared(event, survey) or event
            if last and last.state and last.subject != event.subject:
                self._leave(outage, survey.whole or survey.lost, times)
        outage.event, members = event, self._members[event.subject]
        self._emit(event)  # of a further member, the log keeps only the witnesses
        if outage not in members:
            members.append(outage)

    def _leave(self, outage: _Outage, seen: list[Course], times: Times) -> None:
        """Its subject closes with the last member, or with the link that cut them off."""
        if not (event := outage.event) or outage not in self._members.get(event.subject, ()):
            return
        (members := self._members[event.subject]).remove(outage)
        told = event if event.is_shared else self._as_far_as_seen(event, seen)
        outage.event = seen[0].sequel(told, Kind.REACHABLE, times, self._prober.now)
        link = event.subject.removeprefix("reach past ")
        if not members or (event.far and not self._failures.is_down(link)):
            for other in self._members.pop(event.subject):
                other.event, other.reach.whole = outage.event, other.reach.lost
                other.reach.lost = []
            self._emit(outage.event)

    def _as_far_as_seen(self, event: Event, seen: list[Course]) -> Event:
        """Without those of its prefixes and vantages that could not be asked."""
        shown, witnesses = [each.example() for each in seen], event.witnesses
        prefixes = {it.prefix for it in witnesses if it.prefix} - {it.prefix for it in shown}
        vantages = {it.vantage for it in witnesses} - {it.vantage for it in shown}
        if prefixes:
            count = max(event.prefixes - len(prefixes), 1)
            event = replace(event, prefixes=count, prefix=shown[0].prefix if count == 1 else None)
        if vantages and not self._is_everyones(event):
            count = max(event.vantages - len(vantages), 1)
            event = replace(event, vantages=count, vantage=shown[0].vantage if count == 1 else None)
        return replace(event, paths=event.vantages * event.prefixes)

    def _event(self, reach: Reach, survey: Survey, times: Times) -> Event:
        baseline, first, touched = self._baseline, survey.lost[0], survey.touched
        subject = f"reach {baseline.origin_name(first.flow_hop.prefix)}"
        state, shown = ALL if survey.is_total else SOME, first.example()
        has_one_stop = len({each.stop for each in survey.lost}) == 1
        return replace(
            first.event(Kind.UNREACHABLE, subject, state, times, self._prober.now, touched),
            near=text(first.last) if first.last and has_one_stop else None,
            of_vantages=len(baseline.sender),
            asn=baseline.asn(first.flow_hop.prefix),
            prefix=shown.prefix if touched.prefixes == 1 else None,
            vantage=shown.vantage if touched.vantages == 1 < len(baseline.sender) else None,
            witnesses=tuple(reach.witnesses[each] for each in reach.lost),
        )

    def _shared(self, event: Event, survey: Survey) -> Event | None:
        """The same for all origins behind a failed link, or for many that a few vantages lack."""
        if survey.is_total and (link := self._failures.that_stops(survey.lost[0])):
            shared = "near", "far", "asn", "prefix", *Touched._fields
            event = replace(event, **{name: getattr(link, name) for name in shared})
            return replace(event, subject=f"reach past {link.subject}")
        place = event.vantage or event.near
        others = (each[0].event for each in self._members.values())
        alike = sum(
            bool(it and it.state == SOME and place in (it.vantage, it.near)) for it in others
        )
        subject = f"reach {'from' if event.vantage else 'past'} {place}"
        if place and event.state == SOME and (alike >= MANY or subject in self._members):
            return replace(event, subject=subject, asn=None, prefix=None)
        return None
