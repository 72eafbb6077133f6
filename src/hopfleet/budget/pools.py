"""Where the unforeseen part of a footprint lands, judged by probes like it.

A pool stands for the routers that nobody named. Those that often answer its probes are added to
their footprints. As an account, it holds the likeliest of the rest to the reserve. _pools.h
does the counting.
"""

from hopfleet.budget._calendar import Account

# After n probes have missed a router, it is taken to get this many in every n.
UNSEEN = 6.0
NARROW_UNSEEN = 18.0  # in the planner's own pools, whose probes come in waves
# Those probes are alike only as far as the planner can tell. So such a pool's rate grows no faster
# than the root of its results, counted in so many; probes that are sure count for more.
RAMP = 200.0
# That router may be the inventory's tightest. But one that lies on no path must not set the pace.
MOST_UNSEEN_PRICE = 2.5
MEMORY_S = 3.0  # of a pool's trials: about as long as a slow reply takes to be heard
MEMORY_TRIALS = 60  # at the starting rate, at least; or under a tight budget none would speed up
LEAST_DOUBT = 0.1  # even of a probe whose planner is sure
# Probes that a pool spaces evenly may have this part of a router's rate, even where its bucket is
# too small for any random arrivals.
EVEN_PART = 0.4

IDLE_S = 60.0  # after which a pool is forgotten
FREED_AT_ONCE = 500


class Pools:
    """Two generations, so that idle pools go without a search. Those of frail routers stay."""

    def __init__(self, reserve: float, now: float) -> None:
        self._reserve = reserve
        self._newer: dict[bytes, Account] = {}
        self._older: dict[bytes, Account] = {}
        self._idle: dict[bytes, Account] = {}  # freed a few at a time, as all probes wait meanwhile
        self._aged_at = now

    def __getitem__(self, key: bytes) -> Account:
        pool = self._older.pop(key, None) or self._newer.get(key) or Account()
        self._newer[key] = pool
        pool.slot_s = 1 / self._reserve
        return pool

    def age(self, now: float, may_be_frail: bool) -> bool:
        """Whether a new generation has begun."""
        for _ in range(min(FREED_AT_ONCE, len(self._idle))):
            self._idle.popitem()
        if now <= self._aged_at + IDLE_S:
            return False
        self._idle, self._older, self._newer, self._aged_at = self._older, self._newer, {}, now
        for key, pool in self._older.items() if may_be_frail else ():
            if pool.names_frail():
                self._newer[key] = pool
        return True

    def revise(self, reserve: float) -> None:
        self._reserve = reserve
        for pool in self._newer.values():
            pool.slot_s = 1 / reserve
