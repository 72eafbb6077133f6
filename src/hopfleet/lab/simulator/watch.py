"""A simulated fleet that monitors a network, which the caller changes meanwhile."""

import math
from array import array
from functools import partial
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from hopfleet.budget.keeper.keeper import Keeper
from hopfleet.builder.build import build
from hopfleet.core.bookings import Booking
from hopfleet.core.events import Event, Reading
from hopfleet.core.job import Job
from hopfleet.core.tasks import Future
from hopfleet.events.log import EventLog, LogEntry
from hopfleet.lab.emulator import Change, Network, Routers
from hopfleet.lab.simulator.agents import AgentProcess
from hopfleet.lab.simulator.coordinators import START, Fleet
from hopfleet.lab.simulator.faults import Conditions
from hopfleet.lab.simulator.run import QUIET, Stage
from hopfleet.lab.simulator.world import World
from hopfleet.monitor.charts import MOST_EARLIER, Chart
from hopfleet.monitor.monitor import Monitor
from hopfleet.shard.shard import Shard

REPORT_S = 1.0
_TIMES = "last_normal", "first_seen", "confirmed"


class Watch:
    """Between rounds, or `with_round`. `events` are on the world's clock, which starts at 0.

    A network that changes by itself must go on from where its map's round left it, after `ran_s`.
    """

    def __init__(
        self,
        network: Network,
        job: Job,
        map_dir: Path,
        *,
        seed: int = 0,
        conditions: Conditions = QUIET,
        with_round: bool = False,
        events: tuple[Event, ...] = (),
        ran_s: float | None = None,
    ) -> None:
        began_s = math.inf if ran_s is None else -ran_s
        self.world, self.routers = World(seed, conditions), Routers(network, seed, None, began_s)
        self.log, self.readings, self.is_paused = EventLog(), list[Reading](), False
        self.log.apply(LogEntry(list(events)))
        self._job, self._began_s = job, 0.0
        self._out_dir: Path | None = None
        self._charts = [self._chart_of(map_dir, 0.0)]
        self._start_fleet(with_round)

    @property
    def events(self) -> list[Event]:
        return self.log.events

    def change(self, change: Change) -> Change:
        return self.routers.change(change, self.world.now)

    def begin_round(self, out_dir: Path) -> None:
        """Once `run` has seen it to its end, its map is written there and is watched."""
        self._out_dir, self._began_s = out_dir, self.world.now
        self._start_fleet(with_round=True)

    def run(self, seconds: float) -> list[Event]:
        """The events of so much more time."""
        known, end = len(self.events), self.world.now + seconds
        while self.world.now < end:
            self.world.run_until(min(self.world.now + REPORT_S, end))
            events, readings = self.monitor.take()
            self.readings += readings
            if events:
                self.log.apply(self.log.entry_for([_later(each, -START) for each in events]))
            if self._out_dir and not self.fleet.unfinished:
                self._publish(self._out_dir)
            elif self._concluded.done:
                self.monitor.stop()
                self._start_monitor(self._turn + 1)
        return self.events[known:]

    def _publish(self, out_dir: Path) -> None:
        fleet, times = self.fleet, (START + self._began_s, START + self.world.now)
        build(self._job, fleet.batches, out_dir, fleet.round, *times, False)
        self._charts.append(self._chart_of(out_dir, self._began_s))
        self._out_dir = None
        self._start_fleet(with_round=False)

    def _chart_of(self, map_dir: Path, started_s: float) -> Chart:
        chart = Chart(self._job, map_dir)
        chart.baseline.started, chart.baseline.finished = START + started_s, START + self.world.now
        return chart

    def _start_fleet(self, with_round: bool) -> None:
        """In place of all the processes so far."""
        self.world.events.clear()
        self.has_round, last = with_round, self._charts[-1].baseline.map
        job, round = (
            self._job if with_round else self._job.without_targets(),
            last.manifest.version + 1,
        )
        self.fleet = Fleet(self.world, job, round, last.directory, self._make_shard, Keeper)
        agent = partial(AgentProcess, self.fleet, routers=self.routers, receipts=array("q"))
        self.stage = Stage(self.fleet, agent)

    def _make_shard(self, job: Job, round: int, index: int, *rest: Any) -> Shard:
        watch = self

        class Pausable(Shard):
            def booking(self, *given: Any, **named: Any) -> Booking | None:
                return None if watch.is_paused else super().booking(*given, **named)

        shard = Pausable(job, round, index, *rest)
        if index == job.settings.shards - 1:
            fresh = sum(each.is_fresh(START + self.world.now) for each in self._charts[1:])
            self.shard, self._prober = shard, shard.prober
            self._start_monitor(len(self._charts) - 1 - fresh)
        return shard

    def _start_monitor(self, turn: int) -> None:
        self._turn, chart = turn, self._charts[turn]
        self.monitor = Monitor(self._prober, chart, self._history(chart), self.has_round)
        self._concluded = Future[None]() if chart is self._charts[-1] else self.monitor.conclude()
        for whole in reversed(self._charts[:-1][-MOST_EARLIER:] * (chart is self._charts[-1])):
            if chart.is_helped_by(whole.manifest):
                chart, times = Chart(self._job, whole.baseline.map.directory, chart), whole.baseline
                chart.baseline.started, chart.baseline.finished = times.started, times.finished
                self.monitor.adopt(chart, self._history(chart))

    def _history(self, chart: Chart) -> list[Event]:
        history = self.log.history(chart.needs_since(START + self.world.now) - START)
        return [_later(each, START) for each in history]


def _later(event: Event, seconds: float) -> Event:
    return replace(event, **{name: getattr(event, name) + seconds for name in _TIMES})
