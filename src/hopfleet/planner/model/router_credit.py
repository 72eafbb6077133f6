"""A transit router's credit, which follows its links."""

import math

from hopfleet.core.addresses import Address
from hopfleet.planner.allowance import LEAST_LOAD_S, SHARE, Room
from hopfleet.planner.model.graph import Graph
from hopfleet.planner.probing import Prober

# A router that so many of a shard's classes cross serves other networks. Its credit is so many
# seconds of replies for each of its links, however hot another router is.
TRANSIT_TREES, LINK_S = 16, 2.0
RECOUNT = 1.1  # the growth of its load, after which its links are counted again


class RouterCredit(Room):
    """What the whole fleet may draw from each router before optional steps leave it alone.

    Loads come from the keeper and links from all shards, so no shard keeps an account.
    """

    def __init__(self, prober: Prober, graph: Graph) -> None:
        super().__init__(prober)
        self._graph = graph
        self._credits_s: dict[Address, tuple[float, float]] = {}  # and the load until a recount

    def heat(self, router: Address) -> float:
        """`SHARE` when its credit is spent, and from there on to 1 as it nears the hottest router.
        Any of its addresses names it."""
        heat = self._prober.heat(router)
        if not (heat and (at := self._graph.interfaces.get(router))):
            return heat
        load_s = self._prober.load_s(router)
        credit_s, until_s = self._credits_s.get(at.identity, (math.inf, 0.0))
        if load_s > until_s:
            nodes = {each.node for each in self._graph.alike(at)}
            credit_s = math.inf
            if sum([node.trees for node in nodes]) > TRANSIT_TREES:
                fars = {far for node in nodes for k in node.arcs.values() for far in k.interfaces}
                links = len(fars) + sum([len(node.interfaces) for node in nodes])
                credit_s = max(LINK_S * links, LEAST_LOAD_S)
            self._credits_s[at.identity] = credit_s, RECOUNT * load_s
        return max(heat, min(SHARE * load_s / credit_s, SHARE + (1 - SHARE) * heat))
