"""How well a map knows its routers' ASes and its AS paths, by the emulator's truth.

python -m bench.ases --seeds 1 2 [--size medium] [--profile field] [--work DIR]
"""

import argparse
import tempfile
from pathlib import Path

import numpy as np

from bench.changes import mapped
from hopfleet.core.arrays import packed
from hopfleet.lab.emulator import SIZES
from hopfleet.lab.emulator.profiles import Profile
from hopfleet.lab.emulator.truth import END, Flows
from hopfleet.maps.inference.engine import Pairs
from hopfleet.maps.queries.bulk import path_table

PAIRS = 5000


def true_as_paths(flows, owners, vantage, prefix):
    """Those of all its flows, silent routers included."""
    layers = flows.layers(vantage, prefix)
    ways, whole = {step.edge: {()} for step in layers[0]}, set()
    for layer in layers:
        onward = {END: whole}
        for step in layer:
            longer = (tuple(dict.fromkeys([*way, owners[step.router]])) for way in ways[step.edge])
            onward.setdefault(step.onward, set()).update(longer)
        ways = onward
    return {tuple(filter(None, way)) for way in whole}  # an AS may have no number


def shares_right(network, map_):
    """Of the interfaces by origin and by their router's AS, of AS paths, and of neighbours."""
    owners = network.domains["asn"][network.routers["domain"]].tolist()
    table, flows = map_.index.addresses, Flows(network)
    routers = map(network.router_of, packed(table.address))
    truth = np.array([0 if router is None else owners[router] for router in routers])
    judged = table.seen & (truth > 0)
    random = np.random.default_rng(network.seed)
    pairs = Pairs(
        *(random.integers(len(n), size=PAIRS) for n in (network.vantages, network.prefixes))
    )
    found = zip(path_table(map_, pairs)["as_path"].to_pylist(), *pairs[:2], strict=True)
    paths = [tuple(path) in true_as_paths(flows, owners, *pair) for path, *pair in found]
    by_origin, by_owner = (
        (each == truth)[judged].mean() for each in (map_.announcements.of_interfaces, map_.owners)
    )
    return by_origin, by_owner, np.mean(paths), _true_neighbours(network, map_)


def _true_neighbours(network, map_):
    def joined(near, far):
        return {frozenset(ends) for ends in zip(near, far, strict=True) if len({*ends, 0}) == 3}

    links, asns = map_.index.links.take(map_.index.links.doubt == 0), network.domains["asn"]
    found = joined(map_.owners[links.near], map_.owners[links.far])
    true = joined(asns[network.neighbours["domain"]], asns[network.neighbours["other"]])
    return len(found & true) / len(found)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, nargs="+", default=[1])
    parser.add_argument("--size", default="small")
    parser.add_argument("--profile", default="plain")
    parser.add_argument("--work", type=Path, help="keep the maps here, and use them again")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        for seed in options.seeds:
            network = Profile.named(options.profile, SIZES[options.size]).network(seed)
            map_ = mapped(network, (options.work or Path(scratch)) / str(seed) / "whole")
            shares = shares_right(network, map_)
            print(
                "seed {}: origins {:.1%}, routers {:.1%}, paths {:.1%}, neighbours {:.1%}".format(
                    seed, *shares
                )
            )


if __name__ == "__main__":
    main()
