"""What one flow has shown of the end of its path."""

from collections.abc import Callable
from typing import NamedTuple

from hopfleet.core.addresses import Address, is_identity, share_a_link
from hopfleet.core.findings import Ending
from hopfleet.core.probes import PORT_UNREACHABLE, Outcome, Result
from hopfleet.plan.probing import Flow


class End(NamedTuple):
    ending: Ending
    last_hop: Address | None
    hop: int
    vantage: int


def is_from_host(result: Result) -> bool:
    """For a reply other than Time Exceeded. A host may answer from any of its addresses."""
    if result.outcome is Outcome.REACHED or result.responder == result.target:
        return True
    return result.outcome is Outcome.UNREACHABLE and result.code == PORT_UNREACHABLE


def distance(result: Result) -> int:
    """How far away the sender is at most, by what was left of the hop limit."""
    left = result.quoted_hop_limit
    return result.hop_limit - left + 1 if 0 < left <= result.hop_limit else result.hop_limit


class Trace:
    __slots__ = ("arrival", "flow", "guess", "misses", "refusal", "routers", "top", "turn")

    def __init__(self, flow: Flow, guess: Address | None = None) -> None:
        self.flow = flow
        self.guess = guess  # at the last hop
        self.routers: dict[int, Address] = {}  # that said Time Exceeded, by hop
        self.top = 0  # the highest of those hops
        self.misses: dict[int, int] = {}  # probes that no router answered, by hop
        self.refusal: Result | None = None  # a router's Unreachable or Packet Too Big
        self.arrival: Result | None = None  # the nearest reply from the destination
        self.turn: range | None = None  # the hops of a loop's first turn

    def take(self, result: Result) -> None:
        hop = result.hop_limit
        if result.responder is None:
            self.misses[hop] = self.misses.get(hop, 0) + 1
        elif result.outcome is Outcome.TIME_EXCEEDED:
            self.routers[hop] = result.responder
            self.top = max(self.top, hop)
        elif not is_from_host(result):
            self.refusal = result
        else:
            self.misses[hop] = self.misses.get(hop, 0) + 1
            if self.arrival is None or distance(result) < distance(self.arrival):
                self.arrival = result

    def names_router(self, address: Address) -> bool:
        return address != self.flow.target and is_identity(address)

    def is_rewritten(self) -> bool:
        """Whether something on the way has raised the hop limit, and so hides routers."""
        reply = self.refusal or self.arrival
        return reply is not None and reply.quoted_hop_limit > reply.hop_limit

    def is_at_host(self) -> bool:
        """Whether the destination's own quote puts it right behind the last router."""
        reply = self.arrival
        if reply is None or not 0 < reply.quoted_hop_limit <= reply.hop_limit:
            return False
        return distance(reply) == self.top + 1

    def period(self) -> int:
        """How many hops earlier the top router has answered too, or 0. The hop just before does
        not count: that is the sign of a router that forwards expired packets."""
        address = self.routers[self.top]
        again = [hop for hop, other in self.routers.items() if other == address]
        if len(again) == 1 or not self.names_router(address):
            return 0
        return min((self.top - hop for hop in again if self.top - hop > 1), default=0)

    def end(self, ends_at: Callable[[Address], int], router: Callable[[Address], Address]) -> End:
        vantage, routers, top = self.flow.vantage, self.routers, self.top
        if self.turn:
            hop = self._last_of_loop(self.turn, ends_at, router)
            return End(Ending.LOOP, routers[hop], hop, vantage)
        if refusal := self.refusal:
            too_big = refusal.outcome is Outcome.PACKET_TOO_BIG
            ending = Ending.PACKET_TOO_BIG if too_big else Ending.UNREACHABLE
            if any(hop < top and routers[hop] == refusal.responder for hop in routers):
                return End(ending, routers[top], top, vantage)
            return End(ending, refusal.responder, distance(refusal), vantage)
        if not top:
            return End(Ending.NO_REPLY, None, 0, vantage)
        return End(Ending.REACHED if self.arrival else Ending.DARK, routers[top], top, vantage)

    def _last_of_loop(
        self, turn: range, ends_at: Callable[[Address], int], router: Callable[[Address], Address]
    ) -> int:
        """The hop of the last router that is new to the path.

        In `a b c b c`, `c` is mostly the way back into the router of `a`. It is a new router if
        `b` answers from one address whichever way a packet comes. No one sign tells.
        """
        routers, results = self.routers, self.flow.results
        *earlier, last = (hop for hop in turn if hop in routers)
        way_in = turn[0] - 1
        if not earlier or last != turn[-1] or way_in not in routers:
            return last
        a, b, c = routers[way_in], routers[earlier[-1]], routers[last]
        if router(a) == router(c):
            return earlier[-1]
        # One router's replies come back with hop limits that differ alike from turn to turn.
        left = {hop: results[hop].reply_hop_limit for hop in results if results[hop].responder}
        steps = {
            left[hop + len(turn)] - left[hop]
            for hop in left
            if hop + len(turn) in left and hop > way_in
        }
        if (
            len(steps) == 1
            and {way_in, last} <= left.keys()
            and {left[last] - left[way_in]} != steps
        ):
            return last
        is_way_back = len(turn) > 2 or share_a_link(b, c)
        return last if ends_at(c) and not (ends_at(b) and is_way_back) else earlier[-1]
