"""Silences that a router may have dropped, from which the calendar learns its limits.

A miss is sure if its *twin*, a probe of the same flow that ends at the same router, was answered.
The planner has no use for most twins, so some are sent from here. Where a way wavers, a shorter
per-packet branch takes probes past a router, so no miss is sure beyond its nearest hop there.
"""

import math
from collections import defaultdict
from dataclasses import dataclass, field, replace

from hopfleet.budget.pricing.agenda import Agenda
from hopfleet.budget.pricing.booker import Booker
from hopfleet.budget.pricing.gauges import DEAF_PROBES, Gauges
from hopfleet.budget.pricing.requests import Request
from hopfleet.budget.pricing.responder_estimate import ResponderEstimate
from hopfleet.core.addresses import Address, is_identity
from hopfleet.core.bookings import ALIAS, BEYOND, LIVE, Miss
from hopfleet.core.probes import Outcome, Result, distance_of

REFILL_S = 1.0  # after which a twin finds a token, unless another probe took it
SUSPECT, PROBABLE = 0.1, 0.5  # chances of a router, from which on a silence is repeated, and told
# Twins are sent for as long as they pay at that router. After that a few probable silences still
# get one, since a flood may come later, or may have drowned the twins too.
VAIN_TWINS, SILENCES_FOR_TWIN = 4, 4
NEAREST_S = 120.0  # after which a route may have become longer
KEPT_FADINGS = 5  # without a silence there, after which a router's ways are forgotten
OUTAGE_S = 3.0  # without any reply to a vantage, which no bucket explains

# An enum is slow to ask.
_SILENCE, _EXPIRY, _REFUSAL = Outcome.UNANSWERED, Outcome.TIME_EXCEEDED, Outcome.UNREACHABLE


@dataclass(slots=True)
class _Hearing:
    """One vantage's. Times are those of slots."""

    heard_at: float = -math.inf
    silences: int = 0  # since then
    untold: list[Miss] = field(default_factory=list)  # until the next reply shows why
    outage: tuple[float, float] = (0.0, 0.0)  # the latest

    def hear(self, slot: float) -> list[Miss]:
        """Take a reply, and return the misses that can now be told."""
        if slot < self.heard_at:
            return []
        misses, self.untold = self.untold, []
        if self.silences >= DEAF_PROBES and slot > self.heard_at + OUTAGE_S:
            misses, self.outage = [], (self.heard_at, slot)
        self.heard_at, self.silences = slot, 0
        return misses

    def sift(self, miss: Miss, slot: float) -> list[Miss]:
        if slot > self.heard_at and self.silences >= DEAF_PROBES:
            self.untold += [miss] * (slot < self.heard_at + OUTAGE_S)
            return []
        return [] if self.outage[0] < slot < self.outage[1] else [miss]


class Misses:
    def __init__(
        self, booker: Booker, gauges: Gauges, responder_estimate: ResponderEstimate
    ) -> None:
        self._booker, self._gauges, self._responder_estimate = booker, gauges, responder_estimate
        self.twins: list[Request] = []  # for the dispatcher to take
        self._hearing: defaultdict[int, _Hearing] = defaultdict(_Hearing)
        self._vain: defaultdict[Address, float] = defaultdict(float)  # twins, by identity
        self._nameless: dict[tuple[int, int], Address] = {}  # by vantage and hop; in no footprint
        # For addresses that have missed, by way: the nearest hop that they answered, and when.
        self._nearest: dict[Address, dict[tuple[int, bytes], tuple[int, float]]] = {}
        self._missing: dict[Address, int] = {}  # the fadings that each of those has left
        self._wavering: set[tuple[int, bytes]] = set()  # ways on which one flow took two paths
        self._due: Agenda[tuple[int, Result | None]] = Agenda()  # ids, with each earlier twin
        # In two generations, by the last one's id: the silences in a row at one hop of a flow.
        self._open: tuple[dict[int, list[Request]], dict[int, list[Request]]] = ({}, {})
        self._answered: tuple[dict[int, Result], dict[int, Result]] = ({}, {})  # their twins

    def fade(self) -> None:
        self._open, self._answered = ({}, self._open[0]), ({}, self._answered[0])
        self._nearest = {each: self._nearest[each] for each in self._missing}
        self._missing = {each: n - 1 for each, n in self._missing.items() if n}

    def tick(self, now: float) -> None:
        for probe_id, twin in self._due.take_due(now):
            if silences := self._open[0].get(probe_id) or self._open[1].get(probe_id):
                request = silences[-1]
                results = [twin] if twin and twin.responder else request.flow.results.values()
                reply = next((r for r in results if _ends_alike(r, request.hop_limit)), None)
                if reply is None:
                    self._suspect(probe_id, request)
                elif reply.rtt_ms < 1000 * REFILL_S:  # or this one's may be late too
                    self._confirm(probe_id, request, reply)

    def take(self, request: Request, result: Result, router: Address | None) -> None:
        """Call before the result goes into its flow."""
        results, hop = request.flow.results, result.hop_limit
        twin = results.get(hop)
        if result.responder:
            self._booker.misses += self._hearing[request.flow.vantage].hear(request.slot)
        if result.outcome is _EXPIRY:
            before, after = results.get(hop - 1), results.get(hop + 1)
            is_shifted = _is_hop_at(router, before) or _is_hop_at(router, after)
            if is_shifted or (twin and twin.responder not in (None, result.responder)):
                self._wavering.add(self._way(request))
            place = request.flow.vantage, result.hop_limit
            self._nameless.pop(place, None)
            if router and not is_identity(router):
                self._nameless[place] = router
            elif router in self._nearest and not self._is_nearer(request, router):
                self._nearest[router][self._way(request)] = result.hop_limit, request.slot
        if result.outcome is _SILENCE:
            request.missed_at = None
            hearing = self._hearing[request.flow.vantage]
            hearing.silences += request.slot > hearing.heard_at
            if twin and not twin.responder:  # a wave's replies all come before its silences
                twin = self._answered[0].get(twin.id) or self._answered[1].get(twin.id, twin)
            if twin and twin.responder:
                self._answered[0][result.id] = twin
            self._open[0][result.id] = [*(self.forget(twin.id) if twin else ()), request]
            self._due.add(request.slot + REFILL_S, (result.id, twin))
        elif _is_refusal(result):
            for other in request.flow.results.values():
                if not other.responder and _ends_alike(result, other.hop_limit):
                    self._confirm(other.id, request, result)
        elif twin and not twin.responder:
            self._confirm(twin.id, request, result)

    def forget(self, probe_id: int) -> list[Request]:
        return self._open[0].pop(probe_id, None) or self._open[1].pop(probe_id, [])

    def _confirm(self, probe_id: int, last: Request, reply: Result) -> None:
        """A probe that left after the `last` may yet draw a late error."""
        router = self._responder_estimate.spender(last.flow, reply)
        for request in self.forget(probe_id):
            if router and request.slot <= last.slot:
                if is_sure := _is_refusal(reply) or not self._is_beyond(request, router):
                    self._vain.pop(self._gauges.identities.get(router, router), None)
                self._tell(request, router, _is_refusal(reply), is_sure)

    def _suspect(self, probe_id: int, request: Request) -> None:
        flow, hop = request.flow, request.hop_limit
        chance, address = max([(c, a) for a, c in request.footprint if a], default=(0, None))
        if address and chance <= PROBABLE:  # parallel links divide one router's
            chance = sum(c for a, c in request.footprint if a and self._gauges.are_one(a, address))
        if chance <= PROBABLE and (flow.vantage, hop) in self._nameless:
            chance, address = 1.0, self._nameless[flow.vantage, hop]
        if refuser := self._responder_estimate.refuser_of(request):
            chance, address = 1.0, refuser
            request.flags |= BEYOND
        if not address or chance < SUSPECT or request.flags & (ALIAS | LIVE):
            return
        if not self._responder_estimate.may_have_dropped(request, address):
            return
        if chance > PROBABLE:
            self._tell(request, address, bool(request.flags & BEYOND), is_sure=False)
        elif self._gauges.learned_rate(address):  # its slots are dear
            return
        silence, router = flow.results.get(hop), self._gauges.identities.get(address, address)
        if request.is_twin or not silence or silence.id != probe_id:
            return
        if self._vain[router] > VAIN_TWINS - 1:
            self._vain[router] -= (chance > PROBABLE) / SILENCES_FOR_TWIN
            return
        self._vain[router] += 1
        twin = Request()
        twin.step = "twin"
        twin.flow = replace(flow, rank=-1, results=dict(flow.results))  # ahead of a flood
        twin.hop_limit, twin.wait_s, twin.footprint = hop, request.wait_s, ((address, 1.0),)
        twin.streams, twin.flags = self._responder_estimate.sort(
            flow, hop, twin.footprint, ("twin",)
        )
        twin.flags |= request.flags & BEYOND
        self.twins.append(twin)

    def _way(self, request: Request) -> tuple[int, bytes]:
        return request.flow.vantage, self._responder_estimate.origin(request.flow)

    def _is_beyond(self, request: Request, router: Address) -> bool:
        self._nearest.setdefault(router, {})
        self._missing[router] = KEPT_FADINGS
        if any(
            reply.responder == router and hop < request.hop_limit and not _is_refusal(reply)
            for hop, reply in request.flow.results.items()
        ):
            return True
        return self._way(request) in self._wavering and self._is_nearer(request, router)

    def _is_nearer(self, request: Request, router: Address) -> bool:
        heard = self._nearest[router].get(self._way(request))
        return bool(heard and heard[0] < request.hop_limit and request.slot < heard[1] + NEAREST_S)

    def _tell(self, request: Request, router: Address, refused: bool, is_sure: bool) -> None:
        if request.missed_at is None:  # the same time each time, whatever the clocks do meanwhile
            request.missed_at = self._booker.on_calendar(request.slot)
        if request.missed_at is not None:
            miss = router, request.missed_at, request.flow.vantage, refused, is_sure
            told = self._hearing[request.flow.vantage].sift(miss, request.slot)
            self._booker.misses += told
            if told and is_sure and self._way(request) in self._wavering:
                self._booker.wavering.append(router)


def _is_hop_at(router: Address | None, result: Result | None) -> bool:
    return result is not None and result.outcome is _EXPIRY and result.responder == router


def _is_refusal(result: Result) -> bool:
    return result.outcome is _REFUSAL


def _ends_alike(result: Result, hop_limit: int) -> bool:
    """Whether a probe of its flow with that hop limit ends at its sender."""
    if _is_refusal(result):
        return hop_limit > distance_of(result.hop_limit, result.quoted_hop_limit) or (
            hop_limit >= result.hop_limit
        )
    return result.responder is not None and hop_limit == result.hop_limit
