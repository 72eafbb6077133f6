"""The last map's links, set against this round's: which searches need not be done again."""

from bisect import bisect_left
from dataclasses import dataclass

import numpy as np

from hopfleet.core.addresses import Address
from hopfleet.maps.arcs import arcs_between, gap_of
from hopfleet.maps.arrays import NONE, find
from hopfleet.maps.index import pair_key
from hopfleet.planner import constants
from hopfleet.planner.last_map import LastMap
from hopfleet.planner.model.graph import Arc, Graph, Interface, Link, Node

NEARLY_DONE = 0.95  # of a cancelled round's targets, that are in trees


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
        links, manifest = index.links, last.map.manifest
        nears = np.where((links.doubt == 0) & (len(index.arcs.key) > 0), links.near, NONE)
        self._arc_of = arcs_between(index, nears, links.far, links.gap)  # by link
        self._by_arc = self._arc_of.argsort(kind="stable")
        self._starts = self._arc_of[self._by_arc].searchsorted(np.arange(len(index.arcs.key) + 1))
        self._turn = manifest.version
        # Its searches count only if most were finished, and made from most of these vantages.
        is_done = not manifest.cancelled or np.mean(index.prefixes.tree != NONE) > NEARLY_DONE
        self._was_thorough = len(index.steps.key) > 0 and bool(is_done)
        self._was_thorough &= bool(np.mean(last.vantages != NONE) > 0.5)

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

    def is_resting(self, node: Node) -> bool:
        """Whether the last round's searches count at a router. Each has its turn to start anew."""
        return self._was_thorough and (node.key + self._turn) % constants.ROTATION > 0

    def has_searched(self, arc: Arc) -> bool:
        """Whether the last round found just these links between the two routers."""
        links, fars = self._index.links, [self._id(each) for each in arc.interfaces]
        if not self.is_resting(arc.near) or NONE in fars:
            return False
        if not self._index.addresses.seen[fars].all():
            return False
        for link in arc.links[: constants.PAIRINGS]:
            near, far = self._id(link.near), self._id(link.far)
            start, stop = links.near.searchsorted(np.array([near, near + 1], links.near.dtype))
            if far in (known := links.far[start:stop].tolist()):
                old = self._arc_of.item(start + known.index(far))
                beside = map(self.graph.interfaces.get, self.arc(old).fars if old != NONE else ())
                return all(each and each.before for each in beside)
        return any(arc.between)  # no link spans a router without an identity

    def has_passed(self, near: Interface, far: Interface) -> bool:
        """Whether one of its trees led from one's router to the other's, within a few hops."""
        if NONE in (ids := [self._id(near), self._id(far)]):
            return False
        return NONE not in find(self._index.leads.key, pair_key(*self._index.nodes.node[ids, None]))

    def lacks_reply_source(self, at: Interface) -> bool:
        """Whether the last round looked for its router's reply sources, and found none."""
        id = self._id(at)
        return self.is_resting(at.node) and id != NONE and not self._index.nodes.has_faces[id]

    def _id(self, interface: Interface) -> int:
        addresses = self.last.addresses
        at = bisect_left(addresses, interface.address)
        return at if addresses[at : at + 1] == [interface.address] else NONE
