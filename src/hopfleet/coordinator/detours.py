"""Calls that go by way of a third replica while the link between two is broken.

Whoever holds a role reaches a majority of the replicas and is reached by one (see `fitness`). Two
majorities share a replica, so one detour always joins two holders. It also joins the leader to any
replica, or operator, that reaches a majority.
"""

import asyncio
import math
from collections.abc import Callable, Sequence
from contextlib import suppress

import msgspec

from hopfleet.coordinator import calls
from hopfleet.net import (
    Client,
    Denied,
    Method,
    Network,
    Peer,
    Refused,
    Role,
    RpcError,
    Server,
    Unavailable,
    split_address,
)
from hopfleet.net.wire import Reply, Request

REACH_S = 2.0
HEAD_START_S = 0.5  # of the direct way
RETURN_S = 5.0  # between tries of the direct way, while on a detour
MAX_CLIENTS = 1024

_PASSED_ON = {
    Role.OPERATOR: {each.name for each in calls.FOR_OPERATORS},
    Role.WORKER: {each.name for each in calls.FOR_WORKERS},
}


async def reaches(client: Client) -> bool:
    try:
        await client.call(calls.LEADS, None, REACH_S)
    except Unavailable:
        return False
    except Refused:  # by a shard, which is an answer too
        pass
    return True


class Route:
    """Like a `Client`, but it looks for another way after a call has failed.

    Routes that are kept should share Clients for the `replicas`, or each would keep connections.
    """

    def __init__(self, network: Network, address: str, replicas: Sequence[str | Client]) -> None:
        self.address = address
        self.is_silent = False  # the last search found no way at all
        self._direct = Client(network, address)
        self._own = [Client(network, each) for each in replicas if isinstance(each, str)]
        shared = [each for each in replicas if isinstance(each, Client)]
        self._others = [each for each in self._own + shared if each.address != address]
        self._detour: Client | None = None
        self._search: asyncio.Task[None] | None = None
        self._searched_at = -math.inf

    async def call(
        self, method: Method[Request, Reply], request: Request, timeout_s: float = 5.0
    ) -> Reply:
        try:
            if (detour := self._detour) is None:
                return await self._direct.call(method, request, timeout_s)
            self._look(RETURN_S)
            body = msgspec.Raw(msgspec.msgpack.encode(request))
            passed = calls.Passed(self.address, method.name, body, timeout_s)
            reply: Reply = method.decode_reply(await detour.call(calls.PASS_ON, passed, timeout_s))
            return reply
        except Unavailable:
            self._look(HEAD_START_S)
            raise

    def close(self) -> None:
        if self._search:
            self._search.cancel()
        for client in self._direct, *self._own:
            client.close()

    def _look(self, every_s: float) -> None:
        now = asyncio.get_running_loop().time()
        if now >= self._searched_at + every_s and (self._search is None or self._search.done()):
            self._search, self._searched_at = asyncio.create_task(self.find_way()), now

    async def find_way(self) -> None:
        """For a caller whose first call must not fail for a broken link."""

        async def offer(other: Client) -> Client | None:
            await asyncio.sleep(HEAD_START_S)
            with suppress(RpcError):
                if await other.call(calls.REACHES, self.address, 2 * REACH_S):
                    return other
            return None

        offers = [asyncio.create_task(offer(other)) for other in self._others]
        try:
            if await reaches(self._direct):
                self._detour, self.is_silent = None, False
                return
            for answer in asyncio.as_completed(offers):
                if detour := await answer:
                    self._detour, self.is_silent = detour, False
                    return
            self._detour, self.is_silent = None, True
        finally:
            for task in offers:
                task.cancel()


class Junction:
    """A replica's part in others' detours. It calls only replicas' and workers' hosts."""

    def __init__(
        self,
        network: Network,
        replicas: Sequence[str],
        has_worker: Callable[[str], bool] = lambda _: False,
    ) -> None:
        self._network, self._has_worker = network, has_worker
        self._replicas = replicas
        self._hosts = {split_address(each)[0] for each in replicas}
        self._clients: dict[str, Client] = {}

    def mount(self, server: Server) -> None:
        server.handle(calls.REACHES, lambda address, peer: reaches(self._client(address, peer)))
        server.handle(calls.PASS_ON, self._pass_on)

    async def _pass_on(self, passed: calls.Passed, peer: Peer) -> msgspec.Raw:
        if peer.role is not Role.COORDINATOR and passed.method not in _PASSED_ON[peer.role]:
            raise Denied(f"the {peer.role} role may not call {passed.method}")
        method = Method(passed.method, msgspec.Raw, msgspec.Raw, max_bytes=calls.MAX_NEWS_BYTES)
        client = self._client(passed.address, peer)
        return await client.call(method, passed.request, passed.timeout_s)

    def _client(self, address: str, peer: Peer) -> Client:
        if peer.role is Role.OPERATOR and address not in self._replicas:
            raise Denied(f"{address} is no replica's address")
        if (host := split_address(address)[0]) not in self._hosts and not self._has_worker(host):
            raise Refused(f"{address} is on no replica's host")
        if address not in self._clients:
            if len(self._clients) >= MAX_CLIENTS:
                self._clients.pop(next(iter(self._clients))).close()
            self._clients[address] = Client(self._network, address)
        return self._clients[address]
