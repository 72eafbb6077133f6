"""Rounds that start from the last map: they publish only what they have proved themselves."""

from dataclasses import replace

import numpy as np
import pytest

from hopfleet.budget.keeper.keeper import Keeper
from hopfleet.core.arrays import texts
from hopfleet.core.job import Settings, Targets
from hopfleet.lab.emulator import evolve
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Fate, Source
from hopfleet.lab.simulator import simulate
from hopfleet.maps.paths import routes
from hopfleet.maps.reader import Map
from hopfleet.planner import constants
from hopfleet.planner.paths.membership import places
from hopfleet.shard.shard import SPARE_SHARD_FROM
from tests.support.lab import tiny
from tests.support.scripted import Round, Script

ATTACHING = {"agents": 20, "prefixes": 400}  # enough vantages for trees to have bases


def two_rounds(tmp_path, network, later, **settings):
    job = network.job(settings=Settings(**settings))
    cold = Round(network, job, tmp_path / "cold")
    return cold, Round(later, job, tmp_path / "warm", previous_map=cold.run.map_dir)


@pytest.mark.parametrize("shards", [1, 2, SPARE_SHARD_FROM])
def test_an_unchanged_network_is_mapped_as_well(tmp_path, shards):
    network = tiny(1, **ATTACHING)
    cold, warm = two_rounds(tmp_path, network, network, shards=shards)
    warm.check_promises()
    assert warm.score.links.recall.share > cold.score.links.recall.share - 0.01
    assert warm.run.score.paths.accuracy.share > cold.run.score.paths.accuracy.share - 0.02


@pytest.mark.parametrize("seed", [2, 3])
def test_paths_follow_a_network_that_has_changed_a_great_deal(tmp_path, seed):
    network = tiny(seed, changed_routes=1.0, changed_links=0.1, multihomed=1.0, **ATTACHING)
    _, warm = two_rounds(tmp_path, network, evolve(network))
    assert warm.score.load.overruns == warm.score.links.false == 0
    assert warm.score.targets.last_hops.share == 1
    assert warm.score.links.recall.share > 0.99
    assert warm.score.paths.accuracy.share > 0.95


def test_every_link_and_every_hop_of_a_path_answered_in_this_round(tmp_path):
    network = tiny(4, changed_links=0.2, **ATTACHING)
    _, warm = two_rounds(tmp_path, network, evolve(network))
    answered = {row["responder"] for row in warm.rows("hops")}
    assert {row[end] for row in warm.rows("links") for end in ("near", "far")} <= answered
    vantages, prefixes = np.divmod(np.arange(20 * 400), 400)
    paths = routes(Map(warm.run.map_dir), vantages, prefixes)
    assert {a for route in paths for hop in route.hops for a in hop.addresses} <= answered


def _with_link_down(script, near, far):
    edges, (near, far) = script.network.edges, map(script.names.index, (near, far))
    edges["redundant"] = True
    return script.network.without_link(
        edges["link"][(edges["near"] == near) & (edges["far"] == far)][0]
    )


@pytest.mark.parametrize("appears", [True, False])
def test_a_branch_that_comes_or_goes_does_so_in_the_map(tmp_path, appears):
    script = Script("v a", "a b d", "a c d", "d e", vantages="v v v", prefixes={"e": 20})
    networks = [script.network, _with_link_down(script, "a", "c")]
    before, after = networks[::-1] if appears else networks
    cold = Round(before, before.job(), tmp_path / "cold", script.names)
    warm = Round(after, after.job(), tmp_path / "warm", script.names, previous_map=cold.run.map_dir)
    assert ({"a c", "c d"} <= warm.check_promises().links()) == appears
    assert ({"a c", "c d"} <= cold.links()) != appears
    assert warm.score.paths.accuracy.share == 1


def test_and_so_do_new_ones_that_one_pair_each_takes(tmp_path):
    drawing = Drawing(1).sites("core a# b#|new# edge#", 30, 1, [Fate.DARK])
    before = after = drawing.network()
    edges = after.edges
    edges["redundant"] = True
    for link in edges["link"][np.isin(edges["far"], drawing.routers("new#"))]:
        before = before.without_link(link)
    cold = Round(before, before.job(), tmp_path / "cold", drawing.names)
    assert not any("new" in link for link in cold.links())
    warm = Round(after, after.job(), tmp_path / "warm", previous_map=cold.run.map_dir)
    assert warm.score.links.recall.share == 1


def test_no_path_keeps_a_vanished_link_into_a_loopback(tmp_path):
    branches = [f"a b{n} d" for n in range(3)]
    script = Script("v a", *branches, "d e", vantages="v " * 12, prefixes={"e": 20})
    before = script.set("d", source=Source.LOOPBACK).network
    cold = Round(before, before.job(), tmp_path / "cold", script.names)
    for gone in "b0", "b1", "b2":
        after, last = _with_link_down(script, gone, "d"), cold.run.map_dir
        warm = Round(after, after.job(), tmp_path / gone, script.names, previous_map=last)
        assert warm.score.paths.accuracy.share == 1


def test_targets_and_vantages_may_be_new(tmp_path):
    network = tiny(5, **ATTACHING)
    job = network.job()
    half = Targets(*(column[::2] for column in vars(job.targets).values()))
    part = replace(job, targets=half, vantages=job.vantages[:-3])
    cold = simulate(network, part, tmp_path / "cold")
    warm = Round(network, job, tmp_path / "warm", previous_map=cold.map_dir).check_promises()
    assert warm.score.targets.last_hops.share == 1
    assert warm.score.paths.accuracy.share > 0.95


def test_links_are_seen_again_by_their_old_flows_and_proved_anew(tmp_path):
    script = Script("v a b c d", vantages="v v v", prefixes={"d": 20})
    network = script.network
    cold = Round(network, network.job(), tmp_path / "cold", script.names)
    warm = Round(
        network, network.job(), tmp_path / "warm", script.names, previous_map=cold.run.map_dir
    )

    def probes(round):
        return {(r["vantage"], r["target"], r["flow"], r["hop_limit"]) for r in round.rows("hops")}

    last = Map(cold.run.map_dir)
    passages = last.index.passages
    vantages = [last.vantages[vantage].name for vantage in passages.vantage]
    replayed = zip(vantages, texts(passages.target), passages.flow, passages.hop, strict=True)
    assert len(vantages) >= 4
    assert set(replayed) <= probes(warm)
    assert warm.check_promises().links() == cold.links()
    assert cold.run.shards[0].prober.counters["prove"] > 0
    assert warm.run.shards[0].prober.counters["prove"] > 0


def test_a_shortcut_that_appears_replaces_a_path_whose_links_all_remain(tmp_path):
    chains = "v a", "a b", "b c", "c d", "d e", "a d", "w b", "b x", "c y"
    script = Script(*chains, vantages="v v w", prefixes={"e": 20, "x": 5, "y": 5})
    before, after = _with_link_down(script, "a", "d"), script.network
    cold = Round(before, before.job(), tmp_path / "cold", script.names)
    warm = Round(after, after.job(), tmp_path / "warm", script.names, previous_map=cold.run.map_dir)
    assert (cold.path(), warm.path()) == ("v a b c d e", "v a d e")
    assert warm.score.paths.accuracy.share == 1


def test_branches_and_aliases_last_through_a_whole_rotation(tmp_path):
    network = tiny(6, prefixes=120)
    rounds = [Round(network, network.job(), tmp_path / "0")]
    for number in range(1, constants.ROTATION + 2):
        last = rounds[-1].run.map_dir
        rounds.append(Round(network, network.job(), tmp_path / str(number), previous_map=last))
    cold, warm = rounds[0].score, rounds[-1].score
    assert warm.links.recall.share > cold.links.recall.share - 0.01
    assert warm.paths.branch_recall.share > cold.paths.branch_recall.share - 0.03
    assert warm.aliases.recall_with_signal.share > cold.aliases.recall_with_signal.share - 0.03


def test_targets_need_no_origin(tmp_path):
    network = tiny(1, **ATTACHING)
    job = network.job(asn=False)
    cold = simulate(network, job, tmp_path / "cold")
    warm = Round(network, job, tmp_path / "warm", previous_map=cold.map_dir).check_promises()
    assert warm.score.paths.accuracy.share > 0.95


def test_a_tail_has_its_steps_from_before_the_ingresses(tmp_path, monkeypatch):
    monkeypatch.setitem(places.EFFORT, places.Part.OUTER, (0, 0, 0))  # so that they are one class
    # Toward y, paths leave x's at b, further out than any guess puts the ingress.
    chains = "v a b", "b c d e f g x", "b h i j k l y"
    script = Script(*chains, vantages="v v v", prefixes={"x": 30, "y": 10})
    network = script.network
    cold = Round(network, network.job(), tmp_path / "cold", script.names)
    warm = Round(
        network, network.job(), tmp_path / "warm", script.names, previous_map=cold.run.map_dir
    )
    for round in cold, warm:
        assert (round.path(0, 0), round.path(0, 39)) == ("v a b c d e f g x", "v a b h i j k l y")


def test_a_new_way_out_of_a_router_leaves_the_branches_before_it(tmp_path):
    branches = [f"a b{n} c" for n in range(8)]
    chains = "v a", *branches, "c d", "d e", "d f", "d g", "g f"
    script = Script(*chains, vantages="v v v", prefixes={"e": 20, "f": 20})
    before, after = _with_link_down(script, "d", "f"), script.network
    cold = Round(before, before.job(), tmp_path / "cold", script.names)
    warm = Round(after, after.job(), tmp_path / "warm", script.names, previous_map=cold.run.map_dir)
    assert "d f" in warm.links() - cold.links()
    assert warm.score.paths.accuracy.share == warm.score.paths.branch_recall.share == 1


def test_a_keeper_starts_with_the_identities_and_hosts_of_the_last(tmp_path, monkeypatch):
    network = tiny(1, **ATTACHING)
    job = network.job(inventory=False)
    cold = simulate(network, job, tmp_path / "cold")
    monkeypatch.setattr(Map, "findings", None)  # weighing them again takes too long
    before = cold.keeper.calendar.routers
    after = Keeper(job, 1, 0.0, previous=cold.map_dir).calendar.routers
    tied = [(a, each.router.identity) for a, each in before.items() if a != each.router.identity]
    assert len(tied) > 20
    assert all(after[a].router.whole is after[b].router.whole for a, b in tied)
    table = Map(cold.map_dir).index.identities
    assert (table.host != np.arange(len(table.host))).any()
