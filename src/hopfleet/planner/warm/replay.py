"""See each link of the last map again, by sending the flow that crossed it then."""

import math
from collections import defaultdict
from collections.abc import Iterable

from hopfleet.core.addresses import Address
from hopfleet.core.probes import MAX_HOP_LIMIT
from hopfleet.core.tasks import Future, Group, Work
from hopfleet.maps.arrays import NONE
from hopfleet.planner import constants
from hopfleet.planner.effort import stopping_point
from hopfleet.planner.graph import Node, key_of
from hopfleet.planner.probing import Flow
from hopfleet.planner.proving import Pair, router_of
from hopfleet.planner.tracer import Tracer
from hopfleet.planner.warm.recall import Passage, Recall, Spot

_REPLAYED, _STIRRED, _MOSTLY = 1 << 34, 1 << 35, 1 << 36  # in the keys of searches
_IN_ONE_STEP = 5_000  # interfaces, after which the shard gets to answer its agents


class Replay:
    """Each shard sends a share of the flows, and hears of the others' links as in any round."""

    def __init__(self, tracer: Tracer, recall: Recall, shard: int, shards: int) -> None:
        self._tracer, self._recall, self._shard, self._shards = tracer, recall, shard, shards
        self._rest = Group(tracer.tasks)  # late flows and proofs, which no tree waits for
        self._met: set[tuple[int, Address]] = set()  # links, by their near router
        self._stirred: set[int] = set()  # the keys of links whose flow has turned off

    async def run(self) -> None:
        """Returns once the graph has nearly all of the fleet's links."""
        tracer, marks = self._tracer, [hash((_MOSTLY, n)) for n in range(self._shards)]
        if hash((_REPLAYED, self._shard)) not in tracer.searched:
            await self._replay(self._recall.passages(self._shard, self._shards))
            tracer.finish_searches([*self._stirred, marks[self._shard]])
        # Without a shard's links, the paths over them are only walked anew.
        deadline = tracer.prober.now + constants.OUTAGE_S
        while not tracer.searched.issuperset(marks) and tracer.prober.now < deadline:
            await tracer.prober.sleep(constants.REPRICE_S)
        credited: set[Node] = set()
        for count, (address, vantages) in enumerate(self._recall.viewers(), 1):
            if interface := tracer.graph.interfaces.get(address):
                interface.seen_by |= vantages
                if interface.node not in credited:
                    credited.add(interface.node)
                    self._credit(interface.node)
            if not count % _IN_ONE_STEP:
                await tracer.prober.sleep(0)

    async def finish(self) -> None:
        """The last links to come are those of hot routers, where a search costs most."""
        tracer, marks = self._tracer, [hash((_REPLAYED, n)) for n in range(self._shards)]
        late, rest = self._recall.proven - tracer.proving.proven, tracer.tasks.spawn(self._end())
        deadline = tracer.prober.now + constants.OUTAGE_S
        while not tracer.searched.issuperset(marks) and tracer.prober.now < deadline:
            await tracer.prober.sleep(constants.REPRICE_S)
            late -= (came := late & tracer.proving.proven)
            for near, _, _ in came:
                self._credit(tracer.graph.interface(near).node)
        await rest

    async def _end(self) -> None:
        await self._rest.finish()
        self._tracer.finish_searches([hash((_REPLAYED, self._shard))])

    async def _most(self, works: list[Work[None]], late: float) -> None:
        """Returns when all but that share are done."""
        tasks, left, enough = self._tracer.tasks, len(works), Future[None]()

        async def do(work: Work[None]) -> None:
            nonlocal left
            await work
            if (left := left - 1) == int(late * len(works)):
                tasks.resolve(enough, None)

        if works:
            self._rest.start(tasks.each(works, do, min(len(works), constants.MOST_WALKS)))
            await enough

    async def _replay(self, passages: list[Passage]) -> None:
        tracer = self._tracer
        tracer.random.shuffle(passages)
        flows: defaultdict[tuple[int, Address, int], list[Passage]] = defaultdict(list)
        for each in passages:
            if each.vantage in tracer.prober.alive and each.prefix != NONE:
                flows[each.vantage, each.target, each.flow].append(each)
        await self._most([self._resend(each) for each in flows.values()], constants.LATE_FLOWS)
        lost = [each for each in passages if not self._is_met(each.pair)]
        spots = zip(lost, self._recall.spots(lost, tracer.random), strict=True)
        await self._most([self._seek(*each) for each in spots], constants.LATE_SEEKS)

    def _is_met(self, pair: Pair) -> bool:
        proving = self._tracer.proving
        if pair in proving.proven or pair in proving.doubted:
            return True
        return (self._recall.node(pair[0]), pair[1]) in self._met

    async def _resend(self, passages: list[Passage]) -> None:
        tracer, first = self._tracer, passages[0]
        flow = tracer.flows.draw(first.vantage, first.prefix, rank=0)
        flow.target, flow.number = first.target, first.flow
        passages = [each for each in passages if each.pair not in tracer.proving.proven]
        await self._ask(flow, [(each.pair, each.hop) for each in passages], "replay")
        await tracer.tasks.gather(self._look_about(flow, each) for each in passages)
        self._take(flow)

    async def _look_about(self, flow: Flow, passage: Passage) -> None:
        """A change further up the path moves a link by a hop or two."""
        (near, far, gap), hop = passage.pair, passage.hop
        before, after = (router_of(flow.results.get(h)) for h in (hop - gap - 1, hop))
        if (before, after) == (near, far):
            return
        if self._recall.node(before) == self._recall.node(near) and after != far:
            self._stirred.add(_stir(near, far))
        if before != near and after != far:
            await self._probe(flow, {hop - gap - 2: far, hop + 1: near}, "seek", 0.3)
        await self._complete(flow, passage.pair)

    async def _seek(self, passage: Passage, spots: list[Spot]) -> None:
        """New flows, wherever the pair may be met."""
        tracer, pair = self._tracer, passage.pair
        spots = [spot for spot in spots if spot.vantage in tracer.prober.alive]

        async def send(spot: Spot) -> None:
            flow = tracer.flows.draw(spot.vantage, spot.prefix, rank=0)
            await self._probe(flow, {spot.hop: pair[1]}, "seek", constants.PASSING)
            await self._complete(flow, pair)
            self._take(flow)

        async def wave(flows: int) -> None:
            if spots and not self._is_met(pair):
                await tracer.tasks.gather(map(send, tracer.random.choices(spots, k=flows)))

        for flows in constants.SEEKING_WAVES:
            await wave(flows)
        # It has vanished, or it is a rare branch, which no tree needs.
        price = max(tracer.graph.interface(end).node.price for end in pair[:2])
        self._rest.start(wave(round(constants.RARE_FLOWS / price)))

    async def _complete(self, flow: Flow, pair: Pair) -> None:
        """Ask beside any hop at which one of the pair's ends has answered, or a new address."""
        near, far, gap = pair
        node, places = self._recall.node, []
        for hop, result in flow.results.items():
            if not (address := router_of(result)):
                continue
            if address == far or node(address) == NONE:
                places.append((pair, hop))
            elif node(address) == node(near):
                places.append((pair, hop + gap + 1))
        await self._ask(flow, places, "seek")

    async def _ask(self, flow: Flow, places: Iterable[tuple[Pair, int]], step: str) -> None:
        expected: dict[int, Address | None] = {}
        for (near, far, gap), hop in places:
            expected |= dict.fromkeys(range(hop - gap, hop)) | {hop - gap - 1: near, hop: far}
        await self._probe(flow, expected, step, 0.9)

    async def _probe(
        self, flow: Flow, expected: dict[int, Address | None], step: str, chance: float
    ) -> None:
        tracer = self._tracer
        asked = [
            tracer.prober.probe(flow, hop, [(address, chance)], (step, flow.prefix))
            for hop, address in expected.items()
            if hop not in flow.results and 0 < hop <= MAX_HOP_LIMIT
        ]
        for result in asked:
            tracer.hear(flow, await result)

    def _take(self, flow: Flow) -> None:
        """Every pair that the flow has met. Only new ones need a whole proof."""
        tracer, results = self._tracer, flow.results
        for hop in sorted(results):
            end = hop + 1
            while end in results and not results[end].responder:
                end += 1
            near, far = router_of(results[hop]), router_of(results.get(end))
            if not near or not far:
                continue
            if (pair := (near, far, end - hop - 1)) in self._recall.proven:
                tracer.proving.renew(pair, flow, hop)
            self._met.add((self._recall.node(near), far))
            self._rest.start(self._prove(pair, flow, hop))

    async def _prove(self, pair: Pair, flow: Flow, hop: int) -> None:
        (near, far, gap), graph = pair, self._tracer.graph
        if await self._tracer.proving.prove(flow, hop, hop + gap + 1):
            graph.link(graph.interface(near), graph.interface(far), (None,) * gap)

    def _credit(self, node: Node) -> None:
        """Count earlier rounds' flows toward the search of each arc that is as it was."""
        tracer, recall = self._tracer, self._recall
        for arc in node.arcs.values():
            is_due = (hash((node.key, arc.far.key)) + recall.round) % constants.ROTATION == 0
            if is_due or any(recall.node(each.address) == NONE for each in arc.interfaces):
                continue
            if tracer.searched.isdisjoint(_stir(k.near.address, k.far.address) for k in arc.links):
                tracer.effort.unchanged.update(link.near for link in arc.links)
                lacking = constants.CREDIT * stopping_point(len(arc.interfaces)) - arc.flows
                for link in arc.links if lacking > 0 else ():  # its routers may yet come apart
                    link.cross(math.ceil(lacking / len(arc.links)))


def _stir(near: Address, far: Address) -> int:
    return hash((_STIRRED, key_of(near), key_of(far)))
