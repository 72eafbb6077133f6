"""The MDA's search for further next hops, done once in the fleet for each stretch of routers."""

import math
from collections import Counter, defaultdict
from collections.abc import Container
from contextlib import suppress
from dataclasses import dataclass, field
from itertools import cycle, islice

from hopfleet.core.addresses import Address
from hopfleet.core.bookings import NAMELESS
from hopfleet.core.probes import Outcome, Result
from hopfleet.core.tasks import Group
from hopfleet.evidence.rules import flows_needed
from hopfleet.planner import constants
from hopfleet.planner.model.graph import THE_TARGET, Arc, Interface, Node, key_of
from hopfleet.planner.model.tree import Place, Tree
from hopfleet.planner.paths.steps import effort
from hopfleet.planner.paths.steps.effort import Aim, flows_due, stopping_point, width
from hopfleet.planner.paths.steps.last_branches import find_branches, lacking
from hopfleet.planner.paths.steps.pairing import bundles, likely_links
from hopfleet.planner.paths.tracing.proving import router_of
from hopfleet.planner.paths.tracing.stepping import step_from
from hopfleet.planner.paths.tracing.tracer import Tracer
from hopfleet.planner.paths.tracing.walk import Walk
from hopfleet.planner.probing import Flow, Unsent

STEP = "search"
AT_TARGET = 2  # flows at once; more to one address would take turns, and hold up their waves
SERVED_S = 3.0  # that a search waits for the flows of the router before


@dataclass(slots=True, eq=False)
class _Tally(Aim):
    at: Interface = field(kw_only=True)
    claimed: list[int] = field(default_factory=list)
    resting: list[tuple[Flow, int]] = field(default_factory=list)  # last heard here, at that hop
    worth: float = 0.0
    has_new_arc: bool = False
    is_running: bool = False
    care: float = 1
    missed: int = 0  # of those that were sent
    passed: int = 0  # flows, whatever they were sent for
    pending: int = 0
    lacks: set[Interface] = field(default_factory=set)  # next hops that it is thought to have
    sides: dict[Arc, bool] = field(default_factory=dict)  # see `effort.doubted_sides`
    lacks_since: int = 0  # so many had passed


def _leads_to(near: Node, far: Interface) -> bool:
    arc = near.arcs.get((far.node, ()))
    return arc is not None and far in arc.interfaces


class Search:
    """A router gets flows for two reasons. An arc needs enough to show all its parallel links,
    counted over all trees. And on the way to a router further on it may balance in a new way, so
    the first tree that has such a *stretch* searches it. The map lends its branches to the rest."""

    def __init__(self, tracer: Tracer, tree: Tree, prefixes: int = 0) -> None:
        self._tracer, self._tree, self._prefixes = tracer, tree, prefixes
        self._tallies: dict[Node, _Tally] = {}
        self._explained = Counter[int]()  # flows of each vantage
        self._hits_roamed: set[bool] = set()
        self._to_target = 0  # flows under way to its own address
        self._passers = defaultdict[tuple[Node, int], list[Address]](list)  # targets, by vantage
        self._revisited: set[Node] = set()
        self._judged: set[Arc] = set()
        self._endless = tree.destination.endless
        self._revisions = tree.revisions
        self._group = Group(tracer.tasks)

    async def run(self) -> None:
        tracer, tree = self._tracer, self._tree
        if tree.last:
            tree.last.refresh()
        elif any(arc.flows == 1 for arc in tree.fresh):
            await tracer.prober.sleep(constants.IDENTITY_S)
        for _ in range(constants.PASSES):
            self._enrol()
            await self._group.finish()
            tree.refresh()
            loose, tree.loose = dict.fromkeys(tree.loose), []
            await tracer.tasks.gather(self._tie(each, tree) for each in loose)
            for arc, fars in likely_links(tracer.graph, tree):
                self._enrol()
                self._look_for(arc, fars)
            for tally in self._tallies.values():  # changes of identity may have widened its arcs
                if self._lacks(tally) > 0:
                    self._start(tally, is_served=False)
            await self._group.finish()
            if not (tree.fresh or tree.loose):
                break
        self._settle()

    async def enter(self, entrances: list[Interface]) -> None:
        """Give a tail the ways from these routers of its base, and search what is new."""
        tail, base = self._tree, self._tree.base
        assert base

        def is_idle(node: Node) -> bool:
            """It seems to lead only into the tail, and is dear to make sure of."""
            fars = [arc.far for arc in base.next.get(node, ())]
            return all(far in tail.next and self._tracer.is_hot(far.interfaces[0]) for far in fars)

        tail.refresh()
        wanted = [each for each in entrances if not is_idle(each.node)]
        # A vantage that passes a router of the tail before its ingress must not go on and back.
        passed = (k for node in tail.next for k in self._tracer.graph.alike(node.interfaces[0]))
        wanted += {k.node: k for k in passed if k.node in base.outside}.values()
        await self._tracer.tasks.gather(self._tie(each, base) for each in dict.fromkeys(wanted))
        if tail.fresh:
            await self.run()

    async def _serve(self, tally: _Tally, is_served: bool) -> None:
        """Flows that pass a router go on to serve those after it, so those wait a little."""
        tracer = self._tracer
        until = tracer.prober.now + SERVED_S * is_served
        while tracer.prober.now < until and self._expects_flows(tally):
            await tracer.prober.sleep(constants.REPRICE_S)
        for wave in range(constants.MOST_WAVES):
            await self._resume(tally)
            # Each wave that finds a link across a silence waits for its proof, so cheap ones grow.
            arcs = self._tree.next.get(tally.at.node, ())
            is_slow = any(arc.between and arc.far.price < constants.DEAR for arc in arcs)
            if not (flows := tally.wave(self._lacks(tally) * (1 + wave * is_slow))):
                break
            if not (places := self._places(self._tree, tally, flows)):
                break
            await tracer.tasks.gather(self._send(tally, place) for place in places)
            self._enrol()
        self._enrol()
        tally.is_running = False
        # A successor's tree has one flow's way, so it must search a fork again to reach the rest.
        is_plain = len(self._tree.next.get(tally.at.node, ())) == 1
        if tally.claimed and is_plain and self._lacks(tally) <= 0:
            tracer.finish_searches(self._done(tally))

    def _expects_flows(self, tally: _Tally) -> bool:
        before = [self._tallies.get(arc.near) for arc in self._tree.ways_in(tally.at.node)]
        return self._lacks(tally) + tally.pending > 0 and any(k and k.is_running for k in before)

    async def _resume(self, tally: _Tally) -> None:
        """Flows that have been followed up to a router cannot miss it."""
        while (resting := tally.resting) and (lacks := self._lacks(tally)) > 0:
            flows = [resting.pop() for _ in range(min(math.ceil(lacks), len(resting)))]
            await self._tracer.tasks.gather(self._follow(tally, *each) for each in flows)

    async def _tie(self, loose: Interface, known_to: Tree) -> None:
        """Find a way on from a router that one of the two trees leads to."""
        tracer, tree = self._tracer, self._tree
        tally = self._tally(loose)
        for wanted in 1, 2, 4:  # each may wait out silences
            tree.refresh()
            if loose.node in tree.next or tally.hits >= constants.FLOW_TRIES:
                return
            places = self._places(known_to, tally, tally.wave(wanted))
            flows = await tracer.tasks.gather(self._send(tally, place) for place in places)
            # An address with several ways in makes no step, however many flows meet it.
            fars = {k.address for arc in known_to.next.get(loose.node, ()) for k in arc.interfaces}
            if any(k.responder in fars for flow in flows for k in flow.results.values()):
                return

    def _places(self, tree: Tree, tally: _Tally, flows: int) -> list[Place]:
        drawn = (self._tracer.draw_place(tree, tally.at.node) for _ in range(flows))
        places = self._tracer.steadiest(tree, list(filter(None, drawn)))
        if places and places[0][0] in self._tracer.vantages.slow and tally.worth:
            tally.worth = 0  # its own routers lie in every tree, so only their links are owed
            flows = max(min(flows, math.ceil(self._lacks(tally))), 0)
        return list(islice(cycle(places), flows))

    def _tally(self, at: Interface) -> _Tally:
        self._tree.refresh()
        care = effort.CARE if self._has_room(at.node) else 1
        return _Tally(at=at, care=care, promise=min(care, 2))

    def _has_room(self, node: Node) -> bool:
        """Whether the routers after it have."""
        arcs = self._tree.next.get(node, ())
        return all(self._tracer.may_search(arc.links[0].far.address) for arc in arcs)

    def _keys(self, arc: Arc) -> list[int]:
        """Of the arc with its present links, and of the stretch to each router further on."""
        near, end = arc.near.key, self._tracer.graph.end.node
        ahead = islice(self._tree.reference_path(arc.far), len(effort.LINK_WORTH))
        own = hash((near, arc.far.key, arc.length, len(arc.interfaces)))
        return [own, *[hash((near, each.far.key)) for each in ahead if each.far is not end]]

    def _enrol(self) -> None:
        """Start on the routers that the tree has gained."""
        tree, tallies, judged = self._tree, self._tallies, self._judged
        end = self._tracer.graph.end.node
        tree.refresh()
        fresh, tree.fresh = tree.fresh, []
        if self._revisions != tree.revisions:
            self._revisions = tree.revisions
            for node in [node for node, tally in tallies.items() if tally.at.node is not node]:
                tally = tallies.pop(node)
                tallies.setdefault(tally.at.node, tally)
        wanted: dict[Node, None] = {}
        claimed: list[int] = []
        for arc in fresh:
            if arc in judged or not tree.has(arc):
                continue
            judged.add(arc)
            node = arc.near
            if arc.far is end or not node.before:
                continue
            if node not in self._revisited and lacking(tree, node):
                self._revisited.add(node)
                stretch, passers = hash((*self._keys(arc)[:3],)), self._passing(node)
                self._group.start(self._revisit(arc.links[0].near, stretch, passers))
            if keys := self._claim(arc):
                claimed += keys
                wanted[node] = None
            if not tree.base and len(fork := tree.next[node]) > 1:
                tree.destination.sides.update(*[each.interfaces for each in fork])
            if (sides := effort.doubted_sides(tree, arc)) and self._has_room(node):
                tally = tallies[node] = tallies.get(node) or self._tally(arc.links[0].near)
                tally.sides.update(sides)
                wanted[node] = None
        self._tracer.begin_searches(claimed)
        for node in wanted:
            self._start(tallies[node], is_served=True)

    def _passing(self, node: Node) -> float:
        """The paths that pass a router, in prefixes from all vantages."""
        vantages = self._tree.passing(node).bit_count()
        return self._prefixes * vantages / len(self._tracer.graph.vantages)

    def _claim(self, arc: Arc) -> list[int]:
        """The keys that this tree takes on, if the fleet has yet to search here."""
        tree, node, searched = self._tree, arc.near, self._tracer.searched
        own, *stretches = self._keys(arc)
        is_new = own not in searched and arc.flows < stopping_point(len(arc.interfaces))
        shared = next((n for n, key in enumerate(stretches) if key not in searched), None)
        worth, keys = 0.0, []
        # Many trees pass a hub, and none should wait for it.
        if shared is not None and (is_new or tree.is_particular(node) or self._has_room(node)):
            while (turn := hash((node.key, node.searches))) in searched:  # all shards' count
                node.searches += 1
            passers = self._passing(node) if len(node.arcs) > 1 else 0
            worth = effort.worth(tree, arc, shared, passers)
            if effort.flows_worth([arc], worth):
                keys = stretches if worth >= 2**effort.THOROUGH else stretches[: shared + 1]
                keys += [turn] * (node not in self._tallies)
        if not (keys := [key for key in keys if key not in searched] + [own] * is_new):
            return []
        tally = self._tallies[node] = self._tallies.get(node) or self._tally(arc.links[0].near)
        tally.has_new_arc |= is_new
        tally.worth = max(tally.worth, worth, effort.first_worth(arc) * is_new)
        tally.claimed += keys
        searched.update(keys)
        return keys

    async def _revisit(self, at: Interface, stretch: int, prefixes: float) -> None:
        await find_branches(self._tracer, self._tree, at, stretch, prefixes)
        self._enrol()

    def _start(self, tally: _Tally, *, is_served: bool) -> None:
        if not tally.is_running:
            tally.is_running = True
            self._group.start(self._serve(tally, is_served))

    def _look_for(self, arc: Arc, fars: list[Interface]) -> None:
        """Search an arc's near router for those that it is not yet known to lead to."""
        tracer, near = self._tracer, arc.near
        unpaired = [far for far in fars if not _leads_to(near, far)]
        name = near.own_key, len(near.interfaces)  # a node that was parted is searched anew
        if keys := [key for k in unpaired if (key := tracer.claim(key_of(k.address), *name))]:
            tally = self._tallies.setdefault(near, self._tally(arc.links[0].near))
            tally.lacks.update(unpaired)
            tally.lacks_since = tally.passed
            tally.claimed += keys
            tracer.begin_searches(keys)
            self._start(tally, is_served=False)

    def _lacks(self, tally: _Tally, *, at_any_cost: bool = False) -> float:
        self._tree.refresh()
        arcs = self._tree.next.get(node := tally.at.node)
        if not arcs or self._tallies.get(node) is not tally:  # merged into another
            return 0
        if self._endless and not self._endless.isdisjoint(self._around(node)):
            return 0
        spent = 0 if at_any_cost else tally.missed + tally.waste
        thrift = 1 / (1 + spent / (tally.hits + tally.care))
        toll = max([self._toll(each) for arc in arcs for each in arc.between], default=1)
        lacking = effort.flows_worth(arcs, tally.worth * thrift / toll**2) - tally.passed
        if tally.has_new_arc and tally.passed < 2 * stopping_point(width(arcs)):
            for bundle in bundles(arcs):
                links, flows = width(bundle), sum([arc.flows for arc in bundle])
                lacking = max(lacking, (flows_due(bundle) - flows) * width(arcs) / links)
                if flows < stopping_point(links) / 2:
                    tally.promise = max(tally.promise, (3 * links - 1) * tally.care)
        is_easy = tally.missed <= tally.hits + constants.STRIKES
        if is_easy and (sides := [k for arc, k in tally.sides.items() if not self._tree.has(arc)]):
            if any(sides):
                lacking = max(lacking, effort.PIECES * stopping_point(width(arcs)) - tally.passed)
            elif len(arcs) == 1:  # a second side bears the fork out
                lacking = max(lacking, effort.THOROUGH - tally.passed)
        if not all(_leads_to(node, far) for far in tally.lacks):
            # The more it lacks, the sooner one shows. So the flows for one are enough for many.
            due = tally.lacks_since + flows_needed(width(arcs) + 1, effort.MISS / tally.care)
            lacking = max(lacking, due - tally.passed)
        return lacking - tally.pending

    def _around(self, node: Node) -> list[Node]:
        """It, the routers before it, and any that lead where it does: those may be its aliases."""
        fars = [arc.far for arc in self._tree.next[node]]
        return [arc.near for each in (node, *fars) for arc in self._tree.ways_in(each)]

    def _is_endless(self, node: Node) -> bool:
        """Its ingresses may each be a node, so wide ones around it count together."""
        onward, wide = self._tree.next, constants.MOST_NEXT_HOPS // 4
        if width(onward.get(node, [])) <= wide:
            return False
        forks = [onward[each] for each in {node, *self._around(node)} if each in onward]
        arcs = [arc for fork in forks if width(fork) > wide for arc in fork]
        fars = {(far, arc.between) for arc in arcs for far in arc.interfaces}
        return len(fars) > constants.MOST_NEXT_HOPS

    async def _send(self, aimed: _Tally, place: Place) -> Flow:
        """A new flow."""
        tracer, (vantage, hop) = self._tracer, place
        # Some go to the target's own address, which may be routed unlike the rest of its prefix.
        # Most do, while no other has got through.
        roam = bool(tracer.random.getrandbits(3)) != (needs_own := self._hits_roamed == {False})
        roam |= self._to_target >= AT_TARGET and not needs_own
        flow = tracer.flow(self._tree, vantage, roam=roam)
        # Many balancers hash only addresses, and let each further flow to one take the same way.
        if aimed.is_rare and (targets := self._passers.get((aimed.at.node, vantage))):
            flow.target, flow.drawn = tracer.random.choice(targets), None
        self._to_target += not roam
        passed = await self._follow(aimed, flow, hop)
        self._to_target -= not roam
        if aimed.at.node in passed:
            aimed.hits += 1
            self._hits_roamed.add(roam)
        else:
            aimed.missed += 1
            aimed.waste += sum([self._surcharge(flow, each) for each in flow.results.values()])
            await self._explain(flow)
        met = filter(None, map(router_of, flow.results.values()))
        if aimed.care > 1 and not all(map(tracer.may_search, met)):
            aimed.care = aimed.promise = 1
        return flow

    async def _explain(self, flow: Flow) -> None:
        """A flow that meets the tree at a distance that no branch has shows another branch, or
        that its vantage's path was inferred wrongly."""
        tracer, tree = self._tracer, self._tree
        reply = tracer.hear(flow, flow.results[hop := min(flow.results)]) if flow.results else None
        if not reply or tree.loops or self._explained[flow.vantage] >= constants.STRIKES:
            return
        tree.refresh()
        is_steady = reply.node in tree.next and tracer.is_steady(tree, flow.vantage)
        if is_steady and not tree.may_meet(reply.node, (flow.vantage, hop)):
            self._explained[flow.vantage] += 1
            with suppress(Unsent):
                await Walk(tracer, tree, flow, STEP).run(tracer.graph.vantages[flow.vantage], 0)

    def _surcharge(self, flow: Flow, result: Result) -> float:
        if reply := self._tracer.hear(flow, result):
            return reply.node.search_price - 1
        if result.outcome is not Outcome.TIME_EXCEEDED:
            return 0
        return self._toll(THE_TARGET if result.responder == flow.target else result.responder) - 1

    def _toll(self, address: Address | None) -> float:
        """The price of a reply from a tight router that has no identity, and so is no node."""
        prober, address = self._tracer.prober, NAMELESS if address == THE_TARGET else address
        if address is None or prober.learned_rate(address) is None:
            return 1
        return 1 + constants.HEAT_PRICE * prober.heat(address) ** 2

    async def _follow(self, first: _Tally, flow: Flow, hop: int) -> Container[Node]:
        """For as many hops as have a use for it. Returns the routers passed."""
        tracer, tallies = self._tracer, self._tallies
        passed: dict[Node, None] = {}  # a set's order would follow addresses in memory
        tally: _Tally | None = first
        with suppress(Unsent):
            while tally:
                tally.pending += 1
                try:
                    # The map counts a flow against a side only if it knows the router before.
                    is_doubted = any(tally.sides.values())
                    if is_doubted and hop not in flow.results and not tracer.is_hot(tally.at):
                        await tracer.ask(flow, hop, [(tally.at.address, constants.PASSING)], STEP)
                    links = await step_from(tracer, self._tree, flow, tally.at.node, hop, STEP)
                finally:
                    tally.pending -= 1
                if tally.has_new_arc:
                    tracer.counts.share(links)
                for node in [link.near.node for link in links]:
                    if node not in passed and node in tallies:
                        tallies[node].passed += 1
                    if node not in passed:
                        self._passers[node, flow.vantage].append(flow.target)
                    passed[node] = None
                    if self._is_endless(node):
                        self._endless.add(node)
                        tracer.endless.update(self._around(node))
                last = tracer.hear(flow, flow.results[hop := max(flow.results)])
                # A router that loops packets to itself answers at every hop, and makes no link.
                if not last or last.node in passed or hop >= constants.LONGEST_PATH:
                    break
                if flow.vantage in tracer.vantages.slow:  # others serve the next router sooner
                    break
                tally = tallies.get(last.node)
                if tally and self._lacks(tally) <= 0:
                    tally.resting += [(flow, hop)] * tally.has_new_arc  # which may yet grow wider
                    break
        # A search that counted on this flow has ended, and the flow may have shown further links.
        for tally in filter(None, map(tallies.get, passed)):
            if tally.has_new_arc and not tally.pending and self._lacks(tally) > 0:
                self._start(tally, is_served=False)
        return passed

    def _settle(self) -> None:
        tracer, done = self._tracer, []
        for tally in [each for each in self._tallies.values() if each.claimed]:
            if self._lacks(tally, at_any_cost=True) > tally.passed:  # let another tree try
                tracer.searched.difference_update(tally.claimed)
            else:
                done += self._done(tally)
        tracer.finish_searches(done)

    def _done(self, tally: _Tally) -> list[int]:
        """The keys of what it has searched."""
        tree, keys = self._tree, tally.claimed[:]
        for arc in tree.next.get(tally.at.node, ()):
            if tree.is_measured(arc) and tally.passed >= effort.THOROUGH:
                keys += self._keys(arc)[not tally.has_new_arc :]
        return keys
