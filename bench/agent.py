"""What one agent costs: the codec, the fence, and a whole process that serves several shards.

python -m bench.agent [--shards 8] [--rate 100] [--fleet 600]
"""

import argparse
import asyncio
import itertools
import os
import random
import signal
import socket
import sys
import tempfile
import timeit
from collections import Counter
from contextlib import closing
from pathlib import Path
from time import monotonic

from hopfleet.agent.fence import Fence, clock
from hopfleet.agent.process import EXCHANGE, LOOK_UP
from hopfleet.core import addresses
from hopfleet.core.directory import Directory
from hopfleet.core.job import Job, Settings, Vantage
from hopfleet.core.probes import Method, Probe
from hopfleet.net import Server, TlsNetwork, coordinator_file
from hopfleet.net.authority import make_credentials
from hopfleet.packets import wire
from hopfleet.packets.probes import build
from hopfleet.packets.replies import parse
from hopfleet.planner import desk as desks

SOURCE, TARGET, ROUTER = (addresses.parse(f"2001:db8:{n}::1") for n in "af1")
WARM_UP_S, MEASURE_S, TICK_S = 8.0, 20.0, 0.02


def time_exceeded(packet):
    message = wire.icmpv6(ROUTER, SOURCE, wire.TIME_EXCEEDED, 0, bytes(4) + packet)
    return wire.ipv6(ROUTER, SOURCE, wire.ICMPV6, message)


def time_pieces():
    probe, key = Probe(1, Method.UDP, TARGET, 1, 5, 0.0, 1.0), b"four"
    packet = build(SOURCE, key, probe, 7)
    reply = time_exceeded(packet)
    with socket.socket(type=socket.SOCK_DGRAM) as sock, closing(Fence(sock)) as fence:
        sock.bind(("127.0.0.1", 0))
        to = sock.getsockname()
        for name, call in {
            "build": lambda: build(SOURCE, key, probe, 7),
            "parse": lambda: parse(reply, SOURCE, key),
            "plain send": lambda: sock.sendto(packet, to),
            "fenced send": lambda: fence.send(packet, to, clock() + 0.03),
        }.items():
            print(f"{name:12}{min(timeit.repeat(call, number=10_000)) * 100:5.1f} us")


class Gateway(asyncio.DatagramProtocol):
    def connection_made(self, transport):
        self.transport = transport

    def datagram_received(self, packet, agent):
        asyncio.get_running_loop().call_later(
            0.05, self.transport.sendto, time_exceeded(packet), agent
        )


async def serve_shard(network, job, rate, outcomes, tasks):
    desk = desks.Desk(job, 1, 1, monotonic())

    def receive(ask, _, send):
        outcomes.update(result.outcome.name for result in desk.receive(ask, send, monotonic())[1])

    async def lease():
        ids, slot = itertools.count(), monotonic() + random.random() / rate
        while True:
            now = monotonic()
            outcomes["expired"] += len(desk.expire(now))
            while slot < now + desk.lead_s + 2 * TICK_S:
                if slot >= now + desk.lead_s:
                    desk.lease(0, Probe(next(ids), Method.UDP, TARGET, 0, 5, slot, 1.0))
                slot += 1 / rate
            desk.dispatch(monotonic())
            desk.cut()
            desk.mark_saved()
            await asyncio.sleep(TICK_S)

    tasks.append(asyncio.create_task(lease()))
    server = Server(network)
    server.handle_stream(EXCHANGE, receive)
    return await server.listen()


def cpu_s(pid):
    return int(Path(f"/proc/{pid}/schedstat").read_text().split()[0]) / 1e9


async def measure_process(options, directory):
    make_credentials(directory, ["v0"])
    network, outcomes, tasks = TlsNetwork(coordinator_file(directory)), Counter(), []
    vantages = tuple(Vantage(f"v{n}", SOURCE) for n in range(options.fleet))
    job = Job(None, vantages, settings=Settings(shards=options.shards))
    rate = options.rate / options.shards
    shards = [await serve_shard(network, job, rate, outcomes, tasks) for _ in range(options.shards)]
    server = Server(network)
    server.handle(LOOK_UP, lambda *_: Directory(1, tuple(shards)))
    loop = asyncio.get_running_loop()
    gateway, _ = await loop.create_datagram_endpoint(Gateway, ("127.0.0.1", 0))
    agent = await asyncio.create_subprocess_exec(
        *(sys.executable, "-m", "hopfleet", "agent", "--name=v0"),
        f"--address={addresses.text(SOURCE)}",
        f"--gateway=127.0.0.1:{gateway.get_extra_info('sockname')[1]}",
        f"--coordinator={await server.listen()}",
        f"--credentials={directory}",
        f"--receipts={directory / 'receipts'}",
    )
    try:
        await asyncio.sleep(WARM_UP_S)
        outcomes.clear()
        before = cpu_s(agent.pid)
        await asyncio.sleep(MEASURE_S)
        share = (cpu_s(agent.pid) - before) / MEASURE_S
        pages = int(Path(f"/proc/{agent.pid}/statm").read_text().split()[1])
        print(f"{share:.1%} of a core, {pages * os.sysconf('SC_PAGESIZE') / 1e6:.0f} MB resident")
        print(f"in {MEASURE_S:.0f} s: {dict(outcomes)}")
    finally:
        agent.send_signal(signal.SIGTERM)
        await agent.wait()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--shards", type=int, default=8)
    parser.add_argument("--rate", type=float, default=100, help="the agent's probes a second")
    parser.add_argument("--fleet", type=int, default=600, help="agents like it")
    options = parser.parse_args()
    desks.SHARD_GRANTS_PER_S /= options.fleet  # this agent's part of them
    desks.FLEET_GRANTS_PER_S /= options.fleet
    time_pieces()
    with tempfile.TemporaryDirectory() as directory:
        asyncio.run(measure_process(options, Path(directory)))


if __name__ == "__main__":
    main()
