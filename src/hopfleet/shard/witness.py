"""What results tell the calendar: who answered, who may be one router, and who lost a reply."""

import heapq
from collections import defaultdict
from dataclasses import replace

from hopfleet.budget.routers import BLOCK_BYTES, NEW_REPLIES, YOUNG_REPLIES
from hopfleet.core.addresses import Address
from hopfleet.core.bookings import ALIAS, LIVE
from hopfleet.core.probes import Outcome, Result
from hopfleet.planner.probing import Flow
from hopfleet.shard.booker import Booker
from hopfleet.shard.gauges import Gauges
from hopfleet.shard.outlook import SURE, Outlook
from hopfleet.shard.requests import Request, bunch, spender

# A router that cannot reach a neighbour says so after 3 s (RFC 4861). Until then, silence does not
# show that a probe cost nothing.
LATE_S = 3.3
LONGEST_S = 15.0  # that a silence waits for its flow to show the router before it
MEMORY_S = 20.0
NO_CLAIM = -1
# Most drops would never show as misses, since the planner has no use for a twin. So a silent probe
# that an unlisted router may have dropped is repeated, for as long as that pays at that router.
SUSPECT, VAIN_REPEATS, REPEATS_FOR_MISS = 0.1, 4, 4
# Some of its probable ones are even then: a flood may come later, or have drowned the repeats too.
PROBABLE, SILENCES_FOR_REPEAT = 0.5, 4


def _way(flow: Flow) -> tuple[int, bytes]:
    """The vantage, and the allocation that the target lies in."""
    return flow.vantage, flow.target[:4]


class Witness:
    def __init__(self, booker: Booker, gauges: Gauges, outlook: Outlook, now: float) -> None:
        self._booker, self._gauges, self._outlook = booker, gauges, outlook
        self.repeats: list[Request] = []  # for the dispatcher to take
        self._vain: defaultdict[Address, float] = defaultdict(float)  # repeats, by identity
        self._forget_at = now
        self._silent: list[tuple[float, int, Request]] = []  # a heap, by when each is judged
        self._unanswered: tuple[dict[int, Request], dict[int, Request]] = ({}, {})
        self._answered_late: set[int] = set()
        self._last_met: dict[bytes | int, Address] = {}  # by `like`
        self._first_met: dict[int, Address] = {}  # by bunch, hop and way back
        self._unsteady: set[tuple[int, bytes]] = set()  # ways on which one flow takes several paths
        self._before: dict[Address, Address] = {}  # the first interface that led to each

    def tick(self, now: float) -> None:
        while self._silent and self._silent[0][0] < now:
            due_at, probe_id, request = heapq.heappop(self._silent)
            if probe_id in self._answered_late:
                continue
            if due_at == request.slot + LATE_S:  # its first turn, for a flood must be seen soon
                self._repeat(request, probe_id)
            if not self._tell_silence(request, now):
                heapq.heappush(self._silent, (now + 1, probe_id, request))
        if now >= self._forget_at:
            self._forget_at = now + MEMORY_S
            self._unanswered = ({}, self._unanswered[0])
            self._answered_late.intersection_update(each for _, each, _ in self._silent)
            self._first_met.clear()
            self._last_met.clear()
            self._gauges.fade()

    def take(self, request: Request, result: Result, now: float) -> None:
        """Call before the result goes into its flow."""
        flow, twin = request.flow, request.flow.results.get(result.hop_limit)
        router, request.is_twin = self._outlook.spender(flow, result), twin is not None
        self._gauges.take(flow, result, router, now)
        if result.outcome is Outcome.UNANSWERED:
            self._unanswered[0][result.id] = request
            heapq.heappush(self._silent, (request.slot + LATE_S, result.id, request))
            if twin:
                self._miss(request, twin)
            return
        self._tell(request, router, result.outcome is Outcome.UNREACHABLE)
        if result.outcome is Outcome.UNREACHABLE:
            self._outlook.take_refusal(flow, result)
        if router and not request.flags & ALIAS:
            self._relate(request, result, router)
            if result.outcome is Outcome.TIME_EXCEEDED:
                self._outlook.take_hop(flow, result)
                self._take_neighbours(request, result, router)
        if twin and (earlier := self._forget(twin)):
            self._miss(earlier, result)
        elif twin and twin.responder and twin.responder != result.responder:
            self._waver(flow, router, self._outlook.spender(flow, twin))

    def take_late(self, vantage: int, result: Result) -> None:
        self._gauges.take_late(result)
        request, refused = self._forget(result), result.quoted_hop_limit > 1 or result.code != 0
        if router := spender(result, self._outlook.is_router(result.target)):
            self._answered_late.add(result.id)
            self._gauges.count(router, vantage)
        if request and router:
            self._tell(request, router, refused)
        elif router:
            self._booker.answers.append((NO_CLAIM, router, vantage, refused))

    def _relate(self, request: Request, result: Result, router: Address) -> None:
        """Parallel links answer in each other's place, and by the same way back."""
        self._last_met[request.pools[0]] = router
        place = bunch(request.flow) + (request.hop_limit << 8 | result.reply_hop_limit)
        if not self._gauges.are_one(router, first := self._first_met.setdefault(place, router)):
            self._booker.siblings.append((router, first))

    def _take_neighbours(self, request: Request, result: Result, router: Address) -> None:
        hop, flow = request.hop_limit, request.flow
        for other in flow.results.get(hop - 1), flow.results.get(hop + 1):
            if not (other and other.outcome is Outcome.TIME_EXCEEDED):
                continue
            if (address := self._outlook.spender(flow, other)) == router:
                # The path's length varies by packet, so a silence here may be a neighbour's.
                if other.quoted_hop_limit == result.quoted_hop_limit:
                    self._waver(flow, router)
            elif address:
                self._take_step(
                    *((address, router) if other.hop_limit < hop else (router, address))
                )

    def _waver(self, flow: Flow, *routers: Address | None) -> None:
        self._unsteady.add(_way(flow))
        self._booker.wavering += filter(None, routers)

    def _take_step(self, near: Address, far: Address) -> None:
        """Interfaces that lead to one address are likely one router's. The proofs that would tie
        them ask all of them at once, so the calendar must hear of it first."""
        first, gauges = self._before.setdefault(far, near), self._gauges
        # Two that are numbered from one block are likelier to be, and are suspected for longer.
        young = YOUNG_REPLIES if near[:BLOCK_BYTES] == first[:BLOCK_BYTES] else NEW_REPLIES
        if gauges.replies[near] <= young and not gauges.are_one(near, first):
            self._booker.siblings.append((near, first))

    def _forget(self, result: Result) -> Request | None:
        """The request, if it went unanswered."""
        newer, older = self._unanswered
        return newer.pop(result.id, None) or older.pop(result.id, None)

    def _miss(self, request: Request, twin: Result) -> None:
        """A probe drew nothing, although it waited as long as its twin's answer took."""
        waited_s = max(request.wait_s, self._gauges.wait_s)
        router = self._outlook.spender(request.flow, twin)
        if router and _way(request.flow) in self._unsteady:
            # At the end of a long branch it shares its hop with nobody, and so never wavers itself.
            self._booker.wavering.append(router)
        if router and twin.rtt_ms < 1000 * waited_s:
            self._vain[self._gauges.identities.get(router, router)] -= REPEATS_FOR_MISS
            self._booker.miss(router, twin.outcome is Outcome.UNREACHABLE, request.slot)

    def _tell_silence(self, request: Request, now: float) -> bool:
        """A router that is never heard may have spent a token on it. Whether it could be told."""
        flow, expected = request.flow, [a for a, chance in request.footprint if chance >= SURE]
        unheard = self._outlook.shadow_after_router(request)
        if not (unheard or expected or request.flags & ALIAS) and now < request.slot + LONGEST_S:
            return False
        self._tell(request, unheard or self._outlook.shadow_on_way(request), False)
        # The silence of a sure probe is a sign of a limit, if probes like it were answered.
        met = self._last_met.get(request.pools[0])
        if met and met in expected and self._gauges.heard_at[flow.vantage] >= request.slot:
            self._booker.miss(met, None, request.slot)
        return True

    def _repeat(self, request: Request, probe_id: int) -> None:
        flow, hop = request.flow, request.hop_limit
        chance, address = max([(c, a) for a, c in request.footprint if a], default=(0, None))
        if not address or chance < SUSPECT or request.flags & (ALIAS | LIVE) or request.is_twin:
            return
        silence, router = flow.results.get(hop), self._gauges.identities.get(address, address)
        is_open = (
            silence and silence.id == probe_id and self._outlook.may_have_dropped(request, address)
        )
        if is_open and self._vain[router] > VAIN_REPEATS - 1:
            self._vain[router] -= (chance > PROBABLE) / SILENCES_FOR_REPEAT
        elif silence and is_open:
            self._vain[router] += 1
            twin = Request()
            twin.step = "twin"
            twin.flow = replace(flow, rank=-1, results={hop: silence})  # ahead of a flood
            twin.hop_limit, twin.wait_s, twin.footprint = hop, request.wait_s, ((address, 1.0),)
            twin.pools, twin.flags = self._outlook.sort(flow, hop, twin.footprint, ("twin",))
            self.repeats.append(twin)

    def _tell(self, request: Request, router: Address | None, refused: bool) -> None:
        self._outlook.count(request, router)
        self._booker.answers.append((request.claim, router, request.flow.vantage, refused))
