"""Chores that take the operator's files into the result store, and a round's job from there.

They only stage jobs, and the leader puts those in force. So one that dies has changed nothing.
"""

import asyncio
import dataclasses
import logging
import secrets
import tempfile
import time
from collections.abc import AsyncIterator, Sequence
from contextlib import asynccontextmanager, closing, suppress
from pathlib import Path
from typing import NamedTuple

from msgspec import DecodeError
from msgspec.structs import replace

from hopfleet.coordinator import calls
from hopfleet.coordinator.catalogue import Catalogue
from hopfleet.coordinator.config import Config, fitting_shards
from hopfleet.coordinator.detours import Route
from hopfleet.coordinator.inputs import side_jobs
from hopfleet.coordinator.inputs.copies import Edit, Survey, Unchosen, fingerprint, look
from hopfleet.coordinator.inputs.forecast import forecast
from hopfleet.coordinator.inputs.preview import changed_settings, differences
from hopfleet.coordinator.machines import Machine
from hopfleet.coordinator.replicas.stored_set import with_newcomers
from hopfleet.coordinator.shrinkage import losses
from hopfleet.coordinator.state import Phase, Round, State
from hopfleet.core.blocklist import Blocklist
from hopfleet.core.errors import InputError
from hopfleet.core.history import Kept
from hopfleet.core.job import Copy, Edition, Focus, Job, Schedule, Standing
from hopfleet.core.orders import Preview
from hopfleet.core.restraints import lifted
from hopfleet.core.status import Forecast
from hopfleet.inputs import RULES
from hopfleet.maps.reader import Map
from hopfleet.net import Refused, Unavailable
from hopfleet.shard.barring import confined
from hopfleet.store import NotKept, Store
from hopfleet.store.transfer import together

SURVEY_TIMEOUT_S, GLANCE_S = 10.0, 0.1
STAGE_TIMEOUT_S = 600.0
SETTLE_S = 10.0  # for which files must have been left alone, unless a reload vouches for them
MEMORY = "/dev/shm"
MAX_REPLACED = 10_000  # blocklists. An agent that has missed more keeps its blocks, and says so

_IF_MEANT = "if that is meant, run `hopfleet round reload`"

log = logging.getLogger(__name__)


class Loaded(NamedTuple):
    round: Round | None
    schedule: Schedule | None
    source: str | None  # the replica whose files were read, if any had to be
    notes: tuple[str, ...] = ()  # for the operator
    staged: tuple[tuple[int, str], ...] = ()  # each job's round and name, to adopt in this order
    unread: tuple[str, ...] = ()  # the replicas that did not answer


class Wanted(NamedTuple):
    job: Job
    source: str | None
    notes: tuple[str, ...] = ()


async def prepare(
    config: Config,
    replica: str,
    _epoch: int,
    state: State,
    workers: Sequence[Machine] = (),
    side: Focus | None = None,
) -> Loaded:
    """Stage the inputs as the next round's job."""
    number = max(state.next_round, config.only_round or 0)
    loader = _Loader(config, replica, state)
    job, source, _ = await loader.wanted(await loader.saved(), asked=False)
    side_jobs.check(job := _starting(job, side))
    if job.settings.is_elastic:
        shards = fitting_shards(side_jobs.narrowed(job).as_mapped(), workers)
        job = dataclasses.replace(job, settings=replace(job.settings, shards=shards))
    name = await config.store(replica).stage_job(number, job)
    round = Round.of(number, job.settings)
    return Loaded(round, job.schedule, source, (), ((number, name),), loader.unread)


def _starting(job: Job, side: Focus | None = None) -> Job:
    return dataclasses.replace(job, settings=replace(job.settings, started=time.time(), side=side))


async def revise(
    config: Config, replica: str, epoch: int, state: State, source: str | None = None
) -> Loaded:
    """A reload. The files of `source` are taken whatever their history."""
    loader = _Loader(config, replica, state)
    saved = await loader.saved()
    if saved is None:
        _check_ended(state)
    return await loader.stage(saved, await loader.wanted(saved, asked=True, source=source), epoch)


async def confirm(
    config: Config, replica: str, epoch: int, state: State, source: str | None = None
) -> Loaded:
    """After a restore, the files take the place of the stored inputs, whatever their history.

    Unless a `source` is named, all replicas' must be alike, and lift nothing.
    """
    loader = _Loader(config, replica, state)
    saved = await loader.saved()
    if saved is None and state.phase is not Phase.PUBLISHED:
        raise InputError(f"the job of round {state.latest_round} is lost; cancel that round first")
    chosen = source or (await loader.survey(saved.standing if saved else None, None)).agreed()
    wanted = await loader.wanted(saved, asked=True, source=chosen)
    if not source and saved and (lifts := lifted(saved, wanted.job)):
        raise InputError(
            f"the files would {'; '.join(lifts)}: mend them, or if that is meant, run "
            f"`hopfleet confirm --from {chosen}`"
        )
    return await loader.stage(saved, wanted, epoch)


async def resume(config: Config, replica: str, epoch: int, state: State) -> Loaded:
    """Most replicas have restarted, perhaps on snapshots, so take up any stricter edit."""
    loader = _Loader(config, replica, state)
    saved = await loader.saved() if state.unchecked else None
    if saved is None:
        return Loaded(state.round, state.schedule, None)
    survey = await loader.survey(saved.standing, only_needs=None)
    if await loader.may_be_outdated(saved, survey):
        return await loader.stage(saved, await loader.wanted(saved, asked=False), epoch)
    return Loaded(state.round, saved.schedule, None, unread=loader.unread)


def _check_ended(state: State) -> None:
    """A round whose job is lost ends as soon as a shard or its builder finds that out."""
    if state.phase is not Phase.PUBLISHED:
        raise InputError(f"the job of round {state.latest_round} is lost; reload once it has ended")


async def take_first(config: Config, replica: str, epoch: int, state: State) -> Loaded:
    """Before any round, store the inputs as its start would, unless a reload has stored some."""
    loader = _Loader(config, replica, state)
    if saved := await loader.saved():
        return Loaded(None, saved.schedule, None)
    return await loader.stage(None, await loader.wanted(None, asked=False), epoch)


async def shows_files(client: Route) -> bool:
    """Whether a survey would hear from that replica. One whose files hang answers other calls."""
    try:
        with suppress(Refused):
            await client.call(calls.COPY, None, SURVEY_TIMEOUT_S)
    except Unavailable:
        return False
    return True


def revised(job: Job, wanted: Job) -> Job:
    """Findings name targets and vantages by position, so those stay. New vantages go last."""
    names, staying = ({each.name for each in one.vantages} for one in (job, wanted))
    return dataclasses.replace(
        wanted,
        targets=confined(job.targets, Blocklist(wanted.blocklist)),
        watched=job.watched,
        withdrawn=job.withdrawn,
        origins=job.origins if job.settings.side else wanted.origins,  # they choose its targets
        vantages=job.vantages + tuple(each for each in wanted.vantages if each.name not in names),
        departed=tuple(n for n, each in enumerate(job.vantages) if each.name not in staying),
        settings=replace(
            job.settings,
            budget=wanted.settings.budget,
            share=wanted.settings.share,
            packet_too_big=wanted.settings.packet_too_big,
            monitor=wanted.settings.monitor,
        ),
    )


async def dry_run(config: Config, replica: str, state: State) -> Forecast:
    loader = _Loader(config, replica, state, only_looks=True)
    job, *_ = await loader.wanted(await loader.saved(), asked=True)
    store = config.store(replica)
    async with store.open_map(await Catalogue(store).model(state.manifest)) as directory:
        return forecast(Map(directory), job)


async def preview(config: Config, replica: str, asked: tuple[State, str | None]) -> Preview:
    """Of a reload, perhaps from a named replica."""
    loader = _Loader(config, replica, asked[0], only_looks=True)
    if (saved := await loader.saved()) is None:
        raise InputError("no inputs are in force yet, so a reload would take the files whole")
    job, source, notes = await loader.wanted(saved, asked=True, source=asked[1])
    old = await loader.whole(saved) or saved
    return Preview(source, differences(old, job), sorted(changed_settings(old, job)), notes)


async def stage(config: Config, replica: str, round: int, *, has_bad_disk: bool = False) -> str:
    """Put this replica's files where the leader can take them. That alone changes nothing."""
    job = _read_files(config, replica)
    try:
        if not has_bad_disk:
            return await config.store(replica).stage_job(round, job)
    except OSError as error:  # the others' disks make a majority, and this may be the only copy
        log.warning("staging the files from memory: %s", error)
    with (
        tempfile.TemporaryDirectory(dir=MEMORY) as cache,
        closing(Store(config.network(), config.addresses, Path(cache), is_durable=False)) as store,
    ):
        return await store.stage_job(round, job)


def _read_files(config: Config, replica: str) -> Job:
    copy = look(config, replica)
    job = (current := config.reread()).job.load()
    if (again := look(config, replica)).stamps != copy.stamps or again.parts != copy.parts:
        raise InputError(f"the files on {replica} changed while they were being read")
    standing = Standing(
        fingerprint(copy.parts),
        current.schedule,
        parts=copy.parts,
        seen={replica: replace(copy, age_s=0.0)},  # so that the same files are staged only once
        rules=RULES,
    )
    return dataclasses.replace(job, standing=standing)


def _edition(saved: Job | None, job: Job, kept: Sequence[Kept]) -> Edition:
    """Of the blocklist of `job`, which takes the place of the saved one and of those `kept`."""
    last = saved.blocklist_edition if saved else None
    if saved and saved.blocklist == job.blocklist and not kept:
        return saved.blocklist_edition
    replaced = [*((*last.replaces, last.id) if last else ()), *(each.edition for each in kept)]
    return Edition(secrets.randbits(63), tuple(replaced[-MAX_REPLACED:]))


def _lifting(lifts: list[str]) -> tuple[str, ...]:
    return (f"This will {'; '.join(lifts)}.",) if lifts else ()


class _Loader:
    def __init__(
        self, config: Config, replica: str, state: State, *, only_looks: bool = False
    ) -> None:
        self._config, self._replica, self._state = with_newcomers(config, replica), replica, state
        self._round, self._only_looks = state.latest_round, only_looks
        self._store = config.store(replica)
        self.unread: tuple[str, ...] = ()  # from the last survey
        self._is_carried = False  # the saved job is an earlier round's

    async def saved(self) -> Job | None:
        """The inputs in force. A backup may end before a round whose number is still known."""
        is_lost = self._state.round and self._state.round.lost
        earlier = await self._store.rounds_with_jobs() if is_lost else []
        with suppress(NotKept):  # then the files are read, as for a first round
            for number in self._round, *(n for n in reversed(earlier) if n < self._round):
                if job := await self._store.load_job(number):
                    self._is_carried = number < self._round
                    return job
        return None

    async def may_be_outdated(self, saved: Job, survey: Survey) -> bool:
        """Disks that were put back as a whole look as after a restart. Then an edit that is
        stricter than the job may be one that was confirmed. Any other can wait for its reload."""
        if self._is_carried:
            return True
        _check_some_files(survey)
        for name in survey.with_other_restraints + survey.misread[:1]:
            if name not in survey.complete or lifted(await self._read(name), saved):
                return True
        return False

    async def stage(self, saved: Job | None, wanted: Wanted, epoch: int) -> Loaded:
        """What a round under way can take from the inputs, and with it the whole for the next."""
        job, store, jobs = wanted.job, self._store, {}
        # A start that failed may have left a job, which a later leader would run.
        if await store.fence_job(number := self._state.next_round, epoch):
            jobs[number] = await store.stage_job(number, _starting(job))
        if self._state.round and saved:
            standing = job.standing and replace(
                job.standing, whole=await store.stage_job(self._round, job)
            )
            job = dataclasses.replace(revised(saved, job), standing=standing)
        jobs[self._round] = await store.stage_job(self._round, job)
        loaded = Loaded(self._state.round, job.schedule, wanted.source, wanted.notes)
        return loaded._replace(staged=(*jobs.items(),), unread=self.unread)

    async def wanted(self, saved: Job | None, *, asked: bool, source: str | None = None) -> Wanted:
        """The inputs that should be in force. Only a reload, which `asked` for them, lifts any."""
        try:
            return await self._from_files(saved, asked, source)
        except Unchosen as advice:
            lifts = []
            with suppress(InputError, Unavailable):  # then the reload would fail too
                lifts = lifted(saved, await self._read(advice.source)) if saved else []
            raise InputError(". ".join([str(advice), *_lifting(lifts)]).rstrip(".")) from None

    async def _from_files(self, saved: Job | None, asked: bool, source: str | None) -> Wanted:
        if source:
            self._config.replica(source)  # refuses a name that no replica has
        if self._config.source is None:  # all replicas are on this machine, with one set of files
            job = self._config.job.load()
            is_first = not self._state.has_made(self._config.only_round or 0)  # of `hopfleet map`
            is_meant = asked or is_first or self._state.is_reloaded
            lost = await self._losses(saved, job)
            if lost and not is_meant:
                raise InputError(f"the files would {'; '.join(lost)}: {_IF_MEANT}")
            return Wanted(job, self._replica, _lifting(lifted(saved, job) + lost) if saved else ())
        standing = saved.standing if saved else None
        survey = await self.survey(standing, source, is_urgent=asked and not self._state.unchecked)
        if source and source not in survey.complete:
            raise InputError(f"{source} did not answer, or has no input files")
        if not source and self._state.unchecked:
            _check_some_files(survey)
        kept = self._state.kept if source else ()
        edit = Edit([source]) if source else survey.edit(asked=asked)
        is_misread = edit is None and survey.misread and survey.current
        if edit is None:
            if asked and not self._only_looks:
                _check_unedited(survey)
            if saved and not is_misread and (whole := await self.whole(saved)):
                job = dataclasses.replace(whole, standing=survey.renewed(None, lifts=False))
                return Wanted(job, None, _left(survey, job))
            if not survey.current:
                raise InputError("the stored inputs are lost; reload a replica's files with --from")
            edit = Edit(survey.current)
        source = self._replica if self._replica in edit.holders else edit.holders[0]
        job = await self._take(source, survey.copies[source], asked)
        lifts = lifted(saved, job) if saved else []
        lost = await self._losses(saved, job)
        if (lifts and edit.doubt) or (lifts + lost and not asked):
            advice = edit.doubt or _IF_MEANT
            raise InputError(f"the files on {source} would {'; '.join(lifts + lost)}: {advice}")
        job = dataclasses.replace(job, standing=survey.renewed(job.standing, lifts=bool(lifts)))
        job = dataclasses.replace(job, blocklist_edition=_edition(saved, job, kept))
        lifts += [f"let agents drop their block of {each}" for each in kept]
        is_as_before = is_misread and saved and not (lifts or lifted(job, saved))
        return Wanted(
            job, None if is_as_before else source, _lifting(lifts + lost) + _left(survey, job)
        )

    async def _losses(self, saved: Job | None, job: Job) -> list[str]:
        idle, last = set[str](), self._state.manifest
        if last and last.missing.vantages:  # the record names only a few
            with suppress(NotKept, DecodeError):
                idle = (await Catalogue(self._store).manifest(last.version)).missing.unheard
        return losses(await self.whole(saved) or saved, job, idle) if saved else []

    async def whole(self, saved: Job) -> Job | None:
        if not (saved.standing and saved.standing.whole):
            return saved
        with suppress(NotKept):
            return await self._store.staged_job(saved.standing.whole)
        return None

    async def survey(
        self, standing: Standing | None, only_needs: str | None, *, is_urgent: bool = False
    ) -> Survey:
        """If it `is_urgent`, one that nobody reaches is awaited only if the edit may be there."""
        copies, unread, silent = dict[str, Copy](), [], set[str]()
        names = [each.name for each in self._config.replicas]

        def so_far() -> Survey:
            absent = [name for name in names if name not in copies]
            return Survey(standing, dict(sorted(copies.items())), absent)

        async def ask(name: str) -> None:
            excused = (InputError,) if only_needs not in (None, name) else ()
            try:
                with suppress(*excused):
                    async with asyncio.timeout(SURVEY_TIMEOUT_S), self._calling(name) as client:
                        silent.update([name] * client.is_silent)
                        copies[name] = await client.call(calls.COPY, None, SURVEY_TIMEOUT_S)
            except (Unavailable, TimeoutError):
                unread.append(name)

        asking = asyncio.create_task(together(map(ask, names)))
        while not (await asyncio.wait([asking], timeout=GLANCE_S))[0]:
            survey = so_far()
            if is_urgent and silent >= {*survey.absent} and _has_edit(survey, only_needs):
                asking.cancel()
                self.unread = tuple(survey.absent)
                return survey
        asking.result()
        self.unread = tuple(sorted(unread))
        return so_far()

    async def _take(self, source: str, chosen: Copy, asked: bool) -> Job:
        if not asked:  # nobody has said that the files are complete
            await asyncio.sleep(min(SETTLE_S - chosen.age_s, SETTLE_S))
        job = await self._read(source)
        assert job.standing
        read = job.standing.seen[source]
        if (read.parts, read.stamps) != (chosen.parts, chosen.stamps) or (
            read.is_open and not asked
        ):
            raise InputError(f"the files on {source} are still being written")
        return job

    async def _read(self, source: str) -> Job:
        if source == self._replica:
            return _read_files(self._config, source)
        async with self._calling(source) as client:
            staging = asyncio.create_task(client.call(calls.STAGE, self._round, STAGE_TIMEOUT_S))
            while not (await asyncio.wait([staging], timeout=1))[0]:
                await client.call(calls.LEADS, None, SURVEY_TIMEOUT_S)  # or it is frozen
            return await self._store.staged_job(staging.result())

    @asynccontextmanager
    async def _calling(self, name: str) -> AsyncIterator[Route]:
        config = self._config
        route = Route(config.network(), config.replica(name).address, config.addresses)
        try:
            with closing(route):
                await route.find_way()
                yield route
        except Refused as error:
            raise InputError(f"on {name}: {error}") from None


def _has_edit(survey: Survey, source: str | None) -> bool:
    """Whether a reload would go through if the replicas that have not answered were dead."""
    if source:
        return source in survey.complete
    with suppress(InputError):
        return (edit := survey.edit(asked=True)) is not None and not edit.doubt
    return False


def _check_some_files(survey: Survey) -> None:
    if survey.absent and not survey.complete:
        raise survey.unanswered("most replicas have restarted, none with input files")


def _check_unedited(survey: Survey) -> None:
    """An operator who reloads has probably made an edit, so say where it may be hiding."""
    if survey.absent:
        raise survey.unanswered("no edit was found")
    if survey.emptied:
        names = ", ".join(survey.emptied)
        raise InputError(f"no edit was found, and the input files on {names} are missing")


def _left(survey: Survey, job: Job) -> tuple[str, ...]:
    assert job.standing
    in_force = job.standing.parts.items()
    names = [name for name, copy in survey.copies.items() if not copy.parts.items() <= in_force]
    left = (names, "are out of date, and not used"), (survey.absent, "could not be read")
    return tuple(f"The files on {', '.join(each)} {why}." for each, why in left if each)
