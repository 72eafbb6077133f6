"""The processes that give a planner shard or the keeper a clock, a port and a disk."""

import asyncio
import gc
import logging
import math
from collections import Counter
from collections.abc import Callable, Coroutine, Iterable, Iterator
from contextlib import AsyncExitStack, closing, contextmanager, suppress
from functools import partial
from pathlib import Path
from secrets import token_hex
from time import monotonic, time
from typing import Any, NoReturn

from hopfleet.budget.keeper.identifier import needs_new_identifier
from hopfleet.budget.keeper.keeper import FOLLOWED, RESOLVE_S, Keeper
from hopfleet.budget.keeper.reports import Advice
from hopfleet.control.role_lease import TERM_S, Vacancy, vouch
from hopfleet.control.store import ControlStore
from hopfleet.coordinator import calls
from hopfleet.coordinator.catalogue import Catalogue
from hopfleet.coordinator.config import Config
from hopfleet.coordinator.detours import Route
from hopfleet.coordinator.hosting.lease_renewal import LeaseRenewal, stop
from hopfleet.coordinator.hosting.monitoring import monitor
from hopfleet.coordinator.hosting.turns import Turns
from hopfleet.coordinator.inputs import side_jobs
from hopfleet.coordinator.processes import Died, ForkServer, Helper
from hopfleet.coordinator.rounds.chores import last_map, saved_job
from hopfleet.coordinator.rounds.reporting import FleetSink
from hopfleet.coordinator.state import KEEPER, KEEPERS, STANDBY, Duty, Phase, Seat
from hopfleet.core._heap import use_own_heap
from hopfleet.core.bookings import TRACE_TIMEOUT_S, Slots
from hopfleet.core.errors import OUT_OF_TIME, HopfleetError, InputError, complaint
from hopfleet.core.findings import Findings
from hopfleet.core.job import Job
from hopfleet.core.probes import Ask, Grant, Result
from hopfleet.core.reports import RouterLoad
from hopfleet.mapfile.manifest import read_manifest
from hopfleet.net import (
    Peer,
    Refused,
    RpcError,
    Server,
    Unavailable,
    join_address,
    split_address,
)
from hopfleet.net.ports import reserve
from hopfleet.relay.trunks import Trunks
from hopfleet.shard import crashes
from hopfleet.shard.attendance import GRACE_S
from hopfleet.shard.barring import needs_new_plan, without_barred
from hopfleet.shard.shard import REPORT_S, TICK_S, Shard
from hopfleet.store import Fenced, Lost, ShardLog

# Between the starts of two batches. Reading costs by the batch, so a long round saves less often.
LEAST_SAVE_S, MOST_SAVE_S, SAVE_SHARE = 0.2, 0.6, 0.001  # of the process's age
REPORT_TIMEOUT_S = 30.0  # late advice is safe, and asking again would only add to the backlog
TURNS_PER_TICK = 8  # of the loop, which reads only 32 KiB from a connection in each
MAX_TRACES = 64  # live ones at once
LAST_WORDS_S = 60.0  # for a shard that has crashed to save that
COLLECT_S = STAND_BY_S = 1.0
BOOKING_LIMITS_MS = (10, 25, 50, 100, 200, 500, 1_000)  # Bookings are counted by their wait

log = logging.getLogger(__name__)


async def start_role(
    children: ForkServer,
    control: ControlStore,
    config: Config,
    host: str,
    duty: Duty,
    vacancy: Vacancy,
) -> None:
    """Run it in a process of its own, until that ends."""
    kind, name, run = vacancy.role.partition("-")[0], f"{host}.{vacancy.role}", token_hex(8)
    work = partial(run_role, config, host, duty, vacancy, run)
    roles = [vacancy.role, KEEPER] if vacancy.role in KEEPERS else [vacancy.role]
    vouching = asyncio.create_task(
        vouch(control, roles, lambda it: run in it.payload, partial(children.is_working, name))
    )
    try:
        await children.run(kind, name, work)
    except Died:
        log.info("the process of %s has ended", vacancy.role)
    except HopfleetError as error:
        log.warning("%s", error)
    finally:
        vouching.cancel()


async def run_role(config: Config, replica: str, duty: Duty, vacancy: Vacancy, run: str) -> None:
    """Hold one role until the round is over or another takes it."""
    if not duty.standby:
        gc.disable()  # see _Role._collect
        use_own_heap()
    kind: type[_Role] = _KeeperRole if vacancy.role.startswith(KEEPER) else _ShardRole
    holder = kind(config, replica, duty, vacancy)
    try:
        async with holder.held:
            await holder.run(run)
    except Fenced as error:
        log.info("stopping: %s", error)
    except Lost:
        if not duty.standby:
            await holder.store.set_aside(duty.round)
        raise
    except Exception as error:
        if not (duty.standby or complaint(error)):
            with suppress(HopfleetError, OSError):
                await asyncio.wait_for(holder.note_crash(error), LAST_WORDS_S)
        raise


class _Role:
    planner: Shard | Keeper
    lease_renewal: LeaseRenewal
    job: Job

    def __init__(self, config: Config, replica: str, duty: Duty, vacancy: Vacancy) -> None:
        self.config, self.replica, self.duty, self.vacancy = config, replica, duty, vacancy
        self.place = duty.roles.index(vacancy.role)
        self.network = config.network()
        self.server = Server(self.network)
        self.store = config.store(replica)
        self.held = AsyncExitStack()
        self._torn: asyncio.Future[None] = asyncio.get_running_loop().create_future()

    async def start(self, previous: Path | None) -> list[Coroutine[Any, Any, None]]:
        """Recover the planner, answer calls, and return the loops that drive it."""
        raise NotImplementedError

    async def note_crash(self, error: Exception) -> None:
        """For its successors."""
        raise NotImplementedError

    async def run(self, run: str) -> None:
        # Listening waits until the planner is ready, or hundreds of agents' handshakes would
        # hold up its recovery.
        address = self.config.role_address(self.replica, self.place)
        reserved = reserve(address)
        address = join_address(split_address(address)[0], reserved.getsockname()[1])
        self.seat = Seat(self.replica, address, self.duty.round, run)
        self.lease_renewal = LeaseRenewal(self.config, self.seat, self.duty)
        await self.lease_renewal.claim(self.vacancy, await self.store.highest())
        self.server.revoke(self.store.leaked)
        began = monotonic()
        self.job = await self._load_job()
        model = await Catalogue(self.store).model(self.lease_renewal.state.manifest)
        is_cached = self.config.worker is not None
        loops = await self.start(await last_map(self.store, model, self.held, is_cached=is_cached))
        gc.freeze()
        self.server.handle(calls.LEAVE, self._leave)
        self.server.handle(calls.IS_READY, lambda round, _: round == self.duty.round)
        await self.server.listen(address)
        log.info(
            "ready in epoch %d after %.1f s",
            self.lease_renewal.role_lease.epoch,
            monotonic() - began,
        )
        self._pulse = asyncio.create_task(self.lease_renewal.pulse())
        tasks = list(map(asyncio.create_task, (self._revise(), self._collect(), *loops)))
        ended, _ = await asyncio.wait([self._torn, *tasks], return_when=asyncio.FIRST_COMPLETED)
        self.server.close()
        for task in tasks:
            task.cancel()
        ended.pop().result()

    @contextmanager
    def updating(self) -> Iterator[None]:
        """For a call that changes the planner. After half a change it would confirm results that
        it has not written, or give a slot twice, so nobody hears from it again."""
        try:
            yield
        except Exception as error:
            self.server.close()
            self._torn.set_exception(error)
            raise Unavailable("the planner has failed") from None

    def route(self, address: str) -> Route:
        return Route(self.network, address, self.config.addresses)

    def monitors(self, job: Job) -> bool:
        """The last shard has the least to plan."""
        return job.settings.monitor and self.place == self.duty.shards

    def check_round(self, round: int) -> None:
        if round != self.duty.round:
            raise Refused(f"this process is not in round {round}")

    def _leave(self, round: int, _: Peer) -> None:
        self.check_round(round)
        asyncio.get_running_loop().call_soon(stop, "another machine suits it better")

    async def _load_job(self) -> Job:
        job = await saved_job(self.store, self.duty.round % STANDBY)
        return job.without_targets() if self.duty.standby else side_jobs.narrowed(job)

    async def _collect(self) -> NoReturn:
        """A planner makes no cycles, and walking its objects would stall it for seconds. But a
        failed handshake is a cycle, so new objects are collected while connections come in."""
        while True:
            accepted = self.server.accepted
            await asyncio.sleep(COLLECT_S)
            if self.server.accepted > accepted:
                gc.collect(0)
            elif not gc.isenabled():
                gc.freeze()

    async def _revise(self) -> None:
        """A planner's vantages, targets and ties are fixed. Return if they change, for another."""
        is_keeper = isinstance(self.planner, Keeper)
        while True:
            if (revision := self.lease_renewal.state.revision) != self.lease_renewal.revision:
                before, self.job = self.job, await self._load_job()
                if self.job.vantages != before.vantages:
                    return log.info("stopping: there are new vantages")
                if not is_keeper and needs_new_plan(before, self.job):
                    return log.info("stopping: other targets are blocked, or a router is split")
                if is_keeper and needs_new_identifier(before, self.job):
                    return log.info("stopping: other addresses are listed")
                if self.monitors(self.job) != self.monitors(before):
                    return log.info("stopping: monitoring was turned on or off")
                self.planner.revise(self.job)
                self.lease_renewal.revision = revision
            await asyncio.sleep(REPORT_S)


class _KeeperRole(_Role):
    planner: Keeper

    async def start(self, previous: Path | None) -> list[Coroutine[Any, Any, None]]:
        duty, epoch, role = self.duty, self.lease_renewal.role_lease.epoch, self.vacancy.role
        self._office, claiming = self.lease_renewal, None
        if role in KEEPERS:
            self._office = LeaseRenewal(self.config, self.seat, duty)
            claiming = asyncio.create_task(self._office.claim(None, await self.store.highest()))
        if duty.standby:
            saved: Iterable[Findings] = ()
            if self.lease_renewal.state.phase is Phase.SEALED:  # no map has the round's limits yet
                saved = (await self.store.read(duty.round % STANDBY)).only(["identities", "limits"])
        else:
            await self._take_log()
            self._batches = self.store.follow(duty.round)
            saved = (await anext(self._batches)).only(FOLLOWED)
        mark = 2 * epoch + bool(self.place)  # no other keeper of the round has it
        self.planner = Keeper(self.job, mark, monotonic(), saved, previous, bool(claiming))
        return [self._stand_by(claiming) if claiming else self._serve()]

    async def _take_log(self) -> ShardLog:
        """It follows the shards' own, and keeps the epoch if the control store is lost."""
        index = max(self.place, self.duty.shards)
        return await self.store.take_over(
            self.duty.round, index, self.lease_renewal.role_lease.epoch
        )

    async def note_crash(self, error: Exception) -> None:
        own, saved = await self._take_log(), await self.store.read(self.duty.round)
        job = await self._load_job()
        await own.save(record := crashes.keepers_record(job, own.saved, saved.only(crashes.TABLES)))
        if "abandoned" in record:
            log.error("the keeper keeps crashing, so the round ends with what it has")
            await self.store.seal(self.duty.round)

    async def _stand_by(self, claiming: asyncio.Task[None]) -> None:
        """Keep up with what the shards save, until the other keeper has failed."""
        self._office.is_ready, is_due = True, False
        while not is_due:
            is_due = bool((await asyncio.wait([claiming], timeout=STAND_BY_S))[0])
            self.planner.follow((await anext(self._batches)).only(FOLLOWED))
        self.planner.take_office()
        log.info("in office")
        pulse = asyncio.create_task(self._office.pulse())
        await self._serve()
        pulse.cancel()

    async def _serve(self) -> None:
        self.server.handle(calls.BOOK, self._book)
        turns = Turns()
        self.server.handle(calls.CONSULT, lambda post, _: turns.take(partial(self._advise, post)))
        self.server.handle(calls.SHARD_IDENTITIES, self._identities)
        await self._resolve()

    def _book(self, post: calls.RoundBooking, _: Peer) -> Slots:
        self.check_round(post.round)
        until = min(self.lease_renewal.authority_until, self._office.role_lease.authority_until)
        with self.updating():
            return self.planner.book(post.booking, monotonic(), until)

    def _advise(self, post: calls.Consultation) -> Advice:
        self.check_round(post.round)
        with self.updating():
            return self.planner.exchange(post.report, monotonic())

    def _identities(self, round: int, _: Peer) -> list[RouterLoad]:
        self.check_round(round)
        return self.planner.identities(monotonic())

    async def _resolve(self) -> None:
        """Every probe waits for this process, so another one weighs the evidence."""
        keeper = self.planner
        identifier = Helper(f"{self.replica}.identifier", keeper.identifier.weigh)
        try:
            while True:
                evidence = keeper.evidence(began := monotonic())
                keeper.adopt(await identifier.call(evidence), monotonic())
                await asyncio.sleep(0 if keeper.busy else began + RESOLVE_S - monotonic())
        except Died as error:
            log.info("stopping: %s", error)


class _ShardRole(_Role):
    planner: Shard
    _lapsed_at = -math.inf  # when it was last out of office, and so heard no agent
    _sink: FleetSink | None = None

    async def start(self, previous: Path | None) -> list[Coroutine[Any, Any, None]]:
        duty, index, epoch = self.duty, self.place - 1, self.lease_renewal.role_lease.epoch
        self._log = None if duty.standby else await self.store.take_over(duty.round, index, epoch)
        saved = without_barred(self._log.saved if self._log else (), self.job)
        self.planner = Shard(
            self.job, duty.round, index, epoch, monotonic(), saved, previous, unix_time=time()
        )
        self._traces = 0
        self._waits: Counter[str] = Counter()
        self._ticked = asyncio.Event()
        self._trunks = Trunks(self.server, self._receive, self._is_in_office)
        self.server.handle(calls.DONE, self._done)
        self.server.handle(calls.SHARD_STATUS, self._status)
        self.server.handle(calls.SHARD_IDENTITIES, self._identities)
        self.server.handle(calls.TRACE, self._trace)
        loops = [self._plan(), self._save(), self._call(self._book), self._call(self._consult)]
        if self.lease_renewal.state.manifest and self.monitors(self.job):
            office = calls.Office(duty.round, self.vacancy.role, epoch)
            self._sink = FleetSink(self.config, self.replica, office)
        if previous and self._sink:
            is_whole = not (duty.standby or self.job.settings.side)
            job = self.job if is_whole else await saved_job(self.store, duty.round % STANDBY)
            if not (last := read_manifest(previous)).is_baseline:  # it may lack most links
                previous = await self._map_before(last.version, self.held) or previous
            prober, has_round = self.planner.prober, not duty.standby
            loops.append(monitor(prober, job, previous, self._sink, has_round, self._map_before))
        return [*loops]

    async def note_crash(self, error: Exception) -> None:
        """As a new writer, since the fate of its last batch may be unknown."""
        index = self.place - 1
        shard = await self.store.take_over(
            self.duty.round, index, self.lease_renewal.role_lease.epoch
        )
        saved, job = list(shard.saved.only(crashes.TABLES)), await self._load_job()
        await shard.save(crashes.Crashes(job, index, saved).record(error))

    async def _map_before(self, version: int, held: AsyncExitStack) -> Path | None:
        earlier = await Catalogue(self.store).baseline_before(version)
        return await last_map(self.store, earlier, held, is_cached=self.config.worker is not None)

    def _is_in_office(self) -> bool:
        return monotonic() < self.lease_renewal.role_lease.held_until

    def _receive(self, ask: Ask, send: Callable[[Grant], None]) -> None:
        with self.updating():
            self.planner.receive(ask, send, monotonic())

    def _done(self, round: int, _: Peer) -> bool:
        self.check_round(round)
        return self.planner.done

    def _status(self, round: int, _: Peer) -> calls.ShardReport:
        self.check_round(round)
        names = [vantage.name for vantage in self.job.vantages]
        status = self.planner.status(monotonic())
        status.counters |= self._waits
        unwatched_s = self._sink.silent_s if self._sink else 0.0
        unwatched = self._sink.unwatched if self._sink else {}
        return calls.ShardReport(status, names, self.job.settings.share, unwatched_s, unwatched)

    async def _identities(self, round: int, _: Peer) -> list[RouterLoad]:
        if self.place > 1:
            return []
        if not (address := self.lease_renewal.keeper):
            raise Unavailable("the round has no keeper just now")
        with closing(self.route(address)) as keeper:
            return await keeper.call(calls.SHARD_IDENTITIES, round, REPORT_TIMEOUT_S)

    async def _trace(self, trace: calls.Trace, _: Peer) -> list[Result]:
        if self.lease_renewal.state.paused:
            raise Refused("the fleet is paused")
        if self.lease_renewal.state.unchecked:
            raise Refused("the fleet waits until its replicas' files have been read")
        if self._traces >= MAX_TRACES:
            raise Unavailable(f"{MAX_TRACES} live traces are running already")
        try:
            results = self.planner.trace(
                trace.vantage, trace.target, trace.look, trace.repeats, trace.flow
            )
        except InputError as error:
            raise Refused(str(error)) from None
        began = monotonic()
        deadline = began + TRACE_TIMEOUT_S + 1  # the trace's own verdict comes first
        self._traces += 1
        while not results.done and monotonic() < deadline:
            await asyncio.sleep(TICK_S)
        self._traces -= 1
        verdict = results.value if results.done else HopfleetError(OUT_OF_TIME)
        if not isinstance(verdict, HopfleetError):
            return verdict
        if monotonic() + TERM_S < deadline:  # or it is too late for another try
            await self._await_renewal()
            if began < self._lapsed_at + GRACE_S:
                raise Unavailable("the shard has been cut off from the control store")
        raise Refused(str(verdict))

    async def _await_renewal(self) -> None:
        """To a shard that is cut off, its agents seem down. Its successor will know better."""
        until = monotonic() + TERM_S
        while self.lease_renewal.role_lease.held_until < until:
            if not self._is_in_office():
                raise Unavailable("the shard is cut off")
            await asyncio.sleep(TICK_S)

    async def _plan(self) -> NoReturn:
        while True:
            began = monotonic()
            self.planner.tick(began, partial(_is_before, began + TICK_S))
            self._ticked.set()
            self._dispatch()
            is_busy = self.planner.busy
            if is_busy or monotonic() > began + TICK_S / 2:  # or the loop turns while it sleeps
                for _ in range(TURNS_PER_TICK):
                    await asyncio.sleep(0)
            if not is_busy:
                await asyncio.sleep(began + TICK_S - monotonic())

    def _dispatch(self) -> None:
        if self._is_in_office():
            self.planner.dispatch(monotonic())
            self._trunks.flush()
        else:
            self._lapsed_at = monotonic()

    async def _save(self) -> NoReturn:
        born = monotonic()
        while True:
            began = monotonic()
            if (findings := self.planner.take_findings()) is not None:
                if self._log:
                    await self._log.save(findings)
                self.planner.mark_saved()
            every_s = min(max(SAVE_SHARE * (began - born), LEAST_SAVE_S), MOST_SAVE_S)
            await asyncio.sleep(began + every_s - monotonic())

    async def _call(self, talk: Callable[[Route], Coroutine[Any, Any, NoReturn]]) -> NoReturn:
        """Talk to whoever is the keeper."""
        while True:
            if address := self.lease_renewal.keeper:
                with closing(self.route(address)) as keeper:
                    async with asyncio.TaskGroup() as tasks:
                        talking = tasks.create_task(talk(keeper))
                        while address == self.lease_renewal.keeper:
                            await asyncio.sleep(REPORT_S)
                        talking.cancel()
            else:
                await asyncio.sleep(TICK_S)

    async def _book(self, keeper: Route) -> NoReturn:
        while True:
            await self._ticked.wait()
            self._ticked.clear()
            if booking := self.planner.booking(
                began := monotonic(), self.lease_renewal.authority_until
            ):
                try:
                    slots = await keeper.call(
                        calls.BOOK, calls.RoundBooking(self.duty.round, booking)
                    )
                except RpcError as error:
                    log.debug("no slots: %s", error)
                else:
                    self._note_wait(1000 * (monotonic() - began))
                    self.planner.lease(slots, monotonic(), self.lease_renewal.authority_until)
                    self._dispatch()

    def _note_wait(self, took_ms: float) -> None:
        limit = next((f"{ms}ms" for ms in BOOKING_LIMITS_MS if took_ms <= ms), "longer")
        self._waits[f"booked_in_{limit}"] += 1

    async def _consult(self, keeper: Route) -> NoReturn:
        while True:
            began = monotonic()
            post = calls.Consultation(self.duty.round, self.planner.report(began))
            try:
                advice = await keeper.call(calls.CONSULT, post, REPORT_TIMEOUT_S)
            except RpcError as error:
                log.debug("no advice: %s", error)
            else:
                self.planner.follow(advice, monotonic())
                if not advice.current:
                    continue
            await asyncio.sleep(began + REPORT_S - monotonic())


def _is_before(deadline: float) -> bool:
    return monotonic() < deadline
