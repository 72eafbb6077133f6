"""A shard's whole plan for a round: map every block, and again whatever later replies outdate."""

import math
from collections.abc import Iterable, Mapping, Sequence
from functools import partial
from pathlib import Path
from random import Random

import pyarrow as pa
import pyarrow.compute as pc

from hopfleet.core.addresses import Address
from hopfleet.core.findings import SCHEMAS, Findings
from hopfleet.core.job import Job
from hopfleet.evidence.hops import Outdated
from hopfleet.planner import constants
from hopfleet.planner.blocks import blocks_of
from hopfleet.planner.checks.explanations import Explanations
from hopfleet.planner.checks.gaps import Gaps
from hopfleet.planner.checks.ledger import Ledger, rows_of
from hopfleet.planner.checks.rechecks import Rechecks
from hopfleet.planner.checks.strays import Strays
from hopfleet.planner.last_hops import Census
from hopfleet.planner.mapping.backlog import Backlog
from hopfleet.planner.mapping.mapper import Mapper
from hopfleet.planner.mapping.repairs import Repairs
from hopfleet.planner.paths.steps.lacking_proofs import LackingProofs
from hopfleet.planner.paths.steps.refused_neighbours import RefusedNeighbours
from hopfleet.planner.paths.steps.sample import Sample, sample_of
from hopfleet.planner.paths.tracing.tracer import Tracer
from hopfleet.planner.probing import Prober, Progress, Row
from hopfleet.planner.repeats import originals

# The findings that other shards, and a successor, follow.
SHARED = ("stand_ins", "links", "gaps", "aliases", "crossed", "claimed", "searched", "backlogs")

READ_S = 5.0  # between readings of the results; by then a probe's has come

_NO_HOPS = SCHEMAS["hops"].empty_table()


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
        blocks: list[list[int]] = [block.tolist() for block in blocks_of(job, index)]
        prefixes = [prefix for block in blocks for prefix in block]
        self._prefixes, self._given = prefixes, set[int]()  # to other shards
        self._mixed = [block for block in blocks if not job.targets.asn[block[0]]]
        origins = [block for block in blocks if job.targets.asn[block[0]]]
        # All results toward a prefix must be one shard's, as only those have an order.
        pinned = {prefix for _, prefix in (*sample_of(job), *job.watched)}
        for table in "hops", "ends", "outdated":
            pinned.update(saved[table]["prefix"].unique().to_pylist())
        offers = [tuple(row.values()) for row in saved["backlogs"][-1:].to_pylist()]
        self._backlog = Backlog(prober, job, index, origins, pinned, offers, self._let_go)
        self._ledger = Ledger(prober.tasks, saved, len(job.targets))
        self._is_upgraded = len(saved["kept"]) > 0
        if self._is_upgraded:
            prober.note("afresh", 0)
            saved = saved | {"hops": saved["hops"].filter(pc.field("time").is_valid())}

        tracer = Tracer(prober, job, random, index)
        self.census = Census(
            prober,
            job,
            tracer.flows,
            random,
            saved,
            previous,
            tracer.vantages,
            tracer.proving.loss,
        )
        self._mapper = Mapper(
            tracer,
            self.census,
            saved,
            len(prefixes),
            self._outdate,
            _placed(saved),
            replaces=self._is_upgraded,
        )
        saved = _without_outdated(saved, len(job.targets))
        tracer.proving.resume(saved["hops"])
        self._sample = Sample(tracer, job, prefixes, saved)
        self._explanations = explanations = Explanations(tracer, len(job.targets))
        explanations.read_ends(saved["ends"])
        self._rechecks = Rechecks(prober, explanations, saved, self._outdate)
        self._gaps = Gaps(tracer, self._ledger, saved, self._mend)
        self._repairs = Repairs(self._mapper, job, self._ledger, self._sample, self._reopen)
        self._repairs.answers.read(hops := originals(saved["hops"]))
        self._lacking = LackingProofs(tracer, hops)
        self._strays = Strays(tracer, explanations, len(job.targets))
        self._strays.read(saved["hops"])
        self._strays.read_ends(saved["ends"])
        self._neighbours = RefusedNeighbours(tracer, len(job.targets))
        self._neighbours.read_ends(saved["ends"])
        self._neighbours.read(saved["hops"])
        self._unread, self._read_at = [_NO_HOPS], prober.now
        self._is_mapped = self._is_repairing = False
        self._concluded = -1  # repairs whose results have been checked in their turn
        prober.subscribe(self._read)

    async def run(self) -> None:
        mapper, tasks = self._mapper, self._prober.tasks
        beside = self._run_sample(), self._close_ends(), self._serve_absentees()
        others = [tasks.spawn(each) for each in beside]
        await self._map_all()
        self._is_mapped = True
        await tasks.gather([mapper.leads.finish(), self._appeal()])
        for each in others:
            await each
        await self._conclude()

    async def catch_up(self) -> bool:
        absentees, appeals, alive = self._mapper.absentees, self.census.appeals, self._prober.alive
        is_back = not absentees.vantages.isdisjoint(self.census.trusted())
        is_back |= not (self._sample.vantages | appeals.awaited).isdisjoint(alive)
        if is_back or self._gaps.may_strike or self._repairs.has_work(self._concluded):
            await self._repairs.catch_up()
            await self._conclude()
        absent = absentees.vantages - self.census.vantages.bad
        return bool(absent or appeals.awaited or self._sample.vantages or self._gaps.awaited)

    async def _map_all(self) -> None:
        mapper, endless = self._mapper, {prefix for block in self._mixed for prefix in block}

        def note_origin(prefixes: list[int]) -> None:
            self._prober.tasks.after(self._ledger.updated(), self._repairs.release, prefixes)
            endless.difference_update(prefixes)

        if self.census.last:
            mapper.recall(self.census.last, self._job, self._prefixes)
        start = partial(mapper.start, then=note_origin)
        regrouping = self.census.regroup(self._mixed, mapper.tracer.at_once, start)
        mapping = mapper.work_off(self._backlog, note_origin)
        await self._prober.tasks.gather([mapping, regrouping, self._backlog.offer()])
        await mapper.finish()
        for block in self._mixed:  # without a last hop, a prefix has come to no origin
            self._repairs.release([prefix for prefix in block if prefix in endless])

    def _let_go(self, block: list[int]) -> None:
        self._given.update(block)

    def _outdate(self, prefixes: Iterable[int], until: int | None = None) -> None:
        """By default all their results so far. A few go toward prefixes that are handed over."""
        self._repairs.trace_again(set(prefixes) - self._given, until or self._ledger.last_id)

    def _reopen(self, prefixes: list[int]) -> None:
        self._rechecks.reopen(prefixes)
        self._gaps.reopen(prefixes)

    def _mend(self, prefix: int, vantages: set[int] | None) -> None:
        """A gap near one vantage lies in every tree, and must not cost a second round."""
        is_few = vantages and 2 * len(vantages) <= len(self._job.vantages)
        if vantages and is_few and self._ledger.base(prefix) == prefix:
            if self._repairs.may_patch(prefix):
                self._repairs.walk_again(prefix, vantages)
        elif self._repairs.has_credit(prefix):
            self._outdate([prefix])

    async def _run_sample(self) -> None:
        """Not long after the census, or its silences would be the last to be asked about again."""
        while not self._is_late:
            await self._prober.sleep(constants.REPRICE_S)
        await self._sample.run()

    async def _close_ends(self) -> None:
        """The later the last look at an end, the longer the outages that it outlasts."""
        due = 0.0
        while not self._is_mapped:
            if self._prober.now >= due and self._is_late:
                self.census.closing.begin(READ_S)
                due = self._prober.now + READ_S
            await self._prober.sleep(constants.REPRICE_S)

    @property
    def _is_late(self) -> bool:
        return (
            self._is_mapped
            or self._mapper.progress >= constants.SAMPLE_FROM
            or self.census.ended >= len(self._prefixes) - len(self._given)
        )

    async def _serve_absentees(self) -> None:
        due = self._prober.now + READ_S
        while not self._is_mapped:
            if self._prober.now > due:
                await self._repairs.catch_up(is_early=True)
                due = self._prober.now + 2 * READ_S  # so that repairs can begin in between
            await self._prober.sleep(constants.REPRICE_S)
        await self.census.redeem()
        await self._repairs.catch_up()
        await self._mapper.absentees.prove_ways_out(self.census.vantages.bad)

    async def _conclude(self) -> None:
        """A repair leaves silences to ask about again, and those may call for another."""
        tracer, gaps, self._concluded = self._mapper.tracer, self._gaps, -1
        while self._repairs.has_work(self._concluded) or not gaps.checks.is_idle:
            self._concluded = self._repairs.ended
            await self._sample.run()
            await tracer.pairings.finish()
            await tracer.tasks.gather([self._recheck(), self._prove(), self._appeal()])
            await self._read_now()
            await self._strays.ask_again()  # which those may have drawn
            await self._neighbours.work.finish()
            while self._is_repairing:
                self.census.closing.begin(READ_S)  # or their looks would all follow the repair
                await self._prober.sleep(constants.REPRICE_S)
                await self._read_now()

    async def _recheck(self) -> None:
        await self._read_now()
        silences = self._rechecks.finish(), self._gaps.checks.finish()
        replies = self._strays.ask_again(), self._repairs.find_displaced()
        await self._prober.tasks.gather([*silences, *replies, self.census.closing.finish()])

    async def _prove(self) -> None:
        await self._read_now()
        await self._lacking.send()
        await self._mapper.tracer.proving.finish()

    async def _appeal(self) -> None:
        """A repair that begins meanwhile will do."""
        until = self._ledger.last_id
        self._outdate(await self.census.appeals.decide(), until)

    async def _read_now(self) -> None:
        self._read_at = -math.inf
        await self._ledger.updated()

    def _read(self, batch: Findings) -> None:
        self._ledger.read(batch)
        self._gaps.read(batch)
        self.census.closing.read(batch)
        if aliases := batch.get("aliases"):  # the keeper passes on only other shards'
            self.follow("aliases", [tuple(row.values()) for row in aliases.to_pylist()])
        if ends := batch.get("ends"):
            self._explanations.read_ends(ends)
            self._strays.read_ends(ends)
            self._neighbours.read_ends(ends)
        if "hops" in batch:
            self._unread.append(batch["hops"])
        if (until := self._prober.now - READ_S) >= self._read_at:
            self._strays.read(hops := pa.concat_tables(self._unread).combine_chunks())
            self._neighbours.read(hops)
            self._lacking.adopt(hops)
            hops = originals(hops)
            self._unread, self._read_at = [_NO_HOPS], self._prober.now
            self._rechecks.read(hops, until)
            self._repairs.answers.read(hops)
            self._lacking.read(hops)
            self._is_repairing = self._repairs.advance()
            self._gaps.strike()

    def follow(self, table: str, rows: Sequence[Row]) -> None:
        if table == "backlogs":
            self._backlog.follow(rows)
        elif table == "gaps":
            self._gaps.follow(rows)
        else:
            self._mapper.follow(table, rows)

    def identify(self, identities: Mapping[Address, Address]) -> None:
        self._repairs.identify(identities)
        self._mapper.tracer.graph.identify(identities)
        self._mapper.census.identify(identities)

    def progress(self) -> Progress:
        again = self._repairs.prefixes_left
        done = max(self._mapper.progress - again / max(len(self._prefixes), 1), 0)
        blind = sorted(self.census.vantages.bad)
        return Progress(len(self._prefixes), self.census.ended, done, blind, 1 + self._is_upgraded)


def _without_outdated(saved: Findings, prefixes: int) -> Findings:
    """Without the results from before a change, and the full traces that may rest on them."""
    hops, traces, outdated = saved["hops"], saved["full_traces"], saved["outdated"]
    if not (outdated or saved["rerouted"]):
        return saved
    stale = pa.concat_arrays([each["prefix"].unique() for each in (outdated, saved["rerouted"])])
    return saved | {
        "hops": hops.filter(~Outdated(saved, prefixes).covers(hops)),
        "full_traces": traces.filter(pc.invert(pc.is_in(traces["prefix"], stale))),
    }


def _placed(saved: Findings) -> dict[int, Address]:
    """The last hops of the prefixes that a predecessor has put in a tree that it has finished."""
    trees = set(saved["trees"]["tree"].to_pylist())
    last_hops = dict(rows_of(saved["ends"].select(["prefix", "last_hop"])))
    members = dict(rows_of(saved["members"]))
    return {prefix: last_hops[prefix] for prefix in last_hops if members.get(prefix) in trees}
