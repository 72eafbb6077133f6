"""Where a probe may land besides where its planner says: its streams and precautions."""

from collections import defaultdict
from collections.abc import Hashable
from functools import cache, cached_property
from pathlib import Path

import msgspec
import numpy as np

from hopfleet.budget.pricing.gauges import NEAR_HOPS, Gauges
from hopfleet.budget.pricing.last_hops import TightLastHops
from hopfleet.budget.pricing.overshoots import Overshoots
from hopfleet.budget.pricing.requests import Request, expired_from, named_chance, spender, toward
from hopfleet.budget.pricing.tight_ways import TightWays
from hopfleet.core.addresses import Address
from hopfleet.core.arrays import Array
from hopfleet.core.blocklist import Blocklist
from hopfleet.core.bookings import (
    ALIAS,
    BEYOND,
    DEAR,
    DIVERTED,
    ECHO,
    LIVE,
    SEEKING,
    SHADOW,
    WARY,
    Chances,
    Streams,
    shadow,
    trial,
)
from hopfleet.core.findings import NO_PREFIX, LimitKind, Purpose
from hopfleet.core.job import Budget, Job
from hopfleet.core.probes import ADDRESS_UNREACHABLE, Method, Outcome, Result
from hopfleet.evidence.trace import distance, is_from_host
from hopfleet.maps.reader import Map
from hopfleet.planner.constants import OWN_HOPS
from hopfleet.planner.probing import Flow, Footprint

FAIR = 0.1
LIKELY = 0.25
EVEN = 0.5
SURE = 0.85
SLIGHT = 0.04
RECENT_PROBES = 8
LAN_BYTES = 8
LANS_PER_TRIAL = 2_048  # or a large round's alias probes would take many hours

_ECHOES = frozenset({Method.ICMP, Method.TOO_BIG, Method.BIG_ECHO})
_TIME_EXCEEDED, _ALIAS = Outcome.TIME_EXCEEDED, Purpose.ALIAS  # an enum is slow to ask
_encode = msgspec.msgpack.Encoder(enc_hook=hash).encode


class _Met(msgspec.Struct, gc=False):
    """An origin's blind probes. They may be too few for its stream, which forgets in seconds."""

    asked: int = 0
    refuser: Address | None = None  # the latest
    refused: float = 0.0  # the recent share


class ResponderEstimate:
    def __init__(self, job: Job, gauges: Gauges, tight: TightLastHops | None = None) -> None:
        self._tight, self._tight_ways = tight, TightWays()
        self._overshoots = Overshoots(len(job.vantages))
        self.diverted: dict[bytes, float] = {}  # origins, and until when
        self._gauges, self._origins = gauges, job.targets.asn.data
        self._addresses = np.ascontiguousarray(job.targets.address)
        # By router: the probes that went past it, those that it answered, and those that none did.
        self._passed: defaultdict[Address, int] = defaultdict(int)
        self._refused: defaultdict[Address, int] = defaultdict(int)
        self._silent: defaultdict[Address, int] = defaultdict(int)
        # By prefix: a router that has refused it, and from which hop limit on.
        self._refusers: dict[int, tuple[Address, int]] = {}
        self._refusals: dict[int, tuple[Address, int]] = {}  # by vantage too
        self._expiries: set[tuple[Address, int, int]] = set()  # at tight routers: vantage and hop
        self._unrefused: set[int] = set()  # prefixes that cost no Unreachables
        self._behind_tight: set[int] = set()  # and those toward which a tight router has answered
        self._bursts: dict[bytes, int] = {}  # by origin
        self._met: defaultdict[bytes, _Met] = defaultdict(_Met)  # by origin
        # By way, of late: those that were asked, and the router that last answered one unforeseen.
        self._asked: set[bytes] = set()
        self._surprises: tuple[dict[bytes, Address], dict[bytes, Address]] = ({}, {})
        self._expired: tuple[set[bytes], set[bytes]] = (set(), set())  # and those that met a hop
        self.revise(job)

    def fade(self) -> None:
        self._asked, self._surprises = set(), ({}, self._surprises[0])
        self._expired = (set(), self._expired[0])
        self._overshoots.fade()

    def recall(self, job: Job, previous: Path | None) -> None:
        if previous and self._tight_ways.routers and len(job.targets):
            targets = job.targets.address
            self._tight_ways.recall(
                job,
                Map(previous),
                lambda n: self.origin(Flow(0, Method.UDP, bytes(targets[n]), 0, n)),
            )

    def revise(self, job: Job) -> None:
        self._tight_ways.revise(job)
        self._gauges.revise(job)
        self._listed = {a: router.budget for router in job.inventory for a in router.addresses}
        self.usual = job.settings.budget
        self._placed = [
            (Blocklist(it.toward), it.budget.burst) for it in job.inventory if it.toward
        ]
        # Any listed router may be a last hop. But one very tight one must not hold up every trace.
        least = min([it.budget.burst for it in job.inventory], default=self.usual.burst)
        self._any_burst = min(self.usual.burst, max(least, Budget().burst))

    def burst_toward(self, flow: Flow, router: Address | None = None) -> int:
        """The smallest of `router`, and of any that is placed there or has refused its origin."""
        least = self._bursts.get(self.origin(flow), self._any_burst)
        for space, burst in self._placed:
            if burst < least and flow.target in space:
                least = burst
        return min(least, self._listed[router].burst) if router in self._listed else least

    def is_listed(self, address: Address) -> bool:
        return address in self._listed

    def is_router(self, address: Address) -> bool:
        return address in self._listed or address in self._gauges.seen_by

    def spender(self, flow: Flow, result: Result) -> Address | None:
        if result.responder != result.target:
            return spender(result, False) if result.responder else None
        return spender(result, flow.purpose is _ALIAS or self.is_router(result.target))

    def sort(
        self, flow: Flow, hop: int, footprint: Footprint, like: tuple[Hashable, ...]
    ) -> tuple[Streams, int]:
        """A probe's streams and flags."""
        flags = LIVE if flow.purpose is None else ALIAS if flow.purpose is _ALIAS else 0
        flags |= SEEKING if like[0] == "census" else 0
        beyond, named, guess, surest = 0.0, 0.0, None, 0.0
        for address, chance in footprint:
            if address is None:
                beyond += chance
                continue
            named += chance
            if chance > surest:
                guess, surest = address, chance
        if beyond > LIKELY:
            flags |= BEYOND
        # Probes that name a router say nothing of those that do not.
        origin, is_blind = self.origin(flow), named < LIKELY
        # Nor do those toward an origin that has been met, of those toward a new one, or to routers.
        kind = 3 if flags & ALIAS else is_blind + (is_blind and origin not in self._met)
        # Nor do this round's guesses, of the last map's.
        kind, source = kind + 4 * flow.recalled, is_blind + 2 * flow.recalled
        # Whatever the planner says, probes with one guess go wrong in one way, paths converge near
        # their destination and near their vantage, and a step moves from hop to hop as a wave.
        place, step = flow.vantage << 10 | hop << 2 | source, _encode((like[0], hop, kind))
        wide = origin + bytes([source]), place, step, -1 - kind
        own = _encode((like, source))
        if guess:
            basis = self._gauges.identities.get(guess, guess), (surest > LIKELY) + (surest > SURE)
            return (own, _encode((like[0], basis)), *wide), flags
        if last := flow.results and self.last_before(flow, hop):
            return (own, _encode(last), *wide), flags
        if isinstance(near := like[-1], Address):  # the router that its planner expects before it
            return (own, _encode((self._gauges.identities.get(near, near), 1)), *wide), flags
        # With nothing to go by, they get no speed from the probes that had.
        return (own, _encode((like[0], origin)), *wide), flags

    def chances(self, request: Request) -> tuple[Chances, int]:
        """The footprint with its precautions, and the flags."""
        flow, footprint, flags = request.flow, request.footprint, request.flags
        hop = request.hop_limit
        precautions: Chances = ()
        if self.diverted and self.origin(flow) in self.diverted:
            flags |= DIVERTED
        if flags & ALIAS or self.is_router(flow.target):
            precautions = ((flow.target, -1.0),)
            flags |= ECHO if flow.method in _ECHOES else 0
            if flags & ALIAS and (lans := self._lans_beside(flow.target)):
                precautions += ((trial(lans), -1.0),)
        if flow.results and (last := self.last_before(flow, hop)):
            if self._names(request, last[0]):
                flags |= BEYOND
            if (doubt := 1 - named_chance(footprint)) > LIKELY:
                precautions += self._past(last, doubt, bool(flags & LIVE))
        if (way := _way(flow, hop)) not in self._asked:
            self._asked.add(way)
        elif not flags & ALIAS:
            precautions += ((trial(way), -1.0),)
            flags |= WARY  # a change of route would take them all to one router
        if not flags & (ALIAS | LIVE | SEEKING) and self._may_overshoot(request, way):
            is_wary = flow.prefix in self._behind_tight or flow.prefix == NO_PREFIX
            part = 1.0 if is_wary else self._overshoots.chance(flow.prefix, flow.vantage, hop)
            precautions += ((trial(flow.target[:8]), -part),)
            flags |= WARY * (flow.prefix in self._behind_tight)
        # A planner asks again where it was surprised, so other probes are no sample of these.
        if stranger := self._stranger(way):
            precautions += ((stranger, -EVEN),)
        request.trusted_way = way if footprint and footprint[0][1] >= EVEN else b""
        if stranger and self.is_belied(request):
            request.trusted_way = b""  # this claim allows for it
        if _is_blind_and_far(request) and (met := self._met.get(self.origin(flow))) and met.refuser:
            precautions += ((met.refuser, -met.refused),) if met.refused > FAIR else ()
        refuser, hops = self._refusers.get(flow.prefix, (None, 0))
        if refuser and hop >= hops:
            flags |= BEYOND
            surest = max([chance for address, chance in footprint if address], default=0)
            is_known = refuser in self._listed or self._gauges.learned_rate(refuser)
            if self._is_tight(refuser) or (is_known and surest < SURE):
                precautions += ((refuser, -1.0),)
        if self._refusals and (stop := self.refuser_of(request)):
            precautions += ((stop, -1.0),)
        if (tight := self._tight) and (
            end := tight.may_answer(flow, hop, _before(flow, hop), bool(flags & SEEKING))
        ):
            flags |= BEYOND * tight.was_refused(flow.prefix)
            others = sum([c for a, c in footprint if a and not self._gauges.are_one(a, end)])
            precautions += ((end, others - 1),) if others < SURE else ()
        if self._tight_ways.routers and named_chance(footprint) < SURE:
            precautions += self._tight_ways.charge(self.origin(flow), flow.vantage, hop)
        request.flags = request.flags & ~DEAR | flags & BEYOND
        if not self._gauges.has_dear_refusers:
            return precautions + footprint, flags
        if dear := self.dear_refuser(request):
            precautions += ((dear, -1.0),)
            request.flags, flags = request.flags | DEAR | BEYOND, flags | DEAR
        elif self.dear_refuser(request, least=0):  # it pays only by its chance
            flags |= DEAR
        return precautions + footprint, flags

    def is_belied(self, request: Request) -> bool:
        """Whether its claim trusts a guess that a reply has refuted while it waited for a slot."""
        stranger = self._stranger(way) if (way := request.trusted_way) else None
        return stranger is not None and not self._names(request, stranger)

    def _may_overshoot(self, request: Request, way: bytes) -> bool:
        if way in self._expired[0] or way in self._expired[1]:
            return False
        return not expired_from(request.flow, request.hop_limit)

    def _lans_beside(self, address: Address) -> bytes | None:
        """A name for all addresses on the LANs of neighbouring targets that nothing has tied."""
        if self._gauges.identities.get(address, address) != address or address in self._listed:
            return None
        lans = self._lans
        at = int(lans.searchsorted(lan := np.uint64(int.from_bytes(address[:LAN_BYTES]))))
        if at == len(lans) or lans[at] != lan:
            return None
        return b"LAN" + (at // LANS_PER_TRIAL).to_bytes(4)

    @cached_property
    def _lans(self) -> Array:
        """The targets', in order."""
        return np.unique(self._addresses.view(">u8")[:, 0].astype(np.uint64))

    def _is_tight(self, router: Address) -> bool:
        return router in self._listed and self._listed[router].rate < self.usual.rate

    def _stranger(self, way: bytes) -> Address | None:
        return self._surprises[0].get(way) or self._surprises[1].get(way)

    def _names(self, request: Request, router: Address) -> bool:
        identity_of = self._gauges.identities.get
        identity = identity_of(router, router)
        for address, _ in request.footprint:
            if address and identity_of(address, address) == identity:
                return True
        return False

    def _past(self, last: tuple[Address, int], doubt: float, is_live: bool) -> Chances:
        """The router may refuse it, or one that is never heard may answer. Both are presumed at
        first. A live trace may always be refused."""
        router, part = last[0], doubt / (self._passed.get(last[0], 0) + 1)
        refused, silent = self._refused.get(router, 0) + LIKELY, self._silent.get(router, 0) + 1
        refusal, silence = doubt if is_live else refused * part, silent * part
        chances: Chances = ((router, -refusal),) if refusal > SLIGHT else ()
        return (*chances, (shadow(*last), -silence)) if silence > SLIGHT else chances

    def dear_refuser(self, request: Request, least: float = FAIR) -> Address | None:
        """A router that has few Unreachables to give, and may spend one on this probe."""
        flow, hop, gauges = request.flow, request.hop_limit, self._gauges
        if not gauges.has_dear_refusers:
            return None
        own = flow.target if request.flags & ALIAS and flow.method is Method.UDP else None
        for address in filter(None, [self.refuser_of(request), own]):
            if gauges.learned_rate(address, LimitKind.UNREACHABLES):
                return address
        refuser, hops = self._refusers.get(flow.prefix, (None, 0))
        if toward(flow) in self._unrefused and not refuser:
            return None
        named = [address for address, chance in request.footprint if chance >= least]
        if named_chance(request.footprint) < SURE:
            last, tight = self.last_before(request.flow, request.hop_limit), self._tight
            named += last and last[0], refuser if hop >= hops else None
            if tight and tight.was_refused(flow.prefix):
                named.append(tight.may_answer(flow, hop, _before(flow, hop), is_seeking=True))
        for address in filter(None, [*named, flow.target]):
            may_pass = self._sight(address, flow, hop) not in self._expiries
            is_limited = gauges.learned_rate(address, LimitKind.UNREACHABLES)
            if is_limited and (may_pass or (refuser and hop >= hops)):
                return address
        return None

    def may_crawl(self, flow: Flow) -> bool:
        """Whether a probe may have to wait minutes for its slot, in a queue that is short."""
        return self._gauges.has_crawlers or flow.vantage in self._gauges.intakes

    def refuser_of(self, request: Request) -> Address | None:
        """One that has refused its prefix to its vantage, no further than the probe goes."""
        refuser, hops = self._refusals.get(_pair(request.flow), (None, 0))
        return refuser if request.hop_limit >= hops else None

    def take_hop(self, flow: Flow, result: Result) -> None:
        self._overshoots.take_hop(flow.prefix, flow.vantage, result.hop_limit)
        self._expired[0].add(_way(flow, result.hop_limit))
        stop = self._refusals.get(_pair(flow)) if self._refusals else None
        if stop and stop[1] <= OWN_HOPS < result.hop_limit:
            del self._refusals[_pair(flow)]  # its provider has a route again
        if result.responder and self._gauges.learned_rate(result.responder):
            self._expiries.add(self._sight(result.responder, flow, result.hop_limit))
        if self._tight:
            self._tight.take(flow, result)

    def take_reply(self, request: Request, router: Address) -> None:
        """From another router than the first of its footprint."""
        if not self._names(request, router):
            self._surprises[0][_way(request.flow, request.hop_limit)] = router

    def take_passage(self, request: Request, is_answered: bool) -> None:
        """A host has answered the probe, or the time for a late error is over."""
        if is_answered or request.flags & DEAR:
            self._unrefused.add(toward(request.flow))

    def take_refusal(self, flow: Flow, result: Result) -> None:
        """All probes that get as far will end there, whatever their planner expects beyond."""
        if result.responder and not is_from_host(result) and flow.prefix != NO_PREFIX:
            self._overshoots.take_refusal(flow.prefix, flow.vantage, distance(result))
            is_forwarded = result.code == ADDRESS_UNREACHABLE  # so not if it expires there
            self._refusals[_pair(flow)] = refusal = (
                result.responder,
                distance(result) + is_forwarded,
            )
            if distance(result) > OWN_HOPS:  # or other vantages would queue at this one's provider
                self._refusers[flow.prefix] = refusal
            if result.responder in self._listed:
                self._bursts[self.origin(flow)] = self.burst_toward(flow, result.responder)

    def count(self, request: Request, router: Address | None, is_refused: bool) -> None:
        """Take who answered, once no late error is likely any more."""
        if router and self._is_tight(router):
            self._behind_tight.add((flow := request.flow).prefix)
            if not request.flags & ALIAS:
                self._tight_ways.take(router, self.origin(flow), flow.vantage, request.hop_limit)
        if _is_blind_and_far(request):
            met = self._met[self.origin(request.flow)]
            met.asked = min(met.asked + 1, RECENT_PROBES)
            met.refused += (is_refused - met.refused) / met.asked
            met.refuser = router if is_refused else met.refuser
        if request.flow.results and (last := self.last_before(request.flow, request.hop_limit)):
            self._passed[last[0]] += 1
            if router and self._gauges.are_one(router, last[0]):
                self._refused[last[0]] += 1
            elif router and router.startswith(SHADOW):
                self._silent[last[0]] += 1

    def may_have_dropped(self, request: Request, address: Address) -> bool:
        """Whether a silence there could show a limit."""
        last = self.last_before(request.flow, request.hop_limit)
        is_past = last and self._gauges.are_one(address, last[0]) and not self._refused.get(last[0])
        return not is_past

    def origin(self, flow: Flow) -> bytes:
        origin = flow.prefix != NO_PREFIX and self._origins[flow.prefix]
        return _as_name(origin) if origin else flow.target[:4]

    def _sight(self, router: Address, flow: Flow, hop: int) -> tuple[Address, int, int]:
        return self._gauges.identities.get(router, router), flow.vantage, hop

    def last_before(self, flow: Flow, hop: int) -> tuple[Address, int] | None:
        """The identity of the flow's last router before the probe's hop, and the hops between."""
        if not (flow.results and (result := _before(flow, hop)) and result.responder):
            return None
        if (router := result.responder) == result.target:
            router = self.spender(flow, result) or router
        return self._gauges.identities.get(router, router), hop - result.hop_limit


@cache
def _as_name(number: int) -> bytes:
    return b"AS" + number.to_bytes(4)


def _pair(flow: Flow) -> int:
    return flow.prefix << 16 | flow.vantage


def _way(flow: Flow, hop_limit: int) -> bytes:
    """One vantage's probes toward one prefix go alike, whatever their flows."""
    return flow.target[:8] + (flow.vantage << 8 | hop_limit).to_bytes(4)


def _is_blind_and_far(request: Request) -> bool:
    return not request.footprint and request.hop_limit > NEAR_HOPS


def _before(flow: Flow, hop_limit: int) -> Result | None:
    results, top = flow.results, 0
    if (last := results.get(hop_limit - 1)) and last.outcome is _TIME_EXCEEDED:
        return last
    for hop in results:
        if top < hop < hop_limit and results[hop].outcome is _TIME_EXCEEDED:
            top = hop
    return results[top] if top else None
