"""Noticing a router that is tighter than configured."""

import math

# A router that loses this many replies, and a far larger part than others do, is asked at half
# the rate at which it answered.
LOSSES = 3
MOST_USUAL_LOSS = 0.03
NEAR_SHARE = 0.2
LEAST_RATE = 2.0
SETTLE_S = 2.0  # until slots booked before have passed

# The rate then doubles this often, and twice as slowly after each further back-off.
FIRST_DOUBLING_S, MOST_DOUBLING_S = 16.0, 256.0
DOUBLINGS = 5


class BackOff:
    """A router that goes on losing replies at the lower rate is left alone for good: the cause is
    not its limit, but a bad link or a per-packet balancer with a silent branch."""

    __slots__ = ("_doubling_s", "_first", "_losses", "_relapses", "_since", "rate", "until")

    def __init__(self) -> None:
        self.rate = self.until = 0.0
        self._since, self._doubling_s = -math.inf, FIRST_DOUBLING_S / 2
        self._first = 0, 0.0  # replies and time at the first loss of those counted
        self._losses = self._relapses = 0

    def rate_at(self, now: float) -> float:
        return float(self.rate * 2 ** ((now - self._since) / self._doubling_s))

    def is_near(self, replies: int) -> bool:
        """Whether so many were lost lately that a back-off may follow."""
        return self._losses > 1 and self._losses > NEAR_SHARE * (replies - self._first[0])

    def give_up(self) -> None:
        self._relapses, self.until = LOSSES, 0.0

    def lose(self, replies: int, usual_loss: float, missed_at: float, now: float) -> None:
        if self._relapses >= LOSSES or missed_at < self._since + SETTLE_S:
            return
        if missed_at < self._since + self._doubling_s:
            self._relapses += 1
            if self._relapses >= LOSSES:
                self.give_up()
            return
        if not self._losses:
            self._first = replies, now
        self._losses += 1
        answered, elapsed_s = replies - self._first[0], now - self._first[1]
        usual_loss = min(usual_loss, MOST_USUAL_LOSS)
        if self._losses < LOSSES + 50 * usual_loss or elapsed_s < 0.5:
            return
        # Losses below the rate of the last back-off are no sign that it has been outgrown.
        if self._losses > (0.05 + 5 * usual_loss) * answered and answered >= self.rate * elapsed_s:
            self.rate, self._since = max(answered / elapsed_s / 2, LEAST_RATE), now
            self._doubling_s = min(2 * self._doubling_s, MOST_DOUBLING_S)
            self.until, self._relapses = now + DOUBLINGS * self._doubling_s, 0
        self._losses = 0
