"""Whether a change leaves simulated rounds as they are, and what they cost. Run it on both commits.

    python -m bench.replaying [--seeds 1 2] [--size medium] [--profile plain] [--set NAME=VALUE]

The rounds run side by side. Each gives a digest of all findings that it saved, in their order, from
which the map is built. Set PYTHONHASHSEED.
"""

import argparse
import hashlib
import tempfile
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import pyarrow as pa

from hopfleet.budget.keeper.keeper import Keeper
from hopfleet.cli.scenario import profile_of
from hopfleet.core.job import Budget, Settings
from hopfleet.lab import simulator
from hopfleet.shard.shard import Shard

TIMED = {
    "shards": (Shard, "tick", "booking", "lease", "receive", "follow", "take_findings"),
    "keeper": (Keeper, "book", "exchange"),
    "helper": (Keeper, "tick"),
}


def timed(method, part: str, spent: Counter):
    def call(*arguments):
        began = time.thread_time()
        result = method(*arguments)
        spent[part] += time.thread_time() - began
        return result

    return call


def replay(options: argparse.Namespace, seed: int) -> tuple[str, int, Counter]:
    spent = Counter()
    for part, (kind, *names) in TIMED.items():
        for name in names:
            setattr(kind, name, timed(getattr(kind, name), part, spent))
    network = profile_of(options.size, options.profile, options.set).network(seed)
    budget = Budget(network.shape.rate, network.shape.burst)
    job = network.job(settings=Settings(budget=budget, shards=options.shards, seed=seed))
    with tempfile.TemporaryDirectory() as scratch:
        run = simulator.simulate(network, job, Path(scratch), seed=seed, limit_s=options.limit)
    digest = hashlib.md5()
    for name, table in (each for batch in run.batches for each in sorted(batch.items())):
        with pa.ipc.new_stream(sink := pa.BufferOutputStream(), table.schema) as writer:
            writer.write_table(table)
        digest.update(name.encode() + sink.getvalue().to_pybytes())
    return digest.hexdigest()[:6], run.manifest.probes, spent + Counter(all=run.cpu_s)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, nargs="+", default=[1])
    parser.add_argument("--size", default="small")
    parser.add_argument("--profile", default="plain")
    parser.add_argument("--set", action="append")
    parser.add_argument("--shards", type=int, default=2)
    parser.add_argument("--limit", type=float, default=3600, help="virtual seconds")
    options = parser.parse_args()
    with ProcessPoolExecutor(len(options.seeds), max_tasks_per_child=1) as pool:
        rounds = pool.map(partial(replay, options), options.seeds)
    digests, probes, spent = zip(*rounds, strict=True)
    print(*digests, f"{sum(probes):,} probes")
    costs = (f"{part} {1e6 * s / sum(probes):.1f}" for part, s in sum(spent, Counter()).items())
    print("µs a probe:", ", ".join(costs))
