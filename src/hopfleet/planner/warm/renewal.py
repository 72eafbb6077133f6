"""Check the last map's trees, take over the spines that hold, and walk the others anew."""

import zlib
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass
from itertools import pairwise
from operator import ne
from random import Random

from hopfleet.core.addresses import Address
from hopfleet.core.probes import MAX_FLOW
from hopfleet.core.tasks import Future
from hopfleet.maps.arrays import NONE
from hopfleet.planner import constants
from hopfleet.planner.graph import Interface, Link, Node
from hopfleet.planner.probing import Flow, Unsent
from hopfleet.planner.spanning import Spanning
from hopfleet.planner.stepping import step_from
from hopfleet.planner.tracer import Stage, Tracer
from hopfleet.planner.tree import Evidence, Place, Tree, network_of
from hopfleet.planner.warm.recall import Recall, Stop
from hopfleet.planner.warm.replay import Replay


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
        self._replayed: Future[None] = Future()

    async def replay(self) -> None:
        await self._replay.run()
        self._tracer.tasks.resolve(self._replayed, None)
        await self._replay.finish()

    async def classes(self, prefixes: list[int]) -> list[OldClass]:
        """Of a block, the largest first."""
        await self._replayed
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

    async def span(self, tree: Tree, vantages: list[int], old: OldClass) -> None:
        """`tree` leads toward one of the class's own prefixes, which ends as before."""
        tracer = self._tracer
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
            return await self._spanning.span(tree, vantages, failed)
        self._keep(tree, tree.prefix)
        tracer.forecast.trees += 1
        for group in [v for v in checked if v not in failed], present:
            for vantage in group:
                start = self._graph.vantages[vantage]
                if start in tree.doors or vantage in failed:
                    continue
                if self._adopt(tree, start, spines[vantage]):
                    tree.doors[start] = [(vantage, 0)]
            # Those that go unchecked then join the tree as it is now.
            left = failed if group is not present else vantages
            left = [v for v in left if self._graph.vantages[v] not in tree.doors]
            await self._spanning.span(tree, left, failed)
        tree.revisions += 1
        self._note_lapses(tree, list(spines.values()))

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
        self._note_lapses(tail, list(spines.values()))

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
        listed = recall.listed(hops, like) if hops else {}
        stage = Stage.GRAFT if tree.base else Stage.SPAN

        async def check(vantage: int) -> None:
            hop, flow = hops[vantage], tracer.flow(tree, vantage, roam=False, stage=stage)
            flow.number = zlib.crc32(flow.target, vantage) & MAX_FLOW  # so that maps compare
            own = next(stop.address for stop in spines[vantage] if stop.hop == hop)
            likely = {recall.node(address): address for address in (*listed[vantage], own)}
            footprint = [(address, 0.9 / len(likely)) for address in likely.values()]
            with suppress(Unsent):
                reply = await tracer.ask(flow, hop, footprint, "confirm")
                if reply and reply.before and recall.node(reply.address) in likely:
                    return
            failed[vantage] = flow

        await tracer.tasks.gather(map(check, hops))
        return failed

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

    def _note_lapses(self, tree: Tree, spines: list[list[Stop]]) -> None:
        """The routers that now lead elsewhere, and so may have lost their branches too."""
        tree.refresh()
        node = self._recall.node
        steps = {
            (node(arc.links[0].near.address), node(arc.links[0].far.address))
            for arcs in tree.next.values()
            for arc in arcs[:1]
        }
        nears = {near for near, _ in steps} - {NONE}
        old = {(a.address, b.address) for s in spines for a, b in pairwise(s)}
        lapsed = (a for a, b in old if node(a) in nears and (node(a), node(b)) not in steps)
        for address in sorted(a for a in lapsed if a):
            self._tracer.prober.note("lapsed", tree.prefix, address)
