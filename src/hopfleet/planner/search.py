"""The MDA's search for further next hops, done once in the fleet for each stretch of routers."""

import math
from contextlib import suppress
from dataclasses import dataclass, field
from functools import cache

from hopfleet.core.addresses import Address
from hopfleet.core.tasks import Group
from hopfleet.planner import constants
from hopfleet.planner.graph import Arc, Interface, Node
from hopfleet.planner.probing import Unsent
from hopfleet.planner.stepping import step_from
from hopfleet.planner.tracer import Tracer
from hopfleet.planner.tree import Place, Tree
from hopfleet.topology.rules import flows_needed


@cache
def stopping_point(known: int) -> int:
    """The flows after which one more of equally likely links would have shown."""
    return flows_needed(max(known, 1), constants.MISS)


def flows_due(bundle: list[Arc]) -> float:
    """The flows that it deserves. Past a silent router there are only branches to find."""
    price = bundle[0].far.price
    effort = (
        1 / price
        if bundle[0].between
        else max(math.pow(price, -constants.ARC_THRIFT), constants.LEAST_EFFORT)
    )
    links = sum([len(arc.interfaces) for arc in bundle])
    return effort * stopping_point(links)


@dataclass(slots=True, eq=False)
class Aim:
    """Flows that are sent to pass one router. Balancers before it lead some astray."""

    sent: int = 0
    hits: int = 0
    promise: int = 1  # links that may still be found, and no fewer than have been
    waste: float = 0.0  # what the others paid for heat

    @property
    def is_hopeless(self) -> bool:
        return self.sent + self.waste > constants.HOPELESS * (self.hits + self.promise)

    def wave(self, lacking: float) -> int:
        """How many to send now."""
        if lacking <= 0 or self.is_hopeless:
            return 0
        widest = min(constants.AIMED_TRIES + self.sent, constants.WIDEST_WAVE)
        flows = min(math.ceil(lacking * (self.sent + 1) / (self.hits + 1)), widest)
        self.sent += flows
        return flows


@dataclass(slots=True, eq=False)
class _Tally(Aim):
    at: Interface = field(kw_only=True)
    claimed: list[int] = field(default_factory=list)
    has_new_arc: bool = False
    is_running: bool = False
    passed: int = 0  # flows, whatever they were sent for
    pending: int = 0
    lacks: set[Node] = field(default_factory=set)  # next hops that it is thought to have
    vantages: int = 0  # a bit for each whose flow has passed


class Search:
    """A router gets flows for two reasons. An arc needs enough to show all its parallel links,
    counted over all trees. And where the routers that follow make a stretch that no tree has had,
    the router may balance in a new way: that is worth a few flows, and fewer if they are dear."""

    def __init__(self, tracer: Tracer, tree: Tree) -> None:
        self._tracer, self._tree = tracer, tree
        self._tallies: dict[Node, _Tally] = {}
        self._judged: set[Arc] = set()
        self._revisions = tree.revisions
        self._group = Group(tracer.tasks)

    async def run(self) -> None:
        tracer, tree = self._tracer, self._tree
        await tracer.prober.sleep(constants.IDENTITY_S)
        for _ in range(constants.TRIES):
            self._enrol()
            await self._group.finish()
            tree.refresh()
            loose, tree.loose = dict.fromkeys(tree.loose), []
            await tracer.tasks.gather(self._tie(k) for k in loose if k.node not in tree.next)
            self._pair()
            await self._group.finish()
            if not (tree.fresh or tree.loose):
                break
        self._settle()

    async def _serve(self, tally: _Tally, is_served: bool) -> None:
        """Flows that pass a router go on to serve those after it, so those wait a little."""
        tracer = self._tracer
        if is_served:
            await tracer.prober.sleep(constants.IDENTITY_S)
        for wave in range(constants.MOST_WAVES):
            # Each wave that finds a link across a silence waits for its proof, so cheap ones grow.
            arcs = self._tree.next.get(tally.at.node, ())
            is_slow = any(arc.between and arc.far.price < constants.DEAR for arc in arcs)
            if not (flows := tally.wave(self._lacks(tally) * (1 + wave * is_slow))):
                break
            asked, places = tally.vantages, []
            for _ in range(flows):
                if place := tracer.draw_place(self._tree, tally.at.node, asked * tally.has_new_arc):
                    asked |= 1 << place[0]
                    places.append(place)
            await tracer.tasks.gather(self._send(tally, place) for place in places)
            self._enrol()
        tally.is_running = False
        # A successor's tree has one flow's way, so it must search a fork again to reach the rest.
        if self._lacks(tally) <= 0 and len(self._tree.next.get(tally.at.node, ())) == 1:
            tracer.finish_searches(self._done(tally))

    async def _tie(self, loose: Interface) -> None:
        tracer, tree = self._tracer, self._tree
        for flows in constants.AIMED_WAVES:
            tree.refresh()
            if loose.node in tree.next:
                return
            places = filter(None, [tracer.draw_place(tree, loose.node) for _ in range(flows)])
            await tracer.tasks.gather(self._send(_Tally(at=loose), place) for place in places)

    def _keys(self, arc: Arc) -> tuple[int, int]:
        """Of the arc with its present links, and of the stretch that it begins."""
        stretch = [arc.near.key, arc.far.key]
        own = hash((*stretch, arc.length, len(arc.interfaces)))
        for _ in range(constants.STRETCH - 2):
            if arcs := self._tree.next.get(arc.far):
                arc = arcs[0]
                stretch.append(arc.far.key)
        return own, hash(tuple(stretch))

    def _enrol(self) -> None:
        """Start on the routers that the tree has gained."""
        tree, tallies, judged = self._tree, self._tallies, self._judged
        searched, end = self._tracer.searched, self._tracer.graph.end.node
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
            own, stretch = self._keys(arc)
            is_new = own not in searched and arc.flows < stopping_point(len(arc.interfaces))
            if is_new or (stretch not in searched and self._worth(node) >= 1):
                if node not in tallies:
                    tallies[node] = _Tally(at=arc.links[0].near)
                tallies[node].has_new_arc |= is_new
                keys = [key for key in (own, stretch) if key not in searched]
                tallies[node].claimed += keys
                claimed += keys
                searched.update(keys)
                wanted[node] = None
        self._tracer.begin_searches(claimed)
        served = {arc.far for node in wanted for arc in tree.next[node] if not arc.between}
        for node in wanted:
            self._start(tallies[node], is_served=node in served)

    def _start(self, tally: _Tally, *, is_served: bool) -> None:
        if not tally.is_running:
            tally.is_running = True
            self._group.start(self._serve(tally, is_served))

    def _pair(self) -> None:
        """A router that answers from its egress has a link for each way in and each way out."""
        tracer, tree = self._tracer, self._tree
        tree.refresh()
        egresses = {
            near: bundles
            for near, arcs in tree.next.items()
            if (bundles := [k for k in self._bundles(arcs) if k[0].far.is_egress]) and near.before
        }
        beside: dict[Node, dict[Node, None]] = {}  # each egress, those of its router
        for bundles in egresses.values():
            for bundle in bundles:
                for arc in bundle:
                    beside.setdefault(arc.far, {}).update({each.far: None for each in bundle})
        for near, bundles in egresses.items():
            if not tree.adopted.isdisjoint(near.interfaces):
                continue  # an earlier round has tried
            ways_out = {far: None for arcs in bundles for k in arcs for far in beside[k.far]}
            unpaired = [far for far in ways_out if (far, ()) not in near.arcs]
            if keys := [key for far in unpaired if (key := tracer.claim(far.key, near.own_key))]:
                tally = self._tallies.setdefault(near, _Tally(at=bundles[0][0].links[0].near))
                tally.lacks.update(unpaired)
                tally.claimed += keys
                tracer.begin_searches(keys)
                self._start(tally, is_served=False)

    def _bundles(self, arcs: list[Arc]) -> list[list[Arc]]:
        """The egresses of one router share its flows as parallel links do. They have one identity,
        or lead to one router."""
        bundles: list[list[Arc]] = []
        named: dict[Address | Node, list[Arc]] = {}
        for arc in arcs:
            names: list[Address | Node] = []
            if arc.far.is_egress and not arc.between:
                onward = self._tree.next.get(arc.far, ())
                names = [arc.links[0].far.identity, *[each.far for each in onward]]
            if not (bundle := next((named[name] for name in names if name in named), [])):
                bundles.append(bundle)
            bundle.append(arc)
            named |= dict.fromkeys(names, bundle)
        return bundles

    def _worth(self, node: Node) -> float:
        """The flows that a new stretch deserves."""
        if not self._tree.adopted.isdisjoint(node.interfaces):
            return 0
        arcs, neighbours = self._tree.next[node], len(node.arcs)
        width = sum([len(arc.interfaces) for arc in arcs])
        price = max([node.price / 2, *[arc.far.price for arc in arcs]])
        crossings = min([arc.flows for arc in arcs]) * math.sqrt(self._tracer.shards)
        familiarity = 1 + crossings / (constants.FAMILIAR * stopping_point(width))
        flows = constants.STRETCH_FLOWS * (width + 1) * math.log(2 + neighbours)
        if len(self._tracer.graph.interfaces) < constants.SMALL_GRAPH:
            flows *= 2
        return flows / math.pow(price, constants.STRETCH_THRIFT) / familiarity

    def _lacks(self, tally: _Tally) -> float:
        self._tree.refresh()
        arcs = self._tree.next.get(tally.at.node)
        if not arcs or self._tallies.get(tally.at.node) is not tally:  # merged into another
            return 0
        lacking = self._worth(tally.at.node) - tally.passed
        width = sum([len(arc.interfaces) for arc in arcs])
        if tally.has_new_arc and tally.passed < 2 * stopping_point(width):
            for bundle in self._bundles(arcs):
                links = sum([len(arc.interfaces) for arc in bundle])
                flows = sum([arc.flows for arc in bundle])
                lacking = max(lacking, (flows_due(bundle) - flows) * width / links)
                if flows < 2 * links:
                    tally.promise = max(tally.promise, 2 * links)
        if unpaired := sum([(far, ()) not in tally.at.node.arcs for far in tally.lacks]):
            lacking = max(lacking, stopping_point(width + unpaired) - tally.passed)
        return lacking - tally.pending

    async def _send(self, aimed: _Tally, place: Place) -> None:
        """One flow, for as many hops as have a use for it."""
        tracer, tallies = self._tracer, self._tallies
        vantage, hop = place
        # Some go to the target's own address, which may be routed unlike the rest of its prefix.
        flow = tracer.flow(self._tree, vantage, roam=bool(tracer.random.getrandbits(3)))
        passed: set[Node] = set()
        tally: _Tally | None = aimed
        with suppress(Unsent):
            while tally:
                tally.pending += 1
                try:
                    links = await step_from(tracer, self._tree, flow, tally.at.node, hop, "search")
                finally:
                    tally.pending -= 1
                if tally.has_new_arc:
                    tracer.counts.share(links)
                for node in [link.near.node for link in links]:
                    if node not in passed and node in tallies:
                        tallies[node].passed += 1
                        tallies[node].vantages |= 1 << vantage
                    passed.add(node)
                last = tracer.hear(flow, flow.results[hop := max(flow.results)])
                tally = tallies.get(last.node) if last and last.node not in passed else None
                if tally and self._lacks(tally) <= 0 and not self._is_unlike(tally, vantage):
                    break
        # A search that counted on this flow has ended, and the flow may have shown further links.
        for tally in filter(None, map(tallies.get, passed)):
            if tally.has_new_arc and not tally.pending and self._lacks(tally) > 0:
                self._start(tally, is_served=False)
        if aimed.at.node in passed:
            aimed.hits += 1
        else:
            replies = [tracer.hear(flow, result) for result in flow.results.values()]
            aimed.waste += sum([reply.node.price - 1 for reply in replies if reply])

    def _is_unlike(self, tally: _Tally, vantage: int) -> bool:
        met = tally.vantages
        return tally.has_new_arc and bool(met) and not met & ~self._tracer.unlike[vantage]

    def _settle(self) -> None:
        tracer, done = self._tracer, []
        for tally in self._tallies.values():
            if self._lacks(tally) > tally.passed:  # few flows came this way: let another tree try
                tracer.searched.difference_update(tally.claimed)
            else:
                done += self._done(tally)
        tracer.finish_searches(done)

    def _done(self, tally: _Tally) -> list[int]:
        """The keys of what it has searched."""
        tree, keys = self._tree, tally.claimed[:]
        for arc in tree.next.get(tally.at.node, ()):
            if tree.is_measured(arc):
                keys += self._keys(arc)[not tally.has_new_arc :]
        return keys
