"""Loops whose last router, or its distance, is easily misread."""

import pytest

from hopfleet.core.findings import Ending
from hopfleet.evidence.ends import Basis
from hopfleet.lab.emulator import SIZES
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.profiles import Profile
from hopfleet.lab.emulator.tables import Fate, Filter, Hashed, PortReply, Quirk, Source
from tests.support.census import Count
from tests.support.known import known_issue
from tests.support.scripted import Round

SEEDS = range(6)


def loops(seed, chain="core mid# agg# edge#"):
    return Drawing(seed=seed).sites(chain, 8, targets=4, fates=[Fate.LOOP])


def ends(drawing, seed):
    count = Count(drawing.network(), seed=seed)
    assert not count.wrong()
    return {(end.ending, end.hop) for end in count.ends.values()}


@pytest.mark.parametrize("chain", ["core agg# edge#", "core mid# agg# edge#"])
def test_a_loop_through_a_silent_router_is_placed_at_its_first_turn(chain):
    drawing = loops(0, chain).set("edge#", silent=True).set("agg#", source=Source.LOOPBACK)
    assert ends(drawing, 0) == {(Ending.LOOP, len(chain.split()) + 1)}


@pytest.mark.parametrize("seed", SEEDS)
def test_a_loop_over_links_that_take_turns(seed):
    drawing = loops(seed).set("agg#", hashed=Hashed.PACKET)
    for site in range(8):
        drawing.widen(f"agg{site} edge{site}", 2)
    assert ends(drawing, seed) == {(Ending.LOOP, 6)}


def test_loops_on_real_operators_graphs():
    shape = ["looping=0.3", "prefixes=1500"]
    count = Count(Profile.named("operators", SIZES["small"], shape).network(8), seed=8)
    assert not count.wrong()
    assert len(count.unfinished()) <= 3


@pytest.mark.parametrize("seed", [2, 14, 25, 30])
def test_loops_beside_hubs_and_triangles(seed):
    shape = ["looping=0.3", "prefixes=1500"]
    count = Count(Profile.named("operators", SIZES["small"], shape).network(seed), seed=seed)
    assert not count.wrong()
    assert len(count.unfinished()) <= 3


def lone_loops(chain="core mid# agg# edge#", seed=0):
    """No other prefix shows which router is the last."""
    return Drawing(seed=seed).sites(chain, 40, targets=1, fates=[Fate.LOOP])


@pytest.mark.parametrize("answers", [{"port_reply": PortReply.PROBED}, {"echoes": True}])
@pytest.mark.parametrize(("silent", "hop"), [("mid#", 6), ("edge#", 5), ("mid# edge#", 5)])
def test_a_lone_loop_beside_silent_routers_is_read(answers, silent, hop):
    drawing = lone_loops().set("agg#", **answers).set(silent, silent=True)
    assert ends(drawing, 0) == {(Ending.LOOP, hop)}


LOOPBACK, EGRESS = {"source": Source.LOOPBACK}, {"source": Source.TO_DESTINATION}
SILENT = {"silent": True}


@pytest.mark.parametrize(
    ("guard", "hiding"),
    [
        ("up#", LOOPBACK),
        ("core", LOOPBACK),
        ("up#", SILENT),
    ],
)
def test_a_loop_behind_a_hidden_ingress_where_routers_cannot_be_probed(guard, hiding):
    count = Count(lone_loops().set("agg#", **hiding).set(guard, filters=Filter.GUARDS).network())
    assert not count.wrong()
    assert len(count.unfinished()) < 20


@pytest.mark.parametrize(("guard", "hiding"), [("core", SILENT), ("up#", EGRESS)])
def test_a_hidden_ingress_that_gives_a_plain_loops_packets_names_both_readings(guard, hiding):
    count = Count(lone_loops().set("agg#", **hiding).set(guard, filters=Filter.GUARDS).network())
    assert 0 < len(count.wrong()) + len(count.unfinished()) < 10
    for prefix in *count.wrong(), *count.unfinished():
        basis, routers = count.claim(prefix)
        assert basis in (Basis.LIKELY, Basis.AMBIGUOUS)
        assert count.network.prefixes["router"][prefix] in routers


@known_issue("A loop that reads in two ways")
@pytest.mark.parametrize(
    ("guard", "hidden", "hiding"),
    [("core", "agg#", SILENT), ("up#", "agg#", EGRESS), ("up#", "edge#", LOOPBACK)],
)
def test_every_loop_is_read_where_routers_cannot_be_probed(guard, hidden, hiding):
    count = Count(lone_loops().set(hidden, **hiding).set(guard, filters=Filter.GUARDS).network())
    assert not count.wrong() and not count.unfinished()


def test_plain_loops_are_read_where_routers_cannot_be_probed():
    assert ends(lone_loops().set("up#", filters=Filter.GUARDS), 0) == {(Ending.LOOP, 6)}


def test_a_lone_loop_through_a_loopback_where_routers_cannot_be_probed():
    drawing = lone_loops().set("edge#", **LOOPBACK).set("up#", filters=Filter.GUARDS)
    count = Count(drawing.network())
    assert not count.wrong()
    assert count.unfinished()
    for prefix in count.unfinished():
        both = {*drawing.routers(f"edge{prefix} agg{prefix}")}
        assert count.claim(prefix) == (Basis.AMBIGUOUS, both)


@pytest.mark.parametrize(("forwarding", "hop"), [("mid#", 6), ("agg#", 6), ("edge#", 5)])
def test_a_loop_beside_a_router_that_forwards_expired_packets(forwarding, hop):
    drawing = loops(0).set("agg#", echoes=True).set(forwarding, quirks=Quirk.FORWARDS_EXPIRED)
    assert ends(drawing, 0) == {(Ending.LOOP, hop)}


def test_a_loop_whose_first_turn_takes_another_link():
    drawing = lone_loops().set("agg# edge#", echoes=True).set("edge#", quirks=Quirk.ZEROES_LABEL)
    for site in range(40):
        drawing.widen(f"agg{site} edge{site}", 4)
    assert ends(drawing, 0) == {(Ending.LOOP, 6)}


@pytest.mark.parametrize("slow", ["agg#", "edge#"])
def test_a_loop_through_a_router_that_often_answers_late(slow):
    drawing = lone_loops().set("agg# edge#", echoes=True).set(slow, quirks=Quirk.SLOW)
    assert ends(drawing, 0) == {(Ending.LOOP, 6)}


@pytest.mark.parametrize("seed", SEEDS)
def test_a_loop_behind_per_packet_branches_of_two_lengths(seed):
    drawing = loops(seed, "core fork# long# mid# agg# edge#").set("fork#", hashed=Hashed.PACKET)
    for site in range(8):
        drawing.link(f"fork{site} mid{site}")
    assert ends(drawing.set("agg#", echoes=True), seed) <= {(Ending.LOOP, 7), (Ending.LOOP, 8)}


@pytest.mark.parametrize("seed", range(4))
def test_a_tail_that_loops_shows_the_way_back_to_each_entrance(tmp_path, seed):
    drawing = Drawing(6, "gw# up#", seed).sites("in0|in1|in2 agg edge", targets=30)
    for n in range(6):
        drawing.link(f"up{n} in{n % 3}")
    for n in range(3):
        drawing.link(f"in{n} side{n} far")
    network = drawing.sites("side0 far", targets=1, fates=[Fate.LOOP]).network()
    network.routes["asn"] = network.routes["asn"][0]
    result = Round(network, network.job(), tmp_path, drawing.names, seed=seed).check_promises()
    assert {f"far side{n}" for n in range(3)} <= result.links()


@pytest.mark.parametrize("answers", [{}, LOOPBACK])
def test_no_loop_is_misread_behind_per_packet_branches_of_which_the_shortest_is_rare(answers):
    chain = "core f# p#|q#|r# g# s#|t#|u# mid# agg# edge#"
    drawing = Drawing(2).sites(chain, 100, targets=1, fates=[Fate.LOOP])
    for site in range(100):
        drawing.link(f"f{site} g{site} mid{site}")
    count = Count(drawing.set("f# g#", hashed=Hashed.PACKET).set("agg#", **answers).network())
    assert not count.wrong() and not count.misplaced()
    assert len(count.unfinished()) < 50


def test_prefixes_in_one_loop_behind_per_packet_branches_share_the_ways_to_its_routers():
    drawing = Drawing().sites("core fork long mid agg edge", targets=20, fates=[Fate.LOOP])
    drawing.link("fork mid").set("fork", hashed=Hashed.PACKET).set("agg", echoes=True)
    count = Count(drawing.network())
    assert not count.wrong() and not count.unfinished()
    assert count.prober.kinds["loop"] < 100 * 20  # unshared, each takes about 170


@pytest.mark.parametrize(("guard", "hiding"), [("core", SILENT), ("up#", EGRESS)])
def test_no_guess_at_a_loop_is_published(tmp_path, guard, hiding):
    drawing = Drawing().sites("core mid# agg# edge#", 40, targets=1, fates=[Fate.LOOP])
    network = drawing.set("agg#", **hiding).set(guard, filters=Filter.GUARDS).network()
    result = Round(network, network.job(), tmp_path, drawing.names)
    assert result.score.targets.false_last_hops == 0
    for n, row in enumerate(result.rows("destinations")):
        named = map(result.name, row["candidates"] or [row["last_hop"]])
        assert row["reason"] in (None, "ambiguous") and f"edge{n}" in named


def test_the_way_to_its_links_other_end_settles_a_loop_through_a_silent_router():
    count = Count(lone_loops().set("edge#", silent=True).network())
    assert not count.wrong()
    assert {count.claim(prefix)[0] for prefix in range(40)} == {Basis.SINGLE}


@pytest.mark.parametrize("seed", [7, 11, 12])
def test_each_branch_into_a_silent_last_hop_ends_before_its_way_back(tmp_path, seed):
    drawing = Drawing(seed=seed).sites("core hub a#|b# edge#", 2, 3, [Fate.LOOP])
    network = drawing.set("a# b# core edge# hub", echoes=True).set("edge#", silent=True).network()
    result = Round(network, network.job(), tmp_path, drawing.names, seed=seed)
    assert result.check_promises().score.paths.accuracy.share == 1
