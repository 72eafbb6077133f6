"""Targets without an origin are told apart by their last hops."""

from collections import defaultdict
from dataclasses import fields, replace

import numpy as np
import pytest

from hopfleet.core.addresses import parse
from hopfleet.core.job import Settings, Targets
from hopfleet.planner.blocks import blocks_of, by_last_hop
from tests.support.lab import tiny
from tests.support.scripted import Round


def origins(*last_hops):
    return by_last_hop({n: parse(f"2001:db8:{each}") for n, each in enumerate(last_hops)})


def test_neighbouring_last_hops_of_one_network_are_one_origins():
    assert origins("a::1", "a::2", "b::1", "a::2", "a::3") == [[0, 1, 3, 4], [2]]


def test_customers_that_one_provider_has_numbered_stay_apart():
    assert origins("f::1", "a::1", "f::2") == [[0], [1], [2]]


def dealt(sizes, shards):
    """Each shard's blocks, for origins of these sizes."""
    job = tiny(4).job(settings=Settings(shards=shards))
    asn = np.repeat(np.arange(1, len(sizes) + 1), sizes)
    rows = {k.name: getattr(job.targets, k.name)[asn * 0] for k in fields(Targets)}
    job = replace(job, targets=Targets(**rows | {"asn": asn}))
    parts = [blocks_of(job, shard) for shard in range(shards)]
    assert sorted(np.concatenate([k for part in parts for k in part])) == [*range(len(asn))]
    return parts


def test_one_huge_origin_keeps_all_shards_busy():
    loads = [sum(map(len, part)) for part in dealt([200_000, *[100] * 500], 8)]
    assert max(loads) < 1.15 * np.mean(loads)


def test_added_vantages_move_no_block():
    job = tiny(4, prefixes=300, origins=30, routers=200).job(settings=Settings(shards=3))
    more = replace(job, vantages=job.vantages * 50)
    assert [*map(list, blocks_of(job, 1))] == [*map(list, blocks_of(more, 1))]


def test_shards_get_a_like_mix_of_large_and_small_origins():
    parts = dealt([5_000 // rank for rank in range(1, 2_001)], 4)
    assert sum(map(len, parts)) == 2_000
    assert max(map(len, parts)) < 1.1 * min(map(len, parts))


@pytest.mark.parametrize("shards", [1, 3])
def test_origins_that_share_an_allocation_get_trees_of_their_own(tmp_path, shards):
    network = tiny(4, prefixes=300, origins=30, routers=200)
    job = network.job(asn=False, settings=Settings(shards=shards))
    result = Round(network, job, tmp_path).check_promises()
    assert result.score.paths.accuracy.share > 0.95
    batches = result.run.batches
    trees, members = (
        dict(row.values() for batch in batches if name in batch for row in batch[name].to_pylist())
        for name in ("trees", "members")
    )
    domains, served = network.routes["domain"][network.prefixes["route"]], defaultdict(list)
    for prefix, tree in members.items():
        served[tree if trees[tree] is None else trees[tree]].append(domains[prefix])
    assert sum(len(each) for each in served.values() if len(set(each)) == 1) > 0.95 * len(domains)
