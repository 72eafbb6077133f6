"""A tree's walks, planned from its last: who joins whom, and what each asks first."""

from collections.abc import Iterator
from dataclasses import dataclass, field
from itertools import islice

from hopfleet.core.tasks import Future
from hopfleet.planner import constants
from hopfleet.planner.forecasting.forecast import Advice
from hopfleet.planner.model.graph import Arc, Graph, Link, Node
from hopfleet.planner.model.last_trees import MOST_TRUST, LastTree
from hopfleet.planner.paths.tracing.tracer import Tracer

REACH = 2  # hops past a turn, at which a reply still says much about it


@dataclass(slots=True, eq=False)
class PlannedWalk:
    vantage: int
    steps: int = 0  # that no earlier one takes
    after: "PlannedWalk | None" = None  # whose way it should join
    joins: bool = True  # or else it goes to a path's end, or its last way breaks off
    over: Future[None] = field(default_factory=Future)


def plan_walks(graph: Graph, last: LastTree, vantages: list[int]) -> list[PlannedWalk]:
    """Each answers for the routers up to an earlier one's way, so no two ask about the same."""
    owners: dict[Node, PlannedWalk] = {}
    walks = [PlannedWalk(vantage) for vantage in vantages]
    leading: list[PlannedWalk] = []
    for walk in walks:
        node = graph.vantages[walk.vantage].node
        last.links[node] = [arc.links[0] for arc in node.arcs.values()]
        while node not in owners:
            owners[node] = walk
            if links := last.links.get(node):
                node, walk.steps = links[0].far.node, walk.steps + 1
        if owners[node] is walk:  # these go 1, 2, 4
            walk.joins, walk.after = False, leading[(len(leading) - 1) // 2] if leading else None
            leading.append(walk)
        else:
            walk.after = owners[node]
    return walks


def first_probe(tracer: Tracer, last: LastTree, walk: PlannedWalk, bearable: float) -> Advice:
    """At the coolest hop from its last turn on, if its doubt is worth that hop's price."""
    way = [*islice(_way(last, tracer.graph.vantages[walk.vantage].node), walk.steps + REACH)]
    doubt, turned, arc, earlier = 0.0, 0, None, None
    for hop, links in way[: walk.steps]:
        if len(links[0].near.node.arcs) > len(links):
            own = _doubt(tracer, links, arc, earlier)
            doubt, turned = doubt + own, hop if 2 * own > bearable else turned
        arc, earlier = links[0].arc, arc
    advice, worth, share = Advice([]), doubt / bearable, 1.0
    for hop, links in way if turned else ():
        if turned <= hop <= turned + REACH:
            cost = tracer.price(links[0].far.node) * (1 + (hop - turned) / REACH)
            if cost < worth:
                footprint = [(link.far.address, share / len(links)) for link in links]
                advice, worth = Advice([], hop, footprint), cost
        share = constants.PASSING if len(links) > 1 else share
    return advice


def _way(last: LastTree, node: Node) -> Iterator[tuple[int, list[Link]]]:
    """Each router's steps along the reference path, after the hop that the first leads to."""
    hop = 0
    while links := last.links.get(node):
        node, hop = links[0].far.node, hop + links[0].arc.length
        yield hop, links


def _doubt(tracer: Tracer, links: list[Link], arc: Arc | None, earlier: Arc | None) -> float:
    """That a router takes none of its last steps, after `earlier` and `arc`."""
    if len((node := links[0].near.node).arcs) > constants.HUB_ARCS:
        return 1 - MOST_TRUST
    usual = tracer.stretches.responder_estimate(node, arc, earlier).chances
    taken = {link.arc for link in links} | links[0].arc.twins
    return (1 - MOST_TRUST) * (1 - sum([chance for k, chance in usual.items() if k in taken]))
