"""Routing and the truth, each checked against a slower and plainer method."""

import random
import re
from itertools import groupby, pairwise

import networkx as nx
import numpy as np
import pytest

from hopfleet.lab.emulator import SIZES, evolve, generate
from hopfleet.lab.emulator.tables import Fate, Hashed, Relation
from hopfleet.lab.emulator.truth import visible_links
from hopfleet.packets.wire import UDP
from tests.support.lab import tiny


@pytest.fixture(scope="module", params=["plain", "classes", "evolved"])
def network(request):
    shape = SIZES["medium"].changed(["routing_classes=3"] * (request.param == "classes"))
    made = generate(shape, 3)
    return evolve(evolve(made)) if request.param == "evolved" else made


def random_paths(network, count=2000):
    rng = random.Random(0)
    for flow in range(1, count):
        prefix = rng.randrange(len(network.prefixes))
        vantage = rng.randrange(len(network.vantages))
        yield prefix, network.path(vantage, network.target(prefix, flow), flow, flow)


def domains_of(network, path):
    return [int(d) for d, _ in groupby(network.routers["domain"][[hop.router for hop in path]])]


def test_every_path_is_valley_free_and_reaches_its_last_hop(network):
    relations = {(a, b): "cpu"[relation] for a, b, relation in network.neighbours.tolist()}
    for prefix, path in random_paths(network):
        assert path[-1].router == network.prefixes["router"][prefix]
        assert re.fullmatch(
            "u*p?c*", "".join(map(relations.get, pairwise(domains_of(network, path))))
        )
        assert network.edges["up"][[hop.edge for hop in path]].all()


def test_engineered_prefixes_enter_through_one_provider(network):
    customers = {(a, b) for a, b, r in network.neighbours.tolist() if r == Relation.CUSTOMER}
    entries = {}
    for prefix, path in random_paths(network):
        route, crossed = network.prefixes["route"][prefix], domains_of(network, path)
        from_outside = len(crossed) > 1 and (crossed[-1], crossed[-2]) not in customers
        if network.routes["engineered"][route] and from_outside:
            entries.setdefault(route, set()).add(crossed[-2])
    assert len(entries) > 10
    assert all(len(providers) == 1 for providers in entries.values())


def test_an_as_hands_a_packet_on_at_its_nearest_exit(network):
    domain = network.routers["domain"].tolist()
    inside, borders = nx.MultiDiGraph(), {}
    inside.add_nodes_from(range(len(domain)))
    for near, far, cost, up in network.edges[["near", "far", "cost", "up"]].tolist():
        if up and near >= 0 and domain[near] == domain[far]:
            inside.add_edge(near, far, weight=cost)
        elif up and near >= 0:
            borders.setdefault((domain[near], domain[far]), []).append(near)
    for _, path in random_paths(network, 200):
        legs = [list(leg) for _, leg in groupby(path, lambda hop: domain[hop.router])]
        for leg, after in pairwise(legs):
            costs = nx.single_source_dijkstra_path_length(inside, leg[0].router)
            exits = borders[domain[leg[0].router], domain[after[0].router]]
            spent = sum(network.edges["cost"][hop.edge] for hop in leg[1:])
            assert spent == min(costs[router] for router in exits)


def test_every_interface_can_be_reached(network):
    for interface in network.by_address[::97]:
        assert network.path(0, network.address(interface))[-1].router == network.owners[interface]


def test_visible_links_are_those_that_flows_cross():
    network = tiny(
        widest_diamond=2, from_egress_to_destination=0.15, from_egress_to_source=0.15, looping=0.2
    )
    rng, crossed = random.Random(0), set()
    for _ in range(150_000):
        trail, flow = [], rng.getrandbits(20)
        target = network.target(rng.randrange(len(network.prefixes)), flow)
        network.forwarder.walk(rng.randrange(3), target, UDP, flow, flow, 40, flow, trail)
        crossed.update((near[0], far[0], far[1]) for near, far in pairwise(trail))
    answering = {(a, i) for a, b, i in crossed if not network.mute[a] and not network.mute[b]}
    assert answering == {divmod(key, 1 << 32) for key in visible_links(network).tolist()}


@pytest.mark.parametrize(
    ("hashed", "moved_by"),
    [
        (Hashed(0), {"target"}),
        (Hashed.LABEL, {"target", "label"}),
        (Hashed.PORTS, {"target", "ports"}),
        (Hashed.PACKET, {"target", "nonce"}),
    ],
)
def test_balancers_hash_only_their_own_fields(hashed, moved_by):
    network = generate(tiny().shape, 0)
    network.routers["hashed"] = hashed

    def trail(prefix, target=1, label=1, ports=1, nonce=1):
        steps = []
        network.forwarder.walk(
            0, network.target(prefix, target), UDP, label, ports, 64, nonce, steps
        )
        return steps

    prefixes = np.flatnonzero(network.prefixes["fate"] != Fate.LOOP)
    fields = "target", "label", "ports", "nonce"
    assert moved_by == {f for f in fields if any(trail(p, **{f: 2}) != trail(p) for p in prefixes)}


def test_paths_go_around_a_failed_link():
    network = tiny()
    (link,) = network.busiest_links(1)
    for state, used in (network, True), (network.without_link(link), False):
        paths = list(random_paths(state))
        assert all(path[-1].router == state.prefixes["router"][p] for p, path in paths)
        assert (link in state.edges["link"][[h.edge for _, path in paths for h in path]]) == used
