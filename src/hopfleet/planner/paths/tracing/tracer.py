"""What all of a shard's traces share: the graph, the price on heat, and the work already done."""

from collections import Counter
from collections.abc import Callable, Hashable, Iterable
from copy import copy
from enum import IntEnum
from random import Random
from typing import NamedTuple

from msgspec.structs import replace

from hopfleet.core.addresses import Address
from hopfleet.core.job import Job
from hopfleet.core.probes import Outcome, Result
from hopfleet.core.tasks import Future, Group, Task, Work
from hopfleet.planner import constants
from hopfleet.planner.allowance import LEAST_SEARCH_LOAD_S, USUAL_RATE, Allowance
from hopfleet.planner.forecasting.forecast import Forecast
from hopfleet.planner.forecasting.stretches import Stretches
from hopfleet.planner.last_hops.vantages import Vantages
from hopfleet.planner.model.counts import Counts
from hopfleet.planner.model.graph import Arc, Graph, Interface, Link, Node
from hopfleet.planner.model.keys import Keys
from hopfleet.planner.model.last_graph import LastGraph
from hopfleet.planner.model.last_trees import last_tree
from hopfleet.planner.model.router_credit import RouterCredit
from hopfleet.planner.model.tree import Destination, Evidence, Place, Tree
from hopfleet.planner.paths.tracing.proving import Pair, Proving, router_of
from hopfleet.planner.paths.tracing.recurring import Recurring
from hopfleet.planner.probing import Flow, Flows, Footprint, Prober, Unsent


class Stage(IntEnum):
    """How many steps of its block still follow a probe's. The longest chain goes first."""

    SEARCH = 0
    GRAFT = 1
    SPAN = 2  # and membership


class Lead(NamedTuple):
    """Where an interface answered, to which no link led."""

    flow: Flow
    hop: int


def _pair(link: Link) -> Pair:
    return link.near.address, link.far.address, len(link.between)


class Tracer:
    def __init__(self, prober: Prober, job: Job, random: Random, shard: int = 0) -> None:
        self.prober, self.tasks, self.random = prober, prober.tasks, random
        self.shard, self.shards = shard, job.settings.shards
        self.flows = Flows(job, random)
        self.vantages = Vantages(prober, len(job.vantages), random)
        self.graph = Graph(len(job.vantages), job.inventory)
        self.credit = RouterCredit(prober, self.graph)
        self.proving = Proving(prober, job.inventory)
        self.pairings = Group(prober.tasks)  # proofs and samples that no walk waits for
        self.recurring = Recurring(prober, self.proving, self.pairings)
        self.tying: dict[Interface, Future[None]] = {}  # new ones, whose link some walk is finding
        self.leads: dict[Interface, Lead] = {}  # the oldest first
        self.endless: set[Node] = set()  # toward some block, each flow meets a new next address
        self.counts = Counts(prober, self.graph, shard)
        self.stretches = Stretches(self.graph.end.node)
        self.forecast = Forecast(self.stretches)
        self.last_graph: LastGraph | None = None
        self.relinked: Future[None] = Future()  # most of its links have been proved anew
        self.leads_back: Callable[[Flow, range], Work[bool]] | None = None  # the census's test
        self.searched = Keys()  # of searches that are done, or under way here
        # Inferred steps from each router that have been put to the test, and those that failed it.
        self.checked, self.refuted = Counter[Node](), Counter[Node]()
        self._stands_in: dict[Address | None, bool] = {}
        self.far_sighted: set[int] = set()  # vantages that have seen past their own routers
        self.gateways: dict[int, Result | None] = {}  # None for one that is silent
        # Whether flows that end at the first stay silent where the second, a last hop, could be.
        self.silences: dict[tuple[Interface, Interface], Task[bool]] = {}
        self.at_once = max(constants.PAIRS_AT_ONCE // len(job.vantages), 1)  # blocks being spanned
        self._rate = job.settings.share * job.settings.budget.rate
        self._dear: set[Node] = set()
        self._fresh: set[Node] = set()  # priced on a reply, since prices last went stale
        self._priced_at = self._stale_at = prober.now

    def with_same_graph(self) -> "Tracer":
        """One whose own work can be waited for."""
        other = copy(self)
        other.pairings, other.leads, other.silences = Group(self.tasks), {}, {}
        return other

    def rank(self, destination: Destination, stage: Stage) -> int:
        """A search yields to the spanning of only so many later blocks, or trees would pile up."""
        return max(destination.rank - stage * self.at_once, 0)

    def flow(
        self, tree: Tree, vantage: int, *, roam: bool = True, stage: Stage = Stage.SEARCH
    ) -> Flow:
        return self.flows.draw(vantage, tree.prefix, self.rank(tree.destination, stage), roam=roam)

    async def ask(
        self, flow: Flow, hop: int, footprint: Footprint, step: str, kin: Hashable = None
    ) -> Interface | None:
        """The router that answers at a hop, if its address names it. Waits out an outage.
        `kin` names the probes that go astray alike, if they are not those toward one prefix.

        Raises Unsent, also if the vantage stays cut off.
        """
        prober, vantages = self.prober, self.vantages
        if hop == 1 and (gateway := self.gateways.get(flow.vantage)) and not router_of(gateway):
            return await self._ask_gateway(flow)  # no link can stand for it
        # A block's tails all go astray in one way, and each has too few probes to learn from.
        like = (step, self.shard, flow.rank) if step == "graft" else (step, kin or flow.prefix)
        for retries in reversed(range(constants.PROBE_TRIES)):
            since = prober.now
            if (result := await prober.probe(flow, hop, footprint, like)) is None:
                raise Unsent
            if result.responder:
                vantages.heard(flow, result)
                break
            if await vantages.was_hearing(flow, since):
                return await self._ask_gateway(flow) if hop == 1 else None
            if not (retries and await vantages.recovers(flow)):
                prober.forgo(flow)
                raise Unsent
            flow.results = {at: each for at, each in flow.results.items() if each.responder}
        if result and (address := router_of(result)) and not result.quoted_hop_limit:
            await self._place(flow, hop, address)
        return self.hear(flow, result)

    async def _ask_gateway(self, flow: Flow) -> Interface | None:
        """No link leads to the first hop, so no proof tests its silence. But all flows meet it,
        and so any answer of its serves."""
        vantage, prober = flow.vantage, self.prober
        for _ in range(constants.PROBE_TRIES):
            if vantage not in self.gateways:
                await prober.sleep(constants.REFILL_S)
                self.hear(flow, await prober.probe(flow, 1, [], ("gateway", vantage)))
        if (known := self.gateways.setdefault(vantage, None)) is None:
            return None
        responder = flow.target if known.responder == known.target else known.responder
        flow.results[1] = replace(known, target=flow.target, responder=responder)
        return self.hear(flow, flow.results[1])

    async def _place(self, flow: Flow, hop: int, address: Address) -> None:
        """A quoted hop limit of 0 is a habit of some routers. From others it means that the
        routers before have forwarded an expired packet, and they answer up to their own hop."""
        misses = 0
        while address not in self._stands_in and misses < constants.PROBE_TRIES:
            after = await self.prober.probe(flow, hop + 1, [(address, 0.9)], ("place",))
            if not (after and after.responder):
                misses += 1
            elif after.responder == address and not after.quoted_hop_limit:
                hop += 1
            else:
                self._stands_in[address] = after.responder == address
        self._stands_in.setdefault(address, False)

    def is_early(self, result: Result) -> bool:
        """Whether its sender answered for the router before it."""
        return not result.quoted_hop_limit and self._stands_in.get(result.responder, False)

    def hear(self, flow: Flow, result: Result | None) -> Interface | None:
        if result is None or result.responder is None:
            return None
        if result.outcome is Outcome.TIME_EXCEEDED:
            if result.hop_limit > constants.OWN_HOPS:
                self.far_sighted.add(flow.vantage)
            elif result.hop_limit == result.quoted_hop_limit == 1:
                self.gateways[flow.vantage] = result
        if (address := router_of(result)) is None or self.is_early(result):
            return None
        if address in self.recurring.addresses:
            return None
        interface = self.graph.interface(address)
        interface.seen_by |= 1 << flow.vantage
        if not interface.before and result.hop_limit > 1 and interface not in self.leads:
            self.leads[interface] = Lead(flow, result.hop_limit)
        if self.prober.now > self._stale_at:
            self._reprice()
        if interface.node not in self._fresh:
            self._fresh.add(interface.node)
            self.price(interface.node)
        return interface

    def _reprice(self) -> None:
        now = self.prober.now
        self._stale_at, self._fresh = now + constants.REPRICE_S, set()
        if (now - self._priced_at) * constants.REPRICED_PER_S > len(self._dear):
            self._priced_at, dear, self._dear = now, self._dear, set()
            for node in dear:
                self.price(node)

    def price(self, node: Node) -> float:
        if node.interfaces:
            heat = self.prober.heat(address := node.interfaces[0].address)
            node.price = 1 + constants.HEAT_PRICE * heat * heat
            # Walks must ask some router of the core, so only optional probes mind its credit.
            heat = self.credit.heat(address)
            # A small round has a hottest router too, which holds it up only on a tight budget.
            if self._rate >= USUAL_RATE:
                heat = min(heat, self.prober.load_s(address) / LEAST_SEARCH_LOAD_S)
            node.search_price = 1 + constants.HEAT_PRICE * heat * heat
            if max(node.price, node.search_price) > 1.2:
                self._dear.add(node)
        return node.price

    def is_hot(self, at: Interface) -> bool:
        """Whether further checks at this router would hold the round up by much."""
        return not self.credit.has_room(at.address)

    def may_search(self, router: Address) -> bool:
        """Whether optional flows that look for links may draw its replies."""
        return self.credit.has_room(router, LEAST_SEARCH_LOAD_S)

    def allowance(self, destination: Destination) -> Allowance:
        if destination.allowance is None:
            destination.allowance = Allowance(
                self.prober, destination.prefixes, self._rate, self.credit
            )
        return destination.allowance

    def allows(self, tree: Tree, step: str, at: Interface) -> bool:
        """Whether an optional step may begin a test that this router would answer."""
        allowance = self.allowance(tree.destination)
        return allowance.allows(step, at.identity, is_last_hop=tree.ends_at(at.node))

    async def test(
        self,
        tree: Tree,
        flow: Flow,
        hop: int,
        footprint: Footprint,
        step: str,
        kin: Hashable = None,
    ) -> Interface | None:
        """Like `ask`, on a step's allowance. The likeliest router pays while the probe queues."""
        allowance = self.allowance(tree.destination)
        likely = self.graph.interfaces.get(footprint[0][0] or b"") if footprint else None
        if likely:
            allowance.charge(step, likely.identity)
        reply = await self.ask(flow, hop, footprint, step, kin)
        if reply and not (likely and likely.identity == reply.identity):
            allowance.charge(step, reply.identity)
        return reply

    async def recall(self, tree: Tree) -> None:
        """Give it the last map's as its forecast. That waits for the last map's links."""
        if self.last_graph and not tree.last:
            await self.relinked
            tree.last = last_tree(self.last_graph, tree.prefix, is_tail=bool(tree.base))

    def grow(self, tree: Tree, link: Link, evidence: Evidence) -> bool:
        """Add a step to a tree, and say whether its arc is new there."""
        if link.near is link.far:  # two packets came by branches of different lengths
            return False
        arc = link.arc
        arc.near.trees += not tree.base and arc.near not in tree.next
        is_new = tree.add(link, evidence)
        if evidence is Evidence.MEASURED:
            if is_new and tree.last and arc.near.before and arc.far.before:
                tree.last.compare(link)
            tree.answered.add(link.far)
            if not link.far.is_balanced and len(met := arc.interfaces & tree.answered) > 1:
                for each in met:
                    each.is_balanced = True
            link.cross()
            for other in tree.next[arc.near]:
                if other is not arc and other not in arc.twins and tree.is_measured(other):
                    arc.twins |= {other}
                    other.twins |= {arc}
                    arc.near.version += 1
        return is_new

    def promote(self, tree: Tree, link: Link) -> None:
        """A proven step goes before one from behind a per-packet balancer, which may be no link."""
        proving, arc = self.proving, link.arc
        if not proving.doubted or not tree.has(arc) or (first := tree.next[arc.near][0]) is arc:
            return
        if _pair(link) in proving.proven and self.is_doubted(first):
            tree.prefer(arc)

    def is_steady(self, tree: Tree, vantage: int) -> bool:
        """Unless it has seen a router of its path take turns with another."""
        if vantage not in self.proving.unsteady:
            return True
        reference_path = (tree.base or tree).reference_path(self.graph.vantages[vantage].node)
        views = ((vantage, each.address) for arc in reference_path for each in arc.interfaces)
        return self.proving.wavering_from.isdisjoint(views)

    def steadiest(self, tree: Tree, places: list[Place]) -> list[Place]:
        """Behind a per-packet balancer, replies fit links that the flow has not taken. So such a
        vantage serves only where no other comes by."""
        places = [place for place in places if self.is_steady(tree, place[0])] or places
        return [place for place in places if place[0] not in self.vantages.slow] or places

    def draw_place(self, tree: Tree, node: Node) -> Place | None:
        """A slow vantage's only if no other seems to come by."""
        for _ in range(constants.AIMED_TRIES):
            if (
                not (place := tree.draw_place(node, self.random))
                or place[0] not in self.vantages.slow
            ):
                break
        return place

    def is_doubted(self, arc: Arc) -> bool:
        return self.proving.doubted.issuperset(map(_pair, arc.links))

    def claim(self, *parts: int) -> int | None:
        """The key of a search that nobody has begun."""
        if (key := hash(parts)) in self.searched:
            return None
        self.searched.add(key)
        return key

    def begin_searches(self, keys: list[int]) -> None:
        """Keep other shards from these. A successor of this one takes them up again."""
        if keys:
            self.prober.note("claimed", self.shard, keys)

    def finish_searches(self, keys: Iterable[int]) -> None:
        """Spare other shards and a successor these."""
        if keys := list(dict.fromkeys(keys)):
            self.searched.update(keys)
            self.prober.note("searched", keys)
