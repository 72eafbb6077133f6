"""Replies made by scapy, the odd ones that routers really send, and noise."""

from random import Random

import pytest
from scapy.layers.inet import TCP
from scapy.layers.inet6 import (
    ICMPv6DestUnreach,
    ICMPv6EchoReply,
    ICMPv6ND_NS,
    ICMPv6PacketTooBig,
    ICMPv6TimeExceeded,
    IPv6,
    IPv6ExtHdrFragment,
    IPv6ExtHdrHopByHop,
    fragment6,
)

from hopfleet.core import addresses
from hopfleet.core.probes import Method, Outcome, Probe
from hopfleet.packets import wire
from hopfleet.packets.probes import build, flow_port
from hopfleet.packets.replies import Discard, Reply, parse

AGENT, TARGET, ROUTER = "2001:db8:a::1", "2001:db8:f::1", "2001:db8:2::1"
A, D, R = map(addresses.parse, (AGENT, TARGET, ROUTER))
KEY = b"\x12\x34\x56\x78"
NAME = (D, flow_port(3), 777)
TRACING = (Method.UDP, Method.ICMP, Method.TCP)
LABEL_1000 = bytes.fromhex("20 00 5d b7 00 08 01 01 00 3e 81 01")


def probe(method=Method.UDP, key=KEY, source=A):
    return build(source, key, Probe(1, method, D, 3, 1, 0.0, 1.0), 777)


def error(quote, message=None, source=ROUTER):
    return bytes(IPv6(src=source, dst=AGENT, hlim=61) / (message or ICMPv6TimeExceeded()) / quote)


def echo_reply(request, source=TARGET, through=None):
    header = IPv6(src=source, dst=AGENT)
    reply = ICMPv6EchoReply(id=flow_port(3), seq=777, data=request[48:])
    return header / through / reply if through else header / reply


def read(packet):
    return parse(bytes(packet), A, KEY)


def name(reply):
    return reply.target, reply.port, reply.tag


@pytest.mark.parametrize("method", TRACING)
def test_time_exceeded(method):
    assert read(error(probe(method))) == Reply(*NAME, Outcome.TIME_EXCEEDED, R, 0, 1, 61)


def test_the_vantages_own_kernel_is_no_router():
    assert read(error(probe(), ICMPv6DestUnreach(code=3), source=AGENT)) is Discard.UNRELATED


@pytest.mark.parametrize("code", [0, 1, 3, 4])
def test_unreachable_keeps_its_code(code):
    reply = read(error(probe(), ICMPv6DestUnreach(code=code)))
    assert (reply.outcome, reply.code) == (Outcome.UNREACHABLE, code)


def test_packet_too_big():
    assert read(error(probe(), ICMPv6PacketTooBig())).outcome == Outcome.PACKET_TOO_BIG


@pytest.mark.parametrize("source", [TARGET, ROUTER])
def test_echo_reply_matches_from_any_address(source):
    reply = read(echo_reply(probe(Method.ICMP), source))
    assert (name(reply), reply.outcome) == (NAME, Outcome.REACHED)
    assert (reply.responder, reply.fragment_id) == (addresses.parse(source), None)


def test_the_first_fragment_gives_its_id_and_the_second_nothing():
    whole = echo_reply(probe(Method.BIG_ECHO), through=IPv6ExtHdrFragment(id=0xDEADBEEF))
    first, second = fragment6(whole, 1280)
    assert (name(read(first)), read(first).fragment_id) == (NAME, 0xDEADBEEF)
    assert read(second) == Discard.UNRELATED
    assert read(whole).fragment_id == 0xDEADBEEF  # an atomic fragment


@pytest.mark.parametrize("flags", ["SA", "RA"])
def test_tcp_answers(flags):
    ack = IPv6(probe(Method.TCP))[TCP].seq + 1
    header, ports = IPv6(src=TARGET, dst=AGENT), {"sport": 80, "dport": flow_port(3)}
    reply = read(header / TCP(**ports, flags=flags, ack=ack))
    assert (name(reply), reply.outcome) == (NAME, Outcome.REACHED)
    assert read(header / TCP(**ports, flags=flags, ack=5)) == Discard.FOREIGN
    assert read(header / TCP(**ports, flags="A", ack=ack)) == Discard.FOREIGN


@pytest.mark.parametrize("method", TRACING)
def test_replies_to_other_programs_are_foreign(method):
    assert read(error(probe(method, key=b"else"))) == Discard.FOREIGN
    assert read(error(probe(method, source=R))) == Discard.FOREIGN
    assert read(IPv6(src="2001:db8:99::1", dst=AGENT) / ICMPv6EchoReply()) == Discard.FOREIGN
    assert parse(error(probe(method)), R, KEY) == Discard.FOREIGN


def test_other_messages_are_no_hops():
    assert read(error(probe().ljust(400, b"x"), ICMPv6TimeExceeded(code=1))) == Discard.UNRELATED
    assert read(IPv6(src=ROUTER, dst=AGENT) / ICMPv6ND_NS()) == Discard.UNRELATED


@pytest.mark.parametrize("method", TRACING)
@pytest.mark.parametrize("length", [68, 50, 48, 44, 40, 0])
def test_short_quotes_match_while_the_tag_survives(method, length):
    reply = read(error(probe(method)[:length]))
    if length >= 40:
        assert name(reply) == NAME if length >= 48 else (reply.target, reply.tag) == (D, 0)
    else:
        assert reply == Discard.UNMATCHABLE


def test_a_short_quote_may_be_padded():
    assert name(read(error(probe()[:48].ljust(128, b"\0")))) == NAME


def with_extension(extension, length, quote_bytes=128):
    body = bytes([length, 0, 0, 0]) + probe().ljust(quote_bytes, b"\0") + extension
    return wire.ipv6(R, A, wire.ICMPV6, wire.icmpv6(R, A, wire.TIME_EXCEEDED, 0, body))


@pytest.mark.parametrize("length", [16, 0, 9, 17, 128])
def test_labels_are_found_whatever_length_is_stated(length):
    assert read(with_extension(LABEL_1000, length)).mpls_labels == (1000,)


def test_a_longer_quote_needs_the_right_length():
    assert read(with_extension(LABEL_1000, 20, quote_bytes=160)).mpls_labels == (1000,)


@pytest.mark.parametrize("header", ["20 00 5d b8", "20 00 00 00", "10 00 6d b7"])
def test_a_guessed_offset_needs_version_and_checksum(header):
    reply = read(with_extension(bytes.fromhex(header) + LABEL_1000[4:], 0))
    assert (name(reply), reply.mpls_labels) == (NAME, ())


@pytest.mark.parametrize("object_length", [0, 3, 65535])
def test_bad_object_lengths_keep_the_hop(object_length):
    extension = b"\x20\0\0\0" + object_length.to_bytes(2) + LABEL_1000[6:]
    reply = read(with_extension(extension, 16))
    assert (name(reply), reply.mpls_labels) == (NAME, ())


def test_the_label_stack_may_follow_another_object():
    extension = bytes.fromhex("20000000 00080201 00000007 000c0101 003e8001 00010101")
    assert read(with_extension(extension, 16)).mpls_labels == (1000, 16)


@pytest.mark.parametrize("source", ["::", "fe80::1", "::ffff:10.0.0.1"])
def test_odd_sources_still_answer(source):
    assert read(error(probe(), source=source)).responder == addresses.parse(source)


def test_a_rewritten_flow_label_still_matches():
    assert name(read(error(b"\x60\0\0\0" + probe()[4:]))) == NAME


def test_extension_headers_and_link_padding_are_skipped():
    packet = IPv6(src=ROUTER, dst=AGENT) / IPv6ExtHdrHopByHop() / ICMPv6TimeExceeded() / probe()
    assert name(read(bytes(packet) + b"pad")) == NAME


def test_damage_is_noticed():
    packet = error(probe())
    assert all(read(packet[:length]) == Discard.MALFORMED for length in range(len(packet)))
    for at in range(8, len(packet)):
        assert isinstance(read(packet[:at] + bytes([packet[at] ^ 4]) + packet[at + 1 :]), Discard)


def test_fuzzed_packets_never_raise():
    random = Random(1)
    seeds = [error(probe(method)) for method in TRACING] + [with_extension(LABEL_1000, 16)]
    seeds.append(bytes(echo_reply(probe(Method.ICMP))))
    seen = set()
    for _ in range(60_000):
        data = bytearray(random.choice(seeds))
        for _ in range(random.randint(1, 5)):
            data[random.randrange(len(data))] = random.choice([0, 1, 6, 44, 58, 60, 255, 129, 32])
        del data[random.randrange(41, 2 * len(data)) :]
        if random.random() < 0.2:
            data[6] = random.choice([0, wire.TCP, wire.FRAGMENT])
        if len(data) >= 44 and random.random() < 0.9:  # let the damage past the outer checks
            data[4:6], data[42:44] = (len(data) - 40).to_bytes(2), b"\0\0"
            total = wire.checksum(data[8:24], data[24:40], wire.ICMPV6, data[40:])
            data[42:44] = total.to_bytes(2)
        reply = read(data)
        seen.add(reply if isinstance(reply, Discard) else reply.outcome)
        assert isinstance(reply, Discard) or len(reply.target) == len(reply.responder) == 16
    assert seen >= {*Discard, Outcome.TIME_EXCEEDED, Outcome.UNREACHABLE, Outcome.REACHED}
