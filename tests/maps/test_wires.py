"""A drain takes a wire out in both directions."""

import pytest

from hopfleet.maps import render
from hopfleet.maps.queries import traffic
from hopfleet.maps.queries.drains import usage
from tests.support.maps import Sketch, ip, prefix

# Routers a and b are joined by two wires, each a /64.
A1, B1, A2, B2 = (f"2001:db8:cccc:{wire}::{end}" for wire in (1, 2) for end in (1, 2))
A, B = [10, A1, A2], [20, B1, B2]


def wired(directory, inventory):
    sketch = Sketch(5, vantages=2, inventory=inventory)
    sketch.route(0, 0, [10, B1, 50])
    sketch.route(0, 1, [10, B2, 60])
    for number, end in (2, A1), (3, A1), (4, A2):
        sketch.route(1, number, [20, end, 50 + 10 * number])
    return sketch.build(directory)


@pytest.mark.parametrize("most_paths", [usage.MAX_PATHS, 0])
def test_both_directions_between_two_routers_count(tmp_path, monkeypatch, most_paths):
    monkeypatch.setattr(usage, "MAX_PATHS", most_paths)
    map_ = wired(tmp_path, {"a": A, "b": B})
    there, back = traffic.through_link(map_, "a", "b"), traffic.through_link(map_, "b", "a")
    assert [(each.pairs, each.reverse) for each in (there, back)] == [(5, 3), (5, 2)]
    assert there.sole.pairs == 5
    assert "2 in the direction given, and 3 in the other" in render.traffic(there)


@pytest.mark.parametrize("inventory", [{"a": A}, {"b": B}])
def test_the_subnet_finds_the_way_back_where_one_router_has_no_known_aliases(tmp_path, inventory):
    answer = traffic.through_link(wired(tmp_path, inventory), ip(10), B1)
    assert {prefix(0), prefix(2), prefix(3)} <= {share.name for share in answer.prefixes}


def test_a_parallel_wire_is_not_the_way_back(tmp_path):
    assert traffic.through_link(wired(tmp_path, {"b": B}), ip(10), B1).reverse == 2


def test_a_link_may_be_named_against_its_only_traffic(tmp_path):
    sketch = Sketch(1, vantages=1, inventory={"a": A, "b": B})
    sketch.route(0, 0, [10, B1, 50])
    answer = traffic.through_link(sketch.build(tmp_path), "b", "a")
    assert (answer.pairs, answer.reverse) == (1, 1)
