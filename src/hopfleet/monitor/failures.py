"""Links and routers that have lost their flows: their events, their effects and their flaps."""

from collections.abc import Callable, Sequence
from functools import partial
from itertools import groupby
from operator import attrgetter

import numpy as np
from msgspec.structs import replace

from hopfleet.core.addresses import parse, text
from hopfleet.core.arrays import NONE
from hopfleet.core.events import Event, Kind, Link, Witness
from hopfleet.monitor import stand_ins
from hopfleet.monitor.asking import Asker
from hopfleet.monitor.baseline import FlowHop
from hopfleet.monitor.courses import Course, Times
from hopfleet.monitor.effects import Failure
from hopfleet.monitor.impact import Impact
from hopfleet.monitor.inspections import Health
from hopfleet.monitor.locating import CONVERGENCE_S, Loss, alternatives
from hopfleet.monitor.returns import Answers, Vigil
from hopfleet.monitor.reviews import Reviews, site_of, stated
from hopfleet.monitor.wires import Wires
from hopfleet.planner.probing import Prober

# A link flaps if it fails so soon after its return. It must then stay up for a while, and longer
# after a further flap, before it counts as back.
FLAP_S, HOLDS_S = 600.0, (0.0, 45.0, 90.0)
WAYS_IN = 4  # of a router, that are watched for its return


class Failures:
    """`ended` is called with each failure once its link is back."""

    def __init__(
        self,
        prober: Prober,
        asker: Asker,
        wires: Wires,
        impact: Impact,
        emit: Callable[[Event], None],
        ended: Callable[[Failure], None],
        reviews: Reviews,
    ) -> None:
        self._prober, self._asker, self._wires, self._impact = prober, asker, wires, impact
        self._emit, self._ended, self._reviews = emit, ended, reviews
        self._known: dict[str, Failure] = {}  # the last of each subject

    def resume(self, story: Sequence[Event]) -> None:
        """Of earlier monitors, which may have had other maps."""
        wires, baseline, last = self._wires, self._wires.baseline, story[-1]
        downs = [each for each in story if each.state]
        event = downs[-1] if downs else last
        flows = self._witnessed(event, partial(stand_ins.flow_of, baseline, event))
        guesses = [it for it in self._witnessed(event, baseline.flow_near) if it not in flows]
        near, far = (baseline.id(parse(end or "::")) for end in (event.near, event.far))
        # A newer map may have that far address only after other routers.
        into = wires.into(far) if far != NONE else ()
        is_told = {*map(len, flows + guesses)} == {1}  # by its far address alone
        starts = baseline.routers([parse(event.near or "::")])
        own = {it for it in into if wires.upstream[it] in starts or is_told}
        flows += [
            flow for wire in own for flow in self._answers(wire, wires.flow_hops(wire), not is_told)
        ]
        settled_at = event.first_seen + CONVERGENCE_S
        failure = Failure(
            wires, event, {*own, *wires.back(near, far), *self._of(event)}, settled_at
        )
        for each in downs:
            failure.flaps = failure.flaps + 1 if each.flapping else 0
        failure.has_sentinel = any(map(wires.flow_hops, own))
        if not last.state:
            failure.returned_at = last.confirmed
        is_old = story[0].last_normal <= baseline.finished or story[0] not in downs
        failure.is_mapped = is_old and failure.returned_at > baseline.started
        self._watch(failure, flows, guesses)

    def _of(self, event: Event) -> list[int]:
        """The wires of its links."""
        wires, baseline = self._wires, self._wires.baseline
        ends = ((parse(each.near), baseline.id(parse(each.far))) for each in event.links)
        into = ((near, it) for near, far in ends if far != NONE for it in wires.into(far))
        return [it for near, it in into if wires.upstream[it] in baseline.routers([near])]

    def _witnessed(self, event: Event, flow_of: Callable[[Witness], FlowHop]) -> list[Answers]:
        by_flow = groupby(event.witnesses, attrgetter("vantage", "target", "flow"))
        flows = (((flow_of(it), it) for it in some) for _, some in by_flow)
        probes = map(self._wires.baseline.flow_hops_for, flows)
        return [{at: parse(it.address) for at, it in some.items()} for some in probes if some]

    def is_down(self, subject: str) -> bool:
        return subject in self._known and self._known[subject].is_down

    def once_across(self, wire: int) -> list[FlowHop]:
        """The flows of its last failure. A map that was made as it returned has only some."""
        return [it for each in self._known.values() if wire in each.wires for it in each.flow_hops]

    def across(self, path: dict[int, int], since: float) -> Failure | None:
        """One that a path lists, and that has been down at any time `since`."""
        known = (each for each in self._known.values() if each.returned_at > since)
        return next((each for each in known if each.lies_on(path)), None)

    def open_on(self, path: dict[int, int]) -> frozenset[Failure]:
        return frozenset(each for each in self._open() if each.lies_on(path))

    def has_changed_on(self, path: dict[int, int], since: float) -> bool:
        return any(it.has_changed(since) and it.lies_on(path) for it in self._known.values())

    def that_stops(self, course: Course) -> Event | None:
        """The event of a failed link at which it is dropped or sent back."""
        return next((each.event for each in self._open() if each.stops(course)), None)

    def is_beside(self, course: Course) -> bool:
        """Whether it leaves its path at a router at which a failed link begins."""
        starts = [course.hops.get(run[0] - 1) for _, run in course.stretches()]
        routers = self._wires.baseline.identities([*starts, *course.strange.values()])
        return any(near in routers for each in self._open() for near, _ in each.ends)

    def unexplained(self, course: Course) -> list[int]:
        """Its strange hops, but for those round a failed link or across one that has returned."""
        since, known = course.time - 2 * CONVERGENCE_S, self._known.values()
        failed = [it for it in known if it.returned_at > since and it.lies_on(course.listed)]
        crossed = {hop for each in known if each.is_mapped for hop in each.crossings(course)}
        return [
            hop
            for round, run in course.stretches()
            if not any(each.may_have_turned(course, round) for each in failed)
            if crossed.isdisjoint(range(run[0] - 1, run[-1] + 2))
            for hop in run
        ]

    def has_diverted(self, course: Course, since: float) -> bool:
        """Whether a link has failed or returned `since`, where it has left its way `before`."""
        ways = course.before, course.hops
        changed = {*ways[0].values()} ^ {*ways[1].values()}
        hops = [(way, hop) for way in ways for hop, each in way.items() if each in changed]
        around = {way.get(hop + step) for way, hop in hops for step in (-1, 0)}
        return any(it.has_changed(since) and it.touches(around) for it in self._known.values())

    def owns(self, loss: Loss) -> bool:
        return any(each.is_own(loss) for each in self._open())

    def has_router(self, address: int) -> bool:
        """Whether an open event names its router."""
        baseline = self._wires.baseline
        dead = (parse(it.event.far or "::") for it in self._open() if it.event.router)
        return baseline.router.item(address) in baseline.routers(dead)

    def absorb(self, loss: Loss) -> bool:
        """Add it to a failure that explains it, if one does."""
        if failure := next((each for each in self._open() if each.is_own(loss)), None):
            failure.name(loss)
        elif failure := next((each for each in self._open() if each.has_idled(loss)), None):
            if loss.outlasts({wire for each in self._open() for wire in each.wires}):
                failure = None
            else:
                failure.losses.append(loss)
        return bool(failure) or any(each.has_relieved(loss) for each in self._known.values())

    def announce(self, losses: Sequence[Loss], fellows: Sequence[int]) -> None:
        """Of one link. `fellows` are further wires of it, whose paths count too."""
        loss, event = losses[0], self._event(losses, fellows)
        if loss.works and not loss.has_failed:
            event = replace(event, kind=Kind.LINK_UNUSED, state="unused")
        elif loss.may_be_idle:
            event = replace(event, may_be_idle=True, alternatives=alternatives(loss, event.links))
        self._begin(event, losses, self._witnesses(loss))

    def announce_router(self, losses: Sequence[Loss]) -> None:
        """Those into it come first."""
        baseline, first = self._wires.baseline, losses[0]
        (interface,) = baseline.map.interfaces(np.array([first.far]))
        event = replace(self._event(losses, ()), kind=Kind.ROUTER_DOWN, router=interface.router)
        into = [each for each in losses if each.routers[1] == first.routers[1]]
        flows = [flow for each in into[:WAYS_IN] for flow in self._witnesses(each)]
        self._begin(replace(event, subject=f"router {interface.router}"), losses, flows)

    def _event(self, losses: Sequence[Loss], fellows: Sequence[int]) -> Event:
        """A `link_down` that is named after the first, and counts the paths of all."""
        loss = losses[0]
        wires, baseline, course = self._wires, self._wires.baseline, loss.courses[0]
        near = course.before.get(course.flow_hop.hop - 1 - loss.gap)
        if near is None or not wires.joins(baseline.id(near), loss.far):
            near = baseline.address(loss.near)
        first = Link(text(near), text(baseline.address(loss.far)))
        own = [*dict.fromkeys([*(it.wire for it in losses), *self._back(loss), *fellows])]
        ends = [(wires.upstream.item(each), wires.far.item(each)) for each in own]
        touched = self._impact.across(ends, [at for it in losses for at in it.flow_hops])
        times = Times(loss.last_normal, min(each.first_seen for each in losses))
        subject = f"link {first.near} {first.far}"
        return replace(
            course.event(Kind.LINK_DOWN, subject, "down", times, self._prober.now, touched),
            near=first.near,
            far=first.far,
            links=(first, *map(wires.link, own[1:])),
            beside=tuple(text(baseline.address(it)) for it in loss.beside),
            asns=self._impact.asns_across(ends),
            of_vantages=len(baseline.sender),
        )

    def _back(self, loss: Loss) -> list[int]:
        return self._wires.back(loss.near, loss.far)

    def _witnesses(self, loss: Loss) -> list[Answers]:
        wires, baseline = self._wires, self._wires.baseline
        flow_hops = dict.fromkeys([loss.courses[0].flow_hop, *wires.flow_hops(loss.wire)])
        # One origin's outage must not hide its return.
        pairs = *self.once_across(loss.wire), *loss.pairs
        flow_hops |= dict.fromkeys({baseline.origin.item(it.prefix): it for it in pairs}.values())
        # Another failure may change the near router's address, so it is asked only if need be.
        needs_near = wires.is_shared[loss.wire] or bool(loss.sightings)
        return self._answers(loss.wire, [*{it[:3]: it for it in flow_hops}.values()], needs_near)

    def _begin(self, event: Event, losses: Sequence[Loss], flows: list[Answers]) -> None:
        def is_same(it: Failure) -> bool:
            are_links = not (event.router or it.event.router)
            return it.event.subject == event.subject or (are_links and losses[0].wire in it.wires)

        own = {*(each.wire for each in losses), *self._back(losses[0])}
        last = next((it for it in self._known.values() if not it.is_down and is_same(it)), None)
        failure = Failure(self._wires, event, own, max(each.settled_at for each in losses))
        for each in dict.fromkeys(losses):
            failure.name(each)
        self._fail(failure, last, flows)

    def _open(self) -> list[Failure]:
        return [each for each in self._known.values() if each.is_down]

    def _fail(self, failure: Failure, last: Failure | None, flows: list[Answers]) -> None:
        witnesses = (self._wires.baseline.witness(*each) for flow in flows for each in flow.items())
        failure.event = event = replace(failure.event, witnesses=tuple(witnesses))
        if last:
            is_flap = last.returned_at > self._prober.now - FLAP_S
            failure.flaps, failure.is_mapped = (last.flaps + 1) * is_flap, last.is_mapped
            # A map that was made as it changed may list its way round as a branch.
            kept = ["subject", *["near", "far"] * (not event.router), *["beside"] * last.is_mapped]
            names = {name: getattr(last.event, name) for name in kept}
            failure.event = replace(event, flapping=is_flap, **names)
        self._emit(failure.event)
        self._watch(failure, flows)

    def _answers(self, wire: int, flow_hops: list[FlowHop], needs_near: bool) -> list[Answers]:
        wires, baseline = self._wires, self._wires.baseline
        flows = [{flow_hop: baseline.address(wires.far.item(wire))} for flow_hop in flow_hops]
        if not needs_near:
            return flows
        nears = [flow_hop.at(flow_hop.hop - 1 - wires.gap.item(wire)) for flow_hop in flow_hops]
        heard = [baseline.measured(each).get(each.hop) for each in nears]
        usual = baseline.address(wires.near.item(wire))
        return [it | {at: a or usual} for it, at, a in zip(flows, nears, heard, strict=True)]

    def _watch(
        self, failure: Failure, flows: list[Answers], guesses: Sequence[Answers] = ()
    ) -> None:
        self._known[failure.event.subject] = failure
        failure.flow_hops = [next(iter(each)) for each in flows]
        failure.site = site_of(self._wires, failure.event, flows)
        vigil = Vigil(self._prober, self._asker, self._wires.baseline, flows, guesses)
        self._prober.tasks.spawn(self._follow(failure, vigil))

    async def _follow(self, failure: Failure, vigil: Vigil) -> None:
        """Until it is back and a sentinel watches it, or it has failed again."""
        prober, event = self._prober, failure.event
        if failure.is_down:
            prober.tasks.spawn(self._reviews.follow(failure, self._restate))
            hold_s = HOLDS_S[min(failure.flaps, len(HOLDS_S) - 1)]
            back = await vigil.await_return(event.confirmed, hold_s, lambda: failure.is_down)
            if not back:
                return
            self._end(failure, *back)
        if not failure.has_sentinel:
            # A map that lacks a link which was up throughout may have found it idle.
            was_crossed = failure.returned_at > self._wires.baseline.started
            shows_it = partial(self._shows_relapse, failure)
            course, times = await vigil.await_relapse(shows_it, was_crossed)
            with self._asker.inquiry():
                health = await self._reviews.health(failure, is_thorough=True)
            if self._known.get(event.subject) is failure:
                event = stated(course.sequel(event, event.kind, times, prober.now), health)
                again = Failure(self._wires, event, failure.wires, times.first_seen + CONVERGENCE_S)
                again.has_sentinel = False
                if event.state:
                    self._fail(again, failure, vigil.flows)
        elif not failure.is_mapped:
            await prober.until(failure.returned_at + FLAP_S)
            if self._known.get(event.subject) is failure:
                del self._known[event.subject]

    def _restate(self, failure: Failure, health: Health, course: Course, times: Times) -> None:
        event = stated(course.sequel(failure.event, Kind.LINK_UP, times, self._prober.now), health)
        if event.state:
            failure.event = replace(event, witnesses=failure.event.witnesses)
            self._emit(failure.event)
        else:  # its links that stay idle get events of their own
            self._end(failure, course, times)

    def _end(self, failure: Failure, course: Course, times: Times) -> None:
        kind = Kind.ROUTER_UP if failure.event.router else Kind.LINK_UP
        failure.returned_at = self._prober.now
        self._emit(course.sequel(failure.event, kind, times, self._prober.now))
        self._ended(failure)

    def _shows_relapse(self, failure: Failure, course: Course) -> bool:
        """Whether it goes as it did while the map was made without that link."""
        if course.falls_short or self.unexplained(course) or failure.crossings(course):
            return False
        gets_by = course.arrives or course.top >= course.flow_hop.hop
        is_alone = not self.across(course.listed, course.time)
        return failure.touches(course.hops.values()) or (gets_by and is_alone)
