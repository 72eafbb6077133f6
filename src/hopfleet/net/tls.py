"""TLS straight on a socket.

A fleet's messages are small, and each finds its process with cold caches. asyncio's TLS takes one
through some twenty calls and two more buffers. See journal/speed/wake-ups.md.
"""

import asyncio
import logging
import ssl
from contextlib import suppress
from typing import Any

RECORD_BYTES = 1 << 14  # the most that TLS reads or writes at once
RECORDS_AT_ONCE = 16  # so that a transfer does not hold up the other connections

_NOT_YET = ssl.SSLWantReadError, ssl.SSLWantWriteError

log = logging.getLogger(__name__)


async def shake_hands(sock: ssl.SSLSocket) -> None:
    """Raise OSError if it fails."""
    loop, is_ready = asyncio.get_running_loop(), asyncio.Event()
    while True:
        try:
            return sock.do_handshake()
        except ssl.SSLWantReadError:
            loop.add_reader(sock.fileno(), is_ready.set)
        except ssl.SSLWantWriteError:
            loop.add_writer(sock.fileno(), is_ready.set)
        try:
            await is_ready.wait()
        finally:
            is_ready.clear()
            loop.remove_reader(sock.fileno())
            loop.remove_writer(sock.fileno())


class TlsTransport(asyncio.Transport):
    """Owns a non-blocking socket whose handshake is done. Its callers bound what waits in it."""

    def __init__(self, sock: ssl.SSLSocket, protocol: asyncio.Protocol) -> None:
        peer = {"peercert": sock.getpeercert(), "certificate": sock.getpeercert(binary_form=True)}
        super().__init__({"socket": sock, **peer})
        self._sock, self._protocol = sock, protocol
        self._loop = asyncio.get_running_loop()
        self._unsent, self._has_ended = bytearray(), False
        self._loop.add_reader(sock.fileno(), self._read)
        protocol.connection_made(self)

    def is_closing(self) -> bool:
        return self._has_ended

    def get_write_buffer_size(self) -> int:
        return len(self._unsent)

    def write(self, data: Any) -> None:
        if self._has_ended:
            return
        if self._unsent:
            self._unsent += data
        elif (sent := self._send(data)) < len(data) and not self._has_ended:
            self._unsent += memoryview(data)[sent:]
            self._loop.add_writer(self._sock.fileno(), self._drain)

    def abort(self) -> None:
        self._end(None)

    def _send(self, data: bytes | bytearray) -> int:
        """OpenSSL takes a record at a time, and must be offered one that has stalled again."""
        sent = 0
        try:
            sent = self._sock.write(data)
            while sent < len(data):
                sent += self._sock.write(data[sent : sent + RECORD_BYTES])
        except _NOT_YET:
            pass
        except OSError as error:
            self._end(error)
        return sent

    def _drain(self) -> None:
        del self._unsent[: self._send(self._unsent)]
        if not (self._unsent or self._has_ended):
            self._loop.remove_writer(self._sock.fileno())

    def _read(self) -> None:
        """OpenSSL reads no further than a record's end, so the socket shows whatever is left."""
        left = RECORDS_AT_ONCE
        while left and not self._has_ended:
            try:
                data = self._sock.read(RECORD_BYTES)
            except _NOT_YET:
                return
            except OSError as error:
                return self._end(error)
            if not data:
                return self._end(None)
            left = left - 1 if len(data) == RECORD_BYTES else 0
            try:
                self._protocol.data_received(data)
            except Exception as error:
                log.exception("a connection failed")
                self._end(error)

    def _end(self, error: Exception | None) -> None:
        if not self._has_ended:
            self._has_ended, self._unsent = True, bytearray()
            self._loop.remove_reader(self._sock.fileno())
            self._loop.remove_writer(self._sock.fileno())
            self._sock.close()
            with suppress(RuntimeError):  # the loop is closed
                self._loop.call_soon(self._protocol.connection_lost, error)
