"""One shard of a round: a plan for a part of the targets, and all that carries it."""

import dataclasses
import math
from collections import deque
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path
from random import Random
from typing import TypeAlias

import pyarrow.compute as pc
from msgspec.structs import replace

from hopfleet.budget.keeper.news import TABLES
from hopfleet.budget.keeper.reports import Advice, Report
from hopfleet.budget.pricing.last_hops import TightLastHops
from hopfleet.core.addresses import Address, text
from hopfleet.core.bookings import Booking, Slots
from hopfleet.core.errors import HopfleetError, InputError
from hopfleet.core.findings import Findings, without_inherited_verdicts
from hopfleet.core.job import Job
from hopfleet.core.probes import Ask, Grant, Method, Repeat, Result
from hopfleet.core.reports import ShardStatus
from hopfleet.core.tasks import Future
from hopfleet.maps.reader import Map
from hopfleet.maps.succession import vantages_of
from hopfleet.planner.notebook import Notebook, gather, to_rows
from hopfleet.planner.probing import Flow, Plan, Prober, Row
from hopfleet.planner.survey import SHARED, Survey
from hopfleet.shard.aliasing import Aliasing
from hopfleet.shard.barring import without_barred
from hopfleet.shard.crashes import Crashes
from hopfleet.shard.dispatcher import Dispatcher
from hopfleet.shard.keeper_client import KeeperClient
from hopfleet.shard.lease_issuer import LeaseIssuer
from hopfleet.shard.live import trace_live
from hopfleet.shard.live_counts import count_live
from hopfleet.shard.live_turns import LiveTurns
from hopfleet.shard.replay import Replay
from hopfleet.shard.side import SideProber

TICK_S, LATE_TICK_S = 0.02, 0.025
REPORT_S = 0.1

STEPS_PER_TICK = 200  # of tasks, so that agents and the calendar are answered in between
STEPS_AT_ONCE = 4  # between looks at the time; most take 50 µs, but some take 10 ms
MOST_UNSAVED = 500_000  # findings; probing waits when the store cannot keep up
GATHER_S = 2.0  # without a further agent, after which the plan starts with those that came
DESERTED_S = 300.0  # without any, and not counting a pause
LINGER_S = 0.5  # between a finished shard's looks for agents that have returned
REPEATED_BATCHES = 2  # whose news an earlier owner may not have passed on
RATE_WINDOW_S = 2.0

PREFIXES_PER_SHARD = 22_000
VANTAGES_TO_DOUBLE = 150  # the probes for each prefix
CORES_PER_SHARD = 1.6  # shards take some three fifths of a large round's CPU
# Each shard holds its work in progress, and a copy of all targets and links.
SHARD_BYTES, BYTES_PER_TARGET, MEMORY_SHARE = 1e9, 600, 0.6
SPARE_SHARD_FROM = 8  # shards, of which the last then only resolves aliases

MakePlan: TypeAlias = Callable[[Prober, Job, int, Random, Findings, Path | None], Plan]


class Shard:
    """`saved` is every batch that earlier owners of this shard saved in this round, in order.

    Callers give times on a monotonic clock. The shard's own runs with it from `unix_time`, or from
    the last saved result if that is later, so that the times of all its owners' results compare.
    """

    def __init__(
        self,
        job: Job,
        round: int,
        index: int,
        epoch: int,
        now: float,
        saved: Iterable[Findings] = (),
        previous: Path | None = None,
        make_plan: MakePlan = Survey,
        unix_time: float | None = None,
    ) -> None:
        batches = list(map(without_inherited_verdicts, saved))
        self._crashes = crashes = Crashes(*_part(job, index), batches)
        if (narrowed := crashes.narrowed(job)) is not job:
            job, batches = narrowed, without_barred(batches, narrowed)
        tables = _of_this_release([] if crashes.is_hopeless else batches)
        self._ahead_s = max(unix_time or now, pc.max(tables["hops"]["time"]).as_py() or 0) - now
        now += self._ahead_s
        self._job, self._index = job, index
        self._lease_issuer = LeaseIssuer(job, round, epoch, now)
        self._notebook = Notebook()
        tight = TightLastHops.of(job, previous)
        self.prober = prober = Dispatcher(
            job, index, self._lease_issuer, self._notebook, now, tight
        )
        prober.recall(job, previous)
        self._saving: dict[str, list[Row]] | None = None
        self._taken_at = self._noted_at = now  # the last batch, and the one before it
        self._counted: deque[tuple[float, int]] = deque()  # times, and the probes until then
        self._ticked_at, self._was_busy = now - self._ahead_s, False
        self._may_probe = False
        self._live = LiveTurns(prober, has_round=len(job.targets) > 0)

        prober.sent = len(tables["hops"])
        prober.replay = Replay(job, tables, now) if prober.sent else None
        prober.subscribe(lambda batch: prober.replay.follow(batch) if prober.replay else None)
        prober.gauges.restore(tables["hops"])
        prober.credit.restore(tables["hops"])
        mapped = vantages_of(Map(previous, lazy=True), job) if previous and job.targets else ()
        prober.attendance.expect(tables["hops"]["vantage"].unique().to_pylist(), mapped)
        prober.lateness.restore(tables["late_refusals"])
        prober.attendance.excuse(job.departed)
        random = Random(f"{job.settings.seed} {round} {index} {epoch}")
        crashes.give_up(prober)
        mapping: Prober = prober
        seen_by, part = prober.gauges.seen_by, _part(job, index)
        if job.settings.side:
            mapping = side = SideProber(prober, len(part[0].vantages), tables)
            seen_by = side.seen_by
        self.plan: Plan = crashes.last_plan()
        if not crashes.is_hopeless:
            self.plan = make_plan(mapping, *part, random, tables, previous)
        for name in SHARED:  # the keeper passes on only the other shards'
            self.plan.follow(name, to_rows(tables[name]))
        self._keeper_client = KeeperClient(prober, self.plan, index, seen_by)
        self._keeper_client.announce({"backlogs": to_rows(tables["backlogs"][-1:])})
        for batch in batches[-REPEATED_BATCHES:]:
            self._keeper_client.announce({n: to_rows(t) for n, t in batch.items() if n in TABLES})
        # Between rounds there are no targets, and nothing that it found would be saved.
        resolves = index == job.settings.shards - 1 and len(job.targets) and not crashes.is_hopeless
        aliases = to_rows(tables["aliases"])
        self._aliasing = Aliasing(prober, job.as_mapped(), random, aliases) if resolves else None
        self._tracing = prober.tasks.spawn(self._run())
        self._lingering = prober.tasks.spawn(self._linger())

    async def _run(self) -> None:
        prober, agents, came_at = self.prober, 0, self.prober.now
        while not self._keeper_client.informed or (
            agents < len(self._job.vantages)
            and prober.now < came_at + (GATHER_S if agents else DESERTED_S)
        ):
            await prober.sleep(TICK_S)
            if len(self._lease_issuer.alive) > agents or not (agents or self._may_probe):
                agents, came_at = len(self._lease_issuer.alive), prober.now
        await self.plan.run()

    async def _linger(self) -> None:
        """An agent that returns while any shard is still tracing gets its paths from all."""
        await self._tracing
        while await self.plan.catch_up() and not self._keeper_client.has_heard_all:
            await self.prober.sleep(LINGER_S)

    def tick(self, now: float, has_time: Callable[[], bool] = lambda: True) -> None:
        """Plan, while it `has_time`. Call every TICK_S, or at once if `busy`."""
        self.prober.tick(now + self._ahead_s)
        tasks = self.prober.tasks
        for _ in range(STEPS_PER_TICK // STEPS_AT_ONCE):
            tasks.run(STEPS_AT_ONCE)
            if not (tasks.ready and has_time()):
                break
        gap_s = now - self._ticked_at
        self._lease_issuer.note_pace(gap_s, is_behind=self._was_busy or gap_s > LATE_TICK_S)
        self._ticked_at, self._was_busy = now, self.busy
        has_probes = self._may_probe and self.prober.waiting > 0
        self._lease_issuer.note_need(has_probes or not self._index, now + self._ahead_s)

    @property
    def busy(self) -> bool:
        return bool(self.prober.tasks.ready)

    def booking(self, now: float, authority_until: float) -> Booking | None:
        """For the calendar, after each tick. Hand the answer to `lease` before asking again."""
        self._may_probe = now < authority_until
        is_awake = now + self._ahead_s >= self._lease_issuer.awake_at
        may_claim = self._may_probe and is_awake and len(self._notebook) < MOST_UNSAVED
        return self.prober.booking(now + self._ahead_s, may_claim)

    def lease(self, slots: Slots, now: float, authority_until: float) -> None:
        self.prober.lease(slots, now + self._ahead_s, authority_until + self._ahead_s)

    def receive(self, ask: Ask, send: Callable[[Grant], None], now: float) -> None:
        self.prober.deliver(*self._lease_issuer.receive(ask, send, now + self._ahead_s))

    def dispatch(self, now: float) -> None:
        """Send the Grants that are due. Call after every `tick` and `lease`."""
        self._lease_issuer.dispatch(now + self._ahead_s)

    def take_findings(self) -> Findings | None:
        """The next batch. Save it, call `mark_saved`, and only then take another."""
        self._lease_issuer.cut()
        self._noted_at, self._taken_at = self._taken_at, self.prober.now
        findings, rows = self._notebook.take()
        if not findings:
            self._lease_issuer.mark_saved()  # results that make no finding have nothing to wait for
            return None
        self._saving = rows
        return findings

    def mark_saved(self) -> None:
        self._lease_issuer.mark_saved()
        self._keeper_client.announce(self._saving or {}, self._noted_at)
        self._saving = None

    def report(self, now: float) -> Report:
        """For the keeper, every REPORT_S, or at once after Advice that is not `current`."""
        return self._keeper_client.report(traced=self._tracing.done and self._is_saved)

    def follow(self, advice: Advice, now: float) -> None:
        self._keeper_client.follow(advice)
        if self._aliasing:
            self._aliasing.follow(advice)

    @property
    def _is_saved(self) -> bool:
        return self._saving is None and not self._notebook

    @property
    def done(self) -> bool:
        """All work is finished and saved, and the agents have been told so."""
        aliased = self._aliasing is None or (
            self._keeper_client.has_heard_all and self._aliasing.idle
        )
        return (
            self._lingering.done
            and aliased
            and self._is_saved
            and not self._lease_issuer.unsaved_acks
        )

    def status(self, now: float) -> ShardStatus:
        prober, progress, counted = self.prober, self.plan.progress(), self._counted
        counted.append((now, prober.sent))
        while len(counted) > 1 and counted[1][0] < now - RATE_WINDOW_S:
            counted.popleft()
        names = [vantage.name for vantage in self._job.vantages]
        return ShardStatus(
            shard=self._index,
            done=self.done,
            targets=progress.targets,
            targets_done=progress.targets_done,
            progress=1.0 if self._tracing.done else progress.done,
            probes=prober.sent,
            probes_per_s=(prober.sent - counted[0][1]) / max(now - counted[0][0], TICK_S),
            waiting=prober.waiting,
            agents=[
                names[vantage]
                for vantage in self._lease_issuer.alive
                if not self._lease_issuer.rests
            ],
            counters=dict(self._lease_issuer.counters + self._keeper_client.counters)
            | {f"probes_{step}": count for step, count in prober.counters.items()},
            hottest=self._keeper_client.loads,
            flapping=[names[vantage] for vantage in self._lease_issuer.flapping],
            passes=progress.passes,
            blind=[names[vantage] for vantage in progress.blind],
            deaf=[names[vantage] for vantage in prober.gauges.deaf(now + self._ahead_s)],
            troubles={names[v]: why for v, why in self._troubles().items()},
            awaited=[names[vantage] for vantage in prober.attendance.awaited(now + self._ahead_s)],
        )

    def _troubles(self) -> dict[int, str]:
        slow = self.prober.gauges.waits.lagging.items()
        told = {v: f"replies take up to {1000 * rtt_s:.0f} ms to reach it" for v, rtt_s in slow}
        return told | self.prober.attendance.troubles(self.prober.now)

    def revise(self, job: Job) -> None:
        """Apply a changed blocklist to the running round."""
        self._job = job = self._crashes.narrowed(job)
        self.prober.revise(job)
        self.prober.attendance.excuse(job.departed)

    def trace(
        self,
        vantage: str,
        target: Address,
        look: int = 0,
        repeats: Sequence[Repeat] = (),
        number: int = 0,
    ) -> Future[list[Result] | HopfleetError]:
        """A live traceroute, ahead of the round's work. It enters no findings. Poll `.done`.
        With `repeats`, it asks just those hops."""
        names = [each.name for each in self._job.vantages]
        if vantage not in names:
            raise InputError(f"no vantage is called {vantage!r}")
        if self._crashes.has_given_up(target):
            raise InputError(f"{text(target)} is abandoned, and gets no probe in this round")
        if target in self.prober.blocklist:
            raise InputError(f"{text(target)} is on the blocklist")
        method = Method[self._job.settings.protocol.upper()]
        flow = Flow(names.index(vantage), method, target, number, purpose=None)
        if repeats:
            return self.prober.tasks.spawn(count_live(self._live, flow, vantage, repeats))
        return self.prober.tasks.spawn(trace_live(self._live, flow, vantage, look))


def _of_this_release(batches: list[Findings]) -> Findings:
    """Of an earlier release only the results count, since its rules could be wrong."""
    start = max((n + 1 for n, batch in enumerate(batches) if "kept" in batch), default=0)
    older = [{n: batch[n] for n in batch.keys() & {"hops", "kept"}} for batch in batches[:start]]
    return gather(older + batches[start:])


def _part(job: Job, index: int) -> tuple[Job, int]:
    """The job and the shard's number, as its plan sees them."""
    job, shards = job.as_mapped(), job.settings.shards
    if shards < SPARE_SHARD_FROM:
        return job, index
    if index == shards - 1:
        return job.without_targets(), 0
    return dataclasses.replace(job, settings=replace(job.settings, shards=shards - 1)), index


def shard_count(job: Job, cores: int, memory_bytes: float = math.inf, elsewhere: int = 0) -> int:
    """The default for `Settings.shards`, on one machine or with room for so many `elsewhere`."""
    work = len(job.targets) * (1 + len(job.vantages) / VANTAGES_TO_DOUBLE)
    room = max(shards_that_fit(job, cores / CORES_PER_SHARD, memory_bytes), elsewhere)
    return max(1, min(math.ceil(work / PREFIXES_PER_SHARD), room))


def shards_that_fit(job: Job, by_cores: float, memory_bytes: float) -> int:
    by_memory = MEMORY_SHARE * memory_bytes / (SHARD_BYTES + BYTES_PER_TARGET * len(job.targets))
    return max(1, int(min(by_cores, by_memory)))
