"""An engineer's questions about simulated rounds, judged by the emulator's truth."""

from collections import defaultdict
from dataclasses import replace
from itertools import product

import numpy as np
import pyarrow.parquet as pq
import pytest

from hopfleet.core import addresses
from hopfleet.core.job import Settings
from hopfleet.lab.emulator import evolve
from hopfleet.lab.emulator.truth import Flows
from hopfleet.lab.simulator import simulate
from hopfleet.maps.changes.history import path_history
from hopfleet.maps.diff import diff
from hopfleet.maps.paths import routes
from hopfleet.maps.queries import traffic
from hopfleet.maps.queries.drains import subjects, usage
from hopfleet.maps.queries.questions import watched
from hopfleet.maps.reader import Map
from tests.support.lab import tiny


def network_of(seed):
    return tiny(seed, prefixes=199, silent=0.06)


def rounds(directory, *networks):
    maps = []
    for number, network in enumerate(networks):
        job = network.job(settings=Settings(seed=network.seed))
        previous = maps[-1].directory if maps else None
        run = simulate(network, job, directory / str(number), previous, seed=network.seed)
        maps.append(Map(run.map_dir))
    return maps


def routers_by_hop(flows, vantage, prefix):
    return [{step.router for step in layer} for layer in flows.layers(vantage, prefix)]


@pytest.fixture(scope="module")
def changing(tmp_path_factory):
    networks = network_of(5), evolve(network_of(5))
    return [Flows(network) for network in networks], rounds(tmp_path_factory.mktemp("m"), *networks)


@pytest.mark.parametrize("seed", [1, 3])
def test_nothing_is_rerouted_on_a_network_that_stood_still(seed, tmp_path):
    answer = diff(*rounds(tmp_path, network_of(seed), network_of(seed)))
    assert answer.pairs_compared > 500
    assert (answer.pairs_rerouted, answer.moved_count) == (0, 0)


def test_what_is_called_rerouted_did_change(changing):
    states, maps = changing
    answer = diff(*maps)
    assert answer.reroutes
    for change in answer.reroutes:
        pair = maps[0].vantage_id(change.vantage), maps[0].prefix_id(change.prefix)
        assert routers_by_hop(states[0], *pair) != routers_by_hop(states[1], *pair)
        newest, _ = path_history(maps, change.vantage, change.prefix).versions
        assert (newest.version, newest.change) == (2, "rerouted")


def test_a_drain_has_every_pair_that_was_seen_on_a_parallel_link(changing):
    _, (map_, _) = changing
    columns = ["vantage", "prefix", "target", "flow", "hop_limit", "responder"]
    filters = [("purpose", "==", "map"), ("outcome", "==", "time_exceeded")]
    hops = pq.read_table(map_.directory / "hops.parquet", columns=columns, filters=filters)
    answered = {tuple(row.values())[:-1]: row["responder"] for row in hops.to_pylist()}
    seen = defaultdict(set)
    for (*flow, hop), near in answered.items():
        if flow[1] and (far := answered.get((*flow, hop + 1))):
            seen[near, far].add(tuple(flow[:2]))
    links = pq.read_table(map_.directory / "links.parquet").to_pylist()
    links = [step for link in links if (step := (link["near"], link["far"])) in seen]
    for link in sorted(links, key=lambda link: len(seen[link]))[:40]:
        answer = traffic.through_link(map_, *link, limit=1000, exact=True)
        assert {vantage for vantage, _ in seen[link]} <= {each.name for each in answer.vantages}
        assert {prefix for _, prefix in seen[link]} <= {each.name for each in answer.prefixes}


def test_a_drain_of_a_router_is_close_to_the_truth(changing):
    (flows, _), (map_, _) = changing
    network = flows.network
    truth = defaultdict(lambda: np.zeros((2, map_.manifest.targets), int))
    for vantage, prefix in product(range(len(map_.vantages)), range(map_.manifest.targets)):
        layers = routers_by_hop(flows, vantage, prefix)
        for router in set().union(*layers):
            truth[router][:, prefix] += [1, {router} in layers]
    true, found, right = np.zeros((3, 2))
    for router in [router for router in truth if not network.mute[router]][::3]:
        own = np.flatnonzero(np.isin(map_.index.addresses.address, network.addresses_of(router)))
        counts = usage.count(
            map_.index, 3, subjects.Subject(map_.index, [subjects.Part(own)]), exact=True
        )
        pairs = counts.by_prefix[[subjects.ANY, subjects.SOLE]]
        true += truth[router].sum(axis=1)
        found += pairs.sum(axis=1)
        right += np.minimum(truth[router], pairs).sum(axis=1)
    assert true.min() > 100
    assert (right / true).min() > 0.95
    assert right[subjects.ANY] / found[subjects.ANY] > 0.97
    assert (
        right[subjects.SOLE] / found[subjects.SOLE] > 0.85
    )  # the others have a branch that is not known


def test_watched_paths_are_measured_in_full_and_right(tmp_path):
    network = network_of(2)
    pairs = tuple(product(range(3), range(0, 199, 20)))
    map_ = Map(simulate(network, replace(network.job(), watched=pairs), tmp_path).map_dir)
    answer = watched(map_)
    assert (answer.count, [path for path in answer.paths if path.unmeasured]) == (len(pairs), [])
    for pair, route in zip(pairs, routes(map_, *zip(*pairs, strict=True)), strict=True):
        for hop, layer in zip(route.hops, Flows(network).layers(*pair), strict=False):
            answering = {network.router_of(addresses.parse(text)) for text in hop.addresses}
            assert not answering or answering & {step.router for step in layer}
