"""Paths that are whole and right where some routers make that hard."""

from itertools import product

import pytest

from hopfleet.core.job import Budget, Settings
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Fate, Hashed, Source
from hopfleet.maps.explain import detailed_route
from hopfleet.maps.paths import routes
from hopfleet.maps.reader import Map
from tests.planner.test_path_ends import play

seeds = pytest.mark.parametrize("seed", range(3))


@seeds
def test_every_hop_of_a_watched_path_is_measured(tmp_path, seed):
    drawing = Drawing(seed=seed).sites("core a|b|c|d quiet mid e#|f# edge#", 3, targets=40)
    pairs = tuple(product(range(3), range(0, 120, 7)))
    drawing.set("quiet", silent=True)
    result = play(drawing, tmp_path, seed, watched=pairs, settings=tight(seed))
    map_ = Map(tmp_path)
    for route in routes(map_, *zip(*pairs, strict=True)):
        detailed = detailed_route(map_, route.vantage, route.prefix)
        for hops in route.hops, detailed.hops:
            assert [hop.evidence for hop in hops] == ["measured"] * 4 + ["silent"] + [
                "measured"
            ] * 3
    assert result.score.paths.accuracy.share == 1


def tight(seed):
    """Few optional probes, or every pair would measure all its branches anyway."""
    return Settings(budget=Budget(20, 10), seed=seed)


def beside_link_local(chain, out, seed=0):
    drawing = Drawing(seed=seed).sites(chain, 3).set("X#", answers_from="fe80::1")
    return play(drawing.set("quiet#", silent=True), out, seed)


@seeds
@pytest.mark.parametrize("chain", ["core quiet0 X0 agg# edge#", "core X0 quiet0 agg# edge#"])
def test_a_silent_router_beside_one_without_an_identity_costs_no_hop(tmp_path, seed, chain):
    assert beside_link_local(chain, tmp_path, seed).score.paths.accuracy.share == 1


@seeds
def test_a_silent_router_before_a_last_hop_without_an_identity_misses_no_gate(tmp_path, seed):
    paths = beside_link_local("core agg# quiet# X#", tmp_path, seed).score.paths
    assert paths.accuracy.share > 0.95
    assert paths.accuracy.part + paths.unknown == paths.accuracy.whole


def test_a_silent_router_between_two_that_answer_from_one_address(tmp_path):
    result = beside_link_local("core X0 quiet0 X1 agg# edge#", tmp_path)
    assert result.score.paths.accuracy.share == 1


@seeds
def test_each_vantage_has_a_whole_flow_past_a_per_packet_balancer(tmp_path, seed):
    drawing = Drawing(8, seed=seed)
    for branch in "a", "b", "c":
        drawing.link(f"core {branch}1 {branch}2 {branch}3 {branch}4 join")
    drawing.sites("join agg# edge#", 2, targets=150).set("core", hashed=Hashed.PACKET)
    assert play(drawing, tmp_path, seed, settings=tight(seed)).score.paths.accuracy.share == 1


@seeds
def test_a_path_to_a_loop_does_not_end_at_an_egress_on_the_way(tmp_path, seed):
    """Its address and the next router's are the two ends of one link, as a loop's are."""
    drawing = Drawing(seed=seed).sites("core out far agg# edge#", 4, targets=6)
    drawing.sites("core out far agg# edge#", 2, targets=2, fates=[Fate.LOOP])
    drawing.set("out", source=Source.TO_DESTINATION)
    assert play(drawing, tmp_path, seed).score.paths.accuracy.share == 1


@pytest.mark.parametrize("seed", [0, 2])
def test_no_tree_leads_from_an_address_to_itself(tmp_path, seed):
    """Behind uneven per-packet branches, one address answers a flow at two hops in a row."""
    drawing = Drawing(4, seed=seed).link("core join a b c d").link("core side join")
    drawing.sites("d agg# edge#", 10, targets=3).set("core", hashed=Hashed.PACKET)
    play(drawing.set("join", source=Source.LOOPBACK), tmp_path, seed)
    steps = Map(tmp_path).findings("onward").to_pylist()
    assert steps and not [step for step in steps if step["near"] == step["far"]]
