"""How true a drain's ways round are, over the busiest routers and links of simulated networks.

python -m bench.drains --seeds 1 2 [--profile field] [--work DIR]
"""

import argparse
import tempfile
from collections import Counter
from pathlib import Path

import numpy as np

from bench.changes import mapped
from hopfleet.core.arrays import packed
from hopfleet.lab.emulator import SIZES
from hopfleet.lab.emulator.profiles import Profile
from hopfleet.lab.emulator.truth import END, Flows
from hopfleet.maps.inference.engine import Pairs
from hopfleet.maps.inference.walk import answering, walk
from hopfleet.maps.queries.drains.naming import named_subject
from hopfleet.maps.queries.drains.subjects import ANY, BY_ALIAS, REVERSE, SEEN_ROUND, SOLE, UNTOLD

PAIRS, SUBJECTS = 4000, 150


class Truth:
    """Of some random pairs."""

    def __init__(self, network, count=PAIRS):
        total, vantages = len(network.vantages) * len(network.prefixes), len(network.vantages)
        drawn = np.random.default_rng(0).choice(total, min(count, total), replace=False)
        self.pairs, flows = Pairs(drawn % vantages, drawn // vantages), Flows(network)
        self._layers = list(map(flows.layers, *(each.tolist() for each in self.pairs[:2])))
        self._routers = [{step.router for layer in each for step in layer} for each in self._layers]

    def stranded(self, routers, is_cut):
        """By pair. Only steps into these routers may be cut."""
        found = np.zeros(len(self._layers), bool)
        for n, layers in enumerate(self._layers):
            if not self._routers[n].isdisjoint(routers):
                reached = {step.edge for step in layers[0]}
                for layer in layers:
                    reached |= {s.onward for s in layer if s.edge in reached and not is_cut(s)}
                found[n] = END not in reached
        return found


def drains(network, map_, truth, count=SUBJECTS):
    """For each busy router and link: its names, the map's verdicts, and who is truly stranded."""
    index = map_.index
    values = packed(index.addresses.address)
    loads = np.bincount(answering(walk(index, *truth.pairs[:2]))[2], minlength=len(values))
    true = [network.router_of(each) for each in values]
    near_of = network.edges["near"].tolist()
    wires = Counter(network.edges[["near", "far"]].tolist())
    for lowest in np.argsort(-np.bincount(index.addresses.router, loads))[:count]:
        if (router := true[lowest]) is not None:
            (name,) = map_.texts(np.array([lowest]))
            verdicts = named_subject(map_, [name], []).subject.judge(truth.pairs)
            yield (name,), verdicts, truth.stranded({router}, lambda s, r=router: s.router == r)
    rows = map_.physical_links((index.links.doubt == 0) & (index.links.gap == 0))
    ends = np.column_stack([index.links.near[rows], index.links.far[rows]])
    for link in ends[np.argsort(-loads[ends].min(axis=1))[:count]]:
        a, b = (true[each] for each in link)

        def is_cut(step, a=a, b=b, far=values[link[1]]):
            """The only wire between two routers is cut, whatever address answers behind it."""
            is_named = step.interface is not None and network.address(step.interface) == far
            return (near_of[step.edge], step.router) == (a, b) and (is_named or wires[a, b] == 1)

        if None not in (a, b):
            verdicts = named_subject(map_, [], [map_.texts(link)]).subject.judge(truth.pairs)
            yield tuple(map_.texts(link)), verdicts, truth.stranded({b}, is_cut)


def tally(verdicts, is_stranded):
    inferred = verdicts[ANY] & ~verdicts[SOLE] & ~verdicts[SEEN_ROUND]
    kinds = {
        "stranded": is_stranded,
        "seen": verdicts[SEEN_ROUND],
        "falsely seen": verdicts[SEEN_ROUND] & is_stranded,
        "inferred": inferred,
        "falsely inferred": inferred & is_stranded,
        "doubted": verdicts[[BY_ALIAS, UNTOLD]].any(axis=0) & is_stranded,
        "missed": ~verdicts[[ANY, BY_ALIAS, UNTOLD]].any(axis=0) & is_stranded,
        "falsely stranded": verdicts[SOLE] & ~is_stranded & ~verdicts[REVERSE],
    }
    return Counter({kind: int(pairs.sum()) for kind, pairs in kinds.items()})


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, nargs="+", default=[1])
    parser.add_argument("--profile", default="plain")
    parser.add_argument("--work", type=Path, help="keep the maps here, and use them again")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        for seed in options.seeds:
            network = Profile.named(options.profile, SIZES["small"]).network(seed)
            map_ = mapped(network, (options.work or Path(scratch)) / str(seed) / "whole")
            found = drains(network, map_, Truth(network))
            print(f"seed {seed}:", dict(sum((tally(*each[1:]) for each in found), Counter())))


if __name__ == "__main__":
    main()
