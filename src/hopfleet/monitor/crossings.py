"""Confirming: whether any flow still crosses a wire."""

from collections.abc import Iterable, Sequence
from itertools import cycle, islice, repeat

from hopfleet.monitor.asking import Asker
from hopfleet.monitor.baseline import FlowHop
from hopfleet.monitor.courses import Course
from hopfleet.monitor.wires import Wires
from hopfleet.planner.probing import Prober, Unsent

# New flows. So many for each branch all miss one of them less than once in a thousand.
PER_BRANCH, FLOWS_AT_ONCE, MOST_FLOWS = 8, 32, 256


class Crossings:
    def __init__(self, prober: Prober, asker: Asker, wires: Wires) -> None:
        self._tasks, self._asker, self._wires = prober.tasks, asker, wires

    async def among(self, wire: int, flow_hops: Iterable[FlowHop], tries: int = 1) -> list[FlowHop]:
        """Those that cross it now."""
        flow_hops = list(flow_hops)
        verdicts = await self._tasks.gather(self._crosses(wire, each, tries) for each in flow_hops)
        return [flow_hop for flow_hop, crosses in zip(flow_hops, verdicts, strict=True) if crosses]

    async def of_new_flows(
        self, wire: int, flow_hops: Sequence[FlowHop], flows: int
    ) -> list[FlowHop]:
        """A balancer that gains or loses a branch deals all its flows out anew."""
        other = self._wires.baseline.flows.other
        return await self.among(wire, map(other, islice(cycle(flow_hops), flows)))

    async def search(
        self, wire: int, flow_hops: Sequence[FlowHop], paths: Sequence[dict[int, int]]
    ) -> list[FlowHop]:
        """Send new flows until one crosses it, or so many have not that one would have.

        Those count that leave its near router by another wire. If none does, all count, by the
        width of the `paths` at its hop.
        """
        wires, baseline, far = self._wires, self._wires.baseline, self._wires.far.item(wire)
        beside = {
            it for it in wires.after(wires.near.item(wire)) if any(it in path for path in paths)
        }
        width = max([*path.values()].count(path.get(far, 0)) for path in paths)
        pairs, sent, passed = cycle(flow_hops), 0, 0
        while sent < MOST_FLOWS:
            flows = list(map(baseline.flows.other, islice(pairs, FLOWS_AT_ONCE)))
            if found := await self.among(wire, flows):
                return found
            sent += FLOWS_AT_ONCE
            passed += sum(baseline.id(self._asker.answers.get(each)) in beside for each in flows)
            if passed >= PER_BRANCH * len(beside | {far}) or (
                not passed and sent >= PER_BRANCH * width
            ):
                break
        return []

    async def is_shown_unused(self, wire: int, courses: Sequence[Course]) -> bool:
        """By these flows, which have left it. If all merely fall silent, its far end's silence
        must be proved."""
        if not all(each.is_silent and each.top < each.flow_hop.hop for each in courses):
            return True
        far = self._wires.baseline.address(self._wires.far.item(wire))
        course = max(courses, key=lambda each: each.top - each.flow_hop.hop).at_far_end(wire)
        heard = await self._asker.listen(course, repeat(course.flow_hop))
        return heard is not None and far not in heard

    async def sighted(self, wire: int, if_fresh: bool = False) -> list[FlowHop]:
        """Any probe may have met its far end. That is fresh until another answers in its place."""
        far = self._wires.baseline.address(self._wires.far.item(wire))
        flow_hop = self._asker.sightings.get(far)
        if not flow_hop or (if_fresh and self._asker.answers.get(flow_hop) != far):
            return []
        return await self.among(wire, [flow_hop])

    async def _crosses(self, wire: int, flow_hop: FlowHop, tries: int) -> bool:
        wires, baseline, ask = self._wires, self._wires.baseline, self._asker.ask
        near, far = (baseline.address(end.item(wire)) for end in (wires.near, wires.far))
        before = flow_hop.at(flow_hop.hop - 1 - wires.gap.item(wire))
        try:
            if before.hop < 1 or await ask(flow_hop, far, tries) != far:
                return False
            heard = await ask(before, near, tries=2) if wires.needs_near[wire] else None
        except Unsent:
            return False
        return wires.may_start(wire, heard)
