"""Methods, errors and frames."""

import asyncio
import struct
import zlib
from collections.abc import Collection
from enum import IntEnum
from typing import Any, Generic, TypeVar, cast

import msgspec

from hopfleet.core.errors import HopfleetError
from hopfleet.net.identity import Role

WIRE_VERSION = 1
MAX_MESSAGE_BYTES = 4 << 20  # unless a method says otherwise
MAX_CALLS = 1024  # in flight on one connection
MAX_UNSENT_BYTES = 64 << 20  # queued for a peer that does not read

# The body's length, the call's number, and a tag: a request's method or a reply's Status.
_HEADER = struct.Struct("!III")
_encode_into = msgspec.msgpack.Encoder().encode_into

Request = TypeVar("Request")
Reply = TypeVar("Reply")


class RpcError(HopfleetError):
    """A call failed."""


class Unavailable(RpcError):
    """No usable answer came in time. The call may have taken effect, or may yet."""


class Refused(RpcError):
    """The server said no. Handlers raise this, and the caller gets the message."""


class Denied(Refused):
    """The caller's certificate does not allow this."""


class Status(IntEnum):
    OK = 0
    REFUSED = 1
    DENIED = 2
    FAILED = 3


class Method(Generic[Request, Reply]):
    """A call's name, types, permitted callers and size limit, shared by both ends.

    The types are any that msgspec knows; use `type(None)` for nothing. A `memoryview` field is
    decoded without a copy.
    """

    def __init__(
        self,
        name: str,
        request: type[Request],
        reply: type[Reply],
        *,
        callers: Collection[Role] = (Role.COORDINATOR,),
        max_bytes: int = MAX_MESSAGE_BYTES,
    ) -> None:
        self.name = name
        self.callers = frozenset(callers)
        self.max_bytes = max_bytes
        self.tag = zlib.crc32(f"{WIRE_VERSION}/{name}".encode())
        self.decode_request = msgspec.msgpack.Decoder(request).decode
        self.decode_reply = msgspec.msgpack.Decoder(reply).decode


def frame(call: int, tag: int, message: Any, max_bytes: int = MAX_MESSAGE_BYTES) -> bytearray:
    buffer = bytearray(_HEADER.size)
    _encode_into(message, buffer, _HEADER.size)
    size = len(buffer) - _HEADER.size
    if size > max_bytes:
        raise Refused(f"a message of {size:,} bytes is over the limit of {max_bytes:,}")
    _HEADER.pack_into(buffer, 0, size, call, tag)
    return buffer


class Framer(asyncio.Protocol):
    """Cuts a stream into frames. A body is kept only if `admit` accepts its header."""

    transport: asyncio.Transport

    def __init__(self) -> None:
        self._header = b""  # the part that has arrived
        self._call = self._tag = 0
        self._missing = 0  # bytes of the current body
        self._body: bytearray | None = None  # None while a body is being skipped

    def admit(self, call: int, tag: int, size: int) -> bool:
        raise NotImplementedError

    def frame_received(self, call: int, tag: int, body: memoryview) -> None:
        raise NotImplementedError

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)

    def data_received(self, data: bytes) -> None:
        view = memoryview(self._header + data if self._header else data)
        if self._missing:
            view = self._continue_body(view)
        while len(view) >= _HEADER.size:
            size, call, tag = _HEADER.unpack_from(view)
            end = _HEADER.size + size
            body, view = view[_HEADER.size : end], view[end:]
            admitted = self.admit(call, tag, size)
            if len(body) < size:
                self._call, self._tag, self._missing = call, tag, size - len(body)
                self._body = bytearray(body) if admitted else None
            elif admitted:
                self.frame_received(call, tag, body)
        self._header = bytes(view)

    def _continue_body(self, view: memoryview) -> memoryview:
        part = view[: self._missing]
        self._missing -= len(part)
        if self._body is not None:
            self._body += part
            if not self._missing:
                body, self._body = self._body, None
                self.frame_received(self._call, self._tag, memoryview(body))
        return view[len(part) :]
