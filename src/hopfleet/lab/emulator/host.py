"""One emulator process: a gateway for some vantages, and the owner of a share of the routers.

The gateway that receives a probe forwards it all the way and drafts the answer. Then it asks the
owner of the answering router for a token, so each bucket and counter lives in one process.
"""

import math
import threading
import time
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import replace
from itertools import count

import msgspec

from hopfleet.core.addresses import Address
from hopfleet.lab.emulator.buckets import Counters
from hopfleet.lab.emulator.changes import Change
from hopfleet.lab.emulator.codec import read_probe, write_replies
from hopfleet.lab.emulator.course import Course
from hopfleet.lab.emulator.network import Network
from hopfleet.lab.emulator.routers import DROPPED, WHOLE, Answer, Routers
from hopfleet.lab.emulator.sockets import Endpoint, Sockets, peer

TICK_S = 0.005  # work gathers this long: a wake-up costs as much as ten probes
IDLE_S = 0.1
MAX_WAITING = 1_000_000  # replies, and apart from them batches of claims; more are overflows
CLAIMS_PER_DATAGRAM = 256
CLOCK_WINDOW_S = 10.0

Claim = tuple[int, int, float, int, Address]  # the arguments of `Routers.settle`
Draft = tuple[bytes, Answer, int, float]  # the probe, its answer, its peer, and when that is due


class Claims(msgspec.Struct, array_like=True, tag=0):
    serial: int
    sent_s: float
    claims: list[Claim]


class Verdicts(msgspec.Struct, array_like=True, tag=1):
    serial: int
    verdicts: list[int]


_decode = msgspec.msgpack.Decoder(Claims | Verdicts).decode
_encode = msgspec.msgpack.Encoder().encode


class ClockOffset:
    """How far our clock is ahead of another machine's: the least that a message recently took."""

    def __init__(self) -> None:
        self._least = self._least_before = math.inf
        self._window_s = -math.inf

    def update(self, sent_s: float, received_s: float) -> float:
        if received_s > self._window_s + CLOCK_WINDOW_S:
            self._least_before, self._least, self._window_s = self._least, math.inf, received_s
        self._least = min(self._least, received_s - sent_s)
        return min(self._least, self._least_before)


class Host:
    def __init__(self, network: Network, sockets: Sockets, hosts: Sequence[Endpoint]) -> None:
        self._sockets, self._outbox = sockets, sockets.outbox
        self._hosts = [peer(host) for host in hosts]
        self._peers = set(self._hosts)
        self._index = hosts.index(sockets.endpoint)
        self._lock = threading.Lock()  # control requests come from another thread
        self._changing = threading.Lock()
        self._course = Course(network, self._lock, time.time)
        self._routers = Routers(network, self._index, self._course)
        self._vantages = {bytes(a): n for n, a in enumerate(network.vantages["address"])}
        styles = enumerate(network.routers[["quirks", "salt"]].tolist())
        self._styles = {router: style for router, style in styles if style[0]}
        self._clocks: dict[int, ClockOffset] = defaultdict(ClockOffset)  # by IPv4 address
        self._serials = count()
        self._claimed: dict[int, tuple[float, list[Draft]]] = {}  # by serial, oldest first
        self.reset()

    def run(self, stop: threading.Event) -> None:
        threading.Thread(target=self._follow_plan, args=[stop], daemon=True).start()
        while not stop.is_set():
            self._sockets.wait(max(0, min(IDLE_S, self._outbox.due_s - time.time())))
            started_s = time.monotonic()
            with self._lock:
                self._receive()
                self._send_due()
            time.sleep(max(0, started_s + TICK_S - time.monotonic()))

    def counters(self) -> Counters:
        with self._lock:
            now_s = time.time()
            unsettled_s = max((now_s - at_s for at_s, _ in self._claimed.values()), default=0)
            return replace(
                self._routers.counters(),
                malformed=self._malformed,
                overflows=self._overflows + self._sockets.overflows(),
                lag_s=max(self._lag_s, unsettled_s),
            )

    def reset(self) -> None:
        with self._lock:
            self._routers.reset()
            self._claimed.clear()
            self._malformed, self._lag_s = 0, 0.0
            self._overflows = -self._sockets.overflows()

    def change(self, change: Change) -> Change:
        with self._changing:
            return self._course.change(change, time.time())

    def _follow_plan(self, stop: threading.Event) -> None:
        while not stop.wait(min(IDLE_S, self._course.due_s - time.time())):
            with self._changing:
                self._course.advance(time.time())

    def _receive(self) -> None:
        drafts: dict[int, list[tuple[Claim, Draft]]] = defaultdict(list)
        oldest_s, hosts = math.inf, len(self._hosts)
        draft_answer, settle = self._routers.draft, self._routers.settle
        for data, sender, received_s in self._sockets.receive():
            if received_s < oldest_s:
                oldest_s = received_s
            if sender in self._peers:
                self._from_peer(_decode(data), sender, received_s)
                continue
            request = read_probe(data)
            if request is None or (vantage := self._vantages.get(request[0])) is None:
                self._malformed += 1
                continue
            _, method, target, label, ports, hop_limit = request
            answer = draft_answer(vantage, method, target, label, ports, hop_limit, received_s)
            if answer is None:
                continue
            draft = data, answer, sender, received_s + answer.rtt_s
            claim = answer.need, answer.router, answer.arrival_s, vantage, target
            if not answer.need:
                self._reply(draft, WHOLE)
            elif (owner := answer.router % hosts) == self._index:
                self._reply(draft, settle(*claim))
            else:
                drafts[owner].append((claim, draft))
        for owner, owned in drafts.items():
            for start in range(0, len(owned), CLAIMS_PER_DATAGRAM):
                self._claim(self._hosts[owner], owned[start : start + CLAIMS_PER_DATAGRAM])
        self._lag_s = max(self._lag_s, time.time() - oldest_s)

    def _claim(self, owner: int, drafts: list[tuple[Claim, Draft]]) -> None:
        if len(self._claimed) >= MAX_WAITING:
            self._overflows += len(drafts)
            return
        serial, now_s = next(self._serials), time.time()
        self._claimed[serial] = now_s, [draft for _, draft in drafts]
        self._outbox.put(
            now_s, _encode(Claims(serial, now_s, [claim for claim, _ in drafts])), owner
        )

    def _from_peer(self, message: Claims | Verdicts, sender: int, received_s: float) -> None:
        if isinstance(message, Verdicts):
            _, drafts = self._claimed.pop(message.serial, (0, []))  # gone after a reset
            for draft, verdict in zip(drafts, message.verdicts, strict=False):
                self._reply(draft, verdict)
            return
        offset_s = 0.0
        if (machine := sender >> 16) != self._hosts[self._index] >> 16:
            offset_s = self._clocks[machine].update(message.sent_s, received_s)
        verdicts = [
            self._routers.settle(need, router, arrival_s + offset_s, vantage, target)
            for need, router, arrival_s, vantage, target in message.claims
        ]
        self._outbox.put(received_s, _encode(Verdicts(message.serial, verdicts)), sender)

    def _reply(self, draft: Draft, verdict: int) -> None:
        probe, answer, sender, due_s = draft
        if verdict == DROPPED or answer.lost:
            return
        if len(self._outbox) >= MAX_WAITING:
            self._overflows += 1
            return
        if verdict >= 0:
            answer.fragment_id = verdict
        quirks, salt = self._styles.get(answer.router, (0, 0))
        for packet in write_replies(probe, answer, quirks, salt):
            self._outbox.put(due_s, packet, sender)

    def _send_due(self) -> None:
        now_s = time.time()
        self._lag_s = max(self._lag_s, now_s - self._outbox.due_s)
        self._overflows += self._outbox.send_due(now_s)
