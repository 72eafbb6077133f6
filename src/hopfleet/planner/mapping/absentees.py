"""Paths from vantages that were away while a tree was traced, by this shard or a predecessor."""

import math
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from dataclasses import dataclass, field
from itertools import chain, product
from typing import NamedTuple

import pyarrow as pa
import pyarrow.compute as pc

from hopfleet.core.addresses import Address, is_identity
from hopfleet.core.arrays import last_rows, to_numpy
from hopfleet.core.findings import Ending, Findings
from hopfleet.mapfile.index import pair_key
from hopfleet.planner import constants
from hopfleet.planner.last_hops import End
from hopfleet.planner.mapping.route import Route
from hopfleet.planner.model.tree import Destination, Tree
from hopfleet.planner.paths.membership import Table
from hopfleet.planner.paths.steps.spanning import Spanning
from hopfleet.planner.paths.steps.spines import ReferencePaths
from hopfleet.planner.paths.tracing.tracer import Tracer
from hopfleet.planner.probing import Unsent

# Vantages. In a larger fleet a prefix is seldom compared with its tree from any given one. So a
# sample of each class is compared, and speaks for it.
SMALL_FLEET = 25
MOST_SAMPLED = 256  # prefixes, had the whole fleet been away


class _Lead(NamedTuple):
    """What a tree is traced toward."""

    prefix: int
    last_hop: Address | None
    ending: Ending


@dataclass(slots=True, eq=False)
class Lack:
    """All that is kept of a routing class, since every one may lack a vantage."""

    vantages: set[int]
    leads: list[_Lead]  # the base first
    members: dict[_Lead, int] = field(default_factory=dict)  # the other prefixes, with their trees
    tries: Counter[int] = field(default_factory=Counter)  # by vantage

    @property
    def prefixes(self) -> list[int]:
        return [lead.prefix for lead in (*self.leads, *self.members)]


class Absentees:
    def __init__(
        self,
        tracer: Tracer,
        spanning: Spanning,
        spines: ReferencePaths,
        saved: Findings,
        outdate: Callable[[Iterable[int]], None],
    ) -> None:
        self._tracer, self._spanning, self._reference_paths = tracer, spanning, spines
        self._lacks: list[Lack] = []
        self._classes: dict[int, Lack] = {}  # by prefix
        self._table, self._outdate = Table(tracer), outdate
        self._fleet = len(tracer.graph.vantages)
        for lack in _inherited(saved, self._fleet):
            self._add(lack)
        rows = saved["forgone"].to_pylist()
        made_up = {(row["prefix"], row["vantage"]): row["made_up"] for row in rows}
        tracer.prober.forgone.update(pair for pair in made_up if not made_up[pair])

    def note(self, route: Route) -> None:
        starts = self._tracer.graph.vantages
        absent = {n for n, start in enumerate(starts) if start not in route.tree.ingresses}
        absent = {n for n in absent if (route.tree.prefix, n) not in self._spanning.blind}
        leads = [_Lead(t.prefix, t.goal.address if t.goal else None, t.ending) for t in route.trees]
        trees = {lead.prefix for lead in leads}
        members = {
            _Lead(prefix, end.last_hop, end.ending): tree
            for prefix, (tree, end) in route.joined.items()
            if prefix != tree and tree in trees
        }
        self._add(Lack(absent, leads, members))

    def hand_over(self, classes: dict[int, set[int]], without: set[int]) -> list[Lack]:
        """Those classes now lack these vantages too, and are for another to `adopt`. Other
        prefixes are traced again."""
        for lack in {k for prefix in without if (k := self._classes.pop(prefix, None))}:
            lack.leads[1:] = [lead for lead in lack.leads[1:] if lead.prefix not in without]
            lack.members = {k: tree for k, tree in lack.members.items() if k.prefix not in without}
        lacks, self._lacks, handed = self._lacks, [], []
        for lack in lacks:
            if vantages := classes.get(name := lack.leads[0].prefix):
                lack.vantages |= vantages
                handed.append(lack)
            elif name not in without:
                self._lacks.append(lack)
        return handed

    def __iter__(self) -> Iterator[Lack]:
        return iter(self._lacks)

    def adopt(self, lacks: Iterable[Lack]) -> None:
        for lack in lacks:
            self._add(lack)

    def _add(self, lack: Lack) -> None:
        self._lacks.append(lack)
        self._classes |= dict.fromkeys(lack.prefixes, lack)

    def _lacking(self) -> list[Lack]:
        """A vantage that has joined a tree may still have missed its grafts or searches."""
        for prefix, vantage in self._tracer.prober.forgone:
            if (lack := self._classes.get(prefix)) and lack.tries[vantage] < constants.STRIKES:
                lack.vantages.add(vantage)
        return [lack for lack in self._lacks if lack.vantages]

    @property
    def vantages(self) -> set[int]:
        return set().union(*(lack.vantages for lack in self._lacking()))

    async def catch_up(self, present: set[int], at_once: int, *, is_early: bool = False) -> None:
        """Each gets one try for each class, and a few more if it is lost again meanwhile. Those are
        saved up while it `is_early`."""
        prober = self._tracer.prober

        async def fill(lack: Lack) -> None:
            back = lack.vantages & present
            prober.forgone.difference_update(owed := self._forgone(lack, back))
            strangers = await self._fill(lack, back)
            is_sampled = strangers and self._fleet > SMALL_FLEET
            self._outdate([lack.leads[0].prefix] if is_sampled else strangers)
            lack.vantages -= back
            lack.tries.update(back.intersection(prober.alive))
            failed = {vantage for _, vantage in self._forgone(lack, back)}
            for prefix, vantage in sorted(owed):
                if vantage in failed:
                    prober.forgone.add((prefix, vantage))
                else:
                    prober.note("forgone", prefix, vantage, True)

        lacks = [lack for lack in self._lacking() if not present.isdisjoint(lack.vantages)]
        lacks = [lack for lack in lacks if not (is_early and lack.tries)]
        await self._tracer.tasks.each(lacks, fill, min(at_once, len(lacks)))

    def _forgone(self, lack: Lack, vantages: set[int]) -> set[tuple[int, int]]:
        forgone, prefixes = self._tracer.prober.forgone, set(lack.prefixes)
        if len(prefixes) * len(vantages) < len(forgone):  # either may run to millions
            return forgone.intersection(product(prefixes, vantages))
        return {pair for pair in forgone if pair[0] in prefixes and pair[1] in vantages}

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

    async def _fill(self, lack: Lack, vantages: set[int]) -> list[int]:
        """Trace the class again from those vantages alone. Its rows add to the written ones.
        Returns the prefixes toward which they take another way."""
        tracer, destination = self._tracer, Destination(0, constants.DOUBT)
        destination.prefixes = len(lack.prefixes)
        tree = self._tree(destination, lack.leads[0])
        tails = [self._tree(destination, lead, tree) for lead in lack.leads[1:]]
        await self._spanning.span(tree, sorted(vantages))
        if not tree.ingresses:
            return []
        destination.learn_networks()
        route = Route(tracer, self._reference_paths, self._table, tree, size := len(lack.members))
        sites = [route.own, *(route.add_site(tail, size) for tail in tails)]
        for site in sites:
            await site.written
        compared = [*lack.leads[1:], *lack.members]
        if self._fleet > SMALL_FLEET:
            count = min(math.ceil(MOST_SAMPLED * len(vantages) / self._fleet), len(compared))
            compared = tracer.random.sample(compared, count)
        ends = {k.prefix: End(k.ending, k.last_hop, 0, 0) for k in compared}
        led: defaultdict[int, dict[int, End]] = defaultdict(dict)
        for lead, leader in lack.members.items():
            if lead.prefix in ends:
                led[leader][lead.prefix] = ends[lead.prefix]
        outer = [each.strangers(ends) for each in (route.comparison, route.forks)]
        inner = [route.strangers(site, led[site.tree.prefix]) for site in sites]
        return list(chain(*await tracer.tasks.gather(outer + inner)))

    def _tree(self, destination: Destination, lead: _Lead, base: Tree | None = None) -> Tree:
        graph, goal = self._tracer.graph, None
        if lead.last_hop and is_identity(lead.last_hop):
            goal = graph.interface(lead.last_hop)
            destination.last_hops[goal] = None
        return Tree(graph, destination, lead.prefix, goal, base, ending=lead.ending)


def _inherited(saved: Findings, vantages: int) -> list[Lack]:
    bases = dict(zip(*(column.to_pylist() for column in saved["trees"].columns), strict=True))
    tails: defaultdict[int | None, list[int]] = defaultdict(list)
    for tree, base in bases.items():
        tails[base].append(tree)

    wanted = saved["members"]["prefix"]
    wanted = pa.chunked_array([*wanted.chunks, *saved["trees"]["tree"].chunks], wanted.type)
    ends = saved["ends"].filter(pc.is_in(saved["ends"]["prefix"], wanted))
    leads = {
        end["prefix"]: _Lead(end["prefix"], end["last_hop"], Ending(end["ending"]))
        for end in ends.to_pylist()
    }
    ingresses = saved["joins"]
    ingresses = ingresses.take(
        last_rows(pair_key(to_numpy(ingresses["tree"]), to_numpy(ingresses["vantage"])))
    )
    ingresses = ingresses.filter(pc.field("head") >= 0)  # the others were taken back
    grouped = ingresses.group_by("tree").aggregate([("vantage", "distinct")])
    joined = dict(zip(grouped["tree"].to_pylist(), grouped["vantage_distinct"], strict=True))

    members: defaultdict[int, dict[_Lead, int]] = defaultdict(dict)  # by base
    rows = saved["members"].to_pylist()
    for prefix, tree in {row["prefix"]: row["tree"] for row in rows}.items():
        if prefix != tree and prefix in leads and tree in bases:
            members[tree if bases[tree] is None else bases[tree]][leads[prefix]] = tree

    lacks = []
    for base in tails[None]:
        present = joined[base].values if base in joined else pa.array([])
        if base in leads:
            absent = set(range(vantages if len(present) < vantages else 0))
            absent.difference_update(present.to_pylist() if absent else ())
            own = [leads[tree] for tree in (base, *tails[base]) if tree in leads]
            lacks.append(Lack(absent, own, members[base]))
    return lacks
