"""A shard's whole plan for a round."""

from collections.abc import Mapping, Sequence
from pathlib import Path
from random import Random

import pyarrow.compute as pc

from hopfleet.core.addresses import Address
from hopfleet.core.findings import SCHEMAS, Findings
from hopfleet.core.job import Job
from hopfleet.core.tasks import Group, Turnstile
from hopfleet.maps.reader import Map
from hopfleet.planner import constants
from hopfleet.planner.absentees import Absentees
from hopfleet.planner.blocks import blocks_of
from hopfleet.planner.census import Census
from hopfleet.planner.encore import Encore
from hopfleet.planner.leads import follow_leads
from hopfleet.planner.origin import Crew, Origin
from hopfleet.planner.probing import Prober, Progress, Row
from hopfleet.planner.sample import Sample
from hopfleet.planner.spanning import Spanning
from hopfleet.planner.spines import Spines
from hopfleet.planner.tracer import Stage, Tracer
from hopfleet.planner.tree import Destination

# The findings that other shards, and a successor, follow.
SHARED = ("stand_ins", "links", "crossed", "claimed", "searched")


class Survey:
    """`saved` is what this shard's earlier owners found, and `previous` the last map."""

    def __init__(
        self,
        prober: Prober,
        job: Job,
        index: int,
        random: Random,
        saved: Findings,
        previous: Path | None,
    ) -> None:
        self._given = prober, job, index, random, previous
        self._identities: dict[Address, Address] = {}
        self._began_at = prober.now - len(saved["hops"]) / constants.SHARD_PROBES_PER_S
        self._passes = 1 + len(saved["afresh"])
        self._outdated: int | None = pc.max(saved["afresh"]["id"]).as_py()  # results up to this id
        if self._outdated is None and len(saved["kept"]):
            self._begin_afresh(pc.max(saved["hops"]["id"]).as_py() or 0)
        else:
            self._begin(saved)

    def _begin_afresh(self, outdated: int) -> None:
        self._outdated = outdated
        self._passes += 1
        self._begin({name: schema.empty_table() for name, schema in SCHEMAS.items()})
        self._tracer.prober.note("afresh", outdated)
        self.identify(self._identities)

    def _begin(self, saved: Findings) -> None:
        prober, job, index, random, previous = self._given
        self._tracer = tracer = Tracer(prober, job, random, index)
        tracer.vantages.was_alone = len(saved["alone"]) > 0
        tracer.vantages.restore(saved["hops"])
        if self._outdated is not None:
            saved = _since(saved, self._outdated)
        self.census = Census(
            prober, job, tracer.flows, random, saved, previous, tracer.vantages, tracer.proving.loss
        )
        spanning = Spanning(tracer)
        spanning.milestones.restore(saved["hops"], self._outdated)
        self._crew = Crew(tracer, self.census, spanning, Spines(tracer), _placed(saved))
        self._absentees = Absentees(tracer, spanning, self._crew.spines, saved)
        blocks: list[list[int]] = [block.tolist() for block in blocks_of(job, index)]
        self._blocks = [block for block in blocks if job.targets.asn[block[0]]]
        self._mixed = [block for block in blocks if not job.targets.asn[block[0]]]
        prefixes = [prefix for block in blocks for prefix in block]
        self._sample = Sample(tracer, job, prefixes, saved)
        self._encore = Encore(tracer, Map(previous), job, prefixes) if previous else None
        self._targets = len(prefixes)
        self._count = self._sorted = self._done = 0  # blocks
        self._is_mapped = False
        self._at_once = tracer.at_once
        self._sorting = Turnstile(tracer.tasks, self._at_once)

    async def run(self) -> None:
        await self._run()
        await self._redo_in_company()
        while (tolerated := self._tolerated_change()) < 1 and (
            change := await self._crew.spanning.milestones.find_change(tolerated)
        ):
            self._begin_afresh(change)
            await self._run()

    def _tolerated_change(self) -> float:
        """The share of walks that may have moved. In hours some route always does, and the map
        must still be fresh."""
        spent_s = self._tracer.prober.now - self._began_at
        done_s = spent_s * (self._passes + 1) / self._passes
        is_too_late = self._passes > 1 and done_s > constants.THIRD_PASS_S
        if is_too_late or not self._may_begin_again:
            return 1.0
        return constants.REROUTED if done_s > constants.SHORT_PASSES_S else 0.0

    async def _redo_in_company(self) -> None:
        """The views of a few may have ended short, and trees were built on that."""
        vantages = self._tracer.vantages
        if vantages.was_alone and self._outdated is None and len(vantages.hearing()) > 1:
            self._begin_afresh(0)
            await self._run()
        while self._may_begin_again and await self.census.latecomers.find_stop():
            # A successor tells the passes apart by this number.
            self._begin_afresh(0 if self._outdated is None else self._outdated + 1)
            await self._run()

    @property
    def _may_begin_again(self) -> bool:
        return self._passes < constants.MOST_PASSES

    async def _run(self) -> None:
        tracer = self._tracer
        sample, blocks = tracer.tasks.spawn(self._check()), Group(tracer.tasks)
        leads = tracer.tasks.spawn(follow_leads(tracer, lambda: self._is_mapped))

        def start(origins: list[list[int]]) -> None:
            self._count += len(origins)
            blocks.start(self._start(origins, blocks))

        start(self._blocks)
        await self.census.regroup(self._mixed, self._at_once, start)
        await blocks.finish()
        if self._encore:
            await self._encore.run()
        self._is_mapped = True
        await self.census.redeem()
        await self._absentees.catch_up(set(self.census.trusted()), self._at_once)
        await self._absentees.prove_ways_out(self.census.vantages.bad)
        await sample
        await self._sample.run()
        await leads
        await tracer.pairings.finish()
        await tracer.proving.finish()

    async def catch_up(self) -> bool:
        await self._redo_in_company()
        tracer, absentees = self._tracer, self._absentees
        if back := absentees.vantages.intersection(self.census.trusted()):
            await absentees.catch_up(back, self._at_once)
            await tracer.pairings.finish()
            await tracer.proving.finish()
        if self._sample.vantages.intersection(tracer.prober.alive):
            await self._sample.run()
            await tracer.proving.finish()
        if self._may_begin_again and self.census.latecomers.awaited:
            return True
        return bool(self._sample.vantages or absentees.vantages - self.census.vantages.bad)

    async def _check(self) -> None:
        while not self._is_mapped and self.progress().done < constants.SAMPLE_FROM:
            await self._tracer.prober.sleep(constants.REPRICE_S)
        await self._sample.run()

    async def _start(self, blocks: list[list[int]], group: Group) -> None:
        for rank, prefixes in enumerate(blocks):
            await self._sorting.enter(rank)
            group.start(self._map(prefixes, rank))

    async def _map(self, prefixes: list[int], rank: int) -> None:
        # A wrong path is wrong for every prefix of its tree, so large blocks bear less doubt.
        relative = len(prefixes) * self._count / self._targets
        doubt = constants.DOUBT / min(max(relative, constants.LIGHTEST), constants.HEAVIEST)
        is_afresh = self._outdated is not None
        destination = Destination(rank + Stage.SPAN * self._at_once, doubt, is_afresh)
        origin = Origin(self._crew, prefixes, destination)
        await origin.sort()
        self._sorting.leave()
        self._sorted += 1
        await origin.place()
        for prefix in prefixes if is_afresh else ():
            self._tracer.prober.note("outdated", prefix, self._outdated)
        self._done += 1
        for route in origin.routes:
            self._absentees.note(route)
        origin.routes.clear()  # they refer back to it, and a shard collects no cycles

    def follow(self, table: str, rows: Sequence[Row]) -> None:
        tracer, graph = self._tracer, self._tracer.graph
        if table == "stand_ins":
            tracer.twofold.follow(rows)
        elif table == "links":
            tracer.proving.follow(rows)
            for near, far, gap, is_doubted in rows:
                if not is_doubted and tracer.twofold.addresses.isdisjoint((near, far)):
                    graph.link(graph.interface(near), graph.interface(far), (None,) * gap)
        elif table == "crossed":
            tracer.counts.follow(rows)
        elif table == "claimed":
            for shard, keys in rows:
                if shard != tracer.shard:
                    tracer.searched.update(keys)
        elif table == "searched":
            for (keys,) in rows:
                tracer.searched.update(keys)

    def identify(self, identities: Mapping[Address, Address]) -> None:
        self._identities |= identities
        self._tracer.graph.identify(identities)
        self.census.identify(identities)

    def progress(self) -> Progress:
        """The census, the spanning and the search each take about a third of the probes."""
        ended, blocks = self.census.ended, max(self._count, 1)
        done = ended / max(self._targets, 1) + (self._sorted + self._done) / blocks
        blind = sorted(self.census.vantages.bad)
        return Progress(self._targets, ended, done / 3, blind, self._passes)


def _since(saved: Findings, outdated: int) -> Findings:
    """Once a predecessor has begun again, only the blocks that it has finished since count."""
    redone = saved["outdated"].filter(pc.field("id") >= outdated)["prefix"]
    return saved | {
        name: saved[name].filter(pc.is_in(saved[name]["prefix"], redone))
        for name in ("members", "ends", "glimpses")
    }


def _placed(saved: Findings) -> set[int]:
    """The prefixes that a predecessor has put in a tree that it has finished."""
    members, trees = saved["members"], saved["trees"]["tree"]
    return set(members["prefix"].filter(pc.is_in(members["tree"], trees)).to_pylist())
