"""Loops that multiply packets, in which each turn of a probe doubles the errors that it draws.

Once a reply toward a prefix has come twice, no flow there leaps ahead: it first *climbs*, hop by
hop. If that shows a loop, a deeper probe of the flow is sent with whole turns less, so it expires
at the same place. The result is saved as it was sent, and the planner gets it at the hop that it
asked for.
"""

from collections import defaultdict
from dataclasses import replace
from typing import TypeAlias

from msgspec import structs

from hopfleet.budget.pricing.requests import Request
from hopfleet.budget.pricing.responder_estimate import ResponderEstimate
from hopfleet.core.addresses import Address
from hopfleet.core.probes import LONG_LOOK, MAX_HOP_LIMIT, Outcome, Result
from hopfleet.core.tasks import Task
from hopfleet.planner.probing import Flow, Prober

COPIES_S = 0.15  # after a reply, by when its agent has usually handed in the copies too
FIXED_BYTES = 14  # of a target, which all flows toward its prefix have in common
COPIER_CHANCE = 0.6  # that a climb meets it again; a surprise there would cost several tokens
EXTRA_HOPS = 2  # that a probe may go past a loop's first turn

Turn: TypeAlias = list[Result]  # one of a loop, in order; empty if the flow does not loop


class Copies:
    def __init__(self, prober: Prober, responder_estimate: ResponderEstimate) -> None:
        self._prober, self._responder_estimate = prober, responder_estimate
        self._counts: dict[Address, dict[int, int]] = {}  # by the target of a climb, and by id
        # By prefix: the hop to climb from, or the most copies on a way that does not loop.
        self._suspect: dict[bytes, int] = {}
        self._harmless: dict[bytes, int] = {}
        self._entries: dict[bytes, dict[int, int]] = {}  # into such loops, by origin and vantage
        self._climbs: defaultdict[bytes, dict[object, Task[Turn]]] = defaultdict(dict)  # by flow
        self._copiers: dict[int, Address] = {}  # who last sent a copy, by hop limit
        self._shifts: dict[object, int] = {}  # by flow: the hops that its last deep probe lost
        self._own: set[Flow] = set()

    def take(self, copy: Result) -> None:
        prefix = copy.target[:FIXED_BYTES]
        if copy.responder:
            self._copiers[copy.hop_limit] = copy.responder
        if copy.target in self._counts:
            self._counts[copy.target][copy.id] = copy.code
        if copy.quoted_hop_limit <= 1 and copy.code > self._harmless.get(prefix, 0):
            self._harmless.pop(prefix, None)
            hop = copy.hop_limit if copy.code == 1 else 1
            self._suspect[prefix] = min(hop, self._suspect.get(prefix, hop))

    @property
    def has_suspects(self) -> bool:
        """Or it `holds` nothing."""
        return bool(self._suspect)

    def holds(self, request: Request) -> bool:
        """Whether the probe might go deep into such a loop. If so, it is seen to from here."""
        flow, prefix = request.flow, request.flow.target[:FIXED_BYTES]
        if flow in self._own or prefix in self._harmless:
            return False
        if request.step == "meaning":  # a climb may be waiting for it
            return False
        entries = self._entries.get(self._responder_estimate.origin(flow))
        first = (
            entries.get(flow.vantage, 1) if entries else self._suspect.get(prefix, MAX_HOP_LIMIT)
        )
        if is_deep := request.hop_limit > first:
            self._prober.tasks.spawn(self._serve(request, first))
        return is_deep

    async def _serve(self, request: Request, first: int) -> None:
        flow, hop = request.flow, request.hop_limit
        climbs, key = (
            self._climbs[flow.target[:FIXED_BYTES]],
            (flow.vantage, flow.target, flow.number),
        )
        if climbs:  # one may show that no other is needed
            await next(iter(climbs.values()))
        if key not in climbs and flow.target[:FIXED_BYTES] not in self._harmless:
            climbs[key] = self._prober.tasks.spawn(self._climb(flow.again(), first))
        turn = await climbs[key] if key in climbs else []
        alike = None
        if turn and hop > turn[-1].hop_limit:
            alike = turn[(hop - turn[0].hop_limit) % len(turn)]
            # A link's proof is read from the saved results, so hops in a row must stay in a row.
            sent = hop - self._shifts.get(key, hop)
            if turn[0].hop_limit - 1 <= sent <= turn[-1].hop_limit + EXTRA_HOPS:
                alike = structs.replace(alike, hop_limit=sent)
            self._shifts[key] = hop - alike.hop_limit
        self._own.add(own := replace(flow, results=dict(flow.results)))
        ask = (alike.hop_limit, ((alike.responder, 1.0),)) if alike else (hop, request.footprint)
        result = await self._prober.probe(own, *ask, (request.step,), request.wait_s)
        self._own.remove(own)
        if alike and result and result.responder not in (alike.responder, None):
            climbs.pop(key, None)  # the route has changed
            self._shifts.pop(key, None)
            return await self._serve(request, first)
        if result:
            flow.results[hop] = result = structs.replace(result, hop_limit=hop)
        self._prober.tasks.resolve(request, result)

    async def _climb(self, flow: Flow, first: int) -> Turn:
        """Two routers may share an address. So one that is met again must bring more copies than
        before, or be met a third time."""
        self._own.add(flow)
        counts, top, turn = self._counts.setdefault(flow.target, {}), first - 1, []
        met: defaultdict[object, list[Result]] = defaultdict(list)
        for hop in range(first, MAX_HOP_LIMIT + 1):
            footprint = [(self._copiers[hop], COPIER_CHANCE)] if hop in self._copiers else []
            result = await self._prober.probe(flow, hop, footprint, ("copies",))
            if result and result.outcome is Outcome.TIME_EXCEEDED:
                await self._prober.sleep(COPIES_S)
                top, before = hop, met[result.responder, result.quoted_hop_limit]
                has_grown = before and counts.get(result.id, 0) > counts.get(before[0].id, 0)
                if has_grown:
                    origin = self._responder_estimate.origin(flow)
                    self._entries.setdefault(origin, {})[flow.vantage] = before[0].hop_limit
                if has_grown or len(before) > 1:
                    turn = [flow.results[h + 1] for h in range(before[0].hop_limit, hop)]
                    break
                before.append(result)
            elif not result or result.responder or hop >= top + LONG_LOOK:
                break
        self._own.remove(flow)
        if not turn:
            self._harmless[flow.target[:FIXED_BYTES]] = max([1, *counts.values()])
            self._climbs.pop(flow.target[:FIXED_BYTES], None)
            self._counts.pop(flow.target, None)
        return turn
