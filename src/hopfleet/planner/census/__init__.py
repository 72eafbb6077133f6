"""The census: every prefix's last hop, for about two replies from that router.

`block` opens an `inquiry` into each prefix, which asks the block's `views`, one for each vantage in
use. A `view` probes through an `asker` until its `trace` holds up, and `opinions` are then weighed.
At the end, `stops` puts the ends that no target bears out to witnesses.
"""

from hopfleet.planner.census.census import Census
from hopfleet.topology.ends import End

__all__ = ["Census", "End"]
