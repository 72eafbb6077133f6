"""The extra probes that let `topology` accept or doubt a pair of hops."""

import math
from collections import Counter, OrderedDict, defaultdict
from collections.abc import Callable, Collection, Hashable, Iterable, Iterator, Sequence
from copy import copy
from dataclasses import dataclass, field, replace
from functools import cache
from itertools import pairwise, product
from typing import NamedTuple, TypeAlias

import pyarrow as pa
import pyarrow.compute as pc

from hopfleet.core.addresses import Address, is_identity, share_a_link, shared
from hopfleet.core.findings import RECHECK, Purpose
from hopfleet.core.job import Router
from hopfleet.core.probes import Result
from hopfleet.core.tasks import Future, Group, Task
from hopfleet.evidence import rules
from hopfleet.evidence.links import Links
from hopfleet.planner import constants
from hopfleet.planner.loss import Loss
from hopfleet.planner.probing import Flow, Footprint, Prober, Row
from hopfleet.planner.repeats import Sent, sent_in

Pair: TypeAlias = tuple[Address, Address, int]  # near, far, and the silent hops between them
Gap: TypeAlias = tuple[Address | None, Address | None, int]  # as in `gaps`

# The hotter end's share of the repeats. Equal shares could fall in step with a balancer that takes
# turns. With less than the second, the other end's repeats would grow out of proportion.
SHARE, SPARED_SHARE = 0.35, 0.2
# Beside a learned limit, the slower end's reply counts for at least and at most so many of the
# other's. More of those would mostly add losses.
LEAST_PRICE, MOST_PRICE = 2, 25
SLOW_WAVE_S = 15.0  # of that end's budget; a wave that has queued cannot be called back
HOPEFUL_WAVES = 3  # that take a limited end's earlier losses for drops, which have ended
FIRST_REPEATS = 3  # at each end of a suspect pair, at which most impostors fall
WAVES, WIDEST_WAVE = 7, 96  # enough where a third of the replies are lost
SLACK = 0.25  # of the needed weight: so much more is planned for each wave that fell short
LEAST_OVERLAP = 0.1  # of packets that seem to meet both ends; no proof of fewer would end in time
# Of the repeats at each end. From here on a proof takes more than its waves: thousands at a half.
HEAVY_LOSS, LEAST_ASKED = 0.38, 6
MOVED_WAVES = 1, 3, 8, 20  # all miss a branch with a fifth of the packets once in 1,000
KEPT_ENDS = 10_000  # a flow finds its next link soon or never

_weight = cache(rules.weight)


def router_of(result: Result | None) -> Address | None:
    """Who answered, if it is a router at the probe's hop limit and the address names it."""
    if result is None or not rules.is_hop(result.outcome, result.code, result.quoted_hop_limit):
        return None
    address = result.responder
    return address if address and address != result.target and is_identity(address) else None


def _is_early(result: Result | None, address: Address) -> bool:
    """Whether the address answered in place of a router that forwards expired packets."""
    if result is None or result.responder != address:
        return False
    return bool(rules.arrived_expired(result.outcome, result.quoted_hop_limit))


def _gaps_in(flow: Flow, hops: range) -> Iterator[tuple[Gap, range]]:
    """Each run of silence that begins at one of these hops, and that the flow got past."""
    heard = {
        hop: k.responder
        for hop, k in flow.results.items()
        if k.responder == k.target or rules.is_hop(k.outcome, k.code, k.quoted_hop_limit)
    }
    ends = {0: None} | {hop: None if k == flow.target else k for hop, k in sorted(heard.items())}
    for near, far in pairwise(ends):
        if (run := range(near + 1, far)) and run[0] in hops:
            yield (ends[near], ends[far], len(run)), run


class _Sighting(NamedTuple):
    flow: Flow  # a copy, so that repeats leave the planner's results alone
    near_hop: int
    silent_hops: range


@dataclass(slots=True, eq=False)
class _End:
    """How steadily one address has answered one flow at one hop."""

    address: Address
    hop: int
    answered: int = 0
    unanswered: int = 0
    wavers: bool = False
    others: list[Address] = field(default_factory=list)  # the routers among the other responders
    pending: list[Future[Result | None]] = field(default_factory=list)

    @property
    def asked(self) -> int:
        return self.answered + self.unanswered

    @property
    def prospect(self) -> tuple[int, int]:
        return self.answered + len(self.pending), self.unanswered

    async def settle(self) -> None:
        while self.pending:
            await self.pending[0]
            while self.pending and self.pending[0].done:
                if result := self.pending.pop(0).value:
                    self._take(result)

    def _take(self, result: Result) -> None:
        responder, router = result.responder, router_of(result)
        self.answered += responder == self.address
        self.unanswered += responder is None
        self.wavers |= responder not in (None, self.address)
        if router and router != self.address and router not in self.others:
            self.others.append(router)


def _place(flow: Flow, hop: int, address: Address) -> tuple[object, ...]:
    return flow.vantage, flow.method, flow.target, flow.number, hop, address


def _is_hopeless(near: _End, far: _End) -> bool:
    if min(near.asked, far.asked) <= FIRST_REPEATS:
        return False
    return near.answered / near.asked + far.answered / far.asked - 1 < LEAST_OVERLAP


def _is_lossy(near: _End, far: _End, *, is_expected: bool) -> bool:
    """Whether the way to both loses too much. One end alone may be a drained bucket's."""
    if min(near.asked, far.asked) < LEAST_ASKED:
        return False
    asked, lost = near.asked + far.asked, near.unanswered + far.unanswered
    by_chance = 0 if is_expected else math.sqrt(asked) / 2
    is_shared = all(end.unanswered > HEAVY_LOSS / 2 * end.asked for end in (near, far))
    return is_shared and lost > HEAVY_LOSS * asked + by_chance


def _expected(so_far: tuple[int, int], more: int) -> tuple[int, int]:
    """An end's answers and losses after so many more repeats."""
    answered, lost = so_far
    loses = math.ceil(more * lost / max(answered + lost, 1))
    return answered + more - loses, lost + loses


@cache
def _repeats(
    spared: tuple[int, int], willing: tuple[int, int], share: float, needed: int, wave: int
) -> tuple[int, int]:
    """How often to ask each end, given its answers and losses so far. After losses a wave grows,
    up to all earlier answers, until it would do even if losses went on.

    >>> _repeats((53, 6), (7, 0), SHARE, rules.SUSPECT_WEIGHT, 1)
    (1, 9)
    """
    (own, own_lost), (other, other_lost) = spared, willing
    most = own + other if rules.is_patchy(own_lost + other_lost) else 0
    planned = needed * (1 + SLACK * wave)
    here = there = 1  # the two must answer in overlapping times
    while here + there < WIDEST_WAVE and (
        _weight(own + here, own_lost, other + there, other_lost) < needed
        or (
            here + there < most
            and _weight(*_expected(spared, here), *_expected(willing, there)) < planned
        )
    ):
        if own + here < share * (own + here + other + there):
            here += 1
        else:
            there += 1
    return here, there


@cache
def _quickest_repeats(
    slow: tuple[int, int], fast: tuple[int, int], rates: tuple[float, float], needed: int, wave: int
) -> tuple[int, int]:
    """Like `_repeats`, where an end has a learned limit: those that take the least time.

    >>> _quickest_repeats((9, 11), (101, 1), (1, math.inf), rules.SUSPECT_WEIGHT, 2)
    (2, 37)
    """

    def after(so_far: tuple[int, int], more: int, rate: float) -> tuple[int, int]:
        is_hopeful = wave < HOPEFUL_WAVES and rate < math.inf
        return (so_far[0] + more, so_far[1]) if is_hopeful else _expected(so_far, more)

    price = min(max(rates[1] / rates[0], LEAST_PRICE), MOST_PRICE)
    planned = needed * (1 + SLACK * max(wave + 1 - HOPEFUL_WAVES, 0))
    most = [math.ceil(min(SLOW_WAVE_S * rate, WIDEST_WAVE)) for rate in rates]
    plans, there = [], most[1]
    for here in range(1, most[0] + 1):
        own = after(slow, here, rates[0])
        while there and _weight(*own, *after(fast, there, rates[1])) >= planned:
            plans.append((here, there))
            there -= 1
    return min(plans, key=lambda plan: price * plan[0] + plan[1], default=(most[0], most[1]))


class Proving:
    """Proves each link once in the fleet, and again if it later becomes suspect."""

    def __init__(self, prober: Prober, inventory: Iterable[Router] = ()) -> None:
        self.proven: set[Pair] = set()
        self.doubted: set[Pair] = set()  # seen by a flow that takes several paths, and not proven
        self.unheard: Counter[Pair] = Counter()  # proofs that lost too many replies on the way
        self._lossy_from: set[tuple[int, Address]] = set()  # their ends, with the vantage
        self._lossy_vantages: set[int] = set()
        self.lasted: set[Gap] = set()  # gaps that some flow has met again after an outage's time
        self.fallen: set[Gap] = set()  # and those that were gone by then
        self.links: Links[Address] = Links()  # the proven pairs without a gap
        self.wavering: set[Address] = set()  # the ends of pairs that were ever doubted
        self.unsteady: set[int] = set()  # vantages that have seen an end waver
        self.loss = Loss()  # of the repeats that proved links
        self._prober = prober
        # Of listed and confirmed aliases, which the map too takes for one router.
        self._routers = {a: each.addresses[0] for each in inventory for a in each.addresses}
        self._ends = OrderedDict[tuple[object, ...], _End]()  # by flow, hop and address
        self._into: dict[Address, tuple[Pair, ...]] = {}  # proven or tried, by far end
        self.wavering_from: set[tuple[int, Address]] = set()  # with the vantage that saw it
        self._nearest: dict[Address, tuple[int, Address]] = {}  # the least gap before each, and who
        # A neighbour of each address that has lost replies to a flow that it also answered.
        self._lossy_before: dict[Address, Address] = {}
        self._lossy_after: dict[Address, Address] = {}
        self._running: dict[Pair, Task[bool]] = {}
        self._failed_from: dict[Pair, set[int]] = {}
        self._failures: Counter[Pair] = Counter()
        self._light: dict[Pair, _Sighting] = {}  # this shard's, proven while they were not suspect
        self._light_at: dict[Address, list[Pair]] = {}
        self._dropped: dict[Pair, tuple[_Sighting, tuple[float, ...]]] = {}  # see `finish`
        self._reviews = Group(prober.tasks)

    async def prove(
        self, flow: Flow, near_hop: int, far_hop: int, *, by_twins: bool = True
    ) -> bool:
        """Whether the flow's answers at these hops are a link, with only silence between.

        If a hop between them answers after all, or `far` answers the next hop too because the
        router before it forwards expired packets, that result is added to the flow's.
        """
        results = flow.results
        near, far = router_of(results.get(near_hop)), router_of(results.get(far_hop))
        if near is None or far is None or near == far:
            return False
        pair = near, far, far_hop - near_hop - 1
        if pair in self.proven:
            return True
        if running := self._running.get(pair):
            return await running
        for twin in self._twins(pair) if by_twins else ():
            if twin in self.proven or ((running := self._running.get(twin)) and await running):
                return True
            if running:
                return await self.prove(flow, near_hop, far_hop)
        if not self._is_worth_trying(pair, flow, near_hop):
            return False
        running = self._prober.tasks.spawn(self._try(pair, flow, near_hop))
        self._running[pair] = running
        self._note_way_in(pair)
        return await running

    async def prove_all(self, flow: Flow) -> None:
        """The links of a flow that was asked hop by hop."""
        answered = sorted(hop for hop, result in flow.results.items() if result.responder)
        await self._prober.tasks.gather(self.prove(flow, *hops) for hops in pairwise(answered))

    def note_silences(self, flow: Flow, hops: range) -> None:
        """Have those that begin at these hops asked again, an outage later."""
        for gap, run in _gaps_in(flow, hops):
            self._note_silence(gap, flow, run, self._prober.now)

    async def bear_out(self, flow: Flow, hops: range) -> bool:
        """Whether the silent ones of these hops stay so, where others have no identity and so
        end no link. Any answer is added to the flow's, and the builder judges the rest."""
        prober, again, since = self._prober, flow.again(), self._prober.now
        silent = [hop for hop in hops if not flow.results[hop].responder]
        gaps = [each for each in _gaps_in(flow, hops) if each[0] not in self.lasted]
        for gap, _ in gaps:
            prober.note("gaps", *gap, None)
        for _ in range(rules.silences_needed(suspect=True) * (1 + self.is_lossy(flow.vantage))):
            pause = prober.sleep(constants.REFILL_S / 2)
            asked = [
                prober.probe(again, hop, [(None, 0.9)], ("prove", "silence"), constants.REFILL_S)
                for hop in silent
            ]
            if heard := {k.hop_limit: k for each in asked if (k := await each) and k.responder}:
                flow.results.update(heard)
                return False
            await pause
        ends = {end for hop in silent for end in (hop - 1, hop + 1) if end and end not in silent}
        for hop in sorted(ends):
            for _ in range(constants.PROBE_TRIES):
                result = await prober.probe(again, hop, [], ("prove", "ends"))
                if not result or result.responder:
                    break
        for gap, run in gaps:
            self._note_silence(gap, flow, run, since)
        return True

    def follow(self, rows: Sequence[Row]) -> None:
        """Take `links` rows that another shard or a predecessor has saved."""
        for near, far, gap, per_packet in rows:
            add = self._add_doubted if per_packet else self._add_proven
            add((shared(near), shared(far), gap))

    def resume(self, hops: pa.Table) -> None:
        """Count a predecessor's repeats, as the builder will. Each end is still asked once more,
        so that no link is proved across a route change."""
        repeats = hops.filter(pc.equal(hops["step"], "prove"))[-KEPT_ENDS:]
        heard = defaultdict[Sent, list[Address | None]](list)
        for sent in sent_in(repeats):
            probe = sent._replace(purpose=Purpose.LINK, responder=None, time=0.0, wait_s=0.0)
            heard[probe].append(sent.responder)
        for probe, (address, *others) in heard.items():
            if address and set(others) <= {address}:
                self._end(probe.again(), probe.hop_limit, address).answered += 1 + len(others)

    @property
    def aliased(self) -> Collection[Address]:
        """The addresses whose router is known."""
        return self._routers

    def follow_aliases(self, rows: Sequence[Row]) -> None:
        for address, _, alias in rows:
            if alias:
                alias = shared(alias)
                self._routers[shared(address)] = self._routers.setdefault(alias, alias)

    def without_doubts(self, addresses: Iterable[Address]) -> "Proving":
        """One that shares its proofs, but not what an outage or a route change may have caused.
        Where these addresses have wavered, links are proved anew."""
        other = copy(self)
        other.doubted, other.unsteady, other.wavering_from = set(), set(), set()
        other._failures, other._failed_from, other._ends = Counter(), {}, OrderedDict()
        for address in self.wavering.intersection(addresses):
            self.proven.difference_update(self._into.get(address, ()))
            self.proven.difference_update(
                (address, far, 0) for far in self.links.fars.get(address, ())
            )
        return other

    async def finish(self) -> None:
        """Wait for the proofs that new suspicions have reopened. Those that lost replies get a
        second try if the fleet has since been slowed for one of their ends or their vantage."""
        for pair, (sighting, rates) in [*self._dropped.items()]:
            if pair not in self.proven and self._rates(pair, sighting) not in (rates, ()):
                del self._dropped[pair]
                self._reviews.start(self._retry(pair, sighting))
        await self._reviews.finish()

    def is_lossy(self, vantage: int) -> bool:
        """Whether some way from it loses so much that a few silences say nothing."""
        return vantage in self._lossy_vantages

    def has_way_in(self, address: Address) -> bool:
        """Whether a proven link leads to it."""
        return address in self._nearest

    def is_implied(self, pair: Pair, router: Callable[[Address], Hashable]) -> bool:
        """Whether it is a proven link, it seems, by another way into its near router. Both ways
        must lead to two further routers, as one may show its addresses to several neighbours."""
        (near, far, _), fars = pair, self.links.fars
        if not self.proven.isdisjoint(self._twins(pair)):
            return True
        if self.links.is_shortcut(near, far):
            return False
        own = {each for each in fars.get(near, ()) if not self._is_egress(each)}
        common = (own & fars[other] for other in self.links.nears.get(far, ()))
        return any(len({*map(router, each)}) > 1 for each in common)

    def _twins(self, pair: Pair) -> list[Pair]:
        """The same link, by other ways into its near router."""
        near, far, gap = pair
        if near not in self._routers or self._is_suspect(pair):
            return []
        others = (twin for twin in self._into.get(far, ()) if twin[2] == gap)
        return [twin for twin in others if self._routers.get(twin[0]) == self._routers[near]]

    def _is_worth_trying(self, pair: Pair, flow: Flow, near_hop: int) -> bool:
        """A true link may first be seen from behind a per-packet balancer, so other vantages get
        their turn. A false one is seen again and again, so they get it ever more rarely."""
        vantage = flow.vantage
        if {(vantage, pair[0]), (vantage, pair[1])} <= self.wavering_from:
            if pair[2] and pair not in self.doubted:
                return True  # its silence may be one branch's, and another answer there
            self._doubt(pair, flow, near_hop)
            return False
        is_lost = self.unheard[pair] >= constants.STRIKES
        if is_lost and {(vantage, pair[0]), (vantage, pair[1])} <= self._lossy_from:
            return False
        if pair not in self._failures:
            return True
        failed_from = self._failed_from[pair]
        if vantage in failed_from and pair in self.doubted:
            return False
        failed_from.add(vantage)
        self._failures[pair] += 1
        return self._failures[pair].bit_count() == 1 or self._failures[pair] == 3

    async def _try(self, pair: Pair, flow: Flow, near_hop: int) -> bool:
        far_hop = near_hop + pair[2] + 1
        holds = False
        if await self._is_in_place(flow, far_hop, pair[1]):
            between = range(near_hop + 1, far_hop)
            # Where `far` answered for routers that forward expired packets, nothing can be heard.
            hidden = sum(_is_early(flow.results.get(hop), pair[1]) for hop in between)
            sighting = _Sighting(replace(flow, results={}), near_hop, between[: pair[2] - hidden])
            rates = self._rates(pair, sighting)
            holds = await self._settle(pair, sighting, flow.results)
            if not holds and pair not in self.doubted:
                self._dropped[pair] = sighting, rates
        elif router_of(flow.results.get(far_hop + 1)) == pair[1]:
            await self.prove(flow, near_hop, far_hop + 1)
        if not holds:
            self._failures.setdefault(pair, 1)
            self._failed_from.setdefault(pair, {flow.vantage})
        del self._running[pair]
        return holds

    async def _is_in_place(self, flow: Flow, hop: int, address: Address) -> bool:
        """Some routers always quote a hop limit of 0. They do not answer the next hop too."""
        if not _is_early(flow.results[hop], address):
            return True
        for _ in range(rules.SILENCES):
            if (after := flow.results.get(hop + 1)) and after.responder:
                return after.responder != address and address not in self.wavering
            if not await self._prober.probe(flow, hop + 1, [(address, 0.9)], ("prove", "expired")):
                return False
        return router_of(flow.results[hop + 1]) != address

    def _rates(self, pair: Pair, sighting: _Sighting) -> tuple[float, ...]:
        """The learned limits that bear on it."""
        rates = (
            *map(self._prober.learned_rate, pair[:2]),
            self._prober.intake(sighting.flow.vantage),
        )
        return tuple(filter(None, rates))

    async def _retry(self, pair: Pair, sighting: _Sighting) -> None:
        await self._settle(pair, sighting, {})

    def _is_suspect(self, pair: Pair) -> bool:
        near, far, _ = pair
        wavers = near in self.wavering or far in self.wavering
        return wavers or pair in self._failures or self.links.is_shortcut(near, far)

    async def _settle(self, pair: Pair, sighting: _Sighting, results: dict[int, Result]) -> bool:
        near, far, _ = pair
        vantage, since = sighting.flow.vantage, self._prober.now
        # What follows branches of unequal length wavers too, however far on.
        tainted = any((vantage, each.responder) in self.wavering_from for each in results.values())
        if is_young := sighting.silent_hops and pair not in self.lasted:
            self._prober.note("gaps", *pair, None)
        if not await self._stays_silent(pair, sighting, results):
            return False
        if not await self._outlasts_limit(pair, sighting, results):
            return False
        holds = await self._ends_repeat(pair, sighting, results, tainted)
        if is_young and (holds or pair in self.doubted):
            self._note_silence(pair, sighting.flow, sighting.silent_hops, since)
        if not holds:
            return False
        if pair not in self.proven:
            self._note(pair, sighting.flow, sighting.near_hop, per_packet=False)
            if not self._is_suspect(pair):
                self._light[pair] = sighting
                self._light_at.setdefault(near, []).append(pair)
                self._light_at.setdefault(far, []).append(pair)
            self._add_proven(pair)
        sighting.flow.results.clear()
        return True

    async def _stays_silent(
        self, pair: Pair, sighting: _Sighting, results: dict[int, Result]
    ) -> bool:
        """Asks in two turns, with time between them for a drained bucket to refill. The ends are
        asked afterwards, which shows that the vantage still hears."""
        if not sighting.silent_hops:
            return True
        if near := results.get(sighting.near_hop):  # by which the budget tells who may answer
            sighting.flow.results[sighting.near_hop] = near
        gap, before = self._nearest.get(pair[1], (pair[2], None))
        # A router in the gap may be found only later, and true silence costs no budget.
        more = rules.silences_needed(suspect=True) - 1
        unheard: Footprint = [(before, 0.5), (None, 0.5)] if gap < pair[2] else [(None, 0.9)]

        def ask(times: int, wait_s: float) -> list[Future[Result | None]]:
            return [
                self._prober.probe(sighting.flow, hop, unheard, ("prove", "silence"), wait_s)
                for hop in sighting.silent_hops
                for _ in range(times)
            ]

        # The second turn goes while the first still waits for a late reply.
        asked = ask(1, constants.LATE_REPLY_S)
        await self._prober.sleep(constants.REFILL_S)
        if not any(each.done and each.value and each.value.responder for each in asked):
            asked += ask(more * (1 + self.is_lossy(sighting.flow.vantage)) - 1, 0.0)
        got = [await future for future in asked]
        heard = {result.hop_limit: result for result in got if result and result.responder}
        results.update(heard)
        if router := router_of(heard.get(sighting.silent_hops[0])):
            self._lossy_after[pair[0]] = router
        return not heard and None not in got

    def _note_silence(self, gap: Gap, flow: Flow, hops: range, since: float) -> None:
        """Its wait for an outage to pass counts from when it was met, however long its proof."""
        name = flow.vantage, flow.prefix, flow.purpose, flow.target, flow.number
        self._prober.note("silences", *gap, *name, list(hops), since)

    async def _outlasts_limit(
        self, pair: Pair, sighting: _Sighting, results: dict[int, Result]
    ) -> bool:
        """A router that loses replies has been seen next to an end, and may be the silent one.
        These probes wait for its budget, and for its bucket."""
        hops = sighting.silent_hops
        lossy = [(hops[0], self._lossy_after.get(pair[0]))] if hops else []
        lossy += [(hops[-1], self._lossy_before.get(pair[1]))] if hops else []
        asks = {hop: router for hop, router in lossy if router and router not in self.wavering}
        for _ in range(constants.MOST_TRIES if asks else 0):
            for hop, router in asks.items():
                result = await self._prober.probe(
                    sighting.flow, hop, [(router, 0.8)], ("prove", "limit"), constants.REFILL_S
                )
                if result and result.responder:
                    results[hop] = result
                if not result or result.responder:
                    return False
        return True

    async def _ends_repeat(
        self, pair: Pair, sighting: _Sighting, results: dict[int, Result], tainted: bool
    ) -> bool:
        """One wave, unless the pair is suspect or replies are lost."""
        flow = sighting.flow
        near = self._end(flow, sighting.near_hop, pair[0])
        far = self._end(flow, sighting.near_hop + pair[2] + 1, pair[1])
        for wave in range(WAVES):
            is_suspect = tainted or self._is_suspect(pair)
            needed = rules.weight_needed(is_suspect)
            spared, willing, repeats = self._plan(flow, near, far, needed, wave)
            if is_suspect and not wave:
                repeats = FIRST_REPEATS, FIRST_REPEATS
            answered, lost = near.answered + far.answered, near.unanswered + far.unanswered
            self._repeat(flow, willing, repeats[1])
            self._repeat(flow, spared, repeats[0])
            while near.pending or far.pending:  # the next link's proof may add more
                await near.settle()
                await far.settle()
            if near.wavers or far.wavers:
                self._doubt_all(flow, near, far)
                break
            if not wave:  # each counts once, or a tight router would make loss seem usual
                first = near.asked + far.asked, near.unanswered + far.unanswered > 0
            if rules.is_patchy(near.unanswered) and not pair[2]:
                self._lossy_before[far.address] = near.address
            if rules.is_patchy(far.unanswered) and not pair[2]:
                self._lossy_after[near.address] = far.address
            views = {(flow.vantage, each) for each in pair[:2]}
            if _is_lossy(near, far, is_expected=not views.isdisjoint(self._lossy_from)):
                self.unheard[pair] += 1
                self._lossy_from |= views
                self._lossy_vantages.add(flow.vantage)
                break
            if wave and (near.answered + far.answered == answered or _is_hopeless(near, far)):
                break
            tainted |= rules.is_patchy(near.unanswered + far.unanswered)
            # The fewer packets meet both ends, the fewer of the silent ones were on their branch.
            is_thin = tainted and near.unanswered + far.unanswered - lost > min(repeats) // 3
            if is_thin and not await self._stays_silent(pair, sighting, results):
                break
            needed = rules.weight_needed(tainted or self._is_suspect(pair))
            if _weight(near.answered, near.unanswered, far.answered, far.unanswered) >= needed:
                self.loss.count(first[0], lost=first[1])
                return True
        for end in near, far:  # a later try starts afresh
            self._ends.pop(_place(flow, end.hop, end.address), None)
        return False

    def _is_egress(self, address: Address) -> bool:
        return any(share_a_link(address, far) for far in self.links.fars.get(address, ()))

    def _plan(
        self, flow: Flow, near: _End, far: _End, needed: int, wave: int
    ) -> tuple[_End, _End, tuple[int, int]]:
        """The end that is spared, the other, and how often to ask each."""
        spared, willing, share = self._shares(near, far)
        intake, learned = self._prober.intake(flow.vantage) or math.inf, self._prober.learned_rate
        rates = {end: min(learned(end.address) or math.inf, intake) for end in (near, far)}
        if min(rates.values()) == math.inf:
            return spared, willing, _repeats(spared.prospect, willing.prospect, share, needed, wave)
        slow, fast = sorted((spared, willing), key=rates.__getitem__)
        both = rates[slow], rates[fast]
        return slow, fast, _quickest_repeats(slow.prospect, fast.prospect, both, needed, wave)

    def _shares(self, near: _End, far: _End) -> tuple[_End, _End, float]:
        """The end that is hot or alone loses replies, the other end, and the first one's share."""
        prober = self._prober
        heat = {end: prober.heat(end.address) for end in (near, far)}
        # A hub's addresses each look cool until they are known to be one router. That is reason to
        # spare those that may be, but not at a warm router's cost.
        piece, other, pieces = near, far, [pair[0] for pair in self._into[far.address]]
        if self._is_egress(far.address):
            piece, other, pieces = far, near, [*self.links.fars.get(near.address, ())]
        together = sum(set(map(prober.heat, pieces)))
        most = max(heat[other] / 2, 2 * constants.SPARED_HEAT)
        heat[piece] = max(heat[piece], min(together, most))
        willing, spared = sorted(heat, key=lambda k: (k.unanswered > 0, heat[k]))
        if willing.unanswered:
            return spared, willing, SHARE
        is_hot = heat[spared] > max(constants.SPARED_HEAT, 2 * heat[willing])
        return spared, willing, SPARED_SHARE if is_hot or spared.unanswered else SHARE

    def _end(self, flow: Flow, hop: int, address: Address) -> _End:
        """A flow's repeats at a router count for its links in and out."""
        if len(self._ends) > KEPT_ENDS:
            self._ends.popitem(last=False)
        return self._ends.setdefault(_place(flow, hop, address), _End(address, hop))

    def _repeat(self, flow: Flow, end: _End, times: int) -> None:
        wavers = (flow.vantage, end.address) in self.wavering_from
        footprint = [(end.address, 0.5 if wavers else 0.98)]
        like = "prove", "wavering" if wavers else "again"
        wait_s = constants.LATE_REPLY_S if end.unanswered else 0.0
        probe = self._prober.probe
        end.pending += [probe(flow, end.hop, footprint, like, wait_s) for _ in range(times)]

    def _note(self, pair: Pair, flow: Flow, near_hop: int, *, per_packet: bool) -> None:
        self._prober.note("links", *pair, per_packet)
        place = flow.vantage, flow.prefix, near_hop + pair[2] + 1
        if flow.purpose is not Purpose.LINK:  # the next round would take it for a path's
            self._prober.note("passages", *pair, *place, flow.target, flow.number)

    def _doubt_all(self, flow: Flow, near: _End, far: _End) -> None:
        nears, fars = [near.address, *near.others], [far.address, *far.others]
        self.unsteady.add(flow.vantage)
        for answers in nears, fars:
            self.wavering_from.update((flow.vantage, each) for each in answers if len(answers) > 1)
        for ends in product(nears, fars):
            self._doubt((*ends, far.hop - near.hop - 1), flow, near.hop)

    def _doubt(self, pair: Pair, flow: Flow, near_hop: int) -> None:
        if pair not in self.doubted and pair[0] != pair[1]:
            self._note(pair, flow, near_hop, per_packet=True)
            self._add_doubted(pair)

    def _add_doubted(self, pair: Pair) -> None:
        if pair not in self.proven:
            self.doubted.add(pair)
        for address in pair[:2]:
            self.wavering.add(address)
            for light in self._light_at.pop(address, ()):
                self._reopen(light)

    def _add_proven(self, pair: Pair) -> None:
        self.proven.add(pair)
        self.doubted.discard(pair)
        self.unheard.pop(pair, None)
        near, far, gap = pair
        self._note_way_in(pair)
        if far not in self._nearest or gap < self._nearest[far][0]:
            self._nearest[far] = gap, near
        if not gap:
            self.links.add(near, far)
            for shortcut in self.links.shortcuts_past(near, far):
                self._reopen((*shortcut, 0))

    def _note_way_in(self, pair: Pair) -> None:
        if pair not in (known := self._into.get(pair[1], ())):
            self._into[pair[1]] = *known, pair

    def _reopen(self, pair: Pair) -> None:
        if sighting := self._light.pop(pair, None):
            self._reviews.start(self._review(pair, sighting))

    async def _review(self, pair: Pair, sighting: _Sighting) -> None:
        near, far, gap = pair
        ends = (sighting.near_hop, near), (sighting.near_hop + gap + 1, far)
        if any(await self._prober.tasks.gather(self._has_left(sighting.flow, *k) for k in ends)):
            return
        if not await self._ends_repeat(pair, sighting, {}, tainted=True):
            self.proven.discard(pair)
            if not gap:
                self.links.discard(near, far)

    async def _has_left(self, flow: Flow, hop: int, address: Address) -> bool:
        """Whether one other router has taken its place for good. That is a route change, which a
        proof would take for a per-packet balancer, and so reopen the next proofs too."""
        flow, likely = replace(flow, results={}, purpose=Purpose.SAMPLE), address
        for wave in MOVED_WAVES:
            like, footprint = (RECHECK, "review"), [(likely, 0.9)]
            asked = [self._prober.probe(flow, hop, footprint, like) for _ in range(wave)]
            heard = [k.responder for each in asked if (k := await each) and k.responder]
            likely = heard[0] if heard and likely == address else likely
            if likely == address or {*heard} != {likely} or 2 * len(heard) < wave:
                return False
        return True
