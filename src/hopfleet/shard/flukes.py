"""Refusals that a router on the way deals out at random, as a congested gateway does.

They say nothing of the target, and each would pass for a change of route. So a suspect refusal
reaches its planner only if its probe draws it again. It is suspect if it comes from the vantage's
own routers, from one that its flow has passed, or from one that has had such flukes. Where the
vantage's own router has lost a route and found it again, the repeats outlast an outage.
"""

from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field

from hopfleet.budget.pricing.agenda import Agenda
from hopfleet.budget.pricing.gauges import NEAR_HOPS
from hopfleet.budget.pricing.requests import Request, expired_from
from hopfleet.budget.pricing.responder_estimate import ResponderEstimate
from hopfleet.core.addresses import text
from hopfleet.core.bookings import ALIAS, LIVE
from hopfleet.core.probes import Outcome, Result
from hopfleet.evidence.outages import OUTAGE_S, got_through
from hopfleet.evidence.trace import distance, is_from_host
from hopfleet.planner.constants import OWN_HOPS, REFILL_S

STEADY_FROM = 3  # repeats that a router has refused too, after which one is enough
BELIEVED_S = 60.0  # for one vantage and origin, whose route may come back
IN_A_ROW = 8  # refusals that make a fitful router's stand; at 25%, one fluke in 16,000 does
NAMED_FROM = 5  # seconds with a fluke. The end of an outage makes one or two

_UNREACHABLE = Outcome.UNREACHABLE  # an enum is slow to ask


@dataclass(slots=True)
class _Refuser:
    """One address, with one code."""

    refused: int = 0  # repeats
    passed: int = 0
    is_tight: bool = False  # a repeat has drawn nothing, perhaps for want of a token
    flaps: bool = False  # a flow has got through that it was believed to refuse
    seconds: set[int] = field(default_factory=set)  # the first that had a fluke
    believed: dict[tuple[int, bytes], float] = field(default_factory=dict)  # by vantage and origin

    @property
    def is_fitful(self) -> bool:
        """Repeats that draw nothing are in neither count, and those are half of all."""
        return 4 * self.passed > self.refused


class Flukes:
    def __init__(
        self, responder_estimate: ResponderEstimate, flag: Callable[[int, str, str], None]
    ) -> None:
        self._responder_estimate, self._flag = responder_estimate, flag
        self._refusers: defaultdict[tuple[object, ...], _Refuser] = defaultdict(_Refuser)
        self._repeated: dict[Request, tuple[Result, int]] = {}  # its last refusal, and how many
        self._stopped: dict[tuple[object, ...], Result] = {}  # flows, at their vantage's own router
        self._again: Agenda[Request] = Agenda()

    def due(self, now: float) -> list[Request]:
        """The probes to send again."""
        return self._again.take_due(now)

    def doubts(self, request: Request, result: Result, now: float) -> bool:
        """Whether a result must be kept from its planner. Then its probe will be `due`."""
        last, count = self._repeated.pop(request, (None, 0)) if self._repeated else (None, 0)
        if last and _said(last) != _said(result):
            self._take_other(request.flow.vantage, last, result, now)
            count = 0
        if self._stopped and (stop := self._stopped.get(_flow(request))):
            self._take_after(request, stop, result)
        if result.outcome is not _UNREACHABLE or not self._is_suspect(request, result):
            return False
        refuser, is_live = self._refusers[_said(result)], request.flags & LIVE
        if (refuser.flaps and is_live) or self._believes(refuser, request, count, now):
            if distance(result) <= OWN_HOPS and not is_live and not refuser.flaps:
                self._stopped[_flow(request)] = result
            return False
        self._repeated[request] = result, count + 1
        pause_s = OUTAGE_S / (IN_A_ROW - 1) * refuser.flaps
        self._again.add(now + max(pause_s, REFILL_S * refuser.is_tight), request)
        return True

    def _take_after(self, request: Request, stop: Result, result: Result) -> None:
        """A later result of a flow that was stopped."""
        has_passed = got_through(result.outcome, result.code, result.responder == result.target)
        if has_passed and result.hop_limit >= min(stop.hop_limit, distance(stop) + 1):
            del self._stopped[_flow(request)]
            if not (refuser := self._refusers[_said(stop)]).flaps and stop.responder:
                refuser.flaps, refuser.believed = True, {}
                why = f"{text(stop.responder)} has lost routes for a while, so probes wait for them"
                self._flag(request.flow.vantage, "flaps", why)

    def _is_suspect(self, request: Request, refusal: Result) -> bool:
        """A late one ends a search for a neighbour, which fails for seconds on end."""
        sender, hops = refusal.responder, distance(refusal)
        if sender == refusal.target or refusal.rtt_ms > 1000 * REFILL_S:
            return False
        if request.flags & ALIAS and is_from_host(refusal):
            return False
        known = self._refusers.get(_said(refusal))
        return (
            hops <= OWN_HOPS or (known and known.is_fitful) or expired_from(request.flow, hops + 1)
        )

    def _believes(self, refuser: _Refuser, request: Request, repeats: int, now: float) -> bool:
        refuser.refused += repeats > 0
        way = request.flow.vantage, self._responder_estimate.origin(request.flow)
        is_steady = refuser.refused >= STEADY_FROM and not (refuser.is_fitful or refuser.flaps)
        if repeats + 1 >= (2 if is_steady else IN_A_ROW):
            refuser.believed[way] = now + BELIEVED_S
        return now < refuser.believed.get(way, now)

    def _take_other(self, vantage: int, refusal: Result, result: Result, now: float) -> None:
        """What the repeat of a refused probe has drawn."""
        refuser = self._refusers[_said(refusal)]
        if result.responder in (None, refusal.responder):
            refuser.is_tight |= not result.responder
            return
        refuser.passed += 1
        if len(refuser.seconds) < NAMED_FROM:
            refuser.seconds.add(int(now))
        elif refusal.responder and distance(refusal) <= NEAR_HOPS:
            why = f"{text(refusal.responder)} refuses its probes at random, so some go twice"
            self._flag(vantage, "flukes", why)


def _flow(request: Request) -> tuple[object, ...]:
    return request.flow.vantage, request.flow.target, request.flow.number


def _said(result: Result) -> tuple[object, ...]:
    return result.responder, result.outcome, result.code
