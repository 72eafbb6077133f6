"""One simulated round, from its job to its map."""

import gc
import time
from array import array
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from functools import cached_property, partial
from pathlib import Path

import numpy as np
import pyarrow.compute as pc

from hopfleet.budget.keeper.keeper import Keeper
from hopfleet.builder.build import build
from hopfleet.core._heap import use_own_heap
from hopfleet.core.findings import Findings
from hopfleet.core.job import Job
from hopfleet.core.reports import ShardStatus
from hopfleet.lab.audit import Score, audit
from hopfleet.lab.emulator import Counters, Network, Routers
from hopfleet.lab.simulator.agents import AgentProcess
from hopfleet.lab.simulator.coordinators import START, Fleet
from hopfleet.lab.simulator.faults import Conditions, Incident, Mishap
from hopfleet.lab.simulator.world import Process, World
from hopfleet.mapfile.manifest import Manifest, read_manifest
from hopfleet.shard.shard import Shard

ROUND_LIMIT_S = 6 * 3600.0
STEP_S = 0.1
LONGEST_IDLE_S = 400.0  # no step sleeps for as long
QUIET = Conditions()


@dataclass(frozen=True)
class Run:
    network: Network
    job: Job
    map_dir: Path
    previous_map: Path | None
    manifest: Manifest
    round_s: float  # virtual, and without the time to build the map
    finished: bool  # within the limit; otherwise the map is that of a cancelled round
    cpu_s: float  # that probing took to simulate
    counters: Counters
    lost_results: int  # that an agent was told are saved, and that no batch holds
    failovers: int
    batches: list[Findings]
    shards: list[Shard]  # the last holders
    keeper: Keeper
    before: Network | None = None  # that the previous map was made on

    @cached_property
    def score(self) -> Score:
        evidence = self.network, self.map_dir, self.counters, self.previous_map
        inventory, loads = bool(self.job.inventory), self.keeper.identities(0)
        return audit(*evidence, before=self.before, inventory=inventory, loads=loads)

    def failures(self) -> list[str]:
        """The audit's, and those that only the simulator can see."""
        failures = self.score.failures()
        if not self.finished:
            failures.append(f"the round had not ended after {self.round_s:.0f} s")
        if self.lost_results:
            failures.append(f"{self.lost_results} results were confirmed as saved, but are not")
        return failures


def simulate(
    network: Network,
    job: Job,
    out_dir: Path,
    previous_map: Path | None = None,
    *,
    before: Network | None = None,
    seed: int = 0,
    conditions: Conditions = QUIET,
    limit_s: float = ROUND_LIMIT_S,
    progress: Callable[[float, list[ShardStatus]], object] | None = None,
    progress_every_s: float = 10.0,
    make_shard: Callable[..., Shard] = Shard,
    make_keeper: Callable[..., Keeper] = Keeper,
) -> Run:
    """Run a round and write its map to the empty or absent `out_dir`. Computing takes no time.

    With `before`, the previous map's network, the score has changed-pair accuracy.
    `make_shard` and `make_keeper` get the arguments of the classes that they stand in for.
    """
    began, cpu_before = time.time(), time.process_time()
    round = read_manifest(previous_map).version + 1 if previous_map else 1
    world, routers = World(seed, conditions), Routers(network, seed)
    receipts = array("q")
    use_own_heap()
    with _rare_collections():
        fleet = Fleet(world, job, round, previous_map, make_shard, make_keeper)
        Stage(fleet, partial(AgentProcess, fleet, routers=routers, receipts=receipts))
        progress_at, spending = progress_every_s, _Spending(fleet)
        while fleet.unfinished and world.now < limit_s:
            world.run_until(world.now + STEP_S)
            spending.check()
            if progress and world.now >= progress_at:
                progress_at += progress_every_s
                progress(world.now, _statuses(fleet))
    cpu_s, batches = time.process_time() - cpu_before, fleet.batches
    cancelled = bool(fleet.unfinished)
    dated = [_later(batch, began - START) for batch in batches]
    return Run(
        network=network,
        job=job,
        map_dir=out_dir,
        previous_map=previous_map,
        manifest=build(job, dated, out_dir, round, began, began + world.now, cancelled),
        round_s=world.now,
        finished=not cancelled,
        cpu_s=cpu_s,
        counters=routers.counters(),
        lost_results=_count_lost(receipts, batches),
        failovers=fleet.keeper.epoch - 1 + sum(post.epoch - 1 for post in fleet.shards),
        batches=batches,
        shards=[post.holder.shard for post in fleet.shards],
        keeper=fleet.keeper.holder.keeper,
        before=before,
    )


class _Spending:
    """Credit is finite, so a round ends if it keeps sending. It may wait for slots or agents."""

    def __init__(self, fleet: Fleet) -> None:
        self._fleet, self._sent, self._since = fleet, 0, 0.0

    def check(self) -> None:
        now, shards = self._fleet.world.now, [k.holder.shard for k in self._fleet.shards]
        if not (probers := [each.prober for each in shards if isinstance(each, Shard)]):
            return  # stand-ins have no credit
        sent = sum(each.sent for each in probers)
        waits = (k.waiting or k.attendance.is_outage or not k.lease_issuer.alive for k in probers)
        if sent != self._sent or any(waits):
            self._sent, self._since = sent, now
        assert now < self._since + LONGEST_IDLE_S, "a loop neither spends credit nor leaves"


class Stage:
    """Starts the agents, and brings the incidents about."""

    def __init__(self, fleet: Fleet, start_agent: Callable[[int], AgentProcess]) -> None:
        self._fleet, self._start_agent = fleet, start_agent
        self._agents = [start_agent(vantage) for vantage in range(len(fleet.job.vantages))]
        for incident in fleet.world.conditions.incidents:
            fleet.stores.after(incident.at_s, partial(self._strike, incident))

    def _strike(self, incident: Incident) -> None:
        victim: Process
        if incident.role == "keeper":
            victim = self._fleet.keeper.holder
        elif incident.role == "shard":
            victim = self._fleet.shards[incident.index].holder
        else:
            victim = self._agents[incident.index]
            if incident.mishap is Mishap.CRASH and not victim.dead:
                self._fleet.stores.after(incident.lasts_s, partial(self._restart, incident.index))
        victim.suffer(incident.mishap, incident.lasts_s)

    def _restart(self, vantage: int) -> None:
        self._agents[vantage] = self._start_agent(vantage)


def _later(batch: Findings, seconds: float) -> Findings:
    if (hops := batch.get("hops")) is None:
        return batch
    place = hops.schema.get_field_index("time")
    return batch | {"hops": hops.set_column(place, "time", pc.add(hops["time"], seconds))}


def _statuses(fleet: Fleet) -> list[ShardStatus]:
    return [post.holder.shard.status(post.holder.clock()) for post in fleet.shards]


def _count_lost(receipts: "array[int]", batches: list[Findings]) -> int:
    ids = [batch["hops"]["id"].to_numpy() for batch in batches if "hops" in batch]
    saved = np.sort(np.concatenate([*ids, [np.iinfo(np.int64).max]]))
    told = np.sort(np.frombuffer(receipts, np.int64))
    return int((saved[saved.searchsorted(told)] != told).sum())


@contextmanager
def _rare_collections() -> Iterator[None]:
    """Planners hold millions of objects, which the collector would walk again and again."""
    thresholds = gc.get_threshold()
    gc.set_threshold(500_000, 50, 100)
    try:
        yield
    finally:
        gc.set_threshold(*thresholds)
