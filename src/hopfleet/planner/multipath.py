"""Load balancers' branches, by the MDA's stopping rule with evidence pooled over the fleet.

The MDA stops at a hop when the flows sent outnumber the branches found about eight to one. The
same holds when every branch has been reached by that many flows, whoever sent them and wherever
they were going. Put that way it needs no per-hop state, and busy interfaces meet it for free.

Two things weaken pooled evidence, and get flows of their own. A router may balance toward some
destinations only, so each *stretch* of routers through an interface is tried too. And loopbacks,
LANs and routers that answer from the way out have several routers before one address, so there
both ends of each link are probed.
"""

import math
from collections import Counter, defaultdict
from contextlib import suppress
from functools import cached_property
from itertools import cycle, islice, zip_longest

from hopfleet.budget.odds import Context
from hopfleet.core.addresses import Address, is_identity
from hopfleet.planner.faces import is_two_faced
from hopfleet.planner.graph import Stretch
from hopfleet.planner.stitch import stitch
from hopfleet.planner.trace import Abandoned, Trace
from hopfleet.planner.tracer import Tracer
from hopfleet.planner.tree import Place, Tree

FLOWS_PER_INTERFACE = 8
HALVING = 120  # optional replies from a router, after which its stretches get half the flows
LEAST_FLOWS = 2
FLOWS_PER_GAP = 6
FLOWS_PER_SHARED_LINK = 8
FLOWS_PER_BALANCED_LINK = 2  # enough to find out, soon, that an interface is shared
STRANGERS_PER_INTERFACE = 4  # flows from vantages that are only inferred to pass it

MOST_ROUNDS = 3  # for an interface that few flows reach
MOST_LOOP_FLOWS = 120
PATHS_SAMPLED = 24


def flows_per_stretch(targets: int) -> int:
    """In a large network many stretches lead past any balancer, and one missed is a small part of
    the map. In a small one neither holds, and flows are cheap.

    >>> [flows_per_stretch(n) for n in (3_000, 100_000, 2_000_000)]
    [11, 5, 2]
    """
    return min(max(round(23.5 - 1.1 * math.log2(targets)), 2), 12)


class Branches:
    """Explores around the interfaces of one tree."""

    def __init__(self, tracer: Tracer, tree: Tree) -> None:
        self._tracer = tracer
        self._tree = tree
        self._flows_per_stretch = flows_per_stretch(len(tracer.job.targets))
        # Parallel links lead to one router, long before its interfaces are tied together.
        self._fans: defaultdict[Address | None, Context] = defaultdict(
            lambda: Context(one_router=True)
        )
        self._tested: set[tuple[Address, Address]] = set()  # for two faces

    def __contains__(self, address: object) -> bool:
        """As a stop set: the tree, but for interfaces whose next hop needs more flows. A flow that
        has found its way into a rare branch is the best one to follow that branch."""
        assert isinstance(address, bytes)
        onward, graph = self._tree.onward.get(address), self._tracer.graph
        if onward is None or onward.far is None:
            return onward is not None
        if graph.hits[onward.far] < FLOWS_PER_INTERFACE and onward.far not in graph.foreign:
            return False
        return self._due_along(self._tree.stretch(address, onward.far)) < 3

    async def enumerate(self) -> None:
        """Top up what the tree's traces came by, and what that brings to light."""
        tree, done, topped = self._tree, set[Stretch](), set[Address]()
        while True:
            due = {s: self._due(s) for s in tree.sightings if s not in done}
            done.update(stretch for stretch, flows in due.items() if not any(flows))
            pending = [stretch for stretch, flows in due.items() if any(flows)]
            # Flows run on through what is rare, so topping up the start of a rare run may do.
            rare = {stretch.far for stretch in pending if due[stretch][0]}
            pending = [s for s in pending if s.near not in rare or s.near in topped] or pending
            topped.update(rare)
            done.update(pending)
            sharers = Counter(stretch.far for stretch in pending)
            works = [self._top_up(stretch, sharers[stretch.far]) for stretch in pending]
            works += [self._try_gap(*gap) for gap in tree.gaps for _ in range(FLOWS_PER_GAP)]
            if not works:
                break
            tree.gaps.clear()
            await self._tracer.tasks.gather(works)
            if self._tracer.closing:
                break
        tree.sightings.clear()

    async def enumerate_loop(self, prefix: int) -> None:
        """A loop may send packets back the way they came, over links seen no other way."""
        tracer, tree = self._tracer, self._tree
        context, found = Context(one_router=True), Counter[Address]()
        ends = {far for _, far in tree.ends}

        async def turn(place: Place, in_full: bool) -> None:
            vantage, hop = place
            trace = Trace(tracer, tracer.flow(vantage, prefix, tree.priority))
            with suppress(Abandoned):
                await trace.probe(hop + 1, "loop", context)
                if back := trace.routers.get(hop + 1):
                    found[back] += 1
                    if in_full or found[back] == 1:
                        await trace.backward(hop + 1, lambda at, a: at < hop or a in ends)

        rows = zip_longest(*tree.ends.values())
        places, sent = cycle([place for row in rows for place in row if place]), 0
        per_way = 2 + self._flows_per_stretch // 2  # and again while that finds more ways back
        flows = per_way * len(tree.ends)
        while flows and sent < MOST_LOOP_FLOWS:
            known = len(found)
            wave = enumerate(islice(places, min(flows, MOST_LOOP_FLOWS)), sent)
            await tracer.tasks.gather(turn(place, i < len(tree.ends)) for i, place in wave)
            sent += flows
            flows = per_way * len(found) if len(found) > known and not tracer.closing else 0

    @cached_property
    def _strangers(self) -> dict[tuple[Address | None, Address], list[Place]]:
        """For each link, some vantages that are only inferred to cross it."""
        tracer = self._tracer
        strangers: dict[tuple[Address | None, Address], list[Place]] = {}
        sampled = min(tracer.vantages, PATHS_SAMPLED)
        for vantage in tracer.rng.sample(range(tracer.vantages), sampled):
            near, seen = None, tracer.approaches.steps[vantage]
            for hop, far in self._tree.path(vantage):
                if far not in seen:
                    strangers.setdefault((near, far), []).append((vantage, hop))
                near = far
        return strangers

    def _due_along(self, stretch: Stretch) -> int:
        graph = self._tracer.graph
        # A stretch's first flows find the most, so a busy router's room goes to many stretches.
        spared = self._tracer.ledger.account(stretch.far).spared * self._tracer.ledger.shards
        wanted = max(
            round(self._flows_per_stretch * HALVING / (HALVING + max(spared, 0))), LEAST_FLOWS
        )
        due = wanted - graph.stretches[graph.key(stretch)]
        return max(due, 0)

    def _due(self, stretch: Stretch) -> tuple[int, int, int]:
        """Flows still due: for the interface, for the stretch, and at both ends of the link."""
        graph, ledger = self._tracer.graph, self._tracer.ledger
        near, far = stretch.near, stretch.far
        if not is_identity(far) or not ledger.can_spare(ledger.account(far)):
            return 0, 0, 0
        alone = both = 0
        if far not in graph.foreign:
            strangers = STRANGERS_PER_INTERFACE - graph.top_ups[far]
            alone = max(FLOWS_PER_INTERFACE - graph.hits[far], strangers, 0)
        if near is not None and (near in graph.balanced or far in graph.balanced or alone):
            wanted = FLOWS_PER_SHARED_LINK if graph.is_shared(far) else FLOWS_PER_BALANCED_LINK
            both = max(wanted - graph.times_crossed(near, far), 0)
        return alone, self._due_along(stretch), both

    async def _top_up(self, stretch: Stretch, sharers: int) -> None:
        graph, own = self._tracer.graph, cycle(self._tree.sightings[stretch])
        identity = self._tracer.ledger.identity
        for _ in range(MOST_ROUNDS):
            alone, along, both = self._due(stretch)
            flows = max(-(-alone // sharers), along, both)
            if not flows:
                return
            strangers = self._strangers.get((stretch.near, stretch.far), []) if alone else []
            places = strangers[: max(flows - max(along, both), 2)]
            places = [*islice(own, max(flows - len(places), both)), *places]
            graph.top_ups[stretch.far] += len(places)
            # Counted at once, so that other trees do not send the same flows meanwhile.
            key = graph.key(stretch)
            graph.stretches[key] += len(places)
            answers = await self._tracer.tasks.gather(
                self._try_flow(stretch, *place, i < both) for i, place in enumerate(places)
            )
            router = identity(stretch.far)
            missed = sum(address is None or identity(address) != router for address in answers)
            graph.stretches[key] -= missed
            if not any(answers) or self._tracer.closing:
                return

    async def _try_flow(
        self, stretch: Stretch, vantage: int, hop: int, both_ends: bool
    ) -> Address | None:
        """Who answers a new flow where the stretch's interface did."""
        tracer, tree, graph, address = self._tracer, self._tree, self._tracer.graph, stretch.far
        identity = tracer.ledger.identity
        trace = Trace(tracer, tracer.optional_flow(vantage, tree.prefix, tree.priority))
        stranger = address not in tracer.approaches.steps[vantage]
        try:
            context = self._fans[stretch.near and identity(stretch.near)]
            result = await trace.probe(hop, "branch", context, address, 0.8)
            if (other := trace.routers.get(hop)) is None:
                if result.responder is None:
                    await self._past_silence(trace, hop, address)
                return None
            if both_ends or other not in self:
                await stitch(trace, tree, hop, back_to=hop - both_ends, stop_set=self)
        except Abandoned:
            return None
        untested = (address, other) not in self._tested and address not in graph.faces
        if other != address and stranger and stretch.near and untested:
            self._tested.add((address, other))
            if await is_two_faced(tracer, tree, trace, hop, stretch.near, address):
                graph.faces.setdefault(address, {})
                graph.faces.setdefault(other, {})
        if not stranger or identity(other) == identity(address):
            graph.add_siblings(address, other, terminal=False)
        return other

    async def _past_silence(self, trace: Trace, hop: int, address: Address) -> None:
        """A silent branch hides nothing but itself, unless what follows it is new."""
        tree = self._tree
        if address in tree.onward and (far := tree.onward[address].far):
            await trace.probe(hop + 1, "branch", None, far, 0.5)
            if hop + 1 in trace.routers and trace.routers[hop + 1] not in tree.onward:
                await stitch(trace, tree, hop + 1)

    async def _try_gap(self, near: Address, vantage: int, hop: int) -> None:
        """A silent router may have siblings that answer."""
        tracer, tree = self._tracer, self._tree
        trace = Trace(tracer, tracer.optional_flow(vantage, tree.prefix, tree.priority))
        with suppress(Abandoned):
            await trace.probe(hop, "branch", self._fans[tracer.ledger.identity(near)])
            if hop in trace.routers and trace.routers[hop] not in tree.onward:
                await stitch(trace, tree, hop)
