"""Agents whose probes go straight to the emulator's routers, as fields rather than bytes."""

import math
from array import array
from functools import cache
from heapq import heappop, heappush
from random import Random

from hopfleet.agent.prober import Prober
from hopfleet.agent.process import CALL_TIMEOUT_S, RETRY_S
from hopfleet.agent.receipts import is_hop
from hopfleet.agent.session import Session
from hopfleet.core.probes import Ask, Grant, Method, Probe
from hopfleet.lab.emulator import Routers
from hopfleet.lab.simulator.coordinators import Fleet, Post, ShardProcess
from hopfleet.lab.simulator.world import Process
from hopfleet.packets.probes import KEY_BYTES, build, flow_label, flow_port
from hopfleet.packets.replies import Reply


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
        self._inbox: list[tuple[float, int, Reply]] = []
        self._wake_at = math.inf
        for post in fleet.shards:
            session = Session(fleet.job.vantages[vantage].name, fleet.round, random)
            self.after(random.uniform(0, RETRY_S), _Poller(self, post, session).ask)

    def settle(self, now: float) -> None:
        """Replies wait until their results are needed, which spares each an event of its own."""
        inbox, prober = self._inbox, self._prober
        while inbox and inbox[0][0] <= now:
            at, _, reply = heappop(inbox)
            prober.receive(reply, at)
        prober.expire(now)

    def schedule(self, session: Session, probes: list[Probe]) -> None:
        self._prober.schedule(session, probes)
        self._wake_for_next()

    def _wake_for_next(self) -> None:
        if (at := self._prober.send_at) < self._wake_at:
            self._wake_at = at
            self.at(at, self._send_due)

    def _send_due(self) -> None:
        now, prober, world = self.clock(), self._prober, self.world
        if now < self._wake_at:  # an earlier wake took this one's place
            return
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
        self._wake_at = math.inf
        self._wake_for_next()


class _Poller:
    """One agent's exchanges with whoever holds one shard."""

    def __init__(self, agent: AgentProcess, post: Post[ShardProcess], session: Session) -> None:
        self._agent, self._post, self._session = agent, post, session
        self._owner = post.holder

    def ask(self) -> None:
        agent, owner = self._agent, self._owner
        now = agent.clock()
        agent.settle(now)
        agent.call(owner, owner.exchange, self._session.ask(now), self._accept, CALL_TIMEOUT_S)

    def _accept(self, ask: Ask, grant: Grant | None) -> None:
        agent, session = self._agent, self._session
        if grant is None:
            self._owner = self._post.holder
            agent.after(RETRY_S, self.ask)
            return
        probes, saved = session.accept(ask, grant, agent.clock())
        if probes:
            agent.schedule(session, probes)
        if saved:
            agent.receipts.extend([result.id for result in saved if is_hop(result)])
        agent.at(session.ask_at, self.ask)


@cache
def _flow_fields(method: Method, flow: int) -> tuple[int, int, int]:
    """The port, the flow label and the first four transport bytes of the real packet."""
    packet = build(bytes(16), bytes(KEY_BYTES), Probe(0, method, bytes(16), flow, 1, 0, 0), 1)
    return flow_port(flow), flow_label(flow), int.from_bytes(packet[40:44])
