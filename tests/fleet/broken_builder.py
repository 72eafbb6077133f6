"""hopfleet with a builder that crashes on round 2: `python broken_builder.py WHEN map ...`.

WHEN is `always`, or `findings` for whenever it is given more than the hop results.
"""

import sys

from hopfleet.cli import main
from hopfleet.coordinator.rounds import chores

if __name__ == "__main__":
    when, build = sys.argv.pop(1), chores.build

    def crashing(job, batches, directory, version, *rest):
        if version == 2 and (when == "always" or batches != batches.only(["hops"])):
            raise IndexError("a flaw")
        return build(job, batches, directory, version, *rest)

    chores.build = crashing
    main()
