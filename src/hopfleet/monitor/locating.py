"""Locating: which of the wires that have lost their flows is the one that failed.

The others lead only to it or from it, or their few flows were dealt out anew.
"""

from collections import Counter
from collections.abc import Collection, Sequence, Set
from dataclasses import dataclass
from itertools import chain

import networkx as nx

from hopfleet.core.arrays import NONE
from hopfleet.core.events import Link
from hopfleet.core.tasks import Task
from hopfleet.monitor.baseline import FlowHop
from hopfleet.monitor.courses import Course
from hopfleet.monitor.inspections import Finding, Health, Site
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
    finding: Finding | None = None  # of probes to its own addresses
    trial: Task[None] | None = None  # that sends the first of those
    examination: Task[None] | None = None  # and all that may tell
    rivals: Sequence["Loss"] = ()  # that it was chosen from
    is_proven: bool = False  # to have failed, after it had passed for idle
    ends_a_bypass: bool = False  # a wire that works, and fell idle with it, `is_bypassed`
    verdict: Task[bool | None] | None = None  # whether it is borne out; a failure is announced then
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
    def is_gone_round(self) -> bool:
        """A flow is back on its path while that still serves several origins."""
        wires, shared = self.wires, self.wires.in_transit
        return any(
            it.meets(id) or not {*wires.after(id)}.isdisjoint(it.ids.values())
            for it in self.courses
            for id, hop in it.listed.items()
            if shared[id] and hop >= it.listed.get(self.far, it.flow_hop.hop)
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
    def site(self) -> Site:
        return Site.of(self.wires, self.wire, self.courses)

    @property
    def health(self) -> Health:
        return self.finding.health if self.finding else Health.UNTOLD

    @property
    def routers(self) -> list[int]:
        """The near one, and the far one."""
        return [*map(self.wires.baseline.router.item, (self.near, self.far))]

    @property
    def has_failed(self) -> bool:
        """Whatever else has."""
        return self.is_the_end or self.is_proven

    @property
    def is_passable(self) -> bool:
        return bool(self.finding and self.finding.is_passable)

    @property
    def works(self) -> bool:
        return self.health is Health.WORKS

    @property
    def may_be_idle(self) -> bool:
        """Whether a better route would give the same packets. That drops none, and leaves the
        near router its direct route to the link's own addresses."""
        return self.health is Health.UNTOLD and not self.is_cut

    def outlasts(self, failed: Set[int]) -> bool:
        """Whether most of its paths have a branch across it that needs none of those wires. That
        is as good as before, so their failure has not taken its flows."""
        wires, router = self.wires, self.wires.baseline.router.item
        (near, far), lasting = self.routers, 0
        for path, way in zip(self.paths, self.ways, strict=True):
            graph = nx.DiGraph([(wires.upstream[it], router(wires.far[it])) for it in way - failed])
            first, last = (router(end(path, key=path.__getitem__)) for end in (min, max))
            graph.add_nodes_from([first, near, far, last])
            lasting += nx.has_path(graph, first, near) and nx.has_path(graph, far, last)
        return 2 * lasting > len(self.paths)

    def only_lacks_near(self, others: Sequence["Loss"]) -> bool:
        """Its far end still answers, and its near address has gone with another wire, which
        may have failed."""
        router = self.wires.baseline.router
        return bool(self.sightings) and any(
            router[it.far] == router[self.near] and not it.works for it in others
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
        are_veiled = wires.is_veiled(self.wire) and wires.is_veiled(other.wire)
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


def alternatives(loss: Loss, named: Collection[Link]) -> tuple[Link, ...]:
    """The links that carried the same paths and are not shown to work. If its flows take what
    may be a parallel link or another router, those out of its far router too."""
    wires, table = loss.wires, loss.wires.baseline.index.addresses
    counts = Counter(chain(*loss.ways))
    found = [
        wires.link(it.wire)
        for it in loss.rivals
        if counts[it.wire] >= AS_MANY * len(loss.ways) and not (it.works or it.may_be_crossed)
    ]
    if any(table.router[each] != table.router[loss.far] for each in loss.working_siblings):
        far, onward = wires.link(loss.wire).far, wires.at(loss.far)[1]
        found += [Link(far, wires.link(each).far) for each in onward if counts[each]]
    fars = {each.far for each in named}
    return tuple(each for each in dict.fromkeys(found) if each.far not in fars)[:MOST_BESIDE]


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
        return loss.works, is_own_exit, loss.is_passable, failures, before

    return min(losses, key=doubts)
