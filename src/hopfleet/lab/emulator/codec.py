"""The network's side of the packets: read anybody's probe, and write the replies to it."""

import struct

from hopfleet.core.probes import Outcome
from hopfleet.lab.emulator._packets import icmpv6, quote, read_probe
from hopfleet.lab.emulator.routers import Answer
from hopfleet.lab.emulator.tables import Quirk
from hopfleet.packets import wire

__all__ = ["read_probe", "write_replies"]

_ERRORS = {  # the type, and the four bytes before the quote
    Outcome.TIME_EXCEEDED: (wire.TIME_EXCEEDED, bytes(4)),
    Outcome.UNREACHABLE: (wire.UNREACHABLE, bytes(4)),
    Outcome.PACKET_TOO_BIG: (wire.PACKET_TOO_BIG, wire.MIN_MTU.to_bytes(4)),
}
_PROTOCOL, _SOURCE, _DESTINATION = 6, slice(8, 24), slice(24, 40)  # in an IPv6 header
_FRAGMENT_BYTES = wire.MIN_MTU - wire.HEADER_BYTES - 8
_PADDED_QUOTE_BYTES = 128
_REASSEMBLY_TIMEOUT = 1


def write_replies(probe: bytes, answer: Answer, quirks: int, salt: int) -> list[bytes]:
    """`salt` picks the variant of a router's `quirks`."""
    if (error := _ERRORS.get(answer.outcome)) is None:
        return _reached(probe, answer)
    quoted = quote(probe, answer.label, answer.quoted_hop_limit)
    kind, body = error[0], error[1] + quoted
    if quirks and quirks & (Quirk.SHORT_QUOTE | Quirk.USELESS_QUOTE):
        lengths = (68, 48) if quirks & Quirk.SHORT_QUOTE else (39, 24, 0)
        body = body[: 4 + lengths[salt % len(lengths)]]
    elif answer.mpls_labels:
        fault = salt % 5 if quirks & Quirk.BAD_EXTENSION else None
        body = _with_labels(quoted, answer.mpls_labels, fault)
    packets = [icmpv6(answer.responder, probe, answer.reply_hop_limit, kind, answer.code, body)]
    if quirks and quirks & Quirk.STRAYS:
        other_probe = quoted[:39] + bytes(byte ^ 0x55 for byte in quoted[39:])
        strays = (
            (wire.TIME_EXCEEDED, _REASSEMBLY_TIMEOUT, bytes(4) + quoted[:396].ljust(396)),
            (wire.TIME_EXCEEDED, 0, bytes(4) + other_probe),
            (wire.ECHO_REPLY, 0, salt.to_bytes(4) * 15),
        )
        packets += (icmpv6(answer.responder, probe, answer.reply_hop_limit, *s) for s in strays)
    return packets * answer.copies


def _reached(probe: bytes, answer: Answer) -> list[bytes]:
    if probe[_PROTOCOL] == wire.TCP:
        protocol, segments = wire.TCP, [_reset(probe)]
    else:
        body = probe[wire.HEADER_BYTES + 4 :]
        echo = icmpv6(answer.responder, probe, answer.reply_hop_limit, wire.ECHO_REPLY, 0, body)
        if answer.fragment_id is None:
            return [echo]
        protocol, segments = (
            wire.FRAGMENT,
            _fragments(echo[wire.HEADER_BYTES :], answer.fragment_id),
        )
    return [
        wire.ipv6(answer.responder, probe[_SOURCE], protocol, segment, answer.reply_hop_limit)
        for segment in segments
    ]


def _with_labels(quoted: bytes, labels: tuple[int, ...], fault: int | None) -> bytes:
    """An error's body with an RFC 4950 label stack and, by `fault`, one of its lengths wrong."""
    stack = b"".join(
        (label << 12 | (n == len(labels)) << 8 | 1).to_bytes(4) for n, label in enumerate(labels, 1)
    )
    words, size = _PADDED_QUOTE_BYTES // 8, 4 + len(stack)
    if fault is not None:
        words, size = ((0, size), (9, size), (128, size), (words, 0), (words, 0xFFFF))[fault]
    entry = struct.pack("!HBB", size, 1, 1) + stack
    total = -wire.word_sum(b"\x20\0" + entry) % 0xFFFF
    padded = quoted[:_PADDED_QUOTE_BYTES].ljust(_PADDED_QUOTE_BYTES, b"\0")
    return struct.pack("!B3x", words) + padded + struct.pack("!BxH", 0x20, total) + entry


def _reset(probe: bytes) -> bytes:
    theirs, ours, sequence = struct.unpack_from("!HHI", probe, wire.HEADER_BYTES)
    acknowledged = (sequence + 1) & 0xFFFFFFFF
    flags = wire.RST | wire.ACK
    return wire.tcp(probe[_DESTINATION], probe[_SOURCE], (ours, theirs), 0, acknowledged, flags)


def _fragments(segment: bytes, fragment_id: int) -> list[bytes]:
    return [
        struct.pack(
            "!BxHI", wire.ICMPV6, start | (start + _FRAGMENT_BYTES < len(segment)), fragment_id
        )
        + segment[start : start + _FRAGMENT_BYTES]
        for start in range(0, len(segment), _FRAGMENT_BYTES)
    ]
