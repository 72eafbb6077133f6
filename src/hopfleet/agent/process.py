"""The agent process: it finds the round's shards, and keeps a line to each of them."""

import asyncio
import logging
from collections.abc import Sequence
from contextlib import ExitStack, closing
from functools import partial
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
from hopfleet.net import Client, Method, Network, Refused, Role, RpcError

LOOK_UP = Method(directory.LOOK_UP, Lookup, Directory, callers={Role.AGENT})
EXCHANGE = Method(directory.EXCHANGE, Ask, Grant, callers={Role.AGENT})

LOOK_UP_TIMEOUT_S = 1.5
TURN_S = 3.0  # with one coordinator that answers, since the next costs a handshake
RETRY_S = 0.2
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
    """Serve round after round until cancelled. The process may be killed at any moment."""
    check_gateway(vantage, real_network, "vantage")
    with ExitStack() as stack:
        clients = [stack.enter_context(closing(Client(network, each))) for each in coordinators]
        file = None
        if receipts:
            file = stack.enter_context(closing(ReceiptFile(receipts, vantage.name)))
        link = links.tunnel(vantage.gateway) if vantage.gateway else links.raw(vantage.address)
        sender = stack.enter_context(closing(Sender(vantage.address, link)))
        await _Agent(vantage.name, network, sender, file).run(clients)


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
        self, name: str, network: Network, sender: Sender, receipts: ReceiptFile | None
    ) -> None:
        self._name, self._network, self._sender, self._receipts = name, network, sender, receipts
        self._directory = Directory(0, ())
        self._round = 0  # the last in which a shard answered
        self._followers: dict[int, list[asyncio.Task[NoReturn]]] = {0: []}  # by round
        self._answering: set[Session] = set()
        self._uneasy = asyncio.Event()  # a shard has stopped answering
        self._tasks = asyncio.TaskGroup()
        self._complain_at = clock() + EAGER_S

    async def run(self, coordinators: list[Client]) -> NoReturn:
        """Look for missing shards. A stale or dead coordinator is left behind by moving on."""
        turn, calm_at = randrange(len(coordinators)), clock()
        turned_at = calm_at
        async with self._tasks:
            while True:
                if 0 < len(self._answering) == len(self._followers[self._round]):
                    self._uneasy.clear()
                    await self._uneasy.wait()
                    turned_at = calm_at = clock()
                    self._complain_at = calm_at + EAGER_S
                answered = await self._look_up(coordinators[turn % len(coordinators)])
                if not answered or clock() > turned_at + TURN_S:
                    turn, turned_at = turn + 1, clock()
                await asyncio.sleep(IDLE_LOOK_UP_S if clock() > calm_at + EAGER_S else RETRY_S)

    async def _look_up(self, coordinator: Client) -> bool:
        try:
            found = await coordinator.call(LOOK_UP, Lookup(self._name), LOOK_UP_TIMEOUT_S)
        except RpcError as error:
            if clock() > self._complain_at:
                self._complain_at = clock() + COMPLAIN_EVERY_S
                log.warning("no coordinator answers: %s", error)
            return False
        self._directory, self._complain_at = found, clock() + EAGER_S
        # Word of another round may be stale. So it is tried only when ours has gone quiet, and
        # our unsaved results are kept until one of its shards answers.
        if found.round and found.round not in self._followers and not self._answering:
            self._keep_only(self._round)
            sessions = (Session(self._name, found.round, Random()) for _ in found.shards)
            self._followers[found.round] = [
                self._tasks.create_task(self._follow(*each)) for each in enumerate(sessions)
            ]
        return True

    def _keep_only(self, kept: int) -> None:
        for round in self._followers.keys() - {kept}:
            for follower in self._followers.pop(round):
                follower.cancel()

    async def _follow(self, shard: int, session: Session) -> NoReturn:
        while True:
            if address := self._address(shard, session):
                with closing(Client(self._network, address)) as client:
                    try:
                        await self._converse(client, shard, session)
                    except RpcError as error:
                        log.debug("lost shard %d: %s", shard, error)
            if address == self._address(shard, session):
                await asyncio.sleep(RETRY_S)

    def _address(self, shard: int, session: Session) -> str | None:
        return self._directory.shards[shard] if self._directory.round == session.round else None

    async def _converse(self, client: Client, shard: int, session: Session) -> None:
        """Stay with a shard's owner while it answers, whatever the directory says.

        The connection also outlives silence. If every agent answered a slow shard with a new
        handshake, the shard would never have time for anything else again.
        """
        send, ended = client.stream(EXCHANGE, partial(self._accept, session))
        self._sender.courier.connect(session, send, clock())
        self._sender.arm()
        try:
            while not ended.done():
                if (wait_s := session.silent_at - clock()) <= 0 or session not in self._answering:
                    self._lose(session)
                    if client.address != self._address(shard, session):
                        return
                    wait_s = RETRY_S
                await asyncio.wait([ended], timeout=wait_s)
            ended.result()
        finally:
            ended.cancel()
            self._sender.courier.disconnect(session)
            self._lose(session)

    def _accept(self, session: Session, grant: Grant) -> None:
        if grant.round != session.round:
            raise Refused(f"it is in round {grant.round}")
        saved = self._sender.courier.accept(session, grant, clock())
        self._sender.arm()
        if saved and self._receipts:
            self._receipts.append(saved)
        if session not in self._answering:
            self._enter(session)

    def _enter(self, session: Session) -> None:
        self._answering.add(session)
        self._keep_only(session.round)
        if session.round != self._round:
            self._round = session.round
            log.debug("in round %d; so far %s", self._round, dict(self._sender.prober.counters))

    def _lose(self, session: Session) -> None:
        if session in self._answering:
            self._answering.remove(session)
            self._uneasy.set()
