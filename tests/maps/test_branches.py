"""Prefix 0 is where the branches are measured, and prefix 1 has only its reference path."""

import msgspec
import pytest

from hopfleet.core.findings import Ending, Signals
from hopfleet.maps.paths import routes
from hopfleet.maps.queries import traffic
from tests.support.known import known_issue
from tests.support.maps import Sketch, ip, path_of


@pytest.fixture
def sketch():
    """Diamonds end at one router with the interfaces 50 and 51."""
    sketch = Sketch(8, vantages=6)
    one_router(sketch, 50, 51)
    return sketch


def measure(sketch, prefix, *paths, vantage=0):
    """The first flow is the reference path."""
    sketch.route(vantage, prefix, paths[0])
    for flow, path in enumerate(paths[1:], 1):
        sketch.probe(vantage, prefix, path, flow=flow)
        sketch.link(path)


def infer(sketch, prefix, path, vantage=1):
    sketch.link(path)
    sketch.join(prefix, vantage, path[:1])
    sketch.onward(prefix, path)
    sketch.add("trees", prefix, None)
    sketch.add("members", prefix, prefix)


def one_router(sketch, first, *others):
    for other in others:
        sketch.add("aliases", other, Signals.COUNTER, first)


def one_budget(sketch, first, *others):
    for other in others:
        sketch.add("identities", other, first)


def test_parallel_links_serve_every_path_between_their_routers(sketch, tmp_path):
    measure(sketch, 0, *([1, 2, a, b, 6] for a, b in [(30, 40), (31, 40), (32, 40), (32, 41)]))
    one_budget(sketch, 30, 31, 32)
    one_router(sketch, 40, 41)
    infer(sketch, 1, [11, 2, 31, 5])
    assert path_of(sketch.build(tmp_path), 1, 1) == "11 2 31|30|32 5"


def test_a_reference_path_gives_up_an_address_that_is_another_links(sketch, tmp_path):
    measure(sketch, 0, [1, 2, 30, 4])
    measure(sketch, 2, [11, 31, 4])
    one_router(sketch, 30, 31)
    sketch.join(0, 1, [11, 30])
    assert path_of(sketch.build(tmp_path), 1, 0) == "11 31 4"


def test_two_routers_before_a_loopback_are_no_bundle(sketch, tmp_path):
    measure(sketch, 0, [1, 2, 30, 4], [1, 2, 31, 4])
    one_budget(sketch, 30, 31)
    infer(sketch, 1, [11, 2, 30, 5])
    infer(sketch, 2, [11, 2, 30, 4])
    map_ = sketch.build(tmp_path)
    assert (path_of(map_, 1, 1), path_of(map_, 1, 2)) == ("11 2 30 5", "11 2 30|31 4")


def test_a_link_that_gets_few_of_the_flows_is_no_parallel_one(sketch, tmp_path):
    measure(sketch, 0, *[[1, 2, 30, 40], [1, 2, 30, 41]] * 20)
    measure(sketch, 2, [1, 2, 31, 40], [1, 2, 31, 41])
    one_budget(sketch, 30, 31)
    one_router(sketch, 40, 41)
    infer(sketch, 1, [11, 2, 30, 5])
    assert path_of(sketch.build(tmp_path), 1, 1) == "11 2 30 5"


@pytest.mark.parametrize(("flows", "path"), [(4, "11 2 30|31 5"), (7, "11 2 30 5")])
def test_a_link_that_no_flow_takes_toward_a_router_is_no_parallel_one(
    sketch, tmp_path, flows, path
):
    measure(sketch, 0, *([1, 2, near, far] for near in (30, 31) for far in (40, 41)))
    measure(sketch, 2, *[[1, 2, 30, 5, 6]] * flows)
    one_budget(sketch, 30, 31)
    one_router(sketch, 40, 41)
    infer(sketch, 1, [11, 2, 30, 5])
    assert path_of(sketch.build(tmp_path), 1, 1) == path


def test_routers_with_their_own_links_to_one_neighbour_stay_apart(sketch, tmp_path):
    """Though both precede the same egress addresses, and the budget has pooled them."""
    ways = [(30, 50), (31, 50), (32, 50), (40, 51), (41, 51), (42, 51)]
    measure(sketch, 0, *([1, 2, near, out, 7] for near, _ in ways for out in (60, 61)))
    for near, far in ways:
        sketch.link([near, far, 6])
        sketch.probe(0, 2, [1, 2, near, far], flow=near)
    one_budget(sketch, 30, 31, 32, 40, 41, 42)
    one_budget(sketch, 60, 61)
    infer(sketch, 1, [11, 2, 30, 50, 6])
    assert path_of(sketch.build(tmp_path), 1, 1) == "11 2 30|31|32 50 6"


def test_a_router_that_answers_from_its_egress_shows_only_the_ways_taken(sketch, tmp_path):
    measure(sketch, 0, [1, 2, 30, 4])
    measure(sketch, 2, [1, 2, 31, 5])
    one_router(sketch, 30, 31)
    infer(sketch, 1, [11, 2, 31, 5, 6])
    assert path_of(sketch.build(tmp_path), 1, 1) == "11 2 31 5 6"


def test_a_diamond_serves_the_paths_that_run_through_it_to_its_end(sketch, tmp_path):
    measure(sketch, 0, [1, 2, 3, 50, 6], [1, 2, 4, 51, 6])
    infer(sketch, 1, [11, 2, 4, 51, 6, 7])
    infer(sketch, 2, [11, 2, 4, 8, 9])
    map_ = sketch.build(tmp_path)
    assert (path_of(map_, 1, 1), path_of(map_, 1, 2)) == ("11 2 4|3 51|50 6 7", "11 2 4 8 9")


def test_ways_of_two_trees_make_no_diamond(sketch, tmp_path):
    measure(sketch, 0, [1, 2, 3, 50, 6])
    measure(sketch, 2, [1, 2, 4, 51, 6])
    infer(sketch, 1, [11, 2, 4, 51, 6])
    assert path_of(sketch.build(tmp_path), 1, 1) == "11 2 4 51 6"


def test_many_flows_on_one_side_refute_a_diamond(sketch, tmp_path):
    measure(sketch, 0, [1, 2, 3, 50, 6], [1, 2, 4, 51, 6])
    infer(sketch, 1, [11, 2, 4, 51, 6])
    assert path_of(sketch.build(tmp_path / "before"), 1, 1) == "11 2 4|3 51|50 6"
    for prefix in 2, 3, 4:
        measure(sketch, prefix, *[[1, 2, 4, 51, 6]] * 6)
    assert path_of(sketch.build(tmp_path / "after"), 1, 1) == "11 2 4 51 6"


def test_a_longer_branch_shifts_every_later_hop(sketch, tmp_path):
    measure(sketch, 0, [1, 2, 50, 6], [1, 2, 4, 51, 6])
    infer(sketch, 1, [11, 2, 50, 6, 7])
    assert path_of(sketch.build(tmp_path), 1, 1) == "11 2 4|50 51|6 6|7 7"


def test_a_branch_goes_on_as_its_own_tree_does(sketch, tmp_path):
    """Across a border, the other side of a diamond may never come back."""
    measure(sketch, 0, [1, 2, 3, 50, 6], [1, 2, 4, 51, 6])
    infer(sketch, 1, [11, 2, 3, 50, 6, 70])
    sketch.probe(2, 1, [21, 4, 8, 9, 71])
    sketch.link([21, 4, 8, 9, 71])
    assert path_of(sketch.build(tmp_path), 1, 1) == "11 2 3|4 50|8 6|9 70|71"


def test_a_branch_stays_open_if_other_trees_only_touch_the_reference_path(sketch, tmp_path):
    measure(sketch, 0, [1, 2, 3, 50, 6], [1, 2, 4, 51, 6])
    infer(sketch, 1, [11, 2, 3, 50, 8, 9])
    sketch.link([51, 8])
    assert path_of(sketch.build(tmp_path), 1, 1) == "11 2 3|4 50 8 9"


def test_before_a_graft_a_branch_goes_on_as_in_the_base(sketch, tmp_path):
    measure(sketch, 0, [1, 2, 3, 50, 6, 7, 8], [1, 2, 4, 51, 6, 7, 8])
    measure(sketch, 2, [21, 4, 20, 6, 7, 9])  # another route, which follows the graft further
    sketch.add("trees", 1, 0)
    sketch.add("members", 1, 1)
    sketch.onward(1, [7, 9])
    assert path_of(sketch.build(tmp_path), 0, 1) == "1 2 3|4 50|51 6 7 9"


def test_a_hop_is_silent_only_if_no_flow_avoids_the_silence(sketch, tmp_path):
    measure(sketch, 0, [1, 2, None, 50, 6, None, 7], [1, 2, 4, 51, 6, None, 7])
    infer(sketch, 1, [11, 2, None, 50, 6, None, 7])
    assert path_of(sketch.build(tmp_path), 1, 1) == "11 2 4 51|50 6 * 7"


def test_an_address_after_a_silent_router_does_not_name_the_router_before_it(sketch, tmp_path):
    measure(sketch, 0, [1, 2, None, 4, 5])
    measure(sketch, 1, [1, 2, 5, 6])
    sketch.probe(1, 1, [11, None, None, None, 4, 5])
    assert path_of(sketch.build(tmp_path), 0, 1) == "1! 2! 5! 6!"


def test_nor_does_one_that_a_per_packet_balancer_leads_to_as_well(sketch, tmp_path):
    measure(sketch, 0, [1, 2, 4, 5])
    measure(sketch, 1, [1, 2, 5, 6])
    for flow, side in (0, 4), (0, 8), (1, 4):
        sketch.probe(1, 1, [11, 12, side, 5], flow=flow)
    assert path_of(sketch.build(tmp_path), 0, 1) == "1! 2! 5! 6!"


def test_a_silence_stays_at_the_reference_paths_hop_behind_a_longer_branch(sketch, tmp_path):
    measure(sketch, 0, [1, 2, 50, 6, None, 7], [1, 2, 4, 51, 6, None, 7])
    infer(sketch, 1, [11, 2, 50, 6, None, 7])
    assert path_of(sketch.build(tmp_path / "unplaced"), 1, 1) == "11 2 50|4 6|51 ? 7"
    sketch.hop(1, 1, 6, 7)
    assert path_of(sketch.build(tmp_path / "placed"), 1, 1) == "11 2 50|4 6|51 * 7!"


def test_a_silence_is_in_doubt_if_the_tree_was_seen_only_on_another_way(sketch, tmp_path):
    infer(sketch, 1, [11, 2, 3, 4, None, 6])
    sketch.probe(2, 1, [21, 2, 8])
    sketch.link([21, 2, 8])
    assert path_of(sketch.build(tmp_path / "only"), 1, 1) == "11 2 3|8 4 ? 6"
    sketch.probe(2, 1, [21, 2, 3], flow=1)
    assert path_of(sketch.build(tmp_path / "both"), 1, 1) == "11 2 3|8 4 * 6"


def test_an_inferred_reference_path_gives_way_to_a_measured_one(sketch, tmp_path):
    infer(sketch, 1, [11, 2, 3, 4, 50, 6])
    sketch.probe(2, 1, [21, 2, 8, 51, 6])
    sketch.link([21, 2, 8, 51, 6])
    assert path_of(sketch.build(tmp_path), 1, 1) == "11 2 8 51 6"


def test_a_reference_path_that_stops_short_goes_on_by_its_routers_step(sketch, tmp_path):
    measure(sketch, 0, [1, 2, 50, 6, 7])
    sketch.link([11, 51, 6])
    sketch.join(0, 1, [11, 51])
    assert path_of(sketch.build(tmp_path), 1, 0) == "11 51 6 7"


def test_a_tail_has_the_branches_that_its_base_measured_before_the_graft(sketch, tmp_path):
    measure(sketch, 0, [1, 2, 3, 4, 5, 50, 6], [1, 2, 13, 14, 15, 51, 6])
    sketch.probe(0, 0, [1, 2, 3, 4, 5, 50, 6], flow=9)
    for flow in range(3):  # another class does not balance there, so no diamond is believed
        sketch.probe(0, 2, [1, 2, 3, 4, 5, 50, 8], flow=flow)
    infer(sketch, 2, [1, 2, 3, 4, 5, 50, 8], vantage=0)
    sketch.link([50, 7])
    sketch.onward(1, [50, 7])
    sketch.add("trees", 1, 0)
    sketch.add("members", 1, 1)
    assert path_of(sketch.build(tmp_path), 0, 1) == "1 2 3|13 4|14 5|15 50|51 7"


@pytest.mark.parametrize(
    ("other_origin", "home", "path"),
    [(2, "bbbb", "1 2 3|4"), (1, "bbbb", "1 2 3"), (2, "aaaa", "1 2 3")],
    ids=["in transit", "one origin's router", "numbered like the last hop"],
)
def test_a_tail_has_its_bases_branches_up_to_the_last_network(tmp_path, other_origin, home, path):
    sketch = Sketch(3, asns=[1, 1, other_origin])
    a, b, end, other_end = (f"2001:db8:{home}::{n}" for n in (10, 11, 12, 13))
    measure(sketch, 0, [1, 2, 3, a, end], [1, 2, 4, b, end])
    measure(sketch, 2, [11, 2, 8, "2001:db8:cccc::1"], vantage=1)
    sketch.link([a, other_end])
    sketch.onward(1, [2, 3, a, other_end])
    sketch.add("trees", 1, 0)
    sketch.add("members", 1, 1)
    assert path_of(sketch.build(tmp_path), 0, 1).split()[:3] == path.split()


def test_a_borrowed_branch_goes_on_by_both_sides_of_its_own_diamond(sketch, tmp_path):
    one_router(sketch, 50, 52)
    measure(sketch, 0, [1, 2, 3, 7, 50, 6], [1, 2, 4, 8, 51, 6], [1, 2, 4, 9, 52, 6])
    infer(sketch, 1, [11, 2, 3, 7, 50, 6])
    assert path_of(sketch.build(tmp_path), 1, 1) == "11 2 3|4 7|8|9 50|51|52 6"


def test_routers_before_the_same_egresses_stay_apart(sketch, tmp_path):
    """An egress is followed by the other end of its link."""
    out = ["2001:db8:bbbb:1::1", "2001:db8:bbbb:2::1"]
    on = dict(zip(out, ["2001:db8:bbbb:1::2", "2001:db8:bbbb:2::2"], strict=True))
    measure(sketch, 0, *([1, 2, near, k, on[k]] for near in (30, 40) for k in out))
    one_budget(sketch, 30, 40)
    one_router(sketch, *out)
    one_router(sketch, *on.values())
    infer(sketch, 1, [11, 2, 30, 7])
    assert path_of(sketch.build(tmp_path), 1, 1) == "11 2 30 7"


def test_all_branches_are_listed_after_a_silence(sketch, tmp_path):
    measure(sketch, 0, [1, 2, None, 4, 5, 6], [1, 2, None, 7, 5, 6], [1, 2, 3, 8, None, 6])
    sketch.join(0, 1, [11, 2])
    sketch.hop(1, 0, 2, 2)
    sketch.add("members", 1, 0)
    map_ = sketch.build(tmp_path)
    assert path_of(map_, 1, 0) == "11 2! * 4|7|8 5 6"
    assert path_of(map_, 0, 1) == "1 2 * 4|7|8 5 6"


@pytest.mark.parametrize(
    "replied", [True, pytest.param(False, marks=known_issue("a tree with few flows"))]
)
def test_two_branches_in_a_row_make_the_flow_with_the_least_silence(sketch, tmp_path, replied):
    reference_path = [1, 2, 3, 4, None, None, 5, None, 8]
    measure(sketch, 0, reference_path, [1, 2, 20, 21, 22, 3, None, 5, None, 8])
    sketch.join(0, 1, [11, 2])
    if replied:
        sketch.hop(1, 0, 3, 3)
    (route,) = routes(sketch.build(tmp_path), [1], [0])
    assert [hop.hop for hop in route.hops if hop.evidence == "silent"] == [4, 6]
    assert [hop.addresses[0] for hop in route.hops if hop.addresses] == [*map(ip, [11, 2, 3, 5, 8])]


def test_a_silence_says_whether_the_pair_met_it(sketch, tmp_path):
    measure(sketch, 0, [1, None, 3, 4])
    sketch.add("members", 1, 0)
    sketch.hop(0, 1, 3, 3)
    own, like = (route.hops[1] for route in routes(sketch.build(tmp_path), [0, 0], [0, 1]))
    silent = {"hop": 2, "addresses": (), "evidence": "silent"}
    assert msgspec.to_builtins([own, like]) == [silent | {"met": True}, silent | {"placed": True}]


def test_the_steps_of_its_tree_place_no_silence_for_a_member(sketch, tmp_path):
    measure(sketch, 0, [1, 2, 3, None, 5, 6])
    sketch.add("members", 1, 0)
    sketch.hop(0, 1, 2, 2)
    [route] = routes(sketch.build(tmp_path), [0], [1])
    assert (route.hops[3].evidence, route.hops[3].placed) == ("silent", False)


def test_a_balancer_leaves_out_the_links_that_it_has_no_room_for(sketch, tmp_path):
    wide, other = range(100, 112), range(200, 208)
    one_router(sketch, *wide)
    one_router(sketch, *other)
    measure(sketch, 2, *([1, 2, link, 40] for link in wide))
    sides = [[1, 2, link, 50, 6] for link in wide[:8]] + [[1, 2, link, 51, 6] for link in other]
    measure(sketch, 0, *sides)
    sketch.link([100, 40])
    infer(sketch, 1, [11, 2, 100, 50, 6])
    infer(sketch, 3, [11, 2, 100, 40])
    map_ = sketch.build(tmp_path)
    listed = [set(route.hops[2].addresses) for route in routes(map_, [1, 1], [1, 3])]
    assert listed == [set(map(ip, [*wide[:8], *other])), set(map(ip, wide))]


def test_steps_that_go_round_leave_the_reference_path_alone(sketch, tmp_path):
    measure(sketch, 0, [1, 2, 3, 4])
    sketch.probe(2, 0, [21, 3, 8, 2], flow=1)
    sketch.link([21, 3, 8, 2])
    sketch.join(0, 1, [11, 2])
    assert path_of(sketch.build(tmp_path), 1, 0) == "11 2 3 4"


def test_a_loop_lends_no_steps(sketch, tmp_path):
    measure(sketch, 0, [1, 2, 3])
    sketch.route(0, 1, [1, 2, 3, 20, 9], Ending.LOOP)
    sketch.add("members", 1, 0)
    sketch.add("ends", 1, Ending.LOOP, 0, 0, 3, 3)
    sketch.join(0, 1, [11, 2])
    assert path_of(sketch.build(tmp_path), 1, 0) == "11 2 3"


def test_each_vantage_gets_its_own_reply_source_until_one_sees_both(sketch, tmp_path):
    for vantage in range(4):
        measure(sketch, 0, [10 + vantage, 2, 30 + vantage % 2, 4], vantage=vantage)
    infer(sketch, 1, [11, 2, 30, 4, 5])
    assert path_of(sketch.build(tmp_path / "faces"), 1, 1) == "11 2 31 4 5"
    sketch.probe(0, 0, [10, 2, 31, 4], flow=1)
    assert path_of(sketch.build(tmp_path / "links"), 1, 1) == "11 2 30|31 4 5"


def test_a_doubted_link_makes_no_reply_sources_of_two_routers(sketch, tmp_path):
    for vantage, way in enumerate(([10, 2, 3, 5, 7], [11, 8, 4, 6, 7])):
        measure(sketch, 0, *[way] * 14, vantage=vantage)
    sketch.add("links", 2, 4, 0, True)
    index = sketch.build(tmp_path).index
    assert not index.nodes.has_faces.any()


def test_a_reply_source_is_told_from_a_link_that_was_left_unproved(sketch, tmp_path):
    one_router(sketch, 30, 31)
    measure(sketch, 0, [10, 2, 30, 4])
    sketch.probe(1, 0, [11, 2, 31, 4])
    sketch.link([31, 4])
    infer(sketch, 1, [11, 2, 30, 4, 5])
    assert path_of(sketch.build(tmp_path), 1, 1) == "11 2 31 4 5"


def test_routers_before_one_address_on_a_lan_stay_apart(sketch, tmp_path):
    """Routers that are known to differ precede another address of that /64."""
    lan = [f"2001:db8:bbbb::{host}000" for host in (1, 2, 3)]
    one_router(sketch, *lan[1:])
    for flow, (near, far) in enumerate([(20, 0), (21, 0), (30, 1), (30, 2), (40, 1)]):
        sketch.probe(0, 0, [1, 2, near, lan[far], 6], flow=flow)
        sketch.link([1, 2, near, lan[far], 6])
    one_budget(sketch, 30, 40)
    infer(sketch, 1, [11, 2, 30, 7])
    assert path_of(sketch.build(tmp_path), 1, 1) == "11 2 30 7"


@pytest.mark.parametrize(("shared", "branches"), [(90, "30|40"), ("2001:db8:bbbb::1", "30")])
def test_an_exchanges_only_known_address_joins_no_routers(sketch, tmp_path, shared, branches):
    """An address of their own network would be one link's, and so make them one router."""
    measure(sketch, 0, [10, 30, shared, 80], [10, 40, shared, 80], [10, 20, 70, 80])
    one_router(sketch, shared, 70)
    one_budget(sketch, 30, 40)
    infer(sketch, 1, [110, 10, 30, 50])
    assert path_of(sketch.build(tmp_path), 1, 1) == f"110 10 {branches} 50"


def test_no_diamond_is_lent_where_the_flows_of_all_trees_keep_to_one_side(sketch, tmp_path):
    """30 and 31 are the ends of one link. Toward another tree, that router may leave by another."""
    measure(sketch, 0, [10, 20, 50, 60], [10, 20, 30, 31, 60])
    for tree in range(3, 6):
        measure(sketch, tree, *[[10, 20, 50, 60, 70, 90 + 2 * tree]] * 3)
    measure(sketch, 6, [10, 20, 50, 60], [10, 20, 30, 31, 60])
    infer(sketch, 1, [110, 20, 50, 60, 70])
    assert path_of(sketch.build(tmp_path), 1, 1) == "110 20 50 60 70"


def test_a_drain_counts_the_branches_that_a_pair_only_shares(sketch, tmp_path):
    measure(sketch, 0, [1, 2, 3, 50, 6], [1, 2, 4, 8, 51, 6])
    infer(sketch, 1, [11, 2, 3, 50, 6, 7])
    map_ = sketch.build(tmp_path)
    aside, after = traffic.through_link(map_, ip(8), ip(51)), traffic.through_router(map_, ip(6))
    assert (aside.pairs, aside.sole.pairs, after.pairs, after.sole.pairs) == (2, 0, 2, 2)


def test_a_drain_counts_a_pair_that_was_seen_on_one_of_two_links_to_an_address(sketch, tmp_path):
    measure(sketch, 0, [1, 2, 4, 6])
    sketch.link([3, 4])
    sketch.probe(2, 5, [21, 3, 4])
    sketch.probe(3, 5, [22, 3])
    sketch.probe(3, 5, [22, 2, 4], flow=1)
    sketch.probe(1, 5, [23, 2, 4])  # it met the address too, by the other link
    map_ = sketch.build(tmp_path)
    assert path_of(map_, 3, 5).split()[1:3] == ["2|3!", "4!"]
    answer = traffic.through_link(map_, ip(3), ip(4))
    assert [each.name for each in answer.vantages] == ["v2", "v3"]
