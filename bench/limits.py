"""What learning limits costs and spares, in virtual time: `python -m bench.limits [CASE...]`."""

import argparse
import os
import tempfile
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Any

from hopfleet.core.findings import LimitKind
from hopfleet.core.job import Settings
from hopfleet.lab.emulator import SIZES, Network
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.profiles import Profile
from hopfleet.lab.emulator.tables import Fate
from hopfleet.lab.simulator import simulate
from hopfleet.mapfile.limits import read_limits

MIXED = [Fate.UNREACHABLE, Fate.DARK, Fate.LATE_UNREACHABLE, Fate.DARK, Fate.ANSWERS]


def edges(fates: Any = (Fate.ANSWERS, Fate.DARK), **traits: Any) -> Callable[[int], Drawing]:
    return lambda seed: (
        Drawing(4, seed=seed).sites("core a# edge#", 4, 50, fates).set("edge#", **traits)
    )


def sites(seed: int, **shape: Any) -> Drawing:
    return Drawing(seed=seed, **shape).sites("core agg# edge#", 30, targets=3)


DRAWN: dict[str, Callable[[int], Drawing]] = {
    "ten": edges(rate=10, burst=5),
    "six": edges(rate=6, burst=3),
    "two": edges(rate=2, burst=2),
    "linux": edges(rate=10, burst=6, per_source=True),
    "old-linux": edges(rate=1, burst=6, per_source=True),
    "refusing": edges([Fate.UNREACHABLE], unreachable_rate=1),
    "some-refusing": edges(MIXED, unreachable_rate=1),
    "core": lambda seed: sites(seed).set("up# core agg#", rate=10, burst=1),
    "nameless": lambda seed: (
        sites(seed)
        .set("gw1 up0", answers_from="destination")
        .set("up0", rate=1, burst=6, per_source=True)
    ),
    "lossy": lambda seed: sites(seed, loss=0.2),
    "outage": lambda seed: sites(seed, blackout_at_s=10 + seed % 20, blackout_s=3 + seed % 11),
}


def play(case: str, seed: int, rounds: int) -> str:
    if case in DRAWN:
        network = DRAWN[case](seed).network()
    else:
        network = Profile.named(case, SIZES["small"]).network(seed)
    job, previous, line = network.job(settings=Settings(seed=seed)), None, f"{case:14}{seed:5}"
    with tempfile.TemporaryDirectory() as folder:
        for number in range(rounds):
            run = simulate(network, job, Path(folder, str(number)), previous, seed=seed)
            previous, load = run.map_dir, run.score.load
            drops = load.tight_drops
            line += f" | {run.round_s:5.0f} s {load.probes:7} probes {load.overruns:2} overrun"
            line += f" {drops.part:5} drops {drops.part / max(drops.whole, 1):5.1%}"
            line += f" {learned(network, previous)}"
    return line


def learned(network: Network, map_dir: Path) -> str:
    """How many limits are right, too low, too high, or of a kind that the router lacks."""
    owners = {a: n for n in range(len(network.routers)) for a in network.addresses_of(n)}
    counts: Counter[str] = Counter()
    for address, kind, rate, _ in read_limits(map_dir):
        if address not in owners:
            counts["nameless"] += 1
            continue
        router = network.routers[owners[address]]
        true = router["unreachable_rate" if kind == LimitKind.UNREACHABLES else "rate"]
        if router["rate"] >= network.shape.rate and not router["unreachable_rate"]:
            counts["FALSE"] += 1
        elif not 0 < true < network.shape.rate or kind == (not router["per_source"]):
            counts["kind"] += 1
        else:
            counts["right" if rate == true else "low" if rate < true else "high"] += 1
    return " ".join(f"{name}={count}" for name, count in sorted(counts.items()))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", default=list(DRAWN), help="or profiles, at `small`")
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2])
    parser.add_argument("--rounds", type=int, default=2)
    options = parser.parse_args()
    runs = [(case, seed, options.rounds) for case in options.cases for seed in options.seeds]
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        for line in pool.map(play, *zip(*runs, strict=True)):
            print(line, flush=True)


if __name__ == "__main__":
    main()
