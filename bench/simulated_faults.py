"""Seeded rounds on tiny networks in virtual time, with an incident every few seconds.

Prints each seed that breaks a promise. To replay one: --first SEED --seeds 1 --keep DIR.
"""

import argparse
import gc
import multiprocessing
import os
import sys
import tempfile
import warnings
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import pyarrow.parquet as pq

from hopfleet.core.job import Settings
from hopfleet.lab.audit import audit
from hopfleet.lab.emulator import SIZES, generate
from hopfleet.lab.faults.excuses import Excuses
from hopfleet.lab.simulator import random_conditions, simulate

warnings.filterwarnings("ignore", "coroutine .* was never awaited")  # as a crashed shard's are

TINY = SIZES["small"].changed(
    ["agents=4", "prefixes=100", "routers=100", "core_routers=9", "transits=4", "origins=10"]
)


def job_of(network, seed):
    return network.job(inventory=seed % 2 == 0, settings=Settings(shards=1 + seed % 3, seed=seed))


def stormy_round(seed, out_dir):
    job = job_of(network := generate(TINY, seed), seed)
    conditions = random_conditions(
        seed, TINY.agents, job.settings.shards, during_s=40, mean_gap_s=3
    )
    return simulate(network, job, out_dir, seed=seed, conditions=conditions, limit_s=1800)


def ambiguous(run):
    """The targets that are called so, and whose packets truly fit two last hops."""
    rows = pq.read_table(run.map_dir / "destinations.parquet").to_pylist()
    return {
        row["prefix"]
        for row in rows
        if row["reason"] == "ambiguous"
        and Excuses(run.network, run.counters).holds(row["prefix"], "ambiguous", row["candidates"])
    }


def ambiguous_without_faults(run):
    """A fault is no excuse: it may cost only time."""
    seed = run.network.seed
    with tempfile.TemporaryDirectory() as scratch:
        job = job_of(run.network, seed)
        return ambiguous(simulate(run.network, job, Path(scratch) / "map", seed=seed))


def broken_promises(run):
    score = audit(run.network, run.map_dir, run.counters, pairs=2000)
    rows = pq.read_table(run.map_dir / "destinations.parquet").to_pylist()
    given_up = [(row["prefix"], row["reason"]) for row in rows if row["reason"]]
    if undecided := ambiguous(run):
        undecided &= ambiguous_without_faults(run)
        given_up = [each for each in given_up if each[0] not in undecided]

    def shown(word):
        return [cases[0] for kind, cases in score.examples.items() if word in kind]

    kept = {
        "the round did not end": run.finished,
        "saved results were lost": run.lost_results == 0,
        f"overruns {shown('overrun')}": score.load.overruns == 0,
        "too many Echo Requests": score.load.echo_overruns == 0,
        "targets are missing": score.targets.accounted.share == 1,
        f"targets were given up {given_up[:3]}": not given_up,
        f"false last hops {shown('last hops')}": score.targets.false_last_hops == 0,
        f"wrong hops or endings {shown('endings')}": score.targets.wrong_ends == 0,
        f"false links {shown('false')}": score.links.false == 0,
        f"unseen links {shown('unseen')}": score.links.unseen == 0,
        f"false measured hops {shown('measured')}": score.paths.false_measured == 0,
        f"false placed silences {shown('placed')}": score.paths.false_placed == 0,
        f"false silent hops {shown('false')}": score.false_silent_hops == 0,
        f"false aliases {shown('aliases')}": score.aliases.precision.share == 1,
    }
    return [promise for promise, held in kept.items() if not held]


def check(seed, maps):
    gc.collect()  # the last round's planners
    with tempfile.TemporaryDirectory() as scratch:
        try:
            run = stormy_round(seed, (maps or Path(scratch)) / str(seed))
        except Exception as error:
            error.add_note(f"with seed {seed}")
            raise
        return seed, broken_promises(run), run.failovers, run.round_s


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first", type=int, default=0)
    parser.add_argument("--seeds", type=int, default=200)
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--keep", type=Path, metavar="DIR", help="for the maps")
    options = parser.parse_args()
    # The order of a set of addresses is part of a run, so the workers' hashes are seeded too.
    os.environ.update(PYTHONHASHSEED="0", OPENBLAS_NUM_THREADS="1")
    seeds = range(options.first, options.first + options.seeds)
    failed = failovers = longest_s = 0
    one = partial(check, maps=options.keep)
    with ProcessPoolExecutor(options.jobs, multiprocessing.get_context("spawn")) as pool:
        for seed, broken, count, round_s in pool.map(one, seeds):
            failovers, longest_s = failovers + count, max(longest_s, round_s)
            if broken:
                failed += 1
                print(f"seed {seed}: {'; '.join(broken)}", flush=True)
    print(f"{failed} of {options.seeds} failed; {failovers} failovers; longest {longest_s:.0f} s")
    sys.exit(bool(failed))


if __name__ == "__main__":
    main()
