"""Replicas in network namespaces of their own, on a bridge that leads nowhere else."""

import ctypes
import json
import os
import secrets
import shutil
import subprocess
from contextlib import ExitStack, contextmanager

import pytest

from hopfleet.coordinator import calls
from hopfleet.coordinator.operator import Operator
from tests.support.deployment import CONFIG

CLONE_NEWNET = 0x40000000
HOSTS = {"a": "192.0.2.1", "b": "192.0.2.2", "c": "192.0.2.3"}
PORTS = "7400-7499"


def ip(*lines, inside=None):
    where = ["-n", inside] if inside else []
    subprocess.run(["ip", *where, "-batch", "-"], input="\n".join(lines), text=True, check=True)


@contextmanager
def private_network(hosts=HOSTS):
    """This thread, and all that it starts, see only a new bridge. Yield the replicas' spaces."""
    libc = ctypes.CDLL(None)
    if not all(map(shutil.which, ("ip", "nft"))):
        pytest.skip("needs iproute2 and nftables")
    with ExitStack() as stack:
        home = os.open("/proc/thread-self/ns/net", os.O_RDONLY)
        stack.callback(os.close, home)
        if libc.unshare(CLONE_NEWNET):
            pytest.skip("needs the right to make network namespaces")
        stack.callback(libc.setns, home, CLONE_NEWNET)
        ip("link set lo up", "link add hub up type bridge", "address add 192.0.2.9/24 dev hub")
        spaces = {name: f"hopfleet-{secrets.token_hex(4)}-{name}" for name in hosts}
        for name, space in spaces.items():
            ip(f"netns add {space}")
            stack.callback(ip, f"netns delete {space}")
            ip(f"link add to-{name} up master hub type veth peer name eth0 netns {space}")
            address = f"address add {hosts[name]}/24 dev eth0"
            ip("link set lo up", address, "link set eth0 up", inside=space)
        yield spaces


class Machines:
    """A deployed fleet on them, with etcd. Its agents and its operator are on the bridge."""

    def __init__(self, site, spaces):
        self.site, self._spaces = site, spaces
        text = 'credentials = "credentials"\ndata = "data"\nevery_hours = 0\n'
        text += '[job]\ntargets = "targets.csv"\nvantages = "vantages.csv"\nshards = 2\n'
        text += "".join(f'[[replica]]\nname = "{n}"\nhost = "{h}"\n' for n, h in HOSTS.items())
        (site.directory / "fleet.toml").write_text(text)
        hosts = (f"--host={host}" for host in HOSTS.values())
        site.run("credentials", "credentials", "--vantages=vantages.csv", *hosts)
        for name in HOSTS:
            site.start("coordinator", CONFIG, f"--name={name}", under=self._inside(name))
        for name in "v000", "v001", "v002":
            site.start("agent", CONFIG, f"--name={name}", "--receipts=receipts")

    def start_worker(self, name, *options, **how):
        self.site.start(
            "worker", CONFIG, f"--name={name}", *options, under=self._inside(name), **how
        )

    def heal(self, name):
        subprocess.run([*self._inside(name), "nft", "delete", "table", "ip", "cuts"], check=True)

    def _inside(self, name):
        return "ip", "netns", "exec", self._spaces[name]

    def operator(self, *names):
        addresses = [f"{HOSTS[name]}:7400" for name in names or HOSTS]
        return Operator(addresses, self.site.directory / "credentials")

    def until(self, holds):
        def attempt():
            return holds(status := self.operator().ask(calls.FLEET_STATUS, None)) and status

        return self.site.eventually(attempt)

    def host_of(self, role):
        for name in HOSTS:
            listing = (self.site.directory / "data" / f"{name}.processes.json").read_text()
            if any(each["role"] == role for each in json.loads(listing)):
                return name
        return None

    def cut(self, name, *others):
        """No packet passes between them."""
        hosts = ", ".join(HOSTS[other] for other in others)
        self._drop(name, "input", f"ip saddr {{ {hosts} }}")
        self._drop(name, "output", f"ip daddr {{ {hosts} }}")

    def deafen(self, name):
        """Its own calls get through, and nobody else's get through to it."""
        self._drop(name, "input", f"iifname eth0 tcp dport {PORTS}")

    def _drop(self, name, hook, match):
        chain = f"chain {hook} {{\ntype filter hook {hook} priority 0;\n{match} drop\n}}"
        rules = f"table ip cuts {{\n{chain}\n}}\n"
        subprocess.run([*self._inside(name), "nft", "-f", "-"], input=rules, text=True, check=True)
