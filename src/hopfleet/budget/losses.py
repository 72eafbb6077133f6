"""Plain loss, as against a limit's drops.

A router that has given no reply for a second is *calm*: it has a token under any limit that can be
learned. So a miss then is plain loss. Loss often has one cause for a whole network, which a busy
router's quiet neighbours show.
"""

import math
from collections import Counter, defaultdict

from hopfleet.budget.routers import BLOCK_BYTES, Router
from hopfleet.core.bookings import LONGEST_DELAY_S

MEMORY = 2_000  # replies
# Calm misses that make a router or its block lossy: in all, and for each calm reply.
LEAST_MISSES, LEAST_LOSS = 3, 0.05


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
        self._misses[router.identity[:BLOCK_BYTES]] += 1

    def review(self, router: Router) -> None:
        self._replies[router.identity[:BLOCK_BYTES]] += router.calm_replies - router.calm_counted
        router.calm_counted = router.calm_replies

    def is_lossy(self, router: Router) -> bool:
        block = router.identity[:BLOCK_BYTES]
        own = router.calm_misses, router.calm_replies
        counts = own, (self._misses[block], self._replies[block])
        return any(misses >= max(LEAST_MISSES, LEAST_LOSS * replies) for misses, replies in counts)


def was_calm(router: Router, sent_at: float) -> bool:
    if router.replies and not router.calm_replies:  # an earlier calendar heard them
        return False
    family = router.whole, *router.whole.hosted
    return all(each.was_calm(sent_at, sent_at + LONGEST_DELAY_S) for each in family)
