"""What routers and targets answer, as structures and as packets that scapy can read."""

from itertools import count

import numpy as np
import pytest
from scapy.layers.inet import TCP, UDP
from scapy.layers.inet6 import ICMPv6EchoReply, ICMPv6EchoRequest, IPv6, defragment6

from hopfleet.core.addresses import is_identity, text
from hopfleet.core.probes import Method, Outcome, Probe
from hopfleet.lab.emulator import SIZES, Routers, generate
from hopfleet.lab.emulator.codec import read_probe, write_replies
from hopfleet.lab.emulator.tables import Fate, Fragments, PortReply, Quirk
from hopfleet.packets import probes, replies
from tests.support.lab import tiny

PLAIN = tiny(silent=0, per_packet=0)
ODD = tiny(silent=0, per_packet=0, odd_sources=0.1, odd_replies=0.07, mpls=0.5)
KEY = b"test"


class Prober:
    """Probes so slowly that no bucket runs dry."""

    def __init__(self, network):
        self.routers, self.clock = Routers(network), count()

    def __call__(self, target, hop_limit=64, method=Method.UDP, vantage=0):
        return self.routers.probe(vantage, method, target, 1, 0, hop_limit, next(self.clock))


def having(fate, network=PLAIN):
    prefixes = np.flatnonzero(network.prefixes["fate"] == fate)
    paths = ((network.target(p), network.path(0, network.target(p))) for p in prefixes)
    return next((target, path) for target, path in paths if len(path) > 3)


def test_a_dark_target_costs_nothing_past_its_last_hop():
    probe, (target, path) = Prober(PLAIN), having(Fate.DARK)
    assert probe(target, len(path) + 1) is None
    assert len(probe.routers.counters().tallies) == 0
    assert [probe(target, n + 1).responder for n in range(len(path))] == [h.address for h in path]


@pytest.mark.parametrize(
    ("method", "outcome"),
    [
        (Method.UDP, Outcome.UNREACHABLE),
        (Method.ICMP, Outcome.REACHED),
        (Method.TCP, Outcome.REACHED),
    ],
)
def test_a_target_answers_for_free(method, outcome):
    probe, (target, _) = Prober(PLAIN), having(Fate.ANSWERS)
    answer = probe(target, method=method)
    assert (answer.outcome, answer.responder) == (outcome, target)
    assert len(probe.routers.counters().tallies) == 0


@pytest.mark.parametrize("fate", [Fate.UNREACHABLE, Fate.LATE_UNREACHABLE])
def test_unreachables_draw_on_the_last_hop(fate):
    probe, (target, path) = Prober(PLAIN), having(fate)
    answer = probe(target, len(path) + 3)
    assert (answer.outcome, answer.responder) == (Outcome.UNREACHABLE, path[-1].address)
    assert (answer.quoted_hop_limit, answer.rtt_s > 3) == (4, fate == Fate.LATE_UNREACHABLE)
    assert probe.routers.counters().tallies["router"].tolist() == [path[-1].router]


def test_a_loop_goes_back_and_forth():
    probe, (target, path) = Prober(PLAIN), having(Fate.LOOP)
    beyond = [probe(target, len(path) + n).router for n in range(1, 5)]
    assert beyond == [path[-2].router, path[-1].router] * 2


def test_silent_routers_neither_answer_nor_count():
    network = tiny(silent=1)
    probe = Prober(network)
    assert not any(probe(having(Fate.DARK, network)[0], n) for n in range(1, 30))
    assert len(probe.routers.counters().tallies) == 0


def test_loss_strikes_before_and_after_the_bucket():
    probe = Prober(tiny(silent=0, loss=0.2))
    answered = sum(probe(PLAIN.target(0), 1) is not None for _ in range(5000))
    assert answered == pytest.approx(4050, abs=100)
    assert probe.routers.counters().tallies["requests"][0] == pytest.approx(4500, abs=100)


def test_links_fail_on_schedule():
    probe = Prober(
        generate(SIZES["small"].changed(["link_failures=2", "failure_interval_s=10"]), 1)
    )
    failed = []
    for _ in range(40):
        probe(PLAIN.target(0))
        failed.append(len(probe.routers.counters().failed_links))
    assert failed == [0] * 10 + [1] * 10 + [2] * 20


@pytest.mark.parametrize("kind", PortReply)
def test_udp_to_a_router(kind):
    router = np.flatnonzero(PLAIN.routers["port_reply"] == kind)[0]
    probe, own = Prober(PLAIN), PLAIN.addresses_of(router)
    sources = [answer and answer.responder for answer in map(probe, own)]
    expected = {PortReply.NONE: [None] * len(own), PortReply.COMMON: own[:1] * len(own)}
    assert sources == expected.get(kind, own)
    assert probe.routers.counters().tallies["requests"].sum() == len(own) * (kind != PortReply.NONE)


@pytest.mark.parametrize("kind", Fragments)
def test_fragment_ids_need_a_packet_too_big(kind):
    router = np.flatnonzero((PLAIN.routers["fragments"] == kind) & PLAIN.routers["echoes"])[0]
    probe, own = Prober(PLAIN), PLAIN.addresses_of(router)[:2]
    assert probe(own[0], method=Method.BIG_ECHO).fragment_id is None
    assert probe(own[0], method=Method.TOO_BIG) is None
    assert probe(own[0], method=Method.BIG_ECHO, vantage=1).fragment_id is None
    ids = [probe(address, method=Method.BIG_ECHO).fragment_id for address in own * 4]
    if kind == Fragments.NONE:
        assert set(ids) == {None}
    else:
        assert all(0 < step < 5 for step in np.diff(ids)) == (kind == Fragments.SHARED_COUNTER)
        assert all(0 < step < 10 for step in np.diff(ids[::2])) == (kind != Fragments.RANDOM)
    assert len(probe.routers.counters().tallies) == 0


def exchange(routers, packet, now_s=0.0):
    request = read_probe(packet)
    if not (answer := routers.draft(0, *request[1:6], now_s)):
        return None, []
    style = routers.network.routers[["quirks", "salt"]][answer.router].item()
    return answer, write_replies(packet, answer, *(style if answer.router >= 0 else (0, 0)))


@pytest.mark.parametrize("transport", [UDP(dport=33434), TCP(seq=41), ICMPv6EchoRequest(data="x")])
@pytest.mark.parametrize("hop_limit", [2, 64])
def test_scapy_probes_get_replies_with_scapys_checksums(transport, hop_limit):
    source, target = text(bytes(PLAIN.vantages["address"][0])), text(having(Fate.ANSWERS)[0])
    sent = IPv6(src=source, dst=target, hlim=hop_limit, fl=5) / transport
    _, (reply,) = exchange(Routers(PLAIN), bytes(sent))
    parsed = IPv6(reply)
    assert parsed.answers(IPv6(bytes(sent)))
    delattr(parsed.payload, "chksum" if parsed.nh == 6 else "cksum")
    assert bytes(parsed) == reply


def test_a_zero_udp_checksum_is_refused():
    packet = IPv6(src="2001:db8:a::1", dst="2001:db8:f::1") / UDP(sport=24000, dport=33434)
    good = bytes(packet / b"\xc3\xf2")
    assert good[46:48] == b"\xff\xff" and read_probe(good)
    assert read_probe(good[:46] + bytes(2) + good[48:]) is None


def test_fragments_reassemble():
    source, target = bytes(PLAIN.vantages["address"][0]), having(Fate.ANSWERS)[0]
    echo = IPv6(src=text(source), dst=text(target)) / ICMPv6EchoRequest(data=b"x" * 1252)
    request = read_probe(bytes(echo))
    answer = Routers(PLAIN).draft(0, *request[1:6], 0.0)
    answer.fragment_id = 9
    pieces = write_replies(bytes(echo), answer, 0, 0)
    assert len(pieces) == 2 and max(map(len, pieces)) <= 1280
    assert defragment6([IPv6(piece) for piece in pieces])[ICMPv6EchoReply].data == b"x" * 1252


def test_the_agent_reads_from_odd_packets_what_the_simulator_is_told():
    routers, source, met = Routers(ODD), bytes(ODD.vantages["address"][0]), Quirk(0)
    for prefix, hop_limit, method in np.ndindex(len(ODD.prefixes), 25, 3):
        probe = Probe(0, Method(method), ODD.target(prefix), prefix, hop_limit + 1, 0, 0)
        answer, packets = exchange(routers, probes.build(source, KEY, probe, 77))
        if not answer:
            continue
        quirks = Quirk(int(ODD.routers["quirks"][answer.router]) if answer.router >= 0 else 0)
        met |= quirks
        read = [replies.parse(packet, source, KEY) for packet in packets]
        matched = [reply for reply in read if isinstance(reply, replies.Reply) and reply.tag == 77]
        assert len(matched) == (0 if quirks == Quirk.USELESS_QUOTE else answer.copies)
        assert quirks != Quirk.USELESS_QUOTE or set(read) == {replies.Discard.UNMATCHABLE}
        assert len(read) == answer.copies + 3 * (quirks == Quirk.STRAYS)
        assert is_identity(answer.responder) == (quirks != Quirk.ANONYMOUS)
        for reply in matched:
            for field in "outcome", "responder", "code", "quoted_hop_limit", "reply_hop_limit":
                assert getattr(reply, field) == getattr(answer, field)
            assert quirks or reply.mpls_labels == answer.mpls_labels
    undealt = Quirk.LOWERS_FIRST | Quirk.HOSTS_EXPIRE | Quirk.REFUSES_UNUSED | Quirk.CONNECTED
    assert {*met} == {*Quirk} - {Quirk.FORWARDS_EXPIRED, *undealt}


def test_the_router_after_one_that_forwards_expired_packets_answers_twice():
    forwards = ODD.routers["quirks"] == Quirk.FORWARDS_EXPIRED
    probe, twice = Prober(ODD), 0
    for prefix in range(len(ODD.prefixes)):
        path = ODD.path(0, ODD.target(prefix))
        for n, hop in enumerate(path[:-2]):
            if forwards[hop.router] and path[n + 1].address:
                answers = [probe(ODD.target(prefix), n + extra) for extra in (1, 2)]
                assert [(a.router, a.quoted_hop_limit) for a in answers] == [
                    (path[n + 1].router, left) for left in (0, 1)
                ]
                twice += 1
    assert twice
