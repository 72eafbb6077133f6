"""Sending one vantage's probes into one block, with footprints from those that went before."""

import itertools
import math
from collections import Counter, defaultdict
from collections.abc import Hashable, Mapping, Sequence
from dataclasses import dataclass, field
from random import Random

from hopfleet.core.addresses import Address
from hopfleet.core.job import Job
from hopfleet.core.probes import Outcome, Result
from hopfleet.core.tasks import Future, Task, Tasks, Turnstile
from hopfleet.evidence.ends import End
from hopfleet.evidence.trace import WayBack, is_from_host
from hopfleet.planner import constants
from hopfleet.planner.last_hops.hearing import Hearing
from hopfleet.planner.last_hops.pool import Pool
from hopfleet.planner.last_hops.trace import Trace
from hopfleet.planner.last_hops.vantages import Vantages
from hopfleet.planner.last_map import LastMap
from hopfleet.planner.loss import Loss, copies
from hopfleet.planner.probing import Flows, Footprint, Prober, Unsent

NOBODY: Footprint = ((None, 0.9),)


class Unheard(Exception):
    """The vantage was cut off, or the route changed, so the trace's silences mean nothing."""


@dataclass
class Context:
    """What all blocks of one census have in common."""

    prober: Prober
    job: Job
    flows: Flows
    random: Random
    vantages: Vantages
    proofs_loss: Loss | None = None
    last: LastMap | None = None
    has_changed: bool = False  # some route, by a second look
    identities: dict[Address, Address] = field(default_factory=dict)
    lossy_after: set[Address] = field(default_factory=set)  # silence past these has misled
    usual_start: float = constants.FIRST_GUESS
    own_loss: Loss = field(default_factory=Loss)  # of repeats, each at another router
    ends: dict[int, End] = field(default_factory=dict)  # by prefix, as last saved
    ways_back: dict[tuple[Address, Address], WayBack] = field(default_factory=dict)  # if sure
    # By a loop's last two addresses: the routers before the first, on ways to the second.
    before_loops: dict[tuple[object, ...], set[Address | None]] = field(default_factory=dict)
    # By vantage, a router's address, hop and wave: who has answered on the way to that address.
    passed: dict[Hashable, Task[list[Address | None]]] = field(default_factory=dict)
    # By a way into a loop: how it reads if no other flow has told more, and None if one has.
    unread_loops: dict[Hashable, Future[WayBack | None]] = field(default_factory=dict)
    # By an address in a loop that no flow entered sooner: all that they met, by hops from the turn.
    first_turns: dict[Address, set[tuple[int, Address | None]]] = field(default_factory=dict)
    # By a last hop with silent routers after it: the prefixes that answer, and from how far.
    hidden_hosts: dict[Address, dict[int, int]] = field(default_factory=dict)
    # By a last hop: the addresses in its prefixes' loops, for any vantage.
    looped: defaultdict[Address, set[Address]] = field(default_factory=lambda: defaultdict(set))
    # By an address in a loop that loses replies: the share that came back from its second turn.
    fading: dict[Address, float] = field(default_factory=dict)
    firewalls: set[Address] = field(default_factory=set)  # that refuse from another address
    passers: set[int] = field(default_factory=set)  # vantages that have got past others' stops
    reviewed: set[int] = field(default_factory=set)  # keys of blocks and of last hops that are done
    # Some ends at each last hop that was cleared while these vantages were away.
    unasked: list[tuple[dict[int, End], set[int]]] = field(default_factory=list)
    leading_on: set[Address] = field(default_factory=set)  # the near ends of its shard's links
    looping: set[int] = field(default_factory=set)  # prefixes that seem to, and so take long
    routed: dict[int, int] = field(default_factory=dict)  # a traced prefix, by block
    second_ends: dict[int, End] = field(default_factory=dict)  # another vantage's, at that address

    def __post_init__(self) -> None:
        self.bulk = Turnstile(self.prober.tasks, constants.BULK_WINDOW)
        self.second_looks = Pool(self.random, self.identities, constants.FIRST_ASKED)
        self.second_opinions = Pool(self.random, self.identities, constants.FIRST_PREFIXES)
        self.streams = itertools.count(1)
        self.hearing = Hearing(
            self.prober, self.flows, self.vantages, self.router, self.leading_on, self.reviewed
        )

    def router(self, address: Address) -> Address:
        return self.identities.get(address, address)

    def rate(self, router: Address) -> float:
        """The replies a second that the fleet may take from it."""
        settings = self.job.settings
        return self.prober.learned_rate(router) or settings.budget.rate * settings.share

    def last_end(self, prefix: int) -> End | None:
        return self.last.end(prefix) if self.last else None

    def last_length(self, vantage: int, prefix: int) -> int:
        return self.last.length(vantage, prefix) if self.last else 0

    def await_others(self, ends: Mapping[int, End], present: set[int]) -> bool:
        """If too few vantages have tried these ends, the others do once they come."""
        away = set(range(len(self.job.vantages))) - present
        # A large fleet does without a few, so that no restart can repeat its round.
        if len(present) > max(constants.MOST_OPINIONS, len(away)):
            return False
        few = sorted(ends)[:: math.ceil(len(ends) / constants.MOST_OPINIONS)]
        self.prober.note("few_witnesses", few, sorted(present))
        if away:
            self.unasked.append(({prefix: ends[prefix] for prefix in few}, away))
        return True

    @property
    def loss(self) -> float:
        """The share of replies that are lost. The census repeats too few probes to notice 1%."""
        proofs = self.proofs_loss
        if proofs is None:
            return self.own_loss.share
        # Proofs are many, so only the first blocks pay for that caution.
        return max(self.own_loss.share, proofs.at_most)


class Odds:
    """Who has answered one kind of probe."""

    __slots__ = ("_footprint", "_guessed", "_others", "_stale_at", "_trials", "stream", "window")

    def __init__(self, tasks: Tasks) -> None:
        self.window = Turnstile(tasks, constants.LARGE_BLOCK)
        self._trials = self._guessed = self._stale_at = self.stream = 0
        self._others: Counter[Address | None] = Counter()
        self._footprint: Footprint = ()

    def count(self, responder: Address | None, guess: Address | None, times: int = 1) -> None:
        self._trials += times
        if guess and responder == guess:
            self._guessed += times
        else:
            self._others[responder] += times

    def footprint(self, guess: Address | None, least: float, prior: float) -> Footprint:
        trials = self._trials + 1
        if trials > self._stale_at:
            self._stale_at = trials + trials // 8
            common = self._others.most_common(constants.MOST_FORESEEN)
            self._footprint = tuple((a, n / trials) for a, n in common)
        if guess is None:
            return self._footprint
        return (guess, max(least, (self._guessed + prior) / trials)), *self._footprint


class Asker:
    def __init__(self, context: Context, vantage: int, block: int, rank: int) -> None:
        self.context, self.vantage = context, vantage
        self._block, self._rank = block, rank
        self.odds: defaultdict[Hashable, Odds] = defaultdict(lambda: Odds(context.prober.tasks))
        self.streams: dict[int, Odds] = {}
        self.least_wait_s = 0.0
        self._traces = 0

    def next_rank(self, *, is_descent: bool = False) -> int:
        """A block's first traces pass all others, since a long chain follows them. Its bulk yields
        to its spanning, and goes before its grafts and searches. Inquiries pass descents."""
        self._traces += 1
        return self._rank + 1 + is_descent if self._traces > constants.FIRST_PREFIXES else 0

    def new_trace(self, prefix: int, *, roam: bool = False) -> Trace:
        flows, rank = self.context.flows, self.next_rank()
        flow = (flows.draw if roam else flows.steady)(self.vantage, prefix, rank)
        # Older results are a predecessor's, more of which could answer a second look at once.
        return Trace(flow, self.context.prober.now)

    def stream(self, odds: Odds) -> int:
        """Their number in the shard, for use in columns."""
        odds.stream = odds.stream or next(self.context.streams)
        self.streams[odds.stream] = odds
        return odds.stream

    def footprint(
        self, odds: Odds, guess: Address | None, twin: Address | None, least: float, prior: float
    ) -> Footprint:
        """The `twin` may be another address of the `guess`."""
        footprint, router = odds.footprint(guess, least, prior), self.context.router
        if guess and twin and router(twin) != router(guess):
            return *footprint, (twin, footprint[0][1])
        return footprint

    async def ask(
        self,
        trace: Trace,
        hops: Sequence[int],
        kind: Hashable,
        guess: tuple[Address | None, int] = (None, 0),
        wait_s: float = 0.0,
    ) -> None:
        """Probe several hops at once. `guess` is a likely last hop and its distance."""
        address, at = guess
        late = 0.0 if wait_s or trace.awaited > at else constants.LATE_SHARE
        keys = [(kind, hop - at, address is None) for hop in hops]
        # A footprint is fixed while its probe queues, so few go before their odds are known.
        window = self.odds[keys[0]].window
        await window.enter(0)
        try:
            asks = []
            for hop, key in zip(hops, keys, strict=True):
                # Until probes that wait have shown otherwise, each may draw a late refusal.
                prior = 1 if hop == at or wait_s else 2 * constants.LATE_SHARE
                footprint = self.footprint(odds := self.odds[key], address, trace.twin, late, prior)
                asks.append((hop, footprint, key, odds))
            await self._send(trace, asks, wait_s, address)
        finally:
            window.width += constants.WINDOW_GROWTH
            window.leave()

    async def ask_of(
        self,
        trace: Trace,
        footprints: Sequence[tuple[int, Footprint]],
        kind: str,
        wait_s: float = 0.0,
    ) -> list[Result]:
        """Probe hops whose responders the caller knows better."""
        asks = [(hop, footprint, kind, None) for hop, footprint in footprints]
        return await self._send(trace, asks, wait_s, None)

    async def ask_again(
        self, trace: Trace, footprints: Sequence[tuple[int, Footprint]], kind: str, wait_s: float
    ) -> list[Result]:
        """Hops that have drawn nothing, after a pause."""
        await self.pause()
        waves = [ask for ask in footprints for _ in range(copies(trace.misses.get(ask[0], 0)))]
        return await self.ask_of(trace, waves, kind, wait_s)

    async def pause(self) -> None:
        """Before a retry: long enough for a token, and not in step with others."""
        await self.context.prober.sleep(constants.REFILL_S * (0.5 + self.context.random.random()))

    async def _send(
        self,
        trace: Trace,
        asks: Sequence[tuple[int, Footprint, Hashable, Odds | None]],
        wait_s: float,
        guess: Address | None,
    ) -> list[Result]:
        prober, vantages, flow = self.context.prober, self.context.vantages, trace.flow
        router = self.context.router
        since, has_missed, wait_s = prober.now, False, max(wait_s, self.least_wait_s)
        futures = [
            prober.probe(flow, hop, footprint, ("census", self._block, self.vantage, key), wait_s)
            for hop, footprint, key, _ in asks
        ]
        for future, (hop, _, _, odds) in zip(futures, asks, strict=True):
            if (result := await future) is None:
                raise Unsent
            if spender := result.responder:
                vantages.heard(flow, result)
                if result.outcome is not Outcome.TIME_EXCEEDED:
                    spender = None if is_from_host(result) else spender
                elif hop in trace.misses and result.rtt_ms > 1000 * constants.FRESH_S:
                    self.least_wait_s = constants.DISCOVERY_S  # it answers too late for others
            else:
                has_missed = True
            trace.take(result)
            if odds:
                odds.count(spender and router(spender), guess and router(guess))
        if has_missed and not await vantages.was_hearing(flow, since):
            raise Unheard
        return [future.value for future in futures if future.value]
