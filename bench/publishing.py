"""From a sealed round to its published map, on three real replicas with synthetic findings.

python -m bench.publishing [--prefixes 2000000] [--vantages 600] [--keep DIR]
"""

import argparse
import asyncio
import os
import resource
import shutil
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import numpy as np
import pyarrow as pa

from bench.store import client, replica, spawn, timed
from bench.synthetic import Synthetic
from hopfleet.builder.build import build
from hopfleet.coordinator.rounds.chores import build_and_copy
from hopfleet.net import free_addresses
from hopfleet.net.authority import make_credentials

SHARDS = 8
RESULTS_PER_BATCH = 700  # as in a `meridian` round


@contextmanager
def replicas(root: Path) -> Iterator[list[str]]:
    addresses = free_addresses(3)
    processes = [spawn.Process(target=replica, args=(root, addresses, n)) for n in range(3)]
    for process in processes:
        process.start()
    try:
        yield addresses
    finally:
        for process in processes:
            process.kill()
            process.join()


async def save_round(root: Path, addresses: list[str], synthetic: Synthetic) -> None:
    """Every batch holds some rows of every table, as a busy shard's do."""
    store, found = client(root, addresses, "0"), defaultdict(list)
    for batch in synthetic.batches():
        for name, table in batch.items():
            found[name].append(table)
    tables = {name: pa.concat_tables(parts).combine_chunks() for name, parts in found.items()}
    count = max(len(tables["hops"]) // RESULTS_PER_BATCH, SHARDS)
    await store.save_job(1, synthetic.job(), 1)

    async def save(shard: int, numbers: list[int]) -> None:
        log = await store.take_over(1, shard, 1)
        for n in numbers:
            await log.save(
                {k: t[len(t) * n // count : len(t) * (n + 1) // count] for k, t in tables.items()}
            )

    await asyncio.gather(*map(save, range(SHARDS), np.array_split(range(count), SHARDS)))
    print(f"saved {len(tables['hops']):,} results in {count:,} batches")


def publish(root: Path, addresses: list[str]) -> None:
    async def run() -> None:
        store = client(root, addresses, "0")
        version = (await store.highest()).version + 1
        with timed("all"):
            with timed("seal"):
                batches, job = await store.seal(1), await store.load_job(1)

            def make(directory: Path, drafted: Callable[[], None]) -> None:
                with timed("build"):
                    build(job, batches, directory, version, 0.0, 0.0, drafted=drafted)
                size = sum(path.stat().st_size for path in directory.rglob("*"))
                print(f"the map has {size / 1e6:,.0f} MB")

            await build_and_copy(store, version, version, root / "building", make)

    asyncio.run(run())
    peak_gb = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 1e6
    print(f"the builder took {time.process_time():.1f} CPU seconds and {peak_gb:.2f} GB")


def save(root: Path, addresses: list[str], options: argparse.Namespace) -> None:
    interfaces = max(options.prefixes // 5, 1_000)
    asyncio.run(
        save_round(root, addresses, Synthetic(options.vantages, options.prefixes, interfaces))
    )


def run(saved: Path, root: Path, options: argparse.Namespace) -> None:
    if not saved.exists():
        make_credentials(saved)
        with replicas(saved) as addresses, ProcessPoolExecutor(1, spawn) as pool:
            pool.submit(save, saved, addresses, options).result()
    shutil.copytree(saved, root)
    os.sync()
    with replicas(root) as addresses, ProcessPoolExecutor(1, spawn) as pool:
        pool.submit(publish, root, addresses).result()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--prefixes", type=int, default=2_000_000)
    parser.add_argument("--vantages", type=int, default=600)
    parser.add_argument("--keep", type=Path, help="holds the saved round, for later runs")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        run(options.keep or Path(scratch, "saved"), Path(scratch, "copy"), options)
