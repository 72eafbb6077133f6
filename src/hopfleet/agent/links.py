"""How whole IPv6 packets reach a network: through a UDP tunnel, or through the kernel."""

import ctypes
import socket
import struct
import time
from collections.abc import Callable
from functools import partial
from typing import Any

from hopfleet.agent._pacer import MAX_PACKET_BYTES, Pacer, receive
from hopfleet.core import addresses
from hopfleet.core.addresses import Address
from hopfleet.core.errors import HopfleetError, InputError
from hopfleet.net import split_address
from hopfleet.packets import wire
from hopfleet.packets.probes import TCP_PORT

RECEIVE_BUFFER_BYTES = 4 << 20  # the kernel caps it at net.core.rmem_max
SENDS_BETWEEN_READS = 32  # so that a burst's replies do not overflow the socket
READING_NS, READINGS = 50_000, 5  # within which the wall clock is compared with the agent's
QUEUEING_S = 0.05  # from a packet's stamp until it is in the socket

# Linux constants that Python lacks.
_SO_ATTACH_FILTER, _SO_TIMESTAMPNS, _SO_MEMINFO = 26, 35, 55
_ETH_P_IPV6 = 0x86DD
_SKF_HATYPE, _ARPHRD_LOOPBACK = 0xFFFFF000 + 28, 772  # a filter's way to the device's kind
_MEMINFO_DROPS = struct.Struct("32xI")


# The agent's clock. It is never stepped, and it runs on while the machine is suspended.
clock = partial(time.clock_gettime, time.CLOCK_BOOTTIME)


class Stamps:
    """The kernel stamps packets by the wall clock, which may be stepped while they wait.

    A packet came after the socket was last empty, and under one of the offsets seen since. Of the
    times that fit, it gets the latest, so that no step can shorten a round trip.
    """

    def __init__(self) -> None:
        self._empty_at = clock()
        self._offsets_ns = [_wall_offset_ns()]

    def convert(
        self, packets: list[tuple[bytes, int]], empty_at: float | None
    ) -> list[tuple[bytes, float]]:
        """To the agent's clock. If no packet from before `empty_at` is left, say so."""
        offsets, offset = self._offsets_ns, _wall_offset_ns()
        if abs(offset - offsets[-1]) > READING_NS:
            offsets.append(offset)
        since, now, timed = self._empty_at - QUEUEING_S, clock(), []
        for packet, stamp in packets:
            latest = None
            for each in offsets:
                if since <= (at := (stamp - each) / 1e9) <= now + READING_NS / 1e9:
                    latest = at if latest is None else max(latest, at)
            timed.append((packet, latest if latest is not None and latest < now else now))
        if empty_at is not None:
            self._empty_at, self._offsets_ns = empty_at, [offset]
        return timed


def _wall_offset_ns() -> int:
    """A pause between the two clocks' readings would pass for a step, so that is tried again."""
    readings: list[tuple[int, int]] = []
    while len(readings) < READINGS:
        before, wall = time.clock_gettime_ns(time.CLOCK_BOOTTIME), time.time_ns()
        took = time.clock_gettime_ns(time.CLOCK_BOOTTIME) - before
        if took < READING_NS:
            return wall - before - took // 2
        readings.append((took, wall - before - took // 2))
    return min(readings)[1]


class Link:
    """`next_hop` gives the socket address that leads to a target."""

    def __init__(
        self, sender: socket.socket, receiver: socket.socket, next_hop: Callable[[Address], bytes]
    ) -> None:
        sender.setblocking(False)
        receiver.setblocking(False)
        receiver.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, RECEIVE_BUFFER_BYTES)
        receiver.setsockopt(socket.SOL_SOCKET, _SO_TIMESTAMPNS, 1)
        self._sender, self.receiver, self._next_hop = sender, receiver, next_hop
        self.pacer = Pacer(sender.fileno(), SENDS_BETWEEN_READS, receiver.fileno())
        self._drops, self._stamps = 0, Stamps()

    def send(self, ticket: int, packet: bytes, at: float, deadline: float) -> None:
        """The pacer will say how it went."""
        self.pacer.add(ticket, packet, self._next_hop(packet[24:40]), at, deadline)

    def receive(self, most: int) -> list[tuple[bytes, float]]:
        """The first `most` waiting packets, each with the time at which the kernel got it."""
        began, packets = clock(), receive(self.receiver.fileno(), most)
        return self._stamps.convert(packets, began if len(packets) < most else None)

    def overflowed(self) -> bool:
        """Whether the kernel has dropped a packet for want of room since the last call."""
        info = self.receiver.getsockopt(socket.SOL_SOCKET, _SO_MEMINFO, _MEMINFO_DROPS.size)
        before, self._drops = self._drops, int(_MEMINFO_DROPS.unpack(info)[0])
        return self._drops != before

    def close(self) -> None:
        self.pacer.close()
        self._sender.close()
        self.receiver.close()


def tunnel(gateway: str) -> Link:
    """One UDP datagram carries one IPv6 packet."""
    try:
        family, *_, to = socket.getaddrinfo(*split_address(gateway), type=socket.SOCK_DGRAM)[0]
        # Listen only on the address that faces the gateway. The socket stays unconnected, because
        # a reply may come from whichever machine holds the router.
        with socket.socket(family, socket.SOCK_DGRAM) as scout:
            scout.connect(to)
            host, _, *scope = scout.getsockname()
    except OSError as error:
        raise InputError(f"gateway {gateway}: {error.strerror}") from None
    sock = socket.socket(family, socket.SOCK_DGRAM)
    sock.bind((host, 0, *scope))
    packed = socket_address(family, socket.inet_pton(family, str(to[0]).partition("%")[0]), *to[1:])
    return Link(sock, sock, lambda _: packed)


def raw(source: Address) -> Link:
    """The kernel routes the probes. Replies are read before reassembly, for their fragment ids."""
    try:
        sender = socket.socket(socket.AF_INET6, socket.SOCK_RAW, socket.IPPROTO_RAW)
    except PermissionError:
        raise HopfleetError("probing without a gateway needs CAP_NET_RAW") from None
    try:
        sender.bind((addresses.text(source), 0))
    except OSError:
        sender.close()
        raise InputError(f"{addresses.text(source)} is not an address of this machine") from None
    receiver = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(_ETH_P_IPV6))
    program = _reply_filter(source)
    pinned = ctypes.create_string_buffer(program)
    header = struct.pack("HP", len(program) // 8, ctypes.addressof(pinned))
    receiver.setsockopt(socket.SOL_SOCKET, _SO_ATTACH_FILTER, header)
    return Link(sender, receiver, partial(socket_address, socket.AF_INET6))


def socket_address(family: int, host: bytes, port: Any = 0, flow: Any = 0, scope: Any = 0) -> bytes:
    """A `struct sockaddr_in` or `sockaddr_in6`."""
    head = struct.pack("H", family) + struct.pack("!H", port)
    if family == socket.AF_INET:
        return head + host + bytes(8)
    return head + struct.pack("!I", flow) + host + struct.pack("I", scope)


def _reply_filter(source: Address) -> bytes:
    """Classic BPF that keeps the machine's other traffic from filling the socket.

    That includes the errors that its own kernel makes, from any of its addresses, while a link is
    down: they come over the loopback device.
    """
    load_word, load_half, load_byte, jump_if_equal, finish = 0x20, 0x28, 0x30, 0x15, 0x06
    drop, keep = (finish, 0, 0, 0), (finish, 0, 0, MAX_PACKET_BYTES)
    # Of (code, instructions to skip if equal, to skip if not, operand).
    program = [(load_word, 0, 0, _SKF_HATYPE), (jump_if_equal, 0, 1, _ARPHRD_LOOPBACK), drop]
    for index, word in enumerate(struct.unpack("!4I", source)):
        program += [(load_word, 0, 0, 24 + 4 * index), (jump_if_equal, 1, 0, word), drop]
    program += [(load_byte, 0, 0, 6), (jump_if_equal, 0, 1, wire.UDP), drop]
    program += [(jump_if_equal, 1, 0, wire.TCP), keep]
    program += [(load_half, 0, 0, wire.HEADER_BYTES), (jump_if_equal, 1, 0, TCP_PORT), drop, keep]
    return b"".join(struct.pack("HBBI", *instruction) for instruction in program)
