"""IPv6, ICMPv6 and TCP headers and their checksum (RFC 8200, RFC 4443)."""

import struct

from hopfleet.core.addresses import Address

HEADER_BYTES = 40
MIN_MTU = 1280
MAX_QUOTE_BYTES = MIN_MTU - HEADER_BYTES - 8

# Next Header values
TCP, UDP, FRAGMENT, ICMPV6 = 6, 17, 44, 58

# ICMPv6 types
UNREACHABLE, PACKET_TOO_BIG, TIME_EXCEEDED, ECHO_REQUEST, ECHO_REPLY = 1, 2, 3, 128, 129

# TCP flags
SYN, RST, ACK = 0x02, 0x04, 0x10

WORDS = struct.Struct("!HHHH")  # a UDP or Echo header, or the start of a TCP one

_IPV6 = struct.Struct("!IHBB16s16s")
_ICMPV6 = struct.Struct("!BBH")
_TCP = struct.Struct("!HHIIBBHHH")


def word_sum(data: bytes) -> int:
    """The ones' complement sum of 16-bit words, with both zeros as 0.

    2**16 is 1 modulo 0xFFFF, so one long division does all the additions.
    """
    return (int.from_bytes(data) << 8 * (len(data) & 1)) % 0xFFFF


def checksum(source: Address, destination: Address, protocol: int, segment: bytes) -> int:
    """The checksum of a segment whose checksum field is 0. An intact segment gives 0."""
    return -(word_sum(source + destination + segment) + protocol + len(segment)) % 0xFFFF


def ipv6(
    source: Address,
    destination: Address,
    protocol: int,
    segment: bytes,
    hop_limit: int = 64,
    flow_label: int = 0,
) -> bytes:
    first_word = 6 << 28 | flow_label
    return _IPV6.pack(first_word, len(segment), protocol, hop_limit, source, destination) + segment


def icmpv6(source: Address, destination: Address, kind: int, code: int, body: bytes) -> bytes:
    """A message whose `body` starts with the four bytes that follow the checksum."""
    total = checksum(source, destination, ICMPV6, _ICMPV6.pack(kind, code, 0) + body)
    return _ICMPV6.pack(kind, code, total) + body


def tcp(
    source: Address,
    destination: Address,
    ports: tuple[int, int],
    sequence: int,
    acknowledged: int,
    flags: int,
    size: int = _TCP.size,
) -> bytes:
    """A header alone. An empty list of options fills it up to `size`."""
    fields = (*ports, sequence, acknowledged, size // 4 << 4, flags, 0xFFFF)
    total = checksum(source, destination, TCP, _TCP.pack(*fields, 0, 0).ljust(size, b"\0"))
    return _TCP.pack(*fields, total, 0).ljust(size, b"\0")
