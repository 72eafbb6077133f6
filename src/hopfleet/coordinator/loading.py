"""Chores that take the operator's files into the result store, and a round's job from there."""

import asyncio
import dataclasses
import time
from collections.abc import Iterator
from contextlib import closing, contextmanager, suppress
from typing import NamedTuple

from msgspec.structs import replace

from hopfleet.coordinator import calls
from hopfleet.coordinator.config import Config
from hopfleet.coordinator.copies import Copies, edited, fingerprint
from hopfleet.coordinator.forecast import forecast
from hopfleet.coordinator.state import Phase, Round, State
from hopfleet.core.errors import InputError
from hopfleet.core.job import Job, Schedule, Standing
from hopfleet.core.status import Forecast
from hopfleet.maps.reader import Map
from hopfleet.net import Client, Refused, Unavailable
from hopfleet.store import Lost

SURVEY_TIMEOUT_S = 10.0
STAGE_TIMEOUT_S = 600.0


class Loaded(NamedTuple):
    round: Round | None
    schedule: Schedule | None
    source: str | None  # the replica whose files were read, if any had to be


async def prepare(config: Config, replica: str, epoch: int, state: State) -> Loaded:
    """Save the inputs as the next round's job."""
    started, number = time.time(), max(state.latest_round + 1, config.only_round or 0)
    job, source = await _Loader(config, replica, state).wanted(asked=False)
    job = dataclasses.replace(job, settings=replace(job.settings, started=started))
    await config.store(replica).save_job(number, job, epoch)
    return Loaded(Round(number, Phase.PROBING, started, job.settings.shards), job.schedule, source)


async def revise(config: Config, replica: str, epoch: int, state: State) -> Loaded:
    """Save what a round under way can take from the inputs, and with it the whole for the next."""
    store, number = config.store(replica), state.latest_round
    loader = _Loader(config, replica, state)
    job, source = await loader.wanted(asked=True)
    if source is None and loader.absent:
        raise InputError(f"no edit was found, but {', '.join(loader.absent)} did not answer")
    if state.round and (running := await store.load_job(number)):
        standing = job.standing and replace(job.standing, whole=await store.stage_job(number, job))
        job = dataclasses.replace(revised(running, job), standing=standing)
    await store.save_job(number, job, epoch)
    return Loaded(state.round, job.schedule, source)


def revised(job: Job, wanted: Job) -> Job:
    """Findings name targets and vantages by position, so those stay. New vantages go last."""
    names = {vantage.name for vantage in job.vantages}
    return dataclasses.replace(
        wanted,
        targets=job.targets,
        watched=job.watched,
        vantages=job.vantages + tuple(each for each in wanted.vantages if each.name not in names),
        settings=replace(
            job.settings,
            budget=wanted.settings.budget,
            share=wanted.settings.share,
            packet_too_big=wanted.settings.packet_too_big,
        ),
    )


async def dry_run(config: Config, replica: str, state: State) -> Forecast:
    job, _ = await _Loader(config, replica, state).wanted(asked=True)
    async with config.store(replica).open_map(state.version) as directory:
        return forecast(Map(directory), job)


async def stage(config: Config, replica: str, round: int) -> str:
    """Put this replica's files where the leader can take them. That alone changes nothing."""
    return await config.store(replica).stage_job(round, _read_files(config))


def _read_files(config: Config) -> Job:
    copy = fingerprint(current := config.reread())
    job = current.job.load()
    if fingerprint(config.reread()) != copy:
        raise InputError(f"the files of {config.source} changed while they were being read")
    return dataclasses.replace(job, standing=Standing(copy, current.schedule))


class _Loader:
    def __init__(self, config: Config, replica: str, state: State) -> None:
        self._config, self._replica, self._round = config, replica, state.latest_round
        self._store = config.store(replica)
        self.absent: list[str] = []  # the replicas whose files could not be looked at

    async def wanted(self, *, asked: bool) -> tuple[Job, str | None]:
        """The inputs that should be in force, and the replica whose files they were read from."""
        if self._config.source is None:  # all replicas are on this machine, with one set of files
            return self._config.job.load(), self._replica
        saved, copies = await asyncio.gather(self._saved(), self._survey())
        standing = saved.standing if saved else None
        names = edited(standing, copies, len(self._config.replicas), asked=asked)
        if saved and standing and not names:
            source = None
            job = await self._store.staged_job(standing.whole) if standing.whole else saved
        else:
            source = names[0] if names and self._replica not in names else self._replica
            job = await self._read(source)
            if job.standing is None or job.standing.fingerprint != copies.get(source):
                raise Unavailable(f"the files on {source} are changing")
        assert job.standing
        seen = {**(standing.copies if standing else {}), **copies}
        return dataclasses.replace(job, standing=replace(job.standing, copies=seen)), source

    async def _saved(self) -> Job | None:
        with suppress(Lost):  # then the files are read, as for a first round
            return await self._store.load_job(self._round)
        return None

    async def _survey(self) -> Copies:
        copies = {}

        async def ask(name: str) -> None:
            with self._calling(name) as client, suppress(Unavailable):
                copies[name] = await client.call(calls.FINGERPRINT, None, SURVEY_TIMEOUT_S)

        await asyncio.gather(*(ask(each.name) for each in self._config.replicas))
        self.absent = [each.name for each in self._config.replicas if each.name not in copies]
        return dict(sorted(copies.items()))

    async def _read(self, source: str) -> Job:
        if source == self._replica:
            return _read_files(self._config)
        with self._calling(source) as client:
            staging = asyncio.create_task(client.call(calls.STAGE, self._round, STAGE_TIMEOUT_S))
            while not (await asyncio.wait([staging], timeout=1))[0]:
                await client.call(calls.LEADS, None, SURVEY_TIMEOUT_S)  # or it is frozen
            return await self._store.staged_job(staging.result())

    @contextmanager
    def _calling(self, name: str) -> Iterator[Client]:
        try:
            with closing(Client(self._config.network(), self._config.replica(name).address)) as to:
                yield to
        except Refused as error:
            raise InputError(f"on {name}: {error}") from None
