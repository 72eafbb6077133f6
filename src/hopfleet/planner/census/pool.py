"""Evidence that the prefixes behind one router share."""

from collections import Counter
from collections.abc import Mapping
from random import Random

from hopfleet.core.addresses import Address

ALL_ASKED = 32  # of a router's prefixes; after so many, the chance to be asked falls
LEAST_SHARE = 1 / 64  # so that a dozen of a busy router's are asked while any outage lasts
# A router has replies to spare for this share of the busiest one's prefixes, or for so many.
COOL, LEAST_COOL = 0.25, 128


class Pool:
    """One question, which each prefix could be asked at the price of a reply from its last hop.

    The more prefixes a router has the fewer are asked: some 450 of 20,000, at random.
    """

    def __init__(self, random: Random, identities: Mapping[Address, Address]) -> None:
        self._random, self._identities = random, identities
        self.counts: Counter[Address] = Counter()  # of prefixes, by router
        # By address, its part of those and under which router, since identities change.
        self._parts: dict[Address, tuple[int, Address]] = {}
        self._most = 0

    def spares(self, last_hop: Address, *, unless_cool: bool = False) -> bool:
        """Of its next prefix."""
        router = self._identities.get(last_hop, last_hop)
        part, former = self._parts.get(last_hop, (0, router))
        self._parts[last_hop] = part + 1, router
        self.counts[former] -= part
        count = self.counts[router] = self.counts[router] + part + 1
        self._most = max(self._most, count)
        chance = max(ALL_ASKED / count, LEAST_SHARE)
        is_cool = unless_cool and count <= max(COOL * self._most, LEAST_COOL)
        return not is_cool and self._random.random() >= chance
