"""The network's side of the packets: read anybody's probe, and write the replies to it."""

import struct
from typing import NamedTuple

from hopfleet.core.addresses import Address
from hopfleet.core.probes import Method, Outcome
from hopfleet.lab.emulator.routers import Answer
from hopfleet.lab.emulator.tables import Quirk
from hopfleet.packets import wire

_HEADER = struct.Struct("!IHBB16s16sI")  # with the first four transport bytes
_ERROR_TYPES = {
    Outcome.TIME_EXCEEDED: wire.TIME_EXCEEDED,
    Outcome.UNREACHABLE: wire.UNREACHABLE,
    Outcome.PACKET_TOO_BIG: wire.PACKET_TOO_BIG,
}
_FRAGMENT_BYTES = wire.MIN_MTU - wire.HEADER_BYTES - 8
_PADDED_QUOTE_BYTES = 128
_REASSEMBLY_TIMEOUT = 1


class Request(NamedTuple):
    source: Address
    method: Method
    target: Address
    label: int
    ports: int
    hop_limit: int
    packet: bytes


def read_probe(packet: bytes) -> Request | None:
    """None unless it is a whole UDP, TCP, Echo Request or Packet Too Big with a valid checksum."""
    if len(packet) < wire.HEADER_BYTES + 8:
        return None
    word, length, protocol, hop_limit, source, target, ports = _HEADER.unpack_from(packet)
    segment = packet[wire.HEADER_BYTES :]
    if (
        word >> 28 != 6
        or length != len(segment)
        or wire.checksum(source, target, protocol, segment)
    ):
        return None
    if protocol == wire.UDP and segment[4:6] == length.to_bytes(2) and segment[6:8] != b"\0\0":
        method = Method.UDP
    elif protocol == wire.TCP and length >= 20:
        method = Method.TCP
    elif protocol == wire.ICMPV6 and segment[0] == wire.ECHO_REQUEST:
        method = Method.BIG_ECHO if len(packet) > wire.MIN_MTU else Method.ICMP
    elif protocol == wire.ICMPV6 and segment[0] == wire.PACKET_TOO_BIG:
        method = Method.TOO_BIG
    else:
        return None
    return Request(source, method, target, word & 0xFFFFF, ports, hop_limit, packet)


def write_replies(request: Request, answer: Answer, quirks: int, salt: int) -> list[bytes]:
    """`salt` picks the variant of a router's `quirks`."""
    if answer.outcome != Outcome.REACHED:
        protocol, segments = wire.ICMPV6, _errors(request, answer, quirks, salt) * answer.copies
    elif request.method == Method.TCP:
        protocol, segments = wire.TCP, [_reset(request)]
    else:
        body = request.packet[wire.HEADER_BYTES + 4 :]
        echo = wire.icmpv6(answer.responder, request.source, wire.ECHO_REPLY, 0, body)
        protocol, segments = wire.ICMPV6, [echo]
        if answer.fragment_id is not None:
            protocol, segments = wire.FRAGMENT, _fragments(echo, answer.fragment_id)
    return [
        wire.ipv6(answer.responder, request.source, protocol, segment, answer.reply_hop_limit)
        for segment in segments
    ]


def _errors(request: Request, answer: Answer, quirks: int, salt: int) -> list[bytes]:
    def message(kind: int, code: int, body: bytes) -> bytes:
        return wire.icmpv6(answer.responder, request.source, kind, code, body)

    packet = request.packet
    first_word = int.from_bytes(packet[:4]) ^ request.label ^ answer.label
    changed = struct.pack("!I3sB", first_word, packet[4:7], answer.quoted_hop_limit)
    quote = changed + packet[8 : wire.MAX_QUOTE_BYTES]
    body = (wire.MIN_MTU if answer.outcome == Outcome.PACKET_TOO_BIG else 0).to_bytes(4) + quote
    if quirks and quirks & (Quirk.SHORT_QUOTE | Quirk.USELESS_QUOTE):
        lengths = (68, 48) if quirks & Quirk.SHORT_QUOTE else (44, 40, 0)
        body = body[: 4 + lengths[salt % len(lengths)]]
    elif answer.mpls_labels:
        body = _with_labels(
            quote, answer.mpls_labels, salt % 5 if quirks & Quirk.BAD_EXTENSION else None
        )
    messages = [message(_ERROR_TYPES[answer.outcome], answer.code, body)]
    if quirks and quirks & Quirk.STRAYS:
        other_probe = quote[:39] + bytes(byte ^ 0x55 for byte in quote[39:])
        messages += [
            message(wire.TIME_EXCEEDED, _REASSEMBLY_TIMEOUT, bytes(4) + quote[:396].ljust(396)),
            message(wire.TIME_EXCEEDED, 0, bytes(4) + other_probe),
            message(wire.ECHO_REPLY, 0, salt.to_bytes(4) * 15),
        ]
    return messages


def _with_labels(quote: bytes, labels: tuple[int, ...], fault: int | None) -> bytes:
    """An error's body with an RFC 4950 label stack and, by `fault`, one of its lengths wrong."""
    stack = b"".join(
        (label << 12 | (n == len(labels)) << 8 | 1).to_bytes(4) for n, label in enumerate(labels, 1)
    )
    words, size = _PADDED_QUOTE_BYTES // 8, 4 + len(stack)
    if fault is not None:
        words, size = ((0, size), (9, size), (128, size), (words, 0), (words, 0xFFFF))[fault]
    entry = struct.pack("!HBB", size, 1, 1) + stack
    total = -wire.word_sum(b"\x20\0" + entry) % 0xFFFF
    padded = quote[:_PADDED_QUOTE_BYTES].ljust(_PADDED_QUOTE_BYTES, b"\0")
    return struct.pack("!B3x", words) + padded + struct.pack("!BxH", 0x20, total) + entry


def _reset(request: Request) -> bytes:
    theirs, ours, sequence = struct.unpack_from("!HHI", request.packet, wire.HEADER_BYTES)
    acknowledged = (sequence + 1) & 0xFFFFFFFF
    flags = wire.RST | wire.ACK
    return wire.tcp(request.target, request.source, (ours, theirs), 0, acknowledged, flags)


def _fragments(segment: bytes, fragment_id: int) -> list[bytes]:
    return [
        struct.pack(
            "!BxHI", wire.ICMPV6, start | (start + _FRAGMENT_BYTES < len(segment)), fragment_id
        )
        + segment[start : start + _FRAGMENT_BYTES]
        for start in range(0, len(segment), _FRAGMENT_BYTES)
    ]
