"""Check the last map's trees, take over the spines that hold, and walk the others anew."""

import zlib
from collections.abc import Iterable, Sequence
from contextlib import suppress
from dataclasses import dataclass
from operator import ne
from random import Random

from hopfleet.core.addresses import Address
from hopfleet.core.probes import MAX_FLOW
from hopfleet.core.tasks import Future, Turnstile
from hopfleet.planner import constants
from hopfleet.planner.blocks import by_last_hop
from hopfleet.planner.graph import Interface, Link, Node
from hopfleet.planner.probing import Flow, Unsent
from hopfleet.planner.spanning import Spanning
from hopfleet.planner.stepping import step_from
from hopfleet.planner.tracer import Stage, Tracer
from hopfleet.planner.tree import Evidence, Place, Tree, network_of
from hopfleet.planner.warm.recall import Recall, Spot, Stop
from hopfleet.planner.warm.replay import Replay

_GATHER_S, _LISTED_AT_ONCE = 0.2, 300  # paths, in a step of some 30 ms


@dataclass(frozen=True)
class OldClass:
    """A routing class of the last map."""

    members: list[int]
    own: list[int]  # those behind its base's last hop
    sites: dict[int, int]  # a member for each last hop's router


class Renewal:
    def __init__(
        self, tracer: Tracer, spanning: Spanning, recall: Recall, shard: int, shards: int
    ) -> None:
        self._tracer, self._graph = tracer, tracer.graph
        self._spanning, self._recall = spanning, recall
        self._replay = Replay(tracer, recall, shard, shards)
        self.replayed: Future[None] = Future()
        self._unlisted: list[tuple[Spot, Future[set[Address]]]] = []
        self._turns = [Turnstile(tracer.tasks, constants.TRIES) for _ in tracer.graph.vantages]

    async def replay(self) -> None:
        await self._replay.run()
        self._tracer.tasks.resolve(self.replayed, None)
        await self._replay.finish()

    def regroup(self, mixed: list[list[int]]) -> tuple[list[list[int]], list[list[int]]]:
        """Of blocks that mix origins: the origins by the last map, and what it does not have."""
        last_hop = self._recall.last_hop
        known = {p: address for block in mixed for p in block if (address := last_hop(p))}
        rest = ([prefix for prefix in block if prefix not in known] for block in mixed)
        return by_last_hop(known), list(filter(None, rest))

    async def classes(self, prefixes: list[int]) -> list[OldClass]:
        """Of a block, the largest first."""
        await self.replayed
        recall, classes = self._recall, []
        for base, trees in recall.sites(prefixes).items():
            sites: dict[int, int] = {}
            owners: dict[Node, tuple[int, int]] = {}
            for tree, members in trees.items():
                last_hops = {recall.last_hop(prefix): prefix for prefix in members}
                sites |= {recall.node(a): prefix for a, prefix in last_hops.items() if a}
                interfaces = [self._graph.interface(a) for a in last_hops if a]
                # Two last hops whose loops turn back to the same loopbacks look like one router.
                for each in interfaces:
                    was = tree, recall.node(each.address)
                    if all(map(ne, owners.setdefault(each.node, was), was)):
                        self._graph.set_apart(each)
                self._join(interfaces)
            members = [prefix for each in trees.values() for prefix in each]
            classes.append(OldClass(members, trees.get(base, []), sites))
        return sorted(classes, key=lambda each: -len(each.members))

    def is_due(self, prefixes: list[int]) -> bool:
        """Whether it is a block's turn to be traced and sorted anew, so that no error lasts."""
        turn = zlib.crc32(self._tracer.flows.address(prefixes[0])) + self._recall.round
        return turn % constants.ROTATION == 0

    def _join(self, last_hops: list[Interface]) -> None:
        first: dict[int, Interface] = {}
        for each in last_hops:
            other = first.setdefault(self._recall.node(each.address), each)
            if self._graph.join_leaves(each, other):
                self._tracer.prober.note("siblings", each.address, other.address, True)

    def ends_as_before(self, prefix: int, last_hop: Address | None) -> bool:
        return self._recall.node(last_hop) == self._recall.node(self._recall.last_hop(prefix))

    async def span(
        self, tree: Tree, vantages: list[int], old: OldClass, mostly: Future[None]
    ) -> None:
        """`tree` leads toward one of the class's own prefixes, which ends as before. `mostly` is
        resolved when only stragglers are left."""
        tracer, starts = self._tracer, self._graph.vantages
        spines = self._spines(tree, vantages, tree.prefix)
        # A stale path is stale for each of the prefixes, so large classes get more checks.
        present = [v for v in tracer.prober.alive if v in spines]
        count = min(len(present), constants.CHECKS + len(old.members))
        checked = tracer.random.sample(present, count)
        for vantage in checked:
            self._tell_apart(spines[vantage])
        hops = {vantage: self._witness(tree, vantage, spines[vantage]) for vantage in checked}
        failed = await self._check(tree, tree.prefix, spines, hops)
        if not checked or len(failed) > constants.REROUTED * len(checked):
            return await self._spanning.span(tree, vantages, failed, mostly)
        self._keep(tree, tree.prefix)
        tracer.forecast.trees += 1

        def adopt(group: list[int]) -> None:
            for vantage in group:
                is_open = starts[vantage] not in tree.doors and vantage not in failed
                if is_open and self._adopt(tree, starts[vantage], spines[vantage]):
                    tree.doors[starts[vantage]] = [(vantage, 0)]
            tree.revisions += 1

        async def walk(group: Iterable[int]) -> None:
            left = [vantage for vantage in group if starts[vantage] not in tree.doors]
            if len(tree.doors) >= (1 - constants.STRAGGLERS) * len(vantages):
                tracer.tasks.resolve(mostly, None)
            await tracer.tasks.gather(self._walk(tree, v, failed) for v in left)

        adopt(checked)
        await walk(failed)
        adopt(present)  # those that go unchecked join the tree as it is now
        await walk(vantages)
        tracer.tasks.resolve(mostly, None)
        self._compare(tree, tree.prefix)

    async def _walk(self, tree: Tree, vantage: int, begun: dict[int, Flow]) -> None:
        """A change near a vantage breaks its path in every tree. So few go at first, and the
        others can foresee the new way."""
        turns = self._turns[vantage]
        await turns.enter(tree.destination.rank)
        await self._spanning.span(tree, [vantage], begun)
        turns.width += constants.WALK_GROWTH
        turns.leave()

    async def graft(self, tail: Tree, doors: dict[Interface, list[Place]], old: OldClass) -> None:
        """Take over the way from each door to a last hop that the class had before."""
        tracer, node = self._tracer, self._recall.node
        like = old.sites.get(node(tail.goal.address if tail.goal else None))
        if like is None or not tail.base or not tail.base.is_kept:
            return
        entries = {tracer.random.choice(places)[0]: door for door, places in doors.items()}
        if not (spines := self._spines(tail, list(entries), like)):
            return
        ways = {}
        for vantage, spine in spines.items():
            entered = [node(stop.address) == node(entries[vantage].address) for stop in spine[:-1]]
            if True in entered:
                ways[vantage] = spine[entered.index(True) + 1 :]
        hops = {v: tracer.random.choice(way[-3:-1]).hop for v, way in ways.items() if way[:-1]}
        failed = await self._check(tail, like, spines, hops)
        self._keep(tail, like)
        for vantage, way in ways.items():
            if vantage not in failed:
                self._adopt(tail, entries[vantage], way)
        for vantage, flow in failed.items():
            with suppress(Unsent):
                door = entries[vantage].node
                await step_from(tracer, tail, flow, door, hops[vantage] - 1, "graft")
        # Its doors may have been moved out, which only walks would show again.
        for address, way in self._recall.tail(like).items():
            self._adopt(tail, self._graph.interface(address), way)
        self._compare(tail, like)

    def _spines(self, tree: Tree, vantages: list[int], like: int) -> dict[int, list[Stop]]:
        """The old ones of a prefix, unless it was in a tree that never reached its last hop."""
        node, found = self._recall.node, self._recall.spines(vantages, like)
        spines = {vantage: spine for vantage, spine in found.items() if len(spine) > 1}
        ends = {node(spine[-2].address) for spine in spines.values()}
        return spines if not tree.goal or node(tree.goal.address) in ends else {}

    def _tell_apart(self, spine: list[Stop]) -> None:
        """A false alias would cut out the hops between its two addresses."""
        passed: dict[Node, Interface] = {}
        for each in [self._graph.interface(stop.address) for stop in spine[:-2] if stop.address]:
            if (earlier := passed.setdefault(each.node, each)) is not each:
                self._graph.set_apart(earlier)

    def _keep(self, tree: Tree, like: int) -> None:
        tree.is_kept = True
        self._tracer.prober.note("kept", tree.prefix, like)

    def _witness(self, tree: Tree, vantage: int, spine: list[Stop]) -> int:
        """A cool hop at the border of the last network. Nearly any change before it alters either
        the way in or its distance. Some vantages look at the last hop instead."""
        stops = [(self._graph.interface(stop.address), stop.hop) for stop in spine if stop.address]
        random = Random(zlib.crc32(self._tracer.flows.address(tree.prefix), vantage))
        border, network = len(stops) - 1, network_of(stops[-1][0])
        if random.randrange(constants.USUAL_TAIL):
            while border > len(stops) // 2 and network_of(stops[border - 1][0]) == network:
                border -= 1
        nearby = stops[max(border - 1, 0) : border + 1]
        random.shuffle(nearby)
        return min(nearby, key=lambda stop: round(stop[0].node.price / 2))[1]

    async def _check(
        self, tree: Tree, like: int, spines: dict[int, list[Stop]], hops: dict[int, int]
    ) -> dict[int, Flow]:
        """Ask each vantage at its hop. Returns the flows that did not meet the last map's path."""
        tracer, recall, failed = self._tracer, self._recall, {}
        stage = Stage.GRAFT if tree.base else Stage.SPAN

        async def check(vantage: int) -> None:
            hop, flow = hops[vantage], tracer.flow(tree, vantage, roam=False, stage=stage)
            flow.number = zlib.crc32(flow.target, vantage) & MAX_FLOW  # so that maps compare
            own = next(stop.address for stop in spines[vantage] if stop.hop == hop)
            listed = await self._listed(Spot(vantage, like, hop))
            likely = {recall.node(address): address for address in (*listed, own)}
            footprint = [(address, 0.9 / len(likely)) for address in likely.values()]
            with suppress(Unsent):
                reply = await tracer.ask(flow, hop, footprint, "confirm")
                if reply and reply.before and recall.node(reply.address) in likely:
                    return
            failed[vantage] = flow

        await tracer.tasks.gather(map(check, hops))
        return failed

    def _listed(self, spot: Spot) -> Future[set[Address]]:
        if not self._unlisted:
            self._tracer.tasks.spawn(self._list())
        self._unlisted.append((spot, listed := Future[set[Address]]()))
        return listed

    async def _list(self) -> None:
        """Look up many trees' paths together."""
        tracer, waiting = self._tracer, self._unlisted
        while waiting:
            await tracer.prober.sleep(_GATHER_S * (len(waiting) < _LISTED_AT_ONCE))
            spots, futures = zip(*waiting[:_LISTED_AT_ONCE], strict=True)
            del waiting[:_LISTED_AT_ONCE]
            for future, listed in zip(futures, self._recall.listed(spots), strict=True):
                tracer.tasks.resolve(future, listed)

    def _adopt(self, tree: Tree, at: Interface, way: Sequence[Stop]) -> bool:
        """Add an old way from `at` until it joins the tree, if this round has seen its links."""
        tracer, graph, links = self._tracer, self._graph, []
        tree.refresh()
        for stop in way:
            if at.node in tree.next:
                break
            far = graph.interface(stop.address) if stop.address else graph.end
            if not (link := self._link(at, far, stop)):
                return False
            if far is graph.end and tree.goal:
                self._join([at, tree.goal])
            links.append(link)
            at = far
        tree.adopted.update(link.near for link in links)
        tree.answered.update(link.far for link in links)
        arc = earlier = None
        for link in links:
            if tracer.grow(tree, link, Evidence.BRIDGED) and link.far is not graph.end:
                tracer.stretches.learn(link.arc, arc, earlier)
            arc, earlier = link.arc, arc
        for link in links:
            tree.mend(link.far)
        return True

    def _link(self, near: Interface, far: Interface, stop: Stop) -> Link | None:
        if link := near.after.get((far, stop.between)):
            return link
        if arc := near.node.arcs.get((far.node, stop.between)):
            return arc.links[0]
        # Some steps are never proved: those at a path's two ends, or past a router without a name.
        is_first = stop.hop == len(stop.between) + 1
        is_doubted = (near.address, far.address, len(stop.between)) in self._tracer.proving.doubted
        is_heard = bool(far.before or far.after)
        if far is self._graph.end or is_doubted or (is_heard and (is_first or any(stop.between))):
            return self._graph.link(near, far, stop.between)
        return None

    def _compare(self, tree: Tree, like: int) -> None:
        """The last map has the branches of every router that leads on as it did, also off the
        spines. One that leads elsewhere may have lost them, and is searched."""
        tree.refresh()
        node, old = self._recall.node, self._recall.tree(like)
        nears, lapsed = {near for near, _ in old.steps}, set[Interface]()
        for near, [arc, *_] in tree.next.items():
            link = arc.links[0]
            step = node(link.near.address), node(link.far.address)
            is_new = step not in old.steps and link.far is not self._graph.end
            if is_new and step[0] in nears and tree.adopted.isdisjoint(near.interfaces):
                self._tracer.prober.note("lapsed", tree.prefix, link.near.address)
                lapsed.update(near.interfaces)
        tree.adopted |= {*filter(None, map(self._graph.interfaces.get, old.met))} - lapsed
