"""Origins whose flows have taken another way, with no link to blame."""

import dataclasses
from collections.abc import Callable, Sequence
from contextlib import suppress
from itertools import compress, cycle

from msgspec.structs import replace

from hopfleet.core.addresses import Address, text
from hopfleet.core.arrays import NONE
from hopfleet.core.events import Event, Kind
from hopfleet.monitor.asking import Asker
from hopfleet.monitor.baseline import FlowHop
from hopfleet.monitor.courses import Course, Times
from hopfleet.monitor.detours import Detours
from hopfleet.monitor.impact import Touched, scaled
from hopfleet.monitor.links import Links
from hopfleet.monitor.locating import CONVERGENCE_S
from hopfleet.monitor.looks import Looks
from hopfleet.monitor.panels import Panel
from hopfleet.monitor.samples import Samples
from hopfleet.monitor.sentinels import Gate
from hopfleet.planner.probing import Unsent

# Repeats that must all get one new answer, which a per-packet balancer would not give: of the
# first flow, and of each that bears it out.
FIRST_REPEATS, REPEATS = 16, 6
SAMPLED, TRACED = 16, 3  # flows toward its class, and as many toward its origin; of the changed
VANTAGES, PREFIXES = 8, 16  # that show how much has moved
MANY = 32  # origins that have moved to one way; further ones get no event
SPREAD_PERIODS = 8  # in which every class that has changed shows that


@dataclasses.dataclass(eq=False)
class _Reroute:
    origin: int
    panel: Panel
    known_since: float  # to this monitor
    event: Event | None = None  # its last
    is_followed: bool = False  # or else the map has its ways, and the rovers watch them
    is_in_review: bool = False
    # Each a vantage and a class: that has moved with the panel, or was seen not to.
    joined: set[tuple[int, int]] = dataclasses.field(default_factory=set)
    unmoved: set[tuple[int, int]] = dataclasses.field(default_factory=set)


class Reroutes:
    """The origins that it follows are in `strayed`."""

    def __init__(
        self,
        gate: Gate,
        asker: Asker,
        samples: Samples,
        links: Links,
        emit: Callable[[Event], None],
        strayed: set[int],
    ) -> None:
        self._gate, self._prober, self._baseline = gate, gate.prober, gate.baseline
        self._asker, self._samples, self._emit, self._strayed = asker, samples, emit, strayed
        self._links, self._failures = links, links.failures
        self.detours = Detours(asker, links.failures)
        self._known: dict[int, _Reroute] = {}  # by origin

    def resume(self, story: Sequence[Event]) -> None:
        baseline, event = self._baseline, story[-1]
        (panel := Panel(baseline)).resume(event)
        if panel.ways:
            origin = baseline.origin.item(next(iter(panel.ways)).prefix)
            self._known[origin] = reroute = _Reroute(origin, panel, self._prober.now, event)
            if event.confirmed > baseline.started:
                self._begin(reroute, is_mapped=story[0].last_normal <= baseline.finished)

    def is_news(self, course: Course, is_watched: bool) -> bool:
        """Whether it has left its pair's branches, other than as an event has said."""
        if not (course.differing and self._moves(course)):
            return False
        flow_hop = course.flow_hop
        known = self._known.get(self._baseline.origin.item(flow_hop.prefix))
        if not (known and known.is_followed and (event := known.event)):
            return True
        ways, (vantage, group) = known.panel.ways, self._pair_of(flow_hop)
        pairs = known.joined.union(map(self._pair_of, ways))
        if (vantage, group) in known.unmoved - pairs:
            return True
        vantages, classes = ({each[n] for each in pairs} for n in (0, 1))
        is_timely = self._prober.now < known.known_since + SPREAD_PERIODS * self._samples.period_s
        is_alike = any(
            it in way.values() for it in course.strange.values() for way in ways.values()
        )
        is_sampled = vantage in vantages or (is_alike and event.vantages > len(vantages))
        if not ((is_sampled and group in classes) or (is_timely and is_alike)):
            return True
        known.joined.add((vantage, group))
        if (is_watched or group not in classes) and flow_hop.at(1) not in ways:
            known.panel.move([course])
        return False

    async def confirm(self, first: Course, times: Times, is_watched: bool) -> None:
        flow_hop, failures = first.flow_hop.at(hop := first.differing[-1]), self._failures
        if not await self._new_answer(flow_hop, first.before[hop], FIRST_REPEATS):
            return
        drawn = self._samples.around(flow_hop.prefix, SAMPLED, self._gate.random)
        asked = [it for it in self._asker.present(drawn) if it[:3] != flow_hop[:3]]
        beyond = [each for each in asked if each.hop > first.top and not first.arrives]
        asked = [each for each in asked if each not in beyond[TRACED:]]
        asks = (self._new_answer(each, drawn[each], REPEATS) for each in asked)
        changed = list(compress(asked, await self._prober.tasks.gather(asks)))
        changed += beyond  # now past the end, perhaps
        courses = await self._asker.traces([*dict.fromkeys(changed)][:TRACED])
        others = [each for each in courses if each.differing and self._moves(each)]
        if not (others or is_watched or await self._ends_elsewhere(first)):
            return
        # The map may lack the branch by which one vantage crossed a failed link.
        is_alone = all(each.flow_hop.vantage == flow_hop.vantage for each in others)
        if is_alone and failures.is_beside(first) and not self.detours.further(first):
            return
        if not is_watched and await self._is_told(first):
            return
        origin = self._baseline.origin.item(flow_hop.prefix)
        moved, unmoved, touched = await self._survey(origin, [first, *others])
        reroute = self._known.get(origin) or _Reroute(origin, Panel(self._baseline), 0.0)
        if reroute.event:  # it may be a change of those that had moved before
            await self._review(reroute, times)
        still = await self._asker.traces([flow_hop])
        if still and not still[0].has_left(first.strange) and self.is_news(first, is_watched):
            self._known[origin] = reroute
            reroute.panel.move(moved)
            self._tell(reroute, first, min(self._moves(first)), times, touched)
            reroute.unmoved = {self._pair_of(each.flow_hop) for each in unmoved}

    def _moves(self, course: Course) -> list[int]:
        """Its new hops that no link explains. A link may have changed its answers elsewhere."""
        hops = {*self._failures.unexplained(course), *self.detours.further(course)}
        return [*filter(course.has_moved_at, sorted(hops))]

    async def _is_told(self, course: Course) -> bool:
        """Whether other origins' events stand for it: a balancer has gained a branch, which many
        share, or very many have moved to one way."""
        if not (hops := self._moves(course)):
            return True
        new, at = {course.hops[hop] for hop in hops}, course.flow_hop.at(hops[0])
        met = [
            {address for way in each.panel.ways.values() for address in way.values()}
            for each in self._known.values()
            if each.is_followed and each.panel.has_moved
        ]
        if sum(course.hops[at.hop] in each for each in met) >= MANY:
            return True
        if not any(new <= each for each in met):
            return False
        asked = ((self._baseline.flows.other(at), course.hops[at.hop]) for _ in range(SAMPLED))
        heard = (each.responder for each in await self._asker.results(asked) if each)
        old = course.listed.keys() - course.ids.values()
        return not old.isdisjoint(map(self._baseline.id, heard))

    async def _survey(
        self, origin: int, seen: list[Course]
    ) -> tuple[list[Course], list[Course], Touched]:
        """These, and those of a fair sample that have moved with them. Then those that have not."""
        baseline, samples, asker = self._baseline, self._samples, self._asker
        new = {each.hops[hop] for each in seen for hop in self._moves(each)}
        unmoved: list[Course] = []

        async def moved_among(flow_hops: list[FlowHop]) -> list[Course]:
            courses = await asker.traces(asker.present(flow_hops))
            unmoved.extend(each for each in courses if not each.strange)
            return [it for it in courses if not (new.isdisjoint(it.strange.values()) or it.is_lost)]

        vantages = samples.vantages(origin, asker.senders, VANTAGES)
        prefix, prefixes = seen[0].flow_hop.prefix, samples.prefixes(origin, PREFIXES)
        moved = seen + await moved_among([baseline.own_flow(each, prefix) for each in vantages])
        senders = sorted(
            {each.flow_hop.vantage for each in moved if each.flow_hop.prefix == prefix}
        )
        moved += await moved_among([*map(baseline.own_flow, cycle(senders), prefixes)])
        counts = (
            scaled(len(baseline.sender), {each.flow_hop.vantage for each in moved}, {*vantages}),
            scaled(samples.size(origin), {each.flow_hop.prefix for each in moved}, {*prefixes}),
        )
        return moved, unmoved, Touched(counts[0] * counts[1], *counts)

    def _tell(
        self, reroute: _Reroute, shown: Course, parts: int, times: Times, touched: Touched
    ) -> None:
        """Its place is the first hop that is new, and the router before that."""
        baseline, last, prefix = self._baseline, reroute.event, shown.flow_hop.prefix
        while parts - 1 in shown.has_left(shown.before):
            parts -= 1
        new = (hop for hop, it in shown.hops.items() if it not in shown.before.values())
        parts = next((hop for hop in new if hop >= parts), parts)
        before, far = [it for hop, it in shown.hops.items() if hop < parts], text(shown.hops[parts])
        subject = f"route {baseline.prefix_text(baseline.routing_class.item(prefix))}"
        state, example = f"by {far}" if reroute.panel.has_moved else "", shown.example()
        reroute.unmoved.clear()
        reroute.known_since = now = self._prober.now
        reroute.event = replace(
            shown.event(
                Kind.REROUTED, last.subject if last else subject, state, times, now, touched
            ),
            near=text(before[-1]) if before else None,
            far=far,
            asn=baseline.asn(prefix),
            prefix=example.prefix if touched.prefixes == 1 else None,
            vantage=example.vantage if touched.vantages == 1 < len(baseline.sender) else None,
            witnesses=reroute.panel.witnesses(),
        )
        self._emit(reroute.event)
        if not reroute.is_followed:
            self._begin(reroute, is_mapped=last is not None)

    def _pair_of(self, flow_hop: FlowHop) -> tuple[int, int]:
        return flow_hop.vantage, self._baseline.routing_class.item(flow_hop.prefix)

    def _begin(self, reroute: _Reroute, is_mapped: bool) -> None:
        reroute.is_followed = True
        self._strayed.add(reroute.origin)
        self._prober.tasks.spawn(self._follow(reroute, is_mapped))

    async def _follow(self, reroute: _Reroute, is_mapped: bool) -> None:
        """Report each further change of its flows, until they are as the map has them."""
        panel, looks = reroute.panel, Looks(self._gate, self._asker, self._strayed.__len__)
        while panel.has_moved or is_mapped:
            await looks.wait()
            courses = [each for each in await looks.at(panel.ways) if each.flow_hop in panel.ways]
            if first := next(filter(panel.left, courses), None):
                times = Times(panel.steady_at[first.flow_hop], first.time)
                with self._asker.inquiry():
                    await self._prober.until(first.time + CONVERGENCE_S)
                    await self._review(reroute, times)
            else:
                for course in courses:
                    if not course.is_lost:
                        panel.keep(course)
        reroute.is_followed = False
        if self._known.get(reroute.origin) is reroute:
            del self._known[reroute.origin]
            self._strayed.discard(reroute.origin)

    async def _review(self, reroute: _Reroute, times: Times) -> None:
        """Trace all its flows, and report it if some have changed."""
        panel, event = reroute.panel, reroute.event
        if reroute.is_in_review or not event:
            return
        reroute.is_in_review = True
        courses = await self._asker.traces(self._asker.present(panel.ways))
        changed = [
            dataclasses.replace(each, before=panel.ways[each.flow_hop])
            for each in filter(panel.left, courses)
        ]
        hops = [(each, min(panel.left(each))) for each in changed]
        asks = (
            self._new_answer(it.flow_hop.at(h), it.before[h], FIRST_REPEATS) for it, h in hops[:2]
        )
        is_steady = any(await self._prober.tasks.gather(asks))
        for each in changed:
            passed = {*map(self._baseline.id, each.before.values())} - {NONE}
            await self._links.account_for(passed, each.time)
        reroute.is_in_review = False
        if not is_steady:
            return
        if panel.is_return(changed):
            unseen = filter(panel.is_back_unseen, courses)
            changed += [dataclasses.replace(each, before={}) for each in unseen]
            panel.take_back(changed)
        else:
            since, is_diverted = panel.steady_at, self._failures.has_diverted
            diverted = [each for each in changed if is_diverted(each, since[each.flow_hop])]
            panel.move(changed := [each for each in changed if each not in diverted])
            for each in diverted:
                panel.keep(each)
        if not changed:
            return
        # What became of the flows of absent agents, nobody knows.
        panel.drop(panel.ways.keys() - {each.flow_hop for each in courses if not each.is_lost})
        counts = [
            scaled(total, *({each.flow_hop[n] for each in some} for some in (changed, courses)))
            for n, total in enumerate([event.vantages, event.prefixes])
        ]
        shown = max(changed, key=lambda each: len(each.before))
        touched = Touched(counts[0] * counts[1], *counts)
        self._tell(reroute, shown, min(shown.has_left(shown.before)), times, touched)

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
