"""One Paris trace: walking forward and backward along a flow, and what its silences mean."""

from collections.abc import Callable, Container
from functools import partial
from typing import NamedTuple

from hopfleet.budget.odds import Context
from hopfleet.core.addresses import Address, is_identity, share_a_link
from hopfleet.core.findings import Ending, Purpose
from hopfleet.core.probes import MAX_HOP_LIMIT, Outcome, Result
from hopfleet.planner.approaches import Hop
from hopfleet.planner.confirming import REFUND, Sighting, report_link
from hopfleet.planner.graph import anonymous
from hopfleet.planner.prober import Flow
from hopfleet.planner.tracer import Tracer

MAX_HOPS = 48

# Hops of silence that end a path, after a router where few paths have ended, or many.
GAP_LIMIT, FAMILIAR_GAP_LIMIT = 4, 2
PATIENT_DESCENT = 6  # hops, after which a descent takes longer steps
FAMILIAR_ENDS, USUAL_ENDS = 2, 8

# Tries at a hop before it counts as silent.
TRIES, LOSSY_TRIES, DOUBTED_TRIES = 2, 4, 8

LATE_CHANCE = 0.15  # that a probe past the end draws an error, seconds later


class Abandoned(Exception):
    """The vantage has no agent, the target is blocked, or the path changed under the trace."""


class End(NamedTuple):
    ending: Ending
    code: int
    hop: int  # of the last router, or 0 when none answered
    address: Address | None
    loop: tuple[Address, ...] = ()  # one turn, from the first interface that comes round again


def distance(result: Result) -> int:
    """How far away an error's sender is, by what was left of the hop limit. Only a hint."""
    left = result.quoted_hop_limit
    return result.hop_limit - left + 1 if 0 < left <= result.hop_limit else result.hop_limit


def ending_of(result: Result) -> Ending:
    if result.outcome is Outcome.REACHED or result.responder == result.target:
        return Ending.REACHED
    return Ending.UNREACHABLE if result.outcome is Outcome.UNREACHABLE else Ending.PACKET_TOO_BIG


def _stops_at(stop_set: Container[Address], address: Address) -> bool:
    return address in stop_set and is_identity(address)


class Trace:
    __slots__ = ("_linked", "_missed_at", "flow", "misses", "results", "routers", "tracer")

    def __init__(self, tracer: Tracer, flow: Flow) -> None:
        self.tracer = tracer
        self.flow = flow
        self.results: dict[int, Result] = {}
        self.routers: dict[int, Address] = {}
        self.misses: dict[int, int] = {}
        self._missed_at = 0.0
        self._linked = 0  # a bit for each hop whose link has been reported

    def hops(self, first: int, last: int) -> list[Hop]:
        routers = self.routers
        return [(hop, routers[hop]) for hop in range(first, last + 1) if hop in routers]

    async def probe(
        self,
        hop: int,
        pool: str,
        context: Context | None,
        guess: Address | None = None,
        guess_chance: float = 1.0,
        wait_s: float = 0.0,
    ) -> Result:
        future = self.tracer.prober.probe(
            self.flow, hop, pool, context, guess, guess_chance, wait_s
        )
        return self.keep(hop, await future)

    async def probe_unless(
        self,
        moot: Callable[[], object],
        hop: int,
        pool: str,
        context: Context | None,
        guess: Address | None = None,
        guess_chance: float = 1.0,
    ) -> bool:
        """Whether it was sent. While a probe waits at a hot router, other traces go on, and they
        may well find what it was to ask."""
        prober = self.tracer.prober
        result = await prober.probe(self.flow, hop, pool, context, guess, guess_chance, moot=moot)
        if result is None and moot():
            return False
        self.keep(hop, result)
        return True

    def keep(self, hop: int, result: Result | None) -> Result:
        if result is None:
            raise Abandoned
        self.results[hop] = result
        if result.responder is None:
            self.misses[hop] = self.misses.get(hop, 0) + 1
            self._missed_at = self.tracer.prober.now
        elif result.outcome is Outcome.TIME_EXCEEDED:
            self.routers[hop] = result.responder
            if self.flow.optional and result.responder not in self.tracer.graph.nears:
                self.flow.optional = False  # it has found something, so it is seen through
                self.tracer.ledger.account(result.responder).spared -= REFUND
            self.tracer.graph.coverage.hit(self.flow, result.responder)
            self.tracer.on_answer(self, hop)
            if hop in self.misses:
                self._explain_miss(result.responder)
        return result

    def _explain_miss(self, responder: Address) -> None:
        """A retry was answered. Behind a per-packet balancer, the first try went elsewhere."""
        graph, ledger, flow = self.tracer.graph, self.tracer.ledger, self.flow
        if not graph.is_scrambled(flow.vantage, flow.priority):
            is_excused = (
                flow.vantage in graph.scrambled_blocks
                or responder in graph.unstable
                or graph.scrambled_for(flow.priority)
            )
            ledger.lose_reply(None if is_excused else responder, self._missed_at)
        elif (back_off := ledger.account(responder).back_off) is not None:
            back_off.give_up()

    async def descend(self, hop: int, pool: str, context_at: Callable[[int], Context]) -> int:
        """The first hop, from this one down, at which a router answers. 0 if none does."""
        skipped: list[int] = []
        while hop and hop not in self.routers:
            result = self.results.get(hop) or await self.probe(hop, pool, context_at(hop))
            if result.responder is None:
                step = 1 if len(self.misses) < PATIENT_DESCENT or hop < 5 else 3
                skipped += (h for h in range(hop - 1, hop - step, -1) if h not in self.results)
                hop -= step
            elif hop not in self.routers:
                hop = min(hop - 1, distance(result))
            if not hop and skipped:  # the only routers that answer may be among those
                hop = skipped.pop()
        return hop

    async def forward(self, hop: int, stop_set: Container[Address] = ()) -> int | End:
        """From a hop that answered, to one in the stop set or else to the path's end."""
        routers = self.routers
        seen: dict[Address, int] = {}
        while not _stops_at(stop_set, address := routers[hop]):
            # The same router at two hops in a row is no loop: the one before it forwarded a
            # packet whose hop limit had run out.
            first = seen.setdefault(address, hop)
            if hop - first > 1 and is_identity(address) and await self._loops(first, hop):
                return await self._end_of_loop(first, hop)
            if hop >= MAX_HOPS:
                return End(Ending.HOP_LIMIT, 0, hop, address)
            if hop + 1 not in self.results:
                context = self.tracer.graph.after(address, self.flow.priority)
                stopped = partial(_stops_at, stop_set, address)
                if not await self.probe_unless(stopped, hop + 1, "forward", context):
                    break
            ahead = await self._next(hop)
            if ahead not in routers:
                return self._end(hop, ahead)
            self._link(hop, ahead)
            hop = ahead
        return hop

    async def to_end(self, hop: int) -> End:
        """From a hop that answered, or 0 if none did."""
        end = await self.forward(hop) if hop else End(Ending.NO_REPLY, 0, 0, None)
        assert isinstance(end, End)
        return end

    async def backward(self, hop: int, stops: Callable[[int, Address], object]) -> int:
        """From a hop that answered, to one that `stops` or else to 0, the vantage."""
        routers, graph = self.routers, self.tracer.graph

        def stopped() -> object:
            return is_identity(routers[hop]) and stops(hop, routers[hop])

        while not stopped():
            below = hop - 1
            while below and below not in routers:
                if below not in self.results:
                    far = routers[hop]
                    context = graph.before(far) if below == hop - 1 else graph.around(far, -2)
                    if below < hop - 1 and stopped():  # the silence may have told enough
                        return hop
                    if not await self.probe_unless(stopped, below, "backward", context):
                        return hop
                elif self.results[below].responder is None:
                    below -= 1
                else:
                    raise Abandoned
            if below < hop - 1 and not await self._is_silent(below, hop):
                continue
            if not below:
                return 0
            self._link(below, hop)
            hop = below
        return hop

    async def _next(self, hop: int) -> int:
        """The next hop at which anything answers, or 0 if the path goes dark."""
        tracer, graph, results = self.tracer, self.tracer.graph, self.results
        near = self.routers[hop]
        while results[hop + 1].responder is None:
            familiar = tracer.last_hops.get(near, 0) >= FAMILIAR_ENDS
            limit = FAMILIAR_GAP_LIMIT if familiar else GAP_LIMIT
            # Where one silent router follows, some paths may have a second after it.
            window = range(hop + 2, hop + max(limit, graph.longest_gap.get(near, 0) + 2) + 1)
            ahead = await self._first_answer(near, hop, window)
            if ahead:
                if await self._is_silent(hop, ahead):
                    return ahead
            elif await self._is_dark(hop, familiar):
                return 0
        return hop + 1

    async def _first_answer(self, near: Address, hop: int, window: range) -> int:
        """Most silent runs are one hop long. Longer ones are waited for all at once."""
        tracer, results = self.tracer, self.results
        for hops in (window[:1], window[1:]):
            asked = {
                h: tracer.prober.probe(
                    self.flow,
                    h,
                    "beyond",
                    tracer.graph.around(near, h - hop),
                    also=[(tracer.ledger.account(near), LATE_CHANCE)],
                )
                for h in hops
                if h not in results
            }
            for h, future in asked.items():
                self.keep(h, await future)
            for h in hops:
                if results[h].responder is not None:
                    return h
        return 0

    async def _is_dark(self, hop: int, familiar: bool) -> bool:
        """Whether silence after this hop holds up, where a lost reply could explain it."""
        tracer, near = self.tracer, self.routers[hop]
        gap, usual = tracer.graph.longest_gap.get(near), tracer.last_hops.get(near, 0) >= USUAL_ENDS
        if gap is None or (usual and near not in tracer.graph.transit):
            tries = 1 if familiar else TRIES
        else:
            tries = LOSSY_TRIES - familiar if tracer.lossy else TRIES
        return await self._stays_silent(near, range(hop + 1, hop + 2 + (gap or 0)), tries)

    async def _is_silent(self, near_hop: int, far_hop: int) -> bool:
        """Whether the hops between two that answered stay silent."""
        graph, between = self.tracer.graph, range(near_hop + 1, far_hop)
        near, far = self.routers.get(near_hop), self.routers.get(far_hop)
        tries = LOSSY_TRIES if self.tracer.lossy else TRIES
        if near and far:
            if graph.joins(near, far, len(between)):
                graph.after(near, self.flow.priority).answered(anonymous(near))
                self.tracer.ledger.account(anonymous(near)).replies += 1
                return True
            if graph.between(near, far) or far in graph.unstable:
                tries = DOUBTED_TRIES
            silent = await self._stays_silent(near, between, tries)
            drained = silent and graph.leads_to_drained(near)
            if drained and await self._stays_silent(near, between, DOUBTED_TRIES):
                raise Abandoned  # rather than call a drained router silent
            return not any(self.results[hop].responder for hop in between)
        return await self._stays_silent(near or far or self.flow.target, between, tries)

    async def _stays_silent(self, neighbour: Address, hops: range, tries: int) -> bool:
        context = self.tracer.graph.around(neighbour, 0)
        for hop in hops:
            while self.misses.get(hop, 0) < tries:
                if (await self.probe(hop, "retry", context)).responder is not None:
                    return False
        return True

    def _end(self, hop: int, ahead: int) -> End:
        address = self.routers[hop]
        if not ahead:
            return End(Ending.DARK, 0, hop, address)
        result = self.results[ahead]
        ending, sender = ending_of(result), result.responder
        if ending is not Ending.REACHED and self._has_skipped(address, result):
            return End(ending, result.code, distance(result), sender)
        # A router without a route may say so where others say Time Exceeded. One that was
        # already passed quotes a hop limit with more left.
        if ending is not Ending.REACHED and sender and result.quoted_hop_limit == 1:
            identity = self.tracer.ledger.identity
            if all(identity(sender) != identity(passed) for passed in self.routers.values()):
                self.routers[ahead] = sender
                self._link(hop, ahead)
                return End(ending, result.code, ahead, sender)
        return End(ending, result.code, hop, address)

    def _has_skipped(self, address: Address, refusal: Result) -> bool:
        """Whether a refusal took a shorter way than the answer from `address`, one hop before."""
        tracer, sender = self.tracer, refusal.responder
        if tracer.graph.is_fickle(address):
            return True
        if address not in tracer.graph.transit or sender not in tracer.last_hops:
            return False
        router = tracer.ledger.identity(sender)
        is_new = all(router != tracer.ledger.identity(a) for a in self.routers.values())
        return is_new and refusal.quoted_hop_limit > 1

    async def _loops(self, first: int, again: int) -> bool:
        """A per-packet balancer can also show one interface twice, but hardly a third time."""
        address, third = self.routers[first], 2 * again - first
        if address in self.tracer.loops:
            return True
        if third not in self.results and third <= MAX_HOP_LIMIT:
            await self.probe(third, "again", None, address)
        if self.routers.get(third) == address:
            return True
        if address in self.tracer.graph.unstable:
            return False
        # So can a route that has grown longer meanwhile.
        repeat = await Trace(self.tracer, self.flow).probe(first, "again", None, address)
        if repeat.responder not in (address, None):
            raise Abandoned
        return True

    async def _end_of_loop(self, first: int, again: int) -> End:
        """Go back to where the loop begins, and end the path at the last router new to it."""
        routers, last_hops = self.routers, self.tracer.last_hops
        members = {address for _, address in self.hops(first, again)}
        self.tracer.loops |= members
        outside = await self.backward(first, lambda _, address: address not in members)
        entry = min(hop for hop in routers if hop > outside)
        turn = self.hops(entry, entry + again - first - 1)
        loop, hop = tuple(address for _, address in turn), turn[-1][0]
        if choice := self.last_in_loop(loop):
            before, after = (routers[at] for at in choice)
            # Two of three signs, and one will do if no prefix ends at `after`.
            if (before in last_hops) + share_a_link(before, after) > (after in last_hops):
                hop = choice[0]
        return End(Ending.LOOP, 0, hop, routers[hop], loop)

    def last_in_loop(self, loop: tuple[Address, ...]) -> tuple[int, int] | None:
        """The two hops at which a path may end that enters this loop: the one that closes its
        first turn, and the one before if that is only the way back. See `loops`."""
        closing = min(hop for hop, address in self.routers.items() if address == loop[-1])
        before = max((hop for hop in self.routers if hop < closing), default=0)
        is_alone = len(set(loop)) == 1 and before == closing - 1
        return None if is_alone or not before else (before, closing)

    def _link(self, near_hop: int, far_hop: int) -> None:
        near, far = self.routers[near_hop], self.routers[far_hop]
        if near != far and self.flow.purpose is Purpose.MAP and not self._linked >> far_hop & 1:
            self._linked |= 1 << far_hop
            near_came_first = self.results[near_hop].id < self.results[far_hop].id
            link = near, far, far_hop - near_hop - 1
            report_link(self.tracer, Sighting(self.flow, link, near_hop, near_came_first))
