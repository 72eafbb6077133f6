"""Load balancers' branches, by the MDA's stopping rule with evidence pooled over the fleet.

The MDA stops at a hop when the flows sent outnumber the branches found about eight to one. The
same holds when every branch has been reached by that many flows, whoever sent them and wherever
they were going. Put that way it needs no per-hop state, and busy interfaces meet it for free.

Two things weaken pooled evidence, and get flows of their own. A router may balance toward some
destinations only, so each *stretch* of routers through an interface is tried too. And loopbacks,
LANs and routers that answer from the way out have several routers before one address, so there
both ends of each link are probed.
"""

from collections import Counter
from contextlib import suppress
from itertools import zip_longest

from hopfleet.budget.odds import Context
from hopfleet.core.addresses import Address, is_identity
from hopfleet.planner.faces import is_two_faced
from hopfleet.planner.graph import Stretch
from hopfleet.planner.stitch import stitch
from hopfleet.planner.trace import Abandoned, Trace
from hopfleet.planner.tracer import Tracer
from hopfleet.planner.tree import Place, Tree

FLOWS_PER_INTERFACE = 8
FLOWS_PER_STRETCH = 3
FLOWS_PER_SHARED_LINK = 6
FLOWS_PER_BALANCED_LINK = 2  # enough to find out, soon, that an interface is shared
FLOWS_PER_LOOP = 7  # for each way into the last hop
STRANGERS_PER_INTERFACE = 4  # flows from vantages that are only inferred to pass it

MOST_ROUNDS = 3  # for an interface that few flows reach
PATHS_SAMPLED = 24


class Branches:
    """Explores around the interfaces of one tree."""

    def __init__(self, tracer: Tracer, tree: Tree) -> None:
        self._tracer = tracer
        self._tree = tree
        self._strangers: dict[tuple[Address | None, Address], list[Place]] | None = None
        self._tested: set[Address] = set()  # for two faces

    async def enumerate(self) -> None:
        """Top up what the tree's traces came by, and what that brings to light."""
        sightings, done = self._tree.sightings, set[Stretch]()
        while pending := [s for s in sightings if s not in done and any(self._missing(s))]:
            done.update(pending)
            sharers = Counter(stretch.far for stretch in pending)
            await self._tracer.tasks.gather(self._top_up(s, sharers[s.far]) for s in pending)
        sightings.clear()

    async def enumerate_loop(self, prefix: int) -> None:
        """A looping prefix may send packets back the way they came, over links seen no other way."""
        tracer, tree = self._tracer, self._tree
        context, found = Context(), set[Address | None]()

        async def turn(vantage: int, hop: int) -> None:
            trace = Trace(tracer, tracer.flow(vantage, prefix, tree.priority))
            with suppress(Abandoned):
                back = (await trace.probe(hop + 1, "loop", context)).responder
                if back not in found and hop + 1 in trace.routers:
                    found.add(back)
                    await trace.backward(hop + 1, lambda at, _: at <= hop)

        places = [place for row in zip_longest(*tree.ends.values()) for place in row if place]
        sent = 0
        while places and sent < (due := FLOWS_PER_LOOP * min(max(len(tree.ends), len(found)), 32)):
            await tracer.tasks.gather(turn(*places[i % len(places)]) for i in range(sent, due))
            sent = due

    def _strangers_at(self, stretch: Stretch) -> list[Place]:
        tracer = self._tracer
        if self._strangers is None:
            self._strangers = {}
            for vantage in tracer.rng.sample(
                range(tracer.vantages), min(tracer.vantages, PATHS_SAMPLED)
            ):
                near, seen = None, tracer.approaches.steps[vantage]
                for hop, far in self._tree.path(vantage):
                    if far not in seen:
                        self._strangers.setdefault((near, far), []).append((vantage, hop))
                    near = far
        return self._strangers.get((stretch.near, stretch.far), [])

    def _missing(self, stretch: Stretch) -> tuple[int, int, int]:
        """Flows still due: for the interface, for the stretch, and at both ends of the link."""
        tracer, graph = self._tracer, self._tracer.graph
        near, far = stretch.near, stretch.far
        if not is_identity(far):
            return 0, 0, 0
        alone = 0
        if far not in graph.foreign:
            alone = max(FLOWS_PER_INTERFACE - graph.hits[far], 0)
            alone = max(alone, STRANGERS_PER_INTERFACE - graph.top_ups[far])
        along = 0 if tracer.is_hot(far) else FLOWS_PER_STRETCH - graph.stretches[graph.key(stretch)]
        both = 0
        if near is not None and (near in graph.balanced or far in graph.balanced or alone):
            wanted = FLOWS_PER_SHARED_LINK if graph.is_shared(far) else FLOWS_PER_BALANCED_LINK
            both = wanted - graph.times_crossed(near, far)
        return alone, max(along, 0), max(both, 0)

    async def _top_up(self, stretch: Stretch, sharers: int) -> None:
        graph, context, sent = self._tracer.graph, Context(), 0
        own = self._tree.sightings[stretch]
        for _ in range(MOST_ROUNDS):
            alone, along, both = self._missing(stretch)
            own_flows = max(along, both)
            flows = max(-(-alone // sharers), own_flows)
            others = self._strangers_at(stretch) + own if alone else own
            places = [
                own[(sent + i) % len(own)] for i in range(min(own_flows, flows - bool(alone)))
            ]
            places += [others[(sent + i) % len(others)] for i in range(flows - len(places))]
            graph.stretches[graph.key(stretch)] += flows
            graph.top_ups[stretch.far] += flows
            await self._tracer.tasks.gather(
                self._try_flow(stretch, *place, context, i < both) for i, place in enumerate(places)
            )
            sent += flows

    async def _try_flow(
        self, stretch: Stretch, vantage: int, hop: int, context: Context, both_ends: bool
    ) -> None:
        tracer, tree, graph, address = self._tracer, self._tree, self._tracer.graph, stretch.far
        trace = Trace(tracer, tracer.flow(vantage, tree.prefix, tree.priority))
        stranger = address not in tracer.approaches.steps[vantage]
        with suppress(Abandoned):
            result = await trace.probe(hop, "branch", context, address, 0.8)
            if (other := trace.routers.get(hop)) is None:
                if result.responder is None:
                    await self._past_silence(trace, hop, address)
                return
            if both_ends or other not in tree.onward:
                await stitch(trace, tree, hop, back_to=hop - both_ends)
            if other != address and stranger and stretch.near and address not in self._tested:
                self._tested.add(address)
                if await is_two_faced(tracer, tree, trace, hop, stretch.near, address):
                    graph.faces.setdefault(address, set())
                    graph.faces.setdefault(other, set())
            if not stranger or tracer.ledger.identity(other) == tracer.ledger.identity(address):
                graph.add_siblings(address, other, terminal=False)

    async def _past_silence(self, trace: Trace, hop: int, address: Address) -> None:
        """A silent branch hides nothing but itself, unless what follows it is new."""
        tree = self._tree
        if address in tree.onward and (far := tree.onward[address].far):
            await trace.probe(hop + 1, "branch", None, far, 0.5)
            if hop + 1 in trace.routers and trace.routers[hop + 1] not in tree.onward:
                await stitch(trace, tree, hop + 1)
