"""A flow's trace, with what the census has asked of it so far."""

from collections.abc import Mapping, Sequence

from msgspec import structs

from hopfleet.core.addresses import Address
from hopfleet.core.probes import Outcome, Result
from hopfleet.evidence import rules, trace
from hopfleet.evidence.loss import Count
from hopfleet.evidence.trace import distance
from hopfleet.planner.constants import DISCOVERY_S, REFILL_S
from hopfleet.planner.probing import Flow


class Trace(trace.Trace):
    __slots__ = (
        "asked_at",
        "awaited",
        "earlier_flow",
        "has_quiet_look",
        "is_refused_elsewhere",
        "long_looks",
        "looked_past",
        "recovered",
        "repeats",
        "silences",
        "since",
        "sweeps",
        "twin",
    )

    flow: Flow

    def __init__(self, flow: Flow, since: float = 0.0) -> None:
        super().__init__(flow)
        self.since = since  # when it began, or when the last probe left that told more of its end
        self.earlier_flow: int | None = None  # the number of one that is in its loop sooner
        self.awaited = 0  # the hop limit of a probe that drew nothing, not even a late error
        self.silences: dict[int, int] = {}  # of the misses, those that drew nothing at all
        self.repeats: tuple[int, ...] = ()  # a hop for each router's reply after its first there
        self.recovered: tuple[int, ...] = ()  # the hops past which only a retry was answered
        self.long_looks = 1  # past the top, once it is finished
        self.looked_past = 0  # a hop, after which a predecessor has taken the long look
        self.twin: Address | None = None  # another vantage's last hop, which may be this one's
        self.asked_at = 0.0  # when a silence past the top was last put to the test again
        self.sweeps = 0  # that have done so since its router last spent a token
        self.has_quiet_look = False  # one of those came when its block was quiet
        self.is_refused_elsewhere = False  # the same prefix, for another vantage

    @staticmethod
    def so_far(flow: Flow, began: float) -> "Trace":
        trace = Trace(flow, began)
        trace.take_all(flow.results)
        return trace

    def take_all(self, results: Mapping[int, Result]) -> None:
        self.flow.results |= results
        for result in results.values():
            self.take(result)

    def take(self, result: Result) -> None:
        hop, known = result.hop_limit, (self.top, not self.refusal)
        is_new = hop > self.top and hop not in self.misses
        if hop in self.routers and result.outcome is Outcome.TIME_EXCEEDED:
            self.repeats += (hop,)
        super().take(result)
        if is_new or known != (self.top, not self.refusal):
            self.since = max(self.since, result.time)
        if not result.responder:
            self.silences[hop] = self.silences.get(hop, 0) + 1
        if not result.responder and round(result.wait_s, 3) >= DISCOVERY_S:  # saved in 32 bits
            self.awaited = max(self.awaited, hop)

    def copy(self, flow: Flow) -> "Trace":
        """For a flow that has drawn the same replies toward another target."""
        other = Trace(flow, self.since)
        for hop, result in self.flow.results.items():
            if responder := flow.target if result.responder == result.target else result.responder:
                own = {"target": flow.target, "flow": flow.number, "responder": responder}
                other.take_all({hop: structs.replace(result, **own)})
        other.misses, other.awaited = self.misses.copy(), self.awaited
        return other

    def count_silences(self, hops: Sequence[int], time: float, *, is_long: bool) -> None:
        """Of a second look, which a descent has taken."""
        self.misses |= {hop: self.misses.get(hop, 0) + 1 for hop in hops}
        self.asked_at, self.sweeps = time, int(bool(hops))
        self.long_looks += is_long

    @property
    def unanswered(self) -> int:
        """The highest hop limit of a probe that drew nothing."""
        return max(self.silences, default=0)

    def is_often_silent(self, hop: int) -> bool:
        """More often than lost replies explain."""
        return bool(rules.is_limited(self.silences.get(hop, 0), self.misses.get(hop, 0)))

    def returning(self, *hops: int) -> float:
        """The share of the probes at these hops that a router has answered. Some one has."""
        heard = sum((hop in self.routers) + self.repeats.count(hop) for hop in hops)
        return heard / (heard + sum(self.silences.get(hop, 0) for hop in hops))

    @property
    def arriving(self) -> Count:
        """The probes that went as far as the destination, which has answered."""
        assert self.arrival
        hops = [hop for hop in self.misses if hop >= distance(self.arrival)]
        lost = sum(self.silences.get(hop, 0) for hop in hops)
        return Count(sum(self.misses[hop] for hop in hops), lost)

    @property
    def gap(self) -> int:
        """The hops from its top router to the destination, if that has answered."""
        return distance(self.arrival) - self.top if self.arrival else 0

    @property
    def looped(self) -> set[Address]:
        """The addresses that name a router of its loop, if it has one."""
        later = (a for hop, a in self.routers.items() if self.turn and hop >= self.turn[0])
        return set(filter(self.names_router, later))

    def has_lost_refusal(self) -> bool:
        """Whether a probe that went as far as the refusal, and waited for it, drew nothing."""
        if self.refusal is None:
            return False
        waited = self.awaited if self.is_late() else max(self.misses, default=0)
        return waited >= distance(self.refusal)

    def is_late(self) -> bool:
        return self.refusal is not None and self.refusal.rtt_ms > 1000 * REFILL_S
