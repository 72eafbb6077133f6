"""Whether a route has left a router that once answered on it.

Another answer to the same probe does not show that by itself. A balancer may choose by packet, and
one that gains or loses a link deals all its flows anew.
"""

from collections import defaultdict
from collections.abc import Callable, Hashable
from itertools import count

from hopfleet.core.addresses import Address
from hopfleet.core.probes import Outcome, Result
from hopfleet.core.tasks import Turnstile
from hopfleet.evidence import outages
from hopfleet.planner import constants
from hopfleet.planner.paths.tracing.tracer import Tracer
from hopfleet.planner.probing import Footprint
from hopfleet.planner.repeats import RARE_WAY_TURNS, WAVE, Sent, count_losses, repeat


class Departures:
    def __init__(self, tracer: Tracer, is_newer: Callable[[Address, Address], bool]) -> None:
        self._tracer, self._prober, self._is_newer = tracer, tracer.prober, is_newer
        self._has_changed = False
        self._turns = defaultdict[Hashable, Turnstile](lambda: Turnstile(tracer.tasks, 1))

    async def other_result(self, sent: Sent) -> Result | None:
        """None if the same router answers."""
        for _ in range(constants.PROBE_TRIES):
            if not (result := await self._ask(sent, [(sent.responder, 0.9)])) or result.responder:
                break
        return result

    async def find(self, sent: Sent) -> Result | None:
        """What the probe now draws, if neither it nor other flows still meet its router there."""
        if not (result := await self.other_result(sent)):
            return None
        either = [(result.responder, 0.6), (sent.responder, 0.3)]
        for _ in range(constants.MOST_TRIES // WAVE):
            flows = [self._tracer.flows.draw(sent.vantage, sent.prefix, 0) for _ in range(WAVE)]
            wave = [sent._replace(target=flow.target, flow=flow.number) for flow in flows]
            if not all(await self._tracer.tasks.gather(self._ask(k, either) for k in wave)):
                return None
        return result

    async def has_left(self, sent: Sent, result: Result) -> bool:
        """Whether what `find` has given keeps coming. The route may change again meanwhile."""
        if await self._is_steady(sent, result):
            return True
        third = await self.find(sent)
        if not third or third.responder in (None, result.responder):
            return False
        return await self._is_steady(sent, third)

    async def _is_steady(self, sent: Sent, result: Result) -> bool:
        """Many trees come to ask one router, and the first verdict spares the others most of it."""
        await (turn := self._turns[result.responder or sent]).enter(0)
        is_steady = await self._stays(sent, result)
        turn.leave()
        return is_steady

    async def _stays(self, sent: Sent, result: Result) -> bool:
        """It is asked for longer where the old router may lie on a rare branch of a per-packet
        balancer, or may have dropped its replies. Once some route has changed, few will do."""
        tracer, prober, turns = self._tracer, self._prober, constants.PROOF_TURNS // 3
        is_doubtful = not tracer.proving.wavering.isdisjoint((sent.responder, result.responder))
        for asked in count(turns, turns):
            began = prober.now
            if (lost := await count_losses(prober, sent, result, turns, turns)) is None:
                return False
            if result.responder:
                is_doubtful |= lost > 0
            elif not await tracer.vantages.was_hearing(sent.again(), result.time):
                return False
            is_enough = asked >= (RARE_WAY_TURNS if is_doubtful else constants.PROOF_TURNS)
            has_lasted = result.responder or outages.has_lasted(result.time, began)
            if has_lasted and (is_enough or self._has_changed):
                break
        self._has_changed = True
        return True

    def around(self, address: Address) -> set[Address]:
        """Its bundle, and the interfaces of the routers before it."""
        interface, found = self._tracer.graph.interfaces.get(address), self._bundle(address)
        for node in {link.near.node for link in interface.before} if interface else ():
            found.update(each.address for each in node.interfaces)
        return found

    def _bundle(self, address: Address) -> set[Address]:
        """It, and the far ends of the links that are parallel to one into it."""
        interface = self._tracer.graph.interfaces.get(address)
        arcs = {link.arc for link in interface.before} if interface else ()
        return {address, *(each.address for arc in arcs for each in arc.interfaces)}

    async def _ask(self, sent: Sent, footprint: Footprint) -> Result | None:
        """None if the same router answers, or its vantage can send or hear nothing."""
        result = await repeat(self._prober, sent, footprint, ("route", sent.prefix))
        if result and not result.responder:
            is_telling = await self._tracer.vantages.was_hearing(sent.again(), result.time)
            return result if is_telling else None
        if not (result and result.outcome is Outcome.TIME_EXCEEDED):
            return result
        old, new = sent.responder or b"", result.responder or b""
        bundle = self._bundle(old)
        is_same = new == old or (new in bundle and not any(self._is_newer(k, old) for k in bundle))
        return None if is_same else result
