"""A host's address: UDP for probes and for other hosts, and TCP for control."""

import errno
import select
import socket
import struct
from collections.abc import Iterator
from contextlib import ExitStack

from hopfleet.core.errors import InputError
from hopfleet.net.network import split_address

Endpoint = tuple[str, int]

# Linux caps a socket's buffer at net.core.rmem_max, a few hundred probes by default. Senders are
# spread over this many sockets on one port, so that a stalled host loses nothing.
SOCKETS = 32
BUFFER_BYTES = 8 << 20
DATAGRAMS_PER_TURN = 64  # from each socket, so that a flood cannot hold up the replies
PORT_TRIES = 20

_SO_TIMESTAMPNS, _SO_MEMINFO = 35, 55
_TIMESPEC = struct.Struct("ll")
_MEMINFO = struct.Struct("32xI")  # its ninth field counts drops
_CONTROL_BYTES = socket.CMSG_SPACE(_TIMESPEC.size)


def resolve(address: str) -> Endpoint:
    host, port = split_address(address)
    try:
        return socket.gethostbyname(host), port
    except OSError as error:
        raise InputError(f"{host!r} has no IPv4 address: {error.strerror}") from None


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
        self.send = next(iter(self._udp.values())).sendto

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

    def receive(self) -> Iterator[tuple[bytes, Endpoint, float]]:
        """Waiting datagrams, with their senders and the Unix time when the kernel got them."""
        flags = int(socket.MSG_DONTWAIT)
        for descriptor, _ in self._poll.poll(0):
            receive = self._udp[descriptor].recvmsg
            try:
                for _ in range(DATAGRAMS_PER_TURN):
                    data, control, _, sender = receive(0xFFFF, _CONTROL_BYTES, flags)
                    seconds, nanoseconds = _TIMESPEC.unpack(control[0][2])
                    yield data, sender, seconds + nanoseconds * 1e-9
            except BlockingIOError:
                continue

    def overflows(self) -> int:
        infos = (
            udp.getsockopt(socket.SOL_SOCKET, _SO_MEMINFO, _MEMINFO.size)
            for udp in self._udp.values()
        )
        return sum(_MEMINFO.unpack(info)[0] for info in infos)
