"""The ways in which a network changes while it runs."""

from enum import StrEnum

import msgspec


class Kind(StrEnum):
    LINK_DOWN = "link_down"
    LINK_UP = "link_up"
    METRIC = "metric"  # a link inside an AS gets this `cost`, both ways
    LOSS = "loss"  # a link drops this share of the probes, and again of their replies; 0 ends it
    REROUTED = "rerouted"  # the class is now announced through one other provider
    UNREACHABLE = "unreachable"  # the class's origin withdraws all its routes
    REACHABLE = "reachable"


class Transient(StrEnum):
    """What packets meet until routing has converged. `_forwarding.c` numbers these from 1."""

    LOOP = "loop"
    NO_ROUTE = "no_route"
    BLACK_HOLE = "black_hole"


class Change(msgspec.Struct, frozen=True):
    kind: Kind
    subject: int  # a link, or a routing class
    at_s: float = 0.0  # in a plan, after the first probe; in the log, by the emulator's clock
    transient: Transient | None = None
    transient_s: float = 0.0
    cost: int = 0
    loss: float = 0.0

    def __str__(self) -> str:
        subject = f"{'link' if self.is_of_link else 'class'} {self.subject}"
        after = f", after {self.transient_s:.1f} s of {self.transient}" if self.transient else ""
        after += f", {self.loss:.1%} each way" * (self.kind is Kind.LOSS)
        return f"{self.at_s:.3f} {self.kind}: {subject}{after}"

    @property
    def is_of_link(self) -> bool:
        return self.kind in (Kind.LINK_DOWN, Kind.LINK_UP, Kind.METRIC, Kind.LOSS)

    @property
    def settled_s(self) -> float:
        return self.at_s + self.transient_s

    @property
    def routed_s(self) -> float:
        """When the tables change. Until routing has converged, packets head for a failed link."""
        return self.settled_s if self.kind is Kind.LINK_DOWN and self.transient else self.at_s
