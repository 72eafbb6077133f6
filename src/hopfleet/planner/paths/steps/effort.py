"""How many flows a search deserves, and how many it may send to get those."""

import math
from dataclasses import dataclass
from functools import cache
from itertools import islice

from hopfleet.evidence.rules import flows_needed
from hopfleet.planner import constants
from hopfleet.planner.model.graph import Arc
from hopfleet.planner.model.tree import Tree

MISS = 0.03  # the chance of missing one of a bundle's links
# Other flows keep crossing a hot router's links, so its price, to this power, cuts the flows that
# are sent for an arc, down to LEAST_EFFORT.
ARC_THRIFT, LEAST_EFFORT = 0.25, 0.55

# What looking for a branch is worth, in replies of an idle router. Most diamonds are short, so it
# falls with each router that a stretch shares with one that has been searched.
LINK_WORTH = 32, 8, 4, 0, 0
FIRST_WORTH = 512  # beside an arc that is new to the fleet; see `first_worth`
PATH_WORTH = 1 / 8  # for each prefix whose paths would all list it; halved by each such router
LIKELIER = 4  # times that, where other trees have had a branch
SHORTCUTS = 16  # stretches that are searched in full, where a router has shown only one next hop
STRETCH_THRIFT = 1.5  # the power of the price, as other trees' flows pass a hot router anyway
THOROUGH = 4  # flows, from which on a search also stands for the longer stretches that it has had
CARE = 10  # times the patience, while the routers have replies to spare
NEAR_END = 6  # hops
PIECES = 3  # that the map may keep a router in; each must have the flows to refute a branch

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


def worth(tree: Tree, arc: Arc, shared: int, prefixes: float) -> float:
    """Of a stretch that has so many `shared` routers after its first arc with a searched one.

    No more of a router's searches can have found a next hop than it has. So they stop when they
    are some multiple of its arcs, however many classes cross it.
    """
    node = arc.near
    has_others = len(node.arcs) > len(tree.next[node])  # links are nearly all known
    paths = PATH_WORTH * prefixes * has_others / (1 << shared)
    links, ways = LINK_WORTH[shared], len(node.arcs)
    if not shared and ways == 1:  # any way round its one next hop is a link that nothing else shows
        return links * min(_price([arc]), CARE) * min(SHORTCUTS / (node.searches + 0.5), 1)
    return (links + paths) * min(ways / (node.searches + 0.5), 1) * (LIKELIER if arc.twins else 1)


def first_worth(arc: Arc) -> float:
    """Of an arc's first search, which near the last hops is also its only one. `MISS` allows for
    one link of a bundle, but beside a lone link a whole branch would be lost. Other flows keep
    crossing a busy router."""
    return FIRST_WORTH / _price([arc])


def doubted_sides(tree: Tree, arc: Arc) -> dict[Arc, bool]:
    """Those of a fork near its end that a class lacks. The map lends them to it unless its own
    flows keep off. True for one that another class of its block has: it may have been told from
    that class by just this. The rest count only if they are wide enough for a few flows to tell."""
    if tree.base or not (lacked := [k for k in arc.twins if not tree.has(k)]):
        return {}
    if len([*islice(tree.reference_path(arc.far), NEAR_END + 1)]) > NEAR_END:
        return {}
    sides, taken = tree.destination.sides, width(tree.next[arc.near])
    found = {
        k: not (sides.isdisjoint(arc.interfaces) or sides.isdisjoint(k.interfaces)) for k in lacked
    }
    return {k: is_near for k, is_near in found.items() if is_near or width([k]) >= taken}


def _price(arcs: list[Arc]) -> float:
    fars = math.pow(max([arc.far.search_price for arc in arcs]), STRETCH_THRIFT)
    return max(fars, arcs[0].near.search_price)


def flows_worth(arcs: list[Arc], worth: float) -> float:
    """Each flow halves the chance that a branch beside a single link is still unseen. So twice
    the worth, or half the price, is one more flow."""
    price = _price(arcs)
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
