"""Compare a map's estimate of its own quality with the audit, in the simulator.

python -m bench.estimate --size medium --profile plain operators --seeds 11 12 --jobs 4
"""

import argparse
import tempfile
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import product
from pathlib import Path

import pyarrow.parquet as pq

from hopfleet.core.addresses import parse
from hopfleet.core.job import Settings
from hopfleet.lab.audit.score import Ratio
from hopfleet.lab.emulator import SIZES, Network
from hopfleet.lab.emulator.profiles import Profile
from hopfleet.lab.simulator import simulate
from hopfleet.mapfile.manifest import Interval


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


def verdict(claim: Interval | None, truth: Ratio) -> str:
    if claim is None:
        return "no claim"
    holds = "holds" if claim.low <= truth.share <= claim.high else "MISSES"
    return f"{claim.low:.1%} to {claim.high:.1%} {holds} {truth.share:.1%}"


def measure(options: argparse.Namespace, case: tuple[str, int]) -> str:
    profile, seed = case
    network = Profile.named(profile, SIZES[options.size], options.set).network(seed)
    job = network.job(settings=Settings(shards=options.shards, seed=seed))
    with tempfile.TemporaryDirectory() as folder:
        run = simulate(network, job, Path(folder), seed=seed)
        (cost, hot_cost), score = costs(network, run.map_dir), run.score
    estimate = run.manifest.estimate
    assert estimate
    return (
        f"{profile} {seed}: paths {verdict(estimate.path_accuracy, score.paths.accuracy)}; "
        f"links {verdict(estimate.link_coverage, score.links.recall)}; "
        f"{estimate.pairs} pairs, {cost:.1%} of probes, {hot_cost:.1%} at the hottest router; "
        f"false links {score.links.false}, gaps {score.links.false_gaps}, "
        f"silent hops {score.paths.false_silent}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--size", choices=SIZES, default="small")
    parser.add_argument("--profile", nargs="+", default=["plain"])
    parser.add_argument("--seeds", type=int, nargs="+", default=[1])
    parser.add_argument("--set", action="append", default=[], metavar="NAME=VALUE")
    parser.add_argument("--shards", type=int, default=1)
    parser.add_argument("--jobs", type=int, default=1)
    options = parser.parse_args()
    with ProcessPoolExecutor(options.jobs) as pool:
        for line in pool.map(partial(measure, options), product(options.profile, options.seeds)):
            print(line, flush=True)


if __name__ == "__main__":
    main()
