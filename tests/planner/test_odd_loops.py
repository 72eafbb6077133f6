"""Loops in which two oddities meet."""

from collections import Counter

import pytest

from hopfleet.core.addresses import parse
from hopfleet.core.findings import Ending
from hopfleet.evidence.ends import Basis
from hopfleet.lab.emulator import SIZES, Routers
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.profiles import Profile
from hopfleet.lab.emulator.tables import Fate, Hashed, PortReply, Quirk, Source
from tests.planner.test_loop_ends import ends, lone_loops
from tests.support.census import Count

COMMON = {"echoes": True, "port_reply": PortReply.COMMON}


def traced(count):
    assert not count.wrong()
    return {end.hop for end in count.ends.values() if end.ending is Ending.LOOP}


def in_bundles(drawing, width):
    for site in range(40):
        drawing.widen(f"agg{site} edge{site}", width)
    return drawing


@pytest.mark.parametrize("width", [2, 8])
@pytest.mark.parametrize(
    ("edge", "hop"), [({}, 6), ({"answers_from": "fe80::1"}, 6), ({"silent": True}, 5)]
)
def test_a_rewritten_label_hides_no_first_turn(edge, hop, width):
    drawing = lone_loops().set("agg#", echoes=True).set("edge#", quirks=Quirk.ZEROES_LABEL, **edge)
    assert ends(in_bundles(drawing, width), 0) == {(Ending.LOOP, hop)}


def test_nor_does_a_reply_that_is_lost_in_that_turn():
    drawing = Drawing(loss=0.05).sites("core mid# agg# edge#", 40, 1, [Fate.LOOP])
    drawing.set("agg#", echoes=True).set("edge#", quirks=Quirk.ZEROES_LABEL)
    network = in_bundles(drawing, 4).network()
    for seed in range(3):
        assert traced(Count(network, seed=seed)) == {6}


@pytest.mark.parametrize("seed", range(8))
def test_a_loop_over_a_lossy_link_fades_and_is_still_a_loop(seed):
    drawing = Drawing(4, seed=seed, lossy_links=0.2)
    drawing.sites("core mid# agg# edge#", 6, 8, [Fate.DARK] * 6 + [Fate.ANSWERS, Fate.LOOP])
    count = Count(drawing.set("mid# agg# edge#", echoes=True).network(), seed=seed)
    assert not count.wrong() and not count.unfinished()
    assert {p for p, end in count.ends.items() if end.ending is Ending.LOOP} == {*range(7, 48, 8)}
    assert count.prober.now < 400


def test_a_first_turn_through_another_router():
    drawing = lone_loops("core mid# agg# edge#").set("mid# agg#", echoes=True)
    for site in range(40):
        drawing.link(f"mid{site} edge{site}")
    drawing.set("edge#", quirks=Quirk.ZEROES_LABEL).set("mid#", source=Source.LOOPBACK)
    count = Count(drawing.network())
    assert traced(count) == {5, 6}
    assert len(count.unfinished()) <= 2


@pytest.mark.parametrize("source", ["destination", "fe80::1"])
def test_routers_that_all_hide_behind_one_address_are_not_counted(source):
    count = Count(lone_loops().set("mid# agg# edge#", answers_from=source).network())
    assert traced(count) <= {6}


@pytest.mark.parametrize("seed", range(4))
def test_a_tight_router_that_the_loop_has_drained_is_not_silent(seed):
    drawing = Drawing(seed=seed).sites("core mid# agg# edge#", 8, 20, [Fate.LOOP])
    drawing.set("agg#", echoes=True).set("edge#", rate=5, burst=2)
    assert ends(drawing, seed) == {(Ending.LOOP, 6)}


def test_a_per_packet_balancer_in_a_loop_that_forwards_expired_packets():
    drawing = lone_loops().set("agg#", hashed=Hashed.PACKET, quirks=Quirk.FORWARDS_EXPIRED)
    assert traced(Count(in_bundles(drawing, 4).network())) <= {6}


def test_a_last_router_that_hides_its_address_after_a_silent_one():
    drawing = lone_loops().sites("core mid0", 1, 4, [Fate.DARK])
    for site in range(1, 40):
        drawing.sites(f"core mid{site}", 1, 4, [Fate.DARK])
    network = drawing.set("agg#", silent=True).set("edge#", answers_from="fd00::1").network()
    network.routes["asn"] = network.routes["asn"][0]
    assert traced(Count(network)) <= {6}


@pytest.mark.parametrize("source", ["destination", "fe80::1"])
def test_two_routers_that_hide_behind_one_address_are_told_apart_by_hop_limits(source):
    drawing = lone_loops().set("mid# edge#", answers_from=source)
    network = drawing.set("agg#", source=Source.LOOPBACK).network()
    network.routers["salt"][drawing.routers("mid#")] = 1 << 10  # its replies take a hop more
    network.routers["salt"][drawing.routers("edge#")] = 0
    assert traced(Count(network)) == {6}


@pytest.mark.parametrize(
    ("profile", "seed"),
    [
        ("plain", 1102),
        ("plain", 1107),
        ("field", 1029),
    ],
)
def test_networks_in_which_most_prefixes_loop(profile, seed):
    shape = ["looping=0.6", "prefixes=1500", "link_failures=0"]
    count = Count(Profile.named(profile, SIZES["small"], shape).network(seed), seed=seed)
    assert not count.wrong()
    assert len(count.unfinished()) < 15


def test_a_misread_loop_is_rare_and_names_its_true_last_hop_too():
    shape = ["looping=0.6", "prefixes=1500", "link_failures=0"]
    count = Count(Profile.named("field", SIZES["small"], shape).network(2113), seed=2113)
    assert len(count.wrong()) <= 1
    assert len(count.unfinished()) < 15
    for prefix in count.wrong():
        basis, routers = count.claim(prefix)
        assert basis is Basis.LIKELY
        assert count.network.prefixes["router"][prefix] in routers


def test_a_neighbours_end_does_not_outweigh_another_way_to_the_loops_last_address(monkeypatch):
    drawing = Drawing().sites("core hub b c", 1, 1, [Fate.LOOP])
    drawing.sites("core hub b", 1, 2, [Fate.DARK]).sites("core x", 1, 1, [Fate.DARK])
    network = drawing.set("hub c", echoes=True).set("b", source=Source.LOOPBACK).network()
    network.routes["asn"] = network.routes["asn"][0]
    draft, own = Routers.draft, network.addresses_of(*drawing.routers("c"))

    def through_x(self, vantage, method, target, label, ports, hop, sent_s):
        if target in own:
            target, hop = (network.target(3), hop) if hop <= 4 else (target, hop + 1)
        return draft(self, vantage, method, target, label, ports, hop, sent_s)

    monkeypatch.setattr(Routers, "draft", through_x)
    assert not Count(network).wrong()


def test_a_reply_by_a_rare_shortcut_does_not_begin_the_loop(monkeypatch):
    """A per-packet branch that is two hops shorter takes each flow's first probe to `mid`, and
    every tenth after it."""
    drawing = Drawing().sites("core far mid agg edge", 1, 1, [Fate.LOOP])
    network = drawing.set("far agg", **COMMON).set("agg", source=Source.TO_SOURCE).network()
    draft, asked = Routers.draft, Counter()

    def short_at_first(self, vantage, method, target, label, ports, hop, sent_s):
        if (target, hop) == (network.target(0), 5):
            hop += 2 * (asked[vantage, label] % 10 == 0)
            asked[vantage, label] += 1
        return draft(self, vantage, method, target, label, ports, hop, sent_s)

    monkeypatch.setattr(Routers, "draft", short_at_first)
    assert traced(Count(network)) <= {5, 7}


def test_an_address_of_a_wide_per_packet_bundle_is_not_taken_for_the_way_in():
    drawing = lone_loops().set("agg#", hashed=Hashed.PACKET, source=Source.TO_DESTINATION)
    count = Count(in_bundles(drawing.set("agg# edge#", **COMMON), 8).network())
    assert traced(count) == {6}


def test_a_router_that_hides_its_address_on_one_side_gives_no_false_last_hop(monkeypatch):
    drawing = Drawing().sites("core pe# edge#", 4, 2, [Fate.LOOP])
    draft, hiding = Routers.draft, drawing.routers("pe#")

    def as_6pe(self, vantage, method, target, label, ports, hop_limit, sent_s):
        answer = draft(self, vantage, method, target, label, ports, hop_limit, sent_s)
        if answer and answer.router in hiding and hop_limit == 4:
            answer.responder = parse(f"::ffff:10.0.0.{answer.router}")
        return answer

    monkeypatch.setattr(Routers, "draft", as_6pe)
    ends = Count(drawing.network()).ends.values()
    assert {(end.ending, end.hop) for end in ends} == {(Ending.LOOP, 5)}
