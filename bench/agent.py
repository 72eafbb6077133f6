"""What agents, relays and lessors cost, and how long a lease takes to come back as a result.

python -m bench.agent [--agents 600] [--shards 14] [--rate 80] [--part-of N] [--receipts]
    [--behind]

Every process is real, but shards only lease at random, and gateways answer most probes after a
random round trip. With `--part-of 600`, a few agents are held and beat as if they were 600.
"""

import argparse
import asyncio
import gc
import heapq
import itertools
import json
import os
import random
import socket
import statistics
import sys
import tempfile
import time
import timeit
from collections import Counter
from contextlib import suppress
from functools import partial
from pathlib import Path
from time import monotonic

import psutil

from hopfleet.agent.process import run_agent
from hopfleet.coordinator.processes import fork, kill
from hopfleet.core import addresses
from hopfleet.core.directory import Directory
from hopfleet.core.job import Job, Settings, Vantage
from hopfleet.core.probes import Method, Outcome, Probe
from hopfleet.net import Server, TlsNetwork, agent_file, coordinator_file, free_addresses
from hopfleet.net.authority import make_credentials
from hopfleet.packets import wire
from hopfleet.packets.probes import build
from hopfleet.packets.replies import parse
from hopfleet.relay.relay import Relay
from hopfleet.relay.trunks import Trunks
from hopfleet.shard import lease_issuer as issuing
from hopfleet.shard.lease_issuer import LeaseIssuer

SOURCE, TARGET, ROUTER = (addresses.parse(f"2001:db8:{n}::1") for n in "af1")
WARM_UP_S, MEASURE_S, TICK_S, SAVE_S = 15.0, 10.0, 0.02, 0.6
RELAYS, GATEWAYS = 3, 4
ROUND_TRIP_S, SILENT = (0.01, 0.14), 0.1
LEAST_ANSWERED = 0.8  # of the probes asked for, or the cost of one means nothing
NAMES = {-1: "expired"} | {outcome: outcome.name for outcome in Outcome}


def time_exceeded(packet):
    message = wire.icmpv6(ROUTER, SOURCE, wire.TIME_EXCEEDED, 0, bytes(4) + packet)
    return wire.ipv6(ROUTER, SOURCE, wire.ICMPV6, message)


def time_pieces():
    probe, key = Probe(1, Method.UDP, TARGET, 1, 5, 0.0, 1.0), b"four"
    packet = build(SOURCE, key, probe, 7)
    reply = time_exceeded(packet)
    for name, call in {
        "build": lambda: build(SOURCE, key, probe, 7),
        "parse": lambda: parse(reply, SOURCE, key),
    }.items():
        print(f"{name}: {min(timeit.repeat(call, number=10_000)) * 100:.1f} us")


def answer(gateway):
    replies = []
    while True:
        gateway.settimeout(max(replies[0][0] - monotonic(), 1e-3) if replies else None)
        with suppress(TimeoutError):
            packet, agent = gateway.recvfrom(2_000)
            if random.random() >= SILENT:
                at = monotonic() + random.uniform(*ROUND_TRIP_S)
                heapq.heappush(replies, (at, time_exceeded(packet), agent))
        while replies and replies[0][0] <= monotonic():
            gateway.sendto(*heapq.heappop(replies)[1:])


async def serve_shard(home, address, job, rate, begin, is_behind):
    """Lease as a calendar would: within the tick that follows an agent's notice."""
    lease_issuer, server = (
        LeaseIssuer(job, 1, 1, monotonic()),
        Server(TlsNetwork(coordinator_file(home))),
    )
    leased_at, waits, outcomes, ids = {}, [], Counter(), itertools.count()

    def receive(ask, send):
        for result in lease_issuer.receive(ask, send, now := monotonic())[1]:
            if (at := leased_at.pop(result.id, 0)) > begin:
                waits.extend([now - at] * (result.outcome is Outcome.TIME_EXCEEDED))
                outcomes[result.outcome] += 1

    trunks = Trunks(server, receive, lambda: True)
    await server.listen(address)
    saved_at = ticked_at = monotonic()
    gathered_at = None
    while (now := monotonic()) < begin + MEASURE_S + 1:
        outcomes[-1] += len(lease_issuer.expire(now)) * (now > begin)
        lease_issuer.note_pace(2 * (now - ticked_at), is_behind)  # settles in the warm-up
        if len(lease_issuer.alive) == len(job.vantages):
            gathered_at = gathered_at or now
            count = int(rate * min(now - ticked_at, 2 * TICK_S) + random.random())
            for vantage in random.choices(lease_issuer.alive, k=count):
                slot = now + lease_issuer.notice_s(vantage) + random.random() * TICK_S
                target = TARGET[:12] + (id := next(ids)).to_bytes(4)
                lease_issuer.lease(vantage, Probe(id, Method.UDP, target, 0, 5, slot, 1.0))
                leased_at[id] = now
        lease_issuer.dispatch(monotonic())
        trunks.flush()
        if now > saved_at + SAVE_S:
            lease_issuer.cut()
            lease_issuer.mark_saved()
            saved_at = now
        await asyncio.sleep((ticked_at := now) + TICK_S - monotonic())
    (home / f"{os.getpid()}.json").write_text(json.dumps([waits, outcomes, gathered_at]))


async def serve_relay(home, address, shards):
    network = TlsNetwork(coordinator_file(home))
    server, relay = Server(network), Relay(address, network, lambda: Directory(1, shards))
    relay.mount(server)
    await server.listen(address)
    await relay.run()


def serve_agent(home, vantage, relays, receipts):
    network = TlsNetwork(agent_file(home, vantage.name))
    return run_agent(vantage, relays, network, home / "receipts" if receipts else None)


def cpu_s(pids):
    threads = (each for pid in pids for each in Path(f"/proc/{pid}/task").glob("*/schedstat"))
    return sum(int(thread.read_text().split()[0]) for thread in threads) / 1e9


def wakes(pids):
    """Of main threads."""
    return sum(psutil.Process(pid).num_ctx_switches().voluntary for pid in pids)


def start(options, home):
    share = options.agents / (options.part_of or options.agents)
    for name in "FLEET_MESSAGES_PER_S", "FEW_MESSAGES_PER_S", "SHARD_BEATS_PER_S":
        setattr(issuing, name, getattr(issuing, name) * share)
    gateways = [socket.socket(type=socket.SOCK_DGRAM) for _ in range(GATEWAYS)]
    for gateway in gateways:
        gateway.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
        gateway.bind(("127.0.0.1", 0))
    ports = itertools.cycle(gateway.getsockname()[1] for gateway in gateways)
    vantages = [Vantage(f"v{n}", SOURCE, f"127.0.0.1:{next(ports)}") for n in range(options.agents)]
    make_credentials(home, [vantage.name for vantage in vantages])
    job = Job(None, tuple(vantages), settings=Settings(shards=options.shards))
    places = free_addresses(RELAYS + options.shards)
    relays, shards = places[:RELAYS], tuple(places[RELAYS:])
    rate, begin = options.rate * options.agents / options.shards, monotonic() + WARM_UP_S
    work = {
        "shards": [
            partial(serve_shard, home, at, job, rate, begin, options.behind) for at in shards
        ],
        "relays": [partial(serve_relay, home, each, shards) for each in relays],
        "agents": [partial(serve_agent, home, each, relays, options.receipts) for each in vantages],
    }
    gc.freeze()
    for gateway in gateways:  # they die with this process
        fork("gateway", partial(answer, gateway), keep=(gateway.fileno(),))
    return begin, {kind: [fork(kind, each) for each in work[kind]] for kind in work}


def measure(options, home):
    begin, pids = start(options, home)
    time.sleep(begin - monotonic())
    before = {kind: cpu_s(pids[kind]) for kind in pids}
    woken = wakes(pids["agents"])
    time.sleep(MEASURE_S)
    woken = (wakes(pids["agents"]) - woken) / MEASURE_S / options.agents
    cores = {kind: (cpu_s(pids[kind]) - before[kind]) / MEASURE_S for kind in pids}
    memory = psutil.Process(pids["agents"][0]).memory_full_info()
    waits, outcomes, gathered_at = [], Counter(), 0.0
    for pid in pids["shards"]:
        os.waitpid(pid, 0)
        report = json.loads((home / f"{pid}.json").read_text())
        waits += report[0]
        outcomes += report[1]
        gathered_at = max(gathered_at, report[2])
    for pid in pids["agents"]:
        kill(pid)
    print("outcomes:", {NAMES[int(outcome)]: count for outcome, count in outcomes.items()})
    asked = options.agents * options.rate * MEASURE_S
    if (answered := outcomes[str(Outcome.TIME_EXCEEDED.value)]) < LEAST_ANSWERED * asked:
        sys.exit(f"only {answered:,} of {asked:,.0f} probes were sent and answered: lower --rate")
    rate = len(waits) / (1 - SILENT) / (MEASURE_S + 1 - statistics.fmean(waits))
    print(f"all agents were alive at every shard after {gathered_at - begin + WARM_UP_S:.1f} s")
    print(f"{rate:,.0f} probes a second; load {os.getloadavg()[0]:.0f}")
    for kind, used in cores.items():
        print(f"{kind}: {used:.2f} cores, {1e6 * used / rate:.0f} us a probe")
    print(f"an agent wakes {woken:.1f} times a second")
    cuts = statistics.quantiles(waits, n=100)
    print(f"lease to result: median {1e3 * cuts[49]:.0f} ms, 99% within {1e3 * cuts[98]:.0f} ms")
    print(f"an agent: {memory.rss / 1e6:.0f} MB resident, {memory.uss / 1e6:.0f} MB its own")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--agents", type=int, default=600)
    parser.add_argument("--shards", type=int, default=14)
    parser.add_argument("--rate", type=float, default=80, help="each agent's probes a second")
    parser.add_argument("--part-of", type=int, help="the fleet whose message rates apply")
    parser.add_argument("--receipts", action="store_true")
    parser.add_argument("--behind", action="store_true", help="shards say that they lack CPU")
    time_pieces()
    with tempfile.TemporaryDirectory() as home:
        measure(parser.parse_args(), Path(home))


if __name__ == "__main__":
    main()
