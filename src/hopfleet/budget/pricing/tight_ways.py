"""Very tight listed routers, placed by their replies in this round and in the last map.

They bear no surprise, and a planner may well expect another router there. So a doubtful probe pays
a slot if one has answered toward its origin, and has answered its vantage at that hop.
"""

from collections import defaultdict
from collections.abc import Callable

import numpy as np

from hopfleet.budget.pricing.last_hops import TIGHT_RATE
from hopfleet.core.addresses import Address
from hopfleet.core.arrays import NONE
from hopfleet.core.bookings import Chances
from hopfleet.core.job import Job
from hopfleet.mapfile.index import high
from hopfleet.maps.reader import Map

# Probes of an origin that may pay: at first, and for each reply. Only a small part of a large
# origin may lie behind the router, and the rest must not wait for it.
FIRST_PAYERS, PAYERS_PER_REPLY = 32, 3


class TightWays:
    def __init__(self) -> None:
        self.routers: dict[Address, Address] = {}  # the first address of each one's
        self._payers: defaultdict[bytes, dict[Address, int]] = defaultdict(dict)  # by origin
        self._hops: defaultdict[tuple[Address, int | None], set[int]] = defaultdict(set)

    def revise(self, job: Job) -> None:
        tight = (it for it in job.inventory if it.budget.rate < job.settings.budget.rate)
        unplaced = (it for it in tight if it.budget.rate <= TIGHT_RATE and not it.toward)
        self.routers = {address: it.addresses[0] for it in unplaced for address in it.addresses}

    def recall(self, job: Job, last: Map, origin_of: Callable[[int], bytes]) -> None:
        ids = last.address_ids(np.array(list(self.routers), "S16"))
        routers = dict(zip(ids.tolist(), self.routers.values(), strict=True))
        vantages, prefixes = (
            {old: n for n, old in enumerate(it.tolist())} for it in last.ids_of(job)
        )
        replies = last.index.replies
        rows = np.flatnonzero(np.isin(replies.address, ids[ids != NONE]))
        seen = (
            replies.address[rows],
            high(replies.key[rows]),
            replies.vantage(rows),
            replies.hop(rows),
        )
        for address, prefix, vantage, hop in zip(*(each.tolist() for each in seen), strict=True):
            if prefix in prefixes and vantage in vantages:
                self._see(routers[address], origin_of(prefixes[prefix]), vantages[vantage], hop)

    def take(self, responder: Address, origin: bytes, vantage: int, hop: int) -> None:
        if router := self.routers.get(responder):
            self._see(router, origin, vantage, hop)
            self._payers[origin][router] += PAYERS_PER_REPLY

    def charge(self, origin: bytes, vantage: int, hop: int) -> Chances:
        """The precautions. A vantage that has not met a router may do so where any other has."""
        payers, hops = self._payers.get(origin, {}), self._hops
        due = [it for it in payers if payers[it] and hop in hops.get((it, vantage), hops[it, None])]
        for router in due:
            payers[router] -= 1
        return tuple((router, -1.0) for router in due)

    def _see(self, router: Address, origin: bytes, vantage: int, hop: int) -> None:
        self._payers[origin].setdefault(router, FIRST_PAYERS)
        self._hops[router, vantage].add(hop)
        self._hops[router, None].add(hop)
