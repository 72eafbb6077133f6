"""The census: every prefix's last hop, for one or two replies from that router.

A `block`'s prefixes are traced by `descents`, and sorted into `cohorts` by their replies. The first
of each gets an `inquiry`, and the others are its `followers`. An inquiry asks the block's `views`,
one for each vantage in use, which probe through an `asker` until their `trace` holds up. It then
weighs their `opinions`. The largest last hops are spared some `second_opinions`. `stops`
puts the ends that no target bears out to witnesses, `second_looks` shows that they outlast an
outage, and `review` sweeps the doubtful ones. `appeals` withdraws ends of finished blocks.
"""

from hopfleet.evidence.ends import End
from hopfleet.planner.last_hops.census import Census

__all__ = ["Census", "End"]
