"""Paths end where their own prefix does, and as far away."""

from dataclasses import replace
from itertools import product

import pytest

from hopfleet.core.job import Settings
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Fate, Filter
from hopfleet.maps.paths import routes
from hopfleet.maps.queries.questions import watched
from hopfleet.maps.reader import Map
from hopfleet.planner.paths.membership import places
from tests.support.known import known_issue
from tests.support.scripted import Round


def play(drawing, out, seed=0, *, one_origin=False, **changes):
    network = drawing.network()
    if one_origin:
        network.routes["asn"] = network.routes["asn"][0]
    job = replace(network.job(settings=Settings(seed=seed)), **changes)
    return Round(network, job, out, drawing.names, seed=seed).check_promises()


def two_cores(seed):
    """Even vantages are at c0, and odd ones at c1."""
    drawing = Drawing(6, "gw# up#", seed)
    for n in range(6):
        drawing.link(f"up{n} c{n % 2}")
    return drawing


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("is_balanced", [False, True])
def test_a_prefix_that_ends_at_two_sites_leads_no_prefix_of_one(tmp_path, seed, is_balanced):
    if is_balanced:
        drawing = Drawing(6, seed=seed).link("core pe east|west")
        wall = "east|west wall"
    else:
        drawing = two_cores(seed).link("c0 p0 east").link("c1 p1 west")
        drawing.link("c0 long0 far0 p1").link("c1 long1 far1 p0")
        wall = "east|west wall"
    drawing.sites(wall, targets=1, fates=[Fate.ANSWERS]).set("wall", silent=True)
    drawing.sites("east", targets=4, fates=[Fate.DARK]).sites("west", targets=4, fates=[Fate.DARK])
    network = drawing.network()
    if not is_balanced:  # each core takes the nearer site toward the wall
        names = drawing.names
        distances = network.distances.reshape(len(names), len(names))
        far = distances.max()
        distances[names.index("wall"), [names.index("long0"), names.index("long1")]] = far
    drawing.network = lambda: network
    result = play(drawing, tmp_path, seed, one_origin=True)
    ends = [{result.path(v, prefix).split()[-1] for v in range(6)} for prefix in range(1, 9)]
    assert ends == [{"east"}] * 4 + [{"west"}] * 4


@pytest.mark.parametrize("fate", [Fate.DARK, Fate.ANSWERS, Fate.UNREACHABLE])
@pytest.mark.parametrize("count", [6, 8])
def test_paths_cross_as_long_a_silence_as_the_census(tmp_path, count, fate):
    silent = " ".join(f"s{n}" for n in range(count))
    drawing = Drawing().sites(f"core in {silent} border edge", targets=4, fates=[fate])
    result = play(drawing.set("s#", silent=True), tmp_path)
    assert result.path(1, 2) == f"gw1 up1 core in {'* ' * count}border edge"
    assert result.score.paths.accuracy.share == result.score.links.recall.share == 1


@pytest.mark.parametrize("seed", range(2))
def test_a_watched_pair_has_the_path_that_was_measured(tmp_path, monkeypatch, seed):
    monkeypatch.setitem(places.EFFORT, places.Part.OUTER, (0, 0, 0))  # so that it is missed
    drawing = Drawing(4, seed=seed).sites("core usual1 usual2 usual3 border edge", targets=60)
    drawing.sites("core a b hidden c d border2", targets=1, fates=[Fate.DARK])
    result = play(
        drawing.set("hidden", silent=True), tmp_path, seed, one_origin=True, watched=((1, 60),)
    )
    assert result.path(1, 60) == "gw1 up1 core a b * c d border2"
    assert {"core a", "b * c"} <= result.links()
    assert {result.path(v, 7).partition("core ")[2] for v in range(4)} == {
        "usual1 usual2 usual3 border edge"
    }
    [path] = watched(Map(tmp_path)).paths
    assert (path.hops, path.unmeasured) == (9, [])


@pytest.mark.parametrize("address", ["fe80::1", "fd00::1", "::ffff:10.0.0.1"])
def test_last_hops_without_an_identity_each_get_their_own_way(tmp_path, address):
    drawing = Drawing().sites("core border agg# edge#", 3, targets=4)
    result = play(drawing.set("edge#", answers_from=address), tmp_path, one_origin=True)
    assert [result.path(1, prefix).split()[-2] for prefix in range(12)] == [
        f"agg{prefix // 4}" for prefix in range(12)
    ]


@pytest.mark.parametrize("one_origin", [True, False])
def test_and_so_do_those_behind_one_router(tmp_path, one_origin):
    drawing = Drawing().sites("core out edge#", 4, targets=2)
    for site in range(4):
        drawing.set(f"edge{site}", answers_from=f"fd00::{site + 1}")
    result = play(drawing, tmp_path, one_origin=one_origin)
    for prefix in range(8):
        for route in routes(Map(tmp_path), range(3), [prefix] * 3):
            assert list(route.hops[-1].addresses) == [f"fd00::{prefix // 2 + 1}"]
    assert result.score.paths.accuracy.share == 1


def test_a_filter_before_one_vantage_makes_no_two_last_hops_one(tmp_path):
    drawing = Drawing(4, "gw# up# isp# core").sites("core pe border agg# edge#", 6, targets=2)
    result = play(drawing.set("isp3", filters=Filter.DROPS_PROBES), tmp_path, one_origin=True)
    assert [result.path(0, prefix).split()[-2:] for prefix in range(12)] == [
        [f"agg{prefix // 2}", f"edge{prefix // 2}"] for prefix in range(12)
    ]


def test_last_hops_that_share_some_prefixes_are_not_listed_for_all(tmp_path):
    wrong = 0
    for seed in range(6):
        drawing = Drawing(4, seed=seed).link("core pe border e0|e1|e2|e3")
        for n in range(3):
            drawing.sites(f"e{n}|e{n + 1} wall{n}", targets=3, fates=[Fate.ANSWERS])
        drawing.set("wall#", silent=True)
        result = play(drawing, tmp_path / str(seed), seed, one_origin=True)
        for vantage, prefix in product(range(4), range(9)):
            listed = {*result.path(vantage, prefix).split()[-1].split("|")}
            wrong += not listed <= {f"e{prefix // 3}", f"e{prefix // 3 + 1}"}
    assert not wrong


@known_issue("A longer branch without addresses")
def test_a_longer_branch_of_routers_without_an_identity_is_listed(tmp_path):
    drawing = Drawing(4).link("core p0 p1 out").link("core p2 p3 p4 out")
    for n in range(5):
        drawing.set(f"p{n}", answers_from=f"::ffff:10.0.0.{n}")
    result = play(drawing.sites("out border# edge#", 5, targets=5), tmp_path)
    assert result.score.paths.accuracy.share == 1
