"""Runs the monitor in a shard's process."""

import asyncio
import logging
from collections.abc import Awaitable, Callable
from contextlib import AsyncExitStack
from pathlib import Path
from time import monotonic
from typing import NoReturn

from hopfleet.core.events import Sink
from hopfleet.core.job import Job
from hopfleet.core.tasks import Future
from hopfleet.mapfile.manifest import read_manifest
from hopfleet.monitor.charts import MOST_EARLIER, Chart
from hopfleet.monitor.monitor import Monitor
from hopfleet.planner.probing import Prober
from hopfleet.store.transfer import together

REPORT_S = 1.0
FIRST_REST_S, LONGEST_REST_S = 5.0, 60.0

log = logging.getLogger(__name__)


async def _no_map(version: int, held: AsyncExitStack) -> None:
    return None


async def monitor(
    prober: Prober,
    job: Job,
    map_dir: Path,
    sink: Sink,
    has_round: bool,
    map_before: Callable[[int, AsyncExitStack], Awaitable[Path | None]] = _no_map,
) -> NoReturn:
    """`job` has its targets, even between rounds. A monitor that fails is replaced in place, so
    that its shard goes on. `map_before` opens the last whole map before a version."""

    async def watch(chart: Chart, concludes: bool) -> None:
        history = await sink.history(chart.needs_since(prober.now))
        running = Monitor(prober, chart, history, has_round)
        log.info("monitoring map %d after %.1f s", chart.manifest.version, monotonic() - began)
        if concludes:
            return await _report(running, sink, running.conclude())
        async with AsyncExitStack() as held:
            await together([_report(running, sink, Future()), look_back(running, chart, held)])

    async def look_back(running: Monitor, chart: Chart, held: AsyncExitStack) -> None:
        """A map is dear to read, so only once an agent runs that the later ones lack."""
        version = chart.manifest.version
        for _ in range(MOST_EARLIER):
            while chart.lacking.isdisjoint(job.vantages[each].name for each in prober.alive):
                await asyncio.sleep(REPORT_S)
            if not (directory := await map_before(version, held)):
                return
            version = (manifest := read_manifest(directory)).version
            if chart.is_helped_by(manifest):
                chart = await asyncio.to_thread(Chart, job, directory, chart)
                running.adopt(chart, await sink.history(chart.needs_since(prober.now)))
                log.info("monitoring map %d too, for agents that have missed a round", version)

    async def conclude_before(chart: Chart) -> None:
        async with AsyncExitStack() as held:
            version = chart.manifest.version
            if chart.is_fresh(prober.now) and (directory := await map_before(version, held)):
                await conclude_before(earlier := await asyncio.to_thread(Chart, job, directory))
                await watch(earlier, concludes=True)

    rest_s = FIRST_REST_S
    chart: Chart | None = None
    while True:
        began = monotonic()
        try:
            if chart is None:
                await conclude_before(chart := await asyncio.to_thread(Chart, job, map_dir))
            await watch(chart, concludes=False)
        except Exception:
            log.exception("the monitor has failed, and starts again in %g s", rest_s)
        await asyncio.sleep(rest_s)
        rest_s = min(2 * rest_s, LONGEST_REST_S)


async def _report(running: Monitor, sink: Sink, end: Future[None]) -> None:
    try:
        while True:
            is_last, (events, readings) = end.done, running.take()
            if events or running.is_watching:
                unwatched = running.unwatched, running.unwatched_links
                await sink.report(events, readings, running.retired, *unwatched)
            if is_last:
                return
            await asyncio.sleep(REPORT_S)
    finally:
        running.stop()
