"""In a loop `a b c b c`, whether `c` is on the router of `a`, by probes toward both addresses.

If it is, they are reached in one way, however the looping prefix is routed. If it is not, the way
to `c` is that to `a` and two hops more, or another altogether.
"""

from collections import defaultdict
from contextlib import suppress
from itertools import product, starmap
from typing import TypeAlias

from hopfleet.core.addresses import Address, link_peers, share_a_link
from hopfleet.core.findings import Purpose
from hopfleet.core.probes import Method
from hopfleet.evidence.trace import WayBack, distance
from hopfleet.planner import constants
from hopfleet.planner.last_hops.asker import Context
from hopfleet.planner.last_hops.trace import Trace
from hopfleet.planner.last_hops.waves import doubling, together
from hopfleet.planner.probing import Flow, Unsent

_End: TypeAlias = tuple[int, Address]  # a way's last router, after its hop
_FLOWS = range(1), range(1, constants.WAY_BACK_FLOWS)  # in waves; the first tells as a rule


class _Barred(Unsent):
    """The address may not be probed. A vantage that is only away says nothing of the loop, so its
    trace is given up, and made again."""


async def way_back(context: Context, loop: Trace, turn: range) -> WayBack:
    a, c = loop.routers.get(turn[0] - 1), loop.routers.get(turn[-1])
    # A router may hide its address on one side only, as where a 6PE core meets a customer.
    if not (a and c and loop.names_router(a) and loop.names_router(c)):
        return WayBack.UNTOLD
    if (a, c) in context.ways_back:
        return context.ways_back[a, c]
    verdict = WayBack.UNTOLD
    with suppress(_Barred):
        verdict = await _Ways(context, loop, turn).judge()
    if verdict.is_sure and not loop.is_fickle:
        context.ways_back[a, c] = verdict
    return verdict


async def is_second_turn(context: Context, loop: Trace, turn: range) -> bool | None:
    """Whether the hop before `a` is on the router of `b`. None if they cannot be probed.

    Were it not, both might hang on the router of `a`. So only the loop's own way in counts.
    """
    with suppress(_Barred):
        ways = _Ways(context, loop, range(turn[0] - 1, turn[0] + 1))
        if (verdict := await ways.compare()) is not WayBack.UNTOLD:
            return verdict is WayBack.YES or (verdict is WayBack.OPEN and ways.are_as_traced())
    return None


async def passed_toward(
    context: Context, loop: Trace, address: Address | None, hops: list[int], waves: int = 1
) -> set[Address | None]:
    """Routers that lie before an address, and so do not have it. Behind a per-packet balancer, a
    few ways may all miss one and then seem to end alike. These probes go to no prefix, so all
    that loop there share them."""
    if not (address and loop.names_router(address)):
        return set()
    way, tasks, vantage = _way(loop, address, 0, None), context.prober.tasks, loop.flow.vantage

    async def ask(hop: int, wave: int) -> list[Address | None]:
        with suppress(Unsent):
            tries = range(constants.MOST_TRIES)
            return await together(tasks, (_ask(context, way, hop) for _ in tries))
        del context.passed[vantage, address, hop, wave]
        return []

    async def share(hop: int, wave: int) -> list[Address | None]:
        if (key := (vantage, address, hop, wave)) not in context.passed:
            context.passed[key] = tasks.spawn(ask(hop, wave))
        return await context.passed[key]

    met = await tasks.gather(share(hop, wave) for wave in range(waves) for hop in hops if hop > 0)
    return {router for each in met for router in each if router}


class _Ways:
    def __init__(self, context: Context, loop: Trace, turn: range) -> None:
        self._context, self._loop, self._hop = context, loop, turn[0] - 1
        self._a, self._c = loop.routers[self._hop], loop.routers[turn[-1]]
        self._b = loop.routers.get(turn[-2])
        self._to: defaultdict[Address, list[Trace]] = defaultdict(list)
        self._before = context.before_loops.setdefault((self._b, self._c), set())
        self._turn = [(hop - self._hop, loop.routers.get(hop)) for hop in turn]
        self._way_in = Trace(loop.flow)  # the loop's own, to `a`
        self._way_in.routers = {hop: each for hop, each in loop.routers.items() if hop < self._hop}
        self._way_in.top = max(self._way_in.routers, default=0)

    async def compare(self) -> WayBack:
        """By the signs that leave no doubt."""
        a, c = self._a, self._c
        to_a, to_c = self._to[a], self._to[c]
        for numbers in _FLOWS:
            await self._follow([a, c], numbers)
            if self._passes(c, a) or self._passes(a, c) or a in self._before:
                return WayBack.NO
            if _sources(to_a) & _sources(to_c):
                return WayBack.YES
            if numbers[0] and not any(way.top or way.arrival for way in to_a + to_c):
                return WayBack.UNTOLD
        return WayBack.OPEN

    def are_as_traced(self) -> bool:
        """Whether `c` has answered in the very place of `a`."""
        alike = [way for way in self._to[self._c] if _ends([way]) == _ends([self._way_in])]
        return self._hop in _distances(alike)

    async def judge(self) -> WayBack:
        if (verdict := await self.compare()) is not WayBack.OPEN:
            return verdict
        verdict = await self._weigh()
        is_open = verdict in (WayBack.LIKELY, WayBack.OPEN) and not self._loop.is_fickle
        return WayBack.YES if is_open and await self._leads_to_peer() else verdict

    async def _leads_to_peer(self) -> bool:
        """Whether `a` lies on the way to the other end of the link of `c`, just where the ways to
        `c` end. Both ends are routed and guarded alike, so those have ended at its router."""
        a, to_c = self._a, self._to[self._c]
        ends = {_came_back(way, way.top) for way in to_c if way.top}
        for numbers in _FLOWS:
            for way in await self._follow(link_peers(self._c), numbers):
                hop = min((hop for hop in way.routers if way.routers[hop] == a), default=0)
                if hop <= max(each.top for each in to_c) or _distances(to_c) - {hop}:
                    continue
                if hop - 1 in way.routers and _came_back(way, hop - 1) in ends:
                    return True
                is_as_traced = hop == self._hop and hop - 1 not in way.routers
                if is_as_traced and not _ends([self._way_in]).isdisjoint(_ends(to_c)):
                    return True
        return False

    async def _weigh(self) -> WayBack:
        a, b, c = self._a, self._b, self._c
        to_a, to_c = self._to[a], self._to[c]
        if b and self._passes(c, b):
            if await self._passes_twin(b):
                return WayBack.NO
            # They may be spokes of a hub, or one router that is reached through it too.
            return WayBack.OPEN if self._passes(a, b) else WayBack.TORN
        is_named = b is not None and self._loop.names_router(b)
        for end in sorted(_ends([self._way_in, *to_a]) & _ends(to_c)):
            if await self._leads_to_one_router(end):  # only `b` shows that it is no hub
                return WayBack.YES if is_named else WayBack.LIKELY
        near, far = _distances(to_a), _distances(to_c)
        are_apart = near and far and near.isdisjoint(far) and _ends(to_a).isdisjoint(_ends(to_c))
        if are_apart and b and not share_a_link(b, c):
            return WayBack.APART
        is_as_traced = (self._hop - 1, self._loop.routers.get(self._hop - 1)) in _ends(to_c)
        is_untested = not is_named and not _distances(to_a + to_c)
        return WayBack.LIKELY if is_as_traced and is_untested else WayBack.OPEN

    async def _follow(self, addresses: list[Address], numbers: range) -> list[Trace]:
        """Many routers answer only Echoes, and some only the round's own probes."""

        async def follow(address: Address, number: int) -> Trace:
            method = Method.ICMP if number % 2 else None
            way = await way_to(self._context, self._loop, address, self._hop, number, method)
            self._to[address].append(way)
            return way

        ways = starmap(follow, product(addresses, numbers))
        return await together(self._context.prober.tasks, ways)

    def _passes(self, toward: Address, router: Address) -> bool:
        return any(router in way.routers.values() for way in self._to[toward])

    async def _passes_twin(self, b: Address) -> bool:
        """Whether a way to `c` has come through what other flows meet in the place of `a`. If `c`
        were the way back, those would be its own router's addresses."""
        context, own, hop, before = self._context, self._loop.flow, self._hop, self._before
        for way in self._to[self._c]:
            if way.top > 1 and way.routers[way.top] == b:
                before.add(way.routers.get(way.top - 1) or await _ask(context, way, way.top - 1))
        if self._a in before:
            return True

        async def enters_by_twin() -> bool:
            other = Trace(context.flows.draw(own.vantage, own.prefix, own.rank))
            if await _ask(context, other, hop, self._a) not in before - {None, b, self._c}:
                return False
            turn = [await _ask(context, other, hop + n, each) for n, each in self._turn]
            return turn == [each for _, each in self._turn]

        for flows in doubling(constants.MOST_TRIES, constants.WAY_BACK_FLOWS):
            if any(await together(context.prober.tasks, (enters_by_twin() for _ in flows))):
                return True
        return False

    async def _leads_to_one_router(self, end: _End) -> bool:
        """Of the last router on ways to both addresses."""
        to_a, to_c = (
            _distances([way for way in self._to[each] if _ends([way]) == {end}])
            for each in (self._a, self._c)
        )
        b, top, is_as_traced = self._b, end[0], _ends([self._way_in]) == {end}
        distances = to_c & (to_a | {self._hop} if is_as_traced else to_a)
        if not (b and self._loop.names_router(b)):  # a silence before both could be its own
            return top + 1 in distances or (is_as_traced and self._hop in distances)
        if not distances and (to_c or _distances(self._to[self._a])):
            return False
        if distances and share_a_link(b, self._c):
            return True
        # Both also end alike at a hub, or at a border that guards them. Then `b` is no further.
        for numbers in _FLOWS:
            ways = await self._follow([b], numbers)
            if max(way.top for way in ways) >= min(distances, default=top + 1):
                return True
        return False


def _sources(ways: list[Trace]) -> set[Address | None]:
    return {way.arrival.responder for way in ways if way.arrival}


def _ends(ways: list[Trace]) -> set[_End]:
    return {(way.top, way.routers[way.top]) for way in ways if way.top}


def _came_back(way: Trace, hop: int) -> tuple[int, bytes, int]:
    """Equal for one router at one hop, by whichever link of a bundle it was entered."""
    network = way.routers[hop][: constants.NETWORK_BYTES]
    return hop, network, way.flow.results[hop].reply_hop_limit


def _distances(ways: list[Trace]) -> set[int]:
    """At which the address itself has answered."""
    arrivals = filter(None, (way.arrival for way in ways))
    return {distance(each) for each in arrivals if each.responder == each.target}


def _way(loop: Trace, address: Address, number: int, method: Method | None) -> Trace:
    own = loop.flow
    method = own.method if method is None else method
    flow = Flow(own.vantage, method, address, own.number ^ number, rank=own.rank)
    flow.purpose = Purpose.ALIAS
    return Trace(flow)


async def way_to(
    context: Context,
    loop: Trace,
    address: Address,
    hop: int,
    number: int,
    method: Method | None = None,
) -> Trace:
    """The last hops toward an address that is thought to be about `hop` away."""
    way = _way(loop, address, number, method)

    async def ask(at: int) -> None:
        await _ask(context, way, at, loop.routers.get(at) if at < hop else None)

    first = max(hop - 1, 1)
    hops, end = range(first, first + 1), hop + constants.LONG_LOOK
    while hops and not (way.arrival or way.refusal):
        await together(context.prober.tasks, map(ask, hops))
        # After a silence more are likely, and each would take a timeout.
        last = hops.stop if way.top == hops[-1] else max(way.top, first) + constants.SHORT_LOOK + 1
        hops = range(hops.stop, min(last + 1, end))
    if way.arrival:
        first = min(first, distance(way.arrival))
    for at in range(first - 1, max(first - constants.LONG_LOOK // 2, 0), -1):
        if not way.top:
            await ask(at)
    return way


async def _ask(
    context: Context, way: Trace, hop: int, likely: Address | None = None
) -> Address | None:
    footprint = [(likely, constants.PASSING)] if likely else []
    like = "census", way.flow.target[: constants.NETWORK_BYTES], "loop"
    if not (result := await context.prober.probe(way.flow, hop, footprint, like)):
        raise _Barred if way.flow.vantage in context.prober.alive else Unsent
    way.take(result)
    return way.routers.get(hop)
