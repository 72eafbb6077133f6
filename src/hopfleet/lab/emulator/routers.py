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
from hopfleet.lab.emulator.buckets import TALLY, Bucket, Counters, DrainedBucket
from hopfleet.lab.emulator.network import Network
from hopfleet.lab.emulator.tables import Fate, Fragments, PortReply, Quirk, Stop
from hopfleet.packets.wire import ICMPV6, TCP, UDP

PROTOCOLS = (UDP, ICMPV6, TCP, ICMPV6, ICMPV6)  # by Method
PORT_UNREACHABLE = 4
LATE_S = 3.0  # neighbour discovery gives up
SLOW_S = 1.2
PATH_MTU_S = 600.0  # how long a router remembers a Packet Too Big
HOST = -1

# What an answer needs from its router's state.
NOTHING, TOKEN, FRAGMENT_ID, LOWER_MTU = range(4)
DROPPED, WHOLE = -2, -1  # verdicts; the others are fragment ids

# Plain integers, because looking up an enum member costs as much as forwarding over three hops.
_EXPIRED, _DELIVERED, _ARRIVED = map(int, Stop)
_DARK, _ANSWERS, _LOOP, _NO_ROUTE = map(int, (Fate.DARK, Fate.ANSWERS, Fate.LOOP, Fate.NO_ROUTE))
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


class Routers:
    def __init__(self, network: Network, seed: int = 0) -> None:
        self.network = network  # as it is now, after any link failures
        self._shape = network.shape
        self._walk = network.forwarder.walk
        self._addresses = network.addresses.tobytes()
        self._traits = [_Traits(*row) for row in network.routers[list(_Traits._fields)].tolist()]
        self._rng = random.Random(seed)
        self._probes = 0
        self._buckets: dict[int, Bucket] = {}
        self._fragmented: dict[int | Address, int] = {}
        self._lowered_mtu: dict[tuple[int, int], float] = {}
        self._failed: tuple[int, ...] = ()
        failures = self._shape.link_failures
        self._doomed = network.busiest_links(failures) if failures else []
        self._next_failure_s = -math.inf if self._doomed else math.inf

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
        useless = quirks and quirks & Quirk.USELESS_QUOTE and answer.need == TOKEN
        return None if verdict == DROPPED or answer.lost or useless else answer

    def draft(
        self,
        vantage: int,
        method: Method,
        target: Address,
        label: int,
        ports: int,
        hop_limit: int,
        sent_s: float,
    ) -> Answer | None:
        """The answer that a probe draws if `settle` allows it."""
        self._probes += 1
        if sent_s >= self._next_failure_s:
            self._fail_on_schedule(sent_s)
        shape, chance = self._shape, self._rng.random
        end = self._walk(vantage, target, PROTOCOLS[method], label, ports, hop_limit, self._probes)
        if end is None or (shape.loss and chance() < shape.loss / 2):
            return None
        stop, router, interface, hop, delay_s, fate, code, label = end
        traits = self._traits[router]
        by_host = stop != _EXPIRED and fate == _ANSWERS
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
            hop_limit - hop + 1 if hop <= hop_limit else 0,
            max(1, (256 if traits.salt & 0x300 else 65) - hop - (traits.salt >> 10) % 3),
            router,
            sent_s + there_s,
            label,
            TOKEN,
            chance() < shape.loss / 2,
        )
        if by_host:
            return _from_host(answer, method, target)
        if stop == _ARRIVED:
            return self._from_router_itself(answer, method, traits)
        if method == _TOO_BIG:  # no error is sent about a Packet Too Big
            return None
        if stop != _EXPIRED or fate == _NO_ROUTE:
            _refuse(answer, fate, code)
        elif traits.mpls:
            answer.mpls_labels = (16 + (traits.salt ^ int.from_bytes(target[:6])) % 1_000_000,)
        if traits.quirks:
            answer.copies += bool(traits.quirks & Quirk.DUPLICATES)
            answer.rtt_s += SLOW_S * chance() if traits.quirks & Quirk.SLOW else 0
        return answer

    def settle(
        self, need: int, router: int, arrival_s: float, vantage: int, target: Address
    ) -> int:
        """Apply a drafted answer to its router's state: DROPPED, WHOLE or a fragment id."""
        if need == TOKEN:
            bucket = self._buckets.get(router) or self._new_bucket(router)
            return WHOLE if bucket.request(arrival_s) else DROPPED
        if need == LOWER_MTU:
            self._lowered_mtu[router, vantage] = arrival_s
            return DROPPED
        if not 0 <= arrival_s - self._lowered_mtu.get((router, vantage), math.inf) < PATH_MTU_S:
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
        return (start + count + int(arrival_s * ((traits.salt >> 13) % 4))) & 0xFFFFFFFF

    def fail_link(self, link: int) -> None:
        self.network = self.network.without_link(link)
        self._failed += (link,)
        self._walk = self.network.forwarder.walk

    def counters(self) -> Counters:
        tallies = [bucket.tally(router) for router, bucket in sorted(self._buckets.items())]
        return Counters(np.array(tallies, TALLY), self._probes, failed_links=self._failed)

    def reset(self) -> None:
        """Start counting afresh, as for a new round."""
        self._probes = 0
        self._buckets.clear()

    def _new_bucket(self, router: int) -> Bucket:
        traits = self._traits[router]
        others_rate = traits.rate * self._shape.drain * traits.drained
        self._buckets[router] = bucket = (
            DrainedBucket(traits.rate, traits.burst, others_rate, self._rng)
            if others_rate
            else Bucket(traits.rate, traits.burst)
        )
        return bucket

    def _from_router_itself(self, answer: Answer, method: Method, traits: _Traits) -> Answer | None:
        if method == Method.UDP:
            if traits.port_reply == PortReply.COMMON:
                answer.responder = self.network.address(traits.first_interface)
            answer.outcome, answer.code = Outcome.UNREACHABLE, PORT_UNREACHABLE
            return None if traits.port_reply == PortReply.NONE else answer
        answer.outcome, answer.need, answer.quoted_hop_limit = Outcome.REACHED, NOTHING, 0
        if method == Method.TOO_BIG:
            answer.need = LOWER_MTU
        elif method == Method.BIG_ECHO and traits.fragments != Fragments.NONE:
            answer.need = FRAGMENT_ID
        return answer if traits.echoes else None

    def _fail_on_schedule(self, now_s: float) -> None:
        if self._next_failure_s > -math.inf:
            self.fail_link(self._doomed.pop(0))
        self._next_failure_s = now_s + self._shape.failure_interval_s if self._doomed else math.inf


def _from_host(answer: Answer, method: Method, target: Address) -> Answer | None:
    answer.responder, answer.router, answer.need = target, HOST, NOTHING
    answer.reply_hop_limit = max(1, answer.reply_hop_limit % 64 - 1)
    if method == Method.UDP:
        answer.outcome, answer.code = Outcome.UNREACHABLE, PORT_UNREACHABLE
        answer.quoted_hop_limit = max(0, answer.quoted_hop_limit - 1)
    else:
        answer.outcome, answer.quoted_hop_limit = Outcome.REACHED, 0
    return None if method == Method.TOO_BIG else answer


def _refuse(answer: Answer, fate: int, code: int) -> None:
    too_big = fate == Fate.PACKET_TOO_BIG
    answer.outcome, answer.code = Outcome.PACKET_TOO_BIG if too_big else Outcome.UNREACHABLE, code
    if fate == Fate.LATE_UNREACHABLE:
        answer.rtt_s += LATE_S
