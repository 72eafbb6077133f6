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
from hopfleet.monitor.monitor import Chart, Monitor
from hopfleet.planner.probing import Prober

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
        await _report(running, sink, running.conclude() if concludes else Future())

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
                await sink.report(events, readings, running.retired)
            if is_last:
                return
            await asyncio.sleep(REPORT_S)
    finally:
        running.stop()
