"""`crossing` and the filters of `diff` say what `path` says, also on long and nested branches."""

from collections import defaultdict
from itertools import pairwise, product
from random import Random

import numpy as np
import pyarrow.parquet as pq
import pytest

from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.simulator import simulate
from hopfleet.maps.changes.scope import Only
from hopfleet.maps.diff import diff
from hopfleet.maps.paths import routes
from hopfleet.maps.queries import traffic
from hopfleet.maps.queries.drains import usage
from hopfleet.maps.reader import Map

VANTAGES = 3


def branching(seed):
    """Ways of 1 to 10 routers from `core` to `join`, some of which fork and meet again."""
    random, drawing = Random(seed), Drawing(VANTAGES, seed=seed, rate=2000, burst=200)
    length = random.randint(8, 10)
    for side in "abc"[: random.randint(2, 3)]:
        hops = [f"{side}{n}" for n in range(length - random.randint(0, seed % 3))]
        hops[random.randrange(1, 5)] += f"|{side}x" * random.randint(0, 1)
        drawing.link(" ".join(["core", *hops, "join"]))
    return drawing.sites("join edge#", count=2, targets=12)


def mapped(network, directory, previous=None):
    return Map(simulate(network, network.job(), directory, previous, seed=network.seed).map_dir)


def all_paths(map_):
    pairs = product(range(VANTAGES), range(map_.manifest.targets))
    return list(routes(map_, *zip(*pairs, strict=True)))


def lists(answer):
    return [{each.name: each.pairs for each in part} for part in (answer.vantages, answer.prefixes)]


def tallied(pairs):
    names = [pair[0] for pair in pairs], [pair[1] for pair in pairs]
    return [{name: column.count(name) for name in column} for column in names]


@pytest.mark.parametrize("seed", range(6))
def test_crossing_equals_a_count_over_all_paths(tmp_path, monkeypatch, seed):
    map_ = mapped(branching(seed).network(), tmp_path)
    rows = pq.read_table(map_.directory / "interfaces.parquet").to_pylist()
    router = {row["address"]: row["router"] for row in rows}
    crossing, stepping = defaultdict(set), defaultdict(set)
    for route in all_paths(map_):
        for hop in route.hops:
            for address in hop.addresses:
                crossing[router[address]].add((route.vantage, route.prefix))
        for before, hop in pairwise(route.hops):
            for near, far in product(before.addresses, hop.addresses):
                stepping[router[near], far].add((route.vantage, route.prefix))
    own = [("purpose", "==", "map"), ("outcome", "==", "time_exceeded")]
    for row in pq.read_table(map_.directory / "hops.parquet", filters=own).to_pylist():
        crossing[router[row["responder"]]].add((row["vantage"], row["prefix"]))
    assert len(crossing) > 20
    for address in router:
        answer = traffic.through_router(map_, address, exact=True)
        assert lists(answer) == tallied(crossing[router[address]]), address
    for link in pq.read_table(map_.directory / "links.parquet").to_pylist():
        answer = traffic.through_link(map_, link["near"], link["far"], exact=True)
        listing = stepping[router[link["near"]], link["far"]]
        assert len(listing) <= answer.pairs <= len(listing | crossing[router[link["far"]]]), link

    monkeypatch.setattr(usage, "MAX_PATHS", 0)
    for address in router:
        estimate = traffic.through_router(map_, address)
        assert not estimate.exact
        assert estimate.pairs == pytest.approx(len(crossing[router[address]]), rel=0.3), address


def test_a_filtered_diff_has_the_gone_links_of_every_branch(tmp_path):
    drawing = Drawing(VANTAGES, rate=2000, burst=200).sites("core a|b|c|d|e|f join edge#")
    for branch in "abcde":
        drawing.reroute(f"core {branch} join", "core spare join", at_s=1e6)
    before = after = drawing.network()
    for link in np.unique(before.failures["link"]).tolist():
        after = after.without_link(link)
    old = mapped(before, tmp_path / "1")
    new = mapped(after, tmp_path / "2", old.directory)
    gone, route = diff(old, new).gone.links, all_paths(old)[0]
    listed = {address for hop in route.hops for address in hop.addresses}
    on_path = [link for link in gone if {link.near.address, link.far.address} <= listed]
    assert len(on_path) > 2
    for only in Only(route.vantage), Only(route.vantage, route.prefix):
        assert diff(old, new, only=only).gone.links == on_path
    assert diff(old, new, only=Only(target=route.prefix)).gone.links == gone
    for link in on_path:
        assert diff(old, new, only=Only(router=link.far.address)).pairs_compared == VANTAGES * 10
