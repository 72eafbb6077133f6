"""Replicas and agents that are started one by one, as on separate machines."""

import json
import os
import random
import shutil
import socket
from contextlib import ExitStack

import psutil

from hopfleet.client import Client
from hopfleet.net import free_addresses

PORTS = 12  # that a replica needs for five shards and two keepers
CONFIG = "--config=fleet.toml"
HOPFLEET = "-m", "hopfleet"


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
    def __init__(self, site, names, control, every_hours, apart=False, program=HOPFLEET, **job):
        """If `apart`, each replica has its own copy of the files, in a directory of its name."""
        self._apart, self.program = apart, program
        self.site, self._names = site, names
        self._head = f'control = "{control}"\nevery_hours = {every_hours}\nkeep_maps = 2\n'
        self._port = free_range(PORTS * len(names))
        self.apis = dict(zip(names, free_addresses(len(names)), strict=True))
        (site.directory / "blocklist.txt").touch()
        self.configure(**job)
        site.run("credentials", "credentials", "--vantages=vantages.csv")
        for name in names if apart else ():
            (site.directory / name).mkdir()
            for file in "fleet.toml", "targets.csv", "vantages.csv", "blocklist.txt":
                shutil.copy(site.directory / file, site.directory / name)
        self.replicas = {name: self.start_replica(name) for name in names}
        self.agents = []
        self.restart_agents()
        self.client = Client(list(self.apis.values()), site.directory / "credentials")

    def configure(self, vantages="vantages.csv", rate=100, shards=None):
        root = self.site.directory
        text = f'credentials = "{root}/credentials"\ndata = "{root}/data"\n{self._head}'
        text += f'[job]\ntargets = "targets.csv"\nvantages = "{vantages}"\nrate = {rate}\n'
        text += 'blocklist = "blocklist.txt"\n' + (f"shards = {shards}\n" if shards else "")
        for index, name in enumerate(self._names):
            text += f'[[replica]]\nname = "{name}"\nhost = "127.0.0.1"\n'
            text += f'port = {self._port + PORTS * index}\napi = "{self.apis[name]}"\n'
        (self.site.directory / "fleet.toml").write_text(text)

    def start_replica(self, name):
        config = f"--config={name}/fleet.toml" if self._apart else CONFIG
        return self.site.start("coordinator", config, f"--name={name}", program=self.program)

    def start_worker(self, name, *options, program=HOPFLEET):
        return self.site.start("worker", CONFIG, f"--name={name}", *options, program=program)

    def pids(self, name):
        """Of a replica's or a worker's processes, by their names."""
        listing = json.loads((self.site.directory / "data" / f"{name}.processes.json").read_text())
        return {each["name"]: each["pid"] for each in listing}

    def restart_agents(self, *options, program=HOPFLEET):
        for agent in self.agents:
            agent.kill()
            agent.wait()
        self.agents = [
            self.site.start("agent", CONFIG, f"--name=v00{n}", *options, program=program)
            for n in range(3)
        ]

    def stop(self, names=None):
        for name in names or self._names:
            self.replicas[name].terminate()
        for name in names or self._names:
            self.replicas[name].wait()

    def start(self, names=None):
        self.replicas |= {name: self.start_replica(name) for name in names or self._names}

    def until_up(self):
        return self.until(lambda status: {each.state for each in status.replicas} == {"up"})

    def until_agents_have_read_the_files(self):
        """Each then starts again, with what it has read on its command line."""
        for agent in (psutil.Process(each.pid) for each in self.agents):
            self.site.eventually(lambda agent=agent: "--address=" in " ".join(agent.cmdline()))

    def round(self, *arguments, status=0):
        return self.site.run("round", *arguments, CONFIG, status=status)

    def until_held(self):
        return self.until(lambda status: "hopfleet confirm" in (status.problem or ""))

    def confirm(self, *arguments, status=0):
        self.until_held()
        self.until_up()
        return self.site.run("confirm", *arguments, CONFIG, status=status)

    def until(self, holds):
        return self.site.eventually(lambda: holds(status := self.client.status()) and status)
