"""Plain loss, as against a limit's drops.

A router that has given no reply for a second is *calm*: it has a token under any limit that can be
learned. So a miss then is plain loss, or another piece of the router took the token. Loss is the
likelier cause where a good part of an address block has such misses.
"""

import math
from collections import Counter, defaultdict

from hopfleet.budget.routers import BLOCK_BYTES, Router
from hopfleet.core.bookings import LONGEST_DELAY_S

MEMORY = 2_000  # replies
# Calm misses that make a router lossy, or its block: in all, and for each calm reply.
ROUTER_MISSES, BLOCK_MISSES, LEAST_LOSS = 3, 5, 0.05
COUNTED_MISSES, COUNTED_REPLIES = 2, 20  # of each router, toward its block


class Losses:
    def __init__(self) -> None:
        self.usual = 0.0  # the fleet's misses for each reply
        self._usual_at = 0.0
        self._misses: Counter[bytes] = Counter()  # calm ones, by block
        self._replies: defaultdict[bytes, float] = defaultdict(float)

    def fade(self, replies: float) -> None:
        """`replies` are the fleet's so far."""
        self.usual *= math.exp((self._usual_at - replies) / MEMORY)
        self._usual_at = replies

    def count_usual(self) -> None:
        self.usual += 1 / MEMORY

    def count_calm(self, router: Router) -> None:
        router.calm_misses += 1
        is_counted = router.calm_misses <= COUNTED_MISSES and router.calm_replies < COUNTED_REPLIES
        self._misses[router.identity[:BLOCK_BYTES]] += is_counted

    def review(self, router: Router) -> None:
        replies = min(router.calm_replies, COUNTED_REPLIES)
        self._replies[router.identity[:BLOCK_BYTES]] += replies - router.calm_counted
        router.calm_counted = replies

    def is_among_lossy(self, router: Router) -> bool:
        block = router.identity[:BLOCK_BYTES]
        return self._misses[block] >= max(BLOCK_MISSES, LEAST_LOSS * self._replies[block])


def is_lossy(router: Router) -> bool:
    return router.calm_misses >= max(ROUTER_MISSES, LEAST_LOSS * router.calm_replies)


def was_calm(router: Router, sent_at: float) -> bool:
    if router.replies and not router.calm_replies:  # an earlier calendar heard them
        return False
    family = router.whole, *router.whole.hosted
    return all(each.was_calm(sent_at, sent_at + LONGEST_DELAY_S) for each in family)
