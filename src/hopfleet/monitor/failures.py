"""Links that are down: their events, what they explain, and the damping of flaps."""

from collections.abc import Callable, Collection
from dataclasses import dataclass, field
from itertools import chain, groupby
from operator import attrgetter

from msgspec.structs import replace

from hopfleet.core.addresses import Address, parse, share_a_link, text
from hopfleet.core.events import Event, Kind
from hopfleet.maps.arrays import NONE
from hopfleet.monitor.asking import Asker
from hopfleet.monitor.baseline import FlowHop
from hopfleet.monitor.courses import Course, Times
from hopfleet.monitor.impact import Impact
from hopfleet.monitor.locating import CONVERGENCE_S, Loss
from hopfleet.monitor.returns import Answers, Vigil
from hopfleet.monitor.wires import Wires
from hopfleet.planner.probing import Prober

# A link flaps if it fails so soon after its return. It must then stay up for a while, and longer
# after a further flap, before it counts as back.
FLAP_S, HOLDS_S = 600.0, (0.0, 45.0, 90.0)


@dataclass(eq=False)
class Failure:
    event: Event
    wires: set[int]  # of both directions
    settled_at: float
    flaps: int = 0
    named: list[Loss] = field(default_factory=list)  # the losses of those
    losses: list[Loss] = field(default_factory=list)  # and all that it explains

    @property
    def is_cut(self) -> bool:
        return any(each.is_cut for each in self.named)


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
    ) -> None:
        self._prober, self._asker, self._wires, self._impact = prober, asker, wires, impact
        self._emit, self._ended = emit, ended
        self._open: dict[str, Failure] = {}
        self._new: set[Address] = set()  # the far ends of links that are known since the map
        self._returned: list[tuple[float, Failure]] = []

    def resume(self, event: Event) -> None:
        """Of an earlier monitor, which may have had another map."""
        wires, baseline = self._wires, self._wires.baseline
        self._new.add(parse(event.far or "::"))
        if event.kind is Kind.LINK_UP:
            return
        by_flow = groupby(event.witnesses, attrgetter("vantage", "target", "flow"))
        probes = [[*some] for _, some in by_flow]
        flows = [flow for some in probes if len(flow := baseline.flow_hops_for(some)) == len(some)]
        near, far = (baseline.id(parse(end or "::")) for end in (event.near, event.far))
        # A newer map may have that far address only after other routers.
        into = wires.into(far) if NONE not in (near, far) else ()
        own = {wire for wire in into if wires.upstream[wire] == baseline.router[near]}
        flows += [flow for wire in own for flow in self._answers(wire, wires.flow_hops(wire))]
        settled_at = event.first_seen + CONVERGENCE_S
        self._watch(
            Failure(event, {*own, *wires.back(near, far)}, settled_at, event.flapping), flows
        )

    def across(self, path: Collection[int], since: float) -> Failure | None:
        """One that a path lists, and that has been down at any time `since`."""
        known = [*self._open.values(), *(failure for at, failure in self._returned if at > since)]
        routers = self._routers(path)
        return next((each for each in known if self._lies_among(each, routers)), None)

    def is_beside(self, course: Course) -> bool:
        """Whether it passes a router at which a failed link begins."""
        wires, failed = self._wires, [wire for each in self._open.values() for wire in each.wires]
        return not wires.baseline.identities(course.hops.values()).isdisjoint(
            self._routers(wires.near[failed].tolist())
        )

    def takes_new_link(self, course: Course) -> bool:
        """One that an event has named, in either direction."""
        fars = [far for _, far in course.new_links()]
        return any(far == known or share_a_link(far, known) for far in fars for known in self._new)

    def absorb(self, loss: Loss) -> bool:
        """Add it to a failure that explains it, if one does."""
        for failure in self._open.values():
            if self._is_own(failure, loss):
                failure.named.append(loss)
                failure.wires.add(loss.wire)
                failure.losses.append(loss)
                return True
        passed = {each.flow_hop: {*each.ids.values()} - {NONE} for each in loss.courses}
        paths = [
            self._routers({*path, *passed.get(flow_hop, ())})
            for flow_hop, path in zip(loss.flow_hops, loss.paths, strict=True)
        ]
        for failure in self._open.values():
            listing = sum(self._lies_among(failure, routers) for routers in paths)
            is_timely = loss.last_normal <= failure.settled_at
            if is_timely and 2 * listing >= len(paths) and not loss.is_the_end:
                failure.losses.append(loss)
                return True
        return all(map(self.takes_new_link, loss.courses))

    def announce(self, loss: Loss) -> None:
        wires, baseline, course = self._wires, self._wires.baseline, loss.courses[0]
        if relief := loss.relief:
            self._new.add(relief[1])
            return self._emit(self._event(Kind.LINK_UP, loss, *relief, [loss.wire]))
        near = course.before.get(course.flow_hop.hop - 1 - loss.gap)
        if near is None or not wires.joins(baseline.id(near), loss.far):
            near = baseline.address(loss.near)
        flow_hops = dict.fromkeys([course.flow_hop, *wires.flow_hops(loss.wire)])
        flows = self._answers(loss.wire, [*{each[:3]: each for each in flow_hops}.values()])
        own = {loss.wire, *wires.back(loss.near, loss.far)}
        event = self._event(Kind.LINK_DOWN, loss, near, baseline.address(loss.far), own)
        event = replace(event, witnesses=tuple(chain(*map(baseline.witnesses, flows))))
        self._returned = [each for each in self._returned if each[0] > self._prober.now - FLAP_S]
        last = next(
            (it for _, it in reversed(self._returned) if not own.isdisjoint(it.wires)), None
        )
        if last:
            ends = {"near": last.event.near, "far": last.event.far}
            event = replace(event, subject=last.event.subject, flapping=True, **ends)
        self._emit(event)
        flaps = last.flaps + 1 if last else 0
        self._watch(Failure(event, own, loss.settled_at, flaps, [loss], [loss]), flows)

    def _event(
        self, kind: Kind, loss: Loss, near: Address, far: Address, wires: Collection[int]
    ) -> Event:
        ends = [(self._wires.upstream.item(each), self._wires.far.item(each)) for each in wires]
        touched = self._impact.across(ends, loss.flow_hops)
        subject, state = f"link {text(near)} {text(far)}", kind.removeprefix("link_")
        times = Times(loss.last_normal, loss.first_seen)
        event = loss.courses[0].event(kind, subject, state, times, self._prober.now, touched)
        return replace(event, near=text(near), far=text(far))

    def lies_on(self, failure: Failure, path: Collection[int]) -> bool:
        return self._lies_among(failure, self._routers(path))

    def _routers(self, path: Collection[int]) -> set[int]:
        return {*self._wires.baseline.identity[[*path]].tolist()}

    def _lies_among(self, failure: Failure, routers: set[int]) -> bool:
        """By its routers, since a path may lack some of the parallel links between them."""
        wires, identity = self._wires, self._wires.baseline.identity.item
        ends = ((wires.near.item(each), wires.far.item(each)) for each in failure.wires)
        return any(identity(near) in routers and identity(far) in routers for near, far in ends)

    def _is_own(self, failure: Failure, loss: Loss) -> bool:
        if failure.named:
            return any(loss.wire == it.wire or loss.is_of_one_link(it) for it in failure.named)
        baseline = self._wires.baseline
        near, far = (parse(end or "::") for end in (failure.event.near, failure.event.far))
        ours = [baseline.address(loss.near), baseline.address(loss.far)]
        is_mate = far != ours[1] and share_a_link(far, ours[1])
        is_between = baseline.identities([near, far]) == baseline.identities(ours)
        return is_mate or (
            is_between and (far == ours[1] or loss.last_normal <= failure.settled_at)
        )

    def _answers(self, wire: int, flow_hops: list[FlowHop]) -> list[Answers]:
        wires, baseline = self._wires, self._wires.baseline
        flows = [{flow_hop: baseline.address(wires.far.item(wire))} for flow_hop in flow_hops]
        if not wires.needs_near[wire]:
            return flows
        nears = [flow_hop.at(flow_hop.hop - 1 - wires.gap.item(wire)) for flow_hop in flow_hops]
        heard = [baseline.measured(each).get(each.hop) for each in nears]
        usual = baseline.address(wires.near.item(wire))
        return [it | {at: a or usual} for it, at, a in zip(flows, nears, heard, strict=True)]

    def _watch(self, failure: Failure, flows: list[Answers]) -> None:
        prober, event = self._prober, failure.event

        async def await_return() -> None:
            hold_s = HOLDS_S[min(failure.flaps, len(HOLDS_S) - 1)]
            sequel = await Vigil(prober, self._asker, flows, hold_s).keep(event)
            self._emit(sequel if failure.wires else replace(sequel, state="up"))  # the map lacks it
            self._open.pop(event.subject, None)
            self._returned.append((prober.now, failure))
            self._ended(failure)

        self._open[event.subject] = failure
        prober.tasks.spawn(await_return())
