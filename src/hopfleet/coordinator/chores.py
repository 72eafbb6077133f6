"""A replica's long steps. Each runs in a process of its own, so that no tenure waits on it."""

import dataclasses
import shutil
import time

from msgspec.structs import replace

from hopfleet.coordinator.config import Config
from hopfleet.coordinator.forecast import forecast
from hopfleet.coordinator.state import Phase, Round
from hopfleet.core.job import Job
from hopfleet.core.status import Forecast
from hopfleet.maps.build import build
from hopfleet.maps.manifest import Manifest, read_manifest
from hopfleet.maps.reader import Map
from hopfleet.store import Store


async def prepare(config: Config, replica: str, epoch: int, number: int) -> Round:
    """Read the operator's files, and save them as a new round's job."""
    started = time.time()
    job = config.current_job()
    job = dataclasses.replace(job, settings=replace(job.settings, started=started))
    await config.store(replica).save_job(number, job, epoch)
    return Round(number, Phase.PROBING, started, job.settings.shards)


async def saved_job(store: Store, number: int) -> Job:
    job = await store.load_job(number)
    assert job, "a round's job is saved before the round opens"
    return job


async def revise(config: Config, replica: str, epoch: int, number: int) -> None:
    """Read the operator's files, and save what a round under way can take from them."""
    store = config.store(replica)
    wanted = config.current_job()
    job = await saved_job(store, number)
    await store.save_job(number, revised(job, wanted), epoch)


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


async def dry_run(config: Config, replica: str, version: int) -> Forecast:
    async with config.store(replica).open_map(version) as directory:
        return forecast(Map(directory), config.current_job())


async def publish(config: Config, replica: str, epoch: int, round: Round) -> Manifest:
    """Seal the round, build its map and copy that to a majority."""
    store = config.store(replica)
    batches = await store.seal(round.number)
    job = await saved_job(store, round.number)
    directory = config.data / replica / "building"
    shutil.rmtree(directory, ignore_errors=True)
    directory.mkdir(parents=True)
    build(job, batches, directory, round.number, round.started, time.time(), round.cancelled)
    await store.publish(round.number, round.number, directory, epoch)
    async with store.open_map(round.number) as published:  # an earlier builder's may stand
        return read_manifest(published)
