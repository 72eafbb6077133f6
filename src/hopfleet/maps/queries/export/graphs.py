"""The router graph, as GraphML or in the text files of CAIDA's ITDK."""

from collections import Counter
from collections.abc import Iterator
from itertools import count, islice, pairwise
from typing import NamedTuple
from xml.sax.saxutils import escape

import numpy as np

from hopfleet.core import addresses
from hopfleet.maps.answers import Interface
from hopfleet.maps.reader import Map

_GRAPHML_KEYS = (
    ("node", "router", "string"),
    ("node", "addresses", "string"),
    ("node", "asn", "long"),
    ("edge", "far", "string"),
    ("edge", "gap", "int"),
)


class _Edge(NamedTuple):
    source: int
    target: int
    far: str
    gap: int


class _Graph:
    """Routers are numbered from 1. An edge leads from a router to one interface of the next."""

    def __init__(self, map_: Map) -> None:
        table, links = map_.index.addresses, map_.index.links
        seen = np.flatnonzero(table.seen)
        routers, owners = np.unique(table.router[seen], return_inverse=True)
        self.nodes: dict[int, list[Interface]] = {n + 1: [] for n in range(len(routers))}
        for owner, interface in zip(owners.tolist(), map_.interfaces(seen), strict=True):
            self.nodes[owner + 1].append(interface)
        rows = map_.physical_links(links.doubt == 0)
        self._ends = [
            routers.searchsorted(table.router[end[rows]]) + 1 for end in (links.near, links.far)
        ]
        self._far, self._gaps = map_.texts(links.far[rows]), links.gap[rows]

    def edges(self) -> Iterator[_Edge]:
        return map(_Edge, *(end.tolist() for end in self._ends), self._far, self._gaps.tolist())


def _asn(interfaces: list[Interface]) -> int | None:
    """The AS that holds most of a router's addresses."""
    votes = Counter(each.router_asn for each in interfaces if each.router_asn)
    return max(votes, key=votes.__getitem__, default=None)


def graphml(map_: Map) -> Iterator[str]:
    graph = _Graph(map_)
    yield '<?xml version="1.0" encoding="UTF-8"?>\n'
    yield '<graphml xmlns="http://graphml.graphdrawing.org/xmlns">\n'
    for owner, name, kind in _GRAPHML_KEYS:
        yield f'<key id="{name}" for="{owner}" attr.name="{name}" attr.type="{kind}"/>\n'
    yield '<graph edgedefault="directed">\n'
    for node, interfaces in graph.nodes.items():
        listed = " ".join(interface.address for interface in interfaces)
        data = _data(router=escape(interfaces[0].router), addresses=listed, asn=_asn(interfaces))
        yield f'<node id="N{node}">{data}</node>\n'
    for source, target, far, gap in graph.edges():
        yield f'<edge source="N{source}" target="N{target}">{_data(far=far, gap=gap)}</edge>\n'
    yield "</graph>\n</graphml>\n"


def _data(**values: object) -> str:
    return "".join(f'<data key="{k}">{v}</data>' for k, v in values.items() if v is not None)


def itdk(map_: Map) -> dict[str, Iterator[str]]:
    """The lines of each file, by its suffix."""
    graph = _Graph(map_)
    header = f"# hopfleet map {map_.manifest.version}\n"

    def nodes() -> Iterator[str]:
        yield header
        for node, interfaces in graph.nodes.items():
            yield f"node N{node}:  {' '.join(interface.address for interface in interfaces)}\n"
        for node in range(sum(edge.gap for edge in graph.edges())):
            number = len(graph.nodes) + 1 + node
            yield f"node N{number}:  {_placeholder(number)}\n"

    def links() -> Iterator[str]:
        yield header
        numbers, silent = count(1), count(len(graph.nodes) + 1)
        for source, target, far, gap in graph.edges():
            between = [(node, _placeholder(node)) for node in islice(silent, gap)]
            for (near, _), (node, address) in pairwise([(source, ""), *between, (target, far)]):
                yield f"link L{next(numbers)}:  N{near} N{node}:{address}\n"

    def origins() -> Iterator[str]:
        yield header
        for node, interfaces in graph.nodes.items():
            if asn := _asn(interfaces):
                yield f"node.AS N{node} {asn} origins\n"

    return {"nodes": nodes(), "links": links(), "nodes.as": origins()}


def _placeholder(node: int) -> str:
    """The ITDK gives each silent hop a made-up multicast address."""
    return addresses.text(b"\xff" + node.to_bytes(15))
