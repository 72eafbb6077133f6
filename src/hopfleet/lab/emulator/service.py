"""An emulator as a service of its own, around a network's directory."""

import socket
import threading
from collections.abc import Callable, Sequence
from contextlib import suppress
from pathlib import Path

import msgspec

from hopfleet.core.addresses import parse
from hopfleet.core.errors import HopfleetError, InputError
from hopfleet.lab.emulator.buckets import Counters
from hopfleet.lab.emulator.changes import Change, Kind
from hopfleet.lab.emulator.cluster import Emulator
from hopfleet.lab.emulator.control import Hosts, serve
from hopfleet.lab.emulator.host import Host
from hopfleet.lab.emulator.network import Network
from hopfleet.lab.emulator.sockets import Sockets, resolve

GATEWAYS = "gateways.txt"  # while the hosts run
COUNTERS = "counters.npz"  # once they have stopped
WATCH_S = 0.5

Ready = Callable[[Network, list[str]], None]  # given the gateways, once they listen


class _Config(msgspec.Struct, forbid_unknown_fields=True):
    hosts: list[str]


def read_hosts(config: Path) -> list[str]:
    try:
        return msgspec.toml.decode(config.read_text("utf-8-sig"), type=_Config).hosts
    except (OSError, ValueError, msgspec.DecodeError) as error:
        raise InputError(f"{config}: {error}") from None


def run_all(directory: Path, count: int, ready: Ready, stop: threading.Event) -> None:
    """Run `count` hosts on loopback, and leave their counters in the directory."""
    with Emulator(directory, count) as emulator:
        _announce(directory, emulator.gateways)
        try:
            ready(Network.load(directory), emulator.gateways)
            while not stop.wait(WATCH_S):
                if any(process.poll() is not None for process in emulator.processes):
                    raise HopfleetError("an emulator host died")
            emulator.counters().save(directory / COUNTERS)
        finally:
            (directory / GATEWAYS).unlink()


def run_one(
    directory: Path, gateways: list[str], index: int, ready: Ready, stop: threading.Event
) -> None:
    """Run one of the hosts. Each needs the same network and the same list."""
    endpoints = [resolve(gateway) for gateway in gateways]
    if len(set(endpoints)) < len(endpoints) or not 0 <= index < len(endpoints):
        raise InputError(f"the hosts must differ, and the index lie in 0 to {len(endpoints) - 1}")
    if any(not port or socket.inet_aton(host) == bytes(4) for host, port in endpoints):
        raise InputError("each host needs the address and port by which the others reach it")
    network, sockets = Network.load(directory), Sockets(endpoints[index])
    host = Host(network, sockets, endpoints)
    _announce(directory, gateways)
    ready(network, gateways)
    serve(host, sockets, stop)


def _announce(directory: Path, gateways: Sequence[str]) -> None:
    (directory / COUNTERS).unlink(missing_ok=True)
    (directory / GATEWAYS).write_text("\n".join(gateways))


def running_hosts(directory: Path) -> Hosts:
    if not (directory / GATEWAYS).exists():
        raise InputError(f"no emulator runs on {directory}")
    return Hosts((directory / GATEWAYS).read_text().split())


def change_of(network: Network, kind: Kind, subject: str) -> Change:
    """`subject` is a link's number, or a prefix of the class."""
    is_of_link = Change(kind, 0).is_of_link
    with suppress(ValueError):
        if is_of_link:
            return Change(kind, int(subject))
        if (prefix := network.forwarder.locate(parse(subject.partition("/")[0]))[0]) >= 0:
            return Change(kind, int(network.prefixes["route"][prefix]))
    raise InputError(f"{subject!r} is no {'link' if is_of_link else 'prefix'} of this network")


def latest_counters(directory: Path) -> Counters:
    if (directory / COUNTERS).exists():
        return Counters.load(directory / COUNTERS)
    return running_hosts(directory).counters()
