import dataclasses
import random
from collections import Counter
from itertools import pairwise, product

import pytest

from hopfleet.core.errors import InputError
from hopfleet.core.findings import Ending
from hopfleet.maps.paths import routes
from hopfleet.maps.queries import traffic
from hopfleet.maps.queries.drains import sampled_usage, usage
from hopfleet.maps.queries.questions import neighbourhood, unfinished, unseen, watched
from tests.support.maps import Sketch, ip, prefix, short


def test_a_neighbourhood_has_one_link_for_each_wire(tmp_path):
    sketch = Sketch(inventory={"core1": [2, 3, 50]})
    sketch.route(0, 0, [1, 2, 4])
    sketch.route(1, 1, [5, None, 6, 3, 4])
    sketch.route(1, 2, [5, None, 6, 3])
    sketch.link([2, 7], per_packet=True)
    map_ = sketch.build(tmp_path)
    answer = neighbourhood(map_, "core1")
    assert answer == neighbourhood(map_, ip(3))
    assert [each.address for each in answer.interfaces] == [ip(2), ip(3)]
    assert (answer.replies, answer.last_hop_of) == (3, 1)
    assert [short(link.near.address) for link in answer.incoming] == [1, 6]
    outgoing = [(short(link.far.address), link.doubt) for link in answer.outgoing]
    assert outgoing == [(4, None), (7, "per_packet")]
    for unknown in ("core9", ip(99)):
        with pytest.raises(InputError, match=unknown):
            neighbourhood(map_, unknown)


def test_unfinished_targets_are_counted_and_paged(tmp_path):
    sketch = Sketch(5)
    sketch.route(0, 0, [1, 2])
    sketch.add("ends", 1, Ending.HOP_LIMIT, 0, 2, 64, 9)
    map_ = sketch.build(tmp_path, cancelled=True)
    everything = unfinished(map_)
    assert everything.reasons == {"hop_limit": 1, "cancelled": 3}
    assert (everything.targets[0].last_hop, everything.targets[0].vantage) == (ip(9), "v2")
    page = unfinished(map_, "cancelled", limit=1, offset=1)
    assert (page.count, [target.prefix for target in page.targets]) == (3, [prefix(3)])
    assert unfinished(map_, "no_result").count == 0
    with pytest.raises(InputError, match="not a reason"):
        unfinished(map_, "dark")


def test_a_router_is_seen_through_any_alias_but_no_shared_address(tmp_path):
    sketch = Sketch(inventory={"a": [1, 50], "b": [51], "c": [52, "fe80::1"]})
    sketch.probe(0, 0, [1, 2, "fe80::1"])
    sketch.add("aliases", 2, 1, 51)
    assert [router.name for router in unseen(sketch.build(tmp_path))] == ["c"]


@pytest.fixture(scope="module")
def tangle(tmp_path_factory):
    """Random layered routes with bases, members and silent hops, and every path in them."""
    rng = random.Random(5)
    sketch = Sketch(90, 12, inventory={"core": [30, 31]})

    def stretch(first, last):
        hops = [10 * hop + rng.randrange(3) for hop in range(first, last + 1)]
        return [
            None if 0 < n < len(hops) - 1 and rng.random() < 0.2 else a for n, a in enumerate(hops)
        ]

    for tree in range(30):
        sketch.add("trees", tree, None if tree < 4 else tree % 4)
        for vantage in range(12) if tree < 4 else [rng.randrange(12)]:
            head = stretch(1, rng.randint(2, 5))
            tail = [head[-1], *stretch(len(head) + 1, 8)]
            sketch.approach(vantage, head)
            sketch.add("crossings", tree, vantage, len(head), head[-1])
            sketch.onward(tree, tail)
            sketch.link(head + tail[1:])
    for member in range(88):
        sketch.add("members", member, member if member < 30 else rng.randrange(30))
    map_ = sketch.build(tmp_path_factory.mktemp("map"))
    found = routes(map_, *zip(*product(range(12), range(90)), strict=True))
    return map_, {(r.vantage, r.prefix): [a for h in r.hops for a in h.addresses] for r in found}


def check(answer, pairs):
    assert (answer.exact, answer.pairs) == (True, len(pairs))
    assert {s.name: s.pairs for s in answer.vantages} == Counter(v for v, _ in pairs)
    assert {s.name: s.pairs for s in answer.prefixes} == Counter(p for _, p in pairs)


@pytest.mark.parametrize("router", [10, 21, 30, 42, 50, 61, 82])
def test_traffic_through_a_router_equals_that_of_all_paths(tangle, router):
    map_, paths = tangle
    own = {ip(30), ip(31)} if router == 30 else {ip(router)}
    pairs = [pair for pair, path in paths.items() if own.intersection(path)]
    assert 0 < len(pairs) < len(paths)
    check(traffic.through_router(map_, ip(router)), pairs)


def test_traffic_through_a_link_equals_that_of_all_paths(tangle):
    map_, paths = tangle
    steps = {step for path in paths.values() for step in pairwise(path)}
    for step in sorted(s for s in steps if s[0] not in (ip(30), ip(31))):
        pairs = [pair for pair, path in paths.items() if step in pairwise(path)]
        check(traffic.through_link(map_, *step), pairs)
    with pytest.raises(InputError, match="no link"):
        traffic.through_link(map_, ip(82), "core")


def test_a_pair_counts_on_every_branch_and_apart_where_it_has_no_other(tmp_path):
    sketch = Sketch(3, vantages=1)
    sketch.route(0, 0, [1, 2, 9])
    sketch.add("members", 1, 0)
    sketch.probe(0, 1, [1, 3, 9], flow=1)
    sketch.link([1, 3, 9])
    sketch.route(0, 2, [1, 5, 8])
    map_ = sketch.build(tmp_path)
    rare = traffic.through_link(map_, ip(1), ip(3), exact=True)
    assert (prefix(1) in [share.name for share in rare.prefixes], rare.sole.pairs) == (True, 0)
    usual = traffic.through_router(map_, ip(2))
    assert (usual.pairs, prefix(1) in [share.name for share in usual.sole.prefixes]) == (2, False)
    assert traffic.through_router(map_, ip(1)).sole.pairs == 3


def test_the_lists_of_traffic_are_paged_and_filtered(tangle):
    map_, _ = tangle
    counts = traffic.count_router(map_, ip(61))
    whole = traffic.listed(map_, "", counts)
    assert traffic.listed(map_, "", counts, limit=5, offset=5).prefixes == whole.prefixes[5:10]
    some = traffic.listed(map_, "", counts, match="DB8:1")
    assert some.prefixes == [share for share in whole.prefixes if "db8:1" in share.name] != []
    assert (some.prefix_count, some.pairs) == (len(some.prefixes), whole.pairs)


def test_watched_paths_in_doubt_come_first(tmp_path):
    sketch = Sketch(3)
    sketch.job = dataclasses.replace(sketch.job, watched=((0, 0), (0, 1), (1, 2)))
    sketch.route(0, 0, [1, None, 3, 4])
    sketch.add("members", 1, 0)
    sketch.add("ends", 1, Ending.DARK, 0, 0, 4, 4)
    sketch.hop(0, 1, 4, 4)
    map_ = sketch.build(tmp_path)
    answer = watched(map_)
    assert (answer.count, answer.in_doubt) == (3, 2)
    found = [(path.prefix, path.status, path.unmeasured, path.rtt_ms) for path in answer.paths]
    assert found == [
        (prefix(1), "traced", [1, 2, 3], 4.4),
        (prefix(2), "unfinished", [1], None),
        (prefix(0), "traced", [], 4.4),
    ]
    assert [path.prefix for path in watched(map_, match="V1").paths] == [prefix(2)]


def test_traffic_counts_both_reply_sources_of_a_router(tmp_path):
    sketch = Sketch(1, vantages=4)
    for vantage in range(4):
        sketch.route(vantage, 0, [1, 2, 3 + vantage % 2, 5])
    map_ = sketch.build(tmp_path)
    assert [traffic.through_router(map_, ip(reply_source)).pairs for reply_source in (3, 4)] == [
        4,
        4,
    ]


def test_a_busy_router_is_sampled_and_says_so(tangle, monkeypatch):
    map_, _ = tangle
    monkeypatch.setattr(usage, "MAX_PATHS", 100)
    monkeypatch.setattr(sampled_usage, "MAX_WALKS", 40)
    monkeypatch.setattr(sampled_usage, "MAX_WIDENED", 20)
    sampled, whole = (traffic.through_router(map_, ip(61), exact=e) for e in (False, True))
    assert (sampled.exact, whole.exact) == (False, True)
    assert sampled.pairs == pytest.approx(whole.pairs, rel=0.25)
    assert (sampled.sole.pairs > 0, sampled.sole.pairs <= sampled.pairs) == (True, True)
    assert sampled.prefix_count <= whole.prefix_count


def test_a_router_is_seen_at_its_listed_unique_local_address(tmp_path):
    sketch = Sketch(inventory={"inner": ["fd00::7"], "spare": ["fd00::8"]})
    sketch.probe(0, 0, [1, "fd00::7", 3])
    assert [router.name for router in unseen(sketch.build(tmp_path))] == ["spare"]


def test_a_drain_counts_no_pair_for_a_passage_that_its_replies_no_longer_show(tmp_path):
    sketch = Sketch(1, vantages=1)
    sketch.route(0, 0, [1, 2, 9])
    sketch.link([1, 3])
    sketch.add("passages", 1, 3, 0, 0, 0, 2, "2001:db8:1::1", 0)
    assert traffic.through_link(sketch.build(tmp_path), ip(1), ip(3)).pairs == 0
