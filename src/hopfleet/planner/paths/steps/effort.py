"""How many flows a search deserves, and how many it may send to get those."""

import math
from dataclasses import dataclass
from functools import cache
from itertools import islice

from hopfleet.evidence.rules import flows_needed
from hopfleet.planner import constants
from hopfleet.planner.model.graph import Arc, Node
from hopfleet.planner.model.tree import Tree

MISS = 0.03  # the chance of missing one of a bundle's links
# Other flows keep crossing a hot router's links, so its price, to this power, cuts the flows that
# are sent for an arc, down to LEAST_EFFORT.
ARC_THRIFT, LEAST_EFFORT = 0.25, 0.55

# What looking for a branch is worth, in replies of an idle router. It is likelier beside a new arc,
# and where other trees have had one.
STRETCH_WORTH, LIKELIER = 64, 8
STRETCH_THRIFT = 1.5  # the power of the price, as other trees' flows pass a hot router anyway
FAMILIAR = 4  # times the flows that an arc needs, at which a new stretch is worth a quarter
PATH_WORTH = 1 / 8  # for each prefix whose paths would all list the branch
NEAR_END = 6  # hops
CARE = 10  # times the worth and the patience, while the routers have replies to spare

HOPELESS = 24  # flows for each that passes a router, beyond which another tree must find it
RARE = 12  # of those, beyond which new addresses seldom get there
GROWTH, WIDEST_WAVE = 2, 1_024


@cache
def stopping_point(known: int) -> int:
    """The flows after which one more of equally likely links would have shown."""
    return flows_needed(max(known, 1), MISS)


def flows_due(bundle: list[Arc]) -> float:
    """The flows that it deserves. Past a silent router there are only branches to find."""
    price = bundle[0].far.search_price
    effort = 1 / price if bundle[0].between else max(math.pow(price, -ARC_THRIFT), LEAST_EFFORT)
    return effort * stopping_point(width(bundle))


def width(arcs: list[Arc]) -> int:
    return sum([len(arc.interfaces) for arc in arcs])


def worth_for_links(tree: Tree, node: Node, shards: int, *, is_new: bool) -> float:
    """Of a router that begins a stretch that no tree has had, or even a new arc."""
    arcs = tree.next[node]
    worth = STRETCH_WORTH * (LIKELIER if is_new or any(arc.twins for arc in arcs) else 1)
    searches, crossings = node.searches + 0.5, 0.0
    if not tree.is_particular(node):  # so other shards' trees pass it too, and say something
        searches *= math.sqrt(shards)
        crossings = min([arc.flows for arc in arcs]) * math.sqrt(shards)
    luck = min(len(node.arcs) / searches, 1)  # of its searches, at most so many found a next hop
    return worth * luck / (1 + crossings / (FAMILIAR * stopping_point(width(arcs)))) ** 2


def worth_for_paths(tree: Tree, arc: Arc, prefixes: float) -> float:
    """Of a stretch that others have searched. Links are nearly all known, so a branch is one of
    the router's other arcs. Near the end, it may enter the last network by links of its own."""
    if all(map(tree.has, arc.twins)):
        return PATH_WORTH * prefixes * (len(arc.near.arcs) > len(tree.next[arc.near]))
    is_near = (
        bool(tree.base) or len([*islice(tree.reference_path(arc.far), NEAR_END + 1)]) <= NEAR_END
    )
    return PATH_WORTH * prefixes * LIKELIER + STRETCH_WORTH * is_near


def flows_worth(arcs: list[Arc], worth: float) -> float:
    """Each flow halves the chance that a branch beside a single link is still unseen. So twice
    the worth, or half the price, is one more flow."""
    price = max(
        max([arc.far.search_price for arc in arcs]) ** STRETCH_THRIFT, arcs[0].near.search_price
    )
    if worth < 2 * price:
        return 0
    # A branch beside a bundle is often a bundle too, and so draws more than one link's share.
    routers = len({arc.links[0].far.identity for arc in arcs})
    return math.log2(worth / price) / math.log2(1 + 1 / math.sqrt(width(arcs) * routers))


@dataclass(slots=True, eq=False)
class Aim:
    """Flows that are sent to pass one router. Balancers before it lead some astray."""

    sent: int = 0
    hits: int = 0
    promise: float = 1  # links that may still be found, and no fewer than have been
    waste: float = 0.0  # what the others paid for heat

    @property
    def is_rare(self) -> bool:
        return self.sent > RARE * (self.hits + 1)

    def wave(self, lacking: float) -> int:
        """How many to send now. The first ones are few, and show what the others will cost."""
        left = HOPELESS * (self.hits + self.promise) - self.sent - self.waste
        affordable = left / (1 + self.waste / (self.sent + 1))
        widest = min(constants.AIMED_TRIES + GROWTH * self.sent, WIDEST_WAVE, affordable)
        flows = max(math.ceil(min(lacking * (self.sent + 1) / (self.hits + 1), widest)), 0)
        self.sent += flows
        return flows
