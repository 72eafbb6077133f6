"""A shard's clock, read from the agent's."""

import math

# The assumption behind every slot: two monotonic clocks differ in rate by less than this. NTP
# slews each by at most 500 parts per million. Beyond it, probes can be late by the excess.
MAX_DRIFT = 1e-3


class ShardClock:
    """Bounds on the agent's time at which the shard's clock showed `reading`.

    A Grant was stamped after its Ask left and before it arrived. Each exchange narrows the bounds
    and drift widens them, so they stay about one shortest round trip apart. Nothing is assumed
    of wall clocks, or of the two directions being equally fast.
    """

    __slots__ = ("earliest", "latest", "reading")

    def __init__(self) -> None:
        self.reading, self.earliest, self.latest = 0.0, -math.inf, math.inf

    def observe(self, reading: float, asked_at: float, answered_at: float) -> None:
        elapsed = reading - self.reading
        slack = abs(elapsed) * MAX_DRIFT
        earliest, latest = self.earliest + elapsed - slack, self.latest + elapsed + slack
        if earliest > answered_at or latest < asked_at:  # a clock stood still, as in a paused VM
            earliest, latest = asked_at, answered_at
        self.reading = reading
        self.earliest = earliest if earliest > asked_at else asked_at
        self.latest = latest if latest < answered_at else answered_at

    def before(self, reading: float) -> float:
        """The last time at which the shard's clock has surely not passed `reading`."""
        ahead = reading - self.reading
        return self.earliest + ahead - abs(ahead) * MAX_DRIFT
