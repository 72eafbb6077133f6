"""Probes a second that the emulator's hosts carry on loopback, and how far they fall behind."""

import argparse
import json
import random
import socket
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from itertools import cycle, islice
from pathlib import Path

import psutil

from hopfleet.core.probes import Method, Probe
from hopfleet.lab.emulator import SIZES, Network, generate
from hopfleet.lab.emulator.cluster import Emulator
from hopfleet.lab.emulator.sockets import resolve
from hopfleet.packets import probes

DISTINCT_PROBES = 100_000
SOCKETS = 64  # of each sender, which stands for that many agents
TICK_S = 0.002


def send(directory: Path, gateways: list[str], rate: float, seconds: float, seed: int) -> int:
    """Send random probes at an even rate, and return the number of replies."""
    network, rng = Network.load(directory), random.Random(seed)
    sockets = [socket.socket(type=socket.SOCK_DGRAM | socket.SOCK_NONBLOCK) for _ in range(SOCKETS)]
    for n, udp in enumerate(sockets):
        udp.connect(resolve(gateways[n % len(gateways)]))
    packets = []
    for _ in range(DISTINCT_PROBES):
        target = network.target(rng.randrange(len(network.prefixes)))
        probe = Probe(0, Method.UDP, target, rng.randrange(100), rng.randint(1, 16), 0, 0)
        source = bytes(rng.choice(network.vantages["address"]))
        packets.append((rng.choice(sockets), probes.build(source, b"load", probe, 1)))
    load, sent, replies, start = cycle(packets), 0, 0, time.monotonic()
    while (elapsed := time.monotonic() - start) < seconds + 1:
        due = int(rate * min(elapsed, seconds))
        for udp, packet in islice(load, due - sent):
            udp.send(packet)
        sent = due
        replies += sum(map(_drain, sockets))
        time.sleep(TICK_S)
    return replies


def _drain(udp: socket.socket) -> int:
    count = 0
    try:
        while udp.recv(2000):
            count += 1
    except BlockingIOError:
        pass
    return count


def _cpu_s(emulator: Emulator) -> float:
    return sum(sum(psutil.Process(host.pid).cpu_times()[:2]) for host in emulator.processes)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--size", choices=SIZES, default="meridian")
    parser.add_argument("--keep", type=Path, help="keeps the network here between runs")
    parser.add_argument("--hosts", type=int, default=8)
    parser.add_argument("--senders", type=int, default=3)
    parser.add_argument("--rate", type=float, default=100_000)
    parser.add_argument("--seconds", type=float, default=10)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch, ProcessPoolExecutor(options.senders) as pool:
        directory, started = options.keep or Path(scratch), time.monotonic()
        # With budgets lifted, nearly every probe costs a reply too.
        if not (options.keep and options.keep.exists()):
            generate(SIZES[options.size].changed(["rate=100000", "burst=10000"]), 1).save(directory)
        build_s = time.monotonic() - started
        with Emulator(directory, options.hosts) as emulator:
            idle_s = _cpu_s(emulator)
            share = directory, emulator.gateways, options.rate / options.senders, options.seconds
            senders = [pool.submit(send, *share, seed) for seed in range(options.senders)]
            replies = sum(sender.result() for sender in senders)
            cpu_s = _cpu_s(emulator) - idle_s
            counters = emulator.counters()
    figures = {
        "build_s": build_s,
        "probes_per_s": counters.probes / options.seconds,
        "replies_per_s": replies / options.seconds,
        "cores": cpu_s / options.seconds,
        "us_per_probe": 1e6 * cpu_s / counters.probes,
        "lag_s": counters.lag_s,
        "overflows": counters.overflows,
    }
    print(json.dumps({name: round(value, 3) for name, value in figures.items()}))


if __name__ == "__main__":
    main()
