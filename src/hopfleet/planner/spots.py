"""Whether a prefix takes the way of the tree that it is to share.

A *spot* is a vantage and a hop on that way. A prefix is a stranger if its flows never meet there
what those toward the tree do. Routing follows the destination, so a prefix that passes a spot on
each of a tree's arcs shares all its paths. A large job affords only the spots that tell most.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass, replace
from itertools import chain, cycle, islice, product, zip_longest
from typing import NamedTuple

from hopfleet.core.tasks import Task, Turnstile
from hopfleet.planner import constants
from hopfleet.planner.graph import Arc, Interface, Node
from hopfleet.planner.leads import note_reply
from hopfleet.planner.probing import Footprint, Unsent
from hopfleet.planner.tracer import Stage, Tracer
from hopfleet.planner.tree import Destination, Place, Tree


@dataclass(eq=False)
class Spot:
    place: Place
    at: Interface  # the likeliest to answer
    usual: set[Interface | None]
    footprint: Footprint
    is_last: bool = False
    is_branch: bool = False  # flows toward the tree meet others too, and those do not count
    fan: Sequence[set[Interface]] = ()  # a wide fork's branches, all of which a prefix must meet
    beyond: "Spot | None" = None  # of a silent hop: the router after it
    others: Sequence["Spot"] = ()  # earlier on its corridor, which can take prefixes off it
    flows: Task[int] | None = None  # of which one meets the usual; 0 if too few do to tell
    has_told: bool = False
    heard: Interface | None = None  # last


def flows_to_meet(hits: int) -> int:
    """Flows of which one nearly surely does what so many of AIMED_TRIES did. 0 if that is rare."""
    if hits < 2:
        return 0
    if hits < constants.AIMED_TRIES:  # a balancer's branch gets half at most, and more by luck
        hits = min(hits, constants.AIMED_TRIES // 2 + 1)
    return math.ceil(math.log(constants.MISSED_ARRIVAL, 1 - (hits - 1) / constants.AIMED_TRIES))


class _Way:
    """Of one vantage's flows: along a tree's base until they meet the tree."""

    def __init__(self, tracer: Tracer, tree: Tree, vantage: int) -> None:
        self.vantage, self._tree, self._end = vantage, tree, tracer.graph.end.node
        self.spine: dict[Arc, int] = {}  # with the hop that each leads to
        self.forks: dict[Arc, int] = {}
        self.fans: dict[Node, tuple[list[Arc], int]] = {}  # the wider ones
        self._layers: defaultdict[int, list[Arc]] = defaultdict(list)
        self._nearest: dict[Node, int] = {}
        start = node = tracer.graph.vantages[vantage].node
        hop = 0
        while (arcs := self._onward(node)) and arcs[0] not in self.spine:
            self.spine[arcs[0]] = hop = hop + arcs[0].length
            node = arcs[0].far
        seen, queue = {(start, 0)}, [(start, 0)]
        for node, hop in queue:
            for arc in (arcs := self._onward(node)):
                self._layers[at := hop + arc.length].append(arc)
                self._nearest[arc.far] = min(at, self._nearest.get(arc.far, at))
                if 1 < len(arcs) <= constants.WIDEST_FORK:
                    self.forks.setdefault(arc, at)
                elif 1 < len(arcs) <= constants.WIDEST_FAN and not arc.between:
                    self.fans.setdefault(node, (arcs, at))
                if (arc.far, at) not in seen and at < constants.LONGEST_PATH:
                    seen.add((arc.far, at))
                    queue.append((arc.far, at))

    def _onward(self, node: Node) -> list[Arc]:
        arcs, base = self._tree.next.get(node), self._tree.base
        if arcs is None and base and node not in base.inside:
            arcs = base.next.get(node)
        return [arc for arc in arcs or () if arc.far is not self._end and arc.links]

    def spot(self, arc: Arc, hop: int, only: Iterable[Interface] = ()) -> Spot:
        if not only:  # where the shortest branch meets it, so that no flow has ended yet
            hop = min(self._nearest.get(arc.far, hop), hop)
        layer = self._layers[hop] or [arc]
        usual = only or (each for k in layer for each in self.interfaces(k))
        fars = [*{k.far: k.links[0].far for k in (arc, *layer)}.values()][: constants.FOOTPRINT]
        sure = constants.PASSING / len(fars) if len(fars) > 1 else 0.9
        footprint = [(far.address, sure) for far in fars]
        is_last = self._tree.ends_at(arc.far)
        return Spot((self.vantage, hop), fars[0], {*usual}, footprint, is_last, bool(only))

    def corridor(self, arc: Arc) -> Iterator[Spot]:
        """Before an arc, as far back as no other way is known to enter or leave."""
        arcs = list(self.spine)
        for earlier in reversed(arcs[: arcs.index(arc)]):
            is_lone = len(arc.near.arcs) == len(arc.far.before) == 1
            if not is_lone or self.spine[earlier] <= constants.OWN_HOPS:
                return
            yield self.spot(arc := earlier, self.spine[earlier])

    def gaps(self, arc: Arc) -> list[Spot]:
        """A router may answer there for another prefix, and the next hop not show it. Where some of
        the tree's own flows meet one, the map claims no silence anyway."""
        hop = self.spine[arc]
        beyond = self.spot(arc, hop, arc.interfaces)
        return [
            Spot((self.vantage, at), beyond.at, {None}, [(None, 0.9)], beyond=beyond)
            for at in range(hop - len(arc.between), hop)
            if not self._layers[at]
        ]

    def interfaces(self, arc: Arc) -> set[Interface]:
        """A few that only have not differed so far may each serve prefixes of their own."""
        tree = self._tree
        owner = tree if arc.near in tree.next else tree.base or tree
        is_unsure = arc.far.is_tentative and len(arc.interfaces) <= constants.WIDEST_FORK
        if is_unsure or tree.ends_at(arc.far):
            return arc.interfaces & owner.answered
        return set(arc.interfaces)


def covering_spots(tracer: Tracer, destination: Destination, vantages: int) -> int:
    """The most that a prefix gets if they lie on every step. 0 if so many vantages have more."""
    each, most = tracer.allowance(destination).each, constants.MOST_SPOTS
    most = 2 * most if each >= 2 * most else min(constants.CERTAINTY * each, most)
    return most if most >= vantages * constants.OWN_HOPS else 0


def _lay_out(
    tracer: Tracer, tree: Tree, worth: int, is_wanted: Callable[[Arc], bool]
) -> list[Spot]:
    """On the wanted arcs, the most telling first. Unless they cover them all, few are worth their
    probes: `worth` times the usual number."""
    tree.refresh()
    base = tree.base or tree
    few = worth * min(tracer.allowance(tree.destination).each, constants.TELLING_SPOTS)
    most = max(covering_spots(tracer, tree.destination, len(base.doors)), few)
    ways = [_Way(tracer, tree, vantage) for vantage in islice(_diverse(tracer, base), most)]
    spines = [(way, arcs) for way in ways if (arcs := [*filter(is_wanted, way.spine)])]
    lasts = [k.spot(arc, k.spine[arc]) for k, (*_, arc) in spines if tree.ends_at(arc.far)]
    lasts = list(islice(cycle(lasts), min(constants.LAST_HOP_FLOWS, most // 2)))
    steps = {arc: way for way, arcs in reversed(spines) for arc in reversed(arcs)}
    gaps = (gap for arc, way in [*steps.items()] if arc.between for gap in way.gaps(arc))
    branches = chain(gaps, _branches(ways, is_wanted))
    if len(lasts) + len(steps) <= most:
        singles = [way.spot(arc, way.spine[arc]) for arc, way in steps.items()]
        return list(islice(chain(lasts[:1], singles, lasts[1:], branches), most))
    # Where a way enters the last network, a reply vouches for most of the turns before.
    entries, used = [], Counter[Node]()
    for way, arcs in reversed(spines):
        if outer := [arc for arc in arcs if arc.near not in base.inside][-constants.TRIES :]:
            arc = min(reversed(outer), key=lambda k: round(k.far.price) + used[k.far])
            used[arc.far] += 1
            entries.append(replace(way.spot(arc, way.spine[arc]), others=[*way.corridor(arc)]))
            steps.pop(arc, None)
    rest = (way.spot(arc, way.spine[arc]) for arc, way in steps.items())
    turns = chain(*zip_longest(lasts[: few // 2], entries), branches, rest)
    return list(islice(filter(None, turns), few))


def _branches(ways: list[_Way], is_wanted: Callable[[Arc], bool]) -> Iterator[Spot]:
    """A prefix may lack one of the tree's branches."""
    arcs = {arc: (way, hop) for way in ways for arc, hop in way.forks.items() if is_wanted(arc)}
    for arc, (way, hop) in sorted(arcs.items(), key=lambda each: -each[1][1]):
        if fars := way.interfaces(arc):
            yield way.spot(arc, hop, fars)
    fans = {node: (way, *fan) for way in ways for node, fan in way.fans.items()}
    for way, fork, hop in fans.values():
        fan = [
            k for arc in fork if is_wanted(arc) and not arc.between and (k := way.interfaces(arc))
        ]
        if len(fan) > 1:
            yield replace(way.spot(fork[0], hop, set().union(*fan)), fan=fan)


def _diverse(tracer: Tracer, tree: Tree) -> Iterator[int]:
    """A tree's vantages, in turn from each of the routers by which they enter the last network."""
    vantages = [vantage for [(vantage, _)] in tree.doors.values()]
    doors: defaultdict[Node | None, list[int]] = defaultdict(list)
    for vantage in tracer.random.sample(vantages, min(len(vantages), constants.FEWEST_FACES * 2)):
        spine = tree.spine(tracer.graph.vantages[vantage].node)
        doors[next((arc.near for arc in spine if arc.far in tree.inside), None)].append(vantage)
    return (each for turn in zip_longest(*doors.values()) for each in turn if each is not None)


class Sighting(NamedTuple):
    prefix: int
    place: Place
    at: Interface


class Spots:
    """On the ways toward `leader`, with which other prefixes are compared."""

    def __init__(self, tracer: Tracer, tree: Tree, leader: int, spots: list[Spot]) -> None:
        self._tracer, self._leader, self._spots = tracer, leader, spots
        self._tree = tree
        self._rank = tracer.rank(tree.destination, Stage.GRAFT)
        self._lasts = [spot for spot in spots if spot.is_last and not spot.is_branch]
        self._gate = Turnstile(tracer.tasks, constants.SPOTS_AT_ONCE)
        self.surprises: list[Sighting] = []  # where the tree has its last hop

    @classmethod
    async def of(cls, tracer: Tracer, tree: Tree) -> "Spots":
        """A loop's replies may be from any turn, so only the way to it is compared."""
        base = tree.base or tree

        def is_wanted(arc: Arc) -> bool:
            return not (tree.loops and (arc.near in base.inside or arc.far in base.inside))

        spots = cls(tracer, tree, tree.prefix, _lay_out(tracer, tree, 1, is_wanted))
        if spots._lasts:
            await spots._part_last_hops(spots._lasts[0])
        return spots

    @classmethod
    def borrowed_by(cls, tracer: Tracer, tail: Tree, base: Tree) -> "Spots":
        spots = _lay_out(tracer, tail, constants.TAIL_SPOTS, lambda arc: arc.near not in tail.next)
        return cls(tracer, tail, base.prefix, spots)

    async def _part_last_hops(self, last: Spot) -> None:
        """The map lists each last hop that the leader has met. Its tree may lack some, or take
        them for one router, since a search serves all trees."""
        if not self._is_allowed(last):
            return
        with suppress(Unsent):
            met = Counter(filter(None, await self._ask(self._leader, last, constants.AIMED_TRIES)))
            last.usual.update(met)
            ends = [each for each in met if self._tracer.graph.is_leaf(each.node)]
            if 1 < len(ends) <= constants.WIDEST_FORK:
                self._spots += [replace(last, usual={end}, is_branch=True) for end in ends]

    async def strangers(self, prefixes: Sequence[int]) -> dict[int, Spot]:
        """Each with the first spot at which it differs."""
        found: dict[int, int] = {}
        asked: dict[tuple[int, int], Spot] = {}  # by the number of a spot, and prefix
        count, gate = len(self._spots) * len(prefixes), self._gate
        gate.width = max(gate.width, count // constants.SPOT_TURNS)

        async def test(pair: tuple[int, int]) -> None:
            number, prefix = pair
            await gate.enter(number)
            spot = self._place(self._spots[number])
            if prefix not in found and self._is_due(spot):
                asked[pair] = spot
                self._tracer.spotted[spot.at] += 1
                with suppress(Unsent):
                    if await self._strays(prefix, spot):
                        found[prefix] = min(number, found.get(prefix, number))
            gate.leave()

        pairs = product(range(len(self._spots)), prefixes)
        await self._tracer.tasks.each(pairs, test, min(int(gate.width), count))
        # One place in a corridor may show what the others do not.
        told = [self._place(spot) for spot in self._spots]
        again = [k for k, spot in asked.items() if told[k[0]].has_told and told[k[0]] is not spot]
        await self._tracer.tasks.each(again, test, min(int(gate.width), len(again)))
        return {prefix: self._spots[number] for prefix, number in found.items()}

    def _place(self, spot: Spot) -> Spot:
        """The routers of a corridor take turns, unless one has shown a stranger."""

        def cost(each: Spot) -> tuple[int, ...]:
            turns = self._tracer.spotted[each.at] // constants.SPOTS_IN_A_TURN
            return not each.has_told, not self._is_allowed(each), turns

        return min(spot, *spot.others, key=cost) if spot.others else spot

    def _is_due(self, spot: Spot) -> bool:
        """One that has shown a stranger is no longer a mere check."""
        if spot.flows and spot.flows.done and not spot.flows.value:
            return False
        return self._is_allowed(spot) or (spot.has_told and not self._tracer.is_hot(spot.at))

    def _is_allowed(self, spot: Spot) -> bool:
        return all(self._tracer.allows(self._tree, "spot", k) for k in (spot.at, spot.heard) if k)

    async def _strays(self, prefix: int, spot: Spot) -> bool:
        if spot.fan:
            return await self._lacks_a_branch(prefix, spot)
        met: list[Interface | None] = []

        async def meets(most: int) -> bool:
            while spot.usual.isdisjoint(met) and (wave := min(len(met) + 1, most - len(met))) > 0:
                met.extend(await self._ask(prefix, spot, wave))
            return not spot.usual.isdisjoint(met)

        if await meets(constants.TRIES):
            if spot in self._lasts:
                odd = (each for each in met if each and each not in spot.usual)
                self.surprises += [Sighting(prefix, spot.place, each) for each in odd]
            return False
        spot.flows = spot.flows or self._tracer.tasks.spawn(self._calibrate(spot))
        if not (flows := await spot.flows) or await meets(flows):
            return False
        if spot.has_told and None not in met:
            return True
        # That may have been luck, or the route has changed, or the router run out of replies.
        hits = 0
        for _ in range(constants.TRIES):
            own = await self._ask(self._leader, spot, flows + 1)
            if await meets(len(met) + flows):
                return False
            if (hits := hits + sum(each in spot.usual for each in own)) >= constants.TRIES:
                spot.has_told = True
                return True
        return False

    async def _lacks_a_branch(self, prefix: int, spot: Spot) -> bool:
        """One set of flows serves all the branches of a wide fork."""
        spot.flows = spot.flows or self._tracer.tasks.spawn(self._weigh(spot))
        flows = await spot.flows
        lacking = list(spot.fan)
        for _ in range(0, flows, len(spot.fan)):
            met = await self._ask(prefix, spot, len(spot.fan))
            if not (lacking := [each for each in lacking if each.isdisjoint(met)]):
                return False
        # The route may have changed, or those routers run out of replies.
        own = await self._ask(self._leader, spot, flows)
        return any(sum(k in each for k in own) >= constants.TRIES for each in lacking)

    async def _weigh(self, spot: Spot) -> int:
        """Leaves out the branches that the tree's own flows seldom take."""
        tries = constants.FAN_FLOWS * len(spot.fan)
        with suppress(Unsent):
            own = await self._ask(self._leader, spot, tries)
            hits = [sum(k in each for k in own) for each in spot.fan]
            if usual := [n for n in hits if n >= constants.TRIES]:
                spot.fan = [k for k, n in zip(spot.fan, hits, strict=True) if n in usual]
                missed = constants.MISSED_ARRIVAL / len(usual)
                return math.ceil(math.log(missed, 1 - (min(usual) - 1) / tries))
        return 0

    async def _calibrate(self, spot: Spot) -> int:
        """The tree may lack branches, or this vantage's face of a router."""
        with suppress(Unsent):
            replies = await self._ask(self._leader, spot, constants.AIMED_TRIES)
            met = Counter(each for each in replies if each or spot.beyond)
            if spot.is_branch:
                return flows_to_meet(sum(met[each] for each in spot.usual))
            hits = sum(count for each, count in met.items() if count > 1 or each in spot.usual)
            spot.usual.update(met)
            return flows_to_meet(hits)
        return 0

    async def _ask(self, prefix: int, spot: Spot, flows: int) -> list[Interface | None]:
        tracer, (vantage, hop) = self._tracer, spot.place
        replies: list[Interface | None] = []

        async def ask() -> None:
            with suppress(Unsent):
                flow, like = tracer.flows.draw(vantage, prefix, self._rank), (self._leader, hop)
                reply = await tracer.test(self._tree, flow, hop, spot.footprint, "spot", like)
                # The map doubts a silence after which the flow was not heard of.
                if (beyond := spot.beyond) and not reply:
                    await tracer.test(self._tree, flow, beyond.place[1], beyond.footprint, "spot")
                replies.append(reply)
                spot.heard = reply
                if reply:
                    note_reply(tracer, self._tree, flow, hop, reply)

        await (ask() if flows == 1 else tracer.tasks.gather(ask() for _ in range(flows)))
        if len(replies) < flows:
            raise Unsent
        return replies
