"""A replica's long steps. Each runs in a process of its own, so that no tenure waits on it."""

import asyncio
import logging
import shutil
import time
from contextlib import AsyncExitStack
from pathlib import Path

from hopfleet.coordinator.config import Config
from hopfleet.coordinator.state import State
from hopfleet.core.errors import InputError
from hopfleet.core.job import Job
from hopfleet.maps.build import build
from hopfleet.maps.manifest import Manifest, read_manifest
from hopfleet.maps.reader import Map
from hopfleet.store import Lost, Store

log = logging.getLogger(__name__)


async def saved_job(store: Store, number: int) -> Job:
    job = await store.load_job(number)
    assert job, "a round's job is saved before the round opens"
    return job


async def last_map(store: Store, version: int, held: AsyncExitStack) -> Path | None:
    """The directory of the map that a round starts from, for as long as `held` is open."""
    if not version:
        return None
    try:
        directory = await held.enter_async_context(store.open_map(version))
        Map(directory)
    except (InputError, Lost) as error:  # such as a format from before an upgrade
        log.warning("this round does without the last map: %s", error)
        return None
    return directory


async def publish(config: Config, replica: str, epoch: int, state: State) -> Manifest:
    """Seal the round, build its map and copy that to a majority."""
    store, round = config.store(replica), state.round
    assert round
    began = time.monotonic()
    batches, job = await asyncio.gather(store.seal(round.number), saved_job(store, round.number))
    directory = config.data / replica / "building"
    shutil.rmtree(directory, ignore_errors=True)
    directory.mkdir(parents=True)
    async with AsyncExitStack() as held:
        previous, times = await last_map(store, state.version, held), (round.started, time.time())
        build(job, batches, directory, round.number, *times, round.cancelled, previous)
    built = time.monotonic()
    await store.publish(round.number, round.number, directory, epoch)
    took_s = built - began, time.monotonic() - built
    log.info("map %d was built in %.1f s and copied in %.1f s", round.number, *took_s)
    async with store.open_map(round.number) as published:  # an earlier builder's may stand
        return read_manifest(published)
