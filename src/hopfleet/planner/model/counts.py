"""The flows that have crossed a link, counted for the whole fleet."""

from collections.abc import Iterable, Sequence

from hopfleet.planner.model.graph import Graph, Link
from hopfleet.planner.probing import Prober, Row


class Counts:
    """Every shard's trees pass the hottest routers, and each would search their bundles anew."""

    def __init__(self, prober: Prober, graph: Graph, shard: int) -> None:
        self._note, self._interfaces, self._shard = prober.note, graph.interfaces, shard
        self._shared: dict[Link, int] = {}  # how many of its flows the other shards know of

    def share(self, links: Iterable[Link]) -> None:
        for link in links:
            if (flows := link.flows - self._shared.get(link, 0)) and not any(link.between):
                self._shared[link] = link.flows
                ends = link.near.address, link.far.address, len(link.between)
                self._note("crossed", self._shard, *ends, flows)

    def follow(self, rows: Sequence[Row]) -> None:
        """A successor leaves out its predecessor's: it needs those flows again, for its trees."""
        interfaces = self._interfaces
        for shard, near, far, gap, flows in rows:
            if shard == self._shard or near not in interfaces or far not in interfaces:
                continue
            if link := interfaces[near].after.get((interfaces[far], (None,) * gap)):
                link.cross(flows)
                self._shared[link] = self._shared.get(link, 0) + flows
