"""A simulated fleet that monitors a network, which the caller changes meanwhile."""

from array import array
from functools import partial
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from hopfleet.core.events import Event, Reading
from hopfleet.core.job import Job
from hopfleet.lab.emulator import Change, Network, Routers
from hopfleet.lab.simulator.agents import AgentProcess
from hopfleet.lab.simulator.coordinators import START, Fleet
from hopfleet.lab.simulator.faults import Conditions
from hopfleet.lab.simulator.run import QUIET, Stage
from hopfleet.lab.simulator.world import World
from hopfleet.monitor.monitor import Chart, Monitor
from hopfleet.shard.keeper import Keeper
from hopfleet.shard.shard import Shard

REPORT_S = 1.0
_TIMES = "last_normal", "first_seen", "confirmed"


class Watch:
    """Between rounds, or `with_round`. `events` are on the world's clock, which starts at 0."""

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
    ) -> None:
        self.world, self.routers = World(seed, conditions), Routers(network, seed)
        self.events, self.readings = list(events), list[Reading]()
        self._chart, self._with_round = Chart(job, map_dir), with_round
        job, round = job if with_round else job.without_targets(), self._chart.manifest.version + 1
        self.fleet = Fleet(self.world, job, round, map_dir, self._make_shard, Keeper)
        agent = partial(AgentProcess, self.fleet, routers=self.routers, receipts=array("q"))
        Stage(self.fleet, agent)

    def change(self, change: Change) -> Change:
        return self.routers.change(change, self.world.now)

    def run(self, seconds: float) -> list[Event]:
        """The events of so much more time. As in a fleet, one that repeats a state is dropped."""
        known, end = len(self.events), self.world.now + seconds
        while self.world.now < end:
            self.world.run_until(min(self.world.now + REPORT_S, end))
            events, readings = self.monitor.take()
            self.readings += readings
            for event in events:
                if self._states().get(event.subject, replace(event, state="")).state != event.state:
                    self.events.append(replace(_later(event, -START), id=len(self.events) + 1))
        return self.events[known:]

    def _states(self) -> dict[str, Event]:
        return {each.subject: each for each in self.events}

    def _make_shard(self, job: Job, round: int, index: int, *rest: Any) -> Shard:
        shard = Shard(job, round, index, *rest)
        if index == job.settings.shards - 1:
            standing = [_later(each, START) for each in self._states().values() if each.state]
            self.monitor = Monitor(shard.prober, self._chart, standing, self._with_round)
        return shard


def _later(event: Event, seconds: float) -> Event:
    return replace(event, **{name: getattr(event, name) + seconds for name in _TIMES})
