"""What a shard's successor still knows, in virtual time."""

import pytest

from hopfleet.core.addresses import parse
from hopfleet.core.job import Settings
from hopfleet.core.reports import Report
from hopfleet.lab.emulator.tables import Hashed
from hopfleet.lab.simulator import Conditions, Incident, Mishap
from hopfleet.planner.keeper import Keeper
from hopfleet.planner.news import write_news
from hopfleet.planner.notebook import to_findings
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
    assert len(resumed.rows("uncertain_links")) > 0.9 * len(whole.rows("uncertain_links")) > 50
    assert resumed.score.links.false_per_packet == 0


@pytest.mark.parametrize("left_s", [4, 8, 12])
def test_ends_that_a_predecessor_found_get_their_second_look(tmp_path, left_s):
    script = Script("v a", "a c", "a b c", "c d", vantages="v v", prefixes={"c": 30, "d": 60})
    _, resumed = with_and_without_crash(script.set("a", hashed=Hashed.PACKET), tmp_path, left_s)
    assert len(resumed.run.shards[0].plan.sites.confirmed) == 90
    assert resumed.score.targets.last_hops.share == 1


def test_a_successor_that_reports_early_frees_nothing_that_its_predecessor_holds():
    keeper, hot = Keeper(tiny(1).job(settings=Settings(shards=2)), 1, 0.0), bytes(16)

    def part(shard, epoch, now, demand):
        report = Report(shard, epoch, 1, 0, 0, 0, [], demand, {}, False)
        return keeper.exchange(report, now, now + 4).shares.get(hot)

    assert part(0, 1, 0.0, {hot: 1.0}) == 1
    part(0, 2, 0.1, {})
    assert part(1, 1, 0.2, {hot: 1.0}) == 0
    assert part(1, 1, 3.1, {hot: 1.0}) == 1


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


def test_a_new_keeper_weighs_the_saved_evidence_while_news_keeps_coming():
    def address(kind, n):
        return parse(f"2001:db8:{kind}:{n:x}::1")

    def links(nears, fars):
        return {"links": [(near, far, 0, False) for near in nears for far in fars]}

    ways_in = [address("a", n) for n in range(2)]
    saved = to_findings(links(ways_in, [address("b", n) for n in range(4)]))
    keeper, identities = Keeper(tiny(1).job(), 2, 0.0, [saved]), {}
    for turn in range(10):
        nears = [address("c", 2 * turn), address("c", 2 * turn + 1)]
        news = list(write_news(links(nears, [address("d", turn)])))
        report = Report(0, 1, 2, 0, 0, 0, news, {}, {}, False)
        identities = keeper.exchange(report, turn, turn + 4).identities
        keeper.tick(turn)
    assert len({identities.get(each, each) for each in ways_in}) == 1
