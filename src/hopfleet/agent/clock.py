"""A shard's clock, read from the agent's."""

import math

# The assumption behind every slot: two monotonic clocks differ in rate by less than this. NTP
# slews each by at most 500 parts per million. Beyond it, probes can be late by the excess.
MAX_DRIFT = 1e-3


class ShardClock:
    """Bounds on how far the agent's clock is ahead of the shard's.

    No message arrives before it was sent. Each one narrows the bounds and drift widens them, so
    they stay about one shortest round trip apart. Nothing is assumed of wall clocks.
    """

    __slots__ = ("_at", "_least", "_most")

    def __init__(self) -> None:
        self._at, self._least, self._most = 0.0, -math.inf, math.inf

    def observe(self, asked_at: float, heard_at: float, granted_at: float, now: float) -> None:
        """An Ask's way up and a later Grant's way down. The middle two are the shard's times."""
        least, most = asked_at - heard_at - (now - asked_at) * MAX_DRIFT, now - granted_at
        slack = (now - self._at) * MAX_DRIFT
        # Bounds that contradict each other show that a clock stood still, as in a paused VM.
        if self._least - slack <= most and self._most + slack >= least:
            least, most = max(least, self._least - slack), min(most, self._most + slack)
        self._at, self._least, self._most = now, least, most

    @property
    def doubt_s(self) -> float:
        return abs(self._most - self._least)

    @property
    def offset_s(self) -> float:
        """Exact if both ways are equally fast, and never wrong by more than half the doubt."""
        return (self._least + self._most) / 2
