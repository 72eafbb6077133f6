"""One failure of a link, and what that or its end has done to flows and to other wires."""

import math
from collections.abc import Iterable

import networkx as nx
import numpy as np

from hopfleet.core.addresses import Address, parse, text
from hopfleet.core.arrays import NONE
from hopfleet.core.events import Event
from hopfleet.monitor.baseline import FlowHop
from hopfleet.monitor.courses import Course
from hopfleet.monitor.inspections import Site
from hopfleet.monitor.locating import Loss
from hopfleet.monitor.wires import Wires


class Failure:
    """`own` are the link's wires, of both directions. The map may lack them."""

    def __init__(self, wires: Wires, event: Event, own: set[int], settled_at: float) -> None:
        self._wires, self._baseline = wires, wires.baseline
        self.event, self.wires, self.settled_at = event, own, settled_at
        self.returned_at = math.inf
        self.flaps = 0
        self.is_mapped = False  # the link may have been down while the map was made
        self.has_sentinel = True
        self.flow_hops: list[FlowHop] = []  # that crossed it before
        self.site: Site | None = None
        self.losses: list[Loss] = []  # all that it explains
        self.named: list[Loss] = []  # those of its own wires
        self._near, self._far = (parse(end or "::") for end in (event.near, event.far))
        nears, fars = (self._baseline.identities([end]) for end in (self._near, self._far))
        self._span = 2 + max(wires.gap[[*own]].tolist(), default=0)  # branches differ in length
        # By its routers, since a path may lack some of the parallel links between them.
        self.ends = {*map(self._ends_of, own), *zip(nears, fars, strict=False)}
        self._find_starts()

    @property
    def is_down(self) -> bool:
        return self.returned_at == math.inf

    def name(self, loss: Loss) -> None:
        self.named.append(loss)
        self.losses.append(loss)
        self.wires.add(loss.wire)
        self.ends.add(self._ends_of(loss.wire))
        self._find_starts()

    def has_changed(self, since: float) -> bool:
        return since < (self.settled_at if self.is_down else self.returned_at)

    def touches(self, addresses: Iterable[Address | None]) -> bool:
        """Whether any is of one of its routers."""
        routers = self._baseline.identities(addresses := [*addresses])
        ours = self._baseline.identities([self._near, self._far]).union(*self.ends)
        return self._near in addresses or self._far in addresses or bool(routers & ours)

    def lies_on(self, path: dict[int, int]) -> bool:
        return bool(self.hops_on(path))

    def hops_on(self, path: dict[int, int]) -> list[int]:
        """Those of both its routers, if the path has them in a row."""
        if self._starts.isdisjoint(path):  # as for nearly all, of perhaps thousands of failures
            return []
        placed = [*zip(self._baseline.identity[[*path]].tolist(), path.values(), strict=True)]
        return [
            hop
            for near, far in self.ends
            for start in (hop for router, hop in placed if router == near)
            for end in (hop for router, hop in placed if router == far)
            if 0 < abs(end - start) <= self._span
            for hop in (start, end)
        ]

    def may_have_turned(self, course: Course, round: range) -> bool:
        """Whether it can be why the flow goes round these hops of its path. Not if the flow gets
        to the first as it did, by a router that has no way to this link."""
        if not any(hop in round for hop in self.hops_on(course.listed)):
            return False
        parting = course.hops.get(round.start)
        if parting is None or course.before.get(round.start) != parting:
            return True
        wires, identity = self._wires, self._baseline.identity.item
        graph = nx.DiGraph(list(map(self._ends_of, wires.on(course.listed))))
        graph.add_node(start := identity(course.ids[round.start]))
        onward = {start, *nx.descendants(graph, start)}
        return len(onward) == 1 or any(
            near in onward and (far in onward or near == start) for near, far in self.ends
        )

    def stops(self, course: Course) -> bool:
        return (
            self.event.is_outage
            and self.lies_on(course.listed)
            and self.touches([course.last, course.hops.get(course.top - course.loops)])
        )

    def crossings(self, course: Course) -> list[int]:
        """The hops at which it crosses the link, in either direction."""
        new = {*course.strange.values(), *(far for _, far in course.new_links)}
        hops = (
            hop
            for hop, it in course.hops.items()
            if it in new and (it == self._far or self._is_way_back(course.hops.get(hop - 1), it))
        )
        mapped = (each.hop for wire in self.wires for each in course.crossings(wire))
        return [*mapped, *hops]

    def is_own(self, loss: Loss) -> bool:
        if self.event.router:
            routers = self._baseline.routers([self._far])
            return loss.wire in self.wires or not routers.isdisjoint(loss.routers)
        if self.named:
            return any(loss.wire == it.wire or loss.is_of_one_link(it) for it in self.named)
        baseline, far = self._baseline, self._baseline.address(loss.far)
        is_between = baseline.identities([self._near, self._far]) == {*self._ends_of(loss.wire)}
        is_at_once = loss.last_normal <= self.settled_at and not loss.working_siblings
        return (
            loss.wire in self.wires
            or self._is_way_back(baseline.address(loss.near), far)
            or (is_between and (self._far == far or is_at_once))
        )

    def has_idled(self, loss: Loss) -> bool:
        """Whether that wire has lost its flows because they crossed this link too."""
        if loss.last_normal > self.settled_at or loss.has_failed or self._is_sibling(loss):
            return False
        if self._is_on_way_round(loss) and not loss.sightings:
            return False
        passed = {
            each.flow_hop: {id: hop for hop, id in each.ids.items() if id != NONE}
            for each in loss.courses
        }
        paths = zip(loss.flow_hops, loss.paths, strict=True)
        listing = sum(self.lies_on(passed.get(flow_hop, {}) | path) for flow_hop, path in paths)
        is_apart = all(self._fails_apart(loss, each) for each in loss.courses)
        return 2 * listing >= len(loss.paths) and not is_apart

    def has_relieved(self, loss: Loss) -> bool:
        """Whether that wire was on the way round, and its flows have gone back to this link."""
        if not self.is_mapped or loss.last_normal > self.returned_at or loss.is_proven:
            return False
        if text(self._baseline.address(loss.far)) in self.event.beside:
            return False  # it had flows of its own while this link was up
        if loss.working_siblings - {self._baseline.id(self._far)}:
            return False
        return any(_lies_beside(loss, it, hop) for it in loss.courses for hop in self.crossings(it))

    def _is_on_way_round(self, loss: Loss) -> bool:
        """Its far router may answer from that address however it is entered."""
        way_round = self.event.example.after if self.event.example else ()
        hops = {hop: parse(each) for hop, each in enumerate(way_round) if each}
        return any(
            self._wires.may_start(loss.wire, hops.get(hop - 1 - loss.gap))
            for hop, address in hops.items()
            if address == self._baseline.address(loss.far)
        )

    def _is_way_back(self, near: Address | None, far: Address) -> bool:
        """After the same router it is another member of a LAN, of which the map may lack most."""
        ours, theirs = (self._baseline.routers([each]) for each in (self._near, near))
        return self._wires.are_mates(self._far, far) and ours.isdisjoint(theirs)

    def _is_sibling(self, loss: Loss) -> bool:
        return self._ends_of(loss.wire) in self.ends and bool(loss.working_siblings)

    def _fails_apart(self, loss: Loss, course: Course) -> bool:
        """Whether the flow is on its old way between this link and that wire."""
        hops, at = self.hops_on(course.listed), course.listed.get(loss.far)
        if not (hops and at) or (loss.sightings and loss.may_be_crossed):
            return False
        if at > max(hops):
            return bool(course.passes(loss.near))
        between = (id for id, hop in course.listed.items() if at < hop <= min(hops))
        is_met = any(id in course.ids.values() for id in between)
        return at <= min(hops) and (is_met or self._near in course.hops.values())

    def _find_starts(self) -> None:
        is_start = np.isin(self._baseline.identity, [near for near, _ in self.ends])
        self._starts = {*np.flatnonzero(is_start).tolist()}

    def _ends_of(self, wire: int) -> tuple[int, int]:
        wires, identity = self._wires, self._baseline.identity.item
        return identity(wires.near.item(wire)), identity(wires.far.item(wire))


def _lies_beside(loss: Loss, course: Course, hop: int) -> bool:
    """Whether a flow is off the wire's stretch of its path all the way to that hop, or from it."""
    wires, router = loss.wires, loss.wires.baseline.router.item
    graph = nx.DiGraph([(router(loss.near), router(loss.far))])
    graph.add_edges_from(
        (wires.upstream.item(it), router(wires.far[it])) for it in wires.on(course.listed)
    )
    before, after = nx.ancestors(graph, router(loss.near)), nx.descendants(graph, router(loss.far))
    before, after = {router(loss.near), *before - after}, {router(loss.far), *after - before}
    passed = ((h, router(id)) for h, id in course.ids.items() if id != NONE)
    return not any(each in (after if h < hop else before) for h, each in passed)
