"""Three ways to charge a probe to the routers that may answer it, on the same networks.

    python -m bench.charging [--size small] [--set NAME=VALUE] [--seeds 4] [--first 1]

Rounds run in virtual time. `worst case` is what hopfleet does.
"""

import argparse
import tempfile
from concurrent.futures import ProcessPoolExecutor
from contextlib import nullcontext
from functools import partial
from itertools import product
from pathlib import Path
from unittest.mock import patch

from hopfleet.budget.ledger import Ledger
from hopfleet.lab.emulator import SIZES, generate
from hopfleet.lab.simulator import simulate


class CandidateLedger(Ledger):
    """A whole slot at every router that may answer."""

    def _footprint_of(self, claim):
        return list(dict.fromkeys((account, 1.0) for account, _ in super()._footprint_of(claim)))


POLICIES = {
    "candidates": partial(patch, "hopfleet.planner.shard.Ledger", CandidateLedger),
    "chances": partial(patch, "hopfleet.budget.accounts.LEAST_POSSIBLE", 1.0),
    "worst case": nullcontext,
}


def one_round(shape, case):
    seed, policy = case
    network = generate(shape, seed)
    with POLICIES[policy](), tempfile.TemporaryDirectory() as directory:
        run = simulate(network, network.job(), Path(directory), seed=seed)
        load = run.score.load
    return (
        f"seed {seed}, {policy:<10}: {load.overruns} overruns, peak {load.highest_peak:.0%}, "
        f"{run.round_s:.0f} s, {load.hottest_requests:,} requests at the hottest router"
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--size", choices=SIZES, default="small")
    parser.add_argument("--set", action="append", default=[], metavar="NAME=VALUE")
    parser.add_argument("--seeds", type=int, default=4)
    parser.add_argument("--first", type=int, default=1)
    options = parser.parse_args()
    cases = product(range(options.first, options.first + options.seeds), POLICIES)
    with ProcessPoolExecutor() as pool:
        for line in pool.map(partial(one_round, SIZES[options.size].changed(options.set)), cases):
            print(line, flush=True)


if __name__ == "__main__":
    main()
