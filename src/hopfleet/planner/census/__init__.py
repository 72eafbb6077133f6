"""The census: every prefix's last hop, for about two replies from that router.

`block` opens an `inquiry` into each prefix, which asks the block's `views`, one for each vantage in
use. A `view` probes through an `asker` until its `trace` holds up, and `opinions` are then weighed.
`stops` puts the ends that no target bears out to witnesses, `second_looks` shows that they outlast
an outage, and `review` sweeps the doubtful ones. `appeals` withdraws ends of finished blocks.
"""

from hopfleet.planner.census.census import Census
from hopfleet.topology.ends import End

__all__ = ["Census", "End"]
