"""No prefix is given the paths of a neighbour that is routed in another way.

A silent router behind a last hop gives its prefixes routes of their own.
"""

from itertools import product

import pytest

from hopfleet.builder.build import build
from hopfleet.core.addresses import parse
from hopfleet.core.job import Settings
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Fate, Source
from hopfleet.lab.simulator import Conditions, simulate
from hopfleet.lab.simulator.faults import Incident, Mishap
from hopfleet.maps.paths import routes
from hopfleet.maps.reader import Map
from hopfleet.planner import allowance
from hopfleet.planner.paths.membership import places
from hopfleet.shard.shard import Shard
from tests.planner.test_path_ends import play
from tests.support.known import known_issue
from tests.support.scripted import Round

VANTAGES = range(6)
seeds = pytest.mark.parametrize("seed", range(3))


def announce(drawing, wall, targets, way):
    """`way(vantage)` names the routers after the vantage's own two."""
    for vantage in VANTAGES:
        drawing.sites(f"up{vantage} {way(vantage)} {wall}", targets=0)
    drawing.sites(wall, targets=targets, fates=[Fate.DARK]).set(wall, silent=True)
    return [way] * targets


def wrong_pairs(drawing, ways, out, seed):
    result = play(drawing, out, seed, one_origin=True)
    return [
        (v, prefix)
        for v, (prefix, way) in product(VANTAGES, enumerate(ways))
        if result.path(v, prefix) != f"gw{v} up{v} {way(v)}"
    ]


def east(vantage):
    return f"t{vantage} c{vantage % 2} e{vantage % 2} pe border agg east"


def west(vantage):
    return f"t{vantage} c{vantage % 2} w{vantage % 2} pw gate hub west"


@seeds
def test_anycast_prefixes_among_unicast_ones_end_at_each_vantages_own_site(tmp_path, seed):
    drawing = Drawing(6, "gw# up#", seed)
    ways = announce(drawing, "wall0", 40, east) + announce(drawing, "wall1", 40, west)
    ways += announce(drawing, "wall2", 2, lambda v: west(v) if v % 2 else east(v))
    ways += announce(drawing, "wall3", 1, lambda v: east(v) if v % 2 else west(v))
    assert wrong_pairs(drawing, ways, tmp_path, seed) == []


@seeds
@pytest.mark.parametrize("last_hop", ["east", "own"])
def test_one_vantage_takes_another_upstream_toward_one_prefix(tmp_path, seed, last_hop):
    """It arrives by the same link and at the same hop."""

    def odd(vantage):
        return east(vantage).replace("t3 c1 e1", "x y z")

    drawing = Drawing(6, "gw# up#", seed)
    ways = announce(drawing, "wall0", 60, east)
    ways += announce(drawing, "wall1", 1, lambda v: odd(v).replace("east", last_hop))
    assert wrong_pairs(drawing, ways, tmp_path, seed) == []


@pytest.mark.parametrize("last_hop", ["east", "own"])
@pytest.mark.parametrize("is_taken_over", [False, True])
def test_a_late_vantage_compares_each_prefix_with_its_tree(tmp_path, last_hop, is_taken_over):
    def odd(vantage):
        return east(vantage).replace("t3 c1 e1", "x y z").replace("east", last_hop)

    drawing = Drawing(6, "gw# up#")
    ways = announce(drawing, "wall0", 30, east) + announce(drawing, "wall1", 3, odd)
    network = drawing.network()
    network.routes["asn"] = network.routes["asn"][0]
    job = network.job()
    away = Conditions(incidents=(Incident(0, Mishap.CRASH, "agent", 3, 1e6),))
    without = simulate(network, job, tmp_path / "without", conditions=away)
    if is_taken_over:

        def make_shard(job, round, index, epoch, now, _, previous):
            return Shard(job, round, index, epoch + 1, now, without.batches, previous)

        after = simulate(network, job, tmp_path / "after", make_shard=make_shard).batches
        build(job, without.batches + after, tmp_path / "map", 1, 0, 1, False)
    else:
        late = Incident(0, Mishap.CRASH, "agent", 3, 0.8 * without.round_s)
        simulate(network, job, tmp_path / "map", conditions=Conditions(incidents=(late,)))
    paths = routes(Map(tmp_path / "map"), [3] * len(ways), range(len(ways)))
    third = [{network.router_of(parse(k)) for k in path.hops[2].addresses} for path in paths]
    assert third == [{drawing.names.index(way(3).split()[0])} for way in ways]


@seeds
def test_an_origin_has_fourteen_classes(tmp_path, seed):
    drawing, ways = Drawing(6, "gw# up#", seed), []
    for n in range(14):
        ways += announce(drawing, f"wall{n}", 2, lambda _, n=n: f"core t{n} pe border agg edge")
    assert wrong_pairs(drawing, ways, tmp_path, seed) == []


@seeds
def test_a_few_prefixes_bypass_a_silent_router_before_a_loopback(tmp_path, seed):
    drawing = Drawing(6, "gw# up#", seed)
    announce(drawing, "wall0", 30, lambda _: "core s m pe border edge")
    announce(drawing, "wall1", 3, lambda _: "core b m pe border edge")
    drawing.set("s", silent=True).set("m pe border edge", source=Source.LOOPBACK)
    assert play(drawing, tmp_path, seed, one_origin=True).score.paths.accuracy.share == 1


@pytest.mark.parametrize("seed", range(6))
def test_two_routers_before_a_loopback_each_serve_their_own_last_hop(tmp_path, seed):
    drawing = Drawing(6, "gw# up#", seed)
    ways = announce(drawing, "wall0", 20, lambda _: "core pe1 border edge1")
    ways += announce(drawing, "wall1", 20, lambda _: "core pe2 border edge2")
    assert wrong_pairs(drawing.set("border", source=Source.LOOPBACK), ways, tmp_path, seed) == []


@pytest.mark.parametrize("seed", [0, 1, 7])
def test_each_prefix_lists_only_its_own_of_overlapping_last_hops(tmp_path, seed):
    drawing = Drawing(4, seed=seed).link("core pe border e0|e1|e2")
    ends = ["e0|e1"] * 40 + ["e0", "e0|e1|e2", "e1|e2"]
    for n, end in enumerate(dict.fromkeys(ends)):
        drawing.sites(f"{end} wall{n}", targets=ends.count(end))
    result = play(drawing.set("wall#", silent=True), tmp_path, seed, one_origin=True)
    for vantage, (prefix, end) in product(range(4), enumerate(ends)):
        assert {*result.path(vantage, prefix).split()[-1].split("|")} <= {*end.split("|")}


@known_issue("A prefix that differs for few vantages")
def test_a_prefix_that_differs_for_one_vantage_is_told_apart(tmp_path, monkeypatch):
    monkeypatch.setattr(allowance, "BLOCK_PROBES", 0)  # as in a large origin
    for seed in range(10):
        drawing = Drawing(6, "gw# up#", seed)
        ways = announce(drawing, "wall0", 60, east)
        ways += announce(drawing, "wall1", 1, lambda v: east(v).replace("t3 c1 e1", "x y z"))
        assert wrong_pairs(drawing, ways, tmp_path / str(seed), seed) == []


@known_issue("A stranger's silent hop")
def test_nor_does_it_get_its_neighbours_silent_hop(tmp_path, monkeypatch):
    monkeypatch.setattr(allowance, "BLOCK_PROBES", 0)  # as in a large origin
    for seed in range(10):
        drawing = Drawing(6, "gw# up#", seed)
        announce(drawing, "wall0", 60, east)
        announce(drawing, "wall1", 1, lambda v: east(v).replace("t3 c1 e1", "y c1 e1"))
        result = play(drawing.set("t3", silent=True), tmp_path / str(seed), seed, one_origin=True)
        assert "*" not in result.path(3, 60)


@known_issue("A branch of other classes")
def test_a_class_is_not_lent_a_side_of_a_diamond_that_it_never_takes(tmp_path):
    for seed in range(5):
        rest = "join r1 r2 r3 r4 r5 r6 edge#"  # the planner asks about forks near the end
        drawing = Drawing(2, seed=seed).sites(f"core fork a|b {rest}", 4, targets=2)
        drawing.sites(f"core fork a {rest}", targets=2)
        assert play(drawing, tmp_path / str(seed), seed).path(0, 8).split()[4] == "a"


def one_long_way(seed, monkeypatch):
    """Few are compared, as in a large origin. Only the last prefix's way from v1 differs."""
    monkeypatch.setattr(allowance, "BLOCK_PROBES", 0)
    drawing = Drawing(2, "gw# up#", seed)
    for wall, targets, way in ("wall0", 30, "p"), ("wall1", 1, " ".join(f"x{n}" for n in range(9))):
        drawing.sites(f"up0 q pe border edge {wall}", targets=0)
        drawing.sites(f"up1 {way} pe border edge {wall}", targets=0)
        drawing.sites(wall, targets=targets, fates=[Fate.DARK]).set(wall, silent=True)
    return drawing


@seeds
def test_a_prefix_is_told_apart_by_a_second_vantages_distance(tmp_path, monkeypatch, seed):
    monkeypatch.setattr(places, "EFFORT", dict.fromkeys(places.Part, (0, 0, 0)))
    result = play(one_long_way(seed, monkeypatch), tmp_path, seed, one_origin=True)
    assert result.path(1, 30).startswith("gw1 up1 x0 x1")


@seeds
def test_and_stays_apart_in_the_next_round(tmp_path, monkeypatch, seed):
    drawing = Drawing(6, "gw# up#", seed)
    announce(drawing, "wall0", 30, east)
    [way] = announce(drawing, "wall1", 1, lambda v: east(v).replace("t3 c1 e1", "x y z"))
    cold = play(drawing, tmp_path / "cold", seed, one_origin=True)
    assert cold.path(3, 30) == f"gw3 up3 {way(3)}"
    monkeypatch.setattr(allowance, "BLOCK_PROBES", 0)  # as in a large origin
    network = cold.run.network
    job = network.job(settings=Settings(seed=seed + 1))
    warm = Round(network, job, tmp_path / "warm", drawing.names, previous_map=cold.run.map_dir)
    assert warm.check_promises().path(3, 30) == f"gw3 up3 {way(3)}"


@seeds
def test_a_prefix_that_was_not_told_apart_claims_no_support_of_its_own(tmp_path, monkeypatch, seed):
    """Only a probe from one vantage to one of three hops would show that it differs."""
    monkeypatch.setattr(allowance, "BLOCK_PROBES", 0)  # as in a large origin
    drawing = Drawing(6, "gw# up#", seed)
    announce(drawing, "wall0", 60, east)
    [way] = announce(drawing, "wall1", 1, lambda v: east(v).replace("t3 c1 e1", "x y z"))
    result = play(drawing, tmp_path, seed, one_origin=True)
    for v, route in zip(VANTAGES, routes(Map(tmp_path), VANTAGES, [60] * 6), strict=True):
        truth = zip(route.hops, f"gw{v} up{v} {way(v)}".split(), strict=True)
        wrong = [hop for hop, true in truth if {*map(result.name, hop.addresses)} != {true}]
        assert all(hop.evidence == "inferred" for hop in wrong)
        assert not wrong or (v, wrong[0].support.scope) in [(3, "tree"), (3, "other_trees")]
