"""How many flows a search deserves."""

import math
from functools import cache

from hopfleet.planner import constants
from hopfleet.planner.graph import Arc, Graph, Node
from hopfleet.planner.tree import Tree
from hopfleet.topology.rules import flows_needed


@cache
def stopping_point(known: int) -> int:
    """The flows after which one more of equally likely links would have shown."""
    return flows_needed(max(known, 1), constants.MISS)


def flows_due(bundle: list[Arc]) -> float:
    """The flows that it deserves. Past a silent router there are only branches to find."""
    price = bundle[0].far.price
    effort = (
        1 / price
        if bundle[0].between
        else max(math.pow(price, -constants.ARC_THRIFT), constants.LEAST_EFFORT)
    )
    links = sum([len(arc.interfaces) for arc in bundle])
    return effort * stopping_point(links)


class Effort:
    """Each flow halves the chance that a branch beside a single link is still unseen. So twice
    the odds of a branch, twice its worth or half the price are all worth one more flow."""

    def __init__(self, graph: Graph, shards: int) -> None:
        self.tries = 0  # searches along known links
        self.finds = 0  # those that turned up another
        self._graph, self._shards = graph, shards

    @property
    def care(self) -> float:
        """What a link is worth, against one of a large and sparse map. On a small map luck does
        not even out, and where searches keep finding links, many more are hidden."""
        smallness = constants.LARGE_MAP / (len(self._graph.interfaces) + 1)
        usual = constants.USUAL_FINDS * (self.tries + constants.FIRST_SEARCHES)
        finds = self.finds + constants.USUAL_FINDS * constants.FIRST_SEARCHES
        richness = math.pow(finds / usual, constants.RICHNESS)
        return max(min(smallness, constants.SMALLEST_MAP), min(richness, constants.MOST_CARE), 1)

    def flows(
        self, tree: Tree, node: Node, cost: float = 1.0, *, is_new: bool = False, care: float = 0
    ) -> float:
        """For a router that begins a new stretch, or even a new arc. `cost` is what a flow that
        passes it takes, with those that go astray."""
        arcs = tree.next[node]
        width = sum([len(arc.interfaces) for arc in arcs])
        cost *= max(max([arc.far.price for arc in arcs]) ** 2, node.price)
        if not tree.is_particular(node):
            crossings = min([arc.flows for arc in arcs]) * math.sqrt(self._shards)
            cost *= (1 + crossings / (constants.FAMILIAR * stopping_point(width))) ** 2
        flows = constants.ZEAL * math.log2(care or self.care) - math.log2(cost)
        flows += constants.NEW_ARC_FLOWS if is_new else constants.STRETCH_FLOWS
        flows += constants.FORK_FLOWS * any(arc.twins for arc in arcs) * (not is_new)
        # A branch beside a bundle is often a bundle too, and so draws more than one link's share.
        routers = len({arc.links[0].far.identity for arc in arcs})
        return flows / math.log2(1 + 1 / math.sqrt(width * routers))
