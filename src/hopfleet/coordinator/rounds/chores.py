"""A replica's long steps. Each runs in a process of its own, so that no role lease waits on it."""

import asyncio
import logging
import os
import shutil
import time
from collections.abc import Callable, Iterable
from contextlib import AsyncExitStack
from itertools import chain
from pathlib import Path

from msgspec.structs import replace

from hopfleet.builder.build import build
from hopfleet.coordinator.catalogue import Catalogue
from hopfleet.coordinator.config import Config
from hopfleet.coordinator.inputs import side_jobs
from hopfleet.coordinator.state import State
from hopfleet.core.errors import InputError
from hopfleet.core.findings import Findings
from hopfleet.core.job import Job
from hopfleet.mapfile.limits import FILE as LIMITS
from hopfleet.mapfile.limits import read_limits
from hopfleet.mapfile.manifest import Manifest, read_manifest, write_manifest
from hopfleet.maps.reader import Map
from hopfleet.maps.succession import lacking
from hopfleet.planner.notebook import to_findings
from hopfleet.planner.probing import Row
from hopfleet.store import Lost, NotKept, Store
from hopfleet.store.batches import Batches
from hopfleet.store.transfer import together

log = logging.getLogger(__name__)


async def saved_job(store: Store, number: int) -> Job:
    if (job := await store.load_job(number)) is None:
        raise Lost(f"no replica has the job of round {number}")
    return side_jobs.seated(job)


async def last_map(
    store: Store, version: int, held: AsyncExitStack, *, is_cached: bool = False
) -> Path | None:
    """The directory of the map that a round starts from, for as long as `held` is open."""
    if not version:
        return None
    only = _is_planned_from if is_cached else None
    try:
        directory = await held.enter_async_context(store.open_map(version, only))
        Map(directory, lazy=True)  # the store has checked every byte
    except (InputError, NotKept) as error:  # such as a format from before an upgrade
        log.warning("this round does without the last map: %s", error)
        return None
    return directory


def _is_planned_from(file: str) -> bool:
    """The Parquet tables are for users, and the index has all that they say."""
    return file == LIMITS or not file.endswith(".parquet")


async def publish(config: Config, replica: str, epoch: int, state: State) -> Manifest:
    """Seal the round, build its map and copy that to a majority.

    A round whose findings no replica could make sense of gets an empty map with its hop results.
    """
    store, round = config.store(replica), state.round
    assert round
    began = time.monotonic()
    batches, job = await asyncio.gather(store.seal(round.number), saved_job(store, round.number))
    job = side_jobs.narrowed(job).as_mapped()
    times, cancelled = (min(round.started, time.time()), time.time()), round.cancelled
    if round.unbuilt:
        batches, cancelled = batches.only(["hops"]), False
    findings = await _with_last_limits(batches, store, state) if cancelled else batches

    def make(directory: Path, drafted: Callable[[], None]) -> None:
        made = build(job, findings, directory, round.number, *times, cancelled, drafted)
        if side := job.settings.side:
            write_manifest(directory, made := made.as_side(side))
        # A cancel, or a run of `hopfleet map`, is the operator's word that any map will do.
        if made.partial and not (made.is_empty or cancelled or round.number == config.only_round):
            comparing = asyncio.run_coroutine_threadsafe(_lacking(made, job, store, state), loop)
            if lack := comparing.result():
                write_manifest(directory, replace(made, held_back=lack))
        assert made.is_empty or not round.unbuilt, "it must not become the latest"
        log.info("map %d was built in %.1f s", round.number, time.monotonic() - began)

    loop = asyncio.get_running_loop()
    await build_and_copy(store, round.number, epoch, config.data / replica / "building", make)
    async with store.open_map(round.number) as published:  # an earlier builder's may stand
        return read_manifest(published)


async def _lacking(made: Manifest, job: Job, store: Store, state: State) -> str | None:
    async with AsyncExitStack() as held:
        last = await last_map(store, await Catalogue(store).model(state.manifest), held)
        return lacking(made, job, Map(last, lazy=True)) if last else None


async def _with_last_limits(batches: Batches, store: Store, state: State) -> Iterable[Findings]:
    """The first shard hands them on from map to map, but may have saved nothing before a cancel."""
    if await asyncio.to_thread(any, batches.only(["limits"])):
        return batches
    async with AsyncExitStack() as held:
        last = await last_map(store, await Catalogue(store).model(state.manifest), held)
        limits: list[Row] = [*read_limits(last)] if last else []
    return chain([to_findings({"limits": limits})], batches) if limits else batches


async def build_and_copy(
    store: Store,
    number: int,
    epoch: int,
    scratch: Path,
    make: Callable[[Path, Callable[[], None]], object],
) -> None:
    """Most of a map is finished long before its last steps, and is copied while they run."""
    directory, draft = scratch / "map", scratch / "draft"
    shutil.rmtree(scratch, ignore_errors=True)
    directory.mkdir(parents=True)
    loop, is_drafted = asyncio.get_running_loop(), asyncio.Event()

    def drafted() -> None:
        shutil.copytree(directory, draft, copy_function=os.link)
        loop.call_soon_threadsafe(is_drafted.set)

    async def send_draft() -> None:
        await is_drafted.wait()
        await store.send_ahead(number, draft)

    await together([asyncio.to_thread(make, directory, drafted), send_draft()])
    await store.publish(number, number, directory, epoch)
