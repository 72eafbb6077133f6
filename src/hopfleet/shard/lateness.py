"""Refusals that take seconds, since their router first looks for the target.

RFC 4861 gives up after 3 s, and the probes that ask how a path ends wait that long. IOS XR takes
18 s, for which none waits on a guess. The agent reports such a refusal when it comes. Later probes
that will draw one wait for it, or each would pass for a silence and be followed by more. Every
silent end is asked past again after an outage's time, so by then the wait is known.
"""

from collections.abc import Callable

import pyarrow as pa

from hopfleet.budget.pricing.gauges import Gauges
from hopfleet.budget.pricing.requests import Request, expired_from
from hopfleet.budget.pricing.responder_estimate import ResponderEstimate
from hopfleet.core.addresses import Address
from hopfleet.core.probes import LATEST_REPLY_S, Result
from hopfleet.planner.constants import DISCOVERY_S, REFILL_S
from hopfleet.planner.probing import Flow

SPARE = 1.1  # times the slowest refusal so far
_STEADY_BYTES = 14  # of a target, which all flows toward its prefix share


class Lateness:
    def __init__(
        self, responder_estimate: ResponderEstimate, gauges: Gauges, note: Callable[..., None]
    ) -> None:
        self._responder_estimate, self._gauges, self._note = responder_estimate, gauges, note
        # The waits that they call for.
        self._prefixes: dict[bytes, float] = {}
        self._routers: dict[Address, float] = {}
        self._origins: dict[bytes, float] = {}

    def restore(self, saved: pa.Table) -> None:
        for row in zip(*(column.to_pylist() for column in saved.columns), strict=True):
            self._learn(*row)

    def take(self, refusal: Result, flow: Flow | None) -> None:
        """Its `flow` may have been forgotten, or a predecessor's."""
        seconds = min(refusal.rtt_ms / 1000, LATEST_REPLY_S)
        if seconds <= REFILL_S or not refusal.responder:
            return
        if seconds > DISCOVERY_S and not refusal.live:
            self._note("late_refusals", refusal.target, refusal.responder, seconds)
        self._learn(refusal.target, refusal.responder, seconds)
        if flow:
            _lengthen(self._origins, self._responder_estimate.origin(flow), seconds)

    def _learn(self, target: Address, router: Address, seconds: float) -> None:
        _lengthen(self._prefixes, target[:_STEADY_BYTES], seconds)
        _lengthen(self._routers, self._gauges.identities.get(router, router), seconds)

    def wait_s(self, request: Request) -> float:
        """What its refusal may take, or 0. Unless it asks to wait for one, both its prefix and its
        way must be known for that, or every silent router would cost as long."""
        flow, responder_estimate = request.flow, self._responder_estimate
        is_patient = request.wait_s >= DISCOVERY_S
        wait_s = self._prefixes.get(flow.target[:_STEADY_BYTES], 0.0)
        if not (wait_s or is_patient) or expired_from(flow, request.hop_limit):
            return 0.0
        last = responder_estimate.last_before(flow, request.hop_limit)
        if not is_patient:
            is_past = (last and last[0] in self._routers) or responder_estimate.refuser_of(request)
            return wait_s if is_past else 0.0
        if wait_s or flow.purpose is None:  # a user waits for a live trace
            return wait_s
        waits, key = (
            (self._routers, last[0]) if last else (self._origins, responder_estimate.origin(flow))
        )
        return waits.get(key, 0.0)


def _lengthen(waits: dict[bytes, float], key: bytes, seconds: float) -> None:
    """A probe that joins a search under way is refused sooner than the first."""
    waits[key] = max(waits.get(key, DISCOVERY_S), SPARE * seconds)
