"""Routers' ASes, AS paths, and questions about an AS or a block."""

from dataclasses import replace

import numpy as np
import pyarrow.parquet as pq
import pytest

from bench.ases import shares_right
from hopfleet.core.errors import InputError
from hopfleet.core.job import Settings
from hopfleet.inputs.targets import read_origins
from hopfleet.lab.simulator import simulate
from hopfleet.maps import render
from hopfleet.maps.changes.scope import Only
from hopfleet.maps.diff import diff
from hopfleet.maps.explain import detailed_route
from hopfleet.maps.queries.ases import autonomous_system
from hopfleet.maps.queries.drains import loads, usage
from hopfleet.maps.queries.overview import overview
from hopfleet.maps.queries.traffic import through_link, through_router
from hopfleet.maps.reader import Map
from tests.support.lab import tiny
from tests.support.maps import Sketch, prefix
from tests.support.released import unpack


def at(short):
    """b7 is an address of AS 2, and e7 one of an exchange that nobody announces."""
    return f"2001:db8:{short[0] * 4}::{short[1:]}"


def sketched(directory, *paths, version=1):
    """Prefixes 0 and 1 are those of ASes 3 and 4."""
    directory.mkdir(exist_ok=True)
    (table := directory / "origins").write_text(
        "".join(f"{at(c)}/48 {n}\n" for n, c in enumerate("abcd", 1))
    )
    sketch = Sketch(prefixes=2, vantages=1, asns=[3, 4])
    sketch.job = replace(sketch.job, origins=read_origins(table))
    for number, path in enumerate(paths):
        sketch.route(0, number, list(map(at, path.split())))
    return sketch.build(directory / "map", version)


@pytest.fixture
def borders(tmp_path):
    """AS 2's first router answers from an address of AS 1, and AS 4 has only a lent one."""
    return sketched(tmp_path, "a1 a2 a9 b1 e1 c1 c2", "a1 a2 a9 b2 b3 b9")


def test_a_border_router_may_answer_from_anothers_address(borders):
    rows = pq.read_table(borders.directory / "interfaces.parquet").to_pylist()
    lent = {r["address"]: (r["asn"], r["router_asn"]) for r in rows if r["asn"] != r["router_asn"]}
    assert lent == {at("a9"): (1, 2), at("e1"): (None, 3), at("b9"): (2, 4)}
    routes = [detailed_route(borders, "v0", prefix(n)) for n in (0, 1)]
    assert [route.as_path for route in routes] == [[1, 2, 3], [1, 2, 4]]
    said = "\n".join(render.detailed_route(routes[0], explain=False))
    assert "AS2 (address of AS1)" in said and "AS path: 1 2 3" in said


def test_an_as_path_passes_over_a_third_partys_address(tmp_path):
    for number, path in enumerate(["a1 a2 b1 d1 b2 c1", "a1 a2 b1 d1 d2 b2 c1"]):
        map_ = sketched(tmp_path / str(number), path)
        assert detailed_route(map_, "v0", prefix(0)).as_path == [1, 2, 3]


@pytest.mark.parametrize(
    ("other", "expected"), [("a1 a3 d5", [1, 4, 2, 3]), ("a1 a3 b7 b8", [1, 2, 3])]
)
def test_a_single_hop_between_two_neighbours_is_a_third_partys(tmp_path, other, expected):
    map_ = sketched(tmp_path, "a1 a2 d1 b1 b2 c1", other)
    assert detailed_route(map_, "v0", prefix(0)).as_path == expected


def test_an_as_lists_its_neighbours_and_exits(borders):
    answer = autonomous_system(borders, 2)
    assert (answer.routers, answer.prefixes, answer.pairs, answer.exact) == (4, 0, 2, True)
    ways = [(n.asn, n.exits.pairs, n.entrances.pairs) for n in answer.neighbours]
    assert ways == [(1, 0, 2), (3, 1, 0), (4, 1, 0)]
    (exit_,) = answer.neighbours[1].exits.links
    assert (exit_.link.near.address, exit_.link.far.address, exit_.pairs) == (at("b1"), at("e1"), 1)
    assert autonomous_system(borders, 2, limit=1, offset=2).neighbours == answer.neighbours[2:]
    assert "  1 exit: 1 path" in render.autonomous_system(answer)


def test_crossing_takes_an_as_two_ases_or_a_block(borders):
    assert [through_router(borders, n).pairs for n in ("as2", "AS3", f"{at('e')}/48")] == [2, 1, 1]
    there, back = through_link(borders, "AS2", "AS4"), through_link(borders, "AS4", "AS2")
    assert [share.name for share in there.sole.prefixes] == [prefix(1)]
    assert (there.pairs, there.reverse, back.pairs, back.reverse) == (1, 0, 1, 1)
    for names, message in (
        (["AS9"], "no router in AS9"),
        (["AS9999999999"], "no router in"),
        (["3fff::/20"], "no interface in 3fff::/20"),
        (["3fff::/200"], "length from 0 to 128"),
        (["AS1", "AS3"], "no link between"),
    ):
        with pytest.raises(InputError, match=message):
            (through_link if names[1:] else through_router)(borders, *names)


def test_diff_takes_them_too(borders, tmp_path):
    later = sketched(tmp_path / "2", "a1 a2 a9 b1 e1 c1 c2", "a1 a2 d1 d2", version=2)

    def counts(*names):
        answer = diff(borders, later, only=Only("", "", *names))
        return answer.pairs_compared, answer.changed.pairs

    assert [counts(name) for name in ("AS1", "AS3", f"{at('d')}/48")] == [(2, 1), (1, 0), (1, 1)]
    assert [counts("AS4", "AS2"), counts("AS1", "AS4"), counts("AS2", "AS3")] == [
        (1, 1),
        (1, 1),
        (1, 0),
    ]


def test_an_older_map_has_its_addresses_origins(tmp_path):
    map_ = Map(unpack(tmp_path, "third") / "map")
    route = detailed_route(map_, map_.vantages[0].name, map_.prefix_texts(np.array([0]))[0])
    assert route.as_path[-1:] == [route.asn]
    assert all(each.router_asn == each.asn for hop in route.hops for each in hop.interfaces)
    assert overview(map_).routers.nodes


def test_an_empty_map_has_an_empty_overview(tmp_path):
    for prefixes in 0, 3:
        answer = overview(Sketch(prefixes).build(tmp_path / str(prefixes)))
        assert not (answer.ases.nodes or answer.routers.nodes)


@pytest.fixture(scope="module")
def emulated(tmp_path_factory):
    network = tiny(6, prefixes=199)
    return network, Map(simulate(network, network.job(), tmp_path_factory.mktemp("map")).map_dir)


def test_as_paths_are_right_on_an_emulated_network(emulated):
    by_origin, by_owner, paths, _ = shares_right(*emulated)
    assert by_origin < by_owner and paths >= 0.98


def test_the_emulators_routing_table_reads_as_its_jobs(emulated, tmp_path):
    emulated[0].write_inputs(tmp_path, [])
    assert read_origins(tmp_path / "origins.csv") == emulated[0].job().origins


def test_all_counts_by_as_agree_with_crossing(emulated, monkeypatch):
    _, map_ = emulated
    glance = overview(map_, limit=8)
    for graph in glance.ases, glance.routers:
        assert len(graph.nodes) == 8 and graph.edges
        assert all(node.pairs == through_router(map_, node.name).pairs for node in graph.nodes)
    assert all(e.pairs == through_link(map_, e.a, e.b).pairs for e in glance.ases.edges)
    systems = [autonomous_system(map_, node.asn) for node in glance.ases.nodes]
    assert [each.pairs for each in systems] == [node.pairs for node in glance.ases.nodes]
    busiest = max(systems, key=lambda each: each.neighbour_count)
    assert busiest.neighbours[2:]
    for neighbour in busiest.neighbours:
        both = through_link(map_, f"AS{busiest.asn}", f"AS{neighbour.asn}")
        assert (both.pairs, both.pairs - both.reverse) == (neighbour.pairs, neighbour.exits.pairs)
        for each in neighbour.exits.links:
            wire = through_link(map_, each.link.near.address, each.link.far.address)
            assert wire.pairs - wire.reverse == each.pairs

    monkeypatch.setattr(usage, "MAX_PATHS", 0)
    monkeypatch.setattr(loads, "SAMPLED_PAIRS", 200)
    sampled = autonomous_system(map_, busiest.asn)
    assert not sampled.exact and sampled.pairs == pytest.approx(busiest.pairs, rel=0.15)
    assert autonomous_system(map_, busiest.asn, exact=True) == busiest


def announced(directory, table, *paths):
    """Only the table knows the targets' ASes, which are 11, 12 and so on."""
    routes = [f"{at(c)}/48 {n}" for c, n in table.items() if "/" not in c]
    routes += [f"{c} {n}" for c, n in table.items() if "/" in c]
    routes += [f"{prefix(n)} {11 + n}" for n in range(len(paths))]
    (directory / "origins").write_text("\n".join(routes) + "\n")
    sketch = Sketch(len(paths), vantages=1)
    sketch.job = replace(sketch.job, origins=read_origins(directory / "origins"))
    for number, path in enumerate(paths):
        sketch.route(0, number, [None if each == "*" else at(each) for each in path.split()])
    map_ = sketch.build(directory / "map")
    return map_, [detailed_route(map_, "v0", prefix(n)) for n in range(len(paths))]


def test_an_exchange_that_announces_its_lan_is_no_transit(tmp_path):
    paths = "a1 a2 b1 b2 e1 c1 c2", "a1 a2 b1 b2 e2 d1 d2", "a1 a2 b1 * e3 f1 f2"
    table = {"a": 1, "b": 2, "e": 9, "c": 11, "d": 12, "f": 13}
    map_, routes = announced(tmp_path, table, *paths)
    assert [route.as_path for route in routes] == [[1, 2, n] for n in (11, 12, 13)]
    assert {each.asn for each in autonomous_system(map_, 2).neighbours} == {1, 11, 12, 13}


def test_a_leaked_short_route_owns_no_address(tmp_path):
    _, (route,) = announced(tmp_path, {"a": 1, "c": 11, "2000::/6": 9}, "a1 a2 e1 e2 c1 c2")
    assert (route.as_path, route.hops[2].interfaces[0].asn) == ([1, 11], None)


def test_a_targets_origin_may_come_from_the_routing_table(tmp_path):
    assert announced(tmp_path, {}, "a1 a2")[1][0].asn == 11


def test_a_transit_that_is_crossed_in_one_hop_is_no_exchange(tmp_path):
    paths = "a1 a2 b1 c1 c2", "a1 a2 b1 d1 d2", "a1 a2 b2 f1 f2"
    _, routes = announced(tmp_path, {"a": 1, "b": 2, "c": 11, "d": 12, "f": 13}, *paths)
    assert [route.as_path for route in routes] == [[1, 2, n] for n in (11, 12, 13)]


@pytest.mark.xfail(reason="known issue: ASes and delays are inferred")
def test_an_as_whose_only_hop_answers_from_a_lent_address_is_on_the_path(tmp_path):
    paths = "a1 a2 a9 c1 c2", "a1 a2 a9 b1 b2 d1 d2"
    _, routes = announced(tmp_path, {"a": 1, "b": 2, "c": 11, "d": 12}, *paths)
    assert routes[0].as_path == [1, 2, 11]


def operated(directory, routes, inventory, own_asn=0):
    """The edge router `a3` is the last hop of two customers, and lies before their routers."""
    (table := directory / "origins").write_text(routes + f"{at('c')}/48 3\n{at('d')}/48 4\n")
    listed = {name: list(map(at, own.split())) for name, own in inventory.items()}
    sketch = Sketch(4, vantages=1, inventory=listed, asns=[3, 3, 4, 4])
    settings = Settings(own_asn=own_asn)
    sketch.job = replace(sketch.job, origins=read_origins(table), settings=settings)
    for number, path in enumerate(["a3", "a3 c1 c2", "a3", "a3 d1 d2"]):
        sketch.route(0, number, list(map(at, ["a1", "a2", *path.split()])))
    map_ = sketch.build(directory / "map")
    rows = pq.read_table(map_.directory / "interfaces.parquet").to_pylist()
    return map_, {row["address"]: row["router_asn"] for row in rows}


OWN = {"gw": "a1", "core": "a2", "pe": "a3 c9 d9"}


@pytest.mark.parametrize(
    ("routes", "inventory", "setting", "expected"),
    [
        ("", OWN, 0, None),
        ("", OWN, 7, 7),
        ("", {"pe": "a3 c9 d9"}, 0, None),
        (f"{at('a')}/48\n", {}, 0, None),
        (f"{at('a')}/48 1\n{at('a3')}/128 3\n", OWN | {"pe": "a3 a9"}, 0, 1),
        (f"{at('a')}/48 1\n", {"pe": "a3"}, 7, 7),
    ],
    ids=["no route", "named", "tie", "route without origin", "lent address", "provider's space"],
)
def test_the_operators_router_is_never_a_customers(tmp_path, routes, inventory, setting, expected):
    map_, owners = operated(tmp_path, routes, inventory, setting)
    assert (owners[at("a3")], owners[at("c1")], owners[at("d1")]) == (expected, 3, 4)
    assert [share.name for share in through_router(map_, "AS3").prefixes] == [prefix(1)]
    as_path = detailed_route(map_, "v0", prefix(3)).as_path
    assert 3 not in as_path and (expected is None or expected in as_path)


def test_a_customers_router_that_is_listed_for_its_limit_stays_the_customers(tmp_path):
    _, owners = operated(tmp_path, f"{at('a')}/48 1\n", OWN | {"cpe": "c1"})
    assert (owners[at("a3")], owners[at("c1")]) == (1, 3)


def test_an_as_path_keeps_a_single_listed_router_between_two_neighbours(tmp_path):
    (table := tmp_path / "origins").write_text(
        "".join(f"{at(c)}/48 {n}\n" for n, c in enumerate("abcd", 1))
    )
    sketch = Sketch(2, vantages=1, inventory={"own": [at("d1")]}, asns=[3, 2])
    sketch.job = replace(sketch.job, origins=read_origins(table))
    for number, path in enumerate(["a1 a2 d1 b1 b2 c1", "a1 a3 b7 b8"]):
        sketch.route(0, number, list(map(at, path.split())))
    assert detailed_route(sketch.build(tmp_path / "map"), "v0", prefix(0)).as_path == [1, 4, 2, 3]


def test_an_operator_may_have_several_ases(tmp_path):
    routes = f"{at('a')}/48 1\n{at('b')}/48 2\n{at('a3')}/128 2\n"
    inventory = {"gw": "a1 a8", "core": "a2 a7 b7", "pe": "a3 b8 a9", "far": "b1 b2", "lab": "a6"}
    _, owners = operated(tmp_path, routes, inventory)
    assert (owners[at("a2")], owners[at("a3")]) == (1, 2)
