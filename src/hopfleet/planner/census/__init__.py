"""The census: every prefix's last hop, for little more than one reply from that router.

`block` gives each prefix to a vantage's `view` of its block. The view probes through an `asker`
until its `trace` holds up, and `opinions` makes sure that other vantages see no further.
"""

from hopfleet.planner.census.census import Census
from hopfleet.planner.census.trace import End

__all__ = ["Census", "End"]
