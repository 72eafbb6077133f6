"""Many seeded rounds under faults, in virtual time. Prints each seed that breaks a promise.

python -m bench.simulated_faults [--first 0] [--seeds 200] [--jobs 4]
"""

import argparse
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from tests.support.stormy import broken_promises, stormy_round


def check(seed):
    with tempfile.TemporaryDirectory() as directory:
        try:
            run = stormy_round(seed, Path(directory))
        except Exception as error:
            return seed, [repr(error)], 0, 0
        return seed, broken_promises(run), run.failovers, run.round_s


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first", type=int, default=0)
    parser.add_argument("--seeds", type=int, default=200)
    parser.add_argument("--jobs", type=int, default=4)
    options = parser.parse_args()
    failed = failovers = longest_s = 0
    with ProcessPoolExecutor(options.jobs) as pool:
        seeds = range(options.first, options.first + options.seeds)
        for seed, broken, count, round_s in pool.map(check, seeds):
            failed += bool(broken)
            failovers, longest_s = failovers + count, max(longest_s, round_s)
            if broken:
                print(f"seed {seed}: {'; '.join(broken)}", flush=True)
    print(f"{failed} of {options.seeds} failed; {failovers} failovers; longest {longest_s:.0f} s")
    sys.exit(bool(failed))


if __name__ == "__main__":
    main()
