"""Whether a router's misses depend on how fast it answers.

A limit drops replies only while the router is *strained*: it answers about as fast as the limit
allows. A bad link or a per-packet balancer causes misses at any rate. So this tells a limit from
them, whatever excuse the router has.
"""

import math
from bisect import bisect
from collections import deque

BEFORE_S, AFTER_S = 0.5, 1.0  # a probe's slot, in which the replies to its rivals are heard
LEAST_STRAIN, MOST_STRAIN = 2 / 3, 1.5  # of the rate. A router that is held to it gets a half.
KEPT_REPLIES = 256  # a miss is known some seconds late
# So many misses of one kind decide, beyond these for each reply.
DECIDING_MISSES, STRAINED_MISSES, SLACK_MISSES = 6, 0.05, 0.1


class Strain:
    def __init__(self, rate: float, burst: float) -> None:
        self._rate, self._burst = rate, burst
        self._heard: deque[float] = deque(maxlen=KEPT_REPLIES)
        self._full_at = -math.inf  # a bucket of that rate and burst
        self.balance = 0.0  # strained misses, less slack ones

    @property
    def shows_limit(self) -> bool:
        return self.balance >= DECIDING_MISSES

    @property
    def shows_loss(self) -> bool:
        return self.balance <= -DECIDING_MISSES

    def hear(self, now: float) -> bool:
        """Whether this reply outruns the rate."""
        self._full_at = max(self._full_at, now) + 1 / self._rate
        self._heard.append(now)
        has_outrun = self._full_at > now + self._burst / self._rate
        if self.balance < 0:
            self.balance = min(self.balance + SLACK_MISSES, 0)
        else:
            self.balance = 0 if has_outrun else max(self.balance - STRAINED_MISSES, 0)
        # What it has outrun must not count for long after it has slowed down.
        self._full_at = min(self._full_at, now + self._burst / self._rate)
        return has_outrun

    def miss(self, at: float, weight: float) -> None:
        heard = self._heard
        if not heard or heard[0] > at - BEFORE_S:
            return
        rate = (bisect(heard, at + AFTER_S) - bisect(heard, at - BEFORE_S)) / (BEFORE_S + AFTER_S)
        if rate < LEAST_STRAIN * self._rate:
            self.balance = max(self.balance - weight, -DECIDING_MISSES)
        elif rate <= MOST_STRAIN * self._rate:
            self.balance = min(self.balance + weight, DECIDING_MISSES)
