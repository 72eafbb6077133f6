"""Routers whose place the inventory gives. Probes are booked there before it is heard, if ever.

Before a vantage's other probes go toward an origin behind such a router, one flow goes out hop by
hop and finds it. A probe then pays a whole slot at that hop. It also pays nearby, where a branch of
another length may meet the router, and beyond, until its prefix has shown that it ends elsewhere.
A probe to the address of a router behind it pays where its vantage has met it.
"""

from collections import Counter

from hopfleet.budget.pricing.gauges import Gauges
from hopfleet.budget.pricing.requests import Request, toward
from hopfleet.budget.pricing.responder_estimate import ResponderEstimate
from hopfleet.core.addresses import Address
from hopfleet.core.blocklist import Blocklist
from hopfleet.core.bookings import LATE_S, Chances
from hopfleet.core.job import Job, Router
from hopfleet.core.probes import LONG_LOOK, MAX_HOP_LIMIT, Outcome, Result, distance_of
from hopfleet.core.tasks import Task
from hopfleet.planner.probing import Flow, Prober

NEAR_HOPS = 2  # by which branches differ in length
CLEARING_FLOWS = 8  # that miss it at such a hop, after which no more pay there

Way = tuple[int, bytes]  # a vantage and an origin


class Place:
    def __init__(self, router: Router, gauges: Gauges) -> None:
        self.router, self._gauges = router, gauges
        self.toward = Blocklist(router.toward)
        self.hops: dict[Way, set[int]] = {}
        self._cleared: Counter[object] = Counter()  # flows nearby that did not reach it
        self._met: set[tuple[int, int]] = set()  # its vantages and hops, toward any origin
        self._ends_there: dict[int, bool] = {}  # by prefix, where that has shown
        self._behind: set[Address] = set()  # heard toward its prefixes, and not before it

    @property
    def may_be_silent(self) -> bool:
        """Whether only silence may tell where it lies."""
        is_heard = any(address in self._gauges.seen_by for address in self.router.addresses)
        return not (is_heard or self.router.after)

    def chance(self, request: Request, way: Way) -> float:
        flow, hop, hops = request.flow, request.hop_limit, self.hops.get(way)
        before, ends_there = flow.results.get(hop - 1), self._ends_there.get(toward(flow))
        is_past = bool(hops and hop > min(hops))
        if hop in (hops or ()) or (before and self._leads_here(before)) or (is_past and ends_there):
            return 1.0
        if self.router.after and not is_past and (hop == 1 or (before and before.responder)):
            return 0.0
        if (flow.vantage, hop) in self._met:
            return 1.0
        own = self.router.addresses
        doubt = 1 - sum([chance for a, chance in request.footprint if a and a not in own])
        if is_past and ends_there is None:
            return doubt
        if hops and not min(hops) - NEAR_HOPS <= hop <= max(hops) + NEAR_HOPS:
            return 0.0
        return doubt * (self._cleared[self._key(way, hop)] < CLEARING_FLOWS)

    def lies_before(self, flow: Flow, hop: int) -> bool:
        """Whether a probe to a router's address, which `toward` does not list, may expire here."""
        is_met = flow.target in self._behind and (flow.vantage, hop) in self._met
        return is_met and flow.target not in self.toward

    def take(self, flow: Flow, result: Result, way: Way) -> None:
        hop, has_expired = result.hop_limit, result.outcome is Outcome.TIME_EXCEEDED
        is_past = hop > min(self.hops.get(way, [hop]))
        if result.responder in self.router.addresses:
            if not is_past or has_expired:
                self._see(way, distance_of(hop, result.quoted_hop_limit))
            if is_past or not has_expired:  # it refuses them, or lies in their loop
                self._ends_there[toward(flow)] = True
            return
        if result.responder and (is_past or way not in self.hops):
            self._behind.add(result.responder)
        if self._leads_here(result):
            self._see(way, hop + 1)
        if hop not in flow.results and (result.responder or not self.may_be_silent):
            self._cleared[self._key(way, hop)] += 1
        # A loop would have drawn a Time Exceeded, from this router or from the next.
        if is_past and not has_expired and (result.responder or result.wait_s >= LATE_S):
            self._ends_there.setdefault(toward(flow), False)

    def _see(self, way: Way, hop: int) -> None:
        self.hops.setdefault(way, set()).add(hop)
        self._met.add((way[0], hop))

    def _leads_here(self, result: Result) -> bool:
        responder, are_one = result.responder, self._gauges.are_one
        return responder is not None and any(are_one(responder, a) for a in self.router.after)

    def _key(self, way: Way, hop: int) -> object:
        return (way[0], hop - min(self.hops[way])) if way in self.hops else (way, hop)


class Places:
    def __init__(
        self, prober: Prober, gauges: Gauges, responder_estimate: ResponderEstimate
    ) -> None:
        self._prober, self._gauges, self._responder_estimate = prober, gauges, responder_estimate
        self.released: list[Request] = []  # for the dispatcher to take
        self._places: list[Place] = []
        self._searches: dict[tuple[Place, Way], Task[None]] = {}
        self._own: set[Flow] = set()

    def revise(self, job: Job) -> None:
        known = {place.router: place for place in self._places}
        placed = (router for router in job.inventory if router.toward)
        self._places = [known.get(router) or Place(router, self._gauges) for router in placed]

    def __bool__(self) -> bool:
        return bool(self._places)

    def holds(self, request: Request) -> bool:
        """Whether the probe must wait until a router has been found. It is then `released`."""
        flow = request.flow
        if flow in self._own or request.step == "meaning":  # a search may be waiting for it
            return False
        for place, way in self._on_way(flow):
            if (place, way) not in self._searches:
                search = self._prober.tasks.spawn(self._search(place, way, flow.again()))
                self._searches[place, way] = search
            if not (search := self._searches[place, way]).done:
                self._prober.tasks.spawn(self._release(request, search))
                return True
        return False

    def precautions(self, request: Request) -> Chances:
        flow, hop = request.flow, request.hop_limit
        chances = [(it, max(it.chance(request, way), 0)) for it, way in self._on_way(flow)]
        chances += [(it, 1.0) for it in self._places if it.lies_before(flow, hop)]
        return tuple((it.router.addresses[0], -chance) for it, chance in chances)

    def take(self, flow: Flow, result: Result) -> None:
        for place, way in self._on_way(flow):
            place.take(flow, result, way)

    def _on_way(self, flow: Flow) -> list[tuple[Place, Way]]:
        places = [place for place in self._places if flow.target in place.toward]
        return [(place, (flow.vantage, self._responder_estimate.origin(flow))) for place in places]

    async def _release(self, request: Request, search: Task[None]) -> None:
        await search
        self.released.append(request)

    async def _search(self, place: Place, way: Way, flow: Flow) -> None:
        self._own.add(flow)
        # Each hop costs it a slot unless the one before tells, so its usual hop is tried first.
        usual = [min(hops) for (vantage, _), hops in place.hops.items() if vantage == way[0]]
        top, first = 0, usual[-1:] if not (place.may_be_silent or place.router.after) else []
        for hop in (*first, *range(1, MAX_HOP_LIMIT)):
            result = await self._prober.probe(flow, hop, (), ("place", hop))
            if not result or way in place.hops:
                break
            if first:
                first = []
            elif result.responder:
                top = hop
                if result.outcome is not Outcome.TIME_EXCEEDED:
                    break
            elif hop >= top + LONG_LOOK:
                break
        silent = {hop for hop, it in flow.results.items() if not it.responder and hop < top}
        if silent and way not in place.hops and place.may_be_silent:
            place.hops[way] = silent
        self._own.remove(flow)
