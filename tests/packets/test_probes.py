"""Probes, judged by scapy."""

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from scapy.layers.inet import TCP, UDP
from scapy.layers.inet6 import (
    ICMPv6EchoReply,
    ICMPv6EchoRequest,
    ICMPv6PacketTooBig,
    IPv6,
    in6_chksum,
)

from hopfleet.core import addresses
from hopfleet.core.probes import MAX_FLOW, Method, Probe
from hopfleet.packets import wire
from hopfleet.packets.probes import MAX_TAG, build, flow_checksum, flow_label, flow_port

A, D = addresses.parse("2001:db8:a::1"), addresses.parse("2001:db8:f::1")
KEY = b"\x12\x34\x56\x78"
TRACING = (Method.UDP, Method.ICMP, Method.TCP)


def packet(method, flow=0, hop_limit=3, tag=7, target=D):
    return build(A, KEY, Probe(1, method, target, flow, hop_limit, 0.0, 1.0), tag)


@settings(derandomize=True, max_examples=300, deadline=None)
@given(
    st.sampled_from(Method),
    st.binary(min_size=16, max_size=16),
    st.integers(0, MAX_FLOW),
    st.integers(1, MAX_TAG),
)
def test_scapy_computes_the_same_checksum(method, target, flow, tag):
    data = packet(method, flow, 9, tag, target)
    header = IPv6(data[:40])
    at = {wire.UDP: 46, wire.TCP: 56, wire.ICMPV6: 42}[header.nh]
    blank = data[40:at] + b"\0\0" + data[at + 2 :]
    assert in6_chksum(header.nh, header, blank) == int.from_bytes(data[at : at + 2])
    assert (header.plen, header.hlim, header.fl) == (len(data) - 40, 9, flow_label(flow))


def test_scapy_reads_each_method():
    udp, tcp, echo = (IPv6(packet(m, flow=5)) for m in (Method.UDP, Method.TCP, Method.ICMP))
    assert (udp.src, udp.dst) == ("2001:db8:a::1", "2001:db8:f::1")
    assert (udp[UDP].sport, udp[UDP].dport, udp[UDP].len) == (flow_port(5), 33434, udp.plen)
    assert (tcp[TCP].sport, tcp[TCP].dport, tcp[TCP].flags) == (flow_port(5), 80, "S")
    assert (echo[ICMPv6EchoRequest].id, echo[ICMPv6EchoRequest].seq) == (flow_port(5), 7)


def test_too_big_quotes_the_reply_that_a_big_echo_draws():
    big, too_big = packet(Method.BIG_ECHO), packet(Method.TOO_BIG)
    assert (len(big), len(too_big)) == (1300, 1280)
    assert IPv6(too_big)[ICMPv6PacketTooBig].mtu == 1280
    quote = IPv6(too_big[48:])
    assert (quote.src, quote.dst, quote.plen) == ("2001:db8:f::1", "2001:db8:a::1", 1260)
    assert ICMPv6EchoReply in quote


@pytest.mark.parametrize("method", TRACING)
def test_a_flow_keeps_every_field_that_balancers_hash(method):
    def hashed(data):
        return data[:4] + data[6:7] + data[8 : 44 if method is Method.UDP else 46]  # no lengths

    probes = [packet(method, 11, hop, tag) for hop, tag in [(1, 1), (2, 999), (30, MAX_TAG)]]
    assert len({hashed(each) for each in probes}) == 1
    assert len({each[46:48] for each in probes}) == 3


def test_flows_differ_in_port_label_and_checksum():
    for field in (flow_port, flow_label, flow_checksum):
        assert len({field(flow) for flow in range(256)}) == 256
    assert all(0 < flow_label(flow) < 1 << 20 for flow in range(MAX_FLOW + 1))
    assert all(0 < flow_checksum(flow) < 0xFFFF for flow in range(MAX_FLOW + 1))


@pytest.mark.parametrize("combine", [int.__add__, int.__xor__])
def test_port_and_label_do_not_cancel_in_a_weak_hash(combine):
    assert {combine(flow_port(flow), flow_label(flow)) % 4 for flow in range(24)} == {0, 1, 2, 3}


@settings(derandomize=True, deadline=None)
@given(st.binary(max_size=65))
def test_payloads_of_any_length_agree_with_scapy(payload):
    theirs = IPv6(src="2001:db8:a::1", dst="2001:db8:f::1") / ICMPv6EchoRequest(data=payload)
    ours = wire.icmpv6(A, D, wire.ECHO_REQUEST, 0, bytes(4) + payload)
    assert wire.ipv6(A, D, wire.ICMPV6, ours) == bytes(theirs)
