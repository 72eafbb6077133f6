"""A host's address: UDP for probes and for other hosts, and TCP for control."""

import errno
import select
import socket
import struct
from contextlib import ExitStack

from hopfleet.core.errors import InputError
from hopfleet.lab.emulator._datagrams import Outbox, receive
from hopfleet.net.network import split_address

Endpoint = tuple[str, int]

# Linux caps a socket's buffer at net.core.rmem_max, a few hundred probes by default. Senders are
# spread over this many sockets on one port, so that a stalled host loses nothing.
SOCKETS = 32
BUFFER_BYTES = 8 << 20
PORT_TRIES = 20

_SO_TIMESTAMPNS, _SO_MEMINFO = 35, 55
_MEMINFO = struct.Struct("32xI")  # its ninth field counts drops


def resolve(address: str) -> Endpoint:
    host, port = split_address(address)
    try:
        return socket.gethostbyname(host), port
    except OSError as error:
        raise InputError(f"{host!r} has no IPv4 address: {error.strerror}") from None


def peer(endpoint: Endpoint) -> int:
    """An endpoint as `_datagrams` gives and takes it."""
    return int.from_bytes(socket.inet_aton(endpoint[0])) << 16 | endpoint[1]


class Sockets:
    def __init__(self, endpoint: Endpoint) -> None:
        """Port 0 takes any that is free for both protocols."""
        for tries_left in reversed(range(1 if endpoint[1] else PORT_TRIES)):
            try:
                self._bind(endpoint)
                break
            except OSError as error:
                if error.errno != errno.EADDRINUSE or not tries_left:
                    raise
        self._poll = select.epoll()
        for descriptor in self._udp:
            self._poll.register(descriptor, select.EPOLLIN)
        self.outbox = Outbox(next(iter(self._udp)))

    def _bind(self, endpoint: Endpoint) -> None:
        with ExitStack() as opened:
            # The listener shares its port with nobody, which keeps other emulators off it.
            self.control = opened.enter_context(socket.create_server(endpoint))
            self.endpoint: Endpoint = self.control.getsockname()
            self._udp: dict[int, socket.socket] = {}
            for _ in range(SOCKETS):
                udp = opened.enter_context(socket.socket(type=socket.SOCK_DGRAM))
                udp.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, 1)
                udp.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, BUFFER_BYTES)
                udp.setsockopt(socket.SOL_SOCKET, _SO_TIMESTAMPNS, 1)
                udp.bind(self.endpoint)
                self._udp[udp.fileno()] = udp
            opened.pop_all()

    def wait(self, timeout_s: float) -> None:
        self._poll.poll(timeout_s, 1)

    def receive(self) -> list[tuple[bytes, int, float]]:
        return receive(self._poll.fileno())

    def overflows(self) -> int:
        infos = (
            udp.getsockopt(socket.SOL_SOCKET, _SO_MEMINFO, _MEMINFO.size)
            for udp in self._udp.values()
        )
        return sum(_MEMINFO.unpack(info)[0] for info in infos)
