"""The calling end."""

import asyncio
from collections.abc import Callable
from functools import partial
from typing import Any, TypeAlias

import msgspec

from hopfleet.net.network import Network, split_address
from hopfleet.net.wire import (
    MAX_CALLS,
    MAX_MESSAGE_BYTES,
    MAX_UNSENT_BYTES,
    Denied,
    Framer,
    Method,
    Refused,
    Reply,
    Request,
    RpcError,
    Status,
    Unavailable,
    frame,
)

RECONNECT_S = 0.1  # between attempts, so that a caller's retry loop cannot spin

_Listener: TypeAlias = Callable[[Any], None] | None
_ERRORS: dict[int, type[RpcError]] = {Status.REFUSED: Refused, Status.DENIED: Denied}


class Client:
    """Concurrent calls to one server, over a connection that is made when needed.

    A request is sent at most once: whether to repeat it is the caller's decision.
    """

    def __init__(self, network: Network, address: str) -> None:
        split_address(address)
        self.address = address
        self._network = network
        self._connection: _Connection | None = None
        self._connecting: asyncio.Task[None] | None = None
        self._next_attempt = float("-inf")
        self._number = 0

    async def call(
        self, method: Method[Request, Reply], request: Request, timeout_s: float = 5.0
    ) -> Reply:
        """Raise Unavailable, Refused or Denied. The timeout includes connecting."""
        loop = asyncio.get_running_loop()
        connection, number, future = self._begin(method)
        timer = loop.call_later(timeout_s, connection.fail, number, "no answer in time")
        try:
            connection.send(number, request)
            reply: Reply = await future
            return reply
        finally:
            timer.cancel()
            connection.forget(number)

    def stream(
        self, method: Method[Request, Reply], listener: Callable[[Reply], None]
    ) -> tuple[Callable[[Request], None], "asyncio.Future[None]"]:
        """A call with any number of requests and replies, in order and in no relation.

        Return how to send, and a future that gets the error which ends the call, the listener's
        own included. Of the requests made before there is a connection, only the last is sent.
        """
        connection, number, ended = self._begin(method, listener)
        ended.add_done_callback(lambda _: connection.forget(number))
        return partial(connection.send, number), ended

    def _begin(
        self, method: Method[Any, Any], listener: _Listener = None
    ) -> tuple["_Connection", int, "asyncio.Future[Any]"]:
        loop = asyncio.get_running_loop()
        self._number = (self._number + 1) & 0xFFFFFFFF
        connection = self._connection
        if connection is None or connection.ended:
            # Connecting outlives the call, or short timeouts would never let a busy server
            # finish a handshake.
            self._connection = connection = _Connection(self.address)
            self._connecting = loop.create_task(self._connect(connection))
        future = loop.create_future()
        connection.begin(self._number, method, future, listener)
        return connection, self._number, future

    @property
    def round_trip_s(self) -> float | None:
        """On the network alone. None without a connection."""
        connection = self._connection
        if connection is None or not connection.connected or connection.transport.is_closing():
            return None
        return self._network.round_trip_s(connection.transport)

    def close(self) -> None:
        """Fail the calls in flight and hang up."""
        if self._connecting is not None:
            self._connecting.cancel()
        if self._connection is not None:
            self._connection.end("the client was closed")

    async def _connect(self, connection: "_Connection") -> None:
        loop = asyncio.get_running_loop()
        await asyncio.sleep(max(0.0, self._next_attempt - loop.time()))
        self._next_attempt = loop.time() + RECONNECT_S
        try:
            await self._network.connect(self.address, connection)
        except OSError as error:
            connection.end(f"cannot connect: {str(error) or 'timed out'}")


class _Connection(Framer):
    def __init__(self, address: str) -> None:
        super().__init__()
        self.ended = False
        self._address = address
        self.connected = False
        self._calls: dict[int, tuple[Method[Any, Any], asyncio.Future[Any], _Listener]] = {}
        self._unsent: dict[int, bytearray] = {}

    def begin(
        self, call: int, method: Method[Any, Any], future: asyncio.Future[Any], listener: _Listener
    ) -> None:
        if len(self._calls) >= MAX_CALLS:
            raise Unavailable(f"{self._address}: more than {MAX_CALLS} calls in flight")
        self._calls[call] = method, future, listener

    def send(self, call: int, request: object) -> None:
        if call not in self._calls:
            return
        method = self._calls[call][0]
        data = frame(call, method.tag, request, method.max_bytes)
        if not self.connected:
            self._unsent[call] = data
        elif self.transport.get_write_buffer_size() > MAX_UNSENT_BYTES:
            self.fail(call, "the server is not reading")
        else:
            self.transport.write(data)

    def forget(self, call: int) -> None:
        del self._calls[call]
        self._unsent.pop(call, None)

    def fail(self, call: int, reason: str) -> None:
        method, future, _ = self._calls[call]
        if not future.done():
            future.set_exception(Unavailable(f"{method.name} at {self._address}: {reason}"))

    def end(self, reason: str) -> None:
        self.ended = True
        for call in self._calls:
            self.fail(call, reason)
        if self.connected:
            self.connected = False
            self.transport.abort()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(transport)
        if self.ended:
            self.transport.abort()
            return
        self.connected = True
        for data in self._unsent.values():
            self.transport.write(data)
        self._unsent.clear()

    def connection_lost(self, exc: Exception | None) -> None:
        self.connected = False
        self.end(f"connection lost: {exc}" if exc else "the server hung up")

    def admit(self, call: int, tag: int, size: int) -> bool:
        if call not in self._calls:
            return False
        if size > (self._calls[call][0].max_bytes if tag == Status.OK else MAX_MESSAGE_BYTES):
            self.fail(call, f"a reply of {size:,} bytes is over the limit")
            return False
        return True

    def frame_received(self, call: int, tag: int, body: memoryview) -> None:
        if call not in self._calls:
            return
        method, future, listener = self._calls[call]
        if future.done():
            return
        try:
            if tag == Status.OK:
                (listener or future.set_result)(method.decode_reply(body))
            elif tag in _ERRORS:
                future.set_exception(_ERRORS[tag](msgspec.msgpack.decode(body, type=str)))
            else:
                self.fail(call, msgspec.msgpack.decode(body, type=str))
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            self.fail(call, f"malformed reply: {error}")
        except Exception as error:
            future.set_exception(error)
