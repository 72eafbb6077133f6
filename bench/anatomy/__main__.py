"""Simulate one round, and show where its probes and virtual seconds go.

    PYTHONHASHSEED=0 python -m bench.anatomy small --seed 2 --profile field --out run.json
    PYTHONHASHSEED=0 python -m bench.anatomy origin
    PYTHONHASHSEED=0 python -m bench.anatomy hubs
    python -m bench.anatomy small --keep cold && python -m bench.anatomy small --warm cold
    python -m bench.anatomy --show run.json

It exits 1 if a gate fails.
"""

import argparse
import dataclasses
import json
import sys
import tempfile
import time
from pathlib import Path
from typing import NamedTuple

import numpy as np

from bench.anatomy.recorder import Recorder, wrap
from bench.anatomy.report import show, summarise
from hopfleet.core.job import Budget, Settings, Targets
from hopfleet.lab.emulator import SIZES, evolve
from hopfleet.lab.emulator.profiles import Profile
from hopfleet.lab.simulator import run as simulator
from hopfleet.mapfile.manifest import read_manifest


class Case(NamedTuple):
    size: str
    settings: str = ""
    shards: int = 1
    largest: float = 0.0  # trace only this part of the largest origin; there is then no audit
    vantages: int | None = None
    origins: float = 0.0  # or only this share of the origins, without the few largest


CASES = {
    "small": Case("small"),
    # As at full size, hubs bind: many vantages and origins share few core routers.
    "hubs": Case(
        "medium",
        "prefixes=3000 routers=1100 agents=80 origins=260 transits=24 tier1s=2 core_routers=8 "
        "exchanges=2",
        2,
    ),
    "30k": Case("medium", "prefixes=30000 routers=2400 origins=330 transits=35 core_routers=30", 2),
    "medium": Case("medium", shards=4),
    "origin": Case("medium", "prefixes=24000 routers=2500 agents=40 origins=4 transits=20", 1, 1.0),
    "usual": Case("meridian", "refusing_unused=0.5", origins=0.005),
    "giant/7": Case("meridian", largest=0.15, vantages=60),
    "giant": Case("meridian", largest=1.0, vantages=100),
}
SAVED_EVERY_S = 60
LARGEST_USUAL = 3_000  # prefixes; two thirds of `meridian` lie in origins of no more


def arguments():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("case", nargs="?", default="small", choices=CASES)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--profile", default="plain")
    parser.add_argument("--set", action="append", default=[], help="as for `hopfleet simulate`")
    parser.add_argument("--rate", type=int, default=100, help="every router's; 5000 shows chains")
    parser.add_argument("--cpu", type=float, default=np.inf, help="stop after so many CPU seconds")
    parser.add_argument("--out", type=Path, help="save the figures here, once a minute too")
    parser.add_argument("--keep", type=Path, help="write the map here")
    parser.add_argument("--warm", type=Path, help="follow this map, on a network that has evolved")
    parser.add_argument("--no-asn", dest="asn", action="store_false")
    parser.add_argument("--show", type=Path, help="only print saved figures")
    return parser.parse_args()


def prepare(options):
    """The network, the job, and how many of the largest origin's prefixes each router has."""
    case, seed = CASES[options.case], options.seed
    changes = [*case.settings.split(), *options.set]
    budget = Budget(options.rate, max(options.rate // 10, 1))
    changes += [f"rate={budget.rate}", f"burst={budget.burst}"]
    network = Profile.named(options.profile, SIZES[case.size], changes).network(seed)
    for _ in range(read_manifest(options.warm).version if options.warm else 0):
        network = evolve(network)
    settings = Settings(budget=budget, shards=case.shards, seed=seed)
    job = network.job(asn=options.asn, settings=settings)
    asns, sizes = np.unique(job.targets.asn, return_counts=True)
    own = job.targets.asn == asns[sizes.argmax()]
    if case.origins:
        is_drawn = np.random.default_rng(0).random(len(asns)) < case.origins
        own = np.isin(job.targets.asn, asns[is_drawn & (sizes <= LARGEST_USUAL)])
    if case.largest:
        own &= np.random.default_rng(0).random(len(own)) < case.largest
    if case.largest or case.origins:
        columns = (getattr(job.targets, field.name)[own] for field in dataclasses.fields(Targets))
        vantages = job.vantages[: case.vantages]
        job = dataclasses.replace(job, targets=Targets(*columns), vantages=vantages)
    behind = np.bincount(network.prefixes["router"][own], minlength=len(network.routers))
    return network, job, behind * ~network.mute


def main():
    options = arguments()
    if options.show:
        return show(json.loads(options.show.read_text()))
    network, job, behind = prepare(options)
    recorder = Recorder(len(job.targets), int(behind.argmax()))
    figures, saved_at = {"ends": []}, time.time()

    def save():
        figures.update(summarise(recorder, network, job, int(behind.max())))
        if options.out:
            options.out.write_text(json.dumps(figures))

    def stop(has_failed=False):
        save()
        show(figures)
        sys.exit(has_failed)

    def progress(now, statuses):
        nonlocal saved_at
        figures["ends"].append((now, sum(status.targets_done for status in statuses)))
        if time.process_time() > options.cpu:
            stop()
        if time.time() > saved_at + SAVED_EVERY_S:
            save()
            saved_at = time.time()

    if CASES[options.case].largest and not options.keep:
        wrap(simulator, "build")(lambda *_: None)
    with tempfile.TemporaryDirectory() as scratch:
        out = options.keep or Path(scratch) / "map"
        run = simulator.simulate(
            network, job, out, options.warm, seed=options.seed, progress=progress
        )
        if CASES[options.case].largest:
            return stop()
        figures["audit"] = {
            "overruns": run.score.load.overruns,
            "links": round(run.score.links.recall.share, 4),
            "paths": round(run.score.paths.accuracy.share, 4),
            "branches": round(run.score.paths.branch_recall.share, 4),
            "last_hops": round(run.score.targets.last_hops.share, 5),
            "failures": run.failures(),
            "examples": {
                kind: some[:2] for kind, some in run.score.examples.items() if "false" in kind
            },
        }
    return stop(bool(figures["audit"]["failures"]))


if __name__ == "__main__":
    main()
