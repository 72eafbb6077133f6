"""The flows that have crossed a link, counted for the whole fleet."""

from collections.abc import Iterable, Sequence

from hopfleet.planner.model.graph import Graph, Link
from hopfleet.planner.probing import Prober, Row


class Counts:
    """Every shard's trees pass the hottest routers, and each would search their bundles anew."""

    def __init__(self, prober: Prober, graph: Graph, shard: int) -> None:
        self._note, self._interfaces, self._shard = prober.note, graph.interfaces, shard

    def share(self, links: Iterable[Link]) -> None:
        for link in links:
            if (flows := link.flows - link.shared) and not any(link.between):
                link.shared = link.flows
                ends = link.near.address, link.far.address, len(link.between)
                self._note("crossed", self._shard, *ends, flows)

    def follow(self, rows: Sequence[Row]) -> None:
        """A successor leaves out its predecessor's: it needs those flows again, for its trees."""
        find = self._interfaces.get
        for shard, near, far, gap, flows in rows:
            if shard == self._shard or not ((start := find(near)) and (end := find(far))):
                continue
            if link := start.after.get((end, (None,) * gap)):
                link.cross(flows)
                link.shared += flows
