"""What a received packet says about one of our probes. No input raises an exception."""

import struct
from enum import StrEnum

import msgspec

from hopfleet.core.addresses import Address
from hopfleet.core.probes import Outcome
from hopfleet.packets import wire
from hopfleet.packets.extensions import mpls_labels
from hopfleet.packets.probes import KEY_BYTES, TCP_PORT, UDP_PORT

_ERRORS = {
    wire.TIME_EXCEEDED: Outcome.TIME_EXCEEDED,
    wire.UNREACHABLE: Outcome.UNREACHABLE,
    wire.PACKET_TOO_BIG: Outcome.PACKET_TOO_BIG,
}
_TCP = struct.Struct("!HHIIxB")


class Reply(msgspec.Struct, gc=False):
    """`target`, `port` and `tag` name the probe. The rest follows `Result`."""

    target: Address
    port: int
    tag: int
    outcome: Outcome
    responder: Address
    code: int = 0
    quoted_hop_limit: int = 0
    reply_hop_limit: int = 0
    fragment_id: int | None = None
    mpls_labels: tuple[int, ...] = ()


class Discard(StrEnum):
    """Why a packet is no reply."""

    MALFORMED = "malformed"
    FOREIGN = "foreign"  # it answers someone else's packet
    UNMATCHABLE = "unmatchable"  # its quote ends before the tag
    UNRELATED = "unrelated"  # a reassembly timeout, a later fragment, neighbour discovery...


def parse(packet: bytes, vantage: Address, key: bytes) -> Reply | Discard:
    """Read a whole IPv6 packet that reached the agent at `vantage`."""
    if len(packet) < wire.HEADER_BYTES or packet[0] >> 4 != 6:
        return Discard.MALFORMED
    end = wire.HEADER_BYTES + (packet[4] << 8 | packet[5])
    protocol, start, fragment = _transport(packet)
    if end > len(packet) or start > end:
        return Discard.MALFORMED
    if packet[24:40] != vantage:
        return Discard.FOREIGN
    # The vantage's own kernel sends errors while its link is down, and is no router.
    if protocol not in (wire.ICMPV6, wire.TCP) or packet[8:24] == vantage:
        return Discard.UNRELATED
    responder, segment = packet[8:24], packet[start:end]
    if len(segment) < 8 or responder[0] == 0xFF:  # nothing may come from a multicast address
        return Discard.MALFORMED

    if protocol == wire.TCP:
        reply = _handshake(responder, segment, key)
    elif segment[0] == wire.ECHO_REPLY and fragment and fragment[3] & 1:
        reply = _echo(responder, segment, key)  # its checksum covers fragments yet to come
    elif wire.checksum(responder, vantage, protocol, segment):
        return Discard.MALFORMED
    elif segment[0] == wire.ECHO_REPLY:
        reply = _echo(responder, segment, key)
    else:
        reply = _error(responder, segment, vantage, key)

    if isinstance(reply, Reply):
        reply.reply_hop_limit = packet[7]
        if fragment:
            reply.fragment_id = int.from_bytes(fragment[4:])
    return reply


def _transport(packet: bytes) -> tuple[int, int, bytes]:
    """Skip extension headers: the protocol, its offset, and the Fragment header if any."""
    protocol, start, fragment = packet[6], wire.HEADER_BYTES, b""
    while protocol == wire.FRAGMENT or protocol in wire.OPTION_HEADERS:
        header = packet[start : start + 8]
        if len(header) < 8:
            return protocol, start + 8, fragment
        if protocol != wire.FRAGMENT:
            start += 8 * header[1]
        elif int.from_bytes(header[2:4]) >> 3:
            break  # only the first fragment has a transport header
        else:
            fragment = header
        protocol, start = header[0], start + 8
    return protocol, start, fragment


def _error(responder: Address, message: bytes, vantage: Address, key: bytes) -> Reply | Discard:
    kind, code, quote = message[0], message[1], message[8:]
    if kind not in _ERRORS or (kind == wire.TIME_EXCEEDED and code != 0):
        return Discard.UNRELATED
    if len(quote) < wire.HEADER_BYTES:
        return Discard.UNMATCHABLE
    if quote[0] >> 4 != 6:
        return Discard.MALFORMED
    if quote[8:24] != vantage:
        return Discard.FOREIGN
    protocol, start, _ = _transport(quote)
    if len(quote) < start + 8:
        return Discard.UNMATCHABLE

    first, second, third, tag = wire.WORDS.unpack_from(quote, start)
    # A quote may end, or turn to zero padding, anywhere in the key.
    keyed = key.startswith(quote[start + 8 : start + 8 + KEY_BYTES].rstrip(b"\0"))
    if protocol == wire.UDP:
        port, ours = first, keyed and second == UDP_PORT
    elif protocol == wire.TCP:
        port, ours = first, second == TCP_PORT and third.to_bytes(2) == key[:2]
    else:
        port, ours = third, keyed and protocol == wire.ICMPV6 and first == wire.ECHO_REQUEST << 8
    if not ours:
        return Discard.FOREIGN
    reply = Reply(quote[24:40], port, tag, _ERRORS[kind], responder, code, quote[7])
    if kind != wire.PACKET_TOO_BIG:
        reply.mpls_labels = mpls_labels(message)
    return reply


def _echo(responder: Address, message: bytes, key: bytes) -> Reply | Discard:
    target = message[8 + KEY_BYTES : 24 + KEY_BYTES]
    if message[8 : 8 + KEY_BYTES] != key or len(target) < 16:
        return Discard.FOREIGN
    _, _, port, tag = wire.WORDS.unpack_from(message)
    return Reply(target, port, tag, Outcome.REACHED, responder)


def _handshake(responder: Address, segment: bytes, key: bytes) -> Reply | Discard:
    """A SYN-ACK or RST. Offload may leave its checksum unfinished, so that is not read."""
    if len(segment) < 20:
        return Discard.MALFORMED
    their_port, port, _, acknowledged, flags = _TCP.unpack_from(segment)
    answers = flags & wire.ACK and flags & (wire.SYN | wire.RST)
    if not answers or their_port != TCP_PORT or acknowledged >> 16 != int.from_bytes(key[:2]):
        return Discard.FOREIGN
    return Reply(responder, port, (acknowledged - 1) & 0xFFFF, Outcome.REACHED, responder)
