"""The watch for a failed link's return."""

from itertools import count
from typing import TypeAlias

from hopfleet.core.addresses import Address
from hopfleet.core.events import Event, Kind
from hopfleet.monitor.asking import Asker
from hopfleet.monitor.baseline import FlowHop
from hopfleet.monitor.courses import Times
from hopfleet.planner.probing import Prober

# Between two looks at the link: at first, at most, and as a part of its time down.
FIRST_LOOK_S, LAST_LOOK_S, LOOK_PART = 3.0, 20.0, 0.02
TRACE_S = 40.0  # between those that trace a whole flow

Answers: TypeAlias = dict[
    FlowHop, Address
]  # that one flow gets while it is up; the far end's first


class Vigil:
    """The link must stay up for `hold_s`."""

    def __init__(self, prober: Prober, asker: Asker, flows: list[Answers], hold_s: float) -> None:
        self._prober, self._asker, self._flows, self._hold_s = prober, asker, flows, hold_s

    async def keep(self, event: Event) -> Event:
        """Return the event that ends it."""
        prober, turns = self._prober, count()
        down_at = traced_at = event.confirmed
        while True:
            look_s = FIRST_LOOK_S + LOOK_PART * (down_at - event.confirmed)
            await prober.sleep(min(look_s, LAST_LOOK_S))
            if not (flows := list(filter(self._asker.present, self._flows))):
                continue
            flow, seen_at = flows[next(turns) % len(flows)], prober.now
            if seen_at > traced_at + TRACE_S:
                traced_at, flow = seen_at, await self._shifted(flow)
            is_up = await self._stays_up(flow)
            if is_up and (shown := await self._asker.traces([next(iter(flows[0]))])):
                return shown[0].sequel(event, Kind.LINK_UP, Times(down_at, seen_at), prober.now)
            down_at = seen_at

    async def _shifted(self, flow: Answers) -> Answers:
        """Another change may have moved the link nearer or further meanwhile."""
        flow_hop, far = next(iter(flow.items()))
        courses = await self._asker.traces([flow_hop])
        shifts = (hop - flow_hop.hop for it in courses for hop, a in it.hops.items() if a == far)
        shift = next(shifts, 0)
        return {each.at(each.hop + shift): address for each, address in flow.items()}

    async def _stays_up(self, flow: Answers) -> bool:
        until = self._prober.now + self._hold_s
        if not await self._is_as_before(flow):
            return False
        while await self._is_as_before(flow) or await self._is_as_before(flow):
            if self._prober.now >= until:
                return True
            await self._prober.sleep(FIRST_LOOK_S)
        return False

    async def _is_as_before(self, flow: Answers) -> bool:
        results = await self._asker.results(flow.items())
        return [each and each.responder for each in results] == [*flow.values()]
