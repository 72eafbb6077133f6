"""The MDA for single links, where evidence pooled by interface does not cover them.

A router that answers from the way out shows one address for each next hop, or for each way back
to a vantage, whichever way the probe came in. So each router before it may pair with each of its
addresses, and needs a search of its own. So do links that were found outside any tree.
"""

import math
from collections import defaultdict
from contextlib import suppress
from itertools import cycle, islice

from hopfleet.budget.odds import Context
from hopfleet.core.addresses import Address
from hopfleet.core.tasks import Group
from hopfleet.planner.brackets import Bracket, ask_between
from hopfleet.planner.faces import find_faces
from hopfleet.planner.graph import Passage
from hopfleet.planner.notebook import Row
from hopfleet.planner.trace import Abandoned, Trace
from hopfleet.planner.tracer import Tracer
from hopfleet.planner.tree import Place, Tree

SETTLE_S = 0.6  # for identities to catch up with new links
FLOWS_PER_ANSWER = 5
MOST_WAYS_IN = 3  # that one vantage's flows are taken to be spread over
# Pairs with egresses can be very many. Flows that one router's may waste, and what a find earns.
MOST_IDLE, REFUND = 120, 12
DEAR = 1_500  # replies, beyond which the routers before one are taken to be as their identities say
SHARED_IDLE = 4  # times as many, for all the routers before another address

# An identity, or else one address that is not known to share a router with any other.
Router = tuple[Address, bool]


class Pairs:
    def __init__(self, tracer: Tracer, group: Group) -> None:
        self._tracer = tracer
        self._graph = tracer.graph
        self._identity = tracer.ledger.identity
        self._group = group
        self._trees: dict[int, Tree] = {}  # of each prefix
        self._treeless: defaultdict[int, set[Address]] = defaultdict(set)  # by prefix
        self._noticed: set[Address] = set()
        self._searched: set[tuple[Router, Address]] = set()
        self._queues: dict[Router, list[tuple[Address, Address]]] = {}  # links, by their near end
        self._fans: dict[Address, set[Address]] = {}  # all that answered a full search for each
        # Flows, by their payer.
        self._idle = tracer.notebook.tallies.counter("idle", tuple[Address, bool])
        self._strays = tracer.notebook.tallies.set("strays", Address)  # found outside any tree
        self._swept: set[tuple[int, Address]] = set()  # a tree, for the faces of an address

    def join(self, prefix: int, tree: Tree) -> None:
        self._trees[prefix] = tree
        for far in self._treeless.pop(prefix, ()):
            self.notice(far)

    def resume(self, searches: list[Row]) -> None:
        """Count an earlier owner's `searches`."""
        self._searched.update((self._router(near, far), far) for near, far in searches)

    def notice_all(self) -> None:
        for _, far, _ in self._graph.passages:
            if self._graph.may_pair(far) or far in self._strays:
                self.notice(far)

    def notice(self, far: Address) -> None:
        """Call when the links into an address may need a search."""
        if far not in self._noticed:
            self._noticed.add(far)
            self._group.start(self._review(far))

    async def follow(self, trace: Trace, hop: int) -> None:
        """Walk a flow back from an answer, for as long as what it meets is new."""
        new = []

        def stops(at: int, address: Address) -> bool:
            if address not in self._graph.nears:
                new.append(address)
            return at < hop and address in self._graph.nears

        with suppress(Abandoned):
            await trace.backward(hop, stops)
        self._strays.update(new)
        for address in new:
            self.notice(address)

    async def _review(self, far: Address) -> None:
        graph = self._graph
        await self._tracer.prober.sleep(SETTLE_S)
        self._noticed.remove(far)
        if self._needs_search(far):
            for near, _ in graph.nears.get(far, ()):
                if (near, far, 0) in graph.passages:
                    self._group.start(self._review_link(near, far))

    def _needs_search(self, far: Address) -> bool:
        coverage = self._graph.coverage
        return self._graph.may_pair(far) or (coverage.due_at(far) > 0 and not coverage.top_ups[far])

    async def _review_link(self, near: Address, far: Address) -> None:
        """Once the tree that the link was seen in has had its turn."""
        prefix = self._graph.passages[near, far, 0].prefix
        if (tree := self._trees.get(prefix)) is None:
            self._treeless[prefix].add(far)
            return
        await tree.explored
        if far in self._graph.faces:
            await self._search_faces(tree, near, far)
        elif self._needs_search(far):
            router = self._router(near, far)
            queue = self._queues.setdefault(router, [])
            queue.append((near, far))
            if len(queue) == 1:  # one search at a time, since it covers all that answer it
                for link in queue:  # grows as it is read
                    if (router, link[1]) not in self._searched:
                        for answer in await self._search(*link):
                            self._searched.add((router, answer))
                            self._tracer.notebook.note("searches", link[0], answer)
                del self._queues[router]

    async def _search(self, near: Address, far: Address) -> set[Address]:
        """The addresses that answer in place of `far`. While one is not known to follow `near`,
        the flows may have come by other routers, and more are sent."""
        graph, identity, passage = self._graph, self._identity, self._graph.passages[near, far, 0]
        context, is_egress = Context(one_router=True), graph.is_egress(far)
        known = self._fans.get(far, set())
        answers, sent = {far} | known | self._parallels(far), 0
        await self._tracer.fresh_news()
        while self._can_pay(near, far):
            paired = all(self.joins(near, a) for a in answers if graph.may_pair(a))
            if paired and len(known) > 1:
                break
            wanted = FLOWS_PER_ANSWER * len(answers) * (1 if paired else MOST_WAYS_IN)
            if (flows := min(wanted - sent, 3 + 2 * len(answers))) <= 0:
                self._fans.update(dict.fromkeys(answers, answers))
                break
            sent += flows
            self._idle[self._payer(near, far)] += flows
            tries = (self._try(near, far, passage, "pair", context) for _ in range(flows))
            for answer in filter(None, await self._tracer.tasks.gather(tries)):
                if identity(answer) == identity(far) or (is_egress and graph.is_egress(answer)):
                    answers.add(answer)
        return answers

    def _parallels(self, far: Address) -> set[Address]:
        """Egresses that follow the same routers as this one, and lead to the same."""
        graph, identity = self._graph, self._identity
        if not graph.is_egress(far):
            return set()
        beside = {other for near, _ in graph.nears[far] for other in graph.fars[near]}
        after = identity(graph.fars[far][0])
        return {a for a in beside if graph.is_egress(a) and identity(graph.fars[a][0]) == after}

    async def _search_faces(self, tree: Tree, near: Address, far: Address) -> None:
        """Each face is shown to its own vantages, so those are the ones to send flows."""
        if (tree.prefix, far) not in self._swept:
            self._swept.add((tree.prefix, far))
            await find_faces(self._tracer, tree)
        router, passage = self._router(near, far), self._graph.passages[near, far, 0]
        for face in sorted(self._graph.faces_with(far)):
            is_face = face == far or not self._graph.seen_together(face, far)
            if not is_face or (router, face) in self._searched or self.joins(near, face):
                continue
            if places := self._places(tree, near, face):
                self._searched.add((router, face))
                passages = [passage._replace(vantage=v, hop=hop) for v, hop in places]
                self._group.start(self._search_face(near, face, passages))

    def _places(self, tree: Tree, near: Address, face: Address) -> list[Place]:
        """Where the vantages that see a face meet its router. Those that come by `near` first."""
        identity, faces = self._identity, self._graph.faces_with(face)
        is_way_back = near in tree.onward and tree.onward[near].far is None  # in a loop
        sure, likely = [], []
        for vantage in self._graph.seers(face):
            path = tree.path(vantage)
            if hops := [hop + 1 for hop, a in path if identity(a) == identity(near)]:
                sure.append((vantage, hops[0]))
            elif hops := [hop + 2 * is_way_back for hop, a in path if a in faces]:
                likely.append((vantage, hops[0]))
        return sure + likely

    async def _search_face(self, near: Address, face: Address, passages: list[Passage]) -> None:
        turns, context = cycle(passages), Context(one_router=True)
        ways = min(self._graph.ways_in(face) + 1, MOST_WAYS_IN)
        for flows in (1, *[FLOWS_PER_ANSWER] * ways):
            await self._tracer.tasks.gather(
                self._try(near, face, passage, "face_pair", context)
                for passage in islice(turns, flows)
            )
            if self.joins(near, face):
                break
        self._tracer.notebook.note("searches", near, face)

    async def _try(
        self, near: Address, guess: Address, passage: Passage, pool: str, context: Context
    ) -> Address | None:
        tracer, graph, hop = self._tracer, self._graph, passage.hop
        tree = self._trees[passage.prefix]
        trace = Trace(tracer, tracer.flow(passage.vantage, passage.prefix, tree.priority))
        far, bracket = None, Bracket(near, guess, self._after(tree, guess))
        with suppress(Abandoned):
            far = await ask_between(trace, hop, bracket, pool, context, 1.0, self.joins)
        if far is None or hop not in trace.routers:
            return far
        if (graph.may_pair(far) or far not in graph.nears) and not self.joins(near, far):
            await self.follow(trace, hop)
            before = trace.routers.get(hop - 1)
            if before and not graph.joins(before, far, 0):
                self._idle[self._payer(before, far)] -= REFUND
        return far

    def _after(self, tree: Tree, address: Address) -> Address | None:
        graph = self._graph
        if graph.is_egress(address):
            return graph.fars[address][0]
        faces = graph.faces_with(address) if address in graph.faces else {address}
        return next((tree.onward[face].far for face in sorted(faces & tree.onward.keys())), None)

    def _payer(self, near: Address, far: Address) -> tuple[Address, bool]:
        """Each router before egresses has its own allowance. Those before any other address
        share one, for they may well be the pieces of one router."""
        is_egress = self._graph.is_egress(far)
        return self._router(near, far)[0] if is_egress else self._identity(far), is_egress

    def _can_pay(self, near: Address, far: Address) -> bool:
        """Shards' searches at one router overlap, but not wholly."""
        payer, sharers = self._payer(near, far), self._tracer.ledger.account(far).sharers
        most = MOST_IDLE * (1 if payer[1] else SHARED_IDLE) * self._graph.coverage.share_due(far)
        return self._idle[payer] <= most / math.sqrt(sharers)

    def _router(self, near: Address, far: Address) -> Router:
        """An identity may rest on nothing but leading to a shared address, which proves nothing."""
        graph, identity = self._graph, self._identity
        is_dear = self._tracer.heat(far) > DEAR
        is_proven = is_dear or any(
            identity(f) != identity(far) and not graph.may_pair(f) for f in graph.fars.get(near, ())
        )
        return identity(near) if is_proven else near, is_proven

    def joins(self, near: Address, far: Address) -> bool:
        identity, router = self._identity, self._router(near, far)
        return any(
            not gap and identity(n) == identity(near) and self._router(n, far) == router
            for n, gap in self._graph.nears.get(far, ())
        )
