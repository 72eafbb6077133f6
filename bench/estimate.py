"""Compare a map's estimate of its own quality with the audit, in the simulator.

    python -m bench.estimate --size medium --seeds 11 12 --set core_routers=20
    python -m bench.estimate --size small --pairs 1000 --careless

`--careless` degrades the inference: prefixes behind one last hop share a tree unchecked, and one
in ten joins a tree picked at random.
"""

import argparse
import random
import tempfile
from collections import Counter
from pathlib import Path
from unittest.mock import patch

import pyarrow.parquet as pq

from hopfleet.core.addresses import parse
from hopfleet.core.job import Settings
from hopfleet.lab.emulator import SIZES, Network, generate
from hopfleet.lab.simulator import simulate
from hopfleet.maps.manifest import Interval
from hopfleet.planner import sample, sites
from hopfleet.planner.forest import Forest
from hopfleet.planner.tree import Tree


def be_careless() -> None:
    join, rng = Forest.join, random.Random(0)

    def join_any(self: Forest, prefix: int, tree: Tree) -> None:
        if prefix != tree.prefix and rng.random() < 0.1:
            tree = rng.choice(list(self.trees.values()))
        join(self, prefix, tree)

    patch.object(Forest, "join", join_any).start()
    patch.object(sites, "SITE_TRUST", 0).start()


def costs(network: Network, map_dir: Path) -> tuple[float, float]:
    """The sample's share of all results, and of the hottest router's replies."""
    hops = pq.read_table(map_dir / "hops.parquet", columns=["responder", "purpose"])
    groups = hops.group_by(["responder", "purpose"]).aggregate([([], "count_all")])
    replies, sampled = Counter(), Counter()
    for responder, purpose, count in (row.values() for row in groups.to_pylist()):
        router = responder and network.router_of(parse(responder))
        replies[router] += count
        sampled[router] += count * (purpose == "sample")
    hottest = max(replies.keys() - {None}, key=replies.__getitem__)
    return sampled.total() / len(hops), sampled[hottest] / replies[hottest]


def percent(interval: Interval | None) -> str:
    return f"{interval.value:.1%} ({interval.low:.1%} to {interval.high:.1%})" if interval else "-"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--size", choices=SIZES, default="small")
    parser.add_argument("--seeds", type=int, nargs="+", default=[1])
    parser.add_argument("--set", action="append", default=[], metavar="NAME=VALUE")
    parser.add_argument("--shards", type=int, default=1)
    parser.add_argument("--pairs", type=int, help="sample this many, whatever it costs")
    parser.add_argument("--rough", action="store_true")
    parser.add_argument("--careless", action="store_true")
    options = parser.parse_args()
    if options.pairs is not None:
        patch.multiple(sample, MOST_PAIRS=options.pairs, PREFIXES_PER_PAIR=1).start()
    if options.careless:
        be_careless()
    for seed in options.seeds:
        shape = SIZES[options.size].changed(options.set)
        network = generate(shape.rough() if options.rough else shape, seed)
        job = network.job(settings=Settings(shards=options.shards))
        with tempfile.TemporaryDirectory() as folder:
            run = simulate(network, job, Path(folder), seed=seed)
            cost, hot_cost = costs(network, run.map_dir)
            print(f"seed {seed}: {run.round_s:.0f} s, {run.score.load.overruns} overruns", end="")
            if estimate := run.manifest.estimate:
                print(
                    f"; {estimate.pairs} pairs, {cost:.1%} of probes"
                    f", {hot_cost:.1%} at the hottest router"
                    f"; paths {percent(estimate.path_accuracy)}, audit {run.score.paths.accuracy}"
                    f"; links {percent(estimate.link_coverage)}, audit {run.score.links.recall}",
                    end="",
                )
            print(flush=True)


if __name__ == "__main__":
    main()
