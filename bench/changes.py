"""How well `diff` tells of failed core links, by the emulator's truth and in virtual time.

python -m bench.changes --seeds 1 2 [--links 2] [--profile field] [--set prefixes=300] [--cold]
    [--slower]

Each network is mapped as it is, and again without each of its busiest links in turn,
or with one link 80 ms slower for the round trip: a busy one, or one that leads to a last hop.
"""

import argparse
import tempfile
from dataclasses import replace
from itertools import product
from pathlib import Path

import numpy as np
import pyarrow.parquet as pq

from hopfleet.core.addresses import parse
from hopfleet.inputs import parse_pairs
from hopfleet.lab.emulator import SIZES
from hopfleet.lab.emulator.profiles import Profile
from hopfleet.lab.emulator.truth import Flows
from hopfleet.lab.simulator import simulate
from hopfleet.mapfile.manifest import MANIFEST
from hopfleet.maps.diff import diff, pair_changes
from hopfleet.maps.reader import Map


def mapped(network, directory, previous=None):
    if not (directory / MANIFEST).exists():
        simulate(network, network.job(), directory, previous, seed=network.seed)
    return Map(directory)


def pairs_of(network):
    return product(range(len(network.vantages)), range(len(network.prefixes)))


def true_paths(network):
    """For each pair, a hash of the interfaces that answer at each hop on any flow."""
    flows = Flows(network)
    hops = (enumerate(flows.layers(*pair)) for pair in pairs_of(network))
    met = ({(n, step.interface) for n, layer in each for step in layer} for each in hops)
    return np.array([hash(frozenset(each)) for each in met])


def place_of(link, network, answer):
    """Where the answer names the link. One to a silent router is named by the way across that."""
    ends = network.edges["near"][network.edges["link"] == link]
    heard, gap = set(ends[~network.mute[ends]].tolist()), network.mute[ends].sum()

    def has(links):
        routers = (
            {network.router_of(parse(e.address)) for e in (k.near, k.far)}
            for k in links
            if k.gap >= gap
        )
        return any(heard <= each for each in routers)

    for number, cause in enumerate(answer.causes, 1):
        if has(cause.links) or has(cause.alternatives):
            return f"{'cause' if has(cause.links) else 'an alternative to cause'} {number}"
    return "not named"


def judge(network, link, old, new):
    has_changed = true_paths(network) != true_paths(network.without_link(link))
    answer = diff(old, new)
    print(f"seed {network.seed}, link {link}: {place_of(link, network, answer)}", end="")
    print(f", of {answer.cause_count}")
    count_verdicts(network, old, new, has_changed)


def slowed(network, link):
    edges = network.edges.copy()
    edges["delay_s"][edges["link"] == link] += 0.04
    return replace(network, edges=edges)


def judge_slower(network, work, old, count, cold):
    flows, links = Flows(network), network.edges["link"]
    layers = [flows.layers(*pair) for pair in pairs_of(network)]
    crossed = [{links[step.edge] for layer in each for step in layer} for each in layers]
    drawn = np.random.default_rng(network.seed).choice(len(layers), count)
    for link in *network.busiest_links(count), *(links[layers[n][-1][0].edge] for n in drawn):
        new = mapped(slowed(network, link), work / f"{link}-slow", None if cold else old.directory)
        print(f"seed {network.seed}, link {link} slower")
        count_verdicts(network, old, new, np.array([link in each for each in crossed]))


def count_verdicts(network, old, new, has_changed):
    names = [(network.vantage_name(v), network.prefix_text(p)) for v, p in pairs_of(network)]
    found = [p.changes for p in pair_changes(old, new, parse_pairs(names))]
    verdicts = np.array([0 if not each else 1 if each == ["unconfirmed"] else 2 for each in found])
    for name, chosen in ("changed", has_changed), ("unchanged", ~has_changed):
        same, unconfirmed, marked = np.bincount(verdicts[chosen], minlength=3)
        print(f"  {name}: {marked} marked, {unconfirmed} unconfirmed, {same} same", flush=True)


def judge_delays(network, map_):
    """Those of links between adjacent routers."""
    truth = {
        (near, far): 1e3 * s for near, far, s in network.edges[["near", "far", "delay_s"]].tolist()
    }
    links = pq.read_table(map_.directory / "links.parquet", filters=[("gap", "==", 0)])
    close = []
    for link in links.drop_null().to_pylist():
        true_ms = truth[tuple(network.router_of(parse(link[end])) for end in ("near", "far"))]
        close.append(abs(link["delay_ms"] - true_ms) <= max(2, true_ms / 10))
    known = len(close) / len(links)
    print(f"seed {network.seed}: {known:.0%} of links have a delay, {np.mean(close):.1%} close")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, nargs="+", default=[1])
    parser.add_argument("--links", type=int, default=2)
    parser.add_argument("--profile", default="plain")
    parser.add_argument("--set", action="append", default=[], metavar="NAME=VALUE")
    parser.add_argument("--cold", action="store_true", help="later rounds do not know the first")
    parser.add_argument("--repair", action="store_true", help="then map it with the link again")
    parser.add_argument("--slower", action="store_true", help="links become slower instead")
    parser.add_argument("--work", type=Path, help="keep the maps here, and use them again")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        for seed in options.seeds:
            network = Profile.named(options.profile, SIZES["small"], options.set).network(seed)
            work = (options.work or Path(scratch)) / str(seed)
            old = mapped(network, work / "whole")
            judge_delays(network, old)
            if options.slower:
                judge_slower(network, work, old, options.links, options.cold)
                continue
            previous = None if options.cold else old.directory
            for link in network.busiest_links(options.links):
                new = mapped(network.without_link(link), work / str(link), previous)
                judge(network, link, old, new)
                if options.repair:
                    judge(network, link, new, mapped(network, work / f"{link}-up", new.directory))


if __name__ == "__main__":
    main()
