"""The map at a glance: its busiest ASes and routers, and the links among them."""

from collections.abc import Callable

import numpy as np

from hopfleet.core.arrays import NONE, Array, distinct, find
from hopfleet.mapfile import index as ix
from hopfleet.maps.answers import Graph, GraphEdge, GraphNode, Overview
from hopfleet.maps.inference.walk import answering, walk
from hopfleet.maps.queries.drains.loads import count_loads
from hopfleet.maps.queries.drains.naming import Names
from hopfleet.maps.queries.drains.subjects import Part
from hopfleet.maps.reader import Map

SCOUTED_PAIRS = 20_000  # whose reference paths show which are the busiest


def overview(map_: Map, limit: int = 40) -> Overview:
    """At most `limit` nodes in each graph. Their figures are those of `crossing`."""
    table, vantages = map_.index.addresses, len(map_.vantages)
    total = vantages * map_.manifest.targets
    drawn = np.random.default_rng(0).choice(total, min(total, SCOUTED_PAIRS), replace=False)
    paths, _, addresses = answering(walk(map_.index, drawn % vantages, drawn // vantages))

    def busiest(groups: Array) -> Array:
        passed = distinct(ix.pair_key(paths, groups[addresses]))
        names, counts = np.unique(ix.low(passed[passed != NONE]), return_counts=True)
        return np.sort(names[np.argsort(-counts, kind="stable")[:limit]])

    def router(lowest: int, pairs: int) -> GraphNode:
        (interface,) = map_.interfaces(np.array([lowest]))
        return GraphNode(interface.router, interface.router_asn, pairs)

    def system(asn: int, pairs: int) -> GraphNode:
        return GraphNode(f"AS{asn}", asn, pairs)

    ases = np.where(table.seen & (map_.owners > 0), map_.owners.astype(np.int64), NONE)
    routers = np.where(table.seen, table.router, NONE)
    return Overview(
        total,
        ases=_graph(map_, ases, busiest(ases), system),
        routers=_graph(map_, routers, busiest(routers), router),
        **map_.source,
    )


def _graph(map_: Map, groups: Array, shown: Array, node: Callable[[int, int], GraphNode]) -> Graph:
    """`groups` has each address's, of which some are `shown`."""
    index, links, names, place = map_.index, map_.index.links, Names(map_), find(shown, groups)
    near, far = place[links.near], place[links.far]
    ends = ix.pair_key(np.minimum(near, far), np.maximum(near, far))
    edges = distinct(ends[(ends >= 0) & (near != far) & (links.doubt == 0)])
    rows = np.flatnonzero((edge := find(edges, ends)) != NONE)
    parts = [Part(names.with_reply_sources(np.flatnonzero(place == n))) for n in range(len(shown))]
    numbers = np.append(np.arange(len(shown)), len(shown) + edge[rows])
    loads = count_loads(index, len(map_.vantages), [*parts, *names.parts(rows)], numbers[None])
    pairs = loads.pairs.tolist()
    nodes = list(map(node, shown.tolist(), pairs))
    delays = np.full(len(edges), np.nan)
    np.fmax.at(delays, edge[rows], known := np.asarray(index.delays.known(rows)["delay_ms"]))
    is_untimed = np.isnan(known) & (links.doubt[rows] == 0)
    untimed = np.bincount(edge[rows[is_untimed]], minlength=len(edges)).tolist()
    joined = [
        GraphEdge(
            nodes[key >> 32].name,
            nodes[key & 0xFFFFFFFF].name,
            count,
            ms if ms >= 0 else None,
            rest,
        )
        for key, count, ms, rest in zip(
            edges.tolist(), pairs[len(shown) :], delays.tolist(), untimed, strict=True
        )
    ]
    return Graph(sorted(nodes, key=lambda each: -each.pairs), joined, loads.exact)
