"""A replica's long steps. Each runs in a process of its own, so that no tenure waits on it."""

import shutil
import time

from hopfleet.coordinator.config import Config
from hopfleet.coordinator.state import Round
from hopfleet.core.job import Job
from hopfleet.maps.build import build
from hopfleet.maps.manifest import Manifest, read_manifest
from hopfleet.store import Store


async def saved_job(store: Store, number: int) -> Job:
    job = await store.load_job(number)
    assert job, "a round's job is saved before the round opens"
    return job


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
