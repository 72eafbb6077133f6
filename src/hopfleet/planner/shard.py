"""One shard of a round: a part of the targets, and a leased part of every router's budget."""

import math
import random
from collections.abc import Callable, Iterable
from typing import Protocol

from hopfleet.budget.ledger import Ledger
from hopfleet.core.addresses import Address, text
from hopfleet.core.errors import HopfleetError, InputError
from hopfleet.core.findings import Findings
from hopfleet.core.job import Job
from hopfleet.core.probes import LATEST_SEND_S, Ask, Grant, Result
from hopfleet.core.reports import Advice, Report, RouterLoad, ShardStatus
from hopfleet.core.tasks import Future
from hopfleet.planner.aliasing import Aliasing
from hopfleet.planner.blocks import Prefixes, blocks_of
from hopfleet.planner.desk import Desk
from hopfleet.planner.liaison import Liaison
from hopfleet.planner.live import trace_live
from hopfleet.planner.load import Meter
from hopfleet.planner.memory import Memory
from hopfleet.planner.notebook import Notebook, Row, gather, to_findings, to_rows
from hopfleet.planner.prober import Prober
from hopfleet.planner.resume import Saved, resume_survey, resume_tracer
from hopfleet.planner.sample import Sample
from hopfleet.planner.survey import Survey
from hopfleet.planner.tracer import Tracer

TICK_S = 0.02
REPORT_S = 0.25

STEPS_PER_TICK = 500  # of tasks, so that agents are answered in between
MOST_AHEAD_S = 0.25  # booked beyond the lead, when ticks are slow in coming
FADE_S = 3.0
MOST_UNSAVED = 500_000  # findings; probing waits when the store cannot keep up

PREFIXES_PER_SHARD = 22_000
VANTAGES_TO_DOUBLE = 150  # the probes for each prefix
CORES_PER_SHARD = 2.5  # agents need the rest
MOST_SHARDS = 12
ROOMY_BURST = 10


class Plan(Protocol):
    """A strategy for tracing a shard's targets."""

    ended: set[int]

    @property
    def trees_begun(self) -> int: ...

    @property
    def trees_done(self) -> int: ...

    async def run(self) -> None: ...


def survey(tracer: Tracer, blocks: list[Prefixes], saved: Saved, previous: Memory | None) -> Plan:
    plan = Survey(tracer, blocks, previous)
    resume_survey(plan, tracer, saved)
    return plan


class Shard:
    """`saved` is every batch that earlier owners of this shard saved in this round, in order."""

    def __init__(
        self,
        job: Job,
        round: int,
        index: int,
        epoch: int,
        now: float,
        saved: Iterable[Findings] = (),
        previous: Memory | None = None,
        make_plan: Callable[[Tracer, list[Prefixes], Saved, Memory | None], Plan] = survey,
    ) -> None:
        self._job, self._index = job, index
        self._desk = Desk(job, round, epoch, now)
        self._notebook = Notebook()
        self._ledger = Ledger(job, now)
        first_id = (epoch % (1 << 20) << 8 | index) << 34
        self._prober = Prober(job, first_id, self._desk, self._ledger, self._notebook, now)
        rng = random.Random(f"{job.settings.seed} {round} {index} {epoch}")
        self.tracer = tracer = Tracer(job, self._prober, rng)
        self._liaison = Liaison(tracer, index, epoch, now)
        self._meter = Meter(self._ledger, now)
        self._saving: dict[str, list[Row]] | None = None
        self._ticked_at = now
        self._lead_s = self._ahead_s = 0.0

        tables = gather(saved)
        self._notebook.tallies.load(to_rows(tables["tallies"]))
        self._aliasing = Aliasing(tracer) if index == job.settings.shards - 1 else None
        if self._aliasing:
            self._aliasing.restore(to_rows(tables["aliases"]))
        resume_tracer(tracer, tables)
        if previous is not None:
            self._ledger.remember(previous.replies)
        blocks = blocks_of(job, index)
        self._prefixes = [prefix for block in blocks for prefix in block.tolist()]
        self._sample = Sample(tracer, self._prefixes)
        self.plan = make_plan(tracer, blocks, tables, previous)
        self._tracing = tracer.tasks.spawn(self._trace())

    async def _trace(self) -> None:
        tracer = self.tracer
        await self.plan.run()
        await self._sample.finish()
        while tracer.graph.checking:
            await self._prober.sleep(TICK_S)
        tracer.graph.note_doubts()

    def tick(self, now: float, authority_until: float) -> None:
        """Plan, and book slots up to `authority_until`. Call every TICK_S, or at once if `busy`."""
        prober, desk = self._prober, self._desk
        prober.tick(now)
        if self._aliasing:
            self._aliasing.catch_up()
        prober.tasks.run(STEPS_PER_TICK)
        # Slots are lost whenever the lead grows or a tick is late, so both follow recent peaks.
        elapsed_s, self._ticked_at = now - self._ticked_at, now
        fade = FADE_S / (FADE_S + elapsed_s)
        self._lead_s = max(desk.lead_s, self._lead_s * fade)
        self._ahead_s = min(max(1.2 * elapsed_s, 1.5 * TICK_S, self._ahead_s * fade), MOST_AHEAD_S)
        if self.tracer.identified.done and len(self._notebook) < MOST_UNSAVED:
            until = min(now + self._lead_s + self._ahead_s, authority_until - LATEST_SEND_S)
            prober.lease(now + desk.lead_s, until)

    @property
    def busy(self) -> bool:
        return bool(self._prober.tasks.ready)

    def receive(self, ask: Ask, send: Callable[[Grant], None], now: float) -> None:
        self._prober.deliver(*self._desk.receive(ask, send, now))

    def dispatch(self, now: float) -> None:
        """Send the Grants that are due. Call after every `tick`."""
        self._desk.dispatch(now)

    def take_findings(self) -> Findings | None:
        """The next batch. Save it, call `mark_saved`, and only then take another."""
        self._desk.cut()
        if not self._notebook:
            self._desk.mark_saved()  # results that make no finding have nothing to wait for
            return None
        self._saving = self._notebook.take()
        return to_findings(self._saving)

    def mark_saved(self) -> None:
        self._desk.mark_saved()
        self._liaison.announce(self._saving or {})
        self._saving = None

    def report(self, now: float) -> Report:
        """For the keeper, every REPORT_S, or at once after Advice that is not `current`. A lost
        Report or Advice is harmless."""
        return self._liaison.report(now, traced=self._tracing.done and self._is_saved)

    def follow(self, advice: Advice, now: float) -> None:
        self._liaison.follow(advice)
        if self._aliasing:
            self._aliasing.hint(advice.identities)

    @property
    def _is_saved(self) -> bool:
        return self._saving is None and not self._notebook

    @property
    def done(self) -> bool:
        """All work is finished and saved, and the agents have been told so."""
        heard_all = self._job.settings.shards == 1 or self._liaison.has_heard_all
        aliased = self._aliasing is None or (heard_all and self._aliasing.idle)
        return self._tracing.done and aliased and self._is_saved and not self._desk.unsaved_acks

    def status(self, now: float) -> ShardStatus:
        plan, targets = self.plan, len(self._prefixes)
        counted = len(plan.ended) / max(targets, 1)
        grown = plan.trees_done / plan.trees_begun if plan.trees_begun else 1.0
        return ShardStatus(
            shard=self._index,
            done=self.done,
            targets=targets,
            targets_done=len(plan.ended),
            progress=1.0 if self._tracing.done else counted * (0.3 + 0.7 * grown),
            probes=self._prober.sent,
            probes_per_s=self._meter.read(now, self._prober.sent),
            waiting=self._ledger.waiting,
            agents=[self._job.vantages[vantage].name for vantage in self._desk.alive],
            counters=dict(self._ledger.counters + self._desk.counters)
            | {f"probes_{name}": pool.trials for name, pool in self._prober.pools.items()},
            hottest=self._meter.hottest(),
        )

    def identities(self) -> list[RouterLoad]:
        return [self._meter.load(account) for account in self._ledger.accounts()]

    def revise(self, job: Job) -> None:
        """Apply a changed inventory, blocklist, default budget or share to the running round."""
        self._job = job
        self._ledger.revise(job)
        self._prober.revise(job)

    def trace(self, vantage: str, target: Address) -> Future[list[Result] | HopfleetError]:
        """A live traceroute, ahead of the round's work. It enters no findings. Poll `.done`."""
        names = [v.name for v in self.tracer.job.vantages]
        if vantage not in names:
            raise InputError(f"no vantage is called {vantage!r}")
        if target in self._prober.blocklist:
            raise InputError(f"{text(target)} is on the blocklist")
        return self._prober.tasks.spawn(trace_live(self.tracer, names.index(vantage), target))


def shard_count(job: Job, cores: int) -> int:
    """The default for `Settings.shards`. Shards' slots at one router can coincide. Nearly all
    would have to for a roomy bucket to run empty; a small one must hold them all."""
    burst = min(b.burst for b in [job.settings.budget, *(r.budget for r in job.inventory)])
    work = len(job.targets) * (1 + len(job.vantages) / VANTAGES_TO_DOUBLE)
    wanted = math.ceil(work / PREFIXES_PER_SHARD)
    most = MOST_SHARDS if burst >= ROOMY_BURST else burst - 2
    return max(1, min(wanted, int(cores / CORES_PER_SHARD), most))
