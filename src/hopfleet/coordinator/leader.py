"""The one replica that moves rounds from phase to phase. It is not on the probing path."""

import asyncio
import logging
import secrets
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial
from typing import NoReturn, TypeVar

import msgspec
from msgspec.structs import replace

from hopfleet.control.tenure import Tenure, TenureLost
from hopfleet.coordinator import chores, loading
from hopfleet.coordinator.calls import Command, Obeyed
from hopfleet.coordinator.processes import ForkServer
from hopfleet.coordinator.state import STATE_KEY, Phase, Round, State, read_record
from hopfleet.coordinator.status import ask_workers
from hopfleet.coordinator.view import View
from hopfleet.core.errors import HopfleetError, InputError
from hopfleet.core.job import Schedule
from hopfleet.maps.manifest import Manifest, read_manifest
from hopfleet.net import Refused, Unavailable
from hopfleet.store import Fenced, Lost, NotKept

STEP_S = 0.1
RETRY_S = 1.0  # after a chore has failed
TALLY_S = 2.0
REREAD_S = 60.0  # after the operator's files could not be used

T = TypeVar("T")

log = logging.getLogger(__name__)


class Leader:
    """While its tenure lasts, its own copy of the state is the true one."""

    def __init__(
        self, view: View, tenure: Tenure, children: ForkServer, has_room: Callable[[], bool]
    ) -> None:
        self._view, self._tenure, self._children = view, tenure, children
        self._config, self._store = view.config, view.store
        self._has_room = has_room
        self._state = State()
        self._changing = asyncio.Lock()  # one change at a time
        self._reread_at = 0.0
        self.ready = False

    async def run(self) -> None:
        await self._take_office()
        self.ready = True
        tasks = asyncio.create_task(self._lead()), asyncio.create_task(self._keep_tally())
        try:
            await next(asyncio.as_completed(tasks))
        finally:
            for task in tasks:
                task.cancel()

    @property
    def _schedule(self) -> Schedule:
        return self._state.schedule or self._config.schedule

    async def _keep_tally(self) -> NoReturn:
        while True:
            await asyncio.sleep(TALLY_S)
            if self._state.phase is Phase.PROBING:
                with suppress(Unavailable):
                    await ask_workers(self._view)
                async with self._changing:
                    await self._record(self._view.tallies.entered(self._state))

    async def _lead(self) -> NoReturn:
        while True:
            if self._state.phase is Phase.SEALED:
                await self._publish()
            async with self._changing:
                await self._step()
            await asyncio.sleep(STEP_S)

    async def command(self, command: Command) -> Obeyed:
        async with self._changing:
            state, source = self._state, None
            if command is Command.START:
                if state.phase is not Phase.PUBLISHED:
                    raise Refused(f"round {state.latest_round} is still running")
                await self._open_round()
            elif command is Command.CANCEL:
                if state.phase is not Phase.PROBING:
                    raise Refused("no round is probing")
                await self._record(state.sealed(cancelled=True))
            elif command is Command.RELOAD:
                state, source = await self._revised(state)
                await self._record(state)
            else:
                await self._record(replace(state, paused=command is Command.PAUSE))
            log.info("the operator asked to %s", command)
            return Obeyed(self._state.latest_round, source)

    async def _step(self) -> None:
        state = self._state
        if not self._view.fresh or self._view.state != state:
            await self._record(state)  # the control store may have forgotten it
        elif state.phase is Phase.PROBING and await self._view.all_done():
            await self._record(state.sealed())
        elif state.phase is Phase.PUBLISHED and self._round_is_due():
            try:
                await self._open_round()
            except InputError as error:
                log.warning("round %d cannot start: %s", state.latest_round + 1, error)
                self._reread_at = time.monotonic() + REREAD_S
                await self._record(replace(state, problem=str(error)))

    def _round_is_due(self) -> bool:
        if self._state.paused or time.monotonic() < self._reread_at:
            return False
        if self._config.only_round is not None:
            return not self._state.has_made(self._config.only_round)
        start = self._state.next_start(self._schedule.every_s)
        return start is not None and time.time() >= start

    async def _open_round(self) -> None:
        round, schedule, _ = await self._chore("loader", loading.prepare, self._state)
        assert round
        await self._record(replace(self._state, round=round, schedule=schedule, problem=None))
        log.info("round %d has started, with %d shards", round.number, round.shards)
        await self._store.prune(round.number, self._state.oldest)  # the last round's batches

    async def _revised(self, state: State) -> tuple[State, str | None]:
        _, schedule, source = await self._chore("loader", loading.revise, state)
        self._reread_at = 0.0
        revision = secrets.randbits(63)
        return replace(state, revision=revision, schedule=schedule, problem=None), source

    async def _publish(self) -> None:
        assert self._state.round
        log.info("round %d is sealed", self._state.round.number)
        manifest = await self._chore("builder", chores.publish, self._state)
        async with self._changing:
            await self._record(self._state.published(manifest, self._schedule.keep_maps))
        log.info("map %d is published", manifest.version)
        if manifest.missing.by_outage:
            log.warning("map %d is partial: %s", manifest.version, manifest.missing)
        await self._store.prune(manifest.version, self._state.oldest)

    async def _take_office(self) -> None:
        record, era = await _insist(partial(read_record, self._view.control))
        state = msgspec.json.decode(record, type=State) if record else State()
        if record is None or state.era != era:
            state = await self._recovered(state)
        if record is None and self._config.only_round and state.phase is Phase.PROBING:
            try:  # an interrupted round goes on under this run's budgets and blocklist
                state, _ = await self._revised(state)
            except InputError as error:
                state = replace(state, paused=True, problem=str(error))
        await self._record(state)

    async def _recovered(self, state: State) -> State:
        """Bring a lost or old record up to what a majority of the result store holds."""
        highest = await self._store.highest()
        matters = highest.round > highest.version or self._config.only_round is None
        job, lost = None, 0
        try:
            job = await self._store.load_job(highest.round) if matters else None
        except Lost as error:
            log.error("%s. The next round starts afresh.", error)
            lost = highest.round
        if job:
            state = replace(state, schedule=job.schedule)
        if highest.version > state.last_published:
            keep_maps = (state.schedule or self._config.schedule).keep_maps
            try:
                for manifest in await self._since_last_good(highest.version):
                    state = state.published(manifest, keep_maps)
            except Lost as error:
                log.error("%s. The next round is cold.", error)
                state, lost = replace(state, manifest=None), lost or highest.version
        if lost:  # its number is used up, and the next round is due at once
            state = replace(state, round=Round(lost, Phase.PUBLISHED, started=0.0, lost=True))
        if highest.round > highest.version and job:
            if state.round is None or state.round.number != highest.round:
                round = Round(
                    highest.round, Phase.PROBING, job.settings.started, job.settings.shards
                )
                state = replace(state, round=round)
            if highest.sealed and state.phase is Phase.PROBING:
                state = state.sealed()
        return replace(state, revision=secrets.randbits(63))

    async def _since_last_good(self, version: int) -> list[Manifest]:
        """The manifests up to that version's, from the last one that is not empty."""
        manifests: list[Manifest] = []
        while not manifests or manifests[0].is_empty:
            try:
                async with self._store.open_map(version - len(manifests)) as directory:
                    manifests.insert(0, read_manifest(directory))
            except NotKept:
                if not manifests:
                    raise
                break
        return manifests

    async def _record(self, state: State) -> None:
        async def write() -> bool:
            nonlocal state
            record, era = await read_record(self._view.control)
            state = replace(state, era=era)
            wanted = msgspec.json.encode(state)
            return wanted == record or await self._tenure.swap(
                {STATE_KEY: record}, {STATE_KEY: wanted}
            )

        while not await _insist(write):
            await asyncio.sleep(STEP_S)
        self._state = state
        with suppress(Unavailable):
            await self._view.refresh()

    async def _chore(self, role: str, chore: Callable[..., Awaitable[T]], subject: object) -> T:
        """Try until it succeeds, unless the operator's files are at fault."""
        replica = self._view.replica
        work = partial(chore, self._config, replica, self._tenure.epoch, subject)
        while True:
            try:
                return await self._children.run(role, f"{replica}.{role}", work)
            except HopfleetError as error:
                if isinstance(error, Fenced) or (
                    isinstance(error, InputError) and role == "loader"
                ):
                    raise
                if not self._has_room():
                    raise TenureLost(f"stepping down with a full disk: {error}") from None
                log.warning("%s; trying again", error)
            await asyncio.sleep(RETRY_S)


async def _insist(call: Callable[[], Awaitable[T]]) -> T:
    while True:
        with suppress(Unavailable):
            return await call()
        await asyncio.sleep(STEP_S)
