"""One tree serves all last hops of a routing class, up to the ingresses of their own network."""

from collections.abc import Iterator
from contextlib import suppress
from typing import NamedTuple

from hopfleet.planner import constants
from hopfleet.planner.model.graph import Arc, Interface, Link, Node
from hopfleet.planner.model.tree import Place, Tree
from hopfleet.planner.paths.tracing.stepping import step_from
from hopfleet.planner.paths.tracing.tracer import Stage, Tracer
from hopfleet.planner.paths.tracing.walk import Walk
from hopfleet.planner.probing import Unsent


class _Wave(NamedTuple):
    """Flows toward a tail's last hop that go at once, as each may wait out silences."""

    aimed: int  # at the ingress
    listed: int = 0  # of those, to the target's own address, which a filter may pass alone
    whole: int = 0  # from the vantage, in case they do not come by the ingress at all


_WAVES = _Wave(1), _Wave(3, listed=1), _Wave(8, whole=1)


class Border:
    """Where a spanned tree's paths begin to depend on the last hop.

    The first guess comes from the addresses. A graft that leaves the tree earlier moves it out.
    """

    def __init__(self, tree: Tree) -> None:
        self._tree, self._revisions = tree, -1
        self._ingresses: dict[Interface, list[Place]] = {}
        self._inner: set[Interface] = set()
        self.guess()

    def guess(self) -> None:
        """Call again when the tree has gained vantages."""
        tree = self._tree
        tree.refresh()
        owns = tree.destination.owns
        firsts = [arcs[0] for ingress in tree.ingresses if (arcs := tree.next.get(ingress.node))]
        tail = 2  # arcs: into the last hop, and from there to the end
        if 2 * sum(owns(first.links[0].far) for first in firsts) > len(firsts):
            tail = constants.USUAL_TAIL  # the addresses say nothing
            tree.destination.networks.clear()
        own = [k.arc for k in tree.own_links() if k.arc is tree.next[k.arc.near][0]]
        own += _last_arcs(tree, tail)
        self._inner |= {arc.links[0].near for arc in own}
        self._revisions = -1
        self.ingresses()

    def ingresses(self) -> dict[Interface, list[Place]]:
        """The first router inside on each vantage's reference path. The same object until they
        change."""
        tree = self._tree
        tree.refresh()
        if self._revisions != tree.revisions:
            self._revisions = tree.revisions
            inside, stack = set(), [interface.node for interface in self._inner]
            while stack:
                if (node := stack.pop()) not in inside:
                    inside.add(node)
                    stack += [arc.far for arc in tree.next.get(node, ())]
            tree.inside = inside
            ingresses: dict[Interface, list[Place]] = {}
            ahead: dict[Node, tuple[Interface | None, int]] = {}  # the ingress, and the hops to it
            onward = tree.next.get  # `reference_path` would take twice as long
            for start, [(vantage, hop)] in tree.ingresses.items():
                way: list[Arc] = []
                node, ingress, hops = start.node, None, 0
                while (arcs := onward(node)) and len(way) < constants.LONGEST_PATH:
                    if node in ahead or node in inside:  # most paths soon join another
                        ingress, hops = ahead.get(node) or (node.interfaces[0], 0)
                        break
                    way.append(arcs[0])
                    node = arcs[0].far
                for arc in reversed(way):
                    ahead[arc.near] = ingress, (hops := hops + arc.length)
                if ingress:
                    ingresses.setdefault(ingress, []).append((vantage, hop + hops))
            tree.outside = set(ahead)
            if ingresses != self._ingresses:
                self._ingresses = ingresses
        return self._ingresses

    def observe(self, link: Link) -> None:
        """A router that other networks' paths pass is more likely balancing than inside."""
        tree, arc = self._tree, link.arc
        known = tree.next.get(arc.near, ()) if arc.near in tree.outside else ()
        strays = known and arc not in known and arc.twins.isdisjoint(known)
        if strays and arc.near.trees <= constants.OWN_TREES:
            self._inner.add(link.near)
            self._revisions = -1


def _last_arcs(tree: Tree, count: int) -> Iterator[Arc]:
    """Of each ingress's reference path. Most soon join another that has that many still to go."""
    far_out: set[Node] = set()
    for ingress in tree.ingresses:
        way = []
        for arc in tree.reference_path(ingress.node):
            if arc.near in far_out:
                break
            way.append(arc)
        else:
            yield from way[-count:]
            del way[-count:]
        far_out.update([arc.near for arc in way])


async def graft(tracer: Tracer, tail: Tree, border: Border) -> None:
    """Walk to the tail's last hop from each ingress."""
    await tracer.recall(tail)
    for _ in range(constants.PASSES):
        ingresses = border.ingresses()
        if ingresses is tail.ingresses or not ingresses:
            return
        tail.ingresses = ingresses
        if not tail.next:
            await _lead(tracer, tail, border, ingresses)
        ways = {ingress: tracer.steadiest(tail, places) for ingress, places in ingresses.items()}
        for is_steady in True, False:  # so that the others join proven steps
            await tracer.tasks.gather(
                _enter(tracer, tail, border, ingress, places)
                for ingress, places in ways.items()
                if tracer.is_steady(tail, places[0][0]) == is_steady
            )


async def _lead(
    tracer: Tracer, tail: Tree, border: Border, ingresses: dict[Interface, list[Place]]
) -> None:
    """One flow goes ahead, since the others stop where they join it. The census's is sure to meet
    the last hop's known address, where another would have to show that its path has ended."""
    alive, rank = set(tracer.prober.alive), tracer.rank(tail.destination, Stage.GRAFT)
    ways = [(ingress, *place) for ingress, places in ingresses.items() for place in places]
    ways = [way for way in ways if tracer.is_steady(tail, way[1])] or ways
    slow = tracer.vantages.slow
    ingress, vantage, hop = max(
        ways, key=lambda way: (way[1] in alive, way[1] not in slow, way[1] == tail.witness)
    )
    flow = tracer.flows.steady(vantage, tail.prefix, rank)
    with suppress(Unsent):
        for link in await step_from(tracer, tail, flow, ingress.node, hop, "graft"):
            border.observe(link)


async def _enter(
    tracer: Tracer, tail: Tree, border: Border, ingress: Interface, places: list[Place]
) -> None:
    base, vantages = tail.base, tracer.graph.vantages
    assert base

    async def attempt(place: Place, *, roam: bool = True, is_aimed: bool = True) -> None:
        vantage, hop = place
        with suppress(Unsent):
            flow = tracer.flow(tail, vantage, roam=roam, stage=Stage.GRAFT)
            if is_aimed:
                links = await step_from(tracer, tail, flow, ingress.node, hop, "graft")
            else:
                links = await Walk(tracer, tail, flow, "graft").run(vantages[vantage], 0) or []
            for link in links:
                border.observe(link)

    for wave in _WAVES:
        tail.refresh()
        if ingress.node in tail.next:
            return
        if not base.outside.isdisjoint(tail.next):
            places = [each for each in places if not _meets(base, tail, vantages[each[0]].node)]
            if not places:
                return
        aimed = 0 if ingress in tail.missed_ingresses else wave.aimed
        await tracer.tasks.gather(
            attempt(tracer.random.choice(places), roam=n >= wave.listed, is_aimed=n < aimed)
            for n in range(aimed + wave.whole)
        )
        if wave.whole:
            tail.missed_ingresses.add(ingress)
    # Behind gateways without an address, one vantage's way serves no other.
    starts = {place: base.next.get(vantages[place[0]].node) for place in places}
    lone = [k for k, arcs in starts.items() if arcs and arcs[0].between]
    lone = [k for k in lone if not _meets(base, tail, vantages[k[0]].node)]
    await tracer.tasks.gather(attempt(place, is_aimed=False) for place in lone)


def _meets(base: Tree, tail: Tree, node: Node) -> bool:
    """Whether the reference path from `node` runs into the tail before it has passed its
    ingress."""
    for arc in base.reference_path(node):
        if arc.near in tail.next or arc.near not in base.outside:
            return arc.near in tail.next
    return False
