"""What inferred hops and ways round rest on. Prefix 0 leads a tree, and prefix 1 is a member."""

import msgspec
import pytest

from hopfleet.maps import render
from hopfleet.maps.explain import detailed_route
from hopfleet.maps.paths import routes
from hopfleet.maps.queries import traffic
from hopfleet.maps.queries.drains import usage
from hopfleet.maps.reader import Map
from tests.maps.test_branches import measure
from tests.support.maps import Sketch, ip, prefix


@pytest.fixture
def sketch():
    sketch = Sketch(3, vantages=2)
    sketch.route(0, 0, [1, 2, 3, 5, None, 6])
    sketch.add("members", 1, 0)
    sketch.join(0, 0, [1])
    sketch.join(0, 1, [11, 2])
    return sketch


@pytest.mark.parametrize("lazy", [False, True])
def test_a_hop_has_the_support_of_its_least_supported_address(sketch, tmp_path, lazy):
    sketch.link([2, 4, 5])
    for flow, side in (1, 3), (1, 3), (2, 4):
        sketch.probe(0, 0, [1, 2, side, 5], flow=flow)
    sketch.probe(1, 2, [11, 2])
    sketch.hop(0, 1, 3, 3)
    sketch.hop(0, 1, 4, 5)
    sketch.hop(1, 1, 6, 6)
    sketch.build(tmp_path)
    map_ = Map(tmp_path, lazy=lazy)
    detailed = detailed_route(map_, "v1", prefix(1))
    for route in *routes(map_, [1], [1]), detailed:
        assert [hop.get("support") for hop in msgspec.to_builtins(route)["hops"]] == [
            {"scope": "other_trees", "flows": 1},
            {"scope": "tree", "flows": 3},
            {"scope": "tree", "flows": 1},
            {"scope": "prefix", "flows": 1},
            None,
            None,
        ]
    assert "inferred (3 flows to its tree)" in "".join(render.detailed_route(detailed, False))


def test_a_silence_says_whether_its_distance_was_measured(sketch, tmp_path):
    """A prefix may be in the wrong tree, so that tree's results place nothing."""
    found = routes(sketch.build(tmp_path), [0, 0, 1], [0, 1, 1])
    assert [(k.hops[4].evidence, k.hops[4].met, k.hops[4].placed) for k in found] == [
        ("silent", True, False),
        ("silent", False, False),
        ("silent", False, False),
    ]


def ways_round(map_, router):
    drain = traffic.through_router(map_, ip(router))
    parts = {"sole": drain.sole} | msgspec.structs.asdict(drain.way_round)
    return {name: users.pairs for name, users in parts.items() if users.pairs}


@pytest.mark.parametrize("most_paths", [usage.MAX_PATHS, 0], ids=["exact", "estimate"])
def test_a_way_round_is_seen_only_by_the_pairs_own_flows(tmp_path, monkeypatch, most_paths):
    monkeypatch.setattr(usage, "MAX_PATHS", most_paths)
    sketch = Sketch(3, vantages=1, inventory={"three": [3], "four": [4]})
    measure(sketch, 0, [1, 2, 3, 5], [1, 2, 4, 5])
    for member in 1, 2:
        sketch.add("members", member, 0)
    sketch.hop(0, 1, 3, 4)
    map_ = sketch.build(tmp_path)
    assert ways_round(map_, 3) == {"seen": 2, "inferred": 1}
    assert ways_round(map_, 4) == {"seen": 1, "inferred": 2}


@pytest.mark.parametrize("most_paths", [usage.MAX_PATHS, 0], ids=["exact", "estimate"])
def test_few_flows_are_no_search_for_a_way_round(sketch, tmp_path, monkeypatch, most_paths):
    monkeypatch.setattr(usage, "MAX_PATHS", most_paths)
    assert ways_round(sketch.build(tmp_path / "few"), 3) == {"sole": 4, "not_looked_for": 4}
    for flow in range(1, 6):
        sketch.hop(0, 0, 3, 3, flow=flow)
    assert ways_round(sketch.build(tmp_path / "many"), 3) == {"sole": 4}


def test_an_answer_that_names_no_map_is_not_from_map_0(sketch, tmp_path):
    route = msgspec.structs.replace(detailed_route(sketch.build(tmp_path), "v0", prefix(0)), map=0)
    assert "from a map that the fleet does not name" in "".join(render.detailed_route(route, False))
