"""Routes that change in mid-round leave no path that is partly old and partly new."""

from collections import Counter
from dataclasses import replace
from operator import itemgetter
from statistics import median

import numpy as np
import pytest

from hopfleet.core.addresses import text
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Fate, Hashed
from hopfleet.lab.simulator import Conditions
from hopfleet.lab.simulator.faults import Incident, Mishap
from hopfleet.mapfile.manifest import read_manifest
from hopfleet.maps.reader import Map
from hopfleet.planner import constants
from hopfleet.planner.checks.rerouting import Rerouting
from hopfleet.planner.notebook import gather, to_findings
from hopfleet.shard.shard import Shard
from tests.support.scripted import Round


def rerouted(at_s, seed=0):
    """The way in and its distance stay the same, so the census sees nothing."""
    drawing = Drawing(4, seed=seed).link("core a b join").sites("join agg# edge#", 12, targets=3)
    return drawing.reroute("core a b join", "core p q join", at_s)


def play(drawing, out, **options):
    network = drawing.network()
    return Round(network, network.job(), out, drawing.names, **options).check_promises()


def ways(result, prefixes=range(36)):
    return {" ".join(result.path(v, p).split()[3:5]) for v in range(4) for p in prefixes}


def tracing_s(result):
    """Until the last probe for an end or a tree. After that a round only asks again."""
    rows = (row for row in result.rows("hops") if row["step"] not in ("recheck", "sample", "alias"))
    return max(row["time"] for row in rows) - result.run.manifest.started


def retraced(result):
    """How often each prefix was."""
    return Counter(gather(result.run.batches)["retraced"]["prefix"].to_pylist())


def restarts(result):
    return max(retraced(result).values(), default=0)


@pytest.fixture(scope="module")
def searching_s(tmp_path_factory):
    """When the first trees have been spanned, and their search begins."""
    times = []

    def watch(now_s, statuses):
        times.extend(now_s for each in statuses if each.counters.get("probes_search"))

    play(rerouted(1e6), tmp_path_factory.mktemp("quiet"), progress=watch, progress_every_s=0.5)
    return times[0]


@pytest.mark.parametrize("after_s", [0, 2, 5])
def test_all_paths_take_the_new_way(tmp_path, searching_s, after_s):
    result = play(rerouted(searching_s + after_s), tmp_path)
    assert ways(result) == {"p q"}
    assert result.score.paths.accuracy.share == 1


@pytest.mark.parametrize("share", [0.2, 0.55, 0.85])
def test_a_successor_notices_or_finishes_it(tmp_path, searching_s, share):
    drawing = rerouted(searching_s + 2)
    rest_s = play(drawing, tmp_path / "whole").run.round_s - searching_s
    crash = Incident(searching_s + share * rest_s, Mishap.CRASH, "shard")
    result = play(drawing, tmp_path / "crashed", conditions=Conditions(incidents=(crash,)))
    assert (result.run.failovers, restarts(result), ways(result)) == (1, 1, {"p q"})


def test_a_change_on_the_way_to_one_last_hop_is_noticed(tmp_path):
    """No vantage's walk toward a tree goes there."""

    def drawn(at_s):
        drawing = Drawing(4).sites("core border agg# edge#", 11, targets=6)
        drawing.sites("core border in a b join far", targets=1)
        network = drawing.reroute("in a b join", "in p q join", at_s).network()
        network.routes["asn"] = network.routes["asn"][0]
        drawing.network = lambda: network
        return drawing

    result = play(drawn(0.6 * tracing_s(play(drawn(1e6), tmp_path / "quiet"))), tmp_path / "map")
    assert {result.path(v, 66).partition("core ")[2] for v in range(4)} == {
        "border in p q join far"
    }
    assert set(retraced(result)) <= {66}


def rerouted_twice(tmp_path, searching_s, share):
    """The second change comes after that share of the tracing in a round with only the first."""

    def drawn(at_s):
        return rerouted(searching_s + 2).reroute("p q join", "p x join", at_s)

    return drawn(share * tracing_s(play(drawn(1e6), tmp_path / "once")))


@pytest.mark.parametrize("share", [0.5, 0.55, 0.6, 0.8, 0.85, 0.9])
def test_a_second_change_leaves_each_path_whole_too(tmp_path, searching_s, share):
    """Only an origin whose tree was finished before it may keep the way in between."""
    result = play(rerouted_twice(tmp_path, searching_s, share), tmp_path / "map")
    changed = result.run.manifest.started + result.run.counters.changes[-1].at_s
    rows = (row for row in result.rows("hops") if row["step"] in ("span", "search"))
    later = sorted({row["prefix"] for row in rows if row["time"] > changed})
    origins = {prefix // 3 for prefix in Map(result.run.map_dir).prefix_ids(later)} if later else ()
    assert origins or share >= 0.8
    assert ways(result, [prefix for prefix in range(36) if prefix // 3 in origins]) <= {"p x"}
    assert ways(result) <= {"p q", "p x"}
    assert result.score.paths.accuracy.share == 1


def test_all_take_the_last_way_if_it_comes_before_any_tree_is_finished(tmp_path, searching_s):
    def drawn(at_s):
        return rerouted(searching_s + 2).reroute("p q join", "p x join", at_s)

    once = play(drawn(1e6), tmp_path / "once")
    rows = [row for row in once.rows("hops") if row["step"] in ("span", "search")]
    origins = Map(once.run.map_dir).prefix_ids([row["prefix"] for row in rows]) // 3
    times = np.array([row["time"] for row in rows]) - once.run.manifest.started
    first_s = min(times[origins == each].max() for each in range(12))
    for share in 0.5, 0.9:
        at_s = searching_s + 2 + share * (first_s - searching_s - 2)
        result = play(drawn(at_s), tmp_path / str(share))
        assert (ways(result), result.score.paths.accuracy.share) == ({"p x"}, 1)


def test_a_change_in_mid_repair_takes_another(tmp_path, searching_s):
    once = play(rerouted(searching_s + 2).reroute("p q join", "p x join", 1e6), tmp_path / "once")
    last = max((row for row in once.rows("hops") if row["step"] == "span"), key=itemgetter("time"))
    at_s, prefix = (
        last["time"] - once.run.manifest.started,
        Map(once.run.map_dir).prefix_ids([last["prefix"]])[0],
    )
    result = play(rerouted(searching_s + 2).reroute("p q join", "p x join", at_s), tmp_path / "map")
    assert (ways(result, [prefix]), restarts(result)) == ({"p x"}, 2)
    assert ways(result) <= {"p q", "p x"}


def last_span_s(result):
    spans = (row["time"] for row in result.rows("hops") if row["step"] == "span")
    return max(spans) - result.run.manifest.started


def test_and_so_does_a_third(tmp_path):
    times = [1e6] * 3

    def drawn():
        drawing = Drawing(4).link("core j0 a0 j1 a1 j2 a2 j3")
        for n, at_s in enumerate(times):
            drawing.reroute(f"j{n} a{n} j{n + 1}", f"j{n} b{n} j{n + 1}", at_s)
        return drawing.sites("j3 edge", 1, 8, [Fate.ANSWERS])

    for n in range(3):
        times[n] = last_span_s(play(drawn(), tmp_path / str(n)))
    result = play(drawn(), tmp_path / "map")
    assert (restarts(result), result.score.paths.accuracy.share) == (3, 1)


def test_a_link_that_fails_with_nothing_in_its_place_is_lent_to_no_later_tree(tmp_path):
    def drawn(at_s, later_s):
        drawing = Drawing(4).link("core a|b join").sites("join early", 1, 3, [Fate.ANSWERS])
        drawing.link("join c pop").sites("pop late", 1, 3, [Fate.ANSWERS])
        drawing.reroute("join c pop", "join d pop", at_s).reroute("d pop", "d e pop", later_s)
        network = drawing.network()
        edges, [core, a] = network.edges, drawing.routers("core a")
        [link] = edges["link"][(edges["near"] == core) & (edges["far"] == a)]
        edges["redundant"][edges["link"] == link] = True
        failures = np.append(network.failures, np.array([(later_s, link)], network.failures.dtype))
        drawing.network = lambda: replace(network, failures=failures)
        return drawing

    at_s = last_span_s(play(drawn(1e6, 1e6), tmp_path / "quiet"))
    once = play(drawn(at_s, 1e6), tmp_path / "once")
    result = play(drawn(at_s, last_span_s(once)), tmp_path / "map")
    assert result.path(0, 0).endswith("core a|b join early")
    assert result.path(0, 3).endswith("core b join d e pop late")
    displaced = gather(result.run.batches)["displaced"]["address"].to_pylist()
    assert "a" in {result.name(text(each)) for each in displaced}  # for trees with fewer flows


def test_a_tree_whose_route_changes_once_it_is_finished_stays_as_it_is(tmp_path):
    quiet = play(rerouted(1e6), tmp_path / "quiet")
    result = play(rerouted(tracing_s(quiet) + 5), tmp_path / "changed")
    assert result.run.counters.changes and (ways(result), restarts(result)) == ({"a b"}, 0)


@pytest.mark.parametrize("detour", ["p", "p q"])
@pytest.mark.parametrize("crash_s", [None, 25, 35])
def test_a_change_on_one_vantages_way_has_only_that_one_walk_again(tmp_path, detour, crash_s):
    drawing = Drawing(8, "gw# up# in# core").sites("core mid agg# edge#", 6, 3, [Fate.ANSWERS])
    spans = [
        row["time"]
        for row in play(drawing, tmp_path / "quiet").rows("hops")
        if row["step"] == "span"
    ]
    at_s = median(spans) - read_manifest(tmp_path / "quiet").started
    crashes = Conditions(incidents=(Incident(crash_s, Mishap.CRASH, "shard"),) * bool(crash_s))
    drawing.reroute("up0 in0 core", f"up0 {detour} core", at_s)
    result = play(drawing, tmp_path / "changed", conditions=crashes)
    joins = gather(result.run.batches)["joins"].to_pylist()
    assert {row["vantage"] for row in joins if row["head"] < 0} == {0}  # that were taken back
    assert result.score.paths.accuracy.share == 1 and (crash_s or not restarts(result))


def test_a_wide_balancer_is_no_route_change(tmp_path):
    """The sample's flows are the first to meet some of its branches."""
    drawing = Drawing(4).sites("core agg# edge#", 3, targets=20).widen("core agg0", 64)
    assert restarts(play(drawing, tmp_path)) == 0


def test_a_per_packet_balancer_is_no_route_change(tmp_path):
    drawing = Drawing(4).link("core a|b|c join").sites("join agg# edge#", 12, targets=3)
    assert restarts(play(drawing.set("core", hashed=Hashed.PACKET), tmp_path)) == 0


def test_trees_that_an_earlier_release_kept_from_its_last_map_are_traced_again(tmp_path):
    drawing = Drawing(4).link("core a b join").sites("join agg# edge#", 12, targets=3)
    stale = play(drawing, tmp_path / "stale").run.batches
    stale.append(to_findings({"kept": [(0, 0)]}))

    def resumed(job, round, index, epoch, now, saved, previous):
        return Shard(job, round, index, epoch, now, stale, previous)

    again = gather(play(drawing, tmp_path / "resumed", make_shard=resumed).run.batches)
    assert set(again["members"]["prefix"].to_pylist()) == set(range(36))


def test_only_the_blocks_behind_a_change_are_traced_again(tmp_path):
    """It comes when all have been spanned. A later block would have nothing to trace again."""

    def drawn(at_s):
        return rerouted(at_s).sites("core other# last#", 6, targets=3)

    quiet = play(drawn(1e6), tmp_path / "quiet")
    spanned = max(row["time"] for row in quiet.rows("hops") if row["step"] == "span")
    result = play(drawn(spanned - quiet.run.manifest.started + 1), tmp_path / "changed")
    assert (ways(result), set(retraced(result))) == ({"p q"}, set(range(36)))
    assert result.score.paths.accuracy.share == 1


def test_a_change_in_mid_spanning_costs_no_other_block_a_second_trace(tmp_path, searching_s):
    drawing = rerouted(searching_s + 2).sites("core other# last#", 6, targets=3)
    result = play(drawing, tmp_path)
    assert set() < set(retraced(result)) <= set(range(36))
    assert (ways(result), result.score.paths.accuracy.share) == ({"p q"}, 1)


def test_a_round_ends_though_its_routes_never_rest(tmp_path):
    drawing = Drawing(4).link("core " + " ".join(f"j{n} a{n}" for n in range(10)) + " j10")
    for n in range(10):
        drawing.reroute(f"j{n} a{n} j{n + 1}", f"j{n} b{n} j{n + 1}", 20 + 30 * n)
    result = play(drawing.sites("j10 edge#", 2, targets=3), tmp_path)
    assert 0 < restarts(result) <= constants.REPAIRS


def test_or_though_every_check_finds_a_change(tmp_path, monkeypatch):
    def check(rerouting, gains):
        for tree in gains:
            rerouting._repairer.walk_again(tree, {0})

    monkeypatch.setattr(Rerouting, "check", check)
    result = play(Drawing(4).sites("core edge", 1, 3, [Fate.ANSWERS]), tmp_path)
    assert restarts(result) == 0  # the other vantages are not walked again
    assert {result.path(v, p) for v in (1, 2, 3) for p in range(3)} == {
        f"gw{v} up{v} core edge" for v in (1, 2, 3)
    }
    assert all("?" in result.path(0, p) for p in range(3))
    assert result.run.manifest.missing.vantages.keys() == {"v000"}


def test_a_class_that_moves_after_its_last_trace_has_no_paths(tmp_path, monkeypatch):
    def check(rerouting, gains):
        rerouting._repairer.trace_again(tree for tree in gains if tree < 3)

    monkeypatch.setattr(Rerouting, "check", check)
    result = play(Drawing(4).sites("core edge#", 2, 3, [Fate.ANSWERS]), tmp_path)
    assert (restarts(result), result.run.manifest.partial) == (constants.REPAIRS, True)
    assert result.score.targets.last_hops.share == 1
    assert ["?" in result.path(0, p) for p in range(6)] == [True] * 3 + [False] * 3


def test_progress_stays_below_the_whole_while_a_part_is_traced_again(tmp_path, searching_s):
    drawing, shown = rerouted(searching_s + 2).sites("core other# last#", 12, targets=6), []
    play(
        drawing,
        tmp_path,
        progress=lambda _, statuses: shown.append(statuses[0].progress),
        progress_every_s=1,
    )
    assert max(shown) <= 1


def test_a_successor_gives_a_vantage_the_paths_that_it_missed_in_a_retrace(tmp_path, searching_s):
    drawing = rerouted(searching_s + 2)
    away = Incident(searching_s, Mishap.CRASH, "agent", 3, 1e6)
    end_s = play(drawing, tmp_path / "away", conditions=Conditions(incidents=(away,))).run.round_s
    back = Incident(searching_s, Mishap.CRASH, "agent", 3, end_s - searching_s - 1)
    incidents = back, Incident(end_s - 2, Mishap.CRASH, "shard")
    result = play(drawing, tmp_path / "back", conditions=Conditions(incidents=incidents))
    assert (result.run.failovers, ways(result)) == (1, {"p q"})
