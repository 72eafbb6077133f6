"""Where the unforeseen part of a footprint lands, judged by probes like it.

A pool stands for the routers that nobody named. Those that often answer its probes are added to
their footprints. As an account, it holds the likeliest of the rest to the reserve.
"""

import heapq
from operator import itemgetter

from hopfleet.budget._calendar import Account, Interface

# After n probes have missed a router, it is taken to get this many in every n.
UNSEEN = 6.0
NARROW_UNSEEN = 18.0  # in the planner's own pools, whose probes come in waves
# That router may be the inventory's tightest. But one that lies on no path must not set the pace.
MOST_UNSEEN_PRICE = 2.5
MEMORY_S = 3.0  # of a pool's trials: about as long as a slow reply takes to be heard
LEAST_DOUBT = 0.1  # even of a probe whose planner is sure
# Probes that a pool spaces evenly may have this part of a router's rate, even where its bucket is
# too small for any random arrivals.
EVEN_PART = 0.4
LEAST_TRIALS = 30.0  # that a pool remembers, however long ago

LEAST_SHARE = 0.04  # rarer routers are left out of footprints
LEAST_COUNT = 3  # and so are those that a wide pool has met less often
MOST_LIKELY = 6  # as in the booking loop
MOST_COUNTED = 64
IDLE_S = 60.0  # after which a pool is forgotten
FREED_AT_ONCE = 500


class Pool(Account):
    __slots__ = ("_counts", "_stale_at", "named")

    def __init__(self, reserve: float) -> None:
        self.slot_s = 1 / reserve
        self._counts: dict[Interface, float] = {}
        self.named: tuple[Interface, ...] = ()
        self._stale_at = 0.0  # trials

    def learn(self, face: Interface, price: float, least: float) -> None:
        """Count a reply that was not foreseen. `price` is how dear its router is just now, and
        `least` how often it must have come before it is named."""
        if self.trials > 2 * (kept := max(self.recent, LEAST_TRIALS)):
            self._forget(kept / self.trials)
        count = self._counts[face] = self._counts.get(face, 0.0) + 1
        if count < max(LEAST_SHARE * self.trials, least):
            self.left_out = max(self.left_out, 1 + (count - 1) * price)
        elif face not in self.named or self.trials >= self._stale_at:
            self.named += (face,) * (face not in self.named)
            self._choose()

    def _forget(self, part: float) -> None:
        counts = heapq.nlargest(MOST_COUNTED, self._counts.items(), key=itemgetter(1))
        self._counts = {face: count * part for face, count in counts}
        self.trials *= part
        self.passed *= part
        self.left_out *= part
        self._choose()

    def _choose(self) -> None:
        counts, least = self._counts, LEAST_SHARE * self.trials
        common = [(face, counts[face]) for face in self.named if counts.get(face, 0) >= least]
        common.sort(key=itemgetter(1), reverse=True)
        if len(common) > MOST_LIKELY:
            self.left_out = max(self.left_out, common[MOST_LIKELY][1])
        del common[MOST_LIKELY:]
        self.expect(common)
        self.named = tuple([face for face, _ in common])
        self._stale_at = 1.03 * self.trials


class Pools(dict[bytes, Pool]):
    """Two generations, so that idle pools go without a search. Those of frail routers stay."""

    def __init__(self, reserve: float, now: float) -> None:
        self._reserve = reserve
        self._older: dict[bytes, Pool] = {}
        self._idle: dict[bytes, Pool] = {}  # freed a few at a time, since all probes wait meanwhile
        self._aged_at = now

    def __missing__(self, key: bytes) -> Pool:
        pool = self[key] = self._older.pop(key) if key in self._older else Pool(self._reserve)
        return pool

    def age(self, now: float, may_be_frail: bool) -> bool:
        """Whether a new generation has begun."""
        for _ in range(min(FREED_AT_ONCE, len(self._idle))):
            self._idle.popitem()
        if now <= self._aged_at + IDLE_S:
            return False
        self._idle, self._older, self._aged_at = self._older, dict(self), now
        self.clear()
        for key, pool in self._older.items() if may_be_frail else ():
            if any(face.router.frail for face in pool.named):
                self[key] = pool
        return True

    def revise(self, reserve: float) -> None:
        self._reserve = reserve
        for pool in (*self.values(), *self._older.values()):
            pool.slot_s = 1 / reserve
