"""A flow's trace, with what the census has asked of it so far."""

from hopfleet.core.addresses import Address
from hopfleet.planner.constants import REFILL_S
from hopfleet.planner.probing import Flow
from hopfleet.topology import trace
from hopfleet.topology.trace import distance


class Trace(trace.Trace):
    __slots__ = (
        "asked_at",
        "awaited",
        "earlier_flow",
        "is_refused_elsewhere",
        "long_looks",
        "looked_past",
        "sweeps",
        "twin",
    )

    flow: Flow

    def __init__(self, flow: Flow) -> None:
        super().__init__(flow)
        self.earlier_flow: int | None = None  # the number of one that is in its loop sooner
        self.awaited = 0  # the hop limit of a probe that drew nothing, not even a late error
        self.long_looks = 1  # past the top, once it is finished
        self.looked_past = 0  # a hop, after which a predecessor has taken the long look
        self.twin: Address | None = None  # another vantage's last hop, which may be this one's
        self.asked_at = 0.0  # when a silence past the top was last put to the test again
        self.sweeps = 0  # that have done so since its router last spent a token
        self.is_refused_elsewhere = False  # the same prefix, for another vantage

    def has_lost_refusal(self) -> bool:
        """Whether a probe that went as far as the refusal, and waited for it, drew nothing."""
        if self.refusal is None:
            return False
        waited = self.awaited if self.is_late() else max(self.misses, default=0)
        return waited >= distance(self.refusal)

    def is_late(self) -> bool:
        return self.refusal is not None and self.refusal.rtt_ms > 1000 * REFILL_S
