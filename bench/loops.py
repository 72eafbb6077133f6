"""The census alone where most prefixes loop: `python -m bench.loops plain 1 2 3`.

For each seed it prints the ends that are wrong, and the probes and virtual seconds that all took.
"""

import sys

from hopfleet.lab.emulator import SIZES
from hopfleet.lab.emulator.profiles import Profile
from tests.support.census import Count

SHAPE = ["looping=0.6", "prefixes=1500", "link_failures=0"]


def main(profile, *seeds):
    for seed in map(int, seeds):
        count = Count(Profile.named(profile, SIZES["small"], SHAPE).network(seed), seed=seed)
        print(
            f"{profile} {seed}: {count.probes} probes, {count.prober.now:.0f} s, "
            f"{len(count.unfinished())} unfinished, "
            f"wrong {count.wrong()}, at a wrong distance {count.misplaced()}",
            flush=True,
        )


if __name__ == "__main__":
    main(*sys.argv[1:])
