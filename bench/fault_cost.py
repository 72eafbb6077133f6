"""What crashes add to a round's time and probes, in virtual time.

    python -m bench.fault_cost [--size medium] [--seeds 2 3] [--at 120]

Each seed is run without faults, with one of four shards crashing, and with the most that one of
three coordinators takes along: two shards and the keeper. Crashes come every 30 s, or `--at` the
given seconds. Even seeds have an inventory.
"""

import argparse
import multiprocessing
import os
import tempfile
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import product
from pathlib import Path

from hopfleet.core.job import Settings
from hopfleet.lab.emulator import SIZES, generate
from hopfleet.lab.simulator import Conditions, Incident, Mishap, simulate

SHARDS = 4
VICTIMS = {"nobody": (), "a shard": ("shard",), "a coordinator": ("shard", "shard", "keeper")}


def one_round(shape, times, case):
    seed, victim = case
    network, roles = generate(shape, seed), VICTIMS[victim]
    job = network.job(inventory=seed % 2 == 0, settings=Settings(shards=SHARDS, seed=seed))
    crashes = tuple(
        Incident(at_s, Mishap.CRASH, role, (fault + place) % SHARDS)
        for fault, at_s in enumerate(times)
        for place, role in enumerate(roles)
    )
    with tempfile.TemporaryDirectory() as directory:
        conditions = Conditions(incidents=crashes)
        run = simulate(network, job, Path(directory, "map"), seed=seed, conditions=conditions)
        quality = f"links {run.score.links.recall}, paths {run.score.paths.accuracy}"
        return run.round_s, run.counters.probes, f"{quality}; missed {run.failures()}"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--size", choices=SIZES, default="medium")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    parser.add_argument("--seeds", type=int, nargs="+", default=[2, 3])
    parser.add_argument("--at", type=float, nargs="+", default=range(30, 6_001, 30))
    parser.add_argument("--jobs", type=int, default=6)
    options = parser.parse_args()
    os.environ.update(PYTHONHASHSEED="0", OPENBLAS_NUM_THREADS="1")
    shape, cases = SIZES[options.size].changed(options.set), list(product(options.seeds, VICTIMS))
    with ProcessPoolExecutor(options.jobs, multiprocessing.get_context("spawn")) as pool:
        rounds = pool.map(partial(one_round, shape, options.at), cases)
        for (seed, victim), (round_s, probes, quality) in zip(cases, rounds, strict=True):
            if not VICTIMS[victim]:
                calm_s, calm_probes = round_s, probes
            print(
                f"seed {seed}, {victim}: {round_s:.0f} s ({round_s / calm_s:.2f} times), "
                f"{probes:,} probes ({probes / calm_probes - 1:+.1%}), {quality}",
                flush=True,
            )


if __name__ == "__main__":
    main()
