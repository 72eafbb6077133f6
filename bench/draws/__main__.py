"""Simulate rounds, and count how often a bucket of 10 was drawn down by over 3, 4 and so on.

Overruns are too rare to tune on. Counts that fall tenfold from each depth to the next are chance.
Any that stand out have a cause, which the deepest draws show. `!` marks refusals.

    PYTHONHASHSEED=0 python -m bench.draws shapes --rounds 2
    PYTHONHASHSEED=0 python -m bench.draws small --profile narrow --seeds 20 --faults --shards 2
    PYTHONHASHSEED=0 python -m bench.draws meridian --origins 60 --show 10

It exits 1 if a router is overrun.
"""

import argparse
import dataclasses
import sys
import tempfile
from pathlib import Path

import numpy as np

from bench.draws.recorder import Recorder
from bench.draws.shapes import SHAPES
from hopfleet.core.job import Settings, Targets
from hopfleet.lab.emulator import SIZES, evolve
from hopfleet.lab.emulator.profiles import Profile
from hopfleet.lab.simulator import Conditions, random_conditions, simulate

LARGEST_ORIGIN = 3000  # prefixes, with --origins


def arguments():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("cases", nargs="+", choices=[*SIZES, "shapes", *SHAPES], metavar="CASE")
    for name in "seed", "seeds", "rounds", "shards":
        add(f"--{name}", type=int, default=1)
    add("--profile", default="plain")
    add("--set", action="append", default=[], help="as for `hopfleet simulate`")
    add("--origins", type=int, help="trace only so many; there is then no audit")
    add("--limit", type=float, default=4000, help="virtual seconds of a round")
    add("--wan", action="store_true", help="delay between processes, and jitter")
    add("--faults", action="store_true")
    add("--show", type=int, default=0, help="so many of the deepest draws, and any over 6")
    add("--in-full", type=int, default=0, help="and of so many, each request")
    return parser.parse_args()


def draw(case, seed, options):
    jitter = {"jitter_s": 0.03} if options.wan else {}
    if case in SHAPES:
        return SHAPES[case](seed=seed, **jitter).network()
    changes = [*options.set, *(f"{name}={value}" for name, value in jitter.items())]
    return Profile.named(options.profile, SIZES[case], changes).network(seed)


def job_for(network, seed, options):
    settings = Settings(seed=seed, shards=options.shards)
    job = network.job(asn=options.profile != "crowded", settings=settings)
    if not options.origins:
        return job
    asns, sizes = np.unique(job.targets.asn, return_counts=True)
    chosen = np.random.default_rng(seed).permutation(asns[sizes <= LARGEST_ORIGIN])
    own = np.isin(job.targets.asn, chosen[: options.origins])
    columns = (getattr(job.targets, field.name)[own] for field in dataclasses.fields(Targets))
    return dataclasses.replace(job, targets=Targets(*columns))


def rounds(case, seed, options, recorder, scratch):
    network, previous = draw(case, seed, options), None
    for n in range(1, options.rounds + 1):
        network = evolve(network) if previous and case in SIZES else network
        conditions = Conditions(delay_s=0.1, jitter_s=0.02) if options.wan else Conditions()
        if options.faults:
            conditions = random_conditions(seed + n, len(network.vantages), options.shards)
        recorder.begin(network)
        job, out = job_for(network, seed, options), scratch / str(n)
        run = simulate(
            network, job, out, previous, seed=seed, conditions=conditions, limit_s=options.limit
        )
        previous = run.map_dir
        yield n, run


def report(name, run, recorder, options, is_audited):
    draws, overruns = recorder.draws(), len(run.counters.overruns)
    counts = np.bincount([min(int(depth), 10) for depth, _ in draws])[3:].tolist()
    line = f"{name}: {run.round_s:.0f} s (95% by {recorder.bulk_s():.0f}), "
    line += f"{run.counters.probes:,} probes, draws {counts}"
    line += f", peak {run.counters.tallies['peak'].max()}"
    if is_audited:
        load, pacing = run.score.load, run.score.pacing
        overruns = load.overruns
        line += f", backlog {pacing.backlog_replies_per_s or 0:.0f}/s, {pacing.limits} limits"
        line += f", tight drops {load.tight_drops.share:.2%}" if load.tight_drops.whole else ""
        line += f", FAILED {run.failures()}" if run.failures() else ""
    print(line + f", {overruns} OVERRUN" * bool(overruns), f"({run.cpu_s:.0f} s of CPU)")
    for n, (depth, rows) in enumerate(draws[: max(options.show, 3)]):
        if n < options.show or depth > 6:
            print(recorder.describe(depth, rows, n < options.in_full))
    sys.stdout.flush()
    return overruns


def main():
    options, recorder, overruns = arguments(), Recorder(), 0
    for seed in range(options.seed, options.seed + options.seeds):
        for case in SHAPES if options.cases == ["shapes"] else options.cases:
            name = f"{case} {options.profile} {seed}" if case in SIZES else f"{case} {seed}"
            with tempfile.TemporaryDirectory() as scratch:
                for n, run in rounds(case, seed, options, recorder, Path(scratch)):
                    is_audited = case in SIZES and not options.origins
                    overruns += report(f"{name}, round {n}", run, recorder, options, is_audited)
    sys.exit(bool(overruns))


if __name__ == "__main__":
    main()
