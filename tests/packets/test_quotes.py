"""Routers quote a probe as they got it: with the headers and tunnels that the network added."""

from random import Random

import pytest
from scapy.layers.inet import UDP
from scapy.layers.inet6 import (
    ICMPv6DestUnreach,
    IPv6,
    IPv6ExtHdrDestOpt,
    IPv6ExtHdrFragment,
    IPv6ExtHdrHopByHop,
    IPv6ExtHdrRouting,
    IPv6ExtHdrSegmentRouting,
    PadN,
)
from scapy.layers.l2 import GRE, Ether
from scapy.layers.vxlan import VXLAN

from hopfleet.core import addresses
from hopfleet.core.probes import Method, Outcome, Probe
from hopfleet.packets import wire
from hopfleet.packets.probes import build
from hopfleet.packets.replies import Discard
from tests.agent.test_prober import Bench
from tests.packets.test_replies import (
    AGENT,
    KEY,
    LABEL_1000,
    NAME,
    TARGET,
    TRACING,
    A,
    D,
    R,
    error,
    name,
    probe,
    read,
)

ENTRY, STOP, OTHER = "2001:db8:4::1", "2001:db8:7::5e6", "2001:db8:8::5e6"
FRAME = Ether(src="02:00:00:00:00:01", dst="02:00:00:00:00:02", type=0x86DD)


def segments(*stops, left=1):
    return 43, IPv6ExtHdrSegmentRouting(addresses=list(stops), segleft=left)


# The destination field, and each header after its Next Header value.
INSERTED = {
    "segment routing": (STOP, segments(TARGET, STOP)),
    "more segments": (STOP, segments(TARGET, OTHER, STOP, left=2)),
    "reduced segments": (STOP, segments(TARGET)),
    "last segment": (TARGET, segments(TARGET, STOP, left=0)),
    "two segment lists": (OTHER, segments(STOP, OTHER), segments(TARGET, STOP)),
    "source route": (STOP, (43, IPv6ExtHdrRouting(addresses=[OTHER, TARGET], segleft=2))),
    "finished source route": (TARGET, (43, IPv6ExtHdrRouting(addresses=[STOP], segleft=0))),
    "home address": (STOP, (43, IPv6ExtHdrRouting(type=2, addresses=[TARGET], segleft=1))),
    "rpl": (STOP, (43, bytes([0, 2, 3, 1, 0x04, 0x40, 0, 0]) + D[4:] + bytes(4))),
    "authentication": (TARGET, (51, bytes([0, 4]) + bytes(22))),
    "shim6": (TARGET, (140, bytes([0, 0, 0x80]) + bytes(5))),
    "a chain": (
        STOP,
        (0, IPv6ExtHdrHopByHop()),
        segments(TARGET, STOP),
        (44, IPv6ExtHdrFragment(m=1)),
        (60, IPv6ExtHdrDestOpt()),
    ),
}
TUNNELS = {
    "ip6ip6": IPv6(nh=41),
    "srv6": IPv6() / IPv6ExtHdrSegmentRouting(addresses=[OTHER, STOP], nh=41),
    "nested": IPv6() / IPv6(src=ENTRY, dst=OTHER, nh=41),
    "gre": IPv6(nh=47) / GRE(proto=0x86DD, key_present=1),
    "vxlan": IPv6() / UDP() / VXLAN() / FRAME,
}


def inserted(packet, destination, *headers):
    protocol, rest = packet[6], packet[40:]
    for kind, header in reversed(headers):
        protocol, rest = kind, bytes([protocol]) + bytes(header)[1:] + rest
    return wire.ipv6(A, addresses.parse(destination), protocol, rest, packet[7])


def tunnelled(packet, tunnel="srv6", source=ENTRY, hop_limit=1):
    outer = TUNNELS[tunnel].copy()
    outer.src, outer.dst, outer.hlim = source, STOP, hop_limit
    return bytes(outer / (packet[:7] + b"\3" + packet[8:]))


@pytest.mark.parametrize("method", TRACING)
@pytest.mark.parametrize("kind", INSERTED)
def test_inserted_headers_hide_no_probe(kind, method):
    assert name(read(error(inserted(probe(method), *INSERTED[kind])))) == NAME


@pytest.mark.parametrize("method", TRACING)
@pytest.mark.parametrize("source", [ENTRY, AGENT])
@pytest.mark.parametrize("tunnel", TUNNELS)
def test_a_tunnel_hides_no_probe(tunnel, source, method):
    reply = read(error(tunnelled(probe(method), tunnel, source)))
    assert (name(reply), reply.quoted_hop_limit) == (NAME, 1)


def test_a_refusal_in_a_tunnel_that_hides_its_hops_is_as_far_as_its_entry():
    assert read(error(tunnelled(probe(), hop_limit=253), ICMPv6DestUnreach())).quoted_hop_limit == 3


def test_a_tunnel_makes_no_other_packet_ours():
    for other in probe(key=b"else"), probe(source=R):
        assert read(error(tunnelled(other))) is Discard.FOREIGN


@pytest.mark.parametrize("quote", [tunnelled(probe()), inserted(probe(), *INSERTED["a chain"])])
def test_a_cut_quote_matches_while_the_tag_survives(quote):
    enough = len(quote) - len(probe()) + 48
    for length in range(len(quote)):
        reply = read(error(quote[:length]))
        if length < enough - 8:
            assert isinstance(reply, Discard)
        elif length < enough:
            assert (reply.target, reply.stub.length) == (D, len(probe()) - 40)
        else:
            assert name(reply) == NAME


@pytest.mark.parametrize("stated", [16, 0])
def test_labels_right_after_the_tag_are_not_read_as_the_key(stated):
    options = 0, IPv6ExtHdrHopByHop(options=[PadN(optdata=bytes(76))])
    body = bytes([stated, 0, 0, 0]) + inserted(probe(), TARGET, options)[:128] + LABEL_1000
    reply = read(wire.ipv6(R, A, wire.ICMPV6, wire.icmpv6(R, A, wire.TIME_EXCEEDED, 0, body)))
    assert (name(reply), reply.mpls_labels) == (NAME, (1000,))


def test_damaged_headers_never_raise():
    random, quotes = Random(1), [inserted(probe(), *each) for each in INSERTED.values()]
    quotes += [tunnelled(probe(), tunnel) for tunnel in TUNNELS]
    for _ in range(30_000):
        quote = bytearray(random.choice(quotes))
        for _ in range(random.randint(1, 4)):
            quote[random.randrange(40, 56)] = random.choice([0, 1, 2, 3, 4, 43, 51, 0xF0, 0xFF])
        body = bytes(4) + quote[: random.randrange(2 * len(quote))]
        reply = read(wire.ipv6(R, A, wire.ICMPV6, wire.icmpv6(R, A, wire.TIME_EXCEEDED, 0, body)))
        assert isinstance(reply, Discard) or len(reply.target) == 16


def outcomes(quote):
    """What an agent reports if a router's error holds the `quote` of its probe."""
    flight = (bench := Bench()).send(1, at=0.0)
    reply = read(error(quote(build(A, KEY, flight.probe, flight.tag))))
    if not isinstance(reply, Discard):
        bench.prober.receive(reply, 0.1)
    bench.prober.expire(1.0)
    return [outcome for _, outcome in bench.outcomes]


def test_an_agent_reports_a_quote_that_ends_with_the_tag():
    assert outcomes(lambda sent: sent[:48]) == [Outcome.TIME_EXCEEDED]


def compact(sent, kind=5):
    return inserted(sent, STOP, (43, bytes([0, 0, kind, 1, 0, 77, 0, 0])))


@pytest.mark.parametrize("kind", [5, 6, 253])
def test_a_quote_that_does_not_name_the_target_is_matched_by_its_tag(kind):
    bench = Bench()
    flight = [bench.send(id, at=0.0) for id in range(3)][1]
    bench.prober.receive(read(error(compact(build(A, KEY, flight.probe, flight.tag), kind))), 0.1)
    bench.prober.expire(1.0)
    silent = Outcome.UNANSWERED
    assert bench.outcomes == [(1, Outcome.TIME_EXCEEDED), (0, silent), (2, silent)]


def test_such_a_quote_of_another_programs_packet_matches_nothing():
    assert read(error(compact(probe(key=b"else")))) is Discard.FOREIGN


def test_a_router_that_answers_the_only_probe_under_way_is_not_silent():
    assert outcomes(lambda sent: sent[:44]) == [Outcome.TIME_EXCEEDED]


def answered(method, probes, quote):
    """Those of the probes (flow, hop limit) that the agent takes the last one's quote for."""
    bench = Bench()
    bench.session.clock.observe(0.0, 0.0, 0.0, 0.0)
    leases = [Probe(n, method, D, *each, 0.0, 0.2) for n, each in enumerate(probes)]
    bench.prober.schedule(bench.session, leases)
    while flight := bench.prober.due(0.0):
        bench.prober.sent(flight, 0.0)
        packet = build(A, KEY, flight.probe, flight.tag)
    bench.prober.receive(read(error(quote(packet))), 0.1)
    return [probes[id] for id, _ in bench.outcomes]


@pytest.mark.parametrize("method", TRACING)
@pytest.mark.parametrize("hop", range(1, 11))
@pytest.mark.parametrize(
    "quote",
    [
        lambda sent: sent[:40],
        lambda sent: sent[:47],
        lambda sent: sent[:40].ljust(128, b"\0"),
        lambda sent: b"\x60\0\0\0" + sent[4:46],
    ],
    ids=["header", "half_a_tag", "padded", "label_erased"],
)
def test_a_quote_without_a_tag_finds_its_flow_and_hop_limit(method, hop, quote):
    others = [(flow, h) for flow in (3, 4) for h in range(1, 11) if (flow, h) != (4, hop)]
    assert answered(method, [*others, (4, hop)], quote) == [(4, hop)]


def test_a_quote_that_fits_syns_to_two_hops_answers_neither():
    assert answered(Method.TCP, [(3, 2), (3, 13)], lambda sent: sent[:40]) == []
