"""Paris probes.

Balancers hash the addresses, the flow label and the first four transport bytes, and some the Echo
identifier. All of those follow from the flow alone. The *tag* that tells probes apart lies in
transport bytes 6 and 7, which even the shortest useful quote holds: the UDP checksum, the Echo
sequence number, or the low half of the TCP sequence number. The agent's *key* follows it.

Some routers quote less than RFC 4443 asks. So the payload length, which is in the IPv6 header,
grows with the hop limit that the probe left with.
"""

import struct

from hopfleet.core.addresses import Address
from hopfleet.core.probes import Method, Probe
from hopfleet.packets import wire

MAX_TAG = 0xFFFE  # tags start at 1: as UDP checksums, 0 is forbidden and 0xFFFF stands for it
KEY_BYTES = 4
UDP_PORT = 33434
TCP_PORT = 80
BIG_ECHO_BYTES = 1300

_FIRST_PORT, _PORTS = 16384, 16384  # below the ephemeral range, so that no local socket is hit
_TCP_SIZES = 11  # a SYN carries no data, and at most ten words of options


def flow_port(flow: int) -> int:
    """The source port, or the Echo identifier."""
    return _FIRST_PORT + flow % _PORTS


def flow_label(flow: int) -> int:
    """Never 0, which invites a router to choose one.

    Scrambled, because a label that counted up with the port could cancel it in a weak hash.
    """
    mixed = (flow + 1) * 0x9E3779B1 & 0xFFFFFFFF
    mixed = (mixed ^ mixed >> 15) * 0x85EBCA6B & 0xFFFFFFFF
    return 1 + (mixed >> 8) % 0xFFFFF


def flow_checksum(flow: int) -> int:
    """The Echo Request's checksum, which balancers read where they expect a port."""
    return 1 + (flow * 40503 + 0x5A5A) % 0xFFFE


def build(source: Address, key: bytes, probe: Probe, tag: int) -> bytes:
    """The whole IPv6 packet for `probe`."""
    method, target, port = probe.method, probe.target, flow_port(probe.flow)
    size = length(method, probe.hop_limit)
    if method == Method.UDP:
        protocol = wire.UDP
        segment = (wire.WORDS.pack(port, UDP_PORT, size, tag) + key).ljust(size - 2, b"\0")
        segment = _balanced(source, target, protocol, segment)
    elif method == Method.TCP:
        protocol = wire.TCP
        sequence = int.from_bytes(key[:2]) << 16 | tag
        segment = wire.tcp(source, target, (port, TCP_PORT), sequence, 0, wire.SYN, size)
    else:
        protocol = wire.ICMPV6
        # The target rides along because an anycast address answers from another.
        payload = (key + target).ljust(size - 10, b"\0")
        if method == Method.TOO_BIG:
            segment = _too_big(source, target, struct.pack("!HH", port, tag) + payload + bytes(2))
        else:
            segment = wire.WORDS.pack(wire.ECHO_REQUEST << 8, flow_checksum(probe.flow), port, tag)
            segment = _balanced(source, target, protocol, segment + payload)
    return wire.ipv6(source, target, protocol, segment, probe.hop_limit, flow_label(probe.flow))


def length(method: Method, hop_limit: int) -> int:
    """The Payload Length of a probe. It is even, as the word that balances a checksum must be."""
    if method == Method.UDP:
        return 8 + KEY_BYTES + 2 * hop_limit
    if method == Method.TCP:
        return 20 + 4 * ((hop_limit - 1) % _TCP_SIZES)
    if method == Method.ICMP:
        return 8 + KEY_BYTES + 16 + 2 * hop_limit
    return BIG_ECHO_BYTES - wire.HEADER_BYTES


def payload_bytes(method: Method) -> int:
    """What follows the transport header of a probe to the first hop."""
    return length(method, 1) - (20 if method == Method.TCP else 8)


def _balanced(source: Address, target: Address, protocol: int, segment: bytes) -> bytes:
    """Append the word that makes the checksum already in `segment` right."""
    return segment + wire.checksum(source, target, protocol, segment + b"\0\0").to_bytes(2)


def _too_big(source: Address, target: Address, echo: bytes) -> bytes:
    reply = wire.icmpv6(target, source, wire.ECHO_REPLY, 0, echo)
    quote = wire.ipv6(target, source, wire.ICMPV6, reply)[: wire.MAX_QUOTE_BYTES]
    return wire.icmpv6(source, target, wire.PACKET_TOO_BIG, 0, wire.MIN_MTU.to_bytes(4) + quote)
