"""The agent process: it keeps a session with each of the round's shards."""

import errno
import logging
from collections.abc import Sequence
from contextlib import ExitStack, closing
from functools import partial
from pathlib import Path
from random import Random
from typing import NoReturn

from hopfleet.agent import links
from hopfleet.agent.guard import Guard
from hopfleet.agent.links import clock
from hopfleet.agent.receipts import ReceiptFile
from hopfleet.agent.routes import Line, Routes
from hopfleet.agent.sender import Sender
from hopfleet.agent.session import Session
from hopfleet.core.errors import InputError
from hopfleet.core.job import Vantage
from hopfleet.core.probes import Grant, Outcome, Result
from hopfleet.net import Network, split_address
from hopfleet.relay.calls import Parcel

log = logging.getLogger(__name__)


async def run_agent(
    vantage: Vantage,
    coordinators: Sequence[str],
    network: Network,
    receipts: Path | None = None,
    real_network: bool = False,
    memory: Path | None = None,
) -> NoReturn:
    """Serve round after round until cancelled. The process may be killed at any moment.

    `memory` is the file in which it keeps the blocklist.
    """
    check_gateway(vantage, real_network, "vantage")
    for address in coordinators:
        split_address(address)
    with ExitStack() as stack:
        file = None
        if receipts:
            file = stack.enter_context(closing(ReceiptFile(receipts, vantage.name)))
        link = links.tunnel(vantage.gateway) if vantage.gateway else links.raw(vantage.address)
        agent = _Agent(vantage, link, network, coordinators, file, Guard(memory))
        stack.callback(agent.sender.close)
        stack.callback(agent.routes.close)
        await agent.routes.run()


def check_gateway(vantage: Vantage, real_network: bool, label: str) -> None:
    """A vantage without a gateway probes through raw sockets, but only if `real_network` allows it.

    `label` opens the message.
    """
    if vantage.gateway is None and not real_network:
        raise InputError(
            f"{label} {vantage.name} has no gateway, so it would probe this machine's real "
            "network; pass --real-network to allow that"
        )


class _Agent:
    def __init__(
        self,
        vantage: Vantage,
        link: links.Link,
        network: Network,
        coordinators: Sequence[str],
        receipts: ReceiptFile | None,
        guard: Guard,
    ) -> None:
        self._name, self._receipts, self._guard = vantage.name, receipts, guard
        self.routes = Routes(network, coordinators, self._accept, self._reroute, guard)
        self.sender = Sender(vantage.address, link, self.routes.flush)
        self._round = 0  # the last in which a shard answered
        self._sessions: dict[tuple[int, int], Session] = {}  # by round and shard
        self._taken: dict[Session, tuple[Line, str]] = {}  # their routes

    def _reroute(self) -> None:
        """Word of another round may be stale. So it is tried only when ours has gone quiet, and
        our unsaved results are kept until one of its shards answers."""
        if (found := self.routes.offered(self._round)) and (found.round, 0) not in self._sessions:
            self._keep_only(self._round)
            for shard in range(len(found.shards)):
                self._sessions[found.round, shard] = Session(self._name, found.round, Random())
        for (round, shard), session in self._sessions.items():
            # Without a route it stays on its line: a shard that was only slow has not lost it.
            if not (route := self.routes.to(round, shard)):
                self._taken.pop(session, None)
            elif route != self._taken.get(session):
                self._taken[session] = route
                self.sender.courier.connect(session, partial(route[0].ask, shard), clock())
        self.sender.attend()

    def _keep_only(self, kept: int) -> None:
        for key in [key for key in self._sessions if key[0] != kept]:
            self.sender.courier.disconnect(session := self._sessions.pop(key))
            self._taken.pop(session, None)

    def _accept(self, grants: list[Parcel[Grant]]) -> None:
        now, courier = clock(), self.sender.courier
        saved: list[Result] = []
        for parcel in grants:
            grant = parcel.body
            if session := self._sessions.get((grant.round, parcel.shard)):
                if self._guard.blocked:
                    self._refuse_blocked(session, grant)
                saved += courier.accept(session, grant, now, parcel.held_s)
                if grant.round != self._round:
                    self._round = grant.round
                    self._keep_only(grant.round)
                    log.debug("in round %d: %s", grant.round, dict(self.sender.prober.counters))
        self.sender.attend()
        if saved and self._receipts:
            self._receipts.append(saved)

    def _refuse_blocked(self, session: Session, grant: Grant) -> None:
        leased, grant.probes = grant.probes, []
        for probe in leased:
            if probe.target in self._guard.blocked:
                asked = probe.id, probe.method, probe.target, probe.flow, probe.hop_limit
                refusal = Result(*asked, Outcome.UNSENDABLE, code=errno.EPERM, live=probe.live)
                session.unsaved.append(refusal)
                session.ask_at = clock()
            else:
                grant.probes.append(probe)
