"""The probes that find a loop's first turn, and whether it ends in the router before it."""

import math
from itertools import pairwise
from typing import TypeAlias

from hopfleet.core.addresses import Address, share_a_link
from hopfleet.core.tasks import Future
from hopfleet.evidence.loops import SHORTEST_TURN
from hopfleet.evidence.trace import WayBack
from hopfleet.planner import constants
from hopfleet.planner.last_hops.asker import Asker, Unheard
from hopfleet.planner.last_hops.fickle_loops import read_fickle, sample
from hopfleet.planner.last_hops.first_turn import earlier_flow
from hopfleet.planner.last_hops.trace import Trace
from hopfleet.planner.last_hops.waves import doubling
from hopfleet.planner.last_hops.way_back import is_second_turn, way_back
from hopfleet.planner.loss import silences_against

_Members: TypeAlias = tuple[Address | None, ...]


class Loops:
    """Each loop is walked once in a view, since every probe into it draws a reply."""

    def __init__(self, asker: Asker) -> None:
        self._asker = asker
        self._walked: dict[_Members, list[tuple[range, Trace]]] = {}  # one for each way in
        self._walking: dict[_Members, Future[None]] = {}
        self._wavering: set[Address] = set()  # met at two hops, by branches of two lengths

    def forget(self) -> None:
        self._walked.clear()
        self._wavering.clear()

    async def follow(self, trace: Trace) -> None:
        """Set `trace.turn` if its top router has come round again, and goes on doing so."""
        routers, top = trace.routers, trace.top
        if not trace.period():
            return
        if top in trace.zeroes:  # the next hop shows whether it answered in another's place
            await self._asker.ask_of(trace, [(top + 1, [(routers[top], 0.5)])], "loop")
            top = trace.top
        trace.drop_early()
        if trace.top < top or not (period := trace.period()):
            return
        # Placed by the hop modulo the period, so that all traces through one loop agree.
        members = tuple(routers.get(top - (top - phase) % period) for phase in range(period))
        # A loop answers every probe. Branches of two lengths can look like a known one.
        is_unbroken = not trace.arrival and max(trace.misses, default=0) < top - period
        if members in self._walking:
            await self._walking[members]
        for turn, walked in self._walked.get(members, ()):
            if await self._enters_alike(trace, walked, turn):
                if is_unbroken or await self._goes_on(trace, top, turn):
                    trace.routers, trace.turn = walked.routers | routers, turn
                    trace.zeroes += walked.zeroes
                    trace.way_back = walked.way_back
                    trace.flow.results |= walked.flow.results
                return
        walk: Future[None] = Future()
        self._walking.setdefault(members, walk)
        try:
            await self._walk(trace, top, members)
        finally:
            self._asker.context.prober.tasks.resolve(walk, None)

    async def _walk(self, trace: Trace, top: int, members: _Members) -> None:
        period = len(members)
        trace.flow.rank = 0  # no other chain of probes is as long
        entry = await self._entry(trace, top - period, period, set())
        if await self._goes_on(trace, top, range(entry, entry + period)):
            turn, fickle = await self._first_turn(trace, entry)
            read = (
                read_fickle(self._asker, trace, turn, fickle) if fickle else self._read(trace, turn)
            )
            turn, trace.way_back = await read
            if not trace.is_fickle:
                trace.earlier_flow = await earlier_flow(self._asker, trace, turn)
            trace.turn = turn
            second = min((hop for hop in trace.routers if hop >= turn.stop), default=turn[0])
            if (chance := trace.returning(second)) < 1:
                self._asker.context.fading |= dict.fromkeys(trace.looped, chance)
            # Where addresses take turns, another prefix may not have heard those of this turn.
            if not trace.is_fickle and trace.earlier_flow is None:
                self._walked.setdefault(members, []).append((turn, trace))

    async def _read(self, trace: Trace, turn: range) -> tuple[range, WayBack]:
        """Where a router changes what its neighbour hashes, the first turn may cross another of
        several parallel links than all later ones."""
        context, routers, hop = self._asker.context, trace.routers, turn[0] - 1
        await self._look_before(trace, hop)
        verdict = await way_back(context, trace, turn)
        before, a = routers.get(hop - 1), routers.get(hop)
        tries = constants.PROBE_TRIES if verdict is WayBack.YES else constants.MOST_TRIES
        # Behind a per-packet balancer, `a` and the turn may have come by different branches. Only
        # the hop whose reply took the rarer one is sure to show it.
        if await self._varies(trace, hop, tries) or await self._varies(trace, turn[0]):
            members = {router for at, router in routers.items() if at > turn[-1]}
            start = await self._entry(trace, turn[0], len(turn), members)
            return await read_fickle(self._asker, trace, range(start, start + len(turn)), members)
        if verdict is WayBack.NO or len(turn) > 2 or not (before and a and share_a_link(before, a)):
            return turn, verdict
        if turn[0] not in routers or trace.come_back_alike(hop - 1, turn[0]) is False:
            return turn, verdict
        await self._look_before(trace, hop - 1)
        if is_second := await is_second_turn(context, trace, turn):
            await self._router(trace, hop - 2, None, constants.PROBE_TRIES)
            return await self._read(trace, range(hop - 1, hop + 1))
        return turn, WayBack.TORN if is_second is None else verdict

    async def _varies(self, trace: Trace, hop: int, tries: int = constants.PROBE_TRIES) -> bool:
        if not (router := trace.routers.get(hop)):
            return False
        return bool(await sample(self._asker, trace, hop, {router}, tries) - {router})

    async def _enters_alike(self, trace: Trace, walked: Trace, turn: range) -> bool:
        """Two prefixes may go round between the same routers, and come in at different ones."""
        for hop in range(max(turn[0] - 1, 1), turn[-1] + 1):
            known = walked.routers.get(hop)
            if await self._router(trace, hop, known) != known:
                return False
        return True

    async def _look_before(self, trace: Trace, hop: int) -> None:
        """For the last router that answers before the one at this hop."""
        if hop in trace.routers:
            for before in range(hop - 1, max(hop - 1 - constants.HOPS_AT_ONCE, 0), -1):
                if await self._router(trace, before, None):
                    return

    async def _goes_on(self, trace: Trace, top: int, turn: range) -> bool:
        """A longer route, branches of two lengths or a shared address repeat too, but not for
        long."""
        if (router := trace.routers.get(top)) is None:
            return False
        period = len(turn)
        far = top + period * max(-((top - turn[0] - constants.LONG_LOOK) // period), 0)
        if far > constants.LONGEST_PATH or await self._router(trace, far, router) == router:
            return True
        return far not in trace.routers and await self._fades(trace, top, period)

    async def _fades(self, trace: Trace, top: int, period: int) -> bool:
        """A loop over a lossy link loses more with each turn, so that silence far out says nothing.
        It is one if a flow that takes a single way meets a router in three turns."""
        routers, router = trace.routers, trace.routers[top]
        if trace.arrival or trace.refusal or not trace.names_router(router):
            return False
        for hop in top - period, top:
            if router in self._wavering or await self._varies(trace, hop, constants.HOST_TRIES):
                self._wavering.add(router)
                return False
        if (chance := trace.returning(top)) == 1 or trace.arrival:
            return False
        # The top router's replies have gone round once, so a further turn loses no more than that.
        tries = silences_against(chance**2)
        hops = range(top - period + 1, top + period + 1)  # the period may be a multiple
        while not (turns := _three_turns(trace)):
            due = [h for h in hops if h not in routers and trace.misses.get(h, 0) < tries]
            if not due or trace.arrival or trace.refusal:
                return False
            asks = [(hop, [(routers.get(hop - period, router), chance)]) for hop in due]
            await self._asker.ask_again(trace, asks, "loop", 0.0)
        for hop in turns[:2]:  # or branches of three lengths, or a route that has changed
            if await self._varies(trace, hop, constants.MOST_TRIES):
                return False
        return True

    async def _first_turn(self, trace: Trace, start: int) -> tuple[range, set[Address]]:
        """With all the loop's addresses, if they take turns. `start` is a hop in the loop.

        Silent routers and lost replies can make a period seem a multiple of the true one, so it
        is taken from a stretch in which every hop was asked."""
        routers, period = trace.routers, trace.period() or 2
        # Addresses that take turns may have looked steady for a while.
        turned = (
            h for h, a in routers.items() if routers.get(h + period) == a and trace.names_router(a)
        )
        start = min(start, min(turned, default=start))
        stretch = range(start, min(start + constants.MOST_TRIES, constants.LONGEST_PATH))
        await self._ask_once(trace, stretch, start, period)
        for hop in stretch:  # what a router has dropped is asked at its own pace
            if (turns := _three_turns(trace)) and turns[0] + 2 * SHORTEST_TURN == turns[-1] < hop:
                break  # no period is shorter, and later turns may lose ever more
            await self._router(trace, hop, routers.get(hop - 2))
        seen = sorted((address, hop) for hop, address in routers.items() if hop >= start)
        gaps = [b[1] - a[1] for a, b in pairwise(seen) if a[0] == b[0]]
        members, period = {address for address, _ in seen}, math.gcd(*gaps)
        # Behind a per-packet balancer each hop may show any of them, or a router before them.
        is_fickle = len(members) > period or (period == 1 and max(trace.misses, default=0) > start)
        if period > 2 and not is_fickle:  # by chance they may have come in order
            is_fickle = len(await sample(self._asker, trace, trace.top, members)) > 1
        if period == 1:
            period = max(min([len(members), *(gap for gap in gaps if gap > 1)]), 2)
        # Near the start, a longer branch may still show the way in.
        far = min(start + constants.LONG_LOOK, trace.top)
        lasting = {address for address, hop in seen if hop >= far}
        for hop in list(range(trace.top - period + 1, trace.top + 1)) * is_fickle:
            lasting |= await sample(self._asker, trace, hop, members)
            members |= lasting
        entry = await self._entry(trace, start, period, members if is_fickle else set())
        for hop in range(entry, entry + period):
            await self._in_phase(trace, hop, period)
        before = await self._router(trace, entry - 2, None) if entry > 2 else None
        if before and before in members and trace.names_router(before):  # one took its turn late
            return await self._first_turn(trace, entry - 2)
        if (first := routers.get(entry)) and not (is_fickle or trace.names_router(first)):
            entry += trace.come_back_alike(entry, entry + period) is False  # another hides so too
        return range(entry, entry + period), lasting if is_fickle else set()

    async def _ask_once(self, trace: Trace, hops: range, entry: int, period: int) -> None:
        """In one wave, those that have not been asked. `entry` is a hop in the loop."""
        routers, asks = trace.routers, []
        phases = {hop % period: routers[hop] for hop in sorted(routers) if hop >= entry}
        for hop in hops:
            if hop > 0 and hop not in routers and hop not in trace.misses:
                likely, chance = phases.get(hop % period), 1 if hop >= entry else constants.PASSING
                asks.append((hop, [(likely, chance)] if likely else []))
        if asks and not trace.refusal:
            await self._asker.ask_of(trace, asks, "loop")
            trace.drop_early()

    async def _entry(self, trace: Trace, entry: int, period: int, fickle: set[Address]) -> int:
        """Go back from a hop in the loop, for as long as its routers answer. `fickle` has all
        their addresses if they take turns."""
        routers = trace.routers
        for hop in range(entry, entry + period):
            await self._in_phase(trace, hop, period)
        members = fickle | {address for hop, address in routers.items() if hop >= entry}
        while entry > 1:
            for first in range(entry - 1, 0, -constants.HOPS_AT_ONCE):
                if routers.keys().isdisjoint(range(first, entry)):
                    wave = range(first, first - constants.HOPS_AT_ONCE, -1)
                    await self._ask_once(trace, wave, entry, period)
            earlier = routers.get(max((hop for hop in routers if hop < entry), default=0))
            if entry - 1 not in routers and earlier in members and trace.names_router(earlier):
                entry -= 1  # a silence within the loop needs no retries
                continue
            expected, found = await self._in_phase(trace, entry - 1, period)
            if expected and not found and entry > 2:  # the hop before may have lost its one reply
                _, earlier = await self._in_phase(trace, entry - 2, period)
                found = earlier if earlier in members and trace.names_router(earlier) else None
            if found not in members and fickle:
                found = min(
                    await sample(self._asker, trace, entry - 1, members) & members, default=found
                )
            if found not in members and found != expected:
                break
            entry -= 1
        return entry

    async def _in_phase(
        self, trace: Trace, hop: int, period: int
    ) -> tuple[Address | None, Address | None]:
        """Who has answered whole turns after a hop, and who answers there. It takes many silences
        to rule out a router that has dropped replies."""
        later = range(hop + period, trace.top + 1, period)
        expected = next((trace.routers[each] for each in later if each in trace.routers), None)
        tries = constants.PROBE_TRIES
        # Replies from further on have crossed the same links, and more.
        if expected and (chance := trace.returning(*later)) < 1:
            tries = max(constants.MOST_TRIES, silences_against(chance))
        elif not expected and (heard := [each for each in trace.routers if each > hop]):
            tries = max(tries, silences_against(trace.returning(*heard)))
        found = await self._router(trace, hop, expected, min(tries, constants.MOST_TRIES))
        if not found and constants.MOST_TRIES <= trace.misses.get(hop, 0) < tries:
            await self._hear_again(trace, tries)
        return expected, found or await self._router(trace, hop, expected, tries)

    async def _hear_again(self, trace: Trace, tries: int) -> None:
        """The nearest router that has come round. A loop that has passed leaves as many silences
        as heavy loss, and no reply at all."""
        firsts = {router: hop for hop, router in sorted(trace.routers.items(), reverse=True)}
        hop = min(trace.routers.keys() - firsts.values(), default=trace.top)
        asks = [(hop, [(trace.routers[hop], trace.returning(hop))])]
        for wave in doubling(tries, constants.HOST_TRIES):
            if any(k.responder for k in await self._asker.ask_of(trace, asks * len(wave), "loop")):
                return
        raise Unheard

    async def _router(
        self, trace: Trace, hop: int, expected: Address | None, tries: int = 0
    ) -> Address | None:
        """Retries wait for a token, and for a slow router's answer."""
        tries = tries or (constants.PROBE_TRIES if expected else 1)
        while hop > 0 and hop not in trace.routers and not trace.refusal:
            if (misses := trace.misses.get(hop, 0)) >= tries or hop in trace.zeroes:
                break
            ask = self._asker.ask_again if misses else self._asker.ask_of
            asks = [(hop, [(expected, 1.0)] if expected else [])]
            await ask(trace, asks, "loop", constants.LATE_REPLY_S * bool(misses))
            trace.drop_early()
        return trace.routers.get(hop)


def _three_turns(trace: Trace) -> list[int]:
    """The first three hops of a router that has answered at so many, each a turn after the last."""
    met: dict[Address, list[int]] = {}
    for hop, router in sorted(trace.routers.items()):
        hops = met.setdefault(router, [])
        if trace.names_router(router) and not (hops and hop < hops[-1] + SHORTEST_TURN):
            hops.append(hop)
        if len(hops) == 3:
            return hops
    return []
