"""Whether the prefixes behind one last hop all arrive there as their tree does.

Sorting looks at the way into the last network, and at a few prefixes. But a class may be small or
part from the others later, and an anycast prefix ends at several routers where its neighbours end
at one. Such prefixes meet another address, or the same at another distance.
"""

from collections.abc import Mapping
from contextlib import suppress
from itertools import compress, cycle, islice
from typing import NamedTuple

from hopfleet.core.addresses import is_identity
from hopfleet.core.findings import Ending
from hopfleet.core.tasks import Task, Work
from hopfleet.planner import constants
from hopfleet.planner.allowance import PREFIX_PROBES
from hopfleet.planner.census import End
from hopfleet.planner.graph import Interface, Link
from hopfleet.planner.probing import Unsent
from hopfleet.planner.spots import Spot, Spots, flows_to_meet
from hopfleet.planner.tracer import Stage, Tracer
from hopfleet.planner.tree import Tree


class _Arrival(NamedTuple):
    vantage: int
    hop: int
    at: Interface


class _Difference(NamedTuple):
    arrival: _Arrival
    is_trees: bool  # its flows arrive so, and a stranger's do not; or else the reverse
    flows: int  # of which one would, if any does


class Arrivals:
    """Of a tree that has been searched."""

    def __init__(self, tracer: Tracer, tree: Tree) -> None:
        self._tracer, self._tree = tracer, tree
        self._met: dict[_Arrival, int] = {}  # toward another prefix, by the census or a witness
        self._tried: set[_Arrival] = set()  # of those
        self._tries: list[Task[None]] = []  # which later prefixes must wait for too
        self._last_hops: set[Interface] = set()  # that have had a witness
        self._own: _Arrival | None = None  # of its own prefix, by the census
        self._looping: set[int] = set()  # prefixes that arrive again and again
        self._spots: Task[Spots] | None = None
        self._witnesses = 0
        self._credit = 0  # probes that any router gives once some prefix is known to differ
        self._usual: set[_Arrival] = set()  # of flows toward its own prefix
        self._differences: list[_Difference] = []

    async def strangers(self, ends: Mapping[int, End]) -> dict[int, Spot | None]:
        """Those of these prefixes that take another way, with the spot that showed it."""
        tracer, tree, found = self._tracer, self._tree, {}
        if members := [prefix for prefix in ends if prefix != tree.prefix]:
            self._spots = self._spots or tracer.tasks.spawn(Spots.of(tracer, tree))
            spots = await self._spots
            found = await spots.strangers(members)
        self._looping.update(prefix for prefix, end in ends.items() if end.ending is Ending.LOOP)
        while members and spots.surprises:
            prefix, place, at = spots.surprises.pop()
            self._note(prefix, _Arrival(*place, at))
        rest = {prefix: end for prefix, end in ends.items() if prefix not in found}
        return {**found, **dict.fromkeys(await self._arrive_apart(rest))}

    async def _arrive_apart(self, ends: Mapping[int, End]) -> list[int]:
        """Once one prefix does, all are tested."""
        tracer, tree = self._tracer, self._tree
        own = {
            prefix: _Arrival(end.vantage, end.hop, tracer.graph.interface(end.last_hop))
            for prefix, end in ends.items()
            if end.last_hop and is_identity(end.last_hop) and not tree.loops
        }
        if tree.prefix in own:
            self._own = own.pop(tree.prefix)
            self._tried.add(self._own)
        prefixes = tracer.random.sample(list(own), len(own))
        self._credit += PREFIX_PROBES * len(prefixes)
        self._met |= {own[prefix]: prefix for prefix in prefixes}
        tests: list[Work[None]] = []
        ways_in = self._ways_in()
        # Each last hop is set against the tree's other ends, and some prefixes against any.
        for last_hop, prefix in {own[p].at: p for p in prefixes}.items():
            if last_hop not in self._last_hops:
                self._last_hops.add(last_hop)
                others = [link for link in ways_in if link.far is not last_hop]
                others = tracer.random.sample(others, min(len(others), constants.TRIES))
                tests += [self._witness(prefix, last_hop, link) for link in others]
        turns = min(constants.TRIES * len(prefixes), constants.WITNESSES - self._witnesses)
        for prefix in islice(cycle(prefixes), turns * bool(ways_in)):
            self._witnesses += 1
            tests.append(self._witness(prefix, own[prefix].at, tracer.random.choice(ways_in)))
        await tracer.tasks.gather(tests)
        found = {arrival: p for arrival, p in self._met.items() if arrival not in self._tried}
        self._tried.update(found)
        self._tries = [each for each in self._tries if not each.done]
        self._tries += [tracer.tasks.spawn(self._try(p, k)) for k, p in found.items()]
        for each in self._tries[:]:
            await each

        ranked = sorted(self._differences, key=lambda each: -each.flows)
        clearest = [*{(each.arrival.at, each.is_trees): each for each in ranked}.values()]
        clearest = sorted(clearest, key=lambda each: each.flows)[: constants.TRIES]
        foreign = {each.arrival for each in self._differences if not each.is_trees}

        async def differs(prefix: int) -> bool:
            with suppress(Unsent):
                for arrival, is_trees, flows in () if own[prefix] in foreign else clearest:
                    tells = is_trees or prefix not in self._looping
                    if tells and await self._arrives(prefix, arrival, flows) != is_trees:
                        return True
            return own[prefix] in foreign

        verdicts = await tracer.tasks.gather(map(differs, prefixes if clearest else ()))
        return list(compress(prefixes, verdicts))

    def _ways_in(self) -> list[Link]:
        """A link into each interface of the routers at which it ends."""
        tree = self._tree
        tree.refresh()
        last = filter(tree.ends_at, tree.next)
        links = (link for node in last for arc in tree.ways_in(node) for link in arc.links)
        return list({link.far: link for link in links}.values())

    async def _try(self, prefix: int, arrival: _Arrival) -> None:
        """A prefix with ways of many lengths seldom arrives the same way twice. But it may never
        arrive as the tree's own does."""
        if await self._compare(prefix, arrival, is_trees=False) is None and self._own:
            await self._compare(prefix, self._own, is_trees=True)

    async def _witness(self, prefix: int, last_hop: Interface, link: Link) -> None:
        tracer, tree = self._tracer, self._tree
        tree.refresh()
        if not (place := tree.draw_place(link.near.node, tracer.random)):
            return
        arrival = _Arrival(place[0], place[1] + link.arc.length, link.far)
        if await self._compare(prefix, arrival, is_trees=True) and link.far is not last_hop:
            tracer.graph.set_apart(link.far)  # the two may have been taken for one router

    async def _compare(self, prefix: int, arrival: _Arrival, *, is_trees: bool) -> bool | None:
        """Whether only one of the two arrives so. None if too few of its flows do to tell."""
        known, tested = (self._tree.prefix, prefix) if is_trees else (prefix, self._tree.prefix)
        with suppress(Unsent):
            if await self._arrives(tested, arrival, constants.TRIES):
                return False
            flows = flows_to_meet(await self._hits(known, arrival, constants.AIMED_TRIES))
            # The map would list a last hop that only this prefix has for all the others too.
            if not (flows or arrival.at in self._tree.answered):
                flows = flows_to_meet(await self._hits(known, arrival, constants.AIMED_TRIES))
            hits = 0
            for turn in range(1, 1 + constants.TRIES * bool(flows)):
                if await self._arrives(tested, arrival, flows):
                    return False
                # That may have been luck, or the route has changed, or the router run out.
                hits += await self._hits(known, arrival, flows + 1)
                if hits >= constants.TRIES:
                    self._differences.append(_Difference(arrival, is_trees, flows * turn))
                    return True
        return None

    async def _arrives(self, prefix: int, arrival: _Arrival, most: int) -> bool:
        sent = 0
        while wave := min(sent + 1, most - sent):
            is_known = prefix == self._tree.prefix and arrival in self._usual
            if is_known or await self._hits(prefix, arrival, wave):
                return True
            sent += wave
        return False

    def _note(self, prefix: int, arrival: _Arrival) -> None:
        """It may be a last hop that the tree lacks."""
        if prefix == self._tree.prefix:
            self._usual.add(arrival)
        is_new = prefix != self._tree.prefix and arrival.at not in self._tree.answered
        if is_new and prefix not in self._looping and self._tracer.graph.is_leaf(arrival.at.node):
            self._met.setdefault(arrival, prefix)

    async def _hits(self, prefix: int, arrival: _Arrival, flows: int) -> int:
        tracer, (vantage, hop, at) = self._tracer, arrival
        rank = tracer.rank(self._tree.destination, Stage.GRAFT)
        footprint = [(at.address, constants.PASSING)]
        allowance = tracer.allowance(self._tree.destination)
        if not (tracer.allows(self._tree, "arrive", at) and allowance.take("arrive", probes=flows)):
            self._credit -= flows * bool(self._differences)
            if self._credit < 0 or not self._differences:
                raise Unsent

        async def meets() -> bool | None:
            with suppress(Unsent):
                flow = tracer.flows.draw(vantage, prefix, rank)
                reply = await tracer.test(self._tree, flow, hop, footprint, "arrive")
                if reply:
                    self._note(prefix, _Arrival(vantage, hop, reply))
                return reply is at
            return None

        if None in (verdicts := await tracer.tasks.gather(meets() for _ in range(flows))):
            raise Unsent
        return verdicts.count(True)
