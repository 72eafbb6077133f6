"""A roving sentinel for every routing class, and changes that no failed link explains."""

from contextlib import suppress

import numpy as np

from hopfleet.core.addresses import Address
from hopfleet.core.arrays import NONE, Array
from hopfleet.core.tasks import Turnstile
from hopfleet.monitor.asking import PATIENT_S, Asker
from hopfleet.monitor.baseline import FlowHop
from hopfleet.monitor.courses import Course, Times
from hopfleet.monitor.links import Links
from hopfleet.monitor.locating import CONVERGENCE_S
from hopfleet.monitor.outages import Outages
from hopfleet.monitor.reroutes import Reroutes
from hopfleet.monitor.samples import Samples
from hopfleet.monitor.sentinels import Gate, Sentinels
from hopfleet.planner.probing import Unsent

MOST_INQUIRIES = 24  # that send probes at once


class Routes:
    def __init__(
        self,
        gate: Gate,
        asker: Asker,
        samples: Samples,
        links: Links,
        outages: Outages,
        reroutes: Reroutes,
    ) -> None:
        self._gate, self._prober, self._asker, self._samples = gate, gate.prober, asker, samples
        self._links, self._outages, self._reroutes = links, outages, reroutes
        self._turnstile = Turnstile(gate.prober.tasks, MOST_INQUIRIES)
        self._examined: set[int] = set()  # classes
        self._held: set[int] = set()  # origins
        self.sentinels = Sentinels(gate, "rover", len(samples.classes), self._alarm)
        self.sentinels.period_s[:] = samples.period_s
        self.sentinels.begin(self._move(np.arange(len(samples.classes))))

    def tick(self) -> None:
        if len(normal := self.sentinels.tick()):
            self._move(normal)

    def suspect(
        self, flow_hop: FlowHop, expected: Address | None = None, is_watched: bool = False
    ) -> None:
        """Look into a flow that no longer gets the expected answer, or ends as it did."""
        group = self._gate.baseline.routing_class.item(flow_hop.prefix)

        async def inquire() -> None:
            with suppress(Unsent), self._asker.inquiry():
                await self._inquire(flow_hop, expected, is_watched)
            self._examined.remove(group)

        if group not in self._examined and not self._outages.covers(flow_hop):
            self._examined.add(group)
            self._prober.tasks.spawn(inquire())

    def _move(self, rows: Array) -> Array:
        """To other replies of their classes. Return those that have found one."""
        flow_hops, addresses = self._samples.draw(rows, self._gate.random)
        moved: Array = rows[is_found := addresses != NONE]
        self.sentinels.flow_hop[moved], self.sentinels.expected[moved] = (
            flow_hops[is_found],
            addresses[is_found],
        )
        return moved

    def _alarm(self, row: int) -> None:
        sentinels = self.sentinels
        self.suspect(
            sentinels.flow_hop_of(row), self._gate.baseline.address(sentinels.expected.item(row))
        )
        self._move(np.array([row]))
        sentinels.resume(row)

    async def _inquire(self, flow_hop: FlowHop, expected: Address | None, is_watched: bool) -> None:
        seen_at, origin = self._prober.now, self._gate.baseline.origin.item(flow_hop.prefix)
        first = await self._changed(flow_hop, expected, is_watched)
        if not first or origin in self._held:
            return
        self._held.add(origin)
        try:
            losses = await self._links.account_for(first.listed, seen_at)
            await self._prober.until(first.time + CONVERGENCE_S)
            lost = [it for it in await self._asker.again([first] * first.is_lost) if it.is_lost]
            course = lost[0] if lost else await self._changed(flow_hop, expected, is_watched)
            times = Times(max([each.last_normal for each in losses], default=0.0), first.time)
            if course and not course.is_lost:
                await self._links.account_for(course.listed, course.time)  # as they are by now
                await self._reroutes.confirm(course, times, is_watched)
            elif course and first.is_lost:
                await self._outages.confirm(course, times)
        finally:
            self._held.remove(origin)

    async def _changed(
        self, flow_hop: FlowHop, expected: Address | None, is_watched: bool
    ) -> Course | None:
        """Its course, if that has changed in a way that is not known yet."""
        await self._turnstile.enter(0)
        try:
            if len(self._examined) > MOST_INQUIRIES and not is_watched:
                path = self._gate.baseline.listed(flow_hop)
                if self._links.failures.across(path, self._prober.now):  # likely explained
                    return None
            if expected and expected in await self._asker.repeat(flow_hop, expected, 2):
                return None
            if not (expected or is_watched):  # its sentinel may have drawn the last refusal
                await self._prober.sleep(PATIENT_S / 2)
            if not (course := await self._asker.trace(flow_hop)).is_lost:
                await self._reroutes.detours.compare(course)
        finally:
            self._turnstile.leave()
        return course if course.is_lost or self._reroutes.is_news(course, is_watched) else None
