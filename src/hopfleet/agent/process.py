"""The agent process: it finds the round's shards, and polls each of them."""

import asyncio
import itertools
import logging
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
RETRY_S = 0.2
CALM_LOOK_UP_S = 2.0  # while every shard answers
IDLE_LOOK_UP_S = 1.0  # once something has been missing for EAGER_S, as between rounds
EAGER_S = 15.0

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
        self._round = 0
        self._pollers: list[asyncio.Task[NoReturn]] = []
        self._answering: set[Session] = set()
        self._complaint = ""

    async def run(self, coordinators: list[Client]) -> NoReturn:
        """Keep the directory fresh. A stale or dead coordinator is left behind by moving on."""
        turns = itertools.count(randrange(len(coordinators)))
        turn, calm_at, look_at = next(turns), clock(), 0.0
        try:
            while True:
                now = clock()
                calm = 0 < len(self._answering) == len(self._pollers)
                if calm:
                    calm_at = now
                if now >= look_at + (CALM_LOOK_UP_S if calm else 0.0):
                    turn = turn if calm else next(turns)
                    await self._look_up(coordinators[turn % len(coordinators)])
                    look_at = now + (IDLE_LOOK_UP_S if now - calm_at > EAGER_S else 0.0)
                for poller in self._pollers:
                    if poller.done():
                        poller.result()  # raises what ended it
                await asyncio.sleep(RETRY_S)
        finally:
            for poller in self._pollers:
                poller.cancel()

    async def _look_up(self, coordinator: Client) -> None:
        try:
            found = await coordinator.call(LOOK_UP, Lookup(self._name), CALL_TIMEOUT_S)
        except RpcError as error:
            if not self._answering and str(error) != self._complaint:
                self._complaint = str(error)
                log.info("no directory yet: %s", error)
            return
        self._directory = found
        # While a shard of our round still answers, word of another round may be stale.
        if found.round not in (0, self._round) and not self._answering:
            self._join(found)

    def _join(self, found: Directory) -> None:
        if self._round:
            log.info("leaving round %d; so far %s", self._round, dict(self._sender.prober.counters))
        for poller in self._pollers:
            poller.cancel()
        self._round, self._answering = found.round, set()
        self._pollers = [
            asyncio.create_task(self._follow(shard, Session(self._name, found.round, Random())))
            for shard in range(len(found.shards))
        ]

    async def _follow(self, shard: int, session: Session) -> NoReturn:
        """Stay with a shard's owner for as long as it answers, whatever the directory says."""
        while True:
            found = self._directory
            if found.round == session.round and (address := found.shards[shard]):
                with closing(Client(self._network, address)) as client:
                    try:
                        await self._poll(client, session)
                    except RpcError as error:
                        log.debug("lost shard %d: %s", shard, error)
                self._answering.discard(session)
            await asyncio.sleep(RETRY_S)

    async def _poll(self, client: Client, session: Session) -> None:
        sender, timeout_s = self._sender, CONNECT_TIMEOUT_S
        while True:
            sender.settle()
            ask = session.ask(clock())
            grant = await client.call(EXCHANGE, ask, timeout_s)
            if grant.round != session.round:
                return
            probes, saved = session.accept(ask, grant, clock())
            if probes:
                sender.schedule(session, probes)
            if saved and self._receipts:
                self._receipts.append(saved)
            self._answering.add(session)
            timeout_s = CALL_TIMEOUT_S
            await asyncio.sleep(session.ask_at - clock())
