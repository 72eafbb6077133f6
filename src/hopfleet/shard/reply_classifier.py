"""Replies whose meaning takes a further probe. Planners get them only once it is known, and in the
usual form. The map's builder rewrites them alike, by the findings that are noted here.

Some routers lower a probe's hop limit before they refuse it, and quote it so. Linux does, for a
`reject` rule and for neighbour discovery, and RFC 4443 allows either. They seem a hop too far.

Some hosts say Time Exceeded to a probe that reaches them with a hop limit of 1. They look like the
routers that answer from the probe's destination.
"""

from collections.abc import Callable
from dataclasses import replace
from typing import TypeAlias

from msgspec import structs

from hopfleet.core.addresses import Address
from hopfleet.core.findings import NO_PREFIX, Purpose
from hopfleet.core.probes import ADDRESS_UNREACHABLE, MAX_HOP_LIMIT, Method, Outcome, Result
from hopfleet.core.tasks import Task, Work
from hopfleet.evidence import outages
from hopfleet.evidence.trace import distance, is_from_host, is_hosts_own, may_be_refuser
from hopfleet.planner import constants
from hopfleet.planner.probing import Flow, Footprint, Prober

BRANCH_TRIES = 8

_UNREACHABLE = Outcome.UNREACHABLE  # an enum is slow to ask
_Test: TypeAlias = Callable[[Flow, Result], Work[bool]]


class ReplyClassifier:
    def __init__(self, prober: Prober) -> None:
        self._prober = prober
        self._verdicts: dict[tuple[object, ...], Task[bool]] = {}  # by the row that one would note
        self._own: set[Flow] = set()

    def is_in_doubt(self, flow: Flow, reply: Result) -> bool:
        if reply.outcome is _UNREACHABLE:
            is_odd = 0 < reply.quoted_hop_limit <= reply.hop_limit and not is_from_host(reply)
        else:
            is_odd = reply.responder == reply.target and reply.outcome is Outcome.TIME_EXCEEDED
        return is_odd and flow.prefix != NO_PREFIX and flow not in self._own

    async def settle(self, flow: Flow, reply: Result) -> Result:
        if reply.outcome is Outcome.UNREACHABLE:
            if await self._verdict(
                self._lowers, flow, reply, "lowering", reply.responder, reply.code
            ):
                return structs.replace(reply, quoted_hop_limit=reply.quoted_hop_limit + 1)
        elif await self._verdict(self._is_host, flow, reply, "expiring", flow.prefix):
            return structs.replace(reply, outcome=Outcome.REACHED)
        return reply

    async def _verdict(
        self, test: _Test, flow: Flow, reply: Result, table: str, *row: object
    ) -> bool:
        async def judge(own: Flow) -> bool:
            self._own.add(own)
            if holds := await test(own, reply):
                self._prober.note(table, *row)
            elif own.vantage not in self._prober.alive:  # another will have to find out
                del self._verdicts[row]
            self._own.remove(own)
            return holds

        while True:
            if row not in self._verdicts:
                own = replace(flow, results={}, purpose=Purpose.MAP, rank=0)
                self._verdicts[row] = self._prober.tasks.spawn(judge(own))
            holds = await (verdict := self._verdicts[row])
            if self._verdicts.get(row) is verdict or flow.vantage not in self._prober.alive:
                return holds

    async def _is_host(self, flow: Flow, reply: Result) -> bool:
        """Then its Port Unreachable for the next hop limit says that one hop was to spare."""
        target, hop = reply.target, reply.hop_limit
        after = await self._ask(flow, hop + 1, [], 0.0, tries=2)
        if flow.method is Method.UDP:
            if after is not None:
                return is_hosts_own(reply, after)
            flow.method, flow.results = Method.ICMP, {}
            after = await self._ask(flow, hop + 1, [], 0.0, tries=2)
            expired = await self._ask(flow, hop, [], 0.0) if _is_reached(after) else None
            return bool(expired and after and is_hosts_own(expired, after))
        if not (after and _is_reached(after)):
            return False
        # Such an answer quotes nothing. UDP may take a branch of another length.
        flow.method, flow.results = Method.UDP, {}
        far = await self._ask(flow, min(hop + constants.LONG_LOOK, MAX_HOP_LIMIT), [], 0.0)
        if far is None or not is_from_host(far) or far.outcome is not Outcome.UNREACHABLE:
            return is_hosts_own(reply, after)
        return _said(await self._ask(flow, distance(far), [], 0.0)) == (target, reply.outcome, 1)

    async def _lowers(self, flow: Flow, refusal: Result) -> bool:
        """A router that gets a hop limit of 1 either refuses the probe or says Time Exceeded. If
        it seems to do both, the refused probe came with 2."""
        address, hop = refusal.responder, distance(refusal)
        if hop == 1:
            return False
        if refusal.quoted_hop_limit > 1:
            last = await self._ask_refuser(flow, refusal, hop, 1.0, constants.DISCOVERY_S)
            if _said(last) != (address, Outcome.UNREACHABLE, 1):
                return False
        before = await self._ask_refuser(flow, refusal, hop - 1, 0.5, constants.REFILL_S)
        if before is None or _said(before)[1:] != (Outcome.TIME_EXCEEDED, 1):
            return False
        if address is None or not may_be_refuser(before, refusal):
            return False
        return before.responder == address or not await self._lies_past(flow, address, hop - 1)

    async def _ask_refuser(
        self, flow: Flow, refusal: Result, hop: int, chance: float, wait_s: float
    ) -> Result | None:
        """A router that seeks a neighbour answers at both hops. So another's answer may have come
        by a per-packet balancer's branch of another length."""
        footprint = [(refusal.responder, chance)]
        for _ in range(BRANCH_TRIES if refusal.code == ADDRESS_UNREACHABLE else 1):
            answer = await self._ask(flow, hop, footprint, wait_s)
            if not answer and await self._gets_through(flow, refusal):
                answer = await self._ask(flow, hop, footprint, wait_s, tries=1)
            if not answer or (
                answer.responder == refusal.responder and answer.quoted_hop_limit <= 1
            ):
                break
        return answer

    async def _gets_through(self, flow: Flow, refusal: Result) -> bool:
        """Whether the refused probe is answered again within an outage. The verdict is for all of a
        router's refusals, so it must not rest on a silence that every probe has met."""
        due, footprint = outages.due(self._prober.now), [(refusal.responder, 1.0)]
        while self._prober.now < due:
            like = "meaning", constants.DISCOVERY_S
            result = await self._prober.probe(flow, refusal.hop_limit, footprint, like, like[1])
            if not result or result.responder:
                return result is not None
        return False

    async def _lies_past(self, flow: Flow, address: Address, hop: int) -> bool:
        """Then even an Echo that it ignores draws a Time Exceeded at that hop. Without such proof,
        a refusal that looks like the last router's makes no further hop, and so no link."""
        way = Flow(flow.vantage, Method.ICMP, address, flow.number, purpose=Purpose.ALIAS)
        echo = await self._ask(way, hop, [], constants.REFILL_S, tries=constants.PROBE_TRIES)
        return echo is not None and echo.outcome is Outcome.TIME_EXCEEDED

    async def _ask(
        self,
        flow: Flow,
        hop: int,
        footprint: Footprint,
        wait_s: float,
        tries: int = 2 * constants.PROBE_TRIES,
    ) -> Result | None:
        """The first answer. A bucket refills during each wait."""
        for _ in range(tries):
            result = await self._prober.probe(flow, hop, footprint, ("meaning", wait_s), wait_s)
            if result is None:
                break
            if result.responder:
                return result
        return None


def _is_reached(answer: Result | None) -> bool:
    return answer is not None and answer.outcome is Outcome.REACHED


def _said(answer: Result | None) -> tuple[Address | None, Outcome, int]:
    """Its sender, kind and quote."""
    if answer is None:
        return None, Outcome.UNANSWERED, 0
    return answer.responder, answer.outcome, answer.quoted_hop_limit
