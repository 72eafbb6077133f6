"""Shards count each other's flows."""

from hopfleet.planner.model.counts import Counts
from hopfleet.planner.model.graph import Graph
from tests.support.instant import InstantProber, address


def shard(number):
    prober, graph = InstantProber(None), Graph(1, ())
    link = graph.link(graph.interface(address("a")), graph.interface(address("b")), ())
    return Counts(prober, graph, number), link, prober.rows["crossed"]


def test_each_flow_counts_once_in_every_shard():
    (ours, our_link, our_rows), (theirs, their_link, their_rows) = shard(0), shard(1)
    for flows in 3, 2:
        our_link.cross(flows)
        ours.share([our_link])
    theirs.follow(our_rows)
    their_link.cross()
    theirs.share([their_link, their_link])
    ours.follow(our_rows + their_rows)
    assert our_link.arc.flows == their_link.arc.flows == 6


def test_flows_on_an_unknown_link_count_for_nothing():
    counts, link, _ = shard(0)
    counts.follow([(1, address("a"), address("c"), 0, 5), (1, address("b"), address("a"), 0, 5)])
    assert link.flows == 0
