"""Doubletree's walk: follow one flow until it joins its tree, probing only where in doubt."""

from typing import NamedTuple

from hopfleet.core.addresses import Address, share_a_link
from hopfleet.core.probes import Outcome
from hopfleet.core.tasks import Task
from hopfleet.plan import constants
from hopfleet.plan.census.trace import is_from_host
from hopfleet.plan.forecast import Advice, Step
from hopfleet.plan.graph import THE_TARGET, Between, Interface, Link
from hopfleet.plan.probing import Flow
from hopfleet.plan.proving import router_of
from hopfleet.plan.tracer import Tracer
from hopfleet.plan.tree import Evidence, Tree, network_of


class _Leg(NamedTuple):
    near: Interface
    far: Interface
    between: Between
    evidence: Evidence
    hop: int | None = None  # of `near`, if both ends answered
    proof: Task[bool] | None = None


class Walk:
    def __init__(self, tracer: Tracer, tree: Tree, flow: Flow, step: str) -> None:
        self._tracer, self._graph = tracer, tracer.graph
        self._tree, self._flow, self._step = tree, flow, step
        self._replies: dict[int, Interface] = {}
        self._nameless: dict[int, Address | None] = {}
        self._beyond = constants.LONGEST_PATH + 1  # the first hop that is known to be past the end

    async def run(self, start: Interface, hop: int, *, insist: bool = False) -> list[Link] | None:
        """Add the flow's way from `start` to the tree, and return the links that it measured.

        None if it cannot be told. With `insist`, any way will do for a flow that takes several.
        """
        self._read()
        for _ in range(constants.TRIES):
            if (legs := await self._follow(start, hop)) is None:
                return None
            unproven = [leg for leg in legs if leg.proof and not await leg.proof]
            is_heard = not legs or await self._is_heard(legs[-1])
            silences = self._nameless
            self._read()
            if silences != self._nameless:  # a proof has found one of them untrue
                continue
            if is_heard and all(self._will_do(leg, insist) for leg in unproven):
                return self._commit(legs)
            break
        return None

    def _will_do(self, leg: _Leg, insist: bool) -> bool:
        """Behind a per-packet balancer nothing can be proved, and a doubted link beats none."""
        pair = leg.near.address, leg.far.address, len(leg.between)
        is_needed = insist or not leg.far.before or not leg.near.after
        return is_needed and (insist or pair in self._tracer.proving.doubted)

    async def _is_heard(self, leg: _Leg) -> bool:
        """Silence ends a path at a new place only if it lasts, and the router still answers."""
        tree, hop, flow = self._tree, leg.hop, self._flow
        if leg.far is not self._graph.end or hop is None or leg.near.node in tree.next:
            return True
        if tree.goal and leg.near.node is tree.goal.node:
            return True
        is_last_hop = leg.near in tree.destination.last_hops or self._faces_goal(leg.near)
        is_before_goal = tree.goal is not None and leg.near.node in tree.goal.node.before
        has_gap = hop + 1 < self._beyond <= constants.LONGEST_PATH and not is_last_hop
        is_lossy = leg.near.address in tree.destination.lossy_after
        tries = constants.MOST_TRIES if is_lossy else 2 * constants.FEW_TRIES * has_gap
        if tree.goal and not await self._insist(hop + 1, tree.goal, tries):
            return False
        if is_before_goal and tree.goal and tree.goal.node in tree.next:
            # Either may come before a silent last hop, which takes a few flows to believe.
            tree.early_ends[leg.near] += 1
            is_before_goal = tree.early_ends[leg.near] < constants.TRIES
        after = flow.results.get(hop + 1) if hop and self._beyond == hop + 1 else None
        if after and is_from_host(after) and after.id > flow.results[hop].id:
            return True
        # A path that ends this near is more likely filtered, unless the vantage is in that network.
        is_home = tree.goal is not None and network_of(tree.goal) == network_of(leg.near)
        is_home &= flow.vantage in self._tracer.far_sighted
        if (
            not hop
            or is_before_goal
            or (hop <= constants.OWN_HOPS and not (is_last_hop or is_home))
        ):
            return False
        if hop >= constants.LONGEST_PATH:  # it has run out of hops, and not of routers
            return False
        if self._beyond <= hop + 1:
            # The route may have grown longer since, and a filter may pass one address only.
            is_old = hop in flow.results and flow.results[self._beyond].id < flow.results[hop].id
            is_refused = not is_from_host(flow.results[self._beyond])
            if is_old and not is_last_hop:
                footprint = [(leg.near.address if is_refused else None, 0.9)]
                if await self._tracer.ask(flow, hop + 1, footprint, self._step):
                    return False
            return is_last_hop or not (
                is_refused and flow.target != self._tracer.flows.address(flow.prefix)
            )
        await self._tracer.ask(self._flow, hop + len(leg.between) + 1, [(None, 0.9)], self._step)
        for _ in range(constants.FEW_TRIES):
            if await self._tracer.ask(flow, hop, [(leg.near.address, 0.9)], self._step):
                return True
            await self._tracer.prober.sleep(constants.REFILL_S)
        return False

    def _faces_goal(self, interface: Interface) -> bool:
        """Whether it is the last hop's side toward a vantage that hangs on it. Paths from there
        to elsewhere leave by the link that others arrive on."""
        goal = self._tree.goal
        return goal is not None and (
            interface.identity == goal.identity
            or any(
                share_a_link(far.address, each.address) and far is not each
                for far, _ in interface.after
                for each in goal.node.interfaces
            )
        )

    async def _insist(self, hop: int, goal: Interface, tries: int) -> bool:
        """Whether a hop stays silent, where a last hop with a tight limit may be."""
        tracer, flow = self._tracer, self._flow
        for _ in range(tries if hop < self._beyond else 0):
            await tracer.prober.sleep(constants.REFILL_S * (0.5 + tracer.random.random()))
            await tracer.ask(flow, hop, [(goal.address, 0.5), (None, 0.5)], self._step)
            if flow.results[hop].responder:
                return False
        return True

    def _read(self) -> None:
        results, target = self._flow.results, self._flow.target
        replies: dict[int, Interface] = {}
        nameless: dict[int, Address | None] = {}
        for hop, result in results.items():
            if address := router_of(result):
                # The router before one that answers twice forwards expired packets.
                if self._tracer.is_early(result) or router_of(results.get(hop + 1)) == address:
                    nameless[hop] = None
                else:
                    replies[hop] = self._graph.interface(address)
            elif result.outcome is Outcome.UNANSWERED:
                nameless[hop] = None
            elif result.outcome is Outcome.TIME_EXCEEDED:
                nameless[hop] = THE_TARGET if result.responder == target else result.responder
            else:
                self._beyond = min(self._beyond, hop)
        self._replies, self._nameless = replies, nameless

    async def _follow(self, at: Interface, hop: int) -> list[_Leg] | None:
        tree = self._tree
        head = Step(at.node, hop, None, None)
        legs: list[_Leg] = []
        for _ in range(3 * constants.LONGEST_PATH):
            tree.refresh()
            hop = head.hop
            if head.node is not at.node:
                head = Step(at.node, hop, None, None)
            # The next reply, and the first hop on the way to it that was not asked.
            last, free = min([h for h in self._replies if h > hop], default=0), hop + 1
            while free in self._nameless:
                free += 1
            if self._ends_at(at, hop, free, last):
                return [*legs, self._last_leg(at, hop, free)]
            if last == free:
                legs.append(leg := self._measured_leg(at, hop, last))
                at = leg.far
                head = Step(at.node, last, leg.near.node.arcs.get((at.node, leg.between)), head)
            elif not last and at.node in tree.next:
                return legs
            elif (advice := self._advise(head, free, last)).hop:
                await self._ask(advice, hop, free, last)
            elif not last:
                return legs + _inferred_legs(advice.path, Evidence.GUESSED)
            else:
                at, head = self._replies[last], advice.path[-1]
                link = next(each for each in at.before if each.arc is head.arc)
                evidence = Evidence.MEASURED if at.names_link else Evidence.BRIDGED
                legs += _inferred_legs(advice.path[:-1], Evidence.BRIDGED)
                legs.append(_Leg(link.near, at, link.between, evidence))
        return None

    def _measured_leg(self, near: Interface, hop: int, far_hop: int) -> _Leg:
        far, tracer, proof = self._replies[far_hop], self._tracer, None
        between = tuple([self._nameless[h] for h in range(hop + 1, far_hop)])
        if hop and not any(between) and not _equivalent(near, far, between):
            proof = tracer.tasks.spawn(tracer.proving.prove(self._flow, hop, far_hop))
        return _Leg(near, far, between, Evidence.MEASURED, hop, proof)

    def _advise(self, head: Step, free: int, last: int) -> Advice:
        tree, nameless, forecast = self._tree, self._nameless, self._tracer.forecast
        if tree.loops:  # a reply from further on may be from any turn
            before = free + 1
        elif not last:
            silent = sorted(hop for hop, shown in nameless.items() if hop > free and not shown)
            before = min([self._beyond, *silent[1:]])
            if before <= constants.LONGEST_PATH:
                before = (free + before + 1) // 2
        elif not (reply := self._replies[last]).before:
            return Advice([], max(hop for hop in range(free, last) if hop not in nameless))
        elif advice := forecast.bridge(tree, head, reply, last, nameless):
            return advice
        else:
            before = last
        must_probe = tree.loops or max(self._flow.results, default=0) > head.hop
        advice = forecast.look_ahead(tree, head, nameless, before, must_probe=must_probe)
        return advice if advice.hop or advice.path else Advice([], free)

    async def _ask(self, advice: Advice, hop: int, free: int, last: int) -> None:
        tracer, flow = self._tracer, self._flow
        further = []
        if not last and advice.hop == free > hop + 1:  # silences are waited out together
            look = constants.SHORT_LOOK if free <= hop + constants.SHORT_LOOK else constants.LOOK
            further = [
                tracer.prober.probe(flow, later, [(None, 0.8)], (self._step, flow.prefix))
                for later in range(free + 1, min(hop + look + 1, self._beyond))
                if later not in flow.results
            ]
        await tracer.ask(flow, advice.hop, advice.footprint, self._step)
        for result in further:
            tracer.hear(flow, await result)
        self._read()

    def _ends_at(self, at: Interface, hop: int, free: int, last: int) -> bool:
        tree, goal = self._tree, self._tree.goal and self._tree.goal.node
        if at.node is goal:
            return True
        if tree.loops and last == free and (after := self._replies[last]).node is not goal:
            passed = [reply.node for h, reply in self._replies.items() if h <= hop]
            return after.node in passed or self._is_way_back(at, after)
        if last or at.node in tree.next:
            return False
        named = [h for h in range(hop + 1, free) if self._nameless[h]]
        is_likely = at in tree.destination.last_hops or bool(
            goal and not at.after and not at.node.before.isdisjoint(goal.before)
        )
        look = constants.SHORT_LOOK if is_likely else constants.LOOK
        return free >= self._beyond or free - max(named, default=hop) > look

    def _is_way_back(self, at: Interface, after: Interface) -> bool:
        """In a loop, the two ends of one link. But where the router before the last hop answers
        from its egress, the way in looks the same."""
        last_hops = self._tree.destination.last_hops
        if not share_a_link(at.address, after.address):
            return False
        ways_in = self._tree.goal.before if self._tree.goal else []
        is_egress = any(share_a_link(each.near.address, each.far.address) for each in ways_in)
        return at in last_hops or not (is_egress or after in last_hops)

    def _last_leg(self, at: Interface, hop: int, free: int) -> _Leg:
        between = [self._nameless[h] for h in range(hop + 1, free)]
        while between and between[-1] is None:
            between.pop()
        return _Leg(at, self._graph.end, tuple(between), Evidence.MEASURED, hop)

    def _commit(self, legs: list[_Leg]) -> list[Link]:
        tracer, tree, graph = self._tracer, self._tree, self._graph
        links = [_equivalent(*leg[:3]) or graph.link(*leg[:3]) for leg in legs]
        if legs and legs[-1].far is graph.end and tree.goal and not tree.loops:
            last_hop = legs[-1].near
            if graph.join_leaves(last_hop, tree.goal):
                tracer.prober.note("siblings", last_hop.address, tree.goal.address, True)
        tree.refresh()
        arc = earlier = None
        for link, leg in zip(links, legs, strict=True):
            if leg.evidence is Evidence.MEASURED or link.near.node not in tree.next:
                is_new = tracer.grow(tree, link, leg.evidence)
                if is_new and leg.evidence is not Evidence.GUESSED and leg.far is not graph.end:
                    tracer.stretches.learn(link.arc, arc, earlier)
            if leg.hop is not None:
                tree.sight(link.near, (self._flow.vantage, leg.hop))
            arc, earlier = link.arc, arc
        for link in links:
            tree.mend(link.far)
        return [link for link, leg in zip(links, legs, strict=True) if leg.hop is not None]


def _inferred_legs(path: list[Step], evidence: Evidence) -> list[_Leg]:
    links = [step.arc.links[0] for step in path if step.arc]
    return [_Leg(link.near, link.far, link.between, evidence) for link in links]


def _equivalent(near: Interface, far: Interface, between: Between) -> Link | None:
    """A known link that says the same: a hub's ways in need not be paired with all ways out."""
    if link := near.after.get((far, between)):
        return link
    arc = near.node.arcs.get((far.node, between))
    if arc and far in arc.interfaces and len(near.after) >= constants.PAIRINGS:
        return next(link for link in arc.links if link.far is far)
    return None
