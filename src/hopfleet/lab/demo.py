"""Rounds of `hopfleet map` on an emulated network, in real time, audited against its truth."""

import math
import os
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, nullcontext, suppress
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import msgspec

from hopfleet.client import Client
from hopfleet.coordinator.processes import die_with_parent
from hopfleet.core.errors import HopfleetError
from hopfleet.core.reports import RouterLoad
from hopfleet.core.status import FleetStatus
from hopfleet.fleet.one_round import running_processes
from hopfleet.lab.audit import Score, audit
from hopfleet.lab.drill import Drill, link_to_fail, run_drill
from hopfleet.lab.emulator import Counters, Network, evolve
from hopfleet.lab.emulator.cluster import Emulator
from hopfleet.lab.faults import Evidence, Fault, Injector, Readers, Verdict, check
from hopfleet.lab.serving import serving
from hopfleet.lab.usage import Meter, Usage
from hopfleet.mapfile.manifest import MANIFEST
from hopfleet.maps.answers import DetailedRoute
from hopfleet.maps.explain import detailed_route
from hopfleet.maps.reader import Map
from hopfleet.net import free_addresses

SAMPLE_S = 0.1
PROGRESS_S = 1.0
AGENTS_PER_HOST, PREFIXES_PER_HOST = 150, 50_000  # an emulator process for each
BUSIEST_PREFIXES = 200_000  # with more, a round is longer but no busier
NICENESS = 19  # of the fleet: real routers do not wait for its CPU, so emulated ones must not

Progress = Callable[[str, FleetStatus], None]  # given the web page's address


@dataclass(frozen=True, kw_only=True)
class Scenario:
    network: Network
    seed: int = 0  # of the faults
    rounds: int = 1  # the network changes between them
    inventory: bool = True
    asn: bool = True
    address: bool = False  # the targets list the address to probe
    fault_every_s: float | None = None
    serves: bool = False  # the maps so far at the rounds' address, while none runs
    fails_link: bool = False  # after the last round, whose fleet stays to monitor
    options: tuple[str, ...] = ()  # for `hopfleet map`


class Outcome(msgspec.Struct):
    version: int
    map: str  # its directory
    page: str
    score: Score  # its round time is the whole of `hopfleet map`, start-up included
    failures: list[str]
    usage: Usage
    sample: DetailedRoute
    faults: list[Fault]
    promises: list[Verdict]  # checked only when there are faults
    drill: Drill | None = None


def run_demo(
    scenario: Scenario, directory: Path, progress: Progress, say: Callable[[str], None] = print
) -> Iterator[Outcome]:
    """Leaves the input files, `state`, and `network-N` and `map-N` for each round."""
    network, maps = scenario.network, list[Path]()
    if scenario.fails_link:
        link_to_fail(network)  # or refuse now
    agents, prefixes = len(network.vantages), min(len(network.prefixes), BUSIEST_PREFIXES)
    hosts = math.ceil(max(agents / AGENTS_PER_HOST, prefixes / PREFIXES_PER_HOST))
    (api,) = free_addresses(1)
    readers = Readers(api)
    for version in range(1, scenario.rounds + 1):
        before, network = (network, evolve(network)) if maps else (None, network)
        network.save(network_dir := directory / f"network-{version}")
        run = _Run(scenario, directory, version, readers)
        with ExitStack() as running:
            emulator = running.enter_context(Emulator(network_dir, hosts=hosts))
            network.write_inputs(
                directory, emulator.gateways, asn=scenario.asn, address=scenario.address
            )
            round_s = run.run(emulator, progress, running)
            counters, previous, drill = emulator.counters(), maps[-1] if maps else None, None
            if run.stays:
                drill = run_drill(network, emulator, api, say)
            else:
                running.close()
                if scenario.serves:
                    sources = (f"--map={each}" for each in (*maps, run.out))
                    running.enter_context(serving(api, *sources))
            score = audit(
                network,
                run.out,
                counters,
                previous,
                before=before,
                inventory=scenario.inventory,
                round_s=round_s,
                loads=[*run.loads.values()],
            )
            verdicts = run.verdicts(network, counters, maps) if scenario.fault_every_s else []
            broken = [each.promise for each in verdicts if not each.kept]
            yield Outcome(
                version=version,
                map=str(run.out),
                page=f"http://{api}",
                score=score,
                failures=score.failures() + broken + (drill.failures() if drill else []),
                usage=run.meter.usage(),
                sample=_sample(network, run.out),
                faults=run.faults,
                promises=verdicts,
                drill=drill,
            )
        maps.append(run.out)


class _Run:
    """One `hopfleet map`, and what is seen of it from outside."""

    def __init__(self, scenario: Scenario, directory: Path, version: int, readers: Readers) -> None:
        self.out = directory / f"map-{version}"
        self.meter = Meter()
        self.stays = scenario.fails_link and version == scenario.rounds
        self.faults: list[Fault] = []
        self.loads: dict[str, RouterLoad] = {}  # of each identity, as the status last gave it
        self._scenario, self._directory, self._version = scenario, directory, version
        self._state, self._receipts = directory / "state", directory / f"receipts-{version}"
        self._api, self._readers = readers.api, readers

    def run(self, emulator: Emulator, progress: Progress, running: ExitStack) -> float:
        """Return the seconds until its map was there. One that stays ends with `running`."""
        scenario, began = self._scenario, time.monotonic()
        with ExitStack() as stack:
            fleet = running.enter_context(
                subprocess.Popen(
                    self._command(), stdout=subprocess.DEVNULL, preexec_fn=take_second_place
                )
            )
            running.callback(fleet.terminate)
            roles = {fleet.pid: "supervisor"} | {h.pid: "emulator" for h in emulator.processes}
            stack.enter_context(_repeating(partial(self._measure, roles), SAMPLE_S))
            stack.enter_context(_repeating(partial(self._report, progress), PROGRESS_S))
            if scenario.fault_every_s:
                seed = scenario.seed + self._version
                injector = Injector(self._state, fleet.pid, seed, scenario.fault_every_s)
                stack.enter_context(self._readers)
                self.faults = stack.enter_context(injector).faults
            while fleet.poll() is None and not (self.stays and (self.out / MANIFEST).exists()):
                time.sleep(SAMPLE_S)
            if fleet.returncode:
                raise HopfleetError(f"`hopfleet map` ended with status {fleet.returncode}")
            round_s = time.monotonic() - began
            if scenario.fault_every_s:
                with nullcontext() if self.stays else serving(self._api, f"--state={self._state}"):
                    self._readers.wait_for(self.out)
            return round_s

    def verdicts(
        self, network: Network, counters: Counters, earlier_maps: list[Path]
    ) -> list[Verdict]:
        targets, readings = self._directory / "targets.csv", self._readers.readings
        return check(
            Evidence(targets, self._receipts, self.out, counters, readings, earlier_maps, network)
        )

    def _command(self) -> list[str]:
        scenario = self._scenario
        options = {
            "targets": self._directory / "targets.csv",
            "vantages": self._directory / "vantages.csv",
            "routers": self._directory / "routers.csv" if scenario.inventory else None,
            "origins": self._directory / "origins.csv" if scenario.network.routing_table else None,
            "rate": scenario.network.shape.rate,
            "burst": scenario.network.shape.burst,
            "api": self._api,
            "receipts": self._receipts if scenario.fault_every_s else None,
            "state": self._state,
            "out": self.out,
        }
        given = [f"--{name}={value}" for name, value in options.items() if value]
        given += ["--stay"] * self.stays
        return [sys.executable, "-m", "hopfleet", "map", *given, *scenario.options]

    def _measure(self, roles: dict[int, str]) -> None:
        self.meter.sample(roles | {each.pid: each.role for each in running_processes(self._state)})

    def _report(self, progress: Progress) -> None:
        with suppress(HopfleetError):
            status = Client(self._api, timeout_s=2 * PROGRESS_S).status()
            if status.round:
                self.loads |= {load.identity: load for load in status.round.hottest}
            progress(f"http://{self._api}", status)


def take_second_place() -> None:
    die_with_parent()
    os.nice(NICENESS)


@contextmanager
def _repeating(action: Callable[[], None], every_s: float) -> Iterator[None]:
    stop = threading.Event()

    def repeat() -> None:
        while not stop.wait(every_s):
            action()

    thread = threading.Thread(target=repeat)
    thread.start()
    try:
        yield
    finally:
        stop.set()
        thread.join()


def _sample(network: Network, map_dir: Path) -> DetailedRoute:
    map_ = Map(map_dir)
    prefix = network.prefix_text(len(network.prefixes) // 2)
    return detailed_route(map_, map_.vantages[0].name, prefix)
