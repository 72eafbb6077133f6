"""Two VRFs of one router, red and blue, answer from one loopback."""

from dataclasses import replace

import pytest

from hopfleet.core.job import Budget, Router
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Fate, Hashed, Source
from hopfleet.lab.simulator import Conditions
from hopfleet.lab.simulator.faults import Incident, Mishap
from hopfleet.planner.notebook import gather
from tests.planner.test_path_ends import play
from tests.support.known import known_issue
from tests.support.scripted import Round

LOOPBACK = "2001:db8:ffff::1"
ONE_LOOPBACK = known_issue("A last hop that is passed twice")


def shown(chain):
    return chain.replace("red", LOOPBACK).replace("blue", LOOPBACK)


@pytest.mark.parametrize(
    "chain",
    [
        "red blue pe# border# edge#",
        "red firewall blue pe# border# edge#",
        "core pe red blue edge#",
        "core pe red blue",
        "core pe red firewall blue",
    ],
)
def test_a_router_that_counts_as_two_hops_stands_twice(tmp_path, chain):
    drawing = Drawing(access=f"gw# up# {chain.split()[0]}").sites(chain, 3)
    result = play(drawing.set("red blue", answers_from=LOOPBACK), tmp_path)
    assert result.path(1, 15) == shown(f"gw1 up1 {chain}").replace("#", "1")
    assert result.score.paths.accuracy.share == result.score.links.recall.share == 1


def test_some_prefixes_end_at_the_first_of_the_two(tmp_path):
    drawing = Drawing().sites("core pe agg edge#", 2).sites("core pe agg red blue")
    drawing.sites("core pe agg red").set("red blue", answers_from=LOOPBACK)
    assert play(drawing, tmp_path, one_origin=True).score.paths.accuracy.share == 1


@pytest.mark.parametrize("seed", range(1, 4))
@pytest.mark.parametrize("further", ["blue", "firewall blue", "blue edge"])
@pytest.mark.parametrize("is_one_origin", [False, True])
def test_each_tree_looks_past_its_last_hop(tmp_path, seed, further, is_one_origin):
    drawing = Drawing(seed=seed).sites("core pe agg red").sites(f"core pe agg red {further}")
    drawing.set("red blue", answers_from=LOOPBACK)
    result = play(drawing, tmp_path, seed, one_origin=is_one_origin)
    assert result.score.paths.accuracy.share == 1


def test_a_successor_knows_of_it(tmp_path):
    drawing = Drawing(access="gw# up# red").sites("red blue pe# border# edge#", 3)
    network = drawing.set("red blue", answers_from=LOOPBACK).network()
    crash = Conditions(incidents=(Incident(25, Mishap.CRASH, "shard"),))
    result = Round(network, network.job(), tmp_path, conditions=crash).check_promises()
    assert (result.run.failovers, result.score.paths.accuracy.share) == (1, 1)


def test_a_router_behind_per_packet_branches_of_two_lengths_is_not_taken_for_one(tmp_path):
    drawing = Drawing().link("core a b join").link("core c join").sites("join agg# edge#", 3)
    network = drawing.set("core", hashed=Hashed.PACKET).network()
    result = Round(network, network.job(), tmp_path)
    assert not len(gather(result.run.batches)["stand_ins"])


def listed_as_one(drawing, out, *groups, seed=0):
    network = drawing.network()
    inventory = [
        Router(k, tuple(a for n in drawing.routers(k) for a in network.addresses_of(n)), Budget())
        for k in groups
    ]
    job = replace(network.job(), inventory=tuple(inventory))
    return Round(network, job, out, drawing.names, seed=seed).check_promises()


@pytest.mark.parametrize("fate", [Fate.ANSWERS, Fate.DARK, Fate.UNREACHABLE])
@pytest.mark.parametrize("way", ["red# firewall# blue#", "red# blue#"])
def test_a_listed_last_hop_that_is_passed_twice_stands_twice(tmp_path, way, fate):
    drawing = Drawing(4).sites(f"core out border# {way}", 2, 4, [fate])
    result = listed_as_one(drawing, tmp_path, "red0 blue0", "red1 blue1")
    assert result.score.paths.accuracy.share == 1


@pytest.mark.parametrize("shares_a_way", [False, True])
@pytest.mark.parametrize("other", ["y1 y2", "y1"])
def test_a_listed_router_that_forwards_by_ingress_is_no_balancer(tmp_path, other, shares_a_way):
    drawing = Drawing(4, "gw# up#").link("up0|up1 red x1 x2 out").link(f"up2|up3 blue {other} out")
    drawing.sites("out border# edge#", 3, 4)
    if shares_a_way:
        drawing.sites("red|blue shared edge#", 1, 4).set("shared", source=Source.LOOPBACK)
    result = listed_as_one(drawing, tmp_path, "red blue")
    assert result.path(0, 1) == "gw0 up0 red x1 x2 out border0 edge0"
    assert result.score.paths.accuracy.share == 1, result.score.render(examples=5)


def test_some_prefixes_end_at_the_first_pass_of_a_listed_router(tmp_path):
    drawing = Drawing(4).sites("core out border red firewall blue", 1, 6)
    drawing.sites("core out border red", 1, 6)
    network = drawing.network()
    network.routes["asn"] = network.routes["asn"][0]
    drawing.network = lambda: network
    score = listed_as_one(drawing, tmp_path, "red blue").score
    assert score.paths.accuracy.share == 1, score.render(examples=5)


@known_issue("A listed router that forwards by ingress")
def test_each_of_many_ways_into_such_a_router_leads_on_by_its_own(tmp_path):
    drawing = Drawing(24, "gw# up#").link("red x1 x2 out").link("blue y1 y2 out")
    for vantage in range(24):
        drawing.link(f"up{vantage} {'red' if vantage % 3 else 'blue'}")
    drawing.sites("out border# edge#", 4, 4)
    for seed in range(4):
        result = listed_as_one(drawing, tmp_path / str(seed), "red blue", seed=seed)
        assert result.score.paths.accuracy.share == 1


def test_the_link_into_a_last_hops_distant_second_pass_is_published(tmp_path):
    drawing = Drawing(4).sites("core red a b c blue", 1, 4).set("red blue", answers_from=LOOPBACK)
    assert f"c {LOOPBACK}" in play(drawing, tmp_path).links()


@pytest.mark.parametrize("fate", [Fate.ANSWERS, Fate.DARK])
@pytest.mark.parametrize("is_listed", [True, pytest.param(False, marks=ONE_LOOPBACK)])
def test_a_silent_firewall_lies_between_a_last_hops_two_passes(tmp_path, is_listed, fate):
    drawing = Drawing(4).sites("core border red firewall blue", 1, 4, [fate])
    drawing.set("firewall", silent=True)
    if not is_listed:
        drawing.set("red blue", answers_from=LOOPBACK)
    result = listed_as_one(drawing, tmp_path, *["red blue"] * is_listed)
    assert result.score.paths.accuracy.share == 1


@pytest.mark.parametrize("is_listed", [True, pytest.param(False, marks=ONE_LOOPBACK)])
def test_or_three_boxes_that_answer(tmp_path, is_listed):
    drawing = Drawing(4).sites("core border red a b c blue", 1, 4)
    if not is_listed:
        drawing.set("red blue", answers_from=LOOPBACK)
    for seed in range(3):
        result = listed_as_one(drawing, tmp_path / str(seed), *["red blue"] * is_listed, seed=seed)
        assert result.score.paths.accuracy.share == 1
