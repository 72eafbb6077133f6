"""The last map's links, set against this round's."""

from dataclasses import dataclass

import numpy as np

from hopfleet.core.addresses import Address
from hopfleet.core.arrays import NONE
from hopfleet.mapfile.arcs import arcs_between, gap_of
from hopfleet.planner.last_map import LastMap
from hopfleet.planner.model.graph import Graph, Link, Node


@dataclass(slots=True, eq=False)
class OldArc:
    nears: tuple[Address, ...]
    fars: tuple[Address, ...]
    gap: int
    link: Link | None = None  # one of its links that this round has proved

    def near(self, graph: Graph) -> Node | None:
        """Its near router, if that has answered in this round. Also looks for `link`."""
        interfaces = graph.interfaces
        links = (k for far in self.fars if far in interfaces for k in interfaces[far].before)
        for link in links:
            if link.between == (None,) * self.gap and link.near.address in self.nears:
                self.link = link
                return link.near.node
        return next((interfaces[k].node for k in self.nears if k in interfaces), None)


class LastGraph:
    def __init__(self, last: LastMap, graph: Graph) -> None:
        self.last, self.graph = last, graph
        self._index = index = last.map.index
        self._arcs: dict[int, OldArc] = {}
        links = index.links
        nears = np.where((links.doubt == 0) & (len(index.arcs.key) > 0), links.near, NONE)
        self._arc_of = arcs_between(index, nears, links.far, links.gap)  # by link
        self._by_arc = self._arc_of.argsort(kind="stable")
        self._starts = self._arc_of[self._by_arc].searchsorted(np.arange(len(index.arcs.key) + 1))

    def arc(self, id: int) -> OldArc:
        if known := self._arcs.get(id):
            return known
        links, addresses = self._index.links, self.last.addresses
        rows = self._by_arc[self._starts[id] : self._starts[id + 1]]
        nears, fars = (
            tuple([addresses[each] for each in dict.fromkeys(ends[rows].tolist())])
            for ends in (links.near, links.far)
        )
        self._arcs[id] = OldArc(nears, fars, gap_of(self._index.arcs.key[id]).item())
        return self._arcs[id]
