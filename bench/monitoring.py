"""Scores the monitor's events against the emulator's truth.

In virtual time:  python -m bench.monitoring links --size medium --seed 2 --maps DIR
With the map of an earlier round: python -m bench.monitoring links --network NET --map MAP
On real processes, once `hopfleet emulate NET` and `hopfleet map --stay --api API` have a map:
python -m bench.monitoring links --network NET --api API
"""

import argparse
import math
import tempfile
import time
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import suppress
from dataclasses import replace
from pathlib import Path
from random import Random
from statistics import median

import msgspec
import numpy as np

from hopfleet.cli.scenario import network_of, profile_of
from hopfleet.client import Client
from hopfleet.core.errors import HopfleetError
from hopfleet.core.events import Event
from hopfleet.core.job import Job
from hopfleet.lab.audit.events import score_events
from hopfleet.lab.audit.load import audit_load
from hopfleet.lab.audit.score import Examples
from hopfleet.lab.emulator import Change, Counters, Kind, Network, Transient
from hopfleet.lab.emulator.service import running_hosts
from hopfleet.lab.simulator import Conditions, Incident, Mishap, simulate
from hopfleet.lab.simulator.watch import Watch

LINK_S, ROUTE_S = 120, 600  # within which a change is to be reported
FAULT_EVERY_S = 40
TRIALS = {
    "links": "fail and mend links between core routers, one after the other",
    "holes": "the same, but packets are dropped, refused or looped there for the first 3 minutes",
    "any": "fail and mend links anywhere",
    "routes": "move classes to another provider",
    "origins": "withdraw origins, and announce them again",
    "calm": "change nothing",
    "churn": "change the network as that profile does",
    "round": "time warm rounds without the monitor and with it",
}


def tries(network: Network, trial: str, count: int, random: Random) -> Iterator[Change]:
    """A link is drawn evenly from those that any of some thousand random flows crosses."""
    edges, classes = network.edges, np.unique(network.prefixes["route"]).tolist()
    used = edges[np.unique([hop.edge for path in network.sample_paths for hop in path])]
    is_end = ~network.mute & (network.core | (trial == "any"))
    links = np.unique(used["link"][used["redundant"] & is_end[used["near"]] & is_end[used["far"]]])
    subjects = {"routes": sorted(network.movable_classes), "origins": classes}.get(
        trial, links.tolist()
    )
    for subject in random.sample(subjects, min(count, len(subjects))):
        if trial == "routes":
            yield Change(Kind.REROUTED, subject)
        elif trial == "origins":
            yield from (Change(kind, subject) for kind in (Kind.UNREACHABLE, Kind.REACHABLE))
        else:
            transient = random.choice([*Transient]) if trial == "holes" else None
            yield Change(Kind.LINK_DOWN, subject, 0, transient, 1.5 * LINK_S * bool(transient))
            yield Change(Kind.LINK_UP, subject)


def report(network: Network, counters: Counters, events: list[Event], verbose: bool) -> None:
    score = score_events(network, counters.changes, events)
    for kind, count in Counter(each.kind for each in counters.changes).items():
        changes = [each for each in counters.changes if each.kind is kind]
        limit_s = LINK_S if changes[0].is_of_link else ROUTE_S
        delays = [delay for each in changes if (delay := score.delay_s(each)) <= limit_s]
        times = (
            f"median {median(delays or [math.nan]):.0f} s, at most {max(delays, default=0):.0f} s"
        )
        print(f"{kind}: {len(delays)} of {count} within {limit_s} s; {times}")
    print(f"{len(events)} events: {len(score.further)} further ones, {len(score.false)} false")
    listed, examples = network.routers["inventory"], Examples()
    load = audit_load(network, counters, listed, listed, False, examples)
    print(
        f"overruns: {load.overruns}, and {load.overruns_at_changes} at changes; "
        f"{load.drops} drops; peak {load.highest_peak:.0%} of a budget; "
        f"{load.probes / (counters.ended_s - counters.began_s):.0f} probes/s"
    )
    if verbose:
        print(examples)
        print(
            *(f"missed {it}\n" for it in counters.changes if it not in score.named), sep="", end=""
        )
        for word, some in ("further", score.further), ("false", score.false):
            for it in some:
                print(f"{word} {it.confirmed:.0f} {it.kind}: {it.subject} {it.state}")


def faults(network: Network, seconds: float, random: Random) -> Conditions:
    def incident(at_s: float) -> Incident:
        role = random.choice(["agent", "agent", "shard", "keeper"])
        index = random.randrange(len(network.vantages)) if role == "agent" else 0
        return Incident(at_s, random.choice([*Mishap]), role, index, random.uniform(1, 90))

    return Conditions(incidents=tuple(map(incident, range(5, int(seconds), FAULT_EVERY_S))))


class Fleet:
    """A running one, in the place of a `Watch`."""

    def __init__(self, client: Client) -> None:
        self._client, self._since, self.events = client, time.time(), list[Event]()

    def run(self, seconds: float) -> list[Event]:
        time.sleep(seconds)
        known = len(self.events)
        with suppress(HopfleetError):  # during a failover
            self.events += self._client.events(self.events[-1].id if known else 0, self._since)
        return self.events[known:]


def carry_out(
    network: Network,
    trial: str,
    change: Callable[[Change], object],
    run: Callable[[float], list[Event]],
    options: argparse.Namespace,
) -> None:
    """Each change follows some time after the last one's event, or after the time for that."""
    if trial in ("calm", "churn"):
        run(options.seconds)
        return
    random = Random(options.seed)
    run(5)
    for each in tries(network, trial, options.tries, random):
        change(each)
        for _ in range(LINK_S if each.is_of_link else ROUTE_S):
            if any(event.kind.value == each.kind.value for event in run(1)):
                break
        run(options.gap * random.uniform(0.5, 1.5) + each.transient_s)


def in_real_time(options: argparse.Namespace) -> None:
    network, hosts = Network.load(options.network), running_hosts(options.network)
    for trial in options.trials:
        hosts.reset()
        fleet, began = Fleet(Client(options.api.split(","), options.credentials)), time.time()
        carry_out(network, trial, hosts.change, fleet.run, options)
        counters = hosts.counters()
        changes = tuple(each for each in counters.changes if each.at_s > began)
        print(f"{trial}: {time.time() - began:.0f} s")
        counters = replace(counters, changes=changes, began_s=began, ended_s=time.time())
        report(network, counters, fleet.events, options.verbose)


def time_rounds(network: Network, job: Job, map_dir: Path, tries: int) -> None:
    for seed in range(1, tries + 1):
        job = replace(job, settings=msgspec.structs.replace(job.settings, seed=seed))
        with tempfile.TemporaryDirectory() as out:
            alone_s = simulate(network, job, Path(out), map_dir, seed=seed).round_s
        watch = Watch(network, job, map_dir, seed=seed, with_round=True)
        while watch.fleet.unfinished:
            watch.run(1)
        print(f"round: {alone_s:.0f} s alone, {watch.world.now:.0f} s with the monitor")
        report(network, watch.routers.counters(), watch.events, verbose=False)


def in_virtual_time(options: argparse.Namespace) -> None:
    profile = profile_of(options.size, options.profile, options.set, False)
    calm = Network.load(options.network) if options.map else network_of(profile, options.seed, None)
    churn = profile_of(options.size, "churn", None, False).shape
    rates = {name: options.churn * getattr(churn, name) for name in ("churn_routes", "churn_links")}
    job = calm.job()
    with tempfile.TemporaryDirectory() as scratch:
        name = options.map or f"{options.size}-{options.profile}-{options.seed}"
        if not (map_dir := options.map or (options.maps or Path(scratch)) / name / "1").exists():
            simulate(calm, job, map_dir, seed=options.seed)
        for trial in options.trials:
            if trial == "round":
                time_rounds(calm, job, map_dir, options.tries)
                continue
            random, began = Random(options.seed), time.process_time()
            shape = msgspec.structs.replace(calm.shape, **rates) if trial == "churn" else calm.shape
            conditions = faults(calm, options.seconds * options.faults, random)
            watch = Watch(replace(calm, shape=shape), job, map_dir, conditions=conditions)
            carry_out(calm, trial, watch.change, watch.run, options)
            print(
                f"{name}, {trial}: {watch.world.now:.0f} s in {time.process_time() - began:.0f} s"
            )
            report(calm, watch.routers.counters(), watch.events, options.verbose)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("trials", nargs="+", choices=TRIALS, help=str(TRIALS))
    parser.add_argument("--size", default="small")
    parser.add_argument("--profile", default="plain")
    parser.add_argument("--set", action="append", default=[])
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--tries", type=int, default=20)
    parser.add_argument("--gap", type=float, default=100, help="seconds between tries")
    parser.add_argument("--seconds", type=float, default=3600, help="of calm and churn")
    parser.add_argument("--churn", type=float, default=1, help="times the profile's")
    parser.add_argument("--faults", action="store_true", help="strike a process every 40 s")
    parser.add_argument("--maps", type=Path, help="keeps the first maps for other runs")
    parser.add_argument("--network", type=Path, help="of a running emulator, or of --map")
    parser.add_argument("--map", type=Path, help="to monitor in virtual time")
    parser.add_argument("--credentials", type=Path, help="of a fleet whose API needs them")
    parser.add_argument("--api", help="of a running fleet")
    parser.add_argument("-v", "--verbose", action="store_true")
    options = parser.parse_args()
    (in_real_time if options.api else in_virtual_time)(options)


if __name__ == "__main__":
    main()
