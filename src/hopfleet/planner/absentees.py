"""Paths from vantages that were away when a tree was written, by this shard or a predecessor."""

from collections import defaultdict
from collections.abc import Iterable
from contextlib import suppress
from typing import NamedTuple

import pyarrow as pa
import pyarrow.compute as pc

from hopfleet.core.addresses import Address, is_identity
from hopfleet.core.findings import Ending, Findings
from hopfleet.planner import constants
from hopfleet.planner.probing import Unsent
from hopfleet.planner.route import Route
from hopfleet.planner.spanning import Spanning
from hopfleet.planner.spines import Spines
from hopfleet.planner.tracer import Tracer
from hopfleet.planner.tree import Destination, Tree


class _Lead(NamedTuple):
    """What a tree is traced toward."""

    prefix: int
    last_hop: Address | None
    ending: Ending


class _Lack(NamedTuple):
    """All that is kept of a routing class, since every one may lack a vantage."""

    vantages: set[int]
    leads: list[_Lead]  # the base first


class Absentees:
    def __init__(self, tracer: Tracer, spanning: Spanning, spines: Spines, saved: Findings) -> None:
        self._tracer, self._spanning, self._spines = tracer, spanning, spines
        self._lacks = _inherited(saved, len(tracer.graph.vantages))

    def note(self, route: Route) -> None:
        starts = self._tracer.graph.vantages
        absent = {n for n, start in enumerate(starts) if start not in route.tree.doors}
        if absent := {n for n in absent if (route.tree.prefix, n) not in self._spanning.blind}:
            leads = [
                _Lead(t.prefix, t.goal.address if t.goal else None, t.ending) for t in route.trees
            ]
            self._lacks.append(_Lack(absent, leads))

    @property
    def vantages(self) -> set[int]:
        return set().union(*(lack.vantages for lack in self._lacks))

    async def catch_up(self, present: set[int], at_once: int) -> None:
        """Each gets one try for each class, unless its agent is lost again meanwhile."""

        async def fill(lack: _Lack) -> None:
            back = lack.vantages & present
            await self._fill(_Lack(back, lack.leads))
            lack.vantages.difference_update(back.intersection(self._tracer.prober.alive))

        lacks = [lack for lack in self._lacks if not present.isdisjoint(lack.vantages)]
        await self._tracer.tasks.each(lacks, fill, min(at_once, len(lacks)))

    async def prove_ways_out(self, bad: Iterable[int]) -> None:
        """No tree has the links that lead from a bad vantage to whatever blinds it."""
        if self._lacks:
            await self._tracer.tasks.gather(map(self._prove_way_out, sorted(bad)))

    async def _prove_way_out(self, vantage: int) -> None:
        tracer = self._tracer
        flow = tracer.flows.draw(vantage, self._lacks[0].leads[0].prefix, 0, roam=False)
        with suppress(Unsent):
            for hop in range(1, constants.LONG_LOOK):
                if not await tracer.ask(flow, hop, [], "span"):
                    break
                await tracer.proving.prove(flow, hop - 1, hop)

    async def _fill(self, lack: _Lack) -> None:
        """Trace the class again from those vantages alone. Its rows add to the written ones."""
        tracer, destination = self._tracer, Destination(0, constants.DOUBT)

        def tree_of(lead: _Lead, base: Tree | None) -> Tree:
            goal = None
            if lead.last_hop and is_identity(lead.last_hop):
                goal = tracer.graph.interface(lead.last_hop)
                destination.last_hops[goal] = None
            return Tree(tracer.graph, destination, lead.prefix, goal, base, ending=lead.ending)

        tree = tree_of(lack.leads[0], None)
        tails = [tree_of(lead, tree) for lead in lack.leads[1:]]
        await self._spanning.span(tree, sorted(lack.vantages))
        if tree.doors:
            destination.learn_networks()
            route = Route(tracer, self._spines, tree, 0)
            for site in [route.own, *(route.add_site(tail, 0) for tail in tails)]:
                await site.written


def _inherited(saved: Findings, vantages: int) -> list[_Lack]:
    bases = dict(zip(*(column.to_pylist() for column in saved["trees"].columns), strict=True))
    tails: defaultdict[int | None, list[int]] = defaultdict(list)
    for tree, base in bases.items():
        tails[base].append(tree)

    ends = saved["ends"].filter(pc.is_in(saved["ends"]["prefix"], saved["trees"]["tree"]))
    leads = {
        end["prefix"]: _Lead(end["prefix"], end["last_hop"], Ending(end["ending"]))
        for end in ends.to_pylist()
    }
    doors = pa.concat_tables(saved[t].select(["tree", "vantage"]) for t in ("joins", "crossings"))
    grouped = doors.group_by("tree").aggregate([("vantage", "distinct")])
    joined = dict(zip(grouped["tree"].to_pylist(), grouped["vantage_distinct"], strict=True))

    lacks = []
    for base in tails[None]:
        present = joined[base].values if base in joined else pa.array([])
        if len(present) < vantages and base in leads:
            absent = set(range(vantages)).difference(present.to_pylist())
            lacks.append(_Lack(absent, [leads[t] for t in (base, *tails[base]) if t in leads]))
    return lacks
