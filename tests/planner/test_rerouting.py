"""Routes that change in mid-round leave no path that is partly old and partly new."""

import pytest

from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Hashed
from hopfleet.lab.simulator import Conditions
from hopfleet.lab.simulator.faults import Incident, Mishap
from hopfleet.planner import constants
from hopfleet.planner.rerouting import Milestones
from hopfleet.shard.notebook import to_findings
from hopfleet.shard.shard import Shard
from tests.planner.test_chains import bench
from tests.support.known import known_issue
from tests.support.scripted import Round


def rerouted(at_s, seed=0):
    """The way in and its distance stay the same, so the census sees nothing."""
    drawing = Drawing(4, seed=seed).link("core a b join").sites("join agg# edge#", 12, targets=3)
    return drawing.reroute("core a b join", "core p q join", at_s)


def play(drawing, out, **options):
    network = drawing.network()
    return Round(network, network.job(), out, drawing.names, **options).check_promises()


def ways(result):
    return {" ".join(result.path(v, p).split()[3:5]) for v in range(4) for p in range(36)}


def restarts(result):
    return sum(len(batch["afresh"]) for batch in result.run.batches if "afresh" in batch)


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


def test_a_change_that_moves_few_walks_is_noticed():
    ways = {}
    prober, tracer, tree = bench(lambda flow: ways.get(flow.number, "a b c"), "c")
    milestones, flows = Milestones(tracer), [tracer.flow(tree, 0) for _ in range(500)]
    for flow in flows:
        prober.run(tracer.ask(flow, 2, (), "span"))
        milestones.add(flow)
    ways[flows[0].number] = "a x c"
    assert prober.run(milestones.find_change())


def test_a_change_on_the_way_to_one_last_hop_is_noticed(tmp_path):
    """No vantage's walk toward a tree goes there."""

    def drawn(at_s):
        drawing = Drawing(4).sites("core border agg# edge#", 11, targets=6)
        drawing.sites("core border in a b join far", targets=1)
        network = drawing.reroute("in a b join", "in p q join", at_s).network()
        network.routes["asn"] = network.routes["asn"][0]
        drawing.network = lambda: network
        return drawing

    result = play(drawn(0.6 * play(drawn(1e6), tmp_path / "quiet").run.round_s), tmp_path / "map")
    assert {result.path(v, 66).partition("core ")[2] for v in range(4)} == {
        "border in p q join far"
    }


def rerouted_twice(tmp_path, searching_s, share):
    """The second change comes after that share of a round that has only the first."""

    def drawn(at_s):
        return rerouted(searching_s + 2).reroute("p q join", "p x join", at_s)

    return drawn(share * play(drawn(1e6), tmp_path / "once").run.round_s)


@pytest.mark.parametrize("share", [0.5, 0.55, 0.6, 0.8, 0.85, 0.9])
def test_a_change_in_the_second_pass_is_noticed_too(tmp_path, searching_s, share):
    result = play(rerouted_twice(tmp_path, searching_s, share), tmp_path / "map")
    assert ways(result) == {"p x"}
    if share == 0.9:  # after the second pass has begun its trees
        assert restarts(result) == 2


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

    assert restarts(play(drawing, tmp_path / "resumed", make_shard=resumed)) == 1


@known_issue("a small route change in a long round")
def test_a_small_change_is_noticed_however_long_the_round(tmp_path, monkeypatch):
    monkeypatch.setattr(constants, "SHORT_PASSES_S", 0)
    test_a_change_on_the_way_to_one_last_hop_is_noticed(tmp_path)


def test_a_long_round_begins_again_once_at_most(tmp_path, searching_s, monkeypatch):
    monkeypatch.setattr(constants, "SHORT_PASSES_S", 0)
    monkeypatch.setattr(constants, "THIRD_PASS_S", 0)
    twice = rerouted_twice(tmp_path, searching_s, 0.9)
    assert restarts(play(twice, tmp_path / "twice")) == 1
