"""A bad forecast may cost probes, but no right answer and no overrun."""

from collections import Counter
from dataclasses import replace

import pytest

from hopfleet.core.job import Settings, Targets
from hopfleet.lab.emulator import Network
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Hashed, Source
from hopfleet.lab.simulator import simulate
from hopfleet.maps.paths import routes
from hopfleet.maps.reader import Map
from hopfleet.planner import constants
from hopfleet.planner.paths.steps import effort
from tests.support.lab import tiny
from tests.support.released import unpack
from tests.support.scripted import Round


def play(drawing, out, last=None, shards=1):
    network, previous = drawing.network(), last and last.run.map_dir
    job = network.job(settings=Settings(shards=shards))
    return Round(network, job, out, drawing.names, previous_map=previous).check_promises()


def steps(round):
    return Counter(row["step"] for row in round.rows("hops"))


def is_whole(round):
    paths = round.score.paths
    return round.score.links.recall.share == paths.accuracy.share == paths.branch_recall.share == 1


def diamonds(sides="a#|b#|c#", vantages=3):
    return Drawing(vantages).sites(f"core in# {sides} out# border# edge#", 8, targets=2)


@pytest.mark.parametrize("shards", [1, 3])
def test_an_unchanged_network_needs_hardly_more_searches(tmp_path, shards):
    cold = play(diamonds(), tmp_path / "cold", shards=shards)
    warm = play(diamonds(), tmp_path / "warm", cold, shards)
    assert is_whole(warm)
    assert steps(warm)["search"] + steps(warm)["branch"] < 1.2 * steps(cold)["search"]
    assert steps(warm)["prove"] > 0.8 * steps(cold)["prove"]


def test_branches_behind_silent_routers_and_loopbacks_are_found_again(tmp_path):
    drawing = diamonds("a#|b# c#|d#").set("b#", silent=True).set("d#", source=Source.LOOPBACK)
    cold = play(drawing, tmp_path / "cold")
    warm = play(drawing, tmp_path / "warm", cold)
    assert is_whole(warm)
    assert warm.links() >= cold.links()


def test_a_new_side_of_a_diamond_and_a_wider_bundle_are_found(tmp_path):
    cold = play(diamonds("a#|b#"), tmp_path / "cold")
    wider = diamonds("a#|b#|c#")
    for n in range(8):
        wider.widen(f"out{n} border{n}", 2)
    assert is_whole(play(wider, tmp_path / "warm", cold))


def test_what_a_round_has_missed_is_found_by_the_next(tmp_path, monkeypatch):
    drawing = Drawing().sites("core in out edge", targets=1).widen("in out", 16)
    with monkeypatch.context() as careless:
        careless.setattr(effort.Aim, "wave", lambda *_: 0)
        careless.setattr(constants, "AIMED_TRIES", 0)
        round = play(drawing, tmp_path / "0")
    assert round.score.links.recall.share < 0.8
    assert is_whole(play(drawing, tmp_path / "1", round))


def test_one_origin_that_moves_to_a_transit_of_equal_length_is_followed(tmp_path):
    def drawn(transits):
        drawing = Drawing(vantages=4)
        for each in transits:
            drawing.sites(f"core {each}in {each}out exchange pe# border# edge#", targets=1)
        return drawing

    cold = play(drawn("aaaaaabbbccc"), tmp_path / "cold")
    warm = play(drawn("caaaaabbbccc"), tmp_path / "warm", cold)
    assert warm.path() == "gw0 up0 core cin cout exchange pe0 border0 edge0"
    assert is_whole(warm)


def test_a_map_from_one_vantage_spares_a_larger_fleet_no_search(tmp_path):
    network = diamonds("a#|b#", vantages=12).set("in#", hashed=Hashed.SOURCE).network()
    job = network.job()
    cold = simulate(network, replace(job, vantages=job.vantages[5:6]), tmp_path / "cold")
    warm = Round(network, job, tmp_path / "warm", previous_map=cold.map_dir).check_promises()
    assert is_whole(warm)


def test_links_are_found_again_whose_vantage_or_target_is_gone(tmp_path):
    cold = play(diamonds(vantages=6), tmp_path / "cold")
    network = diamonds(vantages=6).network()
    job = network.job()
    seconds = Targets(*(column[1::2] for column in vars(job.targets).values()))
    job = replace(job, targets=seconds, vantages=job.vantages[:3])
    warm = simulate(network, job, tmp_path / "warm", cold.run.map_dir)

    def paths(run, vantage, prefixes):
        found = routes(Map(run.map_dir), [vantage] * 8, prefixes)
        return [[set(hop.addresses) for hop in route.hops] for route in found]

    assert paths(warm, 0, range(8)) == paths(cold.run, 0, range(1, 16, 2))


def test_another_networks_map_misleads_no_round(tmp_path):
    other = play(Drawing().sites("core x# y#|z# edge#", 8, targets=2), tmp_path / "other")
    assert is_whole(play(diamonds(), tmp_path / "warm", other))


@pytest.mark.parametrize("limit_s", [1, 12, 20, 30])
def test_a_cancelled_rounds_map_misleads_no_round(tmp_path, limit_s):
    network = tiny(2, prefixes=30, origins=6)
    cut = simulate(network, network.job(), tmp_path / "cut", limit_s=limit_s)
    assert cut.manifest.cancelled
    assert simulate(network, network.job(), tmp_path / "warm", cut.map_dir).failures() == []


@pytest.mark.parametrize("release", ["first", "second", "third"])
def test_an_earlier_releases_map_serves_as_a_forecast(tmp_path, release):
    network = Network.load(unpack(tmp_path, release) / "network")
    warm = Round(network, network.job(), tmp_path / "warm", previous_map=tmp_path / "map")
    assert steps(warm)["passage"] > 0
    assert warm.run.failures() == []


def test_every_long_way_that_a_pair_met_is_listed(tmp_path):
    network = Network.load(unpack(tmp_path, "first") / "network")
    for seed in range(10):  # most have such a pair
        run = simulate(network, network.job(), tmp_path / str(seed), tmp_path / "map", seed=seed)
        assert run.score.paths.accuracy.share == 1
