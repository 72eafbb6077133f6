"""Doubletree's walk: follow one flow until it joins its tree, probing only where in doubt."""

from collections.abc import Iterator
from dataclasses import replace
from typing import NamedTuple

from hopfleet.core.findings import Ending
from hopfleet.core.tasks import Future, Task
from hopfleet.planner import constants
from hopfleet.planner.forecasting.forecast import Advice, Step
from hopfleet.planner.model.graph import Arc, Between, Interface, Link, network_of
from hopfleet.planner.model.tree import Evidence, Tree
from hopfleet.planner.paths.tracing.reading import Reading
from hopfleet.planner.paths.tracing.silences import placing_probe
from hopfleet.planner.paths.tracing.tracer import Tracer
from hopfleet.planner.probing import Flow, Footprint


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
        self._reading = Reading(tracer, tree, flow, step)
        self._waited_for: set[Interface] = set()
        self._is_mending = False

    async def run(
        self, start: Interface, hop: int, *, insist: bool = False, must_join: bool = False
    ) -> list[Link] | None:
        """Add the flow's way from `start` to the tree, and return the links that it measured.

        None if it cannot be told. With `insist`, any way will do for a flow that takes several.
        If it `must_join`, it may not give the tree a new end.
        """
        self._reading.update()
        for _ in range(constants.PASSES):
            if (legs := await self._place_silences(start, hop)) is None:
                return None
            if must_join and legs and self._is_new_end(legs[-1]):
                return None
            unproven = [leg for leg in legs if leg.proof and not await leg.proof]
            is_heard = not legs or await self._holds(legs[-1])
            silences = self._reading.nameless
            self._reading.update()
            if silences != self._reading.nameless:  # a proof has found one of them untrue
                continue
            if is_heard and all(self._will_do(leg, insist) for leg in unproven):
                self._tracer.recurring.prove_links(self._flow)
                return self._commit(legs)
            break
        return None

    async def _place_silences(self, start: Interface, hop: int) -> list[_Leg] | None:
        """The flow's way, once no silence on it rests on an inferred distance."""
        legs = await self._follow(start, hop)
        while legs and not self._tree.loops:
            if not (probe := placing_probe(self._tree, self._reading, hop, self._steps(legs))):
                break
            await self._tracer.ask(self._flow, *probe, self._step)
            self._reading.update()
            legs = await self._follow(start, hop)
        return legs

    def _steps(self, legs: list[_Leg]) -> Iterator[Arc | int]:
        """A vantage's first path goes on along the tree."""
        self._tree.refresh()
        for leg in legs:
            arc = leg.hop is None and leg.near.node.arcs.get((leg.far.node, leg.between))
            yield arc or len(leg.between) + 1
        if self._step == "span":
            yield from self._tree.reference_path(legs[-1].far.node)

    def _is_new_end(self, last: _Leg) -> bool:
        tree, node = self._tree, last.near.node
        is_known = tree.ends_at(node) or (tree.goal is not None and node is tree.goal.node)
        return last.far is self._graph.end and not is_known

    async def _holds(self, last: _Leg) -> bool:
        if last.far is not self._graph.end or last.hop is None:
            return True
        holds = await self._reading.is_true_end(last.near, last.hop, len(last.between))
        if holds and (goal := self._tree.goal) and last.near.node is not goal.node:
            self._tracer.proving.note_silences(self._flow, range(last.hop + 1, last.hop + 2))
        return holds

    def _will_do(self, leg: _Leg, insist: bool) -> bool:
        """Behind a per-packet balancer nothing can be proved, and a doubted link beats none.
        Behind heavy loss, another flow would only pay as much to find the same."""
        pair, proving = (leg.near.address, leg.far.address, len(leg.between)), self._tracer.proving
        if (
            pair in proving.unheard
            and not leg.between
            and self._flow.vantage not in proving.unsteady
        ):
            return True
        is_needed = insist or not leg.far.before or not leg.near.after
        return is_needed and (insist or pair in proving.doubted)

    async def _follow(self, at: Interface, hop: int) -> list[_Leg] | None:
        tree = self._tree
        head = Step(at.node, hop, None, None)
        legs: list[_Leg] = []
        loops = tree.loops
        for _ in range(3 * constants.LONGEST_PATH):
            if await self._has_met_recurring(at, legs):
                return None
            tree.refresh()
            if not loops and (tree.loops or self._finds_loop()):
                return None
            hop = head.hop
            if head.node is not at.node:
                head = Step(at.node, hop, None, None)
            # The next reply, and the first hop on the way to it that was not asked.
            last, free = min([h for h in self._reading.replies if h > hop], default=0), hop + 1
            while free in self._reading.nameless:
                free += 1
            if self._reading.may_turn_back(at, hop):
                await self._ask(Advice([], hop + 2, [(at.address, 0.5)]), hop, free, last)
                continue
            if self._reading.ends_at(at, hop, free, last):
                if (goal := tree.goal) and not tree.loops and self._step in ("span", "graft"):
                    if await self._is_first_pass(at, hop, goal):
                        continue
                    if await self._has_met_recurring(at, legs):
                        return None
                if legs and (near_hop := await self._turns_at(legs[-1], hop)):
                    return [*legs[:-1], self._last_leg(legs[-1].near, near_hop, near_hop + 1)]
                return [*legs, self._last_leg(at, hop, free)]
            if last == free:
                legs.append(leg := self._measured_leg(at, hop, last))
                at = leg.far
                head = Step(at.node, last, leg.near.node.arcs.get((at.node, leg.between)), head)
            elif not last and at.node in tree.next:
                if free > hop + 1 or not self._mends(at):
                    return legs
                await self._ask(Advice([], free), hop, free, last)
            elif last and self._is_untied(last):
                await self._tie(last)
            elif footprint := self._on_branch(at, free - hop):
                await self._ask(Advice([], free, footprint), hop, free, last)
            elif (advice := self._advise(head, free, last)).hop:
                await self._ask(advice, hop, free, last)
            elif self._is_refuted(advice.path):
                await self._ask(Advice([], free), hop, free, last)
            elif not last:
                return legs + _inferred_legs(advice.path, Evidence.GUESSED)
            else:
                at, head = self._reading.replies[last], advice.path[-1]
                link = next(each for each in at.before if each.arc is head.arc)
                evidence = Evidence.MEASURED if at.names_link else Evidence.BRIDGED
                legs += _inferred_legs(advice.path[:-1], Evidence.BRIDGED)
                legs.append(_Leg(link.near, at, link.between, evidence))
        return None

    async def _turns_at(self, leg: _Leg, far_hop: int) -> int | None:
        """The leg's first hop, if it only comes back to that router from a loop's silent one. No
        address shows that, and the census has tested only the branch that its own flow took."""
        tree, test = self._tree, self._tracer.leads_back
        if not (tree.loops and leg.between and leg.hop and test):
            return None
        if tree.has_ended_at(leg.far) or leg.far in tree.destination.last_hops:
            return None
        return leg.hop if await test(self._flow, range(leg.hop + 1, far_hop + 1)) else None

    async def _is_first_pass(self, at: Interface, hop: int, goal: Interface) -> bool:
        """Whether the flow comes to the last hop's router again, as in another VRF."""
        recurring = self._tracer.recurring
        if at is not goal and not (at.node is goal.node and self._graph.is_listed(at)):
            return False
        aliases = {each.address for each in goal.node.interfaces}
        # A firewall between the two may be silent. Elsewhere a silence may be a late refusal's.
        is_odd = at not in self._tree.destination.last_hops and self._tree.ending <= Ending.REACHED
        await recurring.look_past(self._flow, hop, at.address, aliases, silent=int(is_odd))
        if is_first := at is not goal and at.address in recurring.first_passes:
            self._graph.part(at, goal)
        return is_first

    async def _has_met_recurring(self, at: Interface, legs: list[_Leg]) -> bool:
        """Whether it has taken such an address for a router, so that another walk must try."""
        recurring, tree = self._tracer.recurring, self._tree
        if trial := recurring.suspicion(self._flow):
            await trial
            self._reading.update()
        if not recurring.addresses:
            return False
        if tree.goal and tree.goal.address in recurring.addresses:
            tree.goal = None
        return any(each.address in recurring.addresses for each in (at, *[k.near for k in legs]))

    def _is_refuted(self, path: list[Step]) -> bool:
        """The graph keeps the gaps that have fallen, and the links that a recurring address had
        before it was found out."""
        recurring = self._tracer.recurring.addresses
        if any(self._has_fallen(k) for at in path if at.arc for k in at.arc.links[:1]):
            return True
        return bool(recurring) and any(
            k.address in recurring for at in path for k in at.node.interfaces
        )

    def _has_fallen(self, link: Link) -> bool:
        fallen = link.between and self._tracer.proving.fallen
        return bool(fallen and (link.near.address, link.far.address, len(link.between)) in fallen)

    def _mends(self, at: Interface) -> bool:
        """Whether to go on along the tree, since its way on was seen from behind a per-packet
        balancer. A few of the vantages that have met none try."""
        tracer, tree = self._tracer, self._tree
        if self._step != "span" or not tracer.proving.doubted:
            return False
        if not self._is_mending and (
            tree.mendings >= constants.STRIKES or self._flow.vantage in tracer.proving.unsteady
        ):
            return False
        if not any(map(tracer.is_doubted, tree.reference_path(at.node))):
            return False
        tree.mendings += not self._is_mending
        self._is_mending = True
        return True

    def _on_branch(self, at: Interface, length: int) -> Footprint:
        """Who should answer next, if a search has found one of the last map's branches again. The
        map lists a branch only as far as it was measured."""
        tree, tracer = self._tree, self._tracer
        if self._step != "branch" or not tree.last or at.node in tree.next:
            return ()
        fars = [k.far for k in tree.last.links.get(at.node, ()) if k.arc.length == length]
        has_room = all(tracer.may_search(far.address) for far in fars)
        return [(far.address, 0.9 / len(fars)) for far in fars if has_room]

    def _finds_loop(self) -> bool:
        """One that the census's vantage did not see. In the last network it is every flow's end."""
        loop, goal = self._reading.loop(), self._tree.goal
        self._tree.loops = goal is not None and network_of(goal) in map(network_of, loop)
        return bool(loop)

    def _is_untied(self, hop: int) -> bool:
        reply = self._reading.replies[hop]
        is_new = not (reply.before or reply in self._waited_for or self._tree.loops)
        return is_new and hop - 1 not in self._flow.results

    async def _tie(self, hop: int) -> None:
        """Find the link into a new interface. It often comes from a hub, in whose queue every walk
        that meets it would ask the same. So one does, ahead of the queue, and the others wait."""
        tracer, far = self._tracer, self._reading.replies[hop]
        self._waited_for.add(far)
        if tying := tracer.tying.get(far):
            return await tying
        tracer.tying[far] = tying = Future()
        flow, near = replace(self._flow, rank=0), None
        try:
            near = await tracer.ask(flow, hop - 1, (), self._step)
            self._flow.results = flow.results
            self._reading.update()
        finally:
            tracer.pairings.start(self._link_in(flow, near, far, hop, tying))

    async def _link_in(
        self, flow: Flow, near: Interface | None, far: Interface, hop: int, tying: Future[None]
    ) -> None:
        tracer = self._tracer
        if near and await tracer.proving.prove(flow, hop - 1, hop):
            self._graph.link(near, far, ())
        del tracer.tying[far]
        tracer.tasks.resolve(tying, None)

    def _measured_leg(self, near: Interface, hop: int, far_hop: int) -> _Leg:
        far, tracer, proof = self._reading.replies[far_hop], self._tracer, None
        between = tuple([self._reading.nameless[h] for h in range(hop + 1, far_hop)])
        # A doubted link is in the graph for want of better, and only a steady flow can prove it.
        mends = (
            self._is_mending and (near.address, far.address, len(between)) in tracer.proving.doubted
        )
        same = _equivalent(near, far, between)
        mends |= same is not None and self._has_fallen(same)
        is_unheard = (near.address, far.address, len(between)) in tracer.proving.unheard
        if hop and not any(between) and (mends or is_unheard or not same):
            # Walks of any rank may come to wait for it.
            work = tracer.proving.prove(replace(self._flow, rank=0), hop, far_hop)
            proof = tracer.tasks.spawn(work)
            if not mends and (known := same or _paired(near, far, between)):
                tracer.pairings.start(self._pair(near, far, between, proof))
                near, proof = known.near, None
        return _Leg(
            near, far, between, Evidence.MEASURED, hop, proof or self._gap(near, far, between, hop)
        )

    def _gap(
        self, near: Interface, far: Interface, between: Between, hop: int
    ) -> Task[bool] | None:
        """The test of a new silence at the start, or beside a router without an identity."""
        if None not in between or (hop and not any(between)) or _equivalent(near, far, between):
            return None
        hops = range(hop + 1, hop + 1 + len(between))
        return self._tracer.tasks.spawn(self._tracer.proving.bear_out(self._flow, hops))

    async def _pair(
        self, near: Interface, far: Interface, between: Between, proof: Task[bool]
    ) -> None:
        """One more link between two routers changes no tree, so no walk waits for it."""
        if await proof:
            self._graph.link(near, far, between)

    def _advise(self, head: Step, free: int, last: int) -> Advice:
        tree, nameless, forecast = self._tree, self._reading.nameless, self._tracer.forecast
        if tree.loops:  # a reply from further on may be from any turn
            before = free + 1
        elif not last:
            silent = sorted(hop for hop, shown in nameless.items() if hop > free and not shown)
            before = min([self._reading.beyond, *silent[1:]])
            if before <= constants.LONGEST_PATH:
                before = (free + before + 1) // 2
        elif not (reply := self._reading.replies[last]).before:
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
        # Silences are waited out together.
        if not last and (advice.hop == free > hop + 1 or free > hop + constants.SHORT_LOOK + 1):
            at, look = self._reading.replies.get(hop), constants.SHORT_LOOK
            if free > hop + look:
                look = min(
                    max(self._reading.look(at), constants.LONG_LOOK),
                    free - hop + constants.LONG_LOOK,
                )
            # A refusal may come too late to be waited for, and then each of these draws one.
            refuser = at.address if at and self._tree.ending is Ending.UNREACHABLE else None
            further = [
                tracer.prober.probe(flow, later, [(refuser, 0.8)], (self._step, flow.prefix))
                for later in range(free, min(hop + look + 1, self._reading.beyond))
                if later not in flow.results and later != advice.hop
            ]
        await tracer.ask(flow, advice.hop, advice.footprint, self._step)
        for result in further:
            tracer.hear(flow, await result)
        self._reading.update()

    def _last_leg(self, at: Interface, hop: int, free: int) -> _Leg:
        between = [self._reading.nameless[h] for h in range(hop + 1, free)]
        while between and between[-1] is None:
            between.pop()
        end, hops = self._graph.end, tuple(between)
        return _Leg(at, end, hops, Evidence.MEASURED, hop, self._gap(at, end, hops, hop))

    def _share_budget(self, end: Interface, goal: Interface) -> None:
        """Two ends of the paths to one prefix may be one router. But a filter, at which the paths
        to every origin end, must not make one of all their last hops."""
        tracer, graph = self._tracer, self._graph
        if end.node is not goal.node and graph.is_leaf(end.node) and graph.is_leaf(goal.node):
            if end.origin is None:
                end.origin = self._tree.destination.rank
            if end.origin == self._tree.destination.rank:
                tracer.prober.note("siblings", end.address, goal.address, True)

    def _commit(self, legs: list[_Leg]) -> list[Link]:
        tracer, tree, graph = self._tracer, self._tree, self._graph
        links = [_equivalent(*leg[:3]) or graph.link(*leg[:3]) for leg in legs]
        if legs and legs[-1].far is graph.end and tree.goal and not tree.loops:
            self._share_budget(legs[-1].near, tree.goal)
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
        for link in reversed(links):  # so that doubted steps further on close no cycle
            tracer.promote(tree, link)
        for link in links:
            tree.mend(link.far)
        for link in links[-2:]:
            tree.join_ends(link)
        return [link for link, leg in zip(links, legs, strict=True) if leg.hop is not None]


def _inferred_legs(path: list[Step], evidence: Evidence) -> list[_Leg]:
    links = [step.arc.links[0] for step in path if step.arc]
    return [_Leg(link.near, link.far, link.between, evidence) for link in links]


def _equivalent(near: Interface, far: Interface, between: Between) -> Link | None:
    """A known link that says the same: a hub's ways in need not be paired with all ways out."""
    if link := near.after.get((far, between)):
        return link
    return _paired(near, far, between) if len(near.after) >= constants.PAIRINGS else None


def _paired(near: Interface, far: Interface, between: Between) -> Link | None:
    """A link to `far` from any interface of the router."""
    arc = near.node.arcs.get((far.node, between))
    if arc and far in arc.interfaces:
        return next(link for link in arc.links if link.far is far)
    return None
