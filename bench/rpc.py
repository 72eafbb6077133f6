"""The cost of calls over TLS on loopback, with one connection for each of 600 agents.

python bench/rpc.py
"""

import asyncio
import multiprocessing
import resource
import tempfile
import time
from pathlib import Path

from hopfleet.core import probes
from hopfleet.net import (
    Client,
    Method,
    Role,
    Server,
    TlsNetwork,
    agent_file,
    coordinator_file,
    free_addresses,
)
from hopfleet.net.authority import make_credentials

AGENTS = [f"agent-{number}" for number in range(600)]
CALLS, CHUNKS, CHUNK_BYTES = 50, 30, 8 << 20

RESULTS = [probes.Result(1, probes.Method.UDP, bytes(16), 1, 9, probes.Outcome.REACHED)] * 10
PROBES = [probes.Probe(1, probes.Method.UDP, bytes(16), 1, 9, 1.0, 1.0)] * 10
TRADE = Method("trade", list[probes.Result], list[probes.Probe], callers={Role.AGENT})
UPLOAD = Method("upload", memoryview, int, callers={Role.AGENT}, max_bytes=2 * CHUNK_BYTES)
USAGE = Method("usage", type(None), tuple[float, int], callers={Role.AGENT})


def usage():
    return time.process_time(), resource.getrusage(resource.RUSAGE_SELF).ru_maxrss


async def serve(directory, address, ready):
    server = Server(TlsNetwork(coordinator_file(directory)))
    server.handle(TRADE, lambda results, _: PROBES)
    server.handle(UPLOAD, lambda data, _: len(data))
    server.handle(USAGE, lambda *_: usage())
    await server.listen(address)
    ready.set()
    await asyncio.Event().wait()


async def measure(directory, address):
    clients = [Client(TlsNetwork(agent_file(directory, name)), address) for name in AGENTS]

    async def cost(calls):
        """The server's CPU seconds and KiB for each client."""

        async def trade(client):
            for _ in range(calls):
                await client.call(TRADE, RESULTS, timeout_s=60)

        before = await clients[0].call(USAGE, None)
        await asyncio.gather(*map(trade, clients))
        after = await clients[0].call(USAGE, None)
        return [(new - old) / len(clients) for old, new in zip(before, after, strict=True)]

    cpu_s, kib = await cost(1)
    print(f"a connection costs the server {cpu_s * 1e3:.1f} ms of CPU and {kib:.0f} KiB")
    cpu_s, _ = await cost(CALLS)
    print(f"a call of 10 results for 10 probes costs it {cpu_s / CALLS * 1e6:.0f} us")
    began = time.monotonic()
    for _ in range(CHUNKS):
        await clients[0].call(UPLOAD, bytes(CHUNK_BYTES), timeout_s=60)
    print(f"8 MiB calls carry {CHUNKS * CHUNK_BYTES / (time.monotonic() - began) / 1e6:.0f} MB/s")


def main():
    with tempfile.TemporaryDirectory() as scratch:
        directory, [address], began = Path(scratch), free_addresses(1), time.monotonic()
        make_credentials(directory, AGENTS)
        print(f"credentials for {len(AGENTS)} agents take {time.monotonic() - began:.2f} s")
        forks = multiprocessing.get_context("fork")
        ready = forks.Event()
        forks.Process(
            target=lambda: asyncio.run(serve(directory, address, ready)), daemon=True
        ).start()
        ready.wait()
        asyncio.run(measure(directory, address))


if __name__ == "__main__":
    main()
