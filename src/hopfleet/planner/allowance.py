"""What optional steps may spend.

A round owes each prefix's end, one spine for each routing class, and the proofs of its links.
Whatever else it asks makes the map surer, and must not make the round much longer.
"""

from collections import Counter

from hopfleet.core.addresses import Address
from hopfleet.planner.probing import Prober

# A router gets optional probes until it has been asked for this share of the hottest one's load.
# So what the hottest gives beyond LEAST_LOAD_S is all required.
SHARE = 0.5
LEAST_LOAD_S = 90.0  # of replies at the router's own rate; a round's round trips take as long

# For each step of a block. The second lets a small block have all its prefixes checked closely.
PREFIX_PROBES, BLOCK_PROBES = 4, 512


def has_room(prober: Prober, router: Address) -> bool:
    """Whether a router may be asked an optional probe. Any of its addresses names it."""
    return prober.heat(router) <= SHARE or prober.load_s(router) <= LEAST_LOAD_S


class Allowance:
    """One block's. Each step has its own, so that none can leave a later one without."""

    def __init__(self, prober: Prober, prefixes: int) -> None:
        self._prober = prober
        self._spent: Counter[str] = Counter()
        self.probes = BLOCK_PROBES + PREFIX_PROBES * prefixes
        self.each = self.probes // max(prefixes, 1)  # for a step that treats all prefixes alike

    def take(self, step: str, *routers: Address, probes: int = 1) -> bool:
        """Whether a step may send probes that these routers would answer. They count as sent."""
        if self._spent[step] + probes > self.probes:
            return False
        if not all(has_room(self._prober, router) for router in routers):
            return False
        self._spent[step] += probes
        return True
