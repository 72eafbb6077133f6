"""The agent process: it finds the round's shards, and polls each of them."""

import asyncio
import itertools
import logging
import math
from collections.abc import Sequence
from contextlib import ExitStack, closing
from pathlib import Path
from random import Random, randrange
from typing import NoReturn

from hopfleet.agent import links
from hopfleet.agent.fence import clock
from hopfleet.agent.receipts import ReceiptFile
from hopfleet.agent.sender import Sender
from hopfleet.agent.session import Session
from hopfleet.core import directory
from hopfleet.core.directory import Directory, Lookup
from hopfleet.core.errors import InputError
from hopfleet.core.job import Vantage
from hopfleet.core.probes import Ask, Grant
from hopfleet.net import Client, Method, Network, Role, RpcError

LOOK_UP = Method(directory.LOOK_UP, Lookup, Directory, callers={Role.AGENT})
EXCHANGE = Method(directory.EXCHANGE, Ask, Grant, callers={Role.AGENT})

CALL_TIMEOUT_S = 2.0
CONNECT_TIMEOUT_S = 4.0  # a new owner shakes hands with every agent at once
LOOK_UP_TIMEOUT_S = 1.0
RETRY_S = 0.2
CALM_LOOK_UP_S = 2.0  # while every shard answers
IDLE_LOOK_UP_S = 1.0  # once something has been missing for EAGER_S, as between rounds
EAGER_S = 15.0
COMPLAIN_EVERY_S = 300.0

log = logging.getLogger(__name__)


async def run_agent(
    vantage: Vantage,
    coordinators: Sequence[str],
    network: Network,
    receipts: Path | None = None,
    real_network: bool = False,
) -> NoReturn:
    """Serve round after round until cancelled. The process may be killed at any moment.

    A vantage without a gateway probes through raw sockets, but only if `real_network` allows it.
    """
    if vantage.gateway is None and not real_network:
        raise InputError(
            f"vantage {vantage.name} has no gateway, so it would probe this machine's real "
            "network; pass --real-network to allow that"
        )
    with ExitStack() as stack:
        clients = [stack.enter_context(closing(Client(network, each))) for each in coordinators]
        file = None
        if receipts:
            file = stack.enter_context(closing(ReceiptFile(receipts, vantage.name)))
        link = links.tunnel(vantage.gateway) if vantage.gateway else links.raw(vantage.address)
        sender = stack.enter_context(closing(Sender(vantage.address, link)))
        await _Agent(vantage.name, network, sender, file).run(clients)


class _Agent:
    def __init__(
        self, name: str, network: Network, sender: Sender, receipts: ReceiptFile | None
    ) -> None:
        self._name, self._network, self._sender, self._receipts = name, network, sender, receipts
        self._directory = Directory(0, ())
        self._round = 0  # the last in which a shard answered
        self._pollers: dict[int, list[asyncio.Task[NoReturn]]] = {0: []}  # by round
        self._answering: set[Session] = set()
        self._complain_at = clock() + EAGER_S

    async def run(self, coordinators: list[Client]) -> NoReturn:
        """Keep the directory fresh. A stale or dead coordinator is left behind by moving on."""
        turn, calm_at, looked_at = randrange(len(coordinators)), clock(), -math.inf
        try:
            while True:
                now = clock()
                if calm := 0 < len(self._answering) == len(self._pollers[self._round]):
                    calm_at, interval_s = now, CALM_LOOK_UP_S
                else:
                    interval_s = IDLE_LOOK_UP_S if now > calm_at + EAGER_S else 0.0
                if now >= looked_at + interval_s:
                    turn, looked_at = turn + (not calm), now
                    await self._look_up(coordinators[turn % len(coordinators)])
                for poller in itertools.chain(*self._pollers.values()):
                    if poller.done():
                        poller.result()  # raises what ended it
                await asyncio.sleep(RETRY_S)
        finally:
            self._keep_only()

    async def _look_up(self, coordinator: Client) -> None:
        try:
            found = await coordinator.call(LOOK_UP, Lookup(self._name), LOOK_UP_TIMEOUT_S)
        except RpcError as error:
            if clock() > self._complain_at:
                self._complain_at = clock() + COMPLAIN_EVERY_S
                log.warning("no coordinator answers: %s", error)
            return
        self._directory, self._complain_at = found, clock() + EAGER_S
        # Word of another round may be stale. So it is tried only when ours has gone quiet, and
        # our unsaved results are kept until one of its shards answers.
        if found.round and found.round not in self._pollers and not self._answering:
            self._keep_only(self._round)
            self._pollers[found.round] = [
                asyncio.create_task(self._follow(shard, Session(self._name, found.round, Random())))
                for shard in range(len(found.shards))
            ]

    def _keep_only(self, kept: int | None = None) -> None:
        for round in self._pollers.keys() - {kept}:
            for poller in self._pollers.pop(round):
                poller.cancel()

    async def _follow(self, shard: int, session: Session) -> NoReturn:
        """Stay with a shard's owner for as long as it answers, whatever the directory says."""
        while True:
            if (address := self._address(shard, session)) is None:
                await asyncio.sleep(RETRY_S)
                continue
            # The connection outlives a timeout. If every agent answered a slow shard with a new
            # handshake, the shard would never have time for anything else again.
            with closing(Client(self._network, address)) as client:
                while address == self._address(shard, session):
                    try:
                        await self._poll(client, session)
                    except RpcError as error:
                        log.debug("lost shard %d: %s", shard, error)
                    finally:
                        self._answering.discard(session)
                    await asyncio.sleep(RETRY_S)

    def _address(self, shard: int, session: Session) -> str | None:
        return self._directory.shards[shard] if self._directory.round == session.round else None

    async def _poll(self, client: Client, session: Session) -> None:
        sender = self._sender
        while True:
            sender.settle()
            ask = session.ask(clock())
            timeout_s = CALL_TIMEOUT_S if session in self._answering else CONNECT_TIMEOUT_S
            grant = await client.call(EXCHANGE, ask, timeout_s)
            if grant.round != session.round:
                return
            probes, saved = session.accept(ask, grant, clock())
            if probes:
                sender.schedule(session, probes)
            if saved and self._receipts:
                self._receipts.append(saved)
            if session not in self._answering:
                self._enter(session)
            await asyncio.sleep(session.ask_at - clock())

    def _enter(self, session: Session) -> None:
        self._answering.add(session)
        self._keep_only(session.round)
        if session.round != self._round:
            self._round = session.round
            log.debug("in round %d; so far %s", self._round, dict(self._sender.prober.counters))
