"""Evidence that the prefixes behind one router share."""

from collections import Counter
from collections.abc import Mapping
from random import Random

from hopfleet.core.addresses import Address

ALL_ASKED = 32  # of a router's prefixes; after so many, the chance to be asked falls
LEAST_SHARE = 1 / 64  # so that a dozen of a busy router's are asked while any outage lasts


class Pool:
    """One question, which each prefix could be asked at the price of a reply from its last hop.

    The more prefixes a router has the fewer are asked: some 450 of 20,000, at random.
    """

    def __init__(self, random: Random, identities: Mapping[Address, Address]) -> None:
        self._random, self._identities = random, identities
        self.counts: Counter[Address] = Counter()  # of prefixes, by router
        # By address, its part of those and under which router, since identities change.
        self._parts: dict[Address, tuple[int, Address]] = {}

    def spares(self, last_hop: Address) -> bool:
        """Of its next prefix."""
        router = self._identities.get(last_hop, last_hop)
        part, former = self._parts.get(last_hop, (0, router))
        self._parts[last_hop] = part + 1, router
        self.counts[former] -= part
        count = self.counts[router] = self.counts[router] + part + 1
        return self._random.random() >= max(ALL_ASKED / count, LEAST_SHARE)
