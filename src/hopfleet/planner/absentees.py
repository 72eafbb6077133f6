"""Paths from vantages that were away while a tree was traced, by this shard or a predecessor."""

from collections import Counter, defaultdict
from collections.abc import Iterable
from contextlib import suppress
from dataclasses import dataclass, field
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


@dataclass(slots=True)
class _Lack:
    """All that is kept of a routing class, since every one may lack a vantage."""

    vantages: set[int]
    leads: list[_Lead]  # the base first
    tries: Counter[int] = field(default_factory=Counter)  # by vantage


class Absentees:
    def __init__(self, tracer: Tracer, spanning: Spanning, spines: Spines, saved: Findings) -> None:
        self._tracer, self._spanning, self._spines = tracer, spanning, spines
        self._lacks: list[_Lack] = []
        self._classes: dict[int, _Lack] = {}  # by tree
        for lack in _inherited(saved, len(tracer.graph.vantages)):
            self._add(lack)
        rows = saved["forgone"].to_pylist()
        made_up = {(row["prefix"], row["vantage"]): row["made_up"] for row in rows}
        tracer.prober.forgone.update(pair for pair in made_up if not made_up[pair])

    def note(self, route: Route) -> None:
        starts = self._tracer.graph.vantages
        absent = {n for n, start in enumerate(starts) if start not in route.tree.doors}
        absent = {n for n in absent if (route.tree.prefix, n) not in self._spanning.blind}
        leads = [_Lead(t.prefix, t.goal.address if t.goal else None, t.ending) for t in route.trees]
        self._add(_Lack(absent, leads))

    def _add(self, lack: _Lack) -> None:
        self._lacks.append(lack)
        self._classes |= dict.fromkeys((lead.prefix for lead in lack.leads), lack)

    def _lacking(self) -> list[_Lack]:
        """A vantage that has joined a tree may still have missed its grafts or searches."""
        for prefix, vantage in self._tracer.prober.forgone:
            if (lack := self._classes.get(prefix)) and lack.tries[vantage] < constants.FEW_TRIES:
                lack.vantages.add(vantage)
        return [lack for lack in self._lacks if lack.vantages]

    @property
    def vantages(self) -> set[int]:
        return set().union(*(lack.vantages for lack in self._lacking()))

    async def catch_up(self, present: set[int], at_once: int) -> None:
        """Each gets one try for each class, and a few more if it is lost again meanwhile."""
        prober = self._tracer.prober

        async def fill(lack: _Lack) -> None:
            back = lack.vantages & present
            owed = prober.forgone & {(lead.prefix, n) for lead in lack.leads for n in back}
            prober.forgone.difference_update(owed)
            await self._fill(_Lack(back, lack.leads))
            lack.vantages -= back
            lack.tries.update(back.intersection(prober.alive))
            failed = {n for lead in lack.leads for n in back if (lead.prefix, n) in prober.forgone}
            for prefix, vantage in sorted(owed):
                if vantage in failed:
                    prober.forgone.add((prefix, vantage))
                else:
                    prober.note("forgone", prefix, vantage, True)

        lacks = [lack for lack in self._lacking() if not present.isdisjoint(lack.vantages)]
        await self._tracer.tasks.each(lacks, fill, min(at_once, len(lacks)))

    async def prove_ways_out(self, bad: Iterable[int]) -> None:
        """No tree has the links that lead from a bad vantage to whatever blinds it."""
        if lacks := self._lacking():
            prefix = lacks[0].leads[0].prefix
            await self._tracer.tasks.gather(self._prove_way_out(n, prefix) for n in sorted(bad))

    async def _prove_way_out(self, vantage: int, prefix: int) -> None:
        tracer = self._tracer
        flow = tracer.flows.draw(vantage, prefix, 0, roam=False)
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
        if base in leads:
            absent = set(range(vantages if len(present) < vantages else 0))
            absent.difference_update(present.to_pylist() if absent else ())
            lacks.append(_Lack(absent, [leads[t] for t in (base, *tails[base]) if t in leads]))
    return lacks
