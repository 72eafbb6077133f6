"""Where prefixes are compared with a tree: at *places*, each a vantage and a hop on its paths."""

from array import array
from collections import Counter, defaultdict
from collections.abc import Collection, Iterator, Mapping, Sequence
from dataclasses import dataclass, replace
from enum import Enum, auto
from itertools import filterfalse
from typing import TypeAlias

import numpy as np

from hopfleet.core.addresses import Address
from hopfleet.core.arrays import Array
from hopfleet.core.findings import LimitKind
from hopfleet.planner import constants
from hopfleet.planner.allowance import PREFIX_PROBES
from hopfleet.planner.model.graph import Arc, Interface, Node, network_of
from hopfleet.planner.model.tree import Tree
from hopfleet.planner.paths.tracing.tracer import Tracer
from hopfleet.planner.probing import Footprint

STEP = "member"


class Part(Enum):
    """Of a tree."""

    OUTER = auto()  # its steps before the last network, which a whole routing class shares
    FORKS = auto()  # its branches there, once they have been searched
    INNER = auto()  # the rest, which depends on the last hop


# Probes: for each prefix, for each block, and at most for one prefix.
EFFORT = {Part.OUTER: (1, 40, 6), Part.FORKS: (0, 0, 0), Part.INNER: (0.25, 6, 2)}
# A probe on every step and branch leaves no doubt. That is worth twice a block's allowance, for a
# tree that has no more than so many.
MOST_STEPS, MOST_FORKS = 30, 3
PROBES_A_VANTAGE = 8  # at least, which pays for working out its paths
FEWEST_VANTAGES = 12  # and all that the other parts get, whose routers most vantages share
FORK_FLOWS = 0.05  # for each prefix of a large block, which shows a class that lacks a branch
LAST_HOP_FLOWS = 8  # they miss one in 256 of the prefixes that have a second last hop
UPLINK_PROBES = 48  # for each block, right after the gateways, where no two vantages share a step
GROWTH = 0.1  # by which more vantages must be wanted, since all shares change with them
MOST_FILLINGS = 20  # turns in which full routers hand their excess to the others
# Shares are worked out anew after a prefix for so many places, or so long. A large origin's panel
# has thousands, and its prefixes come a few at a time.
PLACES_A_PREFIX, STALE_S = 8, 5.0

Answer: TypeAlias = Interface | None
_Fork: TypeAlias = frozenset[Node]  # its branches


@dataclass(eq=False, slots=True)
class Place:
    vantage: int
    hop: int
    likely: Sequence[Interface]  # to answer, the likeliest first; or else to follow the silence
    usual: set[Answer]  # by the tree, or by its leader's flows
    branches: Sequence[set[Answer]] = ()  # a member meets each; without any, one usual answer
    nearest: Mapping[Node, int] | None = None  # the hop of each router on the vantage's paths
    beyond: int = 0  # of a silent hop: the next that answers
    flows: int = 0  # for each prefix at a fork, if not one for each branch
    is_vain: bool = False  # its answers have told nothing
    is_mended: bool = False
    is_refuted: bool = False  # its usual answers were only inferred, and the leader got another

    @property
    def footprint(self) -> Footprint:
        return [(None, 0.9)] if self.beyond else self.routers

    @property
    def routers(self) -> Footprint:
        return [(each.address, 0.9 / len(self.likely)) for each in self.likely]

    @property
    def price(self) -> float:
        return max([each.node.price for each in self.likely])

    def lacking(self, met: Collection[Answer]) -> list[set[Answer]]:
        return [each for each in self.branches or [self.usual] if each.isdisjoint(met)]


class _Paths:
    """Of one vantage's flows: along a tree's base until they meet the tree."""

    def __init__(self, tracer: Tracer, tree: Tree, vantage: int) -> None:
        self._vantage, self._tree, self._end = vantage, tree, tracer.graph.end.node
        self.reference_path: dict[Arc, int] = {}  # with the hop that each leads to
        self.forks: dict[_Fork, tuple[list[Arc], int]] = {}
        self._layers: defaultdict[int, list[Arc]] = defaultdict(list)
        self._nearest: dict[Node, int] = {}
        start = node = tracer.graph.vantages[vantage].node
        hop = 0
        while (arcs := self._onward(node)) and arcs[0] not in self.reference_path:
            self.reference_path[arcs[0]] = hop = hop + arcs[0].length
            node = arcs[0].far
        seen, queue = {(start, 0)}, [(start, 0)]
        for node, hop in queue:
            arcs = self._onward(node)
            if len(arcs) > 1 and len(direct := [k for k in arcs if not k.between]) > 1:
                self.forks.setdefault(frozenset(k.far for k in direct), (direct, hop + 1))
            for arc in arcs:
                self._layers[at := hop + arc.length].append(arc)
                self._nearest[arc.far] = min(at, self._nearest.get(arc.far, at))
                if (arc.far, at) not in seen and at < constants.LONGEST_PATH:
                    seen.add((arc.far, at))
                    queue.append((arc.far, at))
        ends = (hop for node, hop in self._nearest.items() if tree.ends_at(node))
        self.shortest = min(ends, default=constants.LONGEST_PATH)
        self.are_even = len(seen) == len(self._nearest) + 1

    def place(self, hop: int, first: Interface, fork: Sequence[Arc] = ()) -> Place:
        layer = self._layers[hop]
        likely = {first.node: first} | {arc.far: arc.links[0].far for arc in layer}
        usual = set[Answer]().union(*map(self._answers, layer))
        branches = [*filter(None, map(self._answers, fork))]
        routers = [*likely.values()][: constants.FOOTPRINT]
        return Place(self._vantage, hop, routers, usual, branches, self._nearest)

    def along(self, arc: Arc) -> Iterator[Place]:
        """A router may answer for another prefix at a silent hop, and the next hop not show it.
        Where some of the tree's own flows meet one, the map claims no silence anyway."""
        hop, far = self.reference_path[arc], arc.links[0].far
        for at in range(max(hop - arc.length, 1) + 1, hop):
            if not self._layers[at]:
                yield Place(self._vantage, at, [far], {None}, beyond=hop)
        if hop > self.shortest:  # some flows have ended, and would draw a silence or a refusal
            hop = self._nearest.get(arc.far, hop)
        if hop > 1:  # all of a vantage's paths have one gateway
            yield self.place(hop, far)

    def _onward(self, node: Node) -> list[Arc]:
        arcs, base = self._tree.next.get(node), self._tree.base
        if arcs is None and base and node not in base.inside:
            arcs = base.next.get(node)
        return [arc for arc in arcs or () if arc.far is not self._end and arc.links]

    def _answers(self, arc: Arc) -> set[Answer]:
        """Interfaces that only have not differed so far may each serve prefixes of their own."""
        tree = self._tree
        owner = tree if arc.near in tree.next else tree.base or tree
        is_unshared = len(arc.interfaces) > 1 and not any(k.is_balanced for k in arc.interfaces)
        is_tentative = arc.far.is_tentative and len(arc.interfaces) <= 4
        if tree.ends_at(arc.far) or is_tentative or is_unshared:
            return {*arc.interfaces & owner.answered}
        return {*arc.interfaces}


class Panel:
    """The places on one part of a tree.

    Each prefix gets a Latin hypercube sample: every probe from another vantage, and to another
    part of the way. So all prefixes together cover the tree, and each round draws them anew.
    """

    def __init__(self, tracer: Tracer, tree: Tree, part: Part) -> None:
        self._tracer, self._tree, self._part = tracer, tree, part
        self._is_inner = part is Part.INNER
        self._allowance = tracer.allowance(tree.destination)
        each, more, most = EFFORT[part]
        self._each = min(each + more / tree.destination.prefixes, most) * self._allowance.thrift
        self._networks = tree.destination.networks | _last_network(tree)
        self.clear()

    def clear(self) -> None:
        self._prefixes = 0
        self._vantages: set[Interface] = set()  # as ingresses
        self._places: list[Place] = []  # by vantage, and then by hop
        self._uplinks: list[Place] = []  # the others, on the vantages' own hops
        # Of each place: its hop, and the numbers of its vantage, its router and its likely ones.
        self._hops, self._owners, self._numbers, self._kinds = (array("q") for _ in range(4))
        self._likely: dict[tuple[Interface, ...], int] = {}
        # The numbers of all those interfaces in a row, and where each kind's begin.
        self._priced: dict[Interface, int] = {}
        self._likely_numbers, self._likely_starts = array("q"), array("q")
        self._routers: dict[tuple[Address, bool], tuple[int, Interface]] = {}
        self._steps: dict[tuple[Interface, int], list[Place]] = {}
        self._forks: dict[_Fork, list[Place]] = {}  # which share its prefixes
        self._passers = Counter[_Fork]()  # vantages, by fork
        self._width = 0  # the branches of all forks on the way, inner or not
        self._given: dict[tuple[int, int, Interface], Place] = {}
        self._forget_shares()

    def _forget_shares(self) -> None:
        self._starts: tuple[Array, Array] | None = None  # with the shares
        self._uplink_shares: list[float] = []
        self._drawn, self._stale_at = 0, self._tracer.prober.now + STALE_S

    def is_past(self, at: Interface) -> bool:
        """Whether it lies beyond an outer panel, where answers depend on the last hop."""
        return not self._is_inner and network_of(at) in self._networks

    def extend(self, prefixes: int = 0) -> None:
        """Take in enough vantages for so many more."""
        self._prefixes += prefixes * (self._part is Part.OUTER)
        wanted = max(int(self._each * self._prefixes / PROBES_A_VANTAGE), FEWEST_VANTAGES)
        tracer, tree = self._tracer, self._tree
        ingresses = (tree.base or tree).ingresses
        if slow := tracer.vantages.slow:
            ingresses = {k: at for k, at in ingresses.items() if at[0][0] not in slow} or ingresses
        count = min(wanted, len(ingresses)) - len(self._vantages)
        if count <= GROWTH * len(self._vantages) * (wanted < len(ingresses)):
            return
        tree.refresh()
        self._forget_shares()
        others = [*filterfalse(self._vantages.__contains__, ingresses)]
        for ingress in tracer.random.sample(others, count):
            self._vantages.add(ingress)
            [(vantage, _)] = ingresses[ingress]
            paths = _Paths(tracer, tree, vantage)
            owner = self._owners[-1] + 1 if self._owners else 0
            for arc in filter(self._has, paths.reference_path):
                for n, place in enumerate(paths.along(arc)):
                    if place.hop <= constants.OWN_HOPS:
                        self._uplinks.append(place)
                        continue
                    key = (at := place.likely[0]).identity, bool(place.beyond)
                    self._numbers.append(self._routers.setdefault(key, (len(self._routers), at))[0])
                    place.usual -= {k for k in place.usual if k and self.is_past(k)}
                    self._places.append(place)
                    self._hops.append(place.hop)
                    self._owners.append(owner)
                    self._kinds.append(self._kind(tuple(place.likely)))
                    self._steps.setdefault((at, bool(place.beyond) * (n + 1)), []).append(place)
            for fork, (arcs, hop) in paths.forks.items():
                self._width += len(arcs) * (fork not in self._passers)
                self._passers[fork] += 1
                if fork not in self._forks and all(map(self._has, arcs)):
                    self._forks[fork] = [paths.place(hop, arcs[0].links[0].far, arcs)]

    def _kind(self, likely: tuple[Interface, ...]) -> int:
        if likely not in self._likely:
            self._likely[likely], priced = len(self._likely), self._priced
            self._likely_starts.append(len(self._likely_numbers))
            self._likely_numbers.extend([priced.setdefault(each, len(priced)) for each in likely])
        return self._likely[likely]

    def at(self, vantage: int, hop: int, likely: Interface) -> Place:
        if (key := (vantage, hop, likely)) not in self._given:
            self._tree.refresh()
            paths = _Paths(self._tracer, self._tree, vantage)
            place = self._given[key] = paths.place(hop, likely)
            # Branches of unequal length add up in more ways than a tree has seen.
            is_longer = hop > paths.shortest and not paths.are_even
            place.is_vain = is_longer and likely in self._tree.answered
        return self._given[key]

    def admit(self, place: Place, answer: Interface) -> None:
        """The leader has got it, so it may be a branch for all vantages that take that step.
        What was only inferred there counts no longer, until the leader gets that too."""
        if not (place.is_refuted or place.beyond) and place.usual.isdisjoint(self._tree.answered):
            place.is_refuted = True
            place.usual.clear()
        for each in place, *self._steps.get((place.likely[0], 0), ()):
            if each.beyond == place.beyond:
                each.usual.add(answer)

    def update(self, place: Place) -> None:
        """A search may have found more branches."""
        self._tree.refresh()
        paths = _Paths(self._tracer, self._tree, place.vantage)
        usual = paths.place(place.hop, place.likely[0]).usual
        place.usual.update(each for each in usual if each and not self.is_past(each))

    @property
    def last(self) -> Place | None:
        """At the last hop, if every prefix is asked at every fork."""
        return next(self._lasts(), None) if self._covers_forks else None

    def _lasts(self) -> Iterator[Place]:
        return (k for k in self._places if self._tree.ends_at(k.likely[0].node) and not k.beyond)

    def fork_at(self, last: Place, ends: Sequence[Interface]) -> None:
        """Where each source has a budget, all vantages that come the same way share the work."""
        places, branches = [last], [set[Answer]([each]) for each in ends]
        if self._tracer.prober.learned_rate(last.likely[0].address, LimitKind.SOURCE):
            places += (k for k in self._lasts() if k is not last and k.usual == last.usual)
        self._passers[fork := frozenset(each.node for each in ends)] = len(self._vantages)
        self._forks[fork] = [replace(k, branches=branches, flows=LAST_HOP_FLOWS) for k in places]

    def draw(self, prefixes: Array) -> tuple[Array, list[Place]]:
        """Rows of prefix and place."""
        seed = self._tracer.random.getrandbits(64)
        if not (each := self._each):
            return prefixes[:0], []
        random = np.random.default_rng(seed)
        self._drawn += len(prefixes)
        is_stale = self._tracer.prober.now > self._stale_at
        if is_stale or PLACES_A_PREFIX * self._drawn > len(self._places):
            self._forget_shares()
        spare = self._allowance.each  # of which inner routers get only what small blocks have more
        most = max(each, (spare - PREFIX_PROBES) * self._is_small) if self._is_inner else 2 * spare
        if len(self._steps) <= min(most, MOST_STEPS):
            steps, choice = list(self._steps.values()), self._tracer.random.choice
            rooms = [self._room(at) for at, _ in self._steps]
            rows, columns = np.nonzero(random.random((len(prefixes), len(steps))) < rooms)
            return prefixes[rows], [choice(steps[n]) for n in columns.tolist()]
        if self._starts is None:
            owners, shares = np.array(self._owners), self._shares(each)
            before = np.cumsum(shares) - shares
            self._starts = owners + before - before[owners.searchsorted(owners)], shares
        starts, shares = self._starts
        turns, vantages = np.arange(np.ceil(each)), self._owners[-1] + 1
        parts = (random.random((len(prefixes), 1)) + turns) / each
        points = (random.integers(vantages, size=(len(prefixes), 1)) + turns) % vantages + parts
        drawn = starts.searchsorted(points, "right") - 1
        hits = random.permutation(np.flatnonzero((parts < 1) & (points < (starts + shares)[drawn])))
        return prefixes[hits // len(turns)], [self._places[n] for n in drawn.flat[hits].tolist()]

    def draw_uplinks(self, prefixes: Array) -> tuple[Array, list[Place]]:
        """More such rows. A gateway may choose its uplink by prefix, and no later hop show it."""
        seed = self._tracer.random.getrandbits(64)
        if not (self._uplinks and self._each):
            return prefixes[:0], []
        random = np.random.default_rng(seed)
        # What they show puts only their own vantages' paths right.
        worth = len(self._vantages) / len(self._tracer.graph.vantages)
        each = UPLINK_PROBES * worth / self._tree.destination.prefixes
        shares = self._uplink_shares = self._uplink_shares or [
            min(each / len(self._uplinks), self._room(k.likely[0])) for k in self._uplinks
        ]
        rows, columns = np.nonzero(random.random((len(prefixes), len(shares))) < shares)
        return prefixes[rows], [self._uplinks[n] for n in columns.tolist()]

    def draw_forks(self, prefixes: list[int]) -> Iterator[tuple[int, Place]]:
        """A prefix may lack a branch. That takes many flows to tell, so as a rule few are asked."""
        random, passers = self._tracer.random, sum(self._passers[fork] for fork in self._forks)
        for fork, places in self._forks.items() if self._part is not Part.OUTER else ():
            place = places[0]
            if self._covers_forks:
                share = (self._passers[fork] / len(self._vantages)) ** 2
            else:
                share = FORK_FLOWS * self._passers[fork] / passers / len(fork) ** 2
                share *= self._tracer.allows(self._tree, STEP, place.likely[0])
            share = min(share, self._allowance.replies_each(place.likely[0].address))
            count = int(share * len(prefixes) + random.random()) * (not place.is_vain)
            yield from ((k, places[k % len(places)]) for k in random.sample(prefixes, count))

    def sample(self, count: int) -> list[Place]:
        shares = self._shares(1).tolist() if self._places else []
        drawn = self._tracer.random.choices(self._places, shares, k=count) if any(shares) else []
        return list(dict.fromkeys(drawn))

    @property
    def _is_small(self) -> bool:
        """Whether its whole class has so few steps that each prefix can be asked at all."""
        return len((self._tree.base or self._tree).next) <= MOST_STEPS + len(self._vantages)

    @property
    def _covers_forks(self) -> bool:
        return len(self._passers) <= MOST_FORKS and 2 * self._width <= self._allowance.each

    def _has(self, arc: Arc) -> bool:
        tree = self._tree
        is_inner = arc.near in (tree.next if tree.base else tree.inside)
        return self._is_inner == (is_inner or network_of(arc.links[0].far) in self._networks)

    def _room(self, at: Interface) -> float:
        """The replies that it may give, for each prefix."""
        return self._tracer.allows(self._tree, STEP, at) * self._allowance.replies_each(at.address)

    def _shares(self, each: float) -> Array:
        """Of its vantage's probes, for each place. What a router cannot take goes to the others,
        or is not sent."""
        owners, routers = np.array(self._owners), np.array(self._numbers)
        ats = [at for _, at in self._routers.values()]
        room = np.array([*map(self._room, ats)]) * (owners[-1] + 1) / each
        prices = np.array([at.node.price for at in self._priced]).take(self._likely_numbers)
        prices = np.maximum.reduceat(prices, self._likely_starts)
        is_vain = np.array([place.is_vain for place in self._places])
        # A later hop vouches for more of the way.
        hops = np.array(self._hops) - constants.OWN_HOPS
        shares: Array = hops * ~is_vain / prices[self._kinds] ** 2
        for _ in range(MOST_FILLINGS):
            shares /= np.bincount(owners, shares).take(owners) + 1e-12
            cuts = np.minimum((room + 1e-18) / (np.bincount(routers, shares) + 1e-18), 1)
            shares *= cuts.take(routers)
            if cuts.min() > 0.999:
                break
        return shares


def _last_network(tree: Tree) -> set[bytes]:
    """That of its last hop, unless the vantages' own routers are numbered from it too."""
    tree.refresh()
    base = tree.base or tree
    firsts = (
        arcs[0].links[0].far for ingress in base.ingresses if (arcs := base.next.get(ingress.node))
    )
    return {network_of(tree.goal)} - {network_of(next(firsts, tree.goal))} if tree.goal else set()
