"""Probes that a last hop may be holding while it looks for their target's link address.

When neighbour discovery gives up, the router refuses them all at once, however far apart their
slots were. So only a few probes that may pass the last hop are unanswered at one address, until
their prefix has shown that it needs no discovery. Where a refusal is dear, they go one by one,
since the first may show that the others are free.
"""

import math
from collections import deque

from hopfleet.core.addresses import Address
from hopfleet.core.bookings import ALIAS, LATE_S
from hopfleet.core.probes import Outcome, Result
from hopfleet.planner.probing import Flow
from hopfleet.shard.outlook import SURE, Outlook
from hopfleet.shard.requests import Request, toward

DISCOVERY_S = 3.0  # RFC 4861
# Of the burst: at first, and once a bunch has been seen.
FIRST_PART, HELD_PART = 0.3, 0.2
UNEVEN_HOPS = 2  # by which another flow's way may be shorter


class Discovery:
    def __init__(self, outlook: Outlook) -> None:
        self._outlook, self._part = outlook, FIRST_PART
        self._is_needed: dict[int, bool] = {}  # by prefix, where that has shown
        # Of the prefixes that hold probes up: the last hop heard, by vantage and by flow.
        self._furthest: dict[int, dict[int, int]] = {}
        self._sent: dict[Address, list[Request]] = {}
        self._waiting: dict[Address, deque[Request]] = {}
        self._now = self._swept_at = 0.0

    def holds(self, request: Request) -> bool:
        """Whether the probe must wait. If so, a later `tick` returns it."""
        flow, most = request.flow, self._most_beside(request)
        if most == math.inf or request in (sent := self._held_at(flow.target)):
            return False
        if is_full := len(sent) >= most:
            self._waiting.setdefault(flow.target, deque()).append(request)
            self._furthest.setdefault(toward(flow), {})
        else:
            sent.append(request)
        return is_full

    def release(self, request: Request) -> None:
        """It has been answered, or will not be sent."""
        if request in (sent := self._sent.get(request.flow.target, [])):
            sent.remove(request)

    def tick(self, now: float) -> list[Request]:
        self._now, released = now, []
        for address, waiting in list(self._waiting.items()):
            sent = self._held_at(address)
            while waiting and len(sent) < self._most_beside(waiting[0]):
                sent.append(waiting.popleft())
                released.append(sent[-1])
            if not waiting:
                del self._waiting[address]
        if now > self._swept_at + LATE_S:
            self._swept_at = now
            self._sent = {a: sent for a in self._sent if (sent := self._held_at(a))}
        return released

    def take_failure(self, flow: Flow, result: Result, prompt_s: float) -> int:
        """An Address Unreachable. Return the others that may have come with it, once any has been
        held for less than a whole discovery. Its router's slots must be so much further apart."""
        self._is_needed[toward(flow)] = True
        self._furthest.setdefault(toward(flow), {})
        if prompt_s < (took_s := result.rtt_ms / 1000) < DISCOVERY_S:
            self._part = HELD_PART
        return self._most(flow) - 1 if took_s > prompt_s and self._part == HELD_PART else 0

    def take_passage(self, request: Request) -> None:
        """A host has answered the probe, or the time for a late error is over."""
        prefix = toward(request.flow)
        if prefix not in self._is_needed and not self._falls_short(request):
            self._is_needed[prefix] = False
            self._furthest.pop(prefix, None)

    def take_hop(self, flow: Flow, hop: int) -> None:
        """A Time Exceeded."""
        if (furthest := self._furthest.get(toward(flow))) is not None:
            for key in flow.vantage, _key(flow):
                furthest[key] = max(furthest.get(key, 0), hop)

    def _most_beside(self, request: Request) -> float:
        is_needed, is_dear = (
            self._is_needed.get(toward(request.flow)),
            self._outlook.dear_refuser(request),
        )
        if (
            (is_needed is False and not is_dear)
            or request.flags & ALIAS
            or self._falls_short(request)
        ):
            return math.inf
        is_sure = not is_needed and sum([chance for a, chance in request.footprint if a]) >= SURE
        return 1 if is_dear else math.inf if is_sure else self._most(request.flow)

    def _most(self, flow: Flow) -> int:
        return max(int(self._part * self._outlook.burst_toward(flow)), 1)

    def _held_at(self, address: Address) -> list[Request]:
        sent = self._sent[address] = list(filter(self._may_be_held, self._sent.get(address, ())))
        return sent

    def _may_be_held(self, request: Request) -> bool:
        if not request.done:
            return True
        is_silent = request.value is not None and request.value.responder is None
        return is_silent and self._now < request.slot + LATE_S and not self._falls_short(request)

    def _falls_short(self, request: Request) -> bool:
        flow, hop = request.flow, request.hop_limit
        if (furthest := self._furthest.get(toward(flow))) and (
            hop <= furthest.get(flow.vantage, 0) - UNEVEN_HOPS or hop <= furthest.get(_key(flow), 0)
        ):
            return True
        results = flow.results
        return Outcome.TIME_EXCEEDED in [results[at].outcome for at in results if at >= hop]


def _key(flow: Flow) -> int:
    return hash((flow.vantage, flow.key))
