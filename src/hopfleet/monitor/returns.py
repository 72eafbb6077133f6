"""The watch over a link that has no sentinel: one that is down, or that the map lacks."""

from collections.abc import Callable, Sequence
from itertools import count, cycle, islice
from typing import TypeAlias

from hopfleet.core.addresses import Address
from hopfleet.monitor.asking import Asker
from hopfleet.monitor.baseline import Baseline, FlowHop
from hopfleet.monitor.courses import Course, Times
from hopfleet.monitor.crossings import FLOWS_AT_ONCE, MOST_FLOWS
from hopfleet.planner.probing import Prober

# Between two looks at the link: at first, at most, and as a part of its time down.
FIRST_LOOK_S, LAST_LOOK_S, LOOK_PART = 3.0, 15.0, 0.02
TRACE_S = 40.0  # between those that trace a whole flow
NEW_FLOW_S = 1.0  # between new flows, which find it if a balancer has dealt the old ones out anew
EAGER_S = 86_400.0  # after which each look has just one of those
ORIGINS = 3  # toward which a relapse is traced

# Those that one flow gets while the link is up; the far end's first.
Answers: TypeAlias = dict[FlowHop, Address]


class Vigil:
    """`flows` has the one that last crossed the link first. `guesses` may never have."""

    def __init__(
        self,
        prober: Prober,
        asker: Asker,
        baseline: Baseline,
        flows: list[Answers],
        guesses: Sequence[Answers],
    ) -> None:
        self._prober, self._asker, self._baseline, self.flows = prober, asker, baseline, flows
        self._given, self._guesses = flows, guesses

    async def await_return(
        self, since: float, hold_s: float, is_open: Callable[[], bool]
    ) -> tuple[Course, Times] | None:
        """The link must stay up for `hold_s`. None once its event has ended otherwise."""
        prober, turns = self._prober, count()
        down_at = traced_at = since
        while is_open():
            look_s = min(FIRST_LOOK_S + LOOK_PART * (down_at - since), LAST_LOOK_S)
            await prober.sleep(look_s)
            turn, present, began = next(turns), self._present(), prober.now
            flows = [present[turn % len(present)]] if present else []
            new_flows = round(look_s / NEW_FLOW_S) if began < since + EAGER_S else 1
            heard = [self._asker.answers.get(_far(each)) for each in flows]
            is_up = await self._find(flows + self._others(flows, new_flows))
            has_moved = heard != [self._asker.answers.get(_far(each)) for each in flows]
            if not is_up and ((has_moved and all(heard)) or began > traced_at + TRACE_S):
                traced_at, is_up = (
                    began,
                    await self._find(await self._traced(flows or self.flows[:1])),
                )
            if is_up:
                seen_at = prober.now
                is_up = await self._stays_up(hold_s)
                if is_up and (shown := await self._asker.traces([_far(self.flows[0])])):
                    return (shown[0], Times(down_at, seen_at)) if is_open() else None
            down_at = began
        return None

    async def await_relapse(
        self, shows_it: Callable[[Course], bool], was_crossed: bool
    ) -> tuple[Course, Times]:
        """No flow crosses it any more, and one that did `shows_it` to be the link's own doing."""
        prober, up_at = self._prober, 0.0
        while True:
            await prober.sleep(LAST_LOOK_S)
            began = prober.now
            with self._asker.inquiry():
                if await self._find(self._present()[:1]):
                    up_at, was_crossed = began, True
                    continue
                times = Times(up_at, prober.now)
                if await self._is_gone() and was_crossed and (it := await self._shown(shows_it)):
                    return it, times

    async def _is_gone(self) -> bool:
        if await self._find(self._present()):
            return False
        return not await self._find(await self._traced(self._of_some_origins()))

    async def _shown(self, shows_it: Callable[[Course], bool]) -> Course | None:
        asker = self._asker
        courses = await asker.traces(asker.present(map(_far, self._of_some_origins())))
        short = [each for each in courses if each.top < each.flow_hop.hop]
        # A silence in the far end's place may be its rate limit.
        shown = [each for each in courses if each.flow_hop.hop in each.hops]
        shown += await asker.without_outages(short, are_lost=True)
        if not any(map(shows_it, shown)) or await self._is_crossed():
            return None
        return next(filter(shows_it, await asker.traces(it.flow_hop for it in shown)), None)

    def _of_some_origins(self) -> list[Answers]:
        """Any one of them may be cut off. Each has crossed the link, which a stand-in may not."""
        origin = self._baseline.origin.item
        flows = [*filter(self._asker.present, self.flows)] or self.flows
        return [*{origin(_far(each).prefix): each for each in flows}.values()][:ORIGINS]

    def _present(self) -> list[Answers]:
        known = *self.flows, *self._guesses
        flows = (_moved(each, self._asker.unblocked(_far(each))) for each in known)
        return list(filter(self._asker.present, flows))

    def _others(self, flows: list[Answers], count: int) -> list[Answers]:
        """New flows of the same pairs."""
        other = self._baseline.flows.other
        return [_moved(each, other(_far(each))) for each in islice(cycle(flows), count)]

    async def _traced(self, flows: list[Answers]) -> list[Answers]:
        """Another change may have moved the link nearer or further, or to other vantages' ways."""
        found = []
        for flow in flows:
            flow_hops = [_far(flow), *self._asker.from_elsewhere(_far(flow), 1)]
            for it in await self._asker.traces(self._asker.present(flow_hops)):
                hops = (hop for hop, address in it.hops.items() if address == flow[_far(flow)])
                found += [_moved(flow, it.flow_hop.at(hop)) for hop in hops]
        return [flow for flow in found if all(each.hop > 0 for each in flow)]

    async def _stays_up(self, hold_s: float) -> bool:
        until = self._prober.now + hold_s
        while await self._find(self.flows[:1]) or await self._find(self._present()):
            if self._prober.now >= until:
                return True
            await self._prober.sleep(FIRST_LOOK_S)
        return False

    async def _is_crossed(self) -> bool:
        for _ in range(MOST_FLOWS // FLOWS_AT_ONCE // 2):
            if await self._find(self._others(self._present(), FLOWS_AT_ONCE)):
                return True
        return await self._find(self._present())

    async def _find(self, flows: list[Answers]) -> bool:
        """Whether any of these crosses it."""
        verdicts = await self._prober.tasks.gather(map(self._crosses, flows))
        if any(verdicts):
            found = flows[verdicts.index(True)]
            self.flows = [
                found,
                *(each for each in self._given if _far(each)[:3] != _far(found)[:3]),
            ]
        return any(verdicts)

    async def _crosses(self, flow: Answers) -> bool:
        """Its near router may answer from any of its addresses."""
        baseline = self._baseline
        for flow_hop, expected in flow.items():
            result = await self._asker.result(flow_hop, expected)
            heard = result.responder if result else None
            is_alias = baseline.routers([heard]) & baseline.routers([expected])
            if heard != expected and (flow_hop == _far(flow) or not is_alias):
                return False
        return True


def _far(flow: Answers) -> FlowHop:
    return next(iter(flow))


def _moved(flow: Answers, far: FlowHop) -> Answers:
    return {far.at(far.hop + each.hop - _far(flow).hop): it for each, it in flow.items()}
