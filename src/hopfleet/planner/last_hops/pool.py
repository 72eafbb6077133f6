"""Evidence that the prefixes behind one router share."""

from collections import Counter
from collections.abc import Mapping
from random import Random

from hopfleet.core.addresses import Address

LEAST_SHARE = 1 / 64  # so that a dozen of a busy router's are asked while any outage lasts


class Pool:
    """One question, which each prefix could be asked at the price of a reply from its last hop.

    The more prefixes a router has the fewer are asked, at random. The `first` all are.
    """

    def __init__(self, random: Random, identities: Mapping[Address, Address], first: int) -> None:
        self._random, self._identities, self._first = random, identities, first
        self._counts: Counter[Address] = Counter()  # of prefixes, by router
        # By address, its part of those and under which router, since identities change.
        self._parts: dict[Address, tuple[int, Address]] = {}

    def spares(self, last_hop: Address, sample: float = 0.0, coming: float = 0.0) -> bool:
        """Of its next prefix, after which so many are `coming`. A `sample` of all is wanted."""
        router = self._identities.get(last_hop, last_hop)
        part, former = self._parts.get(last_hop, (0, router))
        self._parts[last_hop] = part + 1, router
        self._counts[former] -= part
        count = self._counts[router] = self._counts[router] + part + 1
        chance = max(self._first / count, sample / (count + coming), LEAST_SHARE)
        return self._random.random() >= chance
