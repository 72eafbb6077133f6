"""Agents whose probes go straight to the emulator's routers, as fields rather than bytes."""

import math
from array import array
from functools import cache, partial
from heapq import heappop, heappush
from random import Random

from hopfleet.agent.courier import Courier
from hopfleet.agent.prober import Prober
from hopfleet.agent.receipts import is_hop
from hopfleet.agent.session import Session
from hopfleet.core.probes import Ask, Grant, Method, Probe
from hopfleet.lab.emulator import Routers
from hopfleet.lab.simulator.coordinators import Fleet, Post, ShardProcess
from hopfleet.lab.simulator.world import Process
from hopfleet.packets.probes import KEY_BYTES, build, flow_label, flow_port
from hopfleet.packets.replies import Reply

RETRY_S = 0.2  # for word of a shard's new owner to arrive


class AgentProcess(Process):
    """`receipts` collects the ids of the hop results that it is told are saved."""

    def __init__(
        self, fleet: Fleet, vantage: int, routers: Routers, receipts: "array[int]"
    ) -> None:
        super().__init__(fleet.world)
        self.receipts = receipts
        self._vantage, self._probe = vantage, routers.probe
        random = Random(self.world.random.getrandbits(64))
        self._prober = Prober(random)
        self._courier = Courier(self._prober)
        self._inbox: list[tuple[float, int, Reply]] = []
        self._wake_at = math.inf
        for post in fleet.shards:
            session = Session(fleet.job.vantages[vantage].name, fleet.round, random)
            self.after(random.uniform(0, RETRY_S), partial(self._follow, post, session, None))

    def _follow(
        self, post: Post[ShardProcess], session: Session, owner: ShardProcess | None
    ) -> None:
        """Stay with a shard's owner while it answers, and then turn to whoever holds the post."""
        now = self.clock()
        if owner is None or (now >= session.silent_at and owner is not post.holder):
            owner = holder = post.holder

            def grant(grant: Grant) -> None:
                holder.transmit(self, partial(self._accept, session, grant))

            def ask(ask: Ask) -> None:
                self.transmit(holder, partial(holder.receive, ask, grant))

            self._courier.connect(session, ask, now)
            self._arm()
        self.at(max(session.silent_at, now + RETRY_S), partial(self._follow, post, session, owner))

    def _accept(self, session: Session, grant: Grant) -> None:
        if saved := self._courier.accept(session, grant, self.clock()):
            self.receipts.extend([result.id for result in saved if is_hop(result)])
        self._report()
        self._arm()

    def _arm(self) -> None:
        at = min(self._prober.send_at, self._courier.due_at)
        if self._inbox:
            at = min(at, max(self._inbox[0][0], self._courier.listen_at))
        if at < self._wake_at:
            self._wake_at = at
            self.at(at, self._wake)

    def _wake(self) -> None:
        if (now := self.clock()) < self._wake_at:  # an earlier wake took this one's place
            return
        self._send_due(now)
        if now >= self._courier.listen_at or now >= self._courier.due_at:
            self._report()
        self._wake_at = math.inf
        self._arm()

    def _report(self) -> None:
        if self._courier.is_ready(now := self.clock()):
            while self._inbox and self._inbox[0][0] <= now:
                at, _, reply = heappop(self._inbox)
                self._prober.receive(reply, at)
            self._prober.expire(now)
            self._courier.dispatch(now)

    def _send_due(self, now: float) -> None:
        prober, world = self._prober, self.world
        while (flight := prober.due(now)) is not None:
            prober.sent(flight, now)
            probe = flight.probe
            port, label, ports = _flow_fields(probe.method, probe.flow)
            answer = self._probe(
                self._vantage, probe.method, probe.target, label, ports, probe.hop_limit, world.now
            )
            if answer is None:
                continue
            reply = Reply(
                probe.target,
                port,
                flight.tag,
                answer.outcome,
                answer.responder,
                answer.code,
                answer.quoted_hop_limit,
                answer.reply_hop_limit,
                answer.fragment_id,
                answer.mpls_labels,
            )
            for _ in range(answer.copies):
                heappush(self._inbox, (now + answer.rtt_s, next(world.order), reply))


@cache
def _flow_fields(method: Method, flow: int) -> tuple[int, int, int]:
    """The port, the flow label and the first four transport bytes of the real packet."""
    packet = build(bytes(16), bytes(KEY_BYTES), Probe(0, method, bytes(16), flow, 1, 0, 0), 1)
    return flow_port(flow), flow_label(flow), int.from_bytes(packet[40:44])
