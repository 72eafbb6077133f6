"""The keeper, and what shards do when one takes over from another."""

from hopfleet.budget.keeper.keeper import Keeper
from hopfleet.budget.keeper.news import write_news
from hopfleet.budget.keeper.reports import Cursors, Report
from hopfleet.core.addresses import parse, text
from hopfleet.core.job import Settings
from hopfleet.planner.notebook import to_findings
from tests.support.lab import tiny
from tests.support.maps import Sketch

JOB = tiny(1).job(settings=Settings(shards=2))
EPOCH = 2


def addresses(kind, count):
    return [parse(f"2001:db8:{kind}:{n:x}::1") for n in range(count)]


def links(nears, fars):
    return [(near, far, 0, False) for near in nears for far in fars]


def advice(keeper, news=(), shard=0, informed=False):
    blank = {"cursors": Cursors(), "sightings": {}, "replies": {}, "traced": False}
    report = Report(shard=shard, keeper=EPOCH, informed=informed, news=list(news), **blank)
    return keeper.exchange(report, 0.0)


def caught_up(keeper):
    """Its identities after a few ticks, with news between any two."""
    for turn in range(30):
        news = links(addresses(f"c{turn}", 2), addresses(f"d{turn}", 1))
        advice(keeper, write_news({"links": news}))
        keeper.tick(0.0)
    assert not keeper.busy
    return advice(keeper).identities


def test_a_new_keeper_weighs_the_saved_evidence_while_news_keeps_coming():
    a, b = addresses("a", 2)
    saved = to_findings({"links": links([a, b], addresses("b", 4))})
    identities = caught_up(Keeper(JOB, EPOCH, 0.0, [saved]))
    assert identities.get(a, a) == identities.get(b, b)


def test_a_predecessors_wrong_guess_serves_only_until_the_evidence_is_weighed():
    a, b = addresses("a", 2)
    apart = links([a], addresses("e", 2)) + links([b], addresses("f", 2))
    keeper = Keeper(JOB, EPOCH, 0.0, [to_findings({"links": apart, "identities": [(b, a)]})])
    assert advice(keeper).identities[b] == a
    assert keeper.busy
    assert caught_up(keeper).get(b, b) == b


def test_a_router_keeps_the_name_that_its_leases_and_tallies_go_by():
    a, b = addresses("a", 2)
    together = links([a, b], addresses("b", 4))
    for address, name in (a, b), (b, a):
        saved = to_findings({"links": together, "identities": [(address, name)]})
        identities = caught_up(Keeper(JOB, EPOCH, 0.0, [saved]))
        assert (identities[address], identities.get(name, name)) == (name, name)


def test_a_successor_is_told_only_the_news_of_other_shards():
    keeper = Keeper(JOB, EPOCH, 0.0)
    news = list(write_news({"links": links(addresses("a", 1), addresses("b", 1))}))
    advice(keeper, news)
    for shard, told in (0, []), (1, news):
        assert advice(keeper, shard=shard).news == told


def test_a_new_keeper_books_pieces_together_from_its_start(tmp_path):
    sketch, (host, *pieces) = Sketch(), addresses("a", 6)
    for piece, own in zip((host, *pieces), addresses("e", 6), strict=True):
        sketch.link([text(piece), text(own)])
        sketch.add("hosts", text(piece), text(host))
    warm = Keeper(sketch.job, EPOCH, 0.0, previous=sketch.build(tmp_path / "map").directory)
    successor = Keeper(JOB, EPOCH, 0.0, [to_findings({"hosts": [(it, host) for it in pieces]})])
    for keeper in warm, successor:
        routers = keeper.calendar.routers
        assert len({routers[piece].router for piece in pieces}) == len(pieces)
        assert {routers[piece].router.family for piece in pieces} == {routers[host].router.family}


def test_a_new_keeper_repeats_each_shards_last_offer_even_to_an_informed_shard():
    """It may have missed it, and would then wait for ever for blocks that are gone."""
    offers = [(1, spare, [], [], [], []) for spare in (5, 0)]
    keeper = Keeper(JOB, EPOCH, 0.0, [to_findings({"backlogs": offers})])
    assert advice(keeper, informed=True).news == list(write_news({"backlogs": offers[1:]}))


def test_a_growing_load_is_told_seldom_but_closely():
    keeper, (router,) = Keeper(JOB, EPOCH, 0.0), addresses("a", 1)
    routers, told = keeper.calendar.routers, set()
    routers.hottest_s = 600.0
    for replies in range(1, 1_000):
        routers.heated[router] = load_s = replies / 50
        told.add(told_s := advice(keeper).heat[router])
        assert max(load_s - 3.01, load_s / 1.51) <= told_s <= load_s
    assert len(told) < 25


def test_a_keeper_that_has_stood_by_knows_what_one_that_starts_now_would():
    a, b, c, d = addresses("a", 4)
    batches = [
        to_findings({"links": links([a, b], addresses("b", 4)), "identities": [(b, a), (d, c)]}),
        to_findings({"hosts": [(c, a)], "limits": [(a, 0, 5.0, 9), (c, 0, 7.0, 9)]}),
        to_findings({"identities": [(d, d)], "limits": [(a, 0, None, 0)]}),
    ]
    spare, fresh = Keeper(JOB, EPOCH, 0.0, stands_by=True), Keeper(JOB, EPOCH, 0.0, batches)
    for batch in batches:
        spare.follow([batch])
    spare.take_office()
    one, other = advice(spare), advice(fresh)
    assert one.identities == other.identities and one.identities[b] == a
    assert (one.news, one.hosts, one.limits) == (other.news, other.hosts, other.limits)
    rates = [[each.calendar.routers[x].router.rate for x in (a, c)] for each in (spare, fresh)]
    assert rates[0] == rates[1] and rates[0][1] <= 7 < rates[0][0]
    assert caught_up(spare) == caught_up(fresh)
