"""Scores the monitor's `loss` events against the emulator's truth, in virtual time.

python -m bench.loss lossy calm --profile internet --seed 2 --maps DIR
"""

import argparse
import math
import tempfile
import time
from collections import Counter
from dataclasses import replace
from itertools import pairwise
from pathlib import Path
from random import Random
from statistics import median

import msgspec

from hopfleet.cli.scenario import network_of, profile_of
from hopfleet.core import events
from hopfleet.core.job import Job
from hopfleet.core.probes import Method, Probe, steady_flow
from hopfleet.lab.audit.events import score_events
from hopfleet.lab.audit.load import audit_load
from hopfleet.lab.audit.score import Examples
from hopfleet.lab.emulator import Change, Kind, Network
from hopfleet.lab.simulator import simulate
from hopfleet.lab.simulator.watch import Watch
from hopfleet.mapfile.manifest import read_manifest
from hopfleet.packets.probes import KEY_BYTES, build, flow_label

LIMIT_S = 180  # within which a lossy link is to be named
TRIALS = {
    "lossy": "links on watched paths lose 5 to 60% of round trips, one after the other",
    "calm": "change nothing",
    "rounds": "change nothing, and run one round after the other",
}


def watched_links(network: Network, job: Job, last: int) -> list[int]:
    """Those that a watched flow crosses between two routers which answer, among its `last`."""
    links = set[int]()
    for vantage, prefix in job.watched:
        flow = steady_flow(target := network.target(prefix))
        packet = build(bytes(16), bytes(KEY_BYTES), Probe(0, Method.UDP, target, flow, 1, 0, 0), 1)
        path = network.path(vantage, target, flow_label(flow), int.from_bytes(packet[40:44]))
        edges = [far.edge for near, far in pairwise(path) if near.address and far.address]
        links.update(network.edges["link"][edges[-last:]].tolist())
    return sorted(links)


def lose(watch: Watch, network: Network, links: list[int], options: argparse.Namespace) -> None:
    random, delays, ends, grades = Random(options.seed), [], [], Counter[str]()
    for link in random.sample(links, min(options.tries, len(links))):
        watch.run(random.uniform(20, 40))
        loss = random.uniform(*options.loss)
        change = watch.change(Change(Kind.LOSS, link, loss=1 - math.sqrt(1 - loss)))
        grade = "missed"
        if event := wait_for(watch, is_open=True):
            rivals = [replace_ends(event, each) for each in event.alternatives]
            is_right = [
                bool(score_events(network, [change], [it]).named) for it in (event, *rivals)
            ]
            grade = "wrong" if not any(is_right) else "among rivals" if rivals else "exact"
            delays.append(event.confirmed - change.at_s)
        grades[grade] += 1
        if options.verbose:
            told = f"{event.loss:.0%} after {delays[-1]:.0f} s" if event else ""
            print(f"{change.at_s:.0f} link {link}, {loss:.0%}: {grade} {told}", flush=True)
        change = watch.change(Change(Kind.LOSS, link))
        if event and (end := wait_for(watch, is_open=False)):
            ends.append(end.confirmed - change.at_s)
    print(f"within {LIMIT_S} s: {dict(grades)}; {spread(delays)}")
    print(f"{len(ends)} ended within {LIMIT_S} s; {spread(ends)}")


def replace_ends(event: events.Event, link: events.Link) -> events.Event:
    return msgspec.structs.replace(event, near=link.near, far=link.far)


def wait_for(watch: Watch, is_open: bool) -> events.Event | None:
    for _ in range(LIMIT_S):
        for event in watch.run(1):
            if event.kind is events.Kind.LOSS and bool(event.state) == is_open:
                return event
    return None


def spread(seconds: list[float]) -> str:
    return f"median {median(seconds or [math.nan]):.0f} s, at most {max(seconds, default=0):.0f} s"


def report(watch: Watch, network: Network, verbose: bool) -> None:
    counters, listed = watch.routers.counters(), network.routers["inventory"]
    score = score_events(network, counters.changes, watch.events)
    for word, some in ("further", score.further), ("false", score.false):
        print(f"{word} events: {dict(Counter(str(it.kind) for it in some))}")
        for it in some * verbose:
            print(f"  {it.confirmed:.0f} {it.kind}: {it.subject} {it.state} {it.loss or ''}")
    load = audit_load(network, counters, listed, listed, False, Examples())
    rate = load.probes / watch.world.now
    print(f"overruns: {load.overruns}; {load.drops} drops; {rate:.0f} probes/s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("trials", nargs="+", choices=TRIALS, help=str(TRIALS))
    parser.add_argument("--size", default="small")
    parser.add_argument("--profile", default="plain")
    parser.add_argument("--set", action="append", default=[])
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--pairs", type=int, default=24, help="that are watched")
    parser.add_argument("--tries", type=int, default=50)
    parser.add_argument("--last", type=int, default=64, help="links of each path that may lose")
    parser.add_argument("--loss", type=float, nargs=2, default=(0.05, 0.6), help="from, to")
    parser.add_argument("--seconds", type=float, default=3600, help="of calm and rounds")
    parser.add_argument("--maps", type=Path, help="keeps the first maps for other runs")
    parser.add_argument("-v", "--verbose", action="store_true")
    options = parser.parse_args()
    network = network_of(
        profile_of(options.size, options.profile, options.set, False), options.seed, None
    )
    random, job = Random(options.seed), network.job()
    sizes = len(job.vantages), len(job.targets)
    pairs = {(random.randrange(sizes[0]), random.randrange(sizes[1])) for _ in range(options.pairs)}
    job = replace(job, watched=tuple(sorted(pairs)))
    name = "-".join(
        map(str, (options.size, options.profile, *options.set, len(pairs), options.seed))
    )
    with tempfile.TemporaryDirectory() as scratch:
        if not (map_dir := (options.maps or Path(scratch)) / name / "1").exists():
            simulate(network, job, map_dir, seed=options.seed)
        for trial in options.trials:
            made, began = read_manifest(map_dir), time.process_time()
            ran_s = made.finished - made.started
            watch = Watch(network, job, map_dir, seed=options.seed, ran_s=ran_s)
            if trial == "lossy":
                lose(watch, network, watched_links(network, job, options.last), options)
            while trial != "lossy" and watch.world.now < options.seconds:
                if trial == "rounds" and not watch.has_round:
                    watch.begin_round(Path(scratch) / f"{watch.world.now:.0f}")
                watch.run(10)
            print(
                f"{name}, {trial}: {watch.world.now:.0f} s in {time.process_time() - began:.0f} s"
            )
            report(watch, network, options.verbose)


if __name__ == "__main__":
    main()
