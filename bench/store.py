"""Time the result store on real replica processes, with TLS and fsync.

python bench/store.py [--shards 16] [--seconds 20] [--rows 4000] [--every 0.25]
"""

import argparse
import asyncio
import multiprocessing
import os
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import numpy as np
import pyarrow as pa

from hopfleet.core.findings import ADDRESS, SCHEMAS, Findings
from hopfleet.core.job import Job, Targets
from hopfleet.net import Server, TlsNetwork, coordinator_file, free_addresses
from hopfleet.net.authority import make_credentials
from hopfleet.store import Store, StoreServer

TARGETS = 2_000_000
MAP_BYTES = 500 << 20

spawn = multiprocessing.get_context("spawn")


def random_addresses(rng: np.random.Generator, count: int) -> np.ndarray:
    addresses = np.zeros((count, 16), np.uint8)
    addresses[:, :6] = rng.integers(256, size=(count, 6))
    return addresses


def hops(rows: int) -> Findings:
    rng = np.random.default_rng(0)
    columns = {}
    for field in SCHEMAS["hops"]:
        if field.type == ADDRESS:
            columns[field.name] = [bytes(row) for row in random_addresses(rng, rows)]
        elif field.type == pa.string():
            columns[field.name] = ["census"] * rows
        elif pa.types.is_list(field.type):
            columns[field.name] = [[]] * rows
        else:
            columns[field.name] = rng.integers(2 ** (field.type.bit_width // 2), size=rows)
    return {"hops": pa.table(columns, SCHEMAS["hops"])}


def replica(root: Path, addresses: list[str], index: int) -> None:
    async def serve() -> None:
        network = TlsNetwork(coordinator_file(root))
        store, server = StoreServer(network, addresses, index, root / str(index)), Server(network)
        store.mount(server)
        await server.listen(addresses[index])
        await store.run()

    asyncio.run(serve())


def client(root: Path, addresses: list[str], directory: str) -> Store:
    return Store(TlsNetwork(coordinator_file(root)), addresses, root / directory)


def shard(root: Path, addresses: list[str], index: int, options: argparse.Namespace) -> list[float]:
    async def save() -> list[float]:
        log = await client(root, addresses, str(index % 3)).take_over(1, index, 1)
        findings, waits = hops(options.rows), []
        end = time.monotonic() + options.seconds
        while (began := time.monotonic()) < end:
            await log.save(findings)
            waits.append(time.monotonic() - began)
            await asyncio.sleep(options.every - waits[-1])
        return waits

    return asyncio.run(save())


@contextmanager
def timed(what: str) -> Iterator[None]:
    began = time.monotonic()
    yield
    print(f"{what}: {time.monotonic() - began:.2f} s")


async def measure(root: Path, options: argparse.Namespace) -> None:
    addresses = free_addresses(3)

    def start(index: int) -> multiprocessing.process.BaseProcess:
        process = spawn.Process(target=replica, args=(root, addresses, index), daemon=True)
        process.start()
        return process

    replicas = [start(index) for index in range(3)]
    store = client(root, addresses, "0")
    await store.highest()
    network = random_addresses(np.random.default_rng(0), TARGETS)
    small = np.full(TARGETS, 48, np.uint8)
    job = Job(Targets(network, small, network, small, np.zeros(TARGETS, np.uint32)), ())
    with timed(f"save a job of {TARGETS:,} targets"):
        await store.save_job(1, job, 1)
    with timed("load it"):
        await store.load_job(1)

    with ProcessPoolExecutor(options.shards, spawn) as pool:
        runs = [pool.submit(shard, root, addresses, n, options) for n in range(options.shards)]
        waits = np.concatenate([run.result() for run in runs]) * 1000
    rows = len(waits) * options.rows
    stored = sum(path.stat().st_size for path in (root / "0" / "segments").iterdir())
    print(f"{len(waits):,} batches, {rows / options.seconds:,.0f} results/s, {stored >> 20} MiB")
    print(
        "save, ms: median {:.1f}, p99 {:.1f}, worst {:.1f}".format(
            *np.percentile(waits, [50, 99, 100])
        )
    )
    with timed("take one shard over"):
        await store.take_over(1, 0, 2)
    with timed("seal"):
        batches = await store.seal(1)
    with timed(f"decode {rows:,} results"):
        assert sum(len(findings["hops"]) for findings in batches) == rows

    (root / "map").mkdir()
    (root / "map" / "hops").write_bytes(os.urandom(MAP_BYTES))
    with timed(f"publish a map of {MAP_BYTES >> 20} MiB"):
        await store.publish(1, 1, root / "map", 1)
    replicas[2].kill()
    replicas[2].join()
    (root / "2").rename(root / "lost")
    with timed("start on an empty disk and catch up"):
        replicas[2] = start(2)
        while not list((root / "2" / "bundles").glob("map.*")):
            await asyncio.sleep(0.02)
        replicas[1].kill()
        await store.highest()
    for process in replicas:
        process.kill()
        process.join()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--shards", type=int, default=16)
    parser.add_argument("--seconds", type=float, default=20)
    parser.add_argument("--rows", type=int, default=4000, help="in a batch")
    parser.add_argument("--every", type=float, default=0.25, help="seconds between batches")
    with tempfile.TemporaryDirectory() as directory:
        make_credentials(Path(directory))
        asyncio.run(measure(Path(directory), parser.parse_args()))
