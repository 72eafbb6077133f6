"""A warm round sees the last map's links again by sending the flows that crossed them."""

import math
from collections import defaultdict
from contextlib import suppress
from functools import partial

from hopfleet.budget.odds import Context
from hopfleet.core.addresses import Address
from hopfleet.planner.blocks import Block
from hopfleet.planner.graph import Link, Passage
from hopfleet.planner.memory import Memory, OldLink
from hopfleet.planner.pairs import Pairs
from hopfleet.planner.trace import Abandoned, Trace
from hopfleet.planner.tracer import Tracer

# The last map may have left a router in pieces, so a pass takes at least this long. A router's
# links then come too seldom to overrun it.
LEAST_PASS_S = 10
MOST_AT_ONCE = 4_000  # flows
SAME_CHANCE, OTHER_CHANCE = 0.9, 0.5  # that the router of the last round answers
OTHER_FLOWS = (2, 6)  # wave by wave, where a balancer now sends the old one another way
SHIFT = 2  # hops, by which a change further up may have moved a link
MORE_PASSES = 2


class Replay:
    def __init__(self, tracer: Tracer, pairs: Pairs, memory: Memory, blocks: list[Block]) -> None:
        self._tracer = tracer
        self._pairs = pairs
        self._untried = memory.links(blocks)
        self._routers = memory.routers(tracer.ledger.identity)  # as they were before any change
        self._fans: defaultdict[Address, Context] = defaultdict(partial(Context, one_router=True))

    async def run(self) -> None:
        """A router's link needs only one of its interfaces. The others are kept for `make_up`."""
        tracer, untried = self._tracer, self._untried
        taken, self._untried = set[Link](), []
        flows: defaultdict[Passage, list[OldLink]] = defaultdict(list)
        for old in untried:
            near, far, gap = old.link
            key = self._routers.get(near, near), far, gap
            if key in taken:
                self._untried.append(old)
            else:
                taken.add(key)
                flows[old.passage._replace(hop=0)].append(old)
        order = tracer.rng.sample(list(flows.values()), len(flows))
        width = min(math.ceil(len(order) / LEAST_PASS_S), MOST_AT_ONCE)
        await tracer.tasks.each(order, self._take_turn, width)

    async def make_up(self) -> None:
        """Try the other flows of the links that are still missing."""
        for _ in range(MORE_PASSES):
            self._untried = [old for old in self._untried if not self.has_seen(old.link)]
            await self.run()
        self._untried = []

    def has_seen(self, link: Link) -> bool:
        """In this round, from this interface or another of its router."""
        graph, (near, far, gap) = self._tracer.graph, link
        if (router := self._routers.get(near)) is None or link in graph.links:
            return link in graph.links
        return any(g == gap and self._routers.get(n) == router for n, g in graph.nears.get(far, ()))

    async def _take_turn(self, links: list[OldLink]) -> None:
        """A second each, on average."""
        prober = self._tracer.prober
        ends_at = prober.now + self._tracer.rng.uniform(0.5, 1.5)
        await self._send(links)
        await prober.sleep(ends_at - prober.now)

    async def _send(self, links: list[OldLink]) -> None:
        tracer, passage = self._tracer, links[0].passage
        flow = tracer.flow(passage.vantage, passage.prefix, links[0].priority)
        flow.target, flow.flow, flow.patient = passage.target, passage.flow, False
        trace = Trace(tracer, flow)
        links = [old for old in links if not self.has_seen(old.link)]
        nears = {old.passage.hop - 1 - old.link[2]: (old.link[0], None) for old in links}
        fars = {old.passage.hop: (old.link[1], old.link[0]) for old in links}
        await tracer.tasks.gather(
            self._ask(trace, hop, expected, SAME_CHANCE, near)
            for hop, (expected, near) in (nears | fars).items()
        )
        await tracer.tasks.gather(self._cross(trace, old.link, old.passage.hop) for old in links)

    async def _ask(
        self, trace: Trace, hop: int, expected: Address, chance: float, near: Address | None
    ) -> None:
        """Links from one `near` router may be parallel, so they take turns."""
        fan = self._fans[self._tracer.ledger.identity(near)] if near else None
        with suppress(Abandoned):
            await trace.probe(hop, "replay", fan, expected, chance)

    async def _cross(self, trace: Trace, link: Link, hop: int) -> None:
        tracer, (near, far, gap) = self._tracer, link
        identity = tracer.ledger.identity
        answers = trace.routers.get(hop - 1 - gap), trace.routers.get(hop)
        if answers[1]:
            await self._pairs.follow(trace, hop)
        if answers == (near, far):
            tracer.graph.coverage.recalled.add(far)
        elif any(
            a and identity(a) == identity(b) for a, b in zip(answers, (near, far), strict=True)
        ):
            await self._try_other_flows(trace, link, hop)
        else:
            await self._look_around(trace, link, hop)

    async def _try_other_flows(self, old: Trace, link: Link, hop: int) -> None:
        """The route is still there, and only a balancer has changed."""
        tracer, flow, (near, far, gap) = self._tracer, old.flow, link

        async def another() -> None:
            trace = Trace(tracer, tracer.flow(flow.vantage, flow.prefix, flow.priority))
            await self._ask(trace, hop, far, OTHER_CHANCE, near)
            if hop in trace.routers and not tracer.graph.joins(near, trace.routers[hop], gap):
                await self._pairs.follow(trace, hop)

        for flows in OTHER_FLOWS:
            if not tracer.graph.joins(*link):
                await tracer.tasks.gather(another() for _ in range(flows))

    async def _look_around(self, trace: Trace, link: Link, hop: int) -> None:
        """The route has changed, perhaps only in its length before the link."""
        tracer, first = self._tracer, hop - 1 - link[2] - SHIFT
        for ahead in range(hop + 1, hop + 1 + SHIFT):
            if ahead not in trace.results and not tracer.graph.joins(*link):
                await self._ask(trace, ahead, link[1], OTHER_CHANCE, link[0])
        last = max((at for at in trace.routers if at <= hop + SHIFT), default=0)
        if last > max(first, 0) and not tracer.graph.joins(*link):
            with suppress(Abandoned):
                await trace.backward(last, lambda at, _: at <= first)
