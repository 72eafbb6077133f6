"""Replicas and agents that are started one by one, and an operator's commands against them."""

import json
import os
import random
import shutil
import signal
import socket
from contextlib import ExitStack

import pyarrow.parquet as pq
import pytest

from hopfleet.client import Client, Unavailable
from hopfleet.core import addresses
from hopfleet.net import free_addresses
from tests.support.etcd import needs_etcd

PORTS = 8  # that a replica needs for two shards
CONFIG = "--config=fleet.toml"


def free_range(count):
    """Below the ports that the kernel hands out, and apart from other workers' ranges."""
    lowest = 10_000 + 300 * int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw"))
    while True:
        first = random.SystemRandom().randrange(lowest, lowest + 300 - count)
        try:
            with ExitStack() as stack:
                for port in range(first, first + count):
                    stack.enter_context(socket.create_server(("127.0.0.1", port)))
        except OSError:
            continue
        return first


class Deployment:
    def __init__(self, site, names, control, every_hours):
        self.site, self._names = site, names
        self._head = f'control = "{control}"\nevery_hours = {every_hours}\nkeep_maps = 2\n'
        self._port = free_range(PORTS * len(names))
        self.apis = dict(zip(names, free_addresses(len(names)), strict=True))
        self.configure()
        site.run("credentials", "credentials", "--vantages=vantages.csv")
        self.replicas = {name: self.start_replica(name) for name in names}
        for name in "v000", "v001", "v002":
            site.start("agent", CONFIG, f"--name={name}")
        self.client = Client(list(self.apis.values()), site.directory / "credentials")

    def configure(self, vantages="vantages.csv", rate=100):
        text = f'credentials = "credentials"\ndata = "data"\n{self._head}'
        text += f'[job]\ntargets = "targets.csv"\nvantages = "{vantages}"\nrate = {rate}\n'
        for index, name in enumerate(self._names):
            text += f'[[replica]]\nname = "{name}"\nhost = "127.0.0.1"\n'
            text += f'port = {self._port + PORTS * index}\napi = "{self.apis[name]}"\n'
        (self.site.directory / "fleet.toml").write_text(text)

    def start_replica(self, name):
        return self.site.start("coordinator", CONFIG, f"--name={name}")

    def round(self, *arguments, status=0):
        return self.site.run("round", *arguments, CONFIG, status=status)

    def until(self, holds):
        return self.site.eventually(lambda: holds(status := self.client.status()) and status)


def test_an_operators_day(site):
    fleet = Deployment(site, "a", "embedded", every_hours=0)
    lines = (site.directory / "vantages.csv").read_text().splitlines()
    (site.directory / "two.csv").write_text("\n".join(lines[:-1]))
    assert "no round is probing" in fleet.round("cancel", status=1)
    assert "none yet" in fleet.round("start", "--dry-run", status=1)

    fleet.configure(vantages="two.csv", rate=4)
    assert "Round 1 has started" in fleet.round("start")
    assert "still running" in fleet.round("start", status=1)
    fleet.until(lambda status: status.round.probes > 20)

    fleet.round("pause")
    paused = fleet.until(lambda status: status.round.phase == "paused")
    fleet.until(lambda status: status.time > paused.time + 5)  # the stated delay, and a reply's
    sent = site.emulator.counters().probes
    fleet.until(lambda status: status.time > paused.time + 7)
    assert site.emulator.counters().probes == sent
    fleet.round("resume")
    site.eventually(lambda: site.emulator.counters().probes > sent)

    fleet.configure(vantages="absent.csv")
    assert "absent.csv" in fleet.round("reload", status=1)
    fleet.configure(rate=5)
    fleet.round("reload")
    fleet.until(lambda status: sum(agent.alive for agent in status.agents) == 3)
    fleet.until(lambda status: {each.rate for each in status.round.hottest} == {5})
    assert json.loads(site.run("status", CONFIG, "--identities", "--json"))[0]["known_s"] >= 0

    assert "Map 1 is published" in fleet.round("cancel", "--wait")
    assert fleet.client.manifest().partial
    fleet.client.download(site.directory / "map")
    reasons = pq.read_table(site.directory / "map" / "destinations.parquet")["reason"]
    assert "cancelled" in reasons.to_pylist()

    fleet.configure()
    fleet.round("reload")
    assert json.loads(fleet.round("start", "--dry-run", "--json"))["hottest"]
    target = addresses.text(site.network.target(0))
    assert fleet.client.trace("v002", target).hops


@needs_etcd
def test_the_schedule_survives_the_loss_of_the_leaders_machine(site):
    fleet = Deployment(site, "abc", "etcd", every_hours=0.001)
    status = fleet.until(lambda status: status.version and status.round and status.round.probes)
    (leader,) = (replica.name for replica in status.replicas if replica.leader)
    fleet.replicas[leader].kill()
    fleet.replicas[leader].wait()
    fleet.until(lambda later: later.version > status.version)

    for directory in leader, f"{leader}.control":
        shutil.rmtree(site.directory / "data" / directory)
    fleet.replicas[leader] = fleet.start_replica(leader)
    fleet.until(lambda later: {replica.state for replica in later.replicas} == {"up"})
    version = fleet.until(lambda later: later.version >= 3).version
    assert len(fleet.client.versions()) == 2
    assert len(site.emulator.counters().overruns) == 0

    for name in fleet.replicas.keys() - {leader}:
        fleet.replicas[name].send_signal(signal.SIGTERM)
        fleet.replicas[name].wait()
    with pytest.raises(Unavailable, match=r"quorum|in time"):
        Client(fleet.apis[leader]).manifest()
    for name in fleet.replicas.keys() - {leader}:
        fleet.start_replica(name)
    assert site.eventually(fleet.client.manifest).version >= version
