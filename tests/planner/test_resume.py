"""What a shard's successor still knows, in virtual time."""

import pytest

from hopfleet.core.addresses import parse
from hopfleet.lab.emulator.tables import Hashed
from hopfleet.lab.simulator import Conditions, Incident, Mishap
from hopfleet.planner import spanning
from hopfleet.planner.multipath import Branches
from hopfleet.planner.stitch import take_up
from tests.support.lab import tiny
from tests.support.scripted import Round, Script


def with_and_without_crash(script, directory, left_s):
    network = script.network
    whole = Round(network, network.job(), directory / "whole")
    crash = Conditions(incidents=(Incident(whole.run.round_s - left_s, Mishap.CRASH, "shard"),))
    resumed = Round(network, network.job(), directory / "resumed", conditions=crash)
    assert resumed.run.failovers == 1
    return whole, resumed


def test_doubts_about_a_per_packet_balancer_outlive_their_owner(tmp_path):
    branches = [f"a b{n} c{n} d" for n in range(8)]
    script = Script("v a", *branches, "d e", vantages="v v", prefixes={"e": 40})
    whole, resumed = with_and_without_crash(script.set("a", hashed=Hashed.PACKET), tmp_path, 1)
    assert len(resumed.rows("doubtful_links")) > 0.9 * len(whole.rows("doubtful_links")) > 50
    assert resumed.score.links.false == 0


@pytest.mark.parametrize("left_s", [4, 8, 12])
def test_ends_that_a_predecessor_found_get_their_second_look(tmp_path, left_s):
    script = Script("v a", "a c", "a b c", "c d", vantages="v v", prefixes={"c": 30, "d": 60})
    _, resumed = with_and_without_crash(script.set("a", hashed=Hashed.PACKET), tmp_path, left_s)
    assert len(resumed.run.shards[0].plan.sites.confirmed) == 90
    assert resumed.score.targets.last_hops.share == 1


def test_a_site_whose_prefixes_follow_another_sites_trees_is_not_sorted_again(tmp_path):
    """With no tree to test them against, that would never end."""
    network = tiny(1)
    shard = Round(network, network.job(), tmp_path / "map").run.shards[0]
    sites, (tree, *_) = shard.plan.sites, shard.plan.forest.trees.values()
    treeless = sites.site(shard.plan.blocks[0], parse("2001:db8:ffff::1"))
    sites.keep(treeless, tree.prefix + 1, tree)
    sites.relate()
    assert treeless.placed
    assert not any(treeless in kin.sites for kin in sites._kin.values())


def test_a_census_that_starts_over_sends_no_saved_probe_again(tmp_path):
    """When the shard crashes, most prefixes have drawn a silence and wait for their last hop."""
    script = Script("v a b c", vantages="v", prefixes={"c": 900})
    whole, resumed = with_and_without_crash(script, tmp_path, 15)
    assert resumed.score.targets.last_hops.share == 1
    assert resumed.run.counters.probes < whole.run.counters.probes + 100


def test_a_successor_takes_up_only_the_searches_that_were_under_way(tmp_path, monkeypatch):
    network = tiny(1)
    shard = Round(network, network.job(), tmp_path / "map").run.shards[0]
    tracer, (tree, *_) = shard.tracer, shard.plan.forest.trees.values()
    tree.forebear = tree.prefix  # so that its paths alone give it stretches
    coverage = tracer.graph.coverage
    assert not coverage.searches
    monkeypatch.setattr(coverage, "wants", lambda _: True)

    def searched(resumed):
        fars = set()

        async def top_up(_, stretch):
            fars.add(stretch.far)

        monkeypatch.setattr(Branches, "_top_up", top_up)
        tracer.tasks.spawn(Branches(tracer, tree, None).enumerate(resumed=resumed))
        tracer.tasks.run(10_000)
        tree.sightings.clear()
        return fars

    unfinished, *finished = searched(resumed=False)
    assert finished
    for far in finished:
        del coverage.searches[tree.prefix, far]
    assert searched(resumed=True) == {unfinished}


def test_a_successor_goes_on_with_the_traces_that_were_under_way(tmp_path, monkeypatch):
    first_ids = []

    async def noting(tracer, tree, vantage):
        if begun := await take_up(tracer, tree, vantage):
            trace, hop = begun
            first_ids.append(trace.results[hop].id)
        return begun

    monkeypatch.setattr(spanning, "take_up", noting)
    network = tiny(1)
    crash = Conditions(incidents=(Incident(8, Mishap.CRASH, "shard"),))
    resumed = Round(network, network.job(), tmp_path / "map", conditions=crash).check_promises()
    assert resumed.run.failovers == 1
    assert {id >> 42 for id in first_ids} == {1}  # the epoch that sent them
