"""Time the map builder, and each command that reads a map, from a cold process.

    python -m bench.reading --size meridian --work /tmp/reading
    python -m bench.reading --maps OLD NEW --work /tmp/reading

The first form builds two maps from synthetic findings; the second reads two real ones.
"""

import argparse
import multiprocessing
import os
import resource
import shutil
import subprocess
import sys
import time
from pathlib import Path

import numpy as np

from bench.synthetic import Synthetic
from hopfleet.builder.build import build
from hopfleet.maps.explain import detailed_route
from hopfleet.maps.queries.overview import overview
from hopfleet.maps.reader import Map

SIZES = {
    "small": (12, 3_000, 2_500),
    "medium": (60, 100_000, 40_000),
    "meridian": (600, 2_000_000, 400_000),
}
PAIRS = 1_000_000
WARM_PATHS = 2_000


def build_map(size: str, out: Path, version: int) -> None:
    network = Synthetic(*SIZES[size], changed=0.03 * (version - 1))
    job, batches = network.job(), list(network.batches())[::-1]
    shutil.rmtree(out, ignore_errors=True)
    start = time.perf_counter()
    manifest = build(job, (batches.pop() for _ in range(len(batches))), out, version, 0, 0)
    seconds, peak = time.perf_counter() - start, resource.getrusage(resource.RUSAGE_SELF).ru_maxrss
    print(f"build, {manifest.probes:,} results: {seconds:.2f} s, {peak / 1e3:,.0f} MB", flush=True)


def run(label: str, *arguments: object, repeats: int = 3) -> None:
    times = []
    for _ in range(repeats):
        start = time.perf_counter()
        line = [sys.executable, "-m", "hopfleet", *map(str, arguments)]
        subprocess.run(line, stdout=subprocess.DEVNULL, check=True)
        times.append(time.perf_counter() - start)
    print(f"{label}: {min(times):.2f} to {max(times):.2f} s", flush=True)


def read_maps(old: Path, new: Path, work: Path, slow: bool) -> None:
    map_, random = Map(new), np.random.default_rng(1)
    names = random.choice([vantage.name for vantage in map_.vantages], PAIRS).tolist()
    prefixes = map_.prefix_texts(random.integers(map_.manifest.targets, size=PAIRS))
    pairs = work / "pairs.csv"
    pairs.write_text("vantage,prefix\n" + "".join(map("{},{}\n".format, names, prefixes)))

    times = []
    for name, prefix in zip(names[:WARM_PATHS], prefixes, strict=False):
        start = time.perf_counter()
        route = detailed_route(map_, name, prefix)
        times.append(1e3 * (time.perf_counter() - start))
    median, worst = np.percentile(times, [50, 99])
    print(f"one path, map open: median {median:.1f} ms, 99th percentile {worst:.1f} ms")

    where = ("--map", new)
    run("start-up alone", "--version")
    run("path", "path", *where, "--vantage", name, prefix.partition("/")[0], "--explain")
    hops = [hop.addresses[0] for hop in route.hops if hop.addresses]
    for label, address in (
        ("first", hops[0]),
        ("middle", hops[len(hops) // 2]),
        ("last", hops[-1]),
    ):
        run(f"crossing, {label} hop", "crossing", *where, address)
    glance = overview(map_)
    for label, name in ("busiest", glance.routers.nodes[0].name), ("last", hops[-1]):
        run(f"crossing --exact, {label} router", "crossing", *where, name, "--exact", repeats=1)
    for busiest in glance.ases.nodes[:1]:
        run("as, busiest", "as", *where, busiest.name)
    run("router", "router", *where, hops[len(hops) // 2])
    run("unfinished", "unfinished", *where)
    run("unseen", "unseen", *where)
    run("diff", "diff", old, new)
    run(f"path, {PAIRS:,} pairs", "path", *where, "--pairs", pairs, "--json", repeats=1)
    for format in ("csv", "graphml", "itdk", *(("paths", "atlas", "scamper") if slow else ())):
        shutil.rmtree(work / format, ignore_errors=True)
        out = work / format if format in ("itdk", "paths") else os.devnull
        run(f"export {format}", "export", *where, "--format", format, "--out", out, repeats=1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--size", choices=SIZES, default="small")
    parser.add_argument("--maps", type=Path, nargs=2, metavar=("OLD", "NEW"))
    parser.add_argument("--work", type=Path, required=True)
    parser.add_argument("--traces", action="store_true", help="also export paths and traces")
    options = parser.parse_args()
    options.work.mkdir(parents=True, exist_ok=True)
    maps = options.maps or [options.work / "1", options.work / "2"]
    if not options.maps:
        for version, out in enumerate(maps, 1):
            # A process for each, so that the peak memory is that build's.
            builder = multiprocessing.Process(target=build_map, args=(options.size, out, version))
            builder.start()
            builder.join()
    read_maps(*maps, options.work, options.traces)


if __name__ == "__main__":
    main()
