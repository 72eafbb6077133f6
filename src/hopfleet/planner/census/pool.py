"""Evidence that the prefixes behind one router share."""

from collections import Counter
from random import Random

from hopfleet.core.addresses import Address

ALL_ASKED = 32  # of a router's prefixes; after so many, the chance to be asked falls
LEAST_SHARE = 1 / 64  # so that a dozen of a busy router's are asked while any outage lasts


class Pool:
    """One question, which each prefix could be asked at the price of a reply from its last hop.

    The more prefixes a router has the fewer are asked: some 450 of 20,000, at random.
    """

    def __init__(self, random: Random) -> None:
        self._random = random
        self._counts: Counter[Address] = Counter()
        self._most = 0

    def spares(self, router: Address, cool: float = 0.0) -> bool:
        """Of its next prefix. Never while it has at most the `cool` share of the busiest one's."""
        count = self._counts[router] = self._counts[router] + 1
        self._most = max(self._most, count)
        chance = max(ALL_ASKED / count, LEAST_SHARE)
        return count > cool * self._most and self._random.random() >= chance
