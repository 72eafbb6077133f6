"""Prefixes that can no longer be reached, and their return."""

from collections.abc import Callable
from itertools import cycle

from msgspec.structs import replace

from hopfleet.core.addresses import Address, text
from hopfleet.core.events import Event, Kind
from hopfleet.monitor.asking import Asker
from hopfleet.monitor.baseline import Spot
from hopfleet.monitor.courses import Course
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
        if answers := self._baseline.spots_for(event.witnesses):
            self._open[event.subject] = event
            self._prober.tasks.spawn(self._await_return(event, answers))

    def covers(self, prefix: int) -> bool:
        return self._within.get(self._baseline.origin.item(prefix)) in self._open

    async def confirm(
        self, first: Course, normal_at: float, seen_at: float, link: Event | None
    ) -> None:
        """`first` falls short, perhaps at a `link` that is down."""
        asker, baseline, spot = self._asker, self._baseline, first.spot
        spots = asker.from_elsewhere(spot, OTHER_VANTAGES)
        spots += asker.present(self._samples.around(spot.prefix, OTHER_PREFIXES, self._random))
        courses = await asker.without_outages([first, *await asker.traces(spots)])
        short = [each for each in courses if each.falls_short]
        answers = {
            it.spot.at(h): it.before[h] for it in short if (h := max([0, *it.before])) > it.top
        }
        is_whole = len(short) == len(courses)
        if first not in short or max([0, *first.before]) <= first.top or (link and not is_whole):
            return
        if len(short) < 2 or await self._any_answers(answers):
            return
        vantages, stops = {it.spot.vantage for it in short}, {it.stop for it in short}
        near = text(first.last) if first.last and len(stops) == 1 else None
        example, share = first.example(), len(short) / len(courses)
        size = int(self._samples.sizes[self._samples.of_origin(spot.prefix)].sum())
        is_alone = len(vantages) == 1 < len(baseline.sender)
        touched = len(baseline.sender) * len(vantages) // len({it.spot.vantage for it in courses})
        prefixes = (
            size * len({it.spot.prefix for it in short}) // len({it.spot.prefix for it in courses})
        )
        name = baseline.origin_name(spot.prefix)
        event = Event(
            kind=Kind.UNREACHABLE,
            subject=f"reach {example.vantage if is_alone else name}",
            state=ALL if share > 0.5 else SOME,
            last_normal=normal_at,
            first_seen=seen_at,
            confirmed=self._prober.now,
            near=near,
            asn=None if link or is_alone else baseline.asn(spot.prefix),
            prefix=example.prefix if prefixes == 1 and not (link or is_alone) else None,
            vantage=example.vantage if is_alone else None,
            paths=max(int(share * size * len(baseline.sender)), 1),
            vantages=touched,
            prefixes=prefixes,
            example=example,
            witnesses=tuple(baseline.witness(*each) for each in answers.items()),
        )
        if link:  # all origins behind it make one event
            shared = {n: getattr(link, n) for n in ("near", "far", "paths", "vantages", "prefixes")}
            event = replace(event, subject=f"reach past {link.subject}", **shared)
        known = self._open.get(event.subject)
        if is_whole or (known or event).state == ALL:
            self._within[baseline.origin.item(spot.prefix)] = event.subject
        if not known or (is_whole and known.state == SOME):
            self._emit(event)
            self.resume(event)

    async def _any_answers(self, answers: dict[Spot, Address]) -> bool:
        results = await self._asker.results(answers.items())
        return any(each and each.responder in answers.values() for each in results)

    async def _await_return(self, event: Event, answers: dict[Spot, Address]) -> None:
        """They may come back by another way."""
        prober, asker, gone_at = self._prober, self._asker, event.confirmed
        for spot in cycle(answers):
            await prober.sleep(LOOK_S)
            seen_at, result = prober.now, await asker.result(spot, answers[spot])
            if result and result.responder and await self._whole([spot], answers):
                await prober.sleep(STEADY_S)
                if whole := await self._whole(asker.present(answers), answers):
                    break
            gone_at = seen_at
        if self._open.get(event.subject) is not event:  # it has spread since
            return
        del self._open[event.subject]
        self._within = {k: subject for k, subject in self._within.items() if subject in self._open}
        self._emit(whole[0].sequel(event, Kind.REACHABLE, gone_at, seen_at, prober.now))

    async def _whole(self, spots: list[Spot], answers: dict[Spot, Address]) -> list[Course]:
        """Those that get to the end, if most do. A newer map may have that end too early."""
        courses = await self._asker.traces(spots)
        whole = [
            it
            for it in courses
            if it.arrives or it.top >= it.spot.hop or answers[it.spot] in it.hops.values()
            if not it.falls_short
        ]
        return whole if 2 * len(whole) > len(courses) else []
