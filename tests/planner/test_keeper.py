"""The keeper, and what shards do when one takes over from another."""

from msgspec.structs import replace

from hopfleet.core.addresses import parse
from hopfleet.core.findings import Stage
from hopfleet.core.job import Settings
from hopfleet.core.reports import Report
from hopfleet.planner.keeper import Keeper
from hopfleet.planner.news import write_news
from hopfleet.planner.notebook import to_findings
from hopfleet.planner.shard import Shard
from hopfleet.planner.tracer import MOST_NEWS_WAIT_S
from hopfleet.planner.tree import Tree
from tests.support.lab import tiny

JOB = tiny(1).job(settings=Settings(shards=2))


def addresses(kind, count):
    return [parse(f"2001:db8:{kind}:{n:x}::1") for n in range(count)]


def links(nears, fars):
    return [(near, far, 0, False) for near in nears for far in fars]


def advice(keeper, news=()):
    return keeper.exchange(Report(0, 1, 0, 0, 0, 0, list(news), {}, {}, False), 0.0, 4.0)


def caught_up(keeper):
    """Its identities after a few ticks, with news between any two."""
    for turn in range(10):
        news = links(addresses(f"c{turn}", 2), addresses(f"d{turn}", 1))
        advice(keeper, write_news({"links": news}))
        keeper.tick(0.0)
    assert not keeper.busy
    return advice(keeper).identities


def test_a_successor_that_reports_early_frees_nothing_that_its_predecessor_holds():
    keeper, hot = Keeper(JOB, 1, 0.0), bytes(16)

    def part(shard, epoch, now, demand):
        report = Report(shard, epoch, 1, 0, 0, 0, [], demand, {}, False)
        return keeper.exchange(report, now, now + 4).shares.get(hot)

    assert part(0, 1, 0.0, {hot: 1.0}) == 1
    part(0, 2, 0.1, {})
    assert part(1, 1, 0.2, {hot: 1.0}) == 0
    assert part(1, 1, 3.1, {hot: 1.0}) == 1


def test_a_new_keeper_weighs_the_saved_evidence_while_news_keeps_coming():
    a, b = addresses("a", 2)
    saved = to_findings({"links": links([a, b], addresses("b", 4))})
    identities = caught_up(Keeper(JOB, 2, 0.0, [saved]))
    assert identities.get(a, a) == identities.get(b, b)


def test_a_predecessors_wrong_guess_serves_only_until_the_evidence_is_weighed():
    a, b = addresses("a", 2)
    apart = links([a], addresses("e", 2)) + links([b], addresses("f", 2))
    keeper = Keeper(JOB, 2, 0.0, [to_findings({"links": apart, "identities": [(b, a)]})])
    assert advice(keeper).identities[b] == a
    assert not advice(keeper).weighed
    assert caught_up(keeper)[b] == b
    assert advice(keeper).weighed


def test_a_router_keeps_the_name_that_its_leases_and_tallies_go_by():
    a, b = addresses("a", 2)
    together = links([a, b], addresses("b", 4))
    for address, name in (a, b), (b, a):
        saved = to_findings({"links": together, "identities": [(address, name)]})
        identities = caught_up(Keeper(JOB, 2, 0.0, [saved]))
        assert (identities[address], identities.get(name, name)) == (name, name)


def test_an_earlier_keepers_hosts_serve_until_the_new_one_has_its_own():
    a, b, c, d = addresses("a", 4)
    shard, plain = Shard(JOB, 1, 0, 1, 0.0), advice(Keeper(JOB, 1, 0.0))

    def hosts_after(**changes):
        shard.follow(replace(plain, **changes), 0.0)
        return shard.tracer.ledger.hosts

    assert hosts_after(host_cursor=1, hosts={a: d}) == {a: d}
    assert hosts_after(epoch=2) == {a: d}
    assert hosts_after(epoch=2, host_cursor=1, hosts={b: d}) == {b: d}
    assert hosts_after(epoch=2, host_cursor=2, hosts={c: d}) == {b: d, c: d}


def test_searches_wait_for_a_new_keeper_but_not_for_ever():
    plain = advice(Keeper(JOB, 1, 0.0))

    def waited_s(advised_from_s):
        shard, now = Shard(JOB, 1, 0, 1, 0.0), 2.0
        shard.tick(now, now)
        search = shard.tracer.tasks.spawn(shard.tracer.fresh_news())
        while not search.done:
            shard.tick(now := now + 0.25, now)
            if now >= advised_from_s:
                shard.follow(plain, now)
        return now

    assert 5 <= waited_s(5) < 7
    assert MOST_NEWS_WAIT_S <= waited_s(60) < MOST_NEWS_WAIT_S + 2


def test_no_tree_grows_before_its_shard_has_the_others_news():
    shard, plain = Shard(JOB, 1, 0, 2, 0.0), advice(Keeper(JOB, 1, 0.0))
    tree = Tree(shard.tracer, 0, 0)
    shard.plan.forest.keep(shard.plan.blocks[0], tree, set(Stage), 0)
    for current in False, True:
        shard.follow(replace(plain, current=current), 0.0)
        shard.tick(0.0, 0.0)
        assert tree.ready.done == current


def test_a_successor_is_told_only_the_news_of_other_shards():
    keeper = Keeper(JOB, 1, 0.0)
    news = list(write_news({"links": links(addresses("a", 1), addresses("b", 1))}))
    advice(keeper, news)
    for shard, told in (0, []), (1, news):
        report = Report(shard, 2, 0, 0, 0, 0, [], {}, {}, False)
        assert keeper.exchange(report, 0.0, 4.0).news == told
