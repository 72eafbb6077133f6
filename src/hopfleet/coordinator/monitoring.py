"""Runs the monitor in a shard's process."""

import asyncio
import logging
from pathlib import Path
from time import monotonic
from typing import NoReturn

from hopfleet.core.events import Sink
from hopfleet.core.job import Job
from hopfleet.monitor.monitor import Chart, Monitor
from hopfleet.planner.probing import Prober

REPORT_S = 1.0
FIRST_REST_S, LONGEST_REST_S = 5.0, 60.0

log = logging.getLogger(__name__)


async def monitor(prober: Prober, job: Job, map_dir: Path, sink: Sink, has_round: bool) -> NoReturn:
    """`job` has its targets, even between rounds. A monitor that fails is replaced in place, so
    that its shard goes on."""
    rest_s = FIRST_REST_S
    chart: Chart | None = None
    while True:
        began = monotonic()
        try:
            chart = chart or await asyncio.to_thread(Chart, job, map_dir)
            running = Monitor(prober, chart, await sink.history(chart.manifest.started), has_round)
            log.info("monitoring map %d after %.1f s", chart.manifest.version, monotonic() - began)
            await _report(running, sink)
        except Exception:
            log.exception("the monitor has failed, and starts again in %g s", rest_s)
        await asyncio.sleep(rest_s)
        rest_s = min(2 * rest_s, LONGEST_REST_S)


async def _report(running: Monitor, sink: Sink) -> NoReturn:
    try:
        while True:
            await sink.report(*running.take())
            await asyncio.sleep(REPORT_S)
    except Exception as error:
        running.stop(error)
        raise
