"""Last hops as one vantage sees them in one block.

A trace starts just past the likely end, where probes cost no budget, and comes down until a router
answers. Silence past that router must then hold up, for as many probes as its record demands.
"""

import itertools
import math
import zlib
from collections import Counter, defaultdict
from collections.abc import Hashable, Iterable, Sequence
from dataclasses import dataclass, field
from random import Random
from typing import NamedTuple

from hopfleet.core.addresses import Address
from hopfleet.core.findings import Ending
from hopfleet.core.probes import MAX_FLOW, Outcome
from hopfleet.core.tasks import Task, Turnstile
from hopfleet.plan import constants
from hopfleet.plan.probing import Flows, Footprint, Prober
from hopfleet.plan.trace import End, Trace, distance, is_from_host
from hopfleet.plan.vantages import Vantages


class Unsent(Exception):
    """The target is blocked, or the vantage cannot send to it."""


class Unheard(Exception):
    """The vantage was cut off, or the route changed, so the trace's silences mean nothing."""


@dataclass(slots=True)
class Losses:
    """Probes past a router, on paths that proved to go on."""

    missed: int = 0
    answered: int = 0

    def share(self, prior: float, weight: float) -> float:
        return (self.missed + prior * weight) / (self.missed + self.answered + weight)


@dataclass(slots=True)
class Record:
    """What paths have done after one router."""

    ends: int = 0
    look_at: int = 0  # the count of ends at which the next long look past it is due
    onward: Counter[tuple[int, Address]] = field(default_factory=Counter)  # by hops further
    losses: Losses = field(default_factory=Losses)
    first_looks: Turnstile | None = None
    verdict: Task[bool] | None = None  # on whether other vantages see further


class Odds:
    """Who has answered one kind of probe."""

    __slots__ = ("_footprint", "_guessed", "_others", "_stale_at", "_trials")

    def __init__(self) -> None:
        self._trials = self._guessed = self._stale_at = 0
        self._others: dict[Address | None, int] = {}
        self._footprint: list[tuple[Address | None, float]] = []

    def count(self, responder: Address | None, guess: Address | None) -> None:
        self._trials += 1
        if guess and responder == guess:
            self._guessed += 1
        else:
            self._others[responder] = self._others.get(responder, 0) + 1

    def footprint(self, guess: Address | None, least: float) -> Footprint:
        trials = self._trials + 1
        if trials > self._stale_at:
            self._stale_at = trials + trials // 8
            rare = constants.RARE_RESPONDER * trials
            self._footprint = [(a, n / trials) for a, n in self._others.items() if n > rare]
        if guess is None:
            return self._footprint
        return [(guess, max(least, (self._guessed + 1) / trials)), *self._footprint]


@dataclass
class Shared:
    """What all views of one census have in common."""

    prober: Prober
    flows: Flows
    random: Random
    vantages: Vantages
    identities: dict[Address, Address] = field(default_factory=dict)
    losses: Losses = field(default_factory=Losses)
    usual_start: float = constants.FIRST_GUESS

    def router(self, address: Address) -> Address:
        return self.identities.get(address, address)


class Guess(NamedTuple):
    last_hop: Address
    hop: int
    ending: Ending | None = None  # known only from the last map


class View:
    def __init__(self, shared: Shared, vantage: int, block: Hashable, rank: int, size: int) -> None:
        self.vantage = vantage
        self.lengths: Counter[int] = Counter()
        self.window = Turnstile(shared.prober.tasks, 1)  # of traces that seek their first answer
        self._shared, self._prober = shared, shared.prober
        self._like, self._rank = (block, vantage), rank
        self._is_large = size > constants.SMALL_BLOCK
        self.start = 0
        self._records: defaultdict[Hashable, Record] = defaultdict(Record)
        self._odds: defaultdict[Hashable, Odds] = defaultdict(Odds)
        self._ways_in: dict[tuple[Address | None, ...], tuple[int, Address | None, Trace]] = {}
        self._losses = Losses()
        self._is_fickle = False  # one flow has had two answers at one hop
        self._is_slow = False  # a router has answered later than probes usually wait

    def new_trace(self, prefix: int, guess: Address | None = None, *, roam: bool = False) -> Trace:
        flow = self._shared.flows.draw(self.vantage, prefix, self._rank, roam=roam)
        if not roam:  # the same in every round, so that maps can be compared
            flow.number = zlib.crc32(flow.target) & MAX_FLOW
        return Trace(flow, guess)

    def end_of(self, trace: Trace) -> End:
        if trace.top >= constants.LONGEST_PATH and not trace.turn:
            return End(Ending.HOP_LIMIT, trace.routers[trace.top], trace.top, self.vantage)
        return trace.end(self._ends_at, self._shared.router)

    def record(self, trace: Trace, address: Address, hop: int) -> Record:
        return self._records[address if trace.names_router(address) else hop]

    def _ends_at(self, address: Address) -> int:
        return self._records[address].ends if address in self._records else 0

    async def approach(self, trace: Trace, guess: Guess | None) -> None:
        """Come down to a router that answers, and go up from there while routers answer."""
        if guess and guess.ending is not None:
            at_once = guess.ending in (Ending.DARK, Ending.REACHED)
            hops = range(guess.hop + 1, guess.hop - at_once, -1)
            await self.ask(trace, hops, ("hinted", guess.ending), guess.hop)
        elif self.lengths:
            hop = guess.hop + 1 if guess else self.start
            # Coming down during neighbour discovery would draw more errors from the last hop.
            wait_s = constants.LATE_S * (
                self._is_large and self.window.width > constants.SMALL_BLOCK
            )
            await self.ask(trace, [hop], "first", guess.hop if guess else 0, wait_s)
        else:
            await self.ask(trace, [round(self._shared.usual_start)], "first")
        wave = 1 if self._is_large and self.lengths else constants.WAVE
        while not (trace.top or trace.refusal):
            hop, count = min(trace.misses) - 1, wave
            if trace.arrival and trace.arrival.quoted_hop_limit:
                hop, count = min(hop, distance(trace.arrival) - 1), 1
            elif self.lengths and hop in self.lengths and not self._is_large:
                count = 1 + (hop - 1 in self.lengths)
            if hop < 1:
                return
            kind = "down", trace.arrival is not None and count == 1
            await self.ask(
                trace, range(hop, max(hop - count, 0), -1), kind, guess.hop if guess else 0
            )
        await self._climb(trace)
        self._learn_length(self.end_of(trace).hop)

    def _learn_length(self, hop: int) -> None:
        lengths, shared = self.lengths, self._shared
        if not lengths:  # a running quantile
            shared.usual_start += (constants.START_QUANTILE - (hop < shared.usual_start)) / 2
        lengths[hop] += 1
        self.window.width = min(
            self.window.width + constants.WINDOW_GROWTH, constants.WIDEST_WINDOW
        )
        left = constants.START_QUANTILE * lengths.total()
        for length in sorted(lengths):
            if (left := left - lengths[length]) <= 0:
                self.start = length + 1
                break

    async def _climb(self, trace: Trace) -> None:
        while not (trace.refusal or trace.turn) and trace.top < constants.LONGEST_PATH:
            if (period := trace.period()) and await self._follow_loop(trace, period):
                return
            top = trace.top
            if top + 1 in trace.misses or trace.is_at_host():
                return
            await self._ask_past(trace, [top + 1])

    async def finish(self, trace: Trace, *, as_before: bool = False) -> None:
        """Probe until the end holds up. `as_before` says that the last map has the same."""
        while (
            trace.top and not (trace.refusal or trace.turn) and trace.top < constants.LONGEST_PATH
        ):
            top = trace.top
            record = self.record(trace, trace.routers[top], top)
            if as_before and not record.look_at and self._shared.random.random() > 1 / 8:
                record.look_at = 1 << 30
            if not record.look_at and not trace.is_at_host():
                await self._look_first(trace, record)
            elif record.ends >= record.look_at and not trace.arrival:
                record.look_at = 8 * (record.ends + 1)
                await self._look_far(trace)
            if trace.top == top:
                await self._insist(trace, record, 1, 1 if as_before else constants.USUAL_LOOK)
            if trace.top == top:
                break
            as_before = False
            await self._climb(trace)
        self._learn(trace)

    def is_in_doubt(self, trace: Trace) -> bool:
        """Whether what has been learned since asks for more probes past this end."""
        if not trace.top or trace.refusal or trace.turn:
            return False
        record = self.record(trace, trace.routers[trace.top], trace.top)
        return bool(self._wanted(trace, record, 1, 1))

    def forget(self, trace: Trace) -> None:
        self.record(trace, trace.routers[trace.top], trace.top).ends -= 1

    async def _look_first(self, trace: Trace, record: Record) -> None:
        """No path is known to end here. One trace at a time finds out, so that a successor with
        a tight limit can answer."""
        gate = record.first_looks = record.first_looks or Turnstile(self._prober.tasks, 1)
        top = trace.top
        await gate.enter(0)
        try:
            if record.look_at:
                return
            if record.onward:
                await self._insist(trace, record, 1, 1)
            if trace.top == top and not trace.refusal:
                await self._look_far(trace)
                await self._insist(trace, record, constants.FIRST_TRIES, 1)
            if trace.top == top and not trace.refusal:
                await self._repeat(trace)
                await self._insist(trace, record, constants.FIRST_TRIES, 1)
            if trace.top == top and not (trace.refusal or trace.arrival):
                record.look_at = 8 * (record.ends + 1)
            elif trace.top == top and trace.arrival:
                record.look_at = record.ends + 1
        finally:
            gate.leave()

    async def _look_far(self, trace: Trace) -> None:
        last = min(trace.top + constants.LONG_LOOK, self._horizon(trace))
        hops = [
            h for h in range(trace.top + 1, last + 1) if h == trace.top + 1 or h not in trace.misses
        ]
        await self._ask_past(trace, hops, again=True, wait_s=constants.LATE_S)

    async def _repeat(self, trace: Trace) -> None:
        """Check that the path still is what it was before the silences."""
        top, address = trace.top, trace.routers[trace.top]
        for tries in range(constants.MOST_TRIES):
            await self._pause(tries)
            await self._send(trace, [(top, [(address, 1.0)], "repeat", None)], 0.0)
            if responder := trace.flow.results[top].responder:
                self._is_fickle |= responder != address
                return
            if tries == constants.FIRST_TRIES and not self._losses.missed:
                break
        raise Unheard

    async def _insist(self, trace: Trace, record: Record, least: int, look: int) -> None:
        top = trace.top
        while trace.top == top and not trace.refusal:
            if not (hops := self._wanted(trace, record, least, look)):
                break
            tries = trace.misses.get(hops[0], 0)
            await self._pause(tries - 1)
            await self._ask_past(trace, hops, again=tries > 0)

    async def _pause(self, tries: int) -> None:
        if tries > 0:
            await self._prober.sleep(constants.RETRY_PAUSE_S * self._shared.random.random())

    def _horizon(self, trace: Trace) -> int:
        """The last hop at which a router may be."""
        if trace.arrival is None:
            return constants.LONGEST_PATH
        return max(distance(trace.arrival) - 1, trace.top + self._is_fickle)

    def _wanted(self, trace: Trace, record: Record, least: int, look: int) -> list[int]:
        """The hops past the top whose silence is not yet convincing.

        The odds that the path goes on are those of the router's other paths. Each miss
        multiplies them by the share of probes that are missed where a path does go on.
        """
        top, misses = trace.top, trace.misses
        odds = (record.losses.answered + 0.5) / (record.ends + 0.5)
        missing = self._shared.losses.share(0.01, 100)
        missing = record.losses.share(self._losses.share(missing, 10), 2)
        if self._is_fickle:
            missing = max(missing, constants.FICKLE_MISSES)
        tries = math.log(constants.FALSE_END_RISK / odds) / math.log(missing)
        tries = max(least, min(tries, constants.MOST_TRIES))
        known = {1, *(further for further, _ in record.onward)}
        return [
            top + further
            for further in range(1, min(max(look, *known), self._horizon(trace) - top) + 1)
            if misses.get(top + further, 0) < (tries if further in known else further <= look)
        ]

    def _learn(self, trace: Trace) -> None:
        end = self.end_of(trace)
        if end.last_hop is None or trace.turn:
            return
        self.record(trace, end.last_hop, end.hop).ends += 1
        if len(trace.routers) + (trace.refusal is not None) < 2:
            return
        hops = sorted((trace.routers | {end.hop: end.last_hop}).items())
        for (hop, near), (far_hop, far) in itertools.pairwise(hops):
            if far_hop <= end.hop and near != far:
                record = self.record(trace, near, hop)
                record.onward[far_hop - hop, far] += 1
                for losses in record.losses, self._losses, self._shared.losses:
                    losses.answered += 1
                    losses.missed += trace.misses.get(far_hop, 0)

    async def _follow_loop(self, trace: Trace, period: int) -> bool:
        """Find a loop's first turn. False if the router does not come round a third time, as
        when a route has grown longer or one flow takes paths of two lengths."""
        routers, top = trace.routers, trace.top
        members = {routers[hop] for hop in routers if hop >= top - period}
        # By the hop modulo the period, so that all traces through one loop agree.
        turn = tuple(routers.get(top - (top - phase) % period) for phase in range(period))
        if known := self._ways_in.get(turn):
            entry, way_in, model = known
            if entry > 1 and entry - 1 not in routers:
                await self._send(trace, [(entry - 1, [(way_in, 1.0)], "loop", None)], 0.0)
            if routers.get(entry - 1) == way_in:
                trace.turn = model.turn
                trace.routers, trace.flow.results = model.routers, model.flow.results
                return True
        address = routers[top]
        for _ in range(constants.FIRST_TRIES):
            if top + period not in routers:
                await self._send(trace, [(top + period, [(address, 1.0)], "loop", None)], 0.0)
        if routers.get(top + period) != address:
            return False
        entry = top + 1
        while entry > 1:
            hop, expected = entry - 1, routers.get(entry - 1 + period)
            while hop not in routers and trace.misses.get(hop, 0) < (
                constants.FIRST_TRIES if expected or hop > top - period else 1
            ):
                await self._pause(trace.misses.get(hop, 0) - 1)
                await self._send(
                    trace, [(hop, [(expected, 1.0)] * bool(expected), "loop", None)], 0.0
                )
            if (
                hop < top - period
                and routers.get(hop) != expected
                and routers.get(hop) not in members
            ):
                break
            entry = hop
        trace.turn = range(entry, entry + period)
        self._ways_in[turn] = entry, routers.get(entry - 1), trace
        return True

    async def ask(
        self, trace: Trace, hops: Iterable[int], kind: Hashable, base: int = 0, wait_s: float = 0.0
    ) -> None:
        """Probe several hops at once. `base` is the hop at which `trace.guess` is expected."""
        guess, late = trace.guess, 0.0 if wait_s else constants.LATE_SHARE
        asks = []
        for hop in hops:
            key = kind, hop - base, guess is None
            odds = self._odds[key]
            asks.append((hop, odds.footprint(guess, late), key, odds))
        await self._send(trace, asks, wait_s)

    async def _ask_past(
        self, trace: Trace, hops: Sequence[int], *, again: bool = False, wait_s: float = 0.0
    ) -> None:
        top, address = trace.top, trace.routers[trace.top]
        record = self.record(trace, address, top)
        trace.guess = address if trace.names_router(address) else None
        if not (again or record.onward):
            return await self.ask(trace, hops, ("past", bool(trace.misses), record.ends > 0), top)
        # Late errors come together or not at all, so a look at many hops books them in full.
        own = [(trace.guess, 1.0 if len(hops) > constants.WAVE else constants.LATE_SHARE)]
        paths = record.losses.answered + record.ends * (not again or not record.losses.missed)
        asks = []
        for hop in hops:
            onward = [(a, n / paths) for (d, a), n in record.onward.items() if d == hop - top]
            ends = [(None, 1 - record.losses.answered / paths if paths else 0.5)]
            asks.append((hop, own + onward + ends, "again" if again else "onward", None))
        await self._send(trace, asks, wait_s)

    async def _send(
        self,
        trace: Trace,
        asks: Sequence[tuple[int, Footprint, Hashable, Odds | None]],
        wait_s: float,
    ) -> None:
        prober, flow, vantages = self._prober, trace.flow, self._shared.vantages
        since, is_answered = prober.now, False
        wait_s = constants.LATE_S if self._is_slow else wait_s
        futures = [
            prober.probe(flow, hop, footprint, ("census", self._like, key), wait_s)
            for hop, footprint, key, _ in asks
        ]
        for future, (hop, _, _, odds) in zip(futures, asks, strict=True):
            if (result := await future) is None:
                raise Unsent
            spender = result.responder
            if spender:
                is_answered = True
                vantages.heard(self.vantage)
                if result.outcome is Outcome.TIME_EXCEEDED:
                    self._is_slow |= result.rtt_ms > 1_000 and hop in trace.misses
                elif is_from_host(result):
                    spender = None
            trace.take(result)
            if odds:
                odds.count(spender, trace.guess)
        if not (is_answered or await vantages.was_hearing(flow, since)):
            raise Unheard
