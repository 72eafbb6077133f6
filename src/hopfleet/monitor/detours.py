"""Changes that come on top of a way round a failed or unused link, which would explain them too.

A link moves flows only when it changes. So a flow that has moved again since has another cause.
"""

from collections import defaultdict
from dataclasses import dataclass, field
from typing import NamedTuple

from hopfleet.core.addresses import Address
from hopfleet.monitor.asking import Asker
from hopfleet.monitor.baseline import FlowHop, Hops
from hopfleet.monitor.courses import Course
from hopfleet.monitor.effects import Failure
from hopfleet.monitor.failures import Failures

MOST_WAYS = 4  # of one class
REPEATS = 8  # none of which may get the old answer, as they would behind a per-packet balancer


class _Way(NamedTuple):
    flow_hop: FlowHop
    hops: Hops


@dataclass
class _Detour:
    since: float
    ways: dict[int, _Way] = field(default_factory=dict)  # by vantage
    known: set[Address] = field(default_factory=set)  # that the map lacks on its paths


class Detours:
    def __init__(self, asker: Asker, failures: Failures) -> None:
        self._asker, self._failures = asker, failures
        # By the open failures on a path, and then by routing class or by origin.
        self._detours: dict[frozenset[Failure], dict[int, _Detour]] = {}
        self._further: dict[frozenset[Failure], defaultdict[int, set[Address]]] = {}

    def further(self, course: Course) -> list[int]:
        """Its strange hops that are known to be of a later change."""
        if (by_origin := self._further.get(self._failures.open_on(course.listed))) is None:
            return []
        new = by_origin.get(course.wires.baseline.origin.item(course.flow_hop.prefix), ())
        return [hop for hop, address in course.strange.items() if address in new]

    async def compare(self, course: Course) -> None:
        """With how its class has gone since the links on its path last changed."""
        baseline, (vantage, prefix, *_) = course.wires.baseline, course.flow_hop
        failures = self._failures.open_on(course.listed)
        if not failures or self._failures.has_changed_on(course.listed, course.time):
            return
        if failures not in self._detours:
            for ended in [it for it in self._detours if not all(each.is_down for each in it)]:
                del self._detours[ended], self._further[ended]
            self._detours[failures], self._further[failures] = {}, defaultdict(set)
        detours, group = self._detours[failures], baseline.routing_class.item(prefix)
        if group not in detours or self._failures.has_changed_on(
            course.listed, detours[group].since
        ):
            detours[group] = _Detour(course.time)
        detour, further = detours[group], self._further[failures][baseline.origin.item(prefix)]
        # What the links cannot explain of one flow, they do not explain of its fellows.
        hops = filter(course.has_moved_at, self._failures.unexplained(course))
        further.update(course.hops[hop] for hop in hops)
        if (new := {*course.strange.values()} - detour.known) and detour.ways:
            way = detour.ways.get(vantage) or next(iter(detour.ways.values()))
            if moved := await self._moved(way, course, detour.since):
                further |= (new | moved) - detour.known
                return
        detour.known |= new
        if len(detour.ways) < MOST_WAYS:
            detour.ways.setdefault(vantage, _Way(course.flow_hop, course.named))

    async def _moved(self, way: _Way, course: Course, since: float) -> set[Address]:
        """The strange addresses that the flow has gained, if it has surely left that way."""
        now = await self._asker.trace(way.flow_hop)
        if now.is_lost or not (left := now.has_left(way.hops)):
            return set()
        old = way.hops[hop := min(left)]
        if old in await self._asker.repeat(way.flow_hop.at(hop), now.hops[hop], REPEATS):
            return set()
        if any(self._failures.has_changed_on(it.listed, since) for it in (now, course)):
            return set()
        return {*now.strange.values()} - {*way.hops.values()}
