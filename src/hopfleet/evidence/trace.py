"""One flow's replies, sorted into routers, a refusal and the destination's answer."""

from collections.abc import Iterable
from dataclasses import dataclass, field
from enum import Enum, auto
from typing import Protocol

from hopfleet.core.addresses import Address, is_identity
from hopfleet.core.findings import Ending
from hopfleet.core.probes import PORT_UNREACHABLE, Method, Outcome, Result, distance_of

LONGEST_PATH = 48  # hops; few real paths reach 32

_NO_ROUTE = 0  # the code
_SUBNET_BYTES = 8
_AS_SILENT = 3  # misses, after which nobody asks a hop again


class Flow(Protocol):
    vantage: int
    target: Address
    results: dict[int, Result]  # the latest, by hop limit


@dataclass(slots=True)
class _SavedFlow:
    vantage: int
    target: Address
    results: dict[int, Result] = field(default_factory=dict)


class WayBack(Enum):
    """Whether a loop's first turn ends in the router before it, by probes toward both."""

    UNTOLD = auto()  # those routers cannot be probed
    YES = auto()
    NO = auto()
    LIKELY = auto()  # both ways end as the loop's way in does, as they would at a guard too
    OPEN = auto()  # they were answered, and did not tell
    TORN = auto()  # and only the second passed the router in between
    APART = auto()  # or each answered by a way of its own, from another distance

    @property
    def is_sure(self) -> bool:
        return self in (WayBack.YES, WayBack.NO)


def ending_by(outcome: int, code: int, *, from_target: bool, from_router: bool) -> Ending:
    """What a reply other than Time Exceeded says. A host may say from any of its addresses that a
    port is unreachable. But so may a firewall, which gives itself away by acting as a router."""
    if outcome == Outcome.REACHED or from_target:
        return Ending.REACHED
    if outcome == Outcome.PACKET_TOO_BIG:
        return Ending.PACKET_TOO_BIG
    return Ending.REACHED if code == PORT_UNREACHABLE and not from_router else Ending.UNREACHABLE


def is_from_host(result: Result, flow: Flow | None = None) -> bool:
    """The `flow` may have met its sender as a router. Hosts refuse only UDP in that way."""
    from_target, from_router = result.responder == result.target, result.method is not Method.UDP
    if flow and is_about_a_port(result) and not (from_target or from_router):
        from_router = any(may_be_refuser(each, result) for each in flow.results.values())
    ending = ending_by(
        result.outcome, result.code, from_target=from_target, from_router=from_router
    )
    return ending is Ending.REACHED


def is_about_a_port(result: Result) -> bool:
    return result.outcome is Outcome.UNREACHABLE and result.code == PORT_UNREACHABLE


def may_be_refuser(router: Result, refusal: Result) -> bool:
    """Whether a Time Exceeded and an Unreachable look like one router's, from any addresses.

    They come back alike, and from equally far, or one hop apart if it lowers the hop limit before
    it refuses. A reply from further on has crossed one more router. But a route is looked up
    before any hop limit, so the lack of one may be the next router's.
    """
    if router.outcome is not Outcome.TIME_EXCEEDED or refusal.responder is None:
        return False
    if router.responder == refusal.responder:
        return True
    if refusal.outcome is not Outcome.UNREACHABLE or refusal.code == _NO_ROUTE:
        return False
    is_beside_target = refusal.responder[:_SUBNET_BYTES] == refusal.target[:_SUBNET_BYTES]
    is_hosts = is_about_a_port(refusal) and is_beside_target
    if is_hosts or not (router.quoted_hop_limit and refusal.quoted_hop_limit):
        return False
    gap = distance(refusal) - router.hop_limit
    return gap in (0, 1) and router.reply_hop_limit == refusal.reply_hop_limit


def is_hosts_own(expired: Result, answer: Result) -> bool:
    """Of a Time Exceeded from the target's address, given the host's answer to a higher hop limit.
    A router that borrows the address is nearer than the host, and its replies cross fewer."""
    if expired.outcome is not Outcome.TIME_EXCEEDED or expired.responder != expired.target:
        return False
    if answer.outcome is Outcome.UNREACHABLE:
        return is_from_host(answer) and distance(answer) == expired.hop_limit
    is_alike = expired.reply_hop_limit == answer.reply_hop_limit
    return answer.outcome is Outcome.REACHED and expired.quoted_hop_limit == 1 and is_alike


def distance(result: Result) -> int:
    return distance_of(result.hop_limit, result.quoted_hop_limit)


class Trace:
    __slots__ = (
        "arrival",
        "flow",
        "is_fickle",
        "is_hosts_refusal",
        "misses",
        "refusal",
        "routers",
        "top",
        "turn",
        "way_back",
        "zeroes",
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
        self.is_fickle = False  # its replies have come by several ways
        self.is_hosts_refusal = False  # a Port Unreachable, whichever router it is like
        self.zeroes: tuple[int, ...] = ()  # the hops whose routers quoted a hop limit of 0

    @staticmethod
    def of(vantage: int, target: Address, results: Iterable[Result]) -> "Trace":
        """From one flow's results, in the order in which they came."""
        trace = Trace(_SavedFlow(vantage, target))
        for result in results:
            if result.responder or result.hop_limit not in trace.flow.results:
                trace.flow.results[result.hop_limit] = result
            trace.take(result)
        return trace

    def take(self, result: Result) -> None:
        hop, flow = result.hop_limit, None if self.is_hosts_refusal else self.flow
        if result.responder and result.outcome is Outcome.TIME_EXCEEDED:
            self.routers[hop] = result.responder
            self.top = max(self.top, hop)
            if not result.quoted_hop_limit:
                self.zeroes += (hop,)
        elif result.responder and not is_from_host(result, flow):
            if result.quoted_hop_limit or not self.refusal:
                self.refusal = result
        else:
            self.misses[hop] = self.misses.get(hop, 0) + 1
            if result.responder and not (
                self.arrival and distance(self.arrival) < distance(result)
            ):
                self.arrival = result
        if self.arrival and not is_from_host(self.arrival, flow):
            self.arrival, self.refusal = None, self.arrival

    def supposed_firewall(self) -> Address | None:
        """The source of a refusal that could be a host's, and has said no Time Exceeded."""
        refusal = self.refusal
        if refusal and is_from_host(refusal) and refusal.responder not in self.routers.values():
            return refusal.responder if self.top else None
        return None

    def drop_early(self) -> None:
        """A router that quotes a hop limit of 0, and not always, then answers for one before it
        which forwards expired packets. That hop is as good as silent."""
        routers = self.routers
        placed = {routers[hop] for hop in routers if hop not in self.zeroes} if self.zeroes else ()
        for hop in self.zeroes:
            if routers.get(hop) in placed:
                del routers[hop]
                self.misses[hop] = _AS_SILENT
        self.top = max(routers, default=0)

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

    def come_back_alike(self, first: int, second: int, entry: int = 0) -> bool | None:
        """Whether two replies a turn apart can be of one router, by the hop limits that they arrive
        with. Later turns show how much these change from turn to turn for one router. Hops before
        the loop's `entry` do not."""
        results, period = self.flow.results, second - first
        left = {hop: result.reply_hop_limit for hop, result in results.items() if result.responder}
        later = (hop for hop in left if hop >= max(first + 1, entry) and hop + period in left)
        steps = {left[hop + period] - left[hop] for hop in later}
        if len(steps) != 1 or not {first, second} <= left.keys():
            return None
        return left[second] - left[first] in steps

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
