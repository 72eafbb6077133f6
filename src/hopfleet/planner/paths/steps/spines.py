"""Write trees down for the map: one flow's path from each vantage, by interface."""

from collections.abc import Container
from itertools import count

from hopfleet.core.addresses import Address
from hopfleet.planner import constants
from hopfleet.planner.model.graph import THE_TARGET, Arc, Interface, Node, stand_in
from hopfleet.planner.model.tree import Tree
from hopfleet.planner.paths.tracing.proving import router_of
from hopfleet.planner.paths.tracing.tracer import Tracer


class ReferencePaths:
    """The start of a path is shared with the vantage's other paths, as a *head*. The rest is shared
    with the tree's other vantages."""

    def __init__(self, tracer: Tracer) -> None:
        self._note, self._end = tracer.prober.note, tracer.graph.end
        self._vantages = {each: number for number, each in enumerate(tracer.graph.vantages)}
        self._gateways = tracer.gateways
        self._ids = count(tracer.random.getrandbits(31) << 32)
        self._heads: dict[tuple[int, Address | None, int], int] = {}
        self._chosen: dict[tuple[Interface, Arc, Arc], Interface] = {}  # so that heads repeat

    def write(self, tree: Tree, late: Container[Interface] | None = None) -> set[Interface]:
        """Returns the interfaces that its paths show. `late` ingresses add to a written tree."""
        tree.refresh()
        if tree.destination.is_afresh and late is None:
            self._erase(tree)
        passes: dict[Node, int] = {}
        for ingress in tree.ingresses:
            for arc in tree.reference_path(ingress.node):
                times = passes[arc.far] = passes.get(arc.far, 0) + 1
                if times > constants.SHARED_BY:
                    break
        shown: set[Interface] = set()
        written: set[Interface] = set()
        for ingress, [(vantage, _)] in tree.ingresses.items():
            if late is not None and ingress not in late:
                continue
            if joined := self._write_head(tree, ingress, vantage, passes, shown):
                self._write_onward(tree, joined, written)
        self._note("trees", tree.prefix, None)
        tree.forget_passers()
        return shown | written

    def write_tail(
        self, tail: Tree, base: Tree, shown: set[Interface], *, adds: bool = False
    ) -> None:
        """A path leaves the base at the first of its interfaces that the tail has a step for.
        One that leaves it before any, at a gateway without an address, gets a head of its own."""
        tail.refresh()
        if tail.destination.is_afresh and not adds:
            self._erase(tail)
        written: set[Interface] = set()
        for interface in [each for node in tail.next for each in node.interfaces if each in shown]:
            self._write_onward(tail, interface, written)
        for start in [each for each in base.ingresses if each.node in tail.next]:
            if self._lacks_gateway(vantage := self._vantages[start]):
                joined = self._write_head(tail, start, vantage, {}, set())
                self._write_onward(tail, joined or self._end, written)
        self._note("trees", tail.prefix, base.prefix)

    def _lacks_gateway(self, vantage: int) -> bool:
        return vantage in self._gateways and not router_of(self._gateways[vantage])

    def _erase(self, tree: Tree) -> None:
        """Take back what has been written under its id."""
        self._note("onward", tree.prefix, None, None, 0)
        for vantage in self._vantages.values():
            if not tree.base or self._lacks_gateway(vantage):
                self._note("joins", tree.prefix, vantage, -1)

    def _write_head(
        self,
        tree: Tree,
        at: Interface,
        vantage: int,
        passes: dict[Node, int],
        shown: set[Interface],
    ) -> Interface | None:
        heads, head, hop = self._heads, -1 - vantage, 0
        while hop < constants.LONGEST_PATH and passes.get(at.node, 0) < constants.SHARED_BY:
            if not (step := self._step(tree, at)) or step[1] is self._end:
                break
            for address, gap in self._hops(at, *step):
                hop, parent = hop + gap + 1, head
                if (known := heads.get((parent, address, gap))) is None:
                    known = heads[parent, address, gap] = next(self._ids)
                    self._note("heads", known, max(parent, -1), vantage, hop, address, gap)
                head = known
            shown.add(at := step[1])
        if not hop:
            return None
        self._note("joins", tree.prefix, vantage, head)
        return at

    def _write_onward(self, tree: Tree, at: Interface, written: set[Interface]) -> None:
        while at not in written and (step := self._step(tree, at)):
            written.add(at)
            near: Address | None = at.address
            for address, gap in self._hops(at, *step):
                self._note("onward", tree.prefix, near, address, gap)
                near = address
            at = step[1]

    def _step(self, tree: Tree, at: Interface) -> tuple[Arc, Interface] | None:
        """The next interface. Aliases can be wrong, so measured links go before implied ones."""
        if not (arcs := tree.next.get(at.node)):
            return None
        arc = arcs[0]
        if len(arcs) > 1 and len(at.node.interfaces) > 1:
            own = {link.arc for link in at.after.values()}
            alike = (each for each in arcs if tree.is_measured(each) >= tree.is_measured(arcs[0]))
            arc = next((each for each in alike if each in own), arc)
        if len(arc.interfaces) == 1:
            return arc, arc.links[0].far
        then = tree.next.get(arc.far, arcs)[0]
        # Two routers before a loopback pass for parallel links, though each may serve other trees.
        met = arc.interfaces & tree.answered or arc.interfaces
        if (far := self._chosen.get((at, arc, then))) and far in met:
            return arc, far
        leading = {link.near for link in then.links}
        far = max(
            arc.links,
            key=lambda k: (
                k.far in met,
                k.near is at,
                k.far in leading,
                k.far is tree.goal,
            ),
        ).far
        if far in leading:
            self._chosen[at, arc, then] = far
        return arc, far

    def _hops(self, near: Interface, arc: Arc, far: Interface) -> list[tuple[Address | None, int]]:
        """The addresses along an arc, each with the silent hops before it."""
        hops: list[tuple[Address | None, int]] = []
        gap = 0
        for number, shown in enumerate(arc.between):
            # A gateway that has answered since is not silent, whatever the first walk met.
            if not (number or shown) and (
                reply := self._gateways.get(self._vantages.get(near, -1))
            ):
                shown = THE_TARGET if reply.responder == reply.target else reply.responder
            if shown is None:
                gap += 1
                continue
            # Many ways lead from one router to the end. Only what answers there tells them apart.
            way = near.address, far.address, *filter(None, arc.between), bytes([number])
            name = stand_in(b"".join(way))
            self._note("stand_ins", name, None if shown == THE_TARGET else shown)
            hops.append((name, gap))
            gap = 0
        hops.append((None if far is self._end else far.address, gap))
        return hops
