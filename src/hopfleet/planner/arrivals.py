"""Whether the prefixes behind one last hop all arrive there as their tree does.

Sorting looks at the way into the last network, and at a few prefixes. But a class may be small or
part from the others later, and an anycast prefix ends at several routers where its neighbours end
at one. Such prefixes meet another address, or the same at another distance.
"""

import math
from collections.abc import Mapping
from contextlib import suppress
from itertools import compress, cycle, islice
from typing import NamedTuple

from hopfleet.core.addresses import is_identity
from hopfleet.core.findings import Ending
from hopfleet.core.tasks import Work
from hopfleet.planner import constants
from hopfleet.planner.census import End
from hopfleet.planner.graph import Interface, Link
from hopfleet.planner.probing import Unsent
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
        self._last_hops: set[Interface] = set()  # that have had a witness
        self._own: _Arrival | None = None  # of its own prefix, by the census
        self._looping: set[int] = set()  # prefixes that arrive again and again
        self._witnesses = 0
        self._credit = 0  # probes that a hot router may still get: one for each prefix
        self._differences: list[_Difference] = []

    async def strangers(self, ends: Mapping[int, End]) -> list[int]:
        """Those of these prefixes that arrive in another way. Once one does, all are tested."""
        tracer, tree = self._tracer, self._tree
        own = {
            prefix: _Arrival(end.vantage, end.hop, tracer.graph.interface(end.last_hop))
            for prefix, end in ends.items()
            if end.last_hop and is_identity(end.last_hop) and not tree.loops
        }
        if tree.prefix in own:
            self._own = own.pop(tree.prefix)
            self._tried.add(self._own)
        self._looping.update(prefix for prefix, end in ends.items() if end.ending is Ending.LOOP)
        prefixes = tracer.random.sample(list(own), len(own))
        self._credit += len(prefixes)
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
        await tracer.tasks.gather(self._try(p, k) for k, p in found.items())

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
            if (hits := await self._hits(known, arrival, constants.AIMED_TRIES)) < 2:
                return None
            share = (hits - 1) / constants.AIMED_TRIES
            flows = math.ceil(math.log(constants.MISSED_ARRIVAL, 1 - share))
            if await self._arrives(tested, arrival, flows):
                return False
            # That may have been luck, or the route has changed, or the router run out of replies.
            if await self._hits(known, arrival, flows + 1) >= constants.TRIES:
                self._differences.append(_Difference(arrival, is_trees, flows))
                return True
        return None

    async def _arrives(self, prefix: int, arrival: _Arrival, most: int) -> bool:
        sent = 0
        while wave := min(sent + 1, most - sent):
            if await self._hits(prefix, arrival, wave):
                return True
            sent += wave
        return False

    def _is_hot(self, at: Interface) -> bool:
        return self._tracer.prober.heat(at.address) > constants.SAMPLED_HEAT

    async def _hits(self, prefix: int, arrival: _Arrival, flows: int) -> int:
        tracer, (vantage, hop, at) = self._tracer, arrival
        rank = tracer.rank(self._tree.destination, Stage.GRAFT)
        footprint = [(at.address, constants.PASSING)]
        self._credit -= flows
        if self._credit < 0 and not self._differences and self._is_hot(at):
            raise Unsent

        async def meets() -> bool | None:
            with suppress(Unsent):
                flow = tracer.flows.draw(vantage, prefix, rank)
                reply = await tracer.ask(flow, hop, footprint, "arrive")
                is_new = prefix != self._tree.prefix and reply not in self._tree.answered
                if (
                    reply
                    and is_new
                    and prefix not in self._looping
                    and tracer.graph.is_leaf(reply.node)
                ):
                    self._met.setdefault(_Arrival(vantage, hop, reply), prefix)
                return reply is at
            return None

        if None in (verdicts := await tracer.tasks.gather(meets() for _ in range(flows))):
            raise Unsent
        return verdicts.count(True)
