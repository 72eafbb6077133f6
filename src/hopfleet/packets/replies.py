"""What a received packet says about one of our probes. No input raises an exception."""

import struct
from enum import StrEnum
from typing import NamedTuple

import msgspec

from hopfleet.core.addresses import Address
from hopfleet.core.probes import Outcome
from hopfleet.packets import wire
from hopfleet.packets.extensions import quote_and_labels
from hopfleet.packets.headers import read_chain
from hopfleet.packets.probes import KEY_BYTES, TCP_PORT, UDP_PORT

_ERRORS = {
    wire.TIME_EXCEEDED: Outcome.TIME_EXCEEDED,
    wire.UNREACHABLE: Outcome.UNREACHABLE,
    wire.PACKET_TOO_BIG: Outcome.PACKET_TOO_BIG,
}
_TCP = struct.Struct("!HHIIxB")


class Stub(NamedTuple):
    """What names a probe in a quote that ends before its tag."""

    length: int  # from its transport header on
    flow_label: int


class Reply(msgspec.Struct, gc=False):
    """`target`, `port` and `tag` name the probe. With a `stub` the tag is 0, and so may the port
    be. The rest follows `Result`."""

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
    stub: Stub | None = None


class Discard(StrEnum):
    """Why a packet is no reply."""

    MALFORMED = "malformed"
    FOREIGN = "foreign"  # it answers someone else's packet
    UNMATCHABLE = "unmatchable"  # its quote ends before any transport header
    UNRELATED = "unrelated"  # a reassembly timeout, a later fragment, neighbour discovery...


def parse(packet: bytes, vantage: Address, key: bytes) -> Reply | Discard:
    """Read a whole IPv6 packet that reached the agent at `vantage`."""
    if len(packet) < wire.HEADER_BYTES or packet[0] >> 4 != 6:
        return Discard.MALFORMED
    end = wire.HEADER_BYTES + (packet[4] << 8 | packet[5])
    protocol, start, fragment, _ = read_chain(packet)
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


def _error(responder: Address, message: bytes, vantage: Address, key: bytes) -> Reply | Discard:
    kind, code = message[0], message[1]
    if kind not in _ERRORS or (kind == wire.TIME_EXCEEDED and code != 0):
        return Discard.UNRELATED
    quote, labels = (message[8:], ()) if kind == wire.PACKET_TOO_BIG else quote_and_labels(message)
    if len(quote) < wire.HEADER_BYTES:
        return Discard.UNMATCHABLE
    if quote[0] >> 4 != 6:
        return Discard.MALFORMED

    # A router in a tunnel quotes the tunnel's headers too. Whatever they are, the probe's own
    # header shows by its source.
    verdict, source = Discard.FOREIGN, 7
    while (source := quote.find(vantage, source + 1)) >= 0:
        probe = quote[source - 8 :]
        if not isinstance(name := _name(probe, key), Discard):
            # A tunnel that shows its hops counts them in its own header, and else in neither.
            hops_left = min(quote[7], probe[7])
            reply = Reply(*name, _ERRORS[kind], responder, code, hops_left, mpls_labels=labels)
            reply.stub = None if reply.tag else _stub(probe)
            return reply
        if name is Discard.UNMATCHABLE:
            verdict = name
    return verdict


def _name(quote: bytes, key: bytes) -> tuple[Address, int, int] | Discard:
    """The target, port and tag of the probe with which the quote begins."""
    if quote[0] >> 4 != 6:
        return Discard.FOREIGN
    protocol, start, _, target = read_chain(quote)
    if len(quote) < start:
        return Discard.UNMATCHABLE

    first, second, third, tag = wire.WORDS.unpack(quote[start : start + 8].ljust(8, b"\0"))
    if len(quote) < start + 8 or not quote[start + 6 :].strip(b"\0"):  # cut, or padded from there
        if protocol not in (wire.UDP, wire.TCP, wire.ICMPV6):
            return Discard.FOREIGN
        return target, third if protocol == wire.ICMPV6 else first, 0
    # A quote may end, or turn to zero padding, anywhere in the key.
    keyed = key.startswith(quote[start + 8 : start + 8 + KEY_BYTES].rstrip(b"\0"))
    if protocol == wire.UDP:
        port, ours = first, keyed and second == UDP_PORT
    elif protocol == wire.TCP:
        port, ours = first, second == TCP_PORT and third.to_bytes(2) == key[:2]
    else:
        port, ours = third, keyed and protocol == wire.ICMPV6 and first == wire.ECHO_REQUEST << 8
    return (target, port, tag) if ours else Discard.FOREIGN


def _stub(quote: bytes) -> Stub:
    added = read_chain(quote).start - wire.HEADER_BYTES  # by routers on the way
    return Stub(int.from_bytes(quote[4:6]) - added, int.from_bytes(quote[1:4]) & 0xFFFFF)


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
