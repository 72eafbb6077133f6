"""Locating: which of the wires that have lost their flows is the one that failed.

The others lead only to it or from it, or their few flows were dealt out anew.
"""

from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass
from itertools import chain

from hopfleet.core.tasks import Task
from hopfleet.maps.arrays import NONE
from hopfleet.monitor.baseline import FlowHop
from hopfleet.monitor.courses import Approach, Course
from hopfleet.monitor.wires import Wires

# The same change can reach flows this much apart: as routers update, and while routing converges.
SPREAD_S, CONVERGENCE_S = 2.0, 35.0
MOST_BESIDE = 32  # branches that a failure's event names
AS_MANY = 0.75  # of the most paths that list any one wire; the map lacks some branches


@dataclass(eq=False)
class Loss:
    """A wire that no flow was found to cross any more."""

    wires: Wires
    wire: int
    last_normal: float
    first_seen: float
    flow_hops: list[FlowHop]  # that crossed it until then
    courses: list[Course]  # of a few of those
    pairs: list[FlowHop]  # those, and others that the map takes to have crossed it
    origins: set[int]  # toward which it was still in use
    approaches: Sequence[Approach] = ()  # to its far address
    trial: Task[None] | None = None  # that traces those
    ends_a_bypass: bool = False  # a wire that works, and fell idle with it, `is_bypassed`
    verdict: Task[bool] | None = None  # whether it is borne out; a failure is announced then
    explained: Task[bool] | None = None  # by any failure

    def __post_init__(self) -> None:
        wires, wire = self.wires, self.wire
        self.near, self.far, self.gap = (int(c[wire]) for c in (wires.near, wires.far, wires.gap))
        self.paths = list(map(self._path_of, self.flow_hops))
        self.ways = [wires.on(path) | {wire} for path in self.paths]

    def _path_of(self, flow_hop: FlowHop) -> dict[int, int]:
        """If the routes changed during the round, the map may list only the other way."""
        baseline = self.wires.baseline
        heard = {baseline.id(it): hop for hop, it in baseline.measured(flow_hop).items()}
        path = {self.far: flow_hop.hop} | heard | baseline.listed(flow_hop)
        if baseline.identity[self.near] not in baseline.identity[[*path]]:
            path[self.near] = flow_hop.hop - 1 - self.gap
        return path

    @property
    def sightings(self) -> list[FlowHop]:
        """Where its far end still answers."""
        return [
            it.flow_hop.at(h) for it in self.courses for h, id in it.ids.items() if id == self.far
        ]

    @property
    def beside(self) -> list[int]:
        """The addresses at which its paths have branches, the nearest first."""
        distances = {
            id: abs(hop - path[self.far])
            for path in self.paths
            for id, hop in path.items()
            if id not in (self.far, NONE) and [*path.values()].count(hop) > 1
        }
        return sorted(distances, key=distances.__getitem__)[:MOST_BESIDE]

    @property
    def is_cut(self) -> bool:
        return any(each.falls_short for each in self.courses)

    @property
    def is_the_end(self) -> bool:
        """Flows are dropped or sent back at its near router, and nowhere else."""
        short = [each for each in self.courses if each.falls_short]
        return bool(short) and all(
            max(each.meets(self.near), default=NONE) >= each.top - each.loops for each in short
        )

    @property
    def is_bypassed(self) -> bool:
        """A flow still passes its near router, and is back on its path two hops later."""
        rejoins = [self.far, *self.wires.after(self.far)]
        return any(
            0 < back - start <= 2 + self.gap
            for each in self.courses
            for start in each.meets(self.near)
            for end in rejoins
            if end in each.listed or end == self.far
            for back in each.meets(end)
        )

    @property
    def has_lost_a_twin(self) -> bool:
        """It led to a last hop, and a flow now ends at another, right after its near router."""
        beyond, beside = (self.wires.after(end) for end in (self.far, self.near))
        return any(
            it.ids.get(it.top) in it.listed.keys() & beside and it.passes(self.near)
            for it in self.courses
            if self.far in it.listed and it.listed.keys().isdisjoint(beyond)
        )

    @property
    def may_be_crossed(self) -> bool:
        """Its far router still answers, after what may be its near one. Another address of the far
        one shows another link, unless both are of egresses."""
        wires, identity = self.wires, self.wires.baseline.identity
        fars = {self.far}
        if wires.ends_in_egress(self.wire):
            met = {id for each in self.courses for id in each.ids.values()}
            beside = met.intersection(wires.after(self.near))
            fars |= {far for far in beside if wires.ends_in_egress(wires.into(far)[0])}

        def may_cross(course: Course, hop: int) -> bool:
            if (before := course.ids.get(hop - 1 - self.gap, NONE)) == NONE:
                return not course.meets(self.near)
            return bool(identity[before] == identity[self.near])

        return any(
            may_cross(it, h) for it in self.courses for h, id in it.ids.items() if id in fars
        )

    @property
    def working_siblings(self) -> set[int]:
        """The far ends of the other links between its two routers that its flows now take."""
        met = {each.ids[hop] for each in self.courses for hop in each.meets(self.far)}
        return met.intersection(self.wires.after(self.near)) - {self.far}

    @property
    def is_passable(self) -> bool:
        """Probes to its far address still come straight from its near router."""
        return any(self._is_near(it, it.end - 1 - self.gap) for it in self.approaches)

    @property
    def answers_across(self) -> bool:
        """They are answered too, and no known parallel link has carried them."""
        answered = (it for it in self.approaches if it.is_answered and not self.working_siblings)
        return any(self._is_near(it, it.end - 1 - self.gap) for it in answered)

    @property
    def may_be_idle(self) -> bool:
        """Whether a better route would give the same packets. That drops none, empties no bundle
        in part, and leaves the near router its direct route to the link's own addresses."""
        router = self.wires.baseline.index.addresses.router  # a bundle may be a diamond otherwise
        if self.is_cut or any(router[each] == router[self.far] for each in self.working_siblings):
            return False
        is_on_link = not (self.sightings or self.wires.ends_in_egress(self.wire))
        return not is_on_link or not any(
            self._is_near(it, hop - 1 - self.gap) for it in self.approaches for hop in it.hops
        )

    def _is_near(self, approach: Approach, hop: int) -> bool:
        baseline = self.wires.baseline
        return baseline.router[self.near] in baseline.routers([approach.hops.get(hop)])

    def only_lacks_near(self, others: Sequence["Loss"]) -> bool:
        """Its far end still answers, and its near address has gone with another wire, which
        may have failed."""
        router = self.wires.baseline.router
        return bool(self.sightings) and any(
            router[it.far] == router[self.near] and not it.answers_across for it in others
        )

    @property
    def settled_at(self) -> float:
        """A wire that was in use after this has been lost to something else."""
        return self.first_seen + (CONVERGENCE_S if self.is_cut else SPREAD_S)

    def may_have_idled(self, other: "Loss") -> bool:
        """A wire toward one origin takes no flows toward others with it."""
        origins = {self.wires.baseline.origin.item(it.flow_hop.prefix) for it in other.courses}
        is_wide_enough = len(self.origins) > 1 or origins <= self.origins
        return is_wide_enough and other.last_normal <= self.settled_at

    def is_of_one_link(self, other: "Loss") -> bool:
        """With the other in either direction, or between the same two routers."""
        wires, baseline = self.wires, self.wires.baseline
        if wires.are_mates(*map(baseline.address, (self.far, other.far))):
            return True
        if self.last_normal > other.settled_at:
            return False
        ours, theirs = (
            {baseline.identity[it.near], baseline.identity[it.far]} for it in (self, other)
        )
        # A router that is silent or answers from its egress does not show the link into it.
        are_veiled = all(it.gap or wires.ends_in_egress(it.wire) for it in (self, other))
        has_same_start = baseline.identity[self.near] == baseline.identity[other.near]
        is_between = ours == theirs and not (has_same_start and self.working_siblings)
        return is_between or self.far == other.far or (are_veiled and has_same_start)


def is_merely_mute(course: Course, wire: int) -> bool:
    """Whether nothing but the silence of the wire's far end speaks for a change there."""
    hop, wires = course.flow_hop.hop, course.wires
    for start in course.passes(wires.near.item(wire)):  # another change may have shifted it
        at = start + 1 + wires.gap.item(wire)
        is_same = course.ids.get(at + 1) in wires.after(wires.far.item(wire))
        if at != course.listed.get(wires.far.item(wire)) and at not in course.hops and is_same:
            return True
    is_alike = not course.differing and {hop - 1, hop + 1}.isdisjoint(course.strange)
    return is_alike and hop not in course.hops and not course.falls_short


def on_most(ways: Sequence[set[int]]) -> list[int]:
    """The wires that at least half of these paths have."""
    return [wire for wire, count in Counter(chain(*ways)).items() if 2 * count >= len(ways)]


def contenders(losses: Sequence[Loss]) -> list[Loss]:
    """Every path that lost any of the wires had a branch across the failed one."""
    losses = [
        each for each in losses if not (each.may_be_crossed or each.only_lacks_near(losses))
    ] or losses
    counts = Counter(wire for each in losses for way in each.ways for wire in way)
    most = max(counts[each.wire] for each in losses)
    return [each for each in losses if each.is_the_end] or [
        each for each in losses if counts[each.wire] >= AS_MANY * most
    ]


def likeliest(losses: Sequence[Loss]) -> Loss:
    """Of wires that carried the same paths, in a row or side by side."""
    wires, identity = losses[0].wires, losses[0].wires.baseline.identity

    def doubts(loss: Loss) -> tuple[float, ...]:
        beside = [
            each
            for each in losses
            if identity[each.near] == identity[loss.near]
            or identity[each.far] == identity[loss.far]
        ]
        # An egress address goes with the link that leaves by it, and all go with the one before.
        is_egress = wires.ends_in_egress(loss.wire)
        is_own_exit = is_egress and len({each.far for each in beside}) == 1
        failures = 1 if is_egress or loss.gap else len({each.far for each in beside})
        before = sum(
            any(0 < path.get(each.far, NONE) < path.get(loss.far, NONE) for path in loss.paths)
            for each in losses
        )
        return is_own_exit, loss.is_passable, failures, before

    return min(losses, key=doubts)
