"""Prefixes that can no longer be reached, and their return."""

from collections.abc import Callable
from itertools import cycle

from msgspec.structs import replace

from hopfleet.core.addresses import Address, text
from hopfleet.core.events import Event, Kind
from hopfleet.maps.arrays import NONE
from hopfleet.monitor.asking import Asker
from hopfleet.monitor.baseline import FlowHop
from hopfleet.monitor.courses import Course, Times
from hopfleet.monitor.impact import Touched, scaled
from hopfleet.monitor.samples import Samples
from hopfleet.monitor.sentinels import Gate

OTHER_VANTAGES, OTHER_PREFIXES = 3, 3  # that are traced too; the second for its class and origin
LOOK_S, STEADY_S = 15.0, 20.0  # between looks for a return, and for which that must last
ALL, SOME = "unreachable", "partly unreachable"


class Outages:
    def __init__(
        self, gate: Gate, asker: Asker, samples: Samples, emit: Callable[[Event], None]
    ) -> None:
        self._prober, self._baseline, self._random = gate.prober, gate.baseline, gate.random
        self._asker, self._samples, self._emit = asker, samples, emit
        self._open: dict[str, Event] = {}
        self._within: dict[int, str] = {}  # by origin that is gone altogether: the subject

    def resume(self, event: Event) -> None:
        if answers := self._baseline.flow_hops_for(event.witnesses):
            self._open[event.subject] = event
            self._prober.tasks.spawn(self._await_return(event, answers))

    def covers(self, prefix: int) -> bool:
        return self._within.get(self._baseline.origin.item(prefix)) in self._open

    async def confirm(self, first: Course, times: Times, link: Event | None) -> None:
        """`first` falls short, perhaps at a `link` that is down."""
        asker, baseline, prefix = self._asker, self._baseline, first.flow_hop.prefix
        flow_hops = asker.from_elsewhere(first.flow_hop, OTHER_VANTAGES)
        flow_hops += asker.present(self._samples.around(prefix, OTHER_PREFIXES, self._random))
        courses = await asker.without_outages([first, *await asker.traces(flow_hops)])
        short = [each for each in courses if each.falls_short]
        is_whole = len(short) == len(courses)
        if first not in short or not first.lost_answer or len(short) < 2 or (link and not is_whole):
            return
        answers = dict(filter(None, (each.lost_answer for each in short)))
        if await self._any_answers(answers):
            return
        event = replace(self._event(short, courses, times), witnesses=baseline.witnesses(answers))
        if link:  # all origins behind it make one event
            shared = "near", "far", "asn", "prefix", *Touched._fields
            event = replace(event, **{name: getattr(link, name) for name in shared})
            event = replace(event, subject=f"reach past {link.subject}")
        known = self._open.get(event.subject)
        if is_whole or (known or event).state == ALL:
            self._within[baseline.origin.item(prefix)] = event.subject
        if not known or (is_whole and known.state == SOME):
            self._emit(event)
            self.resume(event)

    def _event(self, short: list[Course], tried: list[Course], times: Times) -> Event:
        baseline, first, prefix = self._baseline, short[0], short[0].flow_hop.prefix
        size = int(self._samples.sizes[self._samples.of_origin(prefix)].sum())
        flow_hops, fleet = (
            [[each.flow_hop for each in some] for some in (short, tried)],
            len(baseline.sender),
        )
        touched = Touched(
            max(size * fleet * len(short) // len(tried), 1),
            scaled(fleet, flow_hops[0], flow_hops[1], "vantage"),
            scaled(size, flow_hops[0], flow_hops[1], "prefix"),
        )
        subject, state = (
            f"reach {baseline.origin_name(prefix)}",
            ALL if 2 * len(short) > len(tried) else SOME,
        )
        event = first.event(Kind.UNREACHABLE, subject, state, times, self._prober.now, touched)
        if first.last and len({each.stop for each in short}) == 1:
            event = replace(event, near=text(first.last))
            if state == SOME and first.stop != NONE:  # one event for all that this router drops
                return replace(event, subject=f"reach past {text(baseline.address(first.stop))}")
        if (
            len({each.vantage for each in flow_hops[0]}) == 1 < fleet
        ):  # one event for all its origins
            vantage = baseline.map.vantages[first.flow_hop.vantage].name
            return replace(event, subject=f"reach from {vantage}", vantage=vantage)
        only = baseline.prefix_text(prefix) if touched.prefixes == 1 else None
        return replace(event, asn=baseline.asn(prefix), prefix=only)

    async def _any_answers(self, answers: dict[FlowHop, Address]) -> bool:
        results = await self._asker.results(answers.items())
        return any(each and each.responder in answers.values() for each in results)

    async def _await_return(self, event: Event, answers: dict[FlowHop, Address]) -> None:
        """They may come back by another way."""
        prober, asker, gone_at = self._prober, self._asker, event.confirmed
        for flow_hop in cycle(answers):
            await prober.sleep(LOOK_S)
            seen_at, result = prober.now, await asker.result(flow_hop, answers[flow_hop])
            if result and result.responder and await self._whole([flow_hop], answers):
                await prober.sleep(STEADY_S)
                if whole := await self._whole(asker.present(answers), answers):
                    break
            gone_at = seen_at
        if self._open.get(event.subject) is not event:  # it has spread since
            return
        del self._open[event.subject]
        self._within = {k: subject for k, subject in self._within.items() if subject in self._open}
        self._emit(whole[0].sequel(event, Kind.REACHABLE, Times(gone_at, seen_at), prober.now))

    async def _whole(
        self, flow_hops: list[FlowHop], answers: dict[FlowHop, Address]
    ) -> list[Course]:
        """Those that get to the end, if most do. A newer map may have that end too early."""
        courses = await self._asker.traces(flow_hops)
        whole = [
            it
            for it in courses
            if it.arrives or it.top >= it.flow_hop.hop or answers[it.flow_hop] in it.hops.values()
            if not it.falls_short
        ]
        return whole if 2 * len(whole) > len(courses) else []
