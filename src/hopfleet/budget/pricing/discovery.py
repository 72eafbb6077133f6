"""Probes that a last hop may be holding while it looks for their target's link address.

When neighbour discovery gives up, the router refuses them all at once, however far apart their
slots were. So only a few probes that may pass the last hop are unanswered at one address. A host's
answer lifts nothing, since it may go down at any time. A silence that outlasts discovery speaks
only for the next seconds, and for probes that get as far, since it may be a dead uplink's. Where a
refusal is dear, they go one by one, since the first may show that the others are free.
"""

import math
from bisect import insort
from collections import Counter, defaultdict, deque
from collections.abc import Collection
from heapq import heappop, heappush
from itertools import islice
from typing import TypeAlias

from msgspec import structs

from hopfleet.budget.pricing.requests import Request, expired_from, named_chance, toward
from hopfleet.budget.pricing.responder_estimate import SURE, ResponderEstimate
from hopfleet.core.addresses import Address
from hopfleet.core.bookings import ALIAS, LATE_S
from hopfleet.core.findings import NO_PREFIX, RECHECK
from hopfleet.core.probes import MAX_HOP_LIMIT, Outcome, Result
from hopfleet.evidence.trace import distance, is_from_host
from hopfleet.planner import constants
from hopfleet.planner.probing import Flow

DISCOVERY_S = 3.0  # RFC 4861
# Of the burst: at first, and once a bunch has been seen.
FIRST_PART, HELD_PART = 0.3, 0.2
# Between two looks at a full lane, unless a reply makes room. Live traces' places hang on more.
LOOK_S, LIVE_LOOK_S = 2.0, 0.09
# A probe that waits so long for a slow router or vantage lends its place until it has a slot.
LENT_S = 4.0
SWEPT_PER_S = 500  # lanes
# Where a vantage's probes of one hop limit keep expiring, as in a search, only a change of route
# could have them held. They take this part, after so many in a row.
EXPIRING_PART, EXPIRED = 0.6, 8
DARK_VANTAGES = 9  # whose silences speak for all, since the last hop may filter a few
DARK_S = 5.0  # for which a silence counts

_UNLISTED, _REPEATS = b"unlisted", ("prove", RECHECK)
_Last: TypeAlias = (
    tuple[Address, int] | None
)  # the router before a probe's hop, and the hops between


class Discovery:
    def __init__(self, responder_estimate: ResponderEstimate) -> None:
        self._responder_estimate, self._part = responder_estimate, FIRST_PART
        self._needed: set[int] = set()  # prefixes, where that has shown
        self._uneven: set[tuple[bytes, int]] = set()  # where a flow has taken several ways
        # By address, and the router or vantage past which nothing was held: until when that counts.
        self._dark: dict[tuple[Address, Address | int], float] = {}
        self._unanswered: dict[Address, set[int]] = {}  # the vantages of those
        # Of the prefixes that hold probes up: the last hop heard, by flow, and counted from each
        # router.
        self._furthest: dict[int, dict[Address | int, int]] = {}
        # And how many probes in a row have expired, by vantage and hop.
        self._expired: defaultdict[int, Counter[tuple[int, int]]] = defaultdict(Counter)
        self._sent: dict[Address, list[Request]] = {}
        self.queued: dict[Request, float] = {}  # those that may lend their places, and from when
        self._waiting: dict[Address, deque[Request]] = {}
        self._freed: dict[Address, None] = {}  # where any that waits may no longer have to
        self._answered: dict[Address, None] = {}  # where the first may not
        self._looks: list[tuple[float, Address]] = []
        self._look_at: dict[Address, float] = {}  # the next, of each lane with a queue
        self.scouts: list[Flow] = []  # for the dispatcher to send all the way
        # By live traces' target: until when its scout is out, and until when its return counts.
        self._scouting: dict[Address, float] = {}
        self._scouted: dict[Address, float] = {}
        self._unheard: dict[Address, set[int]] = {}  # vantages whose scouts met only silence
        self._now = self._swept_at = self._pruned_at = 0.0

    def holds(self, request: Request) -> bool:
        """Whether the probe must wait. If so, a later `tick` returns it."""
        flow, most = request.flow, self._most_beside(request)
        if most == math.inf or request in (sent := self._held_at(lane := self._lane(request))):
            return False
        request.lane = lane
        if flow.prefix in self._needed and request.step in _REPEATS:  # or it would seem lost
            request.wait_s = max(request.wait_s, constants.DISCOVERY_S)
        if is_full := len(sent) >= most:
            request.held_at = getattr(request, "held_at", self._now)
            waiting = self._waiting.setdefault(lane, deque())
            if lane.endswith(_UNLISTED):  # or all traces would time out together
                insort(waiting, request, key=_began)
            else:
                waiting.append(request)
            self._furthest.setdefault(toward(flow), {})
            self._scout(request, sent)
            if lane not in self._look_at:
                self._plan_look(request, sent)
        else:
            self._seat(request, sent)
        return is_full

    def _seat(self, request: Request, sent: list[Request]) -> None:
        """A dear one never lends its place, or the next would be booked as dear too."""
        sent.append(request)
        flow, estimate = request.flow, self._responder_estimate
        may_lend = flow.prefix != NO_PREFIX and estimate.may_crawl(flow)
        if may_lend and not estimate.dear_refuser(request):
            self.queued[request] = self._now + LENT_S

    def has_lost_place(self, request: Request) -> bool:
        """Of one that has got its slot. That is dear, so one more than usual may go."""
        if self.queued.pop(request, math.inf) > self._now:
            return False
        if request not in (sent := self._held_at(request.lane)):
            if len(sent) > self._most_beside(request):
                return True
            sent.append(request)
        return False

    def release(self, request: Request) -> None:
        """It has been answered, or will not be sent."""
        if (lane := request.lane) and (sent := self._sent.get(lane)) and request in sent:
            sent.remove(request)
            self._answered[lane] = None
            if not sent:
                del self._sent[lane]

    def answer(self, request: Request) -> Result | None:
        """For one that `tick` has returned. The census asks many hops at once, and all that is left
        of those would only draw the refusal that the first has drawn meanwhile."""
        for result in request.flow.results.values() if request.step == "census" else ():
            is_past = 0 < result.quoted_hop_limit <= result.hop_limit
            is_past &= distance(result) < request.hop_limit != result.hop_limit
            is_new = result.time + result.rtt_ms / 1000 > request.held_at
            if (
                is_past
                and is_new
                and result.outcome is Outcome.UNREACHABLE
                and not is_from_host(result)
            ):
                self.release(request)
                left = request.hop_limit - distance(result) + 1
                return structs.replace(result, hop_limit=request.hop_limit, quoted_hop_limit=left)
        return None

    def is_crowded(self, flow: Flow) -> bool:
        """Whether probes toward its target take turns."""
        return toward(flow) in self._furthest

    def tick(self, now: float) -> list[Request]:
        self._now = now
        again = [each for address in self._freed for each in self._take_freed(address)]
        self._freed, released = {}, [each for each in again if not self.holds(each)]
        while self._looks and self._looks[0][0] <= now:
            if self._look_at.get(address := heappop(self._looks)[1], math.inf) <= now:
                del self._look_at[address]
                self._answered[address] = None
        due, self._answered = [a for a in self._answered if a in self._waiting], {}
        for address in due:
            waiting, sent = self._waiting[address], self._held_at(address)
            while waiting and len(sent) < (most := self._most_beside(waiting[0])):
                released.append(waiting.popleft())
                if most < math.inf:
                    self._seat(released[-1], sent)
            if waiting:
                self._scout(waiting[0], sent)
                self._plan_look(waiting[0], sent)
            else:
                del self._waiting[address]
        if now > self._swept_at + LATE_S:
            self._sweep()
        return released

    def take_failure(self, flow: Flow, result: Result, prompt_s: float) -> int:
        """An Address Unreachable. Return the further slots that it costs its router. A late one
        takes its token among other probes' replies. So may all of its bunch, once any has been held
        for less than a whole discovery."""
        self._needed.add(toward(flow))
        self._furthest.setdefault(toward(flow), {})
        if (took_s := result.rtt_ms / 1000) <= prompt_s:
            return 0
        if took_s < DISCOVERY_S:
            self._part = HELD_PART
        return max(self._most(flow) - 1, 1) if self._part == HELD_PART else 1

    def take_timeout(self, request: Request) -> None:
        """One that has waited long leaves its place at once."""
        self._doubt_expiry(request)
        if request.slot + LATE_S <= self._now and request.lane:
            self._answered[request.lane] = None

    def take_silence(self, request: Request) -> None:
        """The time for a late error is over."""
        if not self._falls_short(request, last := self._last_before(request)):
            self._dark[_stretch(request.flow, last)] = self._now + DARK_S
            self._freed[self._lane(request)] = None
            self._unanswered.setdefault(request.flow.target, set()).add(request.flow.vantage)
        if self._is_scout(request):
            flow = request.flow
            if flow.target not in self._unheard:
                waiting = self._waiting.get(flow.target + _UNLISTED, ())
                others = {it.flow.vantage: it.flow for it in waiting}
                others.pop(flow.vantage, None)
                self.scouts += [it.again() for it in islice(others.values(), DARK_VANTAGES - 1)]
            self._unheard.setdefault(flow.target, set()).add(flow.vantage)
            self._part_lanes(flow.target)

    def take_hop(self, flow: Flow, hop: int) -> None:
        """A Time Exceeded."""
        if (furthest := self._furthest.get(toward(flow))) is not None:
            last = self._responder_estimate.last_before(flow, hop)
            for key, hops in filter(None, [(_key(flow), hop), last]):
                furthest[key] = max(furthest.get(key, 0), hops)
            self._answered[flow.target] = None
            if flow.prefix != NO_PREFIX:
                self._expired[flow.prefix][flow.vantage, hop] += 1

    def _doubt_expiry(self, request: Request) -> None:
        if counts := self._expired.get(request.flow.prefix):
            del counts[request.flow.vantage, request.hop_limit]

    def take_wavering(self, flow: Flow) -> None:
        """Two routers have answered one of its hops."""
        self._uneven.add(self._way(flow))

    def _take_freed(self, lane: bytes) -> Collection[Request]:
        """Those that a silence may speak for. Hundreds of other vantages' may wait beside them."""
        waiting = self._waiting.pop(lane, ())
        if not waiting or waiting[0].flow.prefix == NO_PREFIX:
            return waiting
        freed, others = list[Request](), deque[Request]()
        for each in waiting:
            is_heard_of = _speak_for(self._unanswered.get(lane, ()), each.flow)
            is_dark = is_heard_of and self._is_dark(each.flow, self._last_before(each))
            (freed if is_dark else others).append(each)
        if others:
            self._waiting[lane], self._answered[lane] = others, None
        return freed

    def _plan_look(self, first: Request, sent: list[Request]) -> None:
        """For when a silence would leave its place. Thousands of lanes wait, each for seconds."""
        now, lane = self._now, first.lane
        at = now + (LIVE_LOOK_S if first.flow.prefix == NO_PREFIX else LOOK_S)
        for each in sent:
            if now < (end := getattr(each, "slot", math.inf) + LATE_S) < at:
                at = end
        if at < self._look_at.get(lane, math.inf):
            self._look_at[lane] = at
            heappush(self._looks, (at, lane))

    def _lane(self, request: Request) -> bytes:
        """Names the probes that one router may hold together. A live trace goes hop by hop, so its
        silences after one router need not hold up the traces that are at another. Unlisted
        addresses may all be the last hop's, which matters unless a scout has just got past."""
        if (flow := request.flow).prefix != NO_PREFIX or not flow.results:
            return flow.target
        if not (last := self._last_before(request)):
            return flow.target + flow.vantage.to_bytes(2)
        is_scouted = self._scouted.get(flow.target, 0.0) > self._now
        if unheard := self._unheard.get(flow.target):
            is_scouted &= _speak_for(unheard, flow)
        is_own = self._responder_estimate.is_listed(last[0]) or (
            is_scouted and toward(flow) not in self._needed
        )
        return flow.target + (last[0] if is_own else _UNLISTED)

    def _scout(self, request: Request, sent: list[Request]) -> None:
        """If other traces hold it up, find out whether the address needs discovery at all."""
        flow = request.flow
        if request.lane != flow.target + _UNLISTED or toward(flow) in self._needed:
            return
        is_due = self._scouting.get(flow.target, 0.0) <= self._now
        if is_due and any(each.flow.vantage != flow.vantage for each in sent):
            self._scouting[flow.target] = self._now + LATE_S
            self.scouts.append(flow.again())

    def take_passage(self, request: Request) -> None:
        """A host has answered it."""
        self._doubt_expiry(request)
        if self._is_scout(request):
            self._unheard.pop(request.flow.target, None)
            self._part_lanes(request.flow.target)

    def _is_scout(self, request: Request) -> bool:
        return request.hop_limit == MAX_HOP_LIMIT and request.flow.target in self._scouting

    def _part_lanes(self, target: Address) -> None:
        self._scouted[target] = self._now + DARK_S
        self._scouting[target] = max(self._scouting[target], self._now)
        self._freed |= {lane: None for lane in self._waiting if lane.startswith(target)}

    def _sweep(self) -> None:
        self._swept_at = self._now
        self.queued = {each: at for each, at in self.queued.items() if not each.done}
        self._dark = {stretch: at for stretch, at in self._dark.items() if at > self._now}
        self._unanswered = {a: self._unanswered[a] for a, _ in self._dark if a in self._unanswered}
        self._scouted = {a: at for a, at in self._scouted.items() if at > self._now}
        self._scouting = {a: at for a, at in self._scouting.items() if at + 2 * DARK_S > self._now}
        self._unheard = {a: self._unheard[a] for a in self._scouting if a in self._unheard}
        if (self._now - self._pruned_at) * SWEPT_PER_S < len(self._sent):
            return
        self._pruned_at = self._now
        self._sent = {a: sent for a in self._sent if (sent := self._held_at(a))}
        busy = {toward(each.flow) for sent in self._sent.values() for each in sent}
        self._furthest = {prefix: self._furthest[prefix] for prefix in busy & self._furthest.keys()}
        for prefix in self._expired.keys() - busy:
            del self._expired[prefix]

    def _most_beside(self, request: Request) -> float:
        flow, is_dear = request.flow, self._responder_estimate.dear_refuser(request)
        is_open = not (is_dear or toward(flow) in self._needed)
        is_sure = is_open and named_chance(request.footprint, flow.target) >= SURE
        is_sure = is_sure and not (flow.results and _has_fallen_silent(flow))
        if request.flags & ALIAS or (is_sure and not self._may_stray(flow)):
            return math.inf
        last = self._last_before(request)
        if (is_open and self._is_dark(flow, last)) or self._falls_short(request, last):
            return math.inf
        counts = self._expired.get(flow.prefix) if is_open else None
        is_expiring = bool(counts and counts[flow.vantage, request.hop_limit] >= EXPIRED)
        return 1 if is_dear else self._most(flow, last and last[0], is_expiring=is_expiring)

    def _is_dark(self, flow: Flow, last: _Last) -> bool:
        if flow.target not in self._unanswered:
            return False
        if not _speak_for(self._unanswered[flow.target], flow):
            return False
        return self._dark.get(_stretch(flow, last), 0.0) > self._now

    def _most(self, flow: Flow, router: Address | None = None, *, is_expiring: bool = False) -> int:
        part = FIRST_PART if flow.prefix == NO_PREFIX else self._part  # a user waits for those
        part = EXPIRING_PART if is_expiring else part
        return max(int(part * self._responder_estimate.burst_toward(flow, router)), 1)

    def _held_at(self, address: Address) -> list[Request]:
        sent = self._sent[address] = list(filter(self._may_be_held, self._sent.get(address, ())))
        return sent

    def _may_be_held(self, request: Request) -> bool:
        if not request.done:
            return not self.queued or self._now < self.queued.get(request, math.inf)
        is_silent = request.value is not None and request.value.responder is None
        is_open = is_silent and self._now < request.slot + LATE_S
        if request.flow.prefix != NO_PREFIX:  # a later hop may have answered on a longer branch
            return is_open
        return is_open and not self._falls_short(request, self._last_before(request))

    def _last_before(self, request: Request) -> _Last:
        return self._responder_estimate.last_before(request.flow, request.hop_limit)

    def _may_stray(self, flow: Flow) -> bool:
        """Behind a per-packet balancer, a probe can take a shorter way than its flow has shown.
        Where discovery is needed, it would be too late to wait until such a balancer shows."""
        if flow.prefix in self._needed:
            return True
        return bool(self._uneven) and flow.prefix != NO_PREFIX and self._way(flow) in self._uneven

    def _way(self, flow: Flow) -> tuple[bytes, int]:
        return self._responder_estimate.origin(flow), flow.vantage

    def _falls_short(self, request: Request, last: _Last) -> bool:
        """How far other flows came says nothing, since this one's branch may be much shorter."""
        flow, hop = request.flow, request.hop_limit
        if self._may_stray(flow):
            return False
        if not (furthest := self._furthest.get(toward(flow))):
            return expired_from(flow, hop)
        is_passed = bool(last and last[1] == 1 and last[0] in furthest)
        return is_passed or hop <= furthest.get(_key(flow), 0) or expired_from(flow, hop)


def _has_fallen_silent(flow: Flow) -> bool:
    """Past the last hop that it has expired at."""
    silent = [hop for hop, result in flow.results.items() if result.responder is None]
    return bool(silent) and not expired_from(flow, max(silent))


def _began(request: Request) -> float:
    return min(result.time for result in request.flow.results.values())


def _speak_for(unanswered: Collection[int], flow: Flow) -> bool:
    return flow.vantage in unanswered or len(unanswered) >= DARK_VANTAGES


def _stretch(flow: Flow, last: _Last) -> tuple[Address, Address | int]:
    return flow.target, last[0] if last else flow.vantage


def _key(flow: Flow) -> int:
    return hash((flow.vantage, flow.key))
