"""Authenticated byte streams: the seam at which tests replace the network."""

import asyncio
import ipaddress
import os
import socket
import ssl
import struct
from collections.abc import Callable, Collection
from contextlib import closing, suppress
from functools import cached_property
from pathlib import Path
from typing import Protocol

from hopfleet.core.errors import InputError
from hopfleet.net.identity import SERVER_NAME, Peer
from hopfleet.net.tls import TlsTransport, shake_hands
from hopfleet.net.tokens import digest_of, read_revoked

LOOPBACK = "127.0.0.1"
LISTEN_VARIABLE = "HOPFLEET_LISTEN"  # the address to bind, where that is not the one that is called
BACKLOG = 2048  # every agent may connect at once
CONNECT_S = 10.0
# A peer that has accepted is alive, or the connection ends by itself. If it is only busy, starting
# again would throw away its work, and with hundreds of callers it would never do anything else.
HANDSHAKE_S = 120.0
# Unacknowledged data ends a connection after this long. Without it, TCP's back-off would keep
# a healed partition shut for about as long as it lasted.
DEAD_PEER_S = 5

_TCP_INFO_RTT = struct.Struct("68xI")  # tcpi_rtt of Linux's `struct tcp_info`, in microseconds


def split_address(address: str) -> tuple[str, int]:
    host, _, port = address.rpartition(":")
    if not (host and port.isdecimal() and int(port) <= 0xFFFF):
        raise InputError(f"{address!r} is not HOST:PORT")
    return host.strip("[]"), int(port)


def join_address(host: str, port: int) -> str:
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"


def is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


def listen_host(host: str) -> str:
    """What to bind so as to be reached as `host`. Empty for every address.

    Debian and others map a machine's own name to loopback, which is not what it means elsewhere.
    """
    host = os.environ.get(LISTEN_VARIABLE, host) if not is_loopback(host) else host
    with suppress(ValueError):
        return str(ipaddress.ip_address(host))
    found = socket.getaddrinfo(host, None, type=socket.SOCK_STREAM)
    is_local = all(ipaddress.ip_address(place[0]).is_loopback for *_, place in found)
    return "" if is_local and host.rpartition(".")[2] != "localhost" else host


def host_toward(address: str) -> str:
    """This machine's address on the way there. No packet is sent."""
    family, *_, place = socket.getaddrinfo(*split_address(address), type=socket.SOCK_DGRAM)[0]
    with socket.socket(family, socket.SOCK_DGRAM) as way:
        way.connect(place)
        return str(way.getsockname()[0])


def tls_context(credentials: Path, *, server: bool = False) -> ssl.SSLContext:
    """Present the file's certificate, and trust only the file's authority."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER if server else ssl.PROTOCOL_TLS_CLIENT)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.verify_mode = ssl.CERT_REQUIRED
    if server:
        context.num_tickets = 0
    try:
        context.load_cert_chain(credentials)
        context.load_verify_locations(credentials)
    except OSError as error:
        raise InputError(
            f"{credentials}: not usable as credentials ({error.strerror}); "
            "`hopfleet credentials` makes them"
        ) from None
    return context


class Listener(Protocol):
    def close(self) -> None: ...


class Network(Protocol):
    """One process's access to the others."""

    async def listen(
        self, address: str, accept: Callable[[], asyncio.Protocol]
    ) -> tuple[Listener, str]:
        """Also return the address, with the port that was picked if it was 0."""

    async def connect(self, address: str, protocol: asyncio.Protocol) -> None:
        """Raise OSError unless a coordinator answers."""

    def identify(self, transport: asyncio.BaseTransport) -> Peer | None:
        """Who is at the other end of an accepted connection. None if it is revoked."""

    def revoke(self, digests: Collection[str]) -> bool:
        """Say whether any of these certificates was still accepted."""

    def round_trip_s(self, transport: asyncio.BaseTransport) -> float:
        """The network's part in it, whatever the load on either end."""


class TlsNetwork:
    """TCP with mutual TLS 1.3, as the holder of one credentials file.

    It refuses the certificates that its own directory revokes, and those known to have `leaked`.
    """

    def __init__(self, credentials: Path, leaked: Collection[str] = ()) -> None:
        self._credentials = credentials
        self._client_context = tls_context(credentials)
        self._revoked = read_revoked(credentials.parent).union(leaked)
        self._handshakes: set[asyncio.Task[None]] = set()

    @cached_property
    def _server_context(self) -> ssl.SSLContext:
        return tls_context(self._credentials, server=True)

    async def listen(
        self, address: str, accept: Callable[[], asyncio.Protocol]
    ) -> tuple[Listener, str]:
        (host, port), context = split_address(address), self._server_context
        loop = asyncio.get_running_loop()

        async def serve(sock: socket.socket, protocol: asyncio.Protocol) -> None:
            with suppress(OSError):
                await _secure(sock, context, protocol, None)

        def begin(sock: socket.socket) -> None:
            self._handshakes.add(task := loop.create_task(serve(sock, accept())))
            task.add_done_callback(self._handshakes.discard)
            task.add_done_callback(lambda _: sock.close())  # if it never ran

        server = await loop.create_server(
            lambda: _Handover(begin),
            await asyncio.to_thread(listen_host, host),
            port,
            backlog=BACKLOG,
        )
        for listening in server.sockets:  # accepted sockets inherit the options
            _detect_dead_peers(listening)
        return server, join_address(host, server.sockets[0].getsockname()[1])

    async def connect(self, address: str, protocol: asyncio.Protocol) -> None:
        loop = asyncio.get_running_loop()
        async with asyncio.timeout(CONNECT_S):
            plain, _ = await loop.create_connection(asyncio.Protocol, *split_address(address))
        with closing(plain):
            connected = plain.get_extra_info("socket").dup()
        _detect_dead_peers(connected)
        await _secure(connected, self._client_context, protocol, SERVER_NAME)

    def identify(self, transport: asyncio.BaseTransport) -> Peer | None:
        if digest_of(transport.get_extra_info("certificate")) in self._revoked:
            return None
        return Peer.from_uri(dict(transport.get_extra_info("peercert")["subjectAltName"])["URI"])

    def revoke(self, digests: Collection[str]) -> bool:
        before, self._revoked = self._revoked, self._revoked.union(digests)
        return before != self._revoked

    def round_trip_s(self, transport: asyncio.BaseTransport) -> float:
        sock = transport.get_extra_info("socket")
        info = sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO_RTT.size)
        return float(_TCP_INFO_RTT.unpack(info)[0]) / 1e6


class _Handover(asyncio.Protocol):
    """Takes an accepted socket from asyncio, before that has read from it."""

    def __init__(self, take: Callable[[socket.socket], None]) -> None:
        self._take = take

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        with closing(transport), suppress(OSError):  # out of files: the caller will try again
            self._take(transport.get_extra_info("socket").dup())


async def _secure(
    plain: socket.socket, context: ssl.SSLContext, protocol: asyncio.Protocol, server: str | None
) -> None:
    """As a client of that `server`, or else as a server."""
    with plain:
        plain.setblocking(False)
        sock = context.wrap_socket(
            plain, server is None, do_handshake_on_connect=False, server_hostname=server
        )
    try:
        async with asyncio.timeout(HANDSHAKE_S):
            await shake_hands(sock)
        TlsTransport(sock, protocol)
    except BaseException:
        sock.close()
        raise


def _detect_dead_peers(sock: socket.socket) -> None:
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, DEAD_PEER_S * 1000)
    sock.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, DEAD_PEER_S)
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 1)
