"""A shard's whole plan for a round: map every block, and again whatever later replies outdate."""

from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from functools import partial
from pathlib import Path
from random import Random

import pyarrow as pa
import pyarrow.compute as pc

from hopfleet.core.addresses import Address
from hopfleet.core.findings import SCHEMAS, Findings
from hopfleet.core.job import Job
from hopfleet.core.tasks import Work
from hopfleet.maps.arrays import to_numpy
from hopfleet.maps.hops import outdated_ids
from hopfleet.planner import constants
from hopfleet.planner.backlog import Backlog
from hopfleet.planner.blocks import blocks_of
from hopfleet.planner.census import Census
from hopfleet.planner.ledger import Ledger
from hopfleet.planner.mapper import Mapper
from hopfleet.planner.probing import Prober, Progress, Row
from hopfleet.planner.rechecks import Rechecks
from hopfleet.planner.repeats import originals
from hopfleet.planner.rerouting import Answers, Rerouting
from hopfleet.planner.sample import Sample, sample_of
from hopfleet.planner.tracer import Tracer

# The findings that other shards, and a successor, follow.
SHARED = ("stand_ins", "links", "aliases", "crossed", "claimed", "searched", "backlogs")

READ_S = 5.0  # between readings of the results; by then a probe's has come

_NOTHING = {name: schema.empty_table() for name, schema in SCHEMAS.items()}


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
        self._prober, self._job = prober, job
        self._new_tracer = partial(Tracer, prober, job, random, index)
        self._identities: dict[Address, Address] = {}
        blocks: list[list[int]] = [block.tolist() for block in blocks_of(job, index)]
        self._block_of = {prefix: block[0] for block in blocks for prefix in block}
        prefixes = list(self._block_of)
        self._targets = len(prefixes)
        self._mixed = [block for block in blocks if not job.targets.asn[block[0]]]
        origins = [block for block in blocks if job.targets.asn[block[0]]]
        # All results toward a prefix must be one shard's, as only those have an order.
        pinned = {prefix for _, prefix in (*sample_of(job), *job.watched)}
        for table in "hops", "ends", "outdated":
            pinned.update(saved[table]["prefix"].unique().to_pylist())
        pinned.update(prefixes * (len(saved["kept"]) > 0))
        offers = [tuple(row.values()) for row in saved["backlogs"][-1:].to_pylist()]
        self._backlog = Backlog(prober, job, index, origins, pinned, offers, self._let_go)
        self._ledger = Ledger(prober.tasks, saved)
        self._is_upgraded = len(saved["kept"]) > 0
        if self._is_upgraded and not len(saved["afresh"]):
            prober.note("afresh", self._ledger.last_id)
            for table in "outdated", "retraced":
                self._note(table, self._ledger.last_id, prefixes)
            saved = _NOTHING

        tracer = self._new_tracer()
        self.census = Census(
            prober, job, tracer.flows, random, saved, previous, tracer.vantages, tracer.proving.loss
        )
        self._mapper = Mapper(
            tracer, self.census, saved, len(prefixes), _placed(saved), replaces=self._is_upgraded
        )
        saved = _without_outdated(saved, len(job.targets))
        self._samples = [Sample(tracer, job, prefixes, saved)]
        self._is_mapped = False
        self._share = 1.0  # of the targets, that the mapper has

        self._rechecks = Rechecks(prober, saved)
        self._answers = Answers()
        self._answers.read(originals(saved["hops"]))
        self._unread, self._read_at = [_NOTHING["hops"]], prober.now
        prober.subscribe(self._read)

    async def run(self) -> None:
        await self._map(self._map_all())
        await self._repair()

    async def catch_up(self) -> bool:
        tracer, absentees = self._mapper.tracer, self._mapper.absentees
        back = absentees.vantages.intersection(self.census.trusted())
        if back or any(each.vantages.intersection(self._prober.alive) for each in self._samples):
            await absentees.catch_up(back, tracer.at_once)
            await self._conclude()
        await self._repair()
        absent = self._mapper.absentees.vantages - self.census.vantages.bad
        awaited = self.census.appeals.awaited
        return bool(absent or awaited or any(each.vantages for each in self._samples))

    async def _map_all(self) -> None:
        mapper = self._mapper

        def note_origin(prefixes: list[int]) -> None:
            self._block_of.update(dict.fromkeys(prefixes, prefixes[0]))

        if self.census.last:
            mapper.recall(self.census.last, self._job, list(self._block_of))
        start = partial(mapper.start, then=note_origin)
        regrouping = self.census.regroup(self._mixed, mapper.tracer.at_once, start)
        mapping = mapper.work_off(self._backlog, note_origin)
        await self._prober.tasks.gather([mapping, regrouping, self._backlog.offer()])
        await mapper.finish()

    def _let_go(self, block: list[int]) -> None:
        for prefix in block:
            del self._block_of[prefix]

    async def _map(self, blocks: Work[None]) -> None:
        mapper, tasks = self._mapper, self._prober.tasks
        self._is_mapped = False
        sample = tasks.spawn(self._sample())
        await blocks
        self._is_mapped = True
        leads = tasks.spawn(mapper.leads.finish())
        await self.census.redeem()
        await mapper.absentees.catch_up(set(self.census.trusted()), mapper.tracer.at_once)
        await mapper.absentees.prove_ways_out(self.census.vantages.bad)
        changes = tasks.spawn(self._find_changes())
        await sample
        await leads
        await tasks.gather([self._conclude(), self._hear_appeals()])
        await changes

    async def _sample(self) -> None:
        """Not long after the census, or its silences would be the last to be asked about again."""
        while not (
            self._is_mapped
            or self._mapper.progress >= constants.SAMPLE_FROM
            or self.census.ended >= len(self._block_of)
        ):
            await self._prober.sleep(constants.REPRICE_S)
        await self._samples[-1].run()

    async def _conclude(self) -> None:
        tracer, tasks = self._mapper.tracer, self._prober.tasks
        await tasks.gather(each.run() for each in self._samples)
        await tracer.pairings.finish()
        await self._ledger.updated()
        await tasks.gather([self._rechecks.finish(self._take_results()), tracer.proving.finish()])
        await self._ledger.updated()
        self._take_results()  # which were all repeats

    async def _find_changes(self) -> None:
        await self._ledger.updated()
        await self._rechecks.read(self._take_results(), self._prober.now - READ_S)
        rerouting = Rerouting(self._mapper.tracer, self._ledger, self._block_of)
        changed = await rerouting.find_changes(self._answers.table())
        self._note("outdated", self._ledger.last_id, sorted(self._retraceable(changed)))

    async def _hear_appeals(self) -> None:
        if fallen := await self.census.appeals.decide():
            await self._ledger.updated()
            self._note("outdated", self._ledger.last_id, sorted(self._retraceable(fallen)))

    async def _repair(self) -> None:
        while True:
            await self._hear_appeals()
            await self._ledger.updated()
            if not (outdated := self._retraceable(self._ledger.outdated())):
                return
            await self._retrace(self._ledger.with_dependants(outdated))

    async def _retrace(self, prefixes: set[int]) -> None:
        """With an empty graph, since the old one may offer links and ends that are gone. What was
        proved a link needs no second proof."""
        old, tracer, since = self._mapper, self._new_tracer(), self._ledger.last_id
        blocks: defaultdict[int, list[int]] = defaultdict(list)
        for prefix in sorted(prefixes):
            blocks[self._block_of[prefix]].append(prefix)
            self._prober.note("outdated", prefix, since)
        tracer.vantages = old.tracer.vantages
        tracer.graph.identify(self._identities)
        tracer.proving.inherit(old.tracer.proving)
        # The others' routes are checked once more, and not for ever: some route always changes.
        self._answers.forget(self._block_of if self._ledger.times_retraced() else prefixes)
        self.census.reopen()
        self._share = len(prefixes) / len(self._block_of)
        self._mapper = Mapper(tracer, self.census, _NOTHING, len(prefixes), replaces=True)
        self._mapper.absentees.adopt(old.absentees, without=prefixes)
        self._samples.append(Sample(tracer, self._job, prefixes, _NOTHING))
        largest_first = sorted(blocks.values(), key=len, reverse=True)
        self._mapper.start(largest_first, partial(self._note, "retraced", since))
        await self._map(self._mapper.finish())

    def _retraceable(self, prefixes: set[int]) -> set[int]:
        """The census sends a few probes toward other shards' prefixes too."""
        times, most = self._ledger.times_retraced(), constants.MOST_RETRACES
        return {k for k in prefixes if k in self._block_of and times.get(k, 0) < most}

    def _note(self, table: str, id: int, prefixes: Iterable[int]) -> None:
        for prefix in prefixes:
            self._prober.note(table, prefix, id)

    def _read(self, batch: Findings) -> None:
        self._ledger.read(batch)
        if aliases := batch.get("aliases"):  # the keeper passes on only other shards'
            self.follow("aliases", [tuple(row.values()) for row in aliases.to_pylist()])
        if "hops" in batch:
            self._unread.append(batch["hops"])
            if (until := self._prober.now - READ_S) >= self._read_at:
                self._prober.tasks.spawn(self._rechecks.read(self._take_results(), until))

    def _take_results(self) -> pa.Table:
        hops = originals(pa.concat_tables(self._unread).combine_chunks())
        self._unread, self._read_at = [_NOTHING["hops"]], self._prober.now
        self._answers.read(hops)
        return hops

    def follow(self, table: str, rows: Sequence[Row]) -> None:
        if table == "backlogs":
            self._backlog.follow(rows)
        else:
            self._mapper.follow(table, rows)

    def identify(self, identities: Mapping[Address, Address]) -> None:
        self._identities |= identities
        self._mapper.tracer.graph.identify(identities)
        self._mapper.census.identify(identities)

    def progress(self) -> Progress:
        done = 1 - self._share * (1 - self._mapper.progress)
        blind = sorted(self.census.vantages.bad)
        return Progress(self._targets, self.census.ended, done, blind, 1 + self._is_upgraded)


def _without_outdated(saved: Findings, prefixes: int) -> Findings:
    """Without the results from before a change, and the full traces that may rest on them."""
    hops, traces, outdated = saved["hops"], saved["full_traces"], saved["outdated"]
    if not len(outdated):
        return saved
    since = outdated_ids(outdated, prefixes).take(to_numpy(hops["prefix"]), mode="clip")
    return saved | {
        "hops": hops.filter(to_numpy(hops["id"]) > since),
        "full_traces": traces.filter(pc.invert(pc.is_in(traces["prefix"], outdated["prefix"]))),
    }


def _placed(saved: Findings) -> set[int]:
    """The prefixes that a predecessor has put in a tree that it has finished."""
    members, trees = saved["members"], saved["trees"]["tree"]
    return set(members["prefix"].filter(pc.is_in(members["tree"], trees)).to_pylist())
