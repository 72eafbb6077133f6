"""The last map's trees, as forecasts of this round's. They only ever choose among links that this
round has proved, and say which of them are still to be found."""

from dataclasses import dataclass

import numpy as np

from hopfleet.core.addresses import Address
from hopfleet.core.tasks import Task
from hopfleet.maps import index as ix
from hopfleet.maps.arcs import arcs_between, gap_of, near_of
from hopfleet.maps.arrays import NONE, Array, distinct
from hopfleet.planner import constants
from hopfleet.planner.graph import Arc, Graph, Link, Node
from hopfleet.planner.last_map import LastMap

MOST_TRUST = 0.95  # as much as a cold round's precedents get where they all agree


@dataclass(slots=True, eq=False)
class _OldArc:
    nears: tuple[Address, ...]
    fars: tuple[Address, ...]
    gap: int
    has_faces: bool  # its far router
    link: Link | None = None  # one of this round's

    def near(self, graph: Graph) -> Node | None:
        """Its near router, if that has answered in this round."""
        interfaces = graph.interfaces
        links = (k for far in self.fars if far in interfaces for k in interfaces[far].before)
        for link in links:
            if link.between == (None,) * self.gap and link.near.address in self.nears:
                self.link = link
                return link.near.node
        return next((interfaces[k].node for k in self.nears if k in interfaces), None)


class LastTree:
    def __init__(self, graph: Graph, arcs: list[_OldArc], version: int) -> None:
        self._graph, self._arcs, self._version = graph, arcs, version
        self._steps: dict[Node, list[_OldArc]] = {}
        self.links: dict[Node, list[Link]] = {}  # one for each of a router's steps
        self._held = self._tried = 0
        self.trust = 0.0  # the chance that a router still takes its steps
        self.refresh()

    def compare(self, link: Link) -> None:
        """With a step that the new tree has measured."""
        self._tried += 1
        self._held += any(k.arc is link.arc for k in self.links.get(link.near.node, ()))
        self.trust = min(self._held / (self._tried + 1), MOST_TRUST)

    def refresh(self) -> None:
        """Take in the links and identities that the graph has gained."""
        steps, links = self._steps, self.links
        steps.clear()
        links.clear()
        for arc in self._arcs:
            if node := arc.link.near.node if arc.link else arc.near(self._graph):
                steps.setdefault(node, []).append(arc)
                if arc.link:
                    links.setdefault(node, []).append(arc.link)

    def lacking(self, arcs: list[Arc]) -> set[Address] | None:
        """The next hops that it had beside these of one router. None where it is no guide: it
        lacked one of these, or it is the router's turn to be searched anew."""
        node = arcs[0].near
        if not (node.key + self._version) % constants.ROTATION:
            return None
        had = {far for arc in self._steps.get(node, ()) for far in arc.fars}
        has = {far.address for arc in arcs if arc.far.before for far in arc.interfaces}
        return had - has if has <= had else None

    def is_faceless(self, arcs: list[Arc]) -> bool:
        """Whether it is a guide to these steps of one router, and none led to faces."""
        steps = self._steps.get(arcs[0].near, ())
        return self.lacking(arcs) is not None and not any(each.has_faces for each in steps)


class LastTrees:
    def __init__(self, last: LastMap, graph: Graph, linked: Task[None]) -> None:
        self._linked = linked
        self._last, self._index, self._graph = last, last.map.index, graph
        self._known: dict[int, _OldArc] = {}
        links = self._index.links
        rows = np.flatnonzero((links.doubt == 0) & (len(self._index.arcs.key) > 0))
        arcs = arcs_between(self._index, links.near[rows], links.far[rows], links.gap[rows])
        self._links = rows[order := arcs.argsort(kind="stable")]  # by arc
        self._starts = arcs[order].searchsorted(np.arange(len(self._index.arcs.key) + 1))

    async def toward(self, prefix: int, *, is_tail: bool) -> LastTree | None:
        """The way to a prefix. None if the last round did not finish it, or kept no steps."""
        await self._linked
        last, index = self._last, self._index
        tree, base = last.tree(prefix), last.base(prefix)
        if tree == NONE or not (len(index.steps.key) and index.prefixes.finished[tree]):
            return None
        arcs = self._steps(tree)
        if not is_tail:
            for others in self._steps(base), self._heads(base):
                own, theirs = (near_of(index.arcs.key[each]) for each in (arcs, others))
                arcs = np.append(arcs, others[~np.isin(theirs, own)])
        known = self._known
        steps = [known.get(arc) or self._read(arc) for arc in arcs.tolist()]
        return LastTree(self._graph, steps, last.map.manifest.version)

    def _steps(self, tree: int) -> Array:
        steps = self._index.steps
        arcs = steps.arc[slice(*steps.key.searchsorted([tree << 32, tree + 1 << 32]))]
        return np.compress(arcs != NONE, arcs)

    def _heads(self, tree: int) -> Array:
        joins, heads = self._index.crossings, self._index.approaches
        rows = joins.approach[slice(*joins.key.searchsorted([tree << 32, tree + 1 << 32]))]
        parts = [rows[:0]]
        while len(rows := rows[rows != NONE]):
            parts.append(rows)
            rows = heads.previous[rows]
        rows = np.concatenate(parts)
        arcs = arcs_between(self._index, heads.near[rows], ix.low(heads.key[rows]), heads.gap[rows])
        return distinct(arcs[arcs != NONE])

    def _read(self, arc: int) -> _OldArc:
        index, addresses = self._index, self._last.addresses
        rows = self._links[self._starts[arc] : self._starts[arc + 1]]
        nears, fars = (dict.fromkeys(k[rows].tolist()) for k in (index.links.near, index.links.far))
        read = self._known[arc] = _OldArc(
            tuple([addresses[each] for each in nears]),
            tuple([addresses[each] for each in fars]),
            gap_of(index.arcs.key[arc]).item(),
            any(map(index.nodes.has_faces.item, fars)),
        )
        return read
