"""The answering end of calls."""

import asyncio
import logging
import math
from collections import Counter
from collections.abc import Awaitable, Callable, Collection
from functools import partial
from inspect import isawaitable
from typing import Any, TypeAlias

import msgspec

from hopfleet.net.identity import Peer, Role
from hopfleet.net.network import LOOPBACK, Listener, Network
from hopfleet.net.wire import (
    MAX_CALLS,
    MAX_UNSENT_BYTES,
    Denied,
    Framer,
    Method,
    Refused,
    Reply,
    Request,
    Status,
    Unavailable,
    frame,
)

# Counted by certificate, so that no agent can crowd out another.
MAX_CONNECTIONS = {Role.AGENT: 16, Role.OPERATOR: 256, Role.COORDINATOR: 4096, Role.WORKER: 4096}

Handler: TypeAlias = Callable[[Request, Peer], Reply | Awaitable[Reply]]
StreamHandler: TypeAlias = Callable[[Request, Peer, Callable[[Reply], None]], None]

log = logging.getLogger(__name__)


class Server:
    """A plain handler runs inline, with no task. An async one runs to its end even if its
    caller gives up, unless the server closes."""

    def __init__(self, network: Network, excuse: str | None = None) -> None:
        self._excuse = excuse  # why calls that it has no handler for should be made again later
        self.accepted = 0  # connections, before their handshakes
        self._network = network
        self._handlers: dict[int, tuple[Method[Any, Any], Callable[..., Any], bool]] = {}
        self._listeners: list[Listener] = []
        self._connections: set[_Connection] = set()
        self._barred: Collection[Peer] = ()
        self._agents_until = math.inf
        self._by_peer: Counter[Peer] = Counter()
        self._running: set[asyncio.Future[Any]] = set()

    def handle(self, method: Method[Request, Reply], handler: Handler[Request, Reply]) -> None:
        self._add(method, handler, streams=False)

    def handle_stream(
        self, method: Method[Request, Reply], handler: StreamHandler[Request, Reply]
    ) -> None:
        """The handler also gets a way to reply, at any later time and any number of times."""
        self._add(method, handler, streams=True)

    def _add(self, method: Method[Any, Any], handler: Callable[..., Any], streams: bool) -> None:
        if method.tag in self._handlers:
            raise ValueError(f"{method.name} already has a handler")
        self._handlers[method.tag] = method, handler, streams

    async def listen(self, address: str = f"{LOOPBACK}:0") -> str:
        """Return the address, with the port that was picked if it was 0."""
        listener, address = await self._network.listen(address, lambda: _Connection(self))
        self._listeners.append(listener)
        return address

    def bar(self, peers: Collection[Peer], until: float = math.inf) -> None:
        """Refuse the calls of these, and end their streams. After `until`, refuse every agent's."""
        for connection in list(self._connections):
            if connection._peer in peers and connection._peer not in self._barred:
                log.warning("%s is revoked, and has been shut out", connection._peer.name)
                connection.transport.abort()
        self._barred, self._agents_until = peers, until

    def revoke(self, digests: Collection[str]) -> None:
        """Refuse these certificates for good, and end their connections."""
        for connection in [*self._connections] if digests and self._network.revoke(digests) else ():
            transport = connection.transport
            if not transport.is_closing() and self._network.identify(transport) is None:
                transport.abort()

    def close(self) -> None:
        while self._listeners:
            self._listeners.pop().close()
        for connection in list(self._connections):
            connection.transport.abort()
        for running in self._running:
            running.cancel()


class _Connection(Framer):
    def __init__(self, server: Server) -> None:
        super().__init__()
        server.accepted += 1
        self._server = server
        self._calls = 0
        self._clock = asyncio.get_running_loop().time

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(transport)
        server = self._server
        if (peer := server._network.identify(transport)) is None:
            return self.transport.abort()
        self._peer = peer
        server._connections.add(self)
        server._by_peer[peer] += 1
        # A handshake can outlast the listener.
        if server._by_peer[peer] > MAX_CONNECTIONS[peer.role] or not server._listeners:
            self.transport.abort()

    def connection_lost(self, exc: Exception | None) -> None:
        if self in self._server._connections:
            self._server._connections.remove(self)
            self._server._by_peer[self._peer] -= 1

    def admit(self, call: int, tag: int, size: int) -> bool:
        entry = self._server._handlers.get(tag)
        error: Exception
        if self.transport.is_closing():
            return False
        if self._peer in self._server._barred:
            error = Unavailable(f"{self._peer.name} is revoked")  # it may be let in again
        elif self._peer.role is Role.AGENT and self._clock() >= self._server._agents_until:
            error = Unavailable("no majority of the replicas has said lately who is revoked")
        elif entry is None and self._server._excuse:
            error = Unavailable(self._server._excuse)
        elif entry is None:
            error = Refused("unknown method: another kind of server, or another release")
        elif self._peer.role not in entry[0].callers:
            error = Denied(f"the {self._peer.role} role may not call {entry[0].name}")
        elif size > entry[0].max_bytes:
            error = Refused(f"{size:,} bytes is over the limit of {entry[0].max_bytes:,}")
        elif self._calls >= MAX_CALLS:
            error = Unavailable(f"more than {MAX_CALLS} calls in flight")
        else:
            return True
        self._fail(call, error)
        return False

    def frame_received(self, call: int, tag: int, body: memoryview) -> None:
        method, handler, streams = self._server._handlers[tag]
        try:
            request = method.decode_request(body)
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
            self._fail(call, Refused(f"malformed {method.name} request: {error}"))
            return
        try:
            if streams:
                handler(request, self._peer, partial(self._reply, call, method))
            elif isawaitable(reply := handler(request, self._peer)):
                running = asyncio.ensure_future(reply)
                self._calls += 1
                self._server._running.add(running)
                running.add_done_callback(partial(self._finish, call, method))
            else:
                self._reply(call, method, reply)
        except Exception as error:
            self._fail(call, error)

    def _reply(self, call: int, method: Method[Any, Any], reply: object) -> None:
        self._send(frame(call, Status.OK, reply, method.max_bytes))

    def _finish(self, call: int, method: Method[Any, Any], running: asyncio.Future[Any]) -> None:
        self._calls -= 1
        self._server._running.discard(running)
        try:
            self._reply(call, method, running.result())
        except asyncio.CancelledError:
            self._fail(call, Unavailable("the call was cancelled"))
        except Exception as error:
            self._fail(call, error)

    def _fail(self, call: int, error: Exception) -> None:
        if isinstance(error, Refused):
            status = Status.DENIED if isinstance(error, Denied) else Status.REFUSED
        else:
            status = Status.FAILED
            if not isinstance(error, Unavailable):
                log.error("a handler failed", exc_info=error)
        self._send(frame(call, status, str(error) or repr(error)))

    def _send(self, data: bytearray) -> None:
        if self.transport.is_closing():
            return
        if self.transport.get_write_buffer_size() > MAX_UNSENT_BYTES:
            self.transport.abort()
        else:
            self.transport.write(data)
