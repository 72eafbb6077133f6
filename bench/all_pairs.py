"""Judge every pair of a map, where the audit draws 10,000.

hopfleet network generate NET && hopfleet simulate --network NET --out MAPS
python -m bench.all_pairs NET MAPS/1
"""

import argparse
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

import numpy as np

from hopfleet.core.arrays import hashed
from hopfleet.lab.audit.paths import Verdict, judge
from hopfleet.lab.emulator import Network
from hopfleet.lab.emulator.tables import Fate
from hopfleet.lab.emulator.truth import Flows
from hopfleet.maps.answers import Route
from hopfleet.maps.inference.classes import Classes
from hopfleet.maps.paths import routes
from hopfleet.maps.reader import Map


def verdicts(network: Network, map_: Map) -> Iterator[tuple[Route, Verdict, int]]:
    """One for all the pairs that share a true path and a published one, with their number."""
    flows, truth = Flows(network), network.prefixes
    prefixes = np.arange(len(truth))
    kinds = hashed(truth["route"], truth["router"], (prefixes + 1) * (truth["fate"] == Fate.LOOP))
    ids = map_.prefix_ids(list(map(network.prefix_text, prefixes.tolist())))
    classes = Classes(map_.index, np.arange(len(map_.vantages)), ids)
    probed = np.hstack(list(classes.map(lambda batch: batch.probed[:2])))
    for vantage in range(len(map_.vantages)):
        own = (ids + 1) * np.isin(ids, probed[1, probed[0] == vantage])
        alike = hashed(classes.numbers, own, kinds)
        _, some, pairs = np.unique(alike, return_index=True, return_counts=True)
        found = routes(map_, np.full_like(some, vantage), ids[some])
        for prefix, route, count in zip(some.tolist(), found, pairs.tolist(), strict=True):
            yield route, judge(flows, vantage, prefix, route.hops), count


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("network", type=Path)
    parser.add_argument("map", type=Path)
    options, counts = parser.parse_args(), Counter[str]()
    for route, verdict, pairs in verdicts(Network.load(options.network), Map(options.map)):
        counts[verdict.mistake or "right"] += pairs
        counts["false silent hops"] += pairs * verdict.false_silent
        counts["other untrue silences"] += pairs * verdict.misplaced_silent
        if verdict.false_silent:
            print(f"false silence: {route.vantage} to {route.prefix}, for {pairs:,} pairs")
    for what, count in counts.most_common():
        print(f"{count:12,}  {what}")


if __name__ == "__main__":
    main()
