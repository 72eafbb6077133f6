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

log = logging.getLogger(__name__)


async def monitor(prober: Prober, job: Job, map_dir: Path, sink: Sink, has_round: bool) -> NoReturn:
    """`job` has its targets, even between rounds."""
    began = monotonic()
    chart = await asyncio.to_thread(Chart, job, map_dir)
    running = Monitor(prober, chart, await sink.open_events(), has_round)
    log.info("monitoring map %d after %.1f s", chart.version, monotonic() - began)
    while True:
        await sink.report(*running.take())
        await asyncio.sleep(REPORT_S)
