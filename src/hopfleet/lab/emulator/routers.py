"""What routers and targets answer, without packets, sockets or a clock.

An answer takes two steps, so that they can run in different processes: `draft` forwards the probe
and needs no state, and `settle` consults the bucket or fragment counter of the router it reached.
"""

import math
import random
from typing import NamedTuple

import msgspec
import numpy as np

from hopfleet.core.addresses import Address
from hopfleet.core.probes import Method, Outcome
from hopfleet.lab.emulator.buckets import (
    OVERRUN,
    TALLY,
    Bucket,
    Counters,
    DrainedTokens,
    Meter,
    Tokens,
    Windows,
)
from hopfleet.lab.emulator.changes import Change
from hopfleet.lab.emulator.course import Course
from hopfleet.lab.emulator.network import Network
from hopfleet.lab.emulator.tables import Fate, Filter, Fragments, PortReply, Quirk, Stop
from hopfleet.lab.emulator.uplinks import Uplinks
from hopfleet.packets.wire import ICMPV6, TCP, UDP

PROTOCOLS = (UDP, ICMPV6, TCP, ICMPV6, ICMPV6)  # by Method
PORT_UNREACHABLE = 4
LATE_S = 3.0  # neighbour discovery gives up, on most routers
SLOW_S = 1.2
PATH_MTU_S = 600.0  # how long a router remembers a Packet Too Big
HOST = -1
SIBLING_HOST = bytes.fromhex("021122fffe334455")
STRANGERS = bytes.fromhex("20010db8ffff")

# What an answer needs from its router's state.
NOTHING, TOKEN, UNREACHABLE_TOKEN, ECHO, FRAGMENT_ID, LOWER_MTU = range(6)
DROPPED, WHOLE = -2, -1  # verdicts; the others are fragment ids

# Plain integers, because looking up an enum member costs as much as forwarding over three hops.
_EXPIRED, _DELIVERED, _ARRIVED = map(int, Stop)
_DARK, _LOOP, _NO_ROUTE = map(int, (Fate.DARK, Fate.LOOP, Fate.NO_ROUTE))
_ANSWERING = frozenset((Fate.ANSWERS, Fate.ANSWERS_AS_SIBLING, Fate.ANSWERS_AS_STRANGER))
_AFTER_LOWERING = Fate.UNREACHABLE, Fate.LATE_UNREACHABLE
_ALL_SOURCES, _UNREACHABLES = -1, -2  # a router's buckets, besides those for each vantage
_TIME_EXCEEDED, _TOO_BIG = Outcome.TIME_EXCEEDED, Method.TOO_BIG


class Answer(msgspec.Struct, gc=False):
    outcome: Outcome
    responder: Address
    rtt_s: float
    code: int
    quoted_hop_limit: int
    reply_hop_limit: int
    router: int  # or HOST
    arrival_s: float
    label: int  # the probe's flow label when it got there
    need: int
    lost: bool = False  # on the way back
    fragment_id: int | None = None
    mpls_labels: tuple[int, ...] = ()
    copies: int = 1


class _Traits(NamedTuple):
    silent: bool
    salt: int
    quirks: int
    mpls: bool
    echoes: bool
    fragments: int
    port_reply: int
    first_interface: int
    rate: float
    burst: int
    drained: bool
    per_source: bool
    unreachable_rate: float
    late_s: float
    inventory: bool
    window_s: float
    discovery_s: float


class Routers:
    """Probes advance the network's course, unless the caller brings and advances its own."""

    def __init__(
        self,
        network: Network,
        seed: int = 0,
        course: Course | None = None,
        began_s: float = math.inf,
    ) -> None:
        self._course, self._advances = course or Course(network), course is None
        self._shape = network.shape
        self._addresses = network.addresses.tobytes()
        self._traits = [_Traits(*row) for row in network.routers[list(_Traits._fields)].tolist()]
        self._rng = random.Random(seed)
        self._probes = 0
        self._buckets: dict[tuple[int, int], Tokens | Windows] = {}
        self._uplinks = Uplinks(network.vantages, network.age)
        self._errors: dict[int, Meter] = {}
        self._echoes: dict[int, Meter] = {}
        self._fragmented: dict[int | Address, int] = {}
        self._used_by_others: dict[int | Address, int] = {}  # fragment ids
        self._lowered_mtu: dict[tuple[int, int], float] = {}
        self._diverted: list[tuple[int, float]] = []
        self._now_s = 0.0  # of the latest probe
        self._began_s = began_s  # or at the first probe
        self._due_s = -math.inf

    @property
    def network(self) -> Network:
        """As it is now. Once it has changed, further changes rewrite it in place."""
        return self._course.network

    def probe(
        self,
        vantage: int,
        method: Method,
        target: Address,
        label: int,
        ports: int,
        hop_limit: int,
        sent_s: float,
    ) -> Answer | None:
        """The answer that a tracer can match. `ports` are the first four transport bytes."""
        answer = self.draft(vantage, method, target, label, ports, hop_limit, sent_s)
        if answer is None or not answer.need:
            return None if answer is None or answer.lost else answer
        verdict = self.settle(answer.need, answer.router, answer.arrival_s, vantage, target)
        if verdict >= 0:
            answer.fragment_id = verdict
        quirks = self._traits[answer.router].quirks
        useless = quirks and quirks & Quirk.USELESS_QUOTE and answer.need < ECHO
        return None if verdict == DROPPED or answer.lost or useless else answer

    def draft(
        self,
        vantage: int,
        method: int,
        target: Address,
        label: int,
        ports: int,
        hop_limit: int,
        sent_s: float,
    ) -> Answer | None:
        """The answer that a probe draws if `settle` allows it."""
        self._probes, self._now_s = self._probes + 1, sent_s
        if sent_s >= self._due_s:
            self._advance(sent_s)
        if vantage not in (uplinks := self._uplinks).troubled:
            return self._forward(vantage, method, target, label, ports, hop_limit, sent_s)
        if uplinks.is_down(vantage, since_s := sent_s - self._began_s):
            return None
        answer = self._forward(vantage, method, target, label, ports, hop_limit, sent_s)
        if answer and not answer.lost:
            answer.lost = not uplinks.passes(vantage, since_s + answer.rtt_s)
        return answer

    def _forward(
        self,
        vantage: int,
        method: int,
        target: Address,
        label: int,
        ports: int,
        hop_limit: int,
        sent_s: float,
    ) -> Answer | None:
        shape, chance = self._shape, self._rng.random
        if (
            shape.blackout_s
            and 0 <= sent_s - self._began_s - shape.blackout_at_s < shape.blackout_s
        ):
            return None
        packet = vantage, target, PROTOCOLS[method], label, ports, hop_limit, self._probes
        loss = shape.loss / 2  # each way
        if losses := self._course.losses:
            trail: list[tuple[int, int, int, float]] = []
            end = self._course.walk(*packet, trail)
            loss = 1 - (1 - loss) * math.prod(1 - losses.get(edge, 0) for _, _, edge, _ in trail)
        else:
            end = self._course.walk(*packet)
        if end is None or (loss and chance() < loss):
            return None
        stop, router, interface, hop, delay_s, fate, code, label, hops_left, passed = end
        traits = self._traits[router]
        by_host = stop != _EXPIRED and fate in _ANSWERING
        if not by_host and (traits.silent or (stop == _DELIVERED and fate in (_DARK, _LOOP))):
            return None
        if delay_s > shape.longest_delay_s:
            delay_s = shape.longest_delay_s
        there_s = delay_s + shape.jitter_s * chance()
        # Replies take another way back, so half the round trip is not the forward delay.
        back_s = delay_s * (0.8 + (traits.salt & 0xFF) / 1275) + shape.jitter_s * chance()
        answer = Answer(
            _TIME_EXCEEDED,
            self._addresses[16 * interface : 16 * interface + 16],
            there_s + back_s,
            0,
            hops_left if hops_left > 0 else 0,
            max(1, (256 if traits.salt & 0x300 else 65) - hop - (traits.salt >> 10) % 3),
            router,
            sent_s + there_s,
            label,
            TOKEN,
            chance() < loss,
        )
        if by_host:
            answer.reply_hop_limit = max(1, answer.reply_hop_limit % 64 - 1)
            if hops_left == 2 and traits.quirks & Quirk.HOSTS_EXPIRE and method != _TOO_BIG:
                answer.responder, answer.router, answer.need = target, HOST, NOTHING
                answer.quoted_hop_limit = 1
                return answer
            return _from_host(answer, method, target, fate)
        if stop == _ARRIVED:
            return self._from_router_itself(answer, method, traits)
        if method == _TOO_BIG:  # no error is sent about a Packet Too Big
            return None
        if sent_s < self._course.fresh_until_s:
            before = self._course.former.forwarder(sent_s).walk(*packet)
            if before is None or before[:2] != end[:2]:
                self._diverted.append((router, answer.arrival_s))
        if stop != _EXPIRED or fate == _NO_ROUTE:
            _refuse(answer, fate, code)
            if fate == Fate.LATE_UNREACHABLE:
                answer.rtt_s += traits.discovery_s or LATE_S
            if traits.quirks & Quirk.LOWERS_FIRST and fate in _AFTER_LOWERING:
                answer.quoted_hop_limit = max(hops_left - 1, 0)
        else:
            if traits.mpls:
                answer.mpls_labels = (16 + (traits.salt ^ int.from_bytes(target[:6])) % 1_000_000,)
            if traits.quirks and traits.quirks & Quirk.AS_DESTINATION:
                answer.responder = target
            if passed and passed & Filter.DROPS_TIME_EXCEEDED:
                answer.lost = True
        answer.rtt_s += traits.late_s
        if traits.quirks:
            answer.copies += bool(traits.quirks & Quirk.DUPLICATES)
            answer.rtt_s += SLOW_S * chance() if traits.quirks & Quirk.SLOW else 0
        return answer

    def settle(
        self, need: int, router: int, arrival_s: float, vantage: int, target: Address
    ) -> int:
        """Apply a drafted answer to its router's state: DROPPED, WHOLE or a fragment id."""
        if need < ECHO:
            return WHOLE if self._spend(need, router, arrival_s, vantage) else DROPPED
        if need == LOWER_MTU:
            self._lowered_mtu[router, vantage] = arrival_s
            return DROPPED
        (self._echoes.get(router) or self._new_meter(self._echoes, router)).record(arrival_s, True)
        lowered_s = self._lowered_mtu.get((router, vantage), math.inf)
        if need == ECHO or not 0 <= arrival_s - lowered_s < PATH_MTU_S:
            return WHOLE
        traits = self._traits[router]
        if traits.fragments == Fragments.RANDOM:
            return self._rng.getrandbits(32)
        counter = router if traits.fragments == Fragments.SHARED_COUNTER else target
        self._fragmented[counter] = count = self._fragmented.get(counter, 0) + 1
        # Routers seldom fragment, so half of the counters still stand near zero, close together.
        if traits.salt & 0x1000:
            return count + (traits.salt >> 13) % 4
        start = random.Random(f"{traits.salt}{counter!r}").getrandbits(32)
        # Probes are handled in the order of sending, so time may seem to step back. Ids do not.
        used = max(int(arrival_s * ((traits.salt >> 13) % 4)), self._used_by_others.get(counter, 0))
        self._used_by_others[counter] = used
        return (start + count + used) & 0xFFFFFFFF

    def change(self, change: Change, now_s: float) -> Change:
        """Change the network now, and return the log's entry."""
        self._course.advance(now_s)
        self._due_s = -math.inf
        return self._course.change(change, now_s)

    def counters(self) -> Counters:
        errors, echoes = (
            np.array([meter.tally(router) for router, meter in sorted(meters.items())], TALLY)
            for meters in (self._errors, self._echoes)
        )
        times = [
            (n, at_s) for n, meter in self._errors.items() for at_s in meter.overrun_s.values()
        ]
        return Counters(
            errors,
            self._probes,
            echoes=echoes,
            overrun_times=np.array(times, OVERRUN),
            changes=tuple(self._course.log),
            changed_at_s=tuple(self._course.moments_s),
            began_s=self._began_s,
            ended_s=self._now_s,
            diverted=np.array(self._diverted, OVERRUN),
        )

    def reset(self) -> None:
        """Start counting afresh, as for a new round."""
        self._probes = 0
        self._buckets.clear()
        self._errors.clear()
        self._echoes.clear()
        self._diverted.clear()

    def _spend(self, need: int, router: int, arrival_s: float, vantage: int) -> bool:
        if type(meter := self._errors.get(router) or self._new_errors(router)) is Bucket:
            return meter.request(arrival_s)
        traits = self._traits[router]
        limited = need == UNREACHABLE_TOKEN and traits.unreachable_rate
        sent = not limited or self._tokens(router, _UNREACHABLES).take(arrival_s)
        source = vantage if traits.per_source else _ALL_SOURCES
        sent = sent and self._tokens(router, source).take(arrival_s)
        meter.record(arrival_s, sent)
        return sent

    def _new_errors(self, router: int) -> Meter:
        traits = self._traits[router]
        if traits.per_source or traits.unreachable_rate or traits.drained or traits.window_s:
            return self._new_meter(self._errors, router)
        self._errors[router] = bucket = Bucket(traits.rate, traits.burst)
        return bucket

    def _tokens(self, router: int, which: int) -> Tokens | Windows:
        if (bucket := self._buckets.get((router, which))) is None:
            traits = self._traits[router]
            if which == _UNREACHABLES:
                bucket = Tokens(traits.unreachable_rate, 1)
            elif traits.window_s:
                bucket = Windows(traits.rate, traits.window_s, traits.salt / 1000)
            elif others_rate := traits.rate * self._shape.drain * traits.drained:
                bucket = DrainedTokens(traits.rate, traits.burst, others_rate, self._rng)
            else:
                bucket = Tokens(traits.rate, traits.burst)
            self._buckets[router, which] = bucket
        return bucket

    def _new_meter(self, meters: dict[int, Meter], router: int) -> Meter:
        traits = self._traits[router]
        # A limit for each source or window says nothing of one second's sum, so the default holds.
        by_default = (traits.per_source or traits.window_s) and not traits.inventory
        meters[router] = meter = Meter(self._shape.rate if by_default else traits.rate)
        return meter

    def _from_router_itself(self, answer: Answer, method: int, traits: _Traits) -> Answer | None:
        if method == Method.UDP:
            if traits.port_reply == PortReply.COMMON:
                answer.responder = self.network.address(traits.first_interface)
            _refuse(answer, Fate.UNREACHABLE, PORT_UNREACHABLE)
            return None if traits.port_reply == PortReply.NONE else answer
        answer.outcome, answer.need, answer.quoted_hop_limit = Outcome.REACHED, ECHO, 0
        if method == Method.TOO_BIG:
            answer.need = LOWER_MTU
        elif method == Method.TCP:
            answer.need = NOTHING
        elif method == Method.BIG_ECHO and traits.fragments != Fragments.NONE:
            answer.need = FRAGMENT_ID
        answer.lost |= not traits.echoes  # but the request counts
        return answer

    def _advance(self, now_s: float) -> None:
        self._course.began_s = self._began_s = min(self._began_s, now_s)
        self._due_s = math.inf
        if self._advances:
            self._course.advance(now_s)
            self._due_s = self._course.due_s


def _from_host(answer: Answer, method: int, target: Address, fate: int) -> Answer | None:
    answer.responder, answer.router, answer.need = target, HOST, NOTHING
    if method == Method.UDP:
        answer.outcome, answer.code = Outcome.UNREACHABLE, PORT_UNREACHABLE
        answer.quoted_hop_limit = max(0, answer.quoted_hop_limit - 1)
        if fate == Fate.ANSWERS_AS_SIBLING:
            answer.responder = target[:8] + SIBLING_HOST
        elif fate == Fate.ANSWERS_AS_STRANGER:
            answer.responder = STRANGERS + target[:8] + bytes(2)
    else:
        answer.outcome, answer.quoted_hop_limit = Outcome.REACHED, 0
    return None if method == Method.TOO_BIG else answer


def _refuse(answer: Answer, fate: int, code: int) -> None:
    too_big = fate == Fate.PACKET_TOO_BIG
    answer.outcome, answer.code = Outcome.PACKET_TOO_BIG if too_big else Outcome.UNREACHABLE, code
    answer.need = TOKEN if too_big else UNREACHABLE_TOKEN
