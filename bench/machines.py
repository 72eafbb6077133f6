"""Audited rounds of an emulated network, on separate machines.

    python -m bench.machines prepare KIT --size meridian --seed 7 \\
        a=replica b=replica c=replica w1=worker w2=worker e=emulator g1=agents g2=agents
    python -m bench.machines run KIT PLACE --data DIR

Copy KIT to every machine, and run the second command on each with its place in the list, from 0.
A machine may have several roles, as in `e=emulator,agents`. None runs anything on another: each
follows the fleet's status. The first emulator's machine also starts the rounds, and prints their
pace and their audits. Every machine prints its processes' peak memory after each round, and `done`
after the last. Then end it with SIGTERM. A replica's or a worker's command may be run again.
Each machine leaves a `timeline.jsonl` in DIR, for `bench.timeline`.

Any machine but the emulators' and the agents' may fail, and any but the emulators' may be cut off.
The first emulator's prints each standstill: a time in which no probe came from anybody. With
`prepare --receipts`, the agents' machines check that the first map lacks no confirmed result.
For three times `meridian`, prepare `--size continent --set prefixes=6000000 --rounds 1`.
On one machine, use the hosts 127.0.0.1, 127.0.0.2 and so on.

With `prepare --monitor` the fleet also monitors, and the last round's emulators go on running. The
first of their machines then prints the command that fails links and scores the events.
"""

import argparse
import json
import multiprocessing
import os
import shutil
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import TypeVar

import msgspec
import psutil

from bench.timeline import Recorder
from hopfleet.client import Client
from hopfleet.coordinator import calls
from hopfleet.coordinator.config import read_config
from hopfleet.coordinator.operator import Operator
from hopfleet.coordinator.processes import Process, die_with_parent
from hopfleet.coordinator.replicas import founding
from hopfleet.core.errors import HopfleetError, InputError
from hopfleet.core.reports import RouterLoad
from hopfleet.core.status import FleetStatus
from hopfleet.fleet.services import agent_service
from hopfleet.fleet.supervisor import Supervisor
from hopfleet.inputs import read_vantages
from hopfleet.lab.audit import audit
from hopfleet.lab.emulator import SIZES, Counters, Network, evolve
from hopfleet.lab.emulator.control import Hosts, serve
from hopfleet.lab.emulator.host import Host
from hopfleet.lab.emulator.profiles import Profile
from hopfleet.lab.emulator.service import GATEWAYS
from hopfleet.lab.emulator.sockets import Sockets, resolve
from hopfleet.lab.faults import Evidence
from hopfleet.lab.faults.promises import saved_results_are_published
from hopfleet.net.authority import make_credentials
from hopfleet.net.network import LISTEN_VARIABLE, is_loopback

ROLES = "replica", "worker", "emulator", "agents"
API_PORT, WORKER_PORT, EMULATOR_PORT = 90, 100, 180  # from --port, with up to MOST_SHARDS
MOST_SHARDS = 75
EVERYWHERE = "0.0.0.0"
GLANCE_S, LINE_S = 2.0, 10.0
STANDSTILL_S = 2.0
RECEIPT_BYTES = 2 << 30  # that are checked at once

T = TypeVar("T")

_forks = multiprocessing.get_context("fork")


class Kit(msgspec.Struct):
    machines: dict[str, list[str]]  # each host's roles
    port: int
    emulators: int  # processes on each of their machines
    rounds: int
    receipts: bool
    monitor: bool = False

    def hosts(self, role: str) -> list[str]:
        return [host for host, roles in self.machines.items() if role in roles]

    def gateways(self) -> list[str]:
        ports = [self.port + EMULATOR_PORT + n for n in range(self.emulators)]
        return [f"{host}:{port}" for port in ports for host in self.hosts("emulator")]

    def apis(self) -> list[str]:
        return [f"{host}:{self.port + API_PORT}" for host in self.hosts("replica")]


def prepare(options: argparse.Namespace) -> None:
    listed = (each.partition("=") for each in options.machines)
    machines = {host: roles.split(",") for host, _, roles in listed}
    kit = Kit(
        machines, options.port, options.emulators, options.rounds, options.receipts, options.monitor
    )
    given = {role for roles in machines.values() for role in roles}
    if given | {"worker"} != set(ROLES) or len(machines) < len(options.machines):
        sys.exit(f"name each host once, and give all of {', '.join(ROLES)}; workers are optional")
    (folder := options.kit).mkdir(parents=True, exist_ok=True)
    (folder / "kit.json").write_bytes(msgspec.json.encode(kit))
    network = Profile.named(options.profile, SIZES[options.size], options.set).network(options.seed)
    network.write_inputs(folder / "inputs", kit.gateways())
    vantages = shutil.move(folder / "inputs" / "vantages.csv", folder / "vantages.csv")
    names = [each.name for each in read_vantages(vantages)]
    make_credentials(folder / "credentials", names, kit.hosts("replica"))
    _pack(folder / "inputs")
    for number in range(1, kit.rounds + 1):
        network = evolve(network) if number > 1 else network
        network.save(folder / f"network-{number}")
        _pack(folder / f"network-{number}")
    job = {name: f"inputs/{name}.csv" for name in ("targets", "routers", "origins")}
    job |= {"vantages": "vantages.csv", "rate": network.shape.rate, "burst": network.shape.burst}
    job |= {"monitor": kit.monitor}
    replicas = [
        {"name": f"replica-{n}", "host": host, "port": kit.port, "api": api}
        for n, (host, api) in enumerate(zip(kit.hosts("replica"), kit.apis(), strict=True))
    ]
    fleet = {"credentials": "credentials", "data": "data", "every_hours": 0, "keep_maps": 2}
    fleet |= {"job": job | ({"shards": options.shards} if options.shards else {})}
    (folder / "fleet.toml").write_text(_toml(fleet) + "".join(map(_replica_table, replicas)))


def _pack(folder: Path) -> None:
    shutil.make_archive(str(folder), "zip", folder)
    shutil.rmtree(folder)


def _toml(table: dict) -> str:
    return "".join(
        f"[{key}]\n{_toml(value)}" if isinstance(value, dict) else f"{key} = {json.dumps(value)}\n"
        for key, value in table.items()
    )


def _replica_table(table: dict) -> str:
    return f"[[replica]]\n{_toml(table)}"


class Standstills:
    """As one emulator sees them. It is asked about its routers, whoever gets their probes."""

    def __init__(self) -> None:
        self._longest_s = _forks.RawValue("d")

    @property
    def longest_s(self) -> float:
        return self._longest_s.value

    def watching(self, receive: Callable[[], list]) -> Callable[[], list]:
        self._heard_at = self._longest_s.value = 0.0

        def watched() -> list:
            if packets := receive():
                now = time.time()
                gap_s, self._heard_at = now - (self._heard_at or now), now
                self._longest_s.value = max(self.longest_s, gap_s)
                if gap_s > STANDSTILL_S:
                    print(f"no probe for {gap_s:.1f} s, until {time.strftime('%T')}", flush=True)
            return packets

        return watched


class Machine:
    def __init__(self, folder: Path, place: int, data: Path, stack: ExitStack) -> None:
        self.kit = kit = msgspec.json.decode((folder / "kit.json").read_bytes(), type=Kit)
        self.folder, self.data, self.stack = folder, data, stack
        self.host, self.roles = list(kit.machines.items())[place]
        shutil.copytree(folder, data, ignore=shutil.ignore_patterns("*.zip"), dirs_exist_ok=True)
        self.config = read_config(data / "fleet.toml")
        self.client = Client(kit.apis(), self.config.credentials)
        self.emulator, self.emulators = Hosts(kit.gateways()), list[int]()
        self.peaks: dict[tuple[str, str, int], tuple[int, float]] = {}  # bytes, and CPU seconds
        self.unaudited: list[tuple[int, float, list[RouterLoad]]] = []
        self.standstills = Standstills()
        asker = "replica-0" if self.host == kit.hosts("replica")[0] else None
        self.recorder = Recorder(data / "timeline.jsonl", self.host, self.config, asker)
        if not is_loopback(self.host):
            os.environ[LISTEN_VARIABLE] = EVERYWHERE

    def run(self) -> None:
        port = self.kit.port
        if "replica" in self.roles:
            self.unpack("inputs")
            name = f"replica-{self.rank('replica')}"
            with suppress(InputError):  # it has run before
                founding.grant(self.config, name)
            self.start("coordinator", f"--name={name}")
        if "worker" in self.roles:
            place = f"--host={self.host}", f"--port={port + WORKER_PORT}"
            self.start("worker", f"--name=worker-{self.rank('worker'):02}", *place)
        if "agents" in self.roles:
            self.stack.enter_context(_forked(self.run_agents))
        for number in range(1, self.kit.rounds + 1):
            with ExitStack() as emulators:
                emulators.enter_context(self.emulating(number))
                if self.host == self.kit.hosts("emulator")[0]:
                    self.conduct(number)
                if self.kit.monitor and number == self.kit.rounds:
                    self.stack.push(emulators.pop_all())
                # The pause says that the routers' counters have been read.
                self.until(lambda s, n=number: (s.version or 0) >= n and (s.paused or s.round))
                self.report(number)
        if self.kit.monitor and self.unaudited:
            self.offer_drill()
        judges = [_forks.Process(target=self.judge, args=each) for each in self.unaudited]
        for judge in judges:
            judge.start()
        for judge in judges:
            judge.join()
        print("done", flush=True)
        signal.pause()

    def rank(self, role: str) -> int:
        return self.kit.hosts(role).index(self.host)

    def unpack(self, name: str) -> Path:
        if not (self.data / name).exists():
            shutil.unpack_archive(self.folder / f"{name}.zip", self.data / name)
            os.sync()
        return self.data / name

    def start(self, *arguments: str) -> None:
        command = [sys.executable, "-m", "hopfleet", *arguments, f"--config={self.config.source}"]
        process = self.stack.enter_context(subprocess.Popen(command, preexec_fn=die_with_parent))
        self.stack.callback(process.terminate)

    def run_agents(self) -> None:
        vantages = read_vantages(self.config.job.vantages)
        ours = vantages[self.rank("agents") :: len(self.kit.hosts("agents"))]
        receipts = self.data / "receipts" if self.kit.receipts else None
        self.config.data.mkdir(exist_ok=True)
        with Supervisor(self.config.data / "agents.processes.json") as supervisor:
            supervisor.add([agent_service(self.config, each, receipts, False) for each in ours])
            while True:
                supervisor.step()

    @contextmanager
    def emulating(self, number: int) -> Iterator[None]:
        """Each router's bucket is in one of all the machines' processes, which the others ask."""

        def emulate(network: Path, gateway: str) -> None:
            address, port = resolve(gateway)
            sockets = Sockets((address if is_loopback(self.host) else EVERYWHERE, port))
            sockets.endpoint = address, port
            if gateway == self.emulator.gateways[0]:
                sockets.receive = self.standstills.watching(sockets.receive)
            peers = [resolve(each) for each in self.emulator.gateways]
            serve(Host(Network.load(network), sockets, peers), sockets, threading.Event())

        with ExitStack() as stack:
            ours = [each for each in self.emulator.gateways if each.startswith(f"{self.host}:")]
            self.emulators = [
                stack.enter_context(_forked(emulate, self.unpack(f"network-{number}"), each))
                for each in ours
            ]
            yield

    def conduct(self, number: int) -> None:
        operator, loads = Operator(self.config.addresses, self.config.credentials), {}
        self.until(self.is_ready)
        began = time.monotonic()
        for command in calls.Command.START, calls.Command.RESUME:
            operator.ask(calls.COMMAND, command)
        while ((status := self.until(bool)).version or 0) < number:
            loads |= _show(status)
            time.sleep(LINE_S if status.round and status.round.progress < 1 else GLANCE_S)
        round_s, counters = time.monotonic() - began, self.emulator.counters()
        counters.save(self.data / f"counters-{number}.npz")
        print(f"the longest standstill lasted {self.standstills.longest_s:.1f} s", flush=True)
        _insist(partial(operator.ask, calls.COMMAND, calls.Command.PAUSE))
        self.map(number)
        self.unaudited.append((number, round_s, [*loads.values()]))

    def offer_drill(self) -> None:
        network = self.unpack(f"network-{self.kit.rounds}")
        (network / GATEWAYS).write_text("\n".join(self.emulator.gateways))
        print(
            f"hopfleet round resume --config {self.config.source} &&",
            f"python -m bench.monitoring links -v --network {network}",
            f"--api {','.join(self.kit.apis())} --credentials {self.config.credentials}",
            flush=True,
        )

    def judge(self, number: int, round_s: float, loads: list[RouterLoad]) -> None:
        """It takes minutes at full size, so the rounds do not wait for it."""
        previous = self.map(number - 1) if number > 1 else None
        before = Network.load(self.unpack(f"network-{number - 1}")) if previous else None
        network = Network.load(self.unpack(f"network-{number}"))
        counters = Counters.load(self.data / f"counters-{number}.npz")
        figures = {"before": before, "round_s": round_s, "loads": loads}
        score = audit(network, self.map(number), counters, previous, **figures)
        failed = ", ".join(score.failures()) or "none"
        print(f"{score.render(5)}\nround {number}: {round_s:.0f} s; failed: {failed}", flush=True)

    def is_ready(self, status: FleetStatus) -> bool:
        """Emulators that have counted anything are still the last round's."""
        machines = [*status.replicas, *status.workers]
        expected = len(self.kit.hosts("replica")) + len(self.kit.hosts("worker"))
        are_up = sum(each.state in ("up", "slow") for each in machines) == expected
        return bool(are_up or status.version) and not self.emulator.counters().probes

    def map(self, number: int) -> Path:
        if not (out := self.data / f"map-{number}").exists():
            _insist(partial(self.client.download, out, number))
        return out

    def until(self, holds: Callable[[FleetStatus], object]) -> FleetStatus:
        while True:
            processes = self.measure()
            with suppress(HopfleetError):
                self.recorder.sample(processes, status := self.client.status())
                if holds(status):
                    return status
            time.sleep(GLANCE_S)

    def measure(self) -> list[Process]:
        processes = [Process("emulator", f"emulator-{n}", p) for n, p in enumerate(self.emulators)]
        for listing in self.config.data.glob("*.processes.json"):
            with suppress(OSError, msgspec.DecodeError):
                processes += msgspec.json.decode(listing.read_bytes(), type=list[Process])
        for each in processes:
            with suppress(OSError, IndexError, psutil.Error):
                peak_kb = Path(f"/proc/{each.pid}/status").read_text().split("VmHWM:")[1].split()[0]
                cpu_s = sum(psutil.Process(each.pid).cpu_times()[:2])
                self.peaks[each.role, each.name, each.pid] = 1024 * int(peak_kb), cpu_s
        return processes

    def report(self, number: int) -> None:
        print(
            f"{self.host} after round {number}: peak resident MB, and CPU seconds since its start"
        )
        agents = [figures for (role, *_), figures in self.peaks.items() if role == "agent"]
        rows = [
            (name, *figures) for (role, name, _), figures in self.peaks.items() if role != "agent"
        ]
        if agents:
            rows.append(
                (f"{len(agents)} agents: most, sum", max(agents)[0], sum(s for _, s in agents))
            )
        for name, peak, cpu_s in sorted(rows):
            print(f"  {name:36}{peak / 1e6:8,.0f}{cpu_s:9,.0f}")
        self.peaks.clear()
        if self.kit.receipts and "agents" in self.roles and number == 1:
            self.check_receipts()
        sys.stdout.flush()

    def check_receipts(self) -> None:
        """Those so far, a few vantages at a time: a large round's do not fit in memory."""
        sizes = {path: path.stat().st_size for path in (self.data / "receipts").iterdir()}
        paths, checked, lost = sorted(sizes), 0, 0
        parts = 1 + sum(sizes.values()) // RECEIPT_BYTES
        for part in range(parts):
            with TemporaryDirectory(dir=self.data) as folder:
                for path in paths[part::parts]:
                    with path.open("rb") as file:  # the next round may be adding to it
                        Path(folder, path.name).write_bytes(file.read(sizes[path]))
                evidence = Evidence(None, Path(folder), self.map(1), None, ())
                count, breaches = saved_results_are_published(evidence)
            checked, lost = checked + count, lost + len(breaches)
        print(f"{lost:,} of {checked:,} results that were confirmed are not in map 1")


def _insist(call: Callable[[], T]) -> T:
    """A replica may fail just then, and the round's figures must not go with it."""
    while True:
        try:
            return call()
        except HopfleetError as error:
            print(f"{error}; trying again", flush=True)
            time.sleep(LINE_S)


def _show(status: FleetStatus) -> dict[str, RouterLoad]:
    if not (round := status.round):
        return {}
    hosts = (each for each in (*status.replicas, *status.workers) if each.shards)
    print(
        time.strftime("%T"),
        f"{status.time - round.started:5.0f} s {round.progress:4.0%} {round.probes:12,} probes",
        f"{round.probes_per_s:8,.0f} a second {sum(a.alive for a in status.agents):5} agents ",
        *(f"{each.name}:{len(each.shards)}" for each in hosts),
        *(f"keeper:{each.name}" for each in status.workers if each.keeper),
        status.problem or round.remark or round.phase,
        flush=True,
    )
    return {load.identity: load for load in round.hottest}


@contextmanager
def _forked(target: Callable[..., None], *arguments: object) -> Iterator[int]:
    def run() -> None:
        die_with_parent()
        signal.signal(signal.SIGTERM, signal.SIG_DFL)
        target(*arguments)

    (process := _forks.Process(target=run)).start()
    try:
        yield process.pid
    finally:
        process.terminate()
        process.join()


def run(options: argparse.Namespace) -> None:
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    with ExitStack() as stack:
        Machine(options.kit, options.place, options.data.absolute(), stack).run()


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    commands = parser.add_subparsers(required=True)
    (first := commands.add_parser("prepare")).set_defaults(act=prepare)
    first.add_argument("kit", type=Path)
    first.add_argument("machines", nargs="+", metavar="HOST=ROLE[,ROLE]")
    first.add_argument("--size", choices=SIZES, default="small")
    first.add_argument("--profile", default="plain")
    first.add_argument("--set", action="append", default=[], metavar="NAME=VALUE")
    first.add_argument("--seed", type=int, default=1)
    first.add_argument("--rounds", type=int, default=2)
    first.add_argument("--shards", type=int, choices=range(1, MOST_SHARDS + 1), metavar="N")
    first.add_argument("--port", type=int, default=7400, help="the first of 200")
    first.add_argument("--emulators", type=int, default=4, help="processes on each such machine")
    first.add_argument("--receipts", action="store_true", help="check the first round's")
    first.add_argument("--monitor", action="store_true", help="and go on after the last round")
    (second := commands.add_parser("run")).set_defaults(act=run)
    second.add_argument("kit", type=Path)
    second.add_argument("place", type=int)
    second.add_argument("--data", type=Path, required=True)
    options = parser.parse_args()
    options.act(options)


if __name__ == "__main__":
    main()
