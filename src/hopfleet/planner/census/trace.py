"""What one flow has shown of the end of its path."""

from enum import Enum, auto
from typing import NamedTuple

from hopfleet.core.addresses import Address, is_identity
from hopfleet.core.findings import Ending
from hopfleet.core.probes import PORT_UNREACHABLE, Outcome, Result
from hopfleet.planner.constants import LONGEST_PATH, REFILL_S
from hopfleet.planner.probing import Flow


class End(NamedTuple):
    ending: Ending
    last_hop: Address | None
    hop: int
    vantage: int


class WayBack(Enum):
    """Whether a loop's first turn ends in the router before it, by probes toward both."""

    UNTOLD = auto()
    YES = auto()
    NO = auto()
    TORN = auto()  # they were answered, and make neither likelier


def is_from_host(result: Result, flow: Flow | None = None) -> bool:
    """For a reply other than Time Exceeded. A host may answer from any of its addresses. But a
    firewall may say that a port is unreachable too, and the `flow` may have met it as a router."""
    if result.outcome is Outcome.REACHED or result.responder == result.target:
        return True
    if result.outcome is not Outcome.UNREACHABLE or result.code != PORT_UNREACHABLE:
        return False
    met = flow.results.values() if flow else ()
    return not any(
        r.outcome is Outcome.TIME_EXCEEDED and r.responder == result.responder for r in met
    )


def distance(result: Result) -> int:
    """How far away the sender is at most, by what was left of the hop limit."""
    left = result.quoted_hop_limit
    return result.hop_limit - left + 1 if 0 < left <= result.hop_limit else result.hop_limit


class Trace:
    __slots__ = (
        "arrival",
        "asked_at",
        "awaited",
        "flow",
        "looked_past",
        "misses",
        "refusal",
        "routers",
        "sweeps",
        "top",
        "turn",
        "twin",
        "way_back",
    )

    def __init__(self, flow: Flow) -> None:
        self.flow = flow
        self.routers: dict[int, Address] = {}  # that said Time Exceeded, by hop
        self.top = 0  # the highest of those hops
        self.misses: dict[int, int] = {}  # probes that no router answered, by hop
        self.refusal: Result | None = None  # a router's Unreachable or Packet Too Big
        self.arrival: Result | None = None  # the nearest reply from the destination
        self.turn: range | None = None  # the hops of a loop's first turn
        self.way_back = WayBack.UNTOLD
        self.awaited = 0  # the hop limit of a probe that drew nothing, not even a late error
        self.looked_past = 0  # a hop, after which a predecessor has taken the long look
        self.twin: Address | None = None  # another vantage's last hop, which may be this one's
        self.asked_at = 0.0  # when a silence past the top was last put to the test again
        self.sweeps = 0  # that have done so since its router last spent a token

    def take(self, result: Result) -> None:
        hop = result.hop_limit
        if result.responder and result.outcome is Outcome.TIME_EXCEEDED:
            self.routers[hop] = result.responder
            self.top = max(self.top, hop)
        elif result.responder and not is_from_host(result, self.flow):
            self.refusal = result
        else:
            self.misses[hop] = self.misses.get(hop, 0) + 1
            if result.responder and not (
                self.arrival and distance(self.arrival) < distance(result)
            ):
                self.arrival = result
        if self.arrival and not is_from_host(self.arrival, self.flow):
            self.arrival, self.refusal = None, self.arrival

    @property
    def has_two_lengths(self) -> bool:
        """Whether a router has answered from as far as the destination, or at two hops."""
        if self.arrival is not None and distance(self.arrival) <= self.top:
            return True
        if len(self.routers) < 2 or not self.is_open():
            return False
        placed = (r for r in self.flow.results.values() if r.quoted_hop_limit == 1)
        met = [a for r in placed if (a := self.routers.get(r.hop_limit)) and self.names_router(a)]
        return len(set(met)) < len(met)

    def is_open(self) -> bool:
        """Whether only silence or the destination says that the top router is the last."""
        return 0 < self.top < LONGEST_PATH and not (self.refusal or self.turn)

    def ends_at(self, top: int) -> bool:
        """Whether it is open, and has come no further."""
        return self.top == top and self.is_open()

    def is_at_host(self) -> bool:
        """Whether the destination is right behind the top router."""
        return self.arrival is not None and distance(self.arrival) == self.top + 1

    def is_at_target(self) -> bool:
        """And has said so from its own address, for which no firewall is taken."""
        return (
            self.is_at_host()
            and self.arrival is not None
            and self.arrival.responder == self.flow.target
        )

    def period(self) -> int:
        """How many hops earlier the top router has answered too, or 0. The hop just before does
        not count: there, a router has forwarded an expired packet."""
        routers, top = self.routers, self.top
        again = [top - hop for hop in routers if hop < top - 1 and routers[hop] == routers[top]]
        return min(again, default=0)

    def has_lost_refusal(self) -> bool:
        """Whether a probe that went as far as the refusal, and waited for it, drew nothing."""
        if self.refusal is None:
            return False
        waited = self.awaited if self.is_late() else max(self.misses, default=0)
        return waited >= distance(self.refusal)

    def is_late(self) -> bool:
        return self.refusal is not None and self.refusal.rtt_ms > 1000 * REFILL_S

    def is_quoted(self) -> bool:
        """Whether the destination has said how much of the hop limit was left."""
        return (
            self.arrival is not None and 0 < self.arrival.quoted_hop_limit <= self.arrival.hop_limit
        )

    def is_rewritten(self) -> bool:
        """Whether something on the way has raised the hop limit, and so hides routers."""
        reply = self.refusal or self.arrival
        return reply is not None and reply.quoted_hop_limit > reply.hop_limit

    def names_router(self, address: Address) -> bool:
        return address != self.flow.target and is_identity(address)

    def end(self) -> End:
        """Of a path that does not loop."""
        vantage, routers, top = self.flow.vantage, self.routers, self.top
        if refusal := self.refusal:
            too_big = refusal.outcome is Outcome.PACKET_TOO_BIG
            ending = Ending.PACKET_TOO_BIG if too_big else Ending.UNREACHABLE
            met = [hop for hop, address in routers.items() if address == refusal.responder]
            if met and (min(met) < top or self.names_router(routers[top])):
                return End(ending, routers[top], top, vantage)
            return End(ending, refusal.responder, distance(refusal), vantage)
        if not top:
            return End(Ending.NO_REPLY, None, 0, vantage)
        if top >= LONGEST_PATH:
            return End(Ending.HOP_LIMIT, routers[top], top, vantage)
        return End(Ending.REACHED if self.arrival else Ending.DARK, routers[top], top, vantage)
