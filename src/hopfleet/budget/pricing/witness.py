"""What results tell the calendar: who answered, and from how far."""

from collections import defaultdict

from msgspec import structs

from hopfleet.budget.pricing.agenda import Agenda
from hopfleet.budget.pricing.booker import Booker
from hopfleet.budget.pricing.discovery import DISCOVERY_S, Discovery
from hopfleet.budget.pricing.gateways import Gateways
from hopfleet.budget.pricing.gauges import Gauges
from hopfleet.budget.pricing.misses import Misses
from hopfleet.budget.pricing.requests import Request, is_late_refusal, spender
from hopfleet.budget.pricing.responder_estimate import SURE, ResponderEstimate
from hopfleet.budget.pricing.shadows import Shadows
from hopfleet.core.addresses import BLOCK_BYTES, Address
from hopfleet.core.bookings import ALIAS, COPY, LATE_S, NO_CLAIM, PRESUMED, shadow
from hopfleet.core.probes import ADDRESS_UNREACHABLE, Method, Outcome, Result
from hopfleet.planner.probing import Flow

LONGEST_S = 15.0  # that a silence waits for its flow to show the router before it
MEMORY_S = 20.0
FLOOD = 19  # unforeseen replies in the time of two bursts; fewer come by chance
DIVERTED_S = 8.0  # until the silences of its drops have been told, and have faded
REST_S = 1.0  # after a flood, which may have used up the router's whole sliding second

# An enum is slow to ask.
_SILENCE, _EXPIRY, _REFUSAL = Outcome.UNANSWERED, Outcome.TIME_EXCEEDED, Outcome.UNREACHABLE


class Witness:
    def __init__(
        self,
        booker: Booker,
        gauges: Gauges,
        responder_estimate: ResponderEstimate,
        discovery: Discovery,
        now: float,
        gateways: Gateways | None = None,
    ) -> None:
        self._discovery, self._gateways = discovery, gateways
        self._booker, self._gauges, self._responder_estimate = booker, gauges, responder_estimate
        self._misses = Misses(booker, gauges, responder_estimate)
        self.repeats = self._misses.twins  # for the dispatcher to take
        self._forget_at, self._shadows = now, Shadows()
        self._silent: Agenda[tuple[int, bool, Request]] = Agenda()
        self._unanswered: tuple[dict[int, Request], dict[int, Request]] = ({}, {})
        # The origins of unforeseen replies, by router and time.
        self._unnamed: defaultdict[tuple[Address, int], list[bytes]] = defaultdict(list)
        self._answered_late: set[int] = set()

    def tick(self, now: float) -> None:
        self._misses.tick(now)
        for probe_id, is_new, request in self._silent.take_due(now):
            if probe_id in self._answered_late:
                continue
            if not self._tell_silence(request, now, is_new):
                self._silent.add(now + LATE_S, (probe_id, False, request))
        if diverted := self._responder_estimate.diverted:
            self._responder_estimate.diverted = {
                origin: at for origin, at in diverted.items() if at > now
            }
        if now >= self._forget_at:
            self._forget_at = now + MEMORY_S
            self._unanswered = ({}, self._unanswered[0])
            self._answered_late.intersection_update(each[0] for each in self._silent)
            self._unnamed.clear()
            self._misses.fade()
            self._shadows.fade()
            self._gauges.fade()
            self._responder_estimate.fade()

    def take(self, request: Request, result: Result, now: float) -> None:
        """Call before the result goes into its flow."""
        flow, twin = request.flow, request.flow.results.get(result.hop_limit)
        router, request.is_twin = self._responder_estimate.spender(flow, result), twin is not None
        self._gauges.take(flow, result, router, now)
        self._misses.take(request, result, router)
        if result.outcome is _SILENCE:
            self._unanswered[0][result.id] = request
            self._discovery.take_timeout(request)
            # A late error takes as long to get here as this result did.
            due = now + DISCOVERY_S
            if request.wait_s:
                due = now + max(DISCOVERY_S - max(request.wait_s - self._gauges.wait_s, 0), 0)
            self._silent.add(max(due, request.slot + LATE_S), (result.id, True, request))
            return
        is_hop, is_refused = result.outcome is _EXPIRY, result.outcome is _REFUSAL
        payer = self._payer(flow, result, router) if is_refused else router
        refusal = self._refusal(flow, result, payer) if is_refused else False
        self._tell(request, payer, refusal, result.rtt_ms, result.reply_hop_limit * is_hop)
        if is_refused:
            self._responder_estimate.take_refusal(flow, result)
            if result.code == ADDRESS_UNREACHABLE:
                self._take_failure(flow, result, payer)
        self._discovery.release(request)
        if not router:
            self._responder_estimate.take_passage(request, is_answered=True)
            self._discovery.take_passage(request)
            if (last := self._shadows.take_host(flow, result)) and last.responder:
                self._take_last_hop(flow, last.responder)
        if router and not (request.footprint and request.footprint[0][0] == router):
            self._watch_for_overrun(router, request)
            self._responder_estimate.take_reply(request, router)
        if router and is_hop and not request.flags & ALIAS:
            self._responder_estimate.take_hop(flow, result)
            self._discovery.take_hop(flow, request.hop_limit)
            if twin and twin.responder not in (None, result.responder):
                self._discovery.take_wavering(flow)
            if self._shadows.is_before_host(flow, request.hop_limit):
                self._take_last_hop(flow, router)

    def take_fluke(self, request: Request, refusal: Result) -> None:
        """It has cost its sender a token, and says nothing else."""
        self._tell(request, refusal.responder, True, refusal.rtt_ms)

    def take_late(self, vantage: int, result: Result) -> Flow | None:
        """Returns its flow, unless that is forgotten."""
        self._gauges.take_late(vantage, result)
        self._misses.forget(result.id)
        request, refused = self._forget(result), is_late_refusal(result)
        if router := spender(result, self._responder_estimate.is_router(result.target)):
            self._answered_late.add(result.id)
            self._gauges.count(router, vantage)
        if request and refused:
            router = self._payer(request.flow, result, router)
        if request and result.code == ADDRESS_UNREACHABLE:
            self._take_failure(request.flow, result, router)
            self._responder_estimate.take_refusal(
                request.flow, structs.replace(result, outcome=Outcome.UNREACHABLE)
            )
        if request and router:
            refusal = refused and self._refusal(request.flow, result, router)
            self._tell(request, router, refusal, result.rtt_ms)
        elif router:
            self._booker.answers.append((NO_CLAIM, router, vantage, refused, 0.0, 0, 0))
        return request.flow if request else None

    def take_copy(self, vantage: int, result: Result) -> None:
        if router := spender(result, self._responder_estimate.is_router(result.target)):
            self._booker.answers.append((COPY, router, vantage, False, 0.0, 0, 0))

    def _take_last_hop(self, flow: Flow, router: Address) -> None:
        identity = self._gauges.identities.get(router, router)
        self._shadows.take_last_hop(identity, self._responder_estimate.origin(flow))

    def _watch_for_overrun(self, router: Address, request: Request) -> None:
        """The calendar will hear of it only a round trip later."""
        budget, slot = self._responder_estimate.usual, request.slot
        identity = self._gauges.identities.get(router, router)
        latest = self._unnamed[identity, moment := int(slot * budget.rate / budget.burst)]
        latest.append(self._responder_estimate.origin(request.flow))
        before = self._unnamed.get((identity, moment - 1), [])
        if len(latest) + len(before) >= max(2 * budget.burst - 1, FLOOD):
            self._booker.halt(until=slot + REST_S)
            self._responder_estimate.diverted |= dict.fromkeys(before + latest, slot + DIVERTED_S)
        elif len(latest) > budget.burst:
            self._booker.halt(until=slot)

    def _payer(self, flow: Flow, error: Result, sender: Address | None) -> Address | None:
        return (self._gateways.behind(flow, error) if self._gateways else None) or sender

    def _refusal(self, flow: Flow, error: Result, payer: Address | None) -> int:
        if payer == error.responder or not self._gateways:
            return True
        return self._gateways.is_certain(flow, error) or PRESUMED

    def _take_failure(self, flow: Flow, result: Result, router: Address | None) -> None:
        slots = self._discovery.take_failure(flow, result, self._gauges.wait_s)
        if router:
            self._booker.answers += [(COPY, router, flow.vantage, False, 0.0, 0, 0)] * slots

    def _forget(self, result: Result) -> Request | None:
        """The request, if it went unanswered."""
        newer, older = self._unanswered
        return newer.pop(result.id, None) or older.pop(result.id, None)

    def _tell_silence(self, request: Request, now: float, is_new: bool) -> bool:
        """A router that is never heard may have spent a token on it. Whether it could be told."""
        flow, hop, responder_estimate = request.flow, request.hop_limit, self._responder_estimate
        origin, last = responder_estimate.origin(flow), responder_estimate.last_before(flow, hop)
        if is_new:
            self._discovery.take_silence(request)
            responder_estimate.take_passage(request, is_answered=False)
        if flow.method is Method.TOO_BIG:  # an error draws none
            self._tell(request, None, False)
        elif request.flags & ALIAS:  # a firewall would guard a whole network
            self._tell(request, shadow(flow.target[:BLOCK_BYTES], 0), False)
        elif is_new and not self._shadows.is_spent(request, *(last or ())[:1], origin):
            self._tell(request, None, False)
        elif last:
            self._tell(request, shadow(*last), False)
        elif _may_show_router(request) and now < request.slot + LONGEST_S:
            return False
        else:
            self._tell(request, shadow(origin + flow.vantage.to_bytes(4), hop), False)
        return True

    def _tell(
        self,
        request: Request,
        router: Address | None,
        refused: int,
        rtt_ms: float = 0.0,
        reply_hop_limit: int = 0,
    ) -> None:
        self._responder_estimate.count(request, router, bool(refused))
        flow = request.flow
        flow_hop = hash((flow.vantage, flow.prefix, flow.key)) + request.hop_limit
        self._booker.answers.append(
            (request.claim, router, flow.vantage, refused, rtt_ms / 2000, reply_hop_limit, flow_hop)
        )


def _may_show_router(request: Request) -> bool:
    return not any(chance >= SURE for _, chance in request.footprint)
