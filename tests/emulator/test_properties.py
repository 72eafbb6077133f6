"""How hard the generated networks are. docs/reference/emulator.md states the same figures."""

import numpy as np
import pytest

from hopfleet.core.errors import InputError
from hopfleet.lab.emulator import SIZES, Network, evolve, generate
from hopfleet.lab.emulator.properties import measure
from hopfleet.lab.emulator.truth import Flows

ANY = float("inf")
# Each figure has a value or a range: one for all sizes, or a list by small, medium and meridian.
STATED = {
    "size.agents": [12, 60, 600],
    "size.prefixes": [3_000, 100_000, 2_000_000],
    "size.routers": [500, 8_000, 80_000],
    "size.inventory": [9, 30, 150],
    "routing.tier1_ases": [3, 6, 10],
    "routing.transit_ases": [12, 100, 800],
    "routing.origin_ases": [40, 1_100, 12_000],
    "routing.peerings": [(5, ANY), (300, ANY), (5_000, ANY)],
    "routing.shared_lan_interfaces": [(1, ANY), (100, ANY), (1_000, ANY)],
    "paths.mean_hops": (14, 16),
    "paths.naive_probes": [(5e5, 5.8e5), (84e6, 96e6), (16.8e9, 19.2e9)],
    "paths.longest_delay_s": (0.12, 0.15),
    "paths.found_by_one_trace_a_prefix": (0, 0.95),
    "core.routers": [18, 60, 300],
    "core.with_40_interfaces": [(4, ANY), (15, ANY), (75, ANY)],
    "core.paths_through_hottest": (0.08, 1),
    "prefixes.behind_largest_origin": (0.05, 0.2),
    "prefixes.behind_largest_last_hop": [(0.01, 0.015), 0.01, 0.01],
    "prefixes.floor_s": [(0.3, 0.45), 10, 200],
    "prefixes.origins_in_several_blocks": (0.95, 1),
    "prefixes.multihomed_that_engineer": [(0.15, 0.65), (0.34, 0.46), (0.38, 0.42)],
    "prefixes.their_prefixes_engineered": [(0.2, 0.3), (0.24, 0.26), (0.24, 0.26)],
    "balancing.paths_balanced": (0.7, 1),
    "balancing.paths_of_uneven_length": (0.1, 1),
    "balancing.widest_balancer": 16,
    "balancing.hash_field_sets": 7,
    "balancing.per_destination": 0.25,
    "balancing.per_packet": 0.002,
    "targets.answering": 0.10,
    "targets.unreachable": 0.15,
    "targets.unreachable_and_late": 0.045,
    "targets.looping": 0.03,
    "routers.rate": 100,
    "routers.burst": 10,
    "routers.silent": 0.03,
    "routers.from_ingress": 0.9,
    "routers.shared_fragment_counter": (0.33, 0.34),
    "routers.common_source": 0.2,
    "routers.no_alias_signal": (0.48, 0.58),
}


@pytest.mark.parametrize(
    ("size", "seed"), [("small", 1), ("small", 2), ("small", 3), ("medium", 1), ("meridian", 1)]
)
def test_each_size_has_its_stated_properties(size, seed):
    measured = measure(generate(SIZES[size], seed))
    missed = {}
    for name, stated in STATED.items():
        wanted = stated[list(SIZES).index(size)] if isinstance(stated, list) else stated
        low, high = wanted if isinstance(wanted, tuple) else (wanted, wanted)
        topic, figure = name.split(".")
        if not low - 1e-6 <= measured[topic][figure] <= high + 1e-6:
            missed[name] = measured[topic][figure], wanted
    assert not missed


@pytest.fixture(scope="module")
def medium():
    return generate(SIZES["medium"], 2)


def test_links_are_numbered_from_127_126_and_64_subnets(medium):
    edges = medium.edges[medium.edges["link"] >= 0]
    on_lan = np.bincount(edges["ingress"]) > 1
    edges = edges[~on_lan[edges["ingress"]] & ~on_lan[edges["egress"]]]
    ends = medium.addresses[edges["ingress"]], medium.addresses[edges["egress"]]
    differ = ends[0] ^ ends[1]
    whole_64 = ~ends[0][:, 8:15].any(axis=1)
    narrow = ~differ[:, :15].any(axis=1)
    kinds = narrow & (differ[:, 15] == 1), narrow & (differ[:, 15] == 3) & ~whole_64, whole_64
    assert all(0.3 < kind.mean() < 0.36 for kind in kinds)


def test_neighbouring_addresses_do_not_betray_a_router(medium):
    owners = medium.owners[medium.by_address]
    shuffled = owners[
        np.lexsort(
            [
                np.random.default_rng(0).random(len(owners)),
                *medium.addresses[medium.by_address].T[5:3:-1],
            ]
        )
    ]
    assert (owners[1:] == owners[:-1]).mean() <= (shuffled[1:] == shuffled[:-1]).mean()


def test_three_percent_of_routes_and_half_a_percent_of_links_change(medium):
    later = evolve(medium)
    moved = later.prefixes["router"] != medium.prefixes["router"]
    rerouted = (later.routes["salt"] != medium.routes["salt"])[medium.prefixes["route"]]
    assert (moved | rerouted).mean() == pytest.approx(0.03, abs=0.001)
    change = later.edges["up"].astype(int) - medium.edges["up"]
    assert (change > 0).mean() == (change < 0).mean() == pytest.approx(0.0025, abs=0.0001)
    assert later.job().targets.network.tobytes() == medium.job().targets.network.tobytes()

    def some_path_changed(prefix):
        return any(old.layers(v, prefix) != new.layers(v, prefix) for v in range(10))

    old, new = Flows(medium), Flows(later)
    assert np.mean([some_path_changed(p) for p in np.flatnonzero(rerouted)[::15]]) > 0.8


def test_troubles_are_off_by_default_and_on_when_rough():
    def troubles(network):
        routers = network.routers
        flags = routers["quirks"], routers["mpls"], routers["drained"], routers["rate"] == 10
        return [network.shape.loss, network.shape.link_failures, *(f.any() for f in flags)]

    assert not any(troubles(generate(SIZES["small"], 1)))
    assert all(troubles(generate(SIZES["small"].rough(), 1)))


def test_a_seed_fixes_the_network_and_saving_keeps_it(tmp_path):
    generate(SIZES["small"], 5).save(tmp_path)
    again, other = generate(SIZES["small"], 5), generate(SIZES["small"], 6)
    assert Network.load(tmp_path).sample_paths == again.sample_paths != other.sample_paths


def test_variants():
    changes = "agents=600 core_routers=20 silent_hot_spots=true routing_classes=3 rate=10"
    network = generate(SIZES["medium"].changed(changes.split()), 1)
    assert (len(network.vantages), network.core.sum()) == (600, 20)
    assert network.routers["silent"][(network.router_loads() * network.core).argmax()]
    assert network.routers["silent"][np.bincount(network.prefixes["router"]).argmax()]
    assert len(np.unique(network.prefixes["route"])) > 4_000
    assert network.job().settings.budget.rate == 10


@pytest.mark.parametrize("change", ["colour=red", "loss=2", "agents=x", "routers=20", "looping=1"])
def test_bad_parameters_are_refused(change):
    with pytest.raises(InputError):
        generate(SIZES["small"].changed([change]), 1)
