"""Branches and detours that other trees suggest, and that a path must not list."""

import tracemalloc

import pytest

from hopfleet.core.addresses import parse
from hopfleet.core.arrays import packed
from hopfleet.core.findings import Ending, Purpose, Signals
from hopfleet.core.probes import PORT_UNREACHABLE, Outcome
from hopfleet.maps.paths import routes
from tests.maps.test_branches import infer, measure, one_budget, one_router
from tests.support.known import known_issue
from tests.support.maps import Sketch, ip, path_of

REFUSAL = {"purpose": Purpose.ALIAS, "outcome": Outcome.UNREACHABLE, "code": PORT_UNREACHABLE}


@pytest.fixture
def sketch():
    sketch = Sketch(12, vantages=6)
    one_router(sketch, 50, 51)
    return sketch


def graft(sketch, tail, base, path):
    sketch.link(path)
    sketch.onward(tail, path)
    sketch.add("trees", tail, base)
    sketch.add("members", tail, tail)


def take_turns(sketch, prefix, *paths):
    """One flow's packets take all these ways from hop 3 on, and no link is proved."""
    for path in paths:
        sketch.probe(0, prefix, path)
        sketch.link(path[1:], per_packet=True)
    sketch.link(paths[0][:2])
    sketch.add("trees", prefix, None)
    sketch.add("members", prefix, prefix)
    sketch.join(prefix, 0, paths[0][:1])


@pytest.mark.parametrize(("flows", "path"), [(2, "11 2 4|3 51|50 6"), (6, "11 2 4 51 6")])
def test_a_tree_whose_flows_keep_to_one_side_lacks_the_other(sketch, tmp_path, flows, path):
    for prefix in range(2, 8):
        measure(sketch, prefix, [1, 2, 3, 50, 6], [1, 2, 4, 51, 6])
    measure(sketch, 1, *[[1, 2, 4, 51, 6]] * flows)
    sketch.join(1, 1, [11, 2])
    assert path_of(sketch.build(tmp_path), 1, 1) == path


@known_issue("A branch of a very wide fork")
def test_a_tree_with_few_flows_lacks_one_of_twelve_sides(sketch, tmp_path):
    one_router(sketch, 50, *range(52, 62))
    sides = [[1, 2, 20 + n, 50 + n, 6] for n in range(12)]
    measure(sketch, 0, *sides)
    measure(sketch, 1, *sides[1:])
    sketch.join(1, 1, [11, 2])
    assert "20" not in path_of(sketch.build(tmp_path), 1, 1).split()[2].split("|")


@pytest.mark.parametrize(
    ("flows", "path"),
    [
        (2, "11 2 50|51 6"),
        pytest.param(6, "11 2 50 6", marks=known_issue("a tree with few flows")),
        (7, "11 2 50 6"),
    ],
)
def test_a_tree_whose_flows_keep_off_a_parallel_link_lacks_it(sketch, tmp_path, flows, path):
    measure(sketch, 0, [1, 2, 50, 7], [1, 2, 51, 7])
    measure(sketch, 1, *[[1, 2, 50, 6]] * flows)
    sketch.link([51, 6])
    sketch.join(1, 1, [11, 2])
    assert path_of(sketch.build(tmp_path), 1, 1) == path


@pytest.mark.parametrize("times", [5, pytest.param(1, marks=known_issue("a tree with few flows"))])
def test_a_bundle_is_cut_short_also_where_the_other_side_is_not_listed(sketch, tmp_path, times):
    wide, other = range(100, 112), range(200, 208)
    one_router(sketch, *wide)
    one_router(sketch, *other)
    measure(sketch, 2, *([1, 2, link, 40] for link in wide))
    sides = [[1, 2, link, 50, 6] for link in wide[:8]] + [[1, 2, link, 60, 61] for link in other]
    measure(sketch, 0, *sides * times)
    infer(sketch, 1, [11, 2, 100, 50, 6])
    [route] = routes(sketch.build(tmp_path), [1], [1])
    assert set(route.hops[2].addresses) == set(map(ip, wide[:8]))


def test_trees_with_one_flow_each_refute_a_link_together(sketch, tmp_path):
    """Nothing shows that this balancer is crowded."""
    measure(sketch, 0, [1, 2, 50, 7], [1, 2, 51, 7])
    for tree in range(2, 10):
        measure(sketch, tree, [1, 2, 50, 7, 8, 100 + 2 * tree])
    infer(sketch, 1, [11, 2, 50, 7, 8, 9])
    infer(sketch, 10, [11, 2, 50, 7, 20])
    map_ = sketch.build(tmp_path)
    assert (path_of(map_, 1, 1), path_of(map_, 1, 10)) == ("11 2 50 7 8 9", "11 2 50|51 7 20")


def test_a_branch_is_not_led_on_by_a_way_that_the_base_does_not_take(sketch, tmp_path):
    measure(sketch, 0, [1, 2, 3, 5, 6], [1, 2, 4, 8, 9, 60])
    measure(sketch, 2, [21, 4, 3, 5, 7])
    graft(sketch, 1, 0, [2, 3, 5, 7])
    sketch.probe(2, 1, [21, 2, 4])
    sketch.probe(2, 1, [21, 2, 3], flow=1)
    assert path_of(sketch.build(tmp_path), 0, 1) == "1 2 3|4 5 7"


def test_per_packet_branches_merge_only_at_addresses_that_the_tree_has(sketch, tmp_path):
    take_turns(sketch, 0, [1, 2, 3, 50, 6], [1, 2, 4, 51, 6])
    take_turns(sketch, 2, [1, 2, 3, 50, 6], [1, 2, 4, 52, 6])
    sketch.onward(0, [1, 2, 3, 50, 6])
    sketch.join(0, 1, [11, 2])
    assert path_of(sketch.build(tmp_path), 1, 0).split()[3] == "50|51"


def test_a_tail_lists_what_its_vantage_met_behind_a_per_packet_balancer(sketch, tmp_path):
    take_turns(sketch, 0, [1, 2, 3, 30, 40, 6, 7], [1, 2, 4, 31, 41, 6, 8])
    sketch.onward(0, [1, 2, 3, 31, 40, 6, 7])  # which no packet takes
    graft(sketch, 1, 0, [6, 9])
    assert path_of(sketch.build(tmp_path), 0, 1) == "1 2 3|4 31|30 40|41 6 9"


def test_a_tree_does_not_end_before_a_last_hop_that_its_flows_went_on_to(sketch, tmp_path):
    sketch.probe(0, 0, [1, 2, 3, 4])
    sketch.link([1, 2, 3, 4])
    sketch.add("ends", 0, Ending.DARK, 0, 0, 4, 4)
    infer(sketch, 0, [11, 2, 3])
    assert path_of(sketch.build(tmp_path), 1, 0) == "11 2 3 4"


def test_an_inferred_reference_path_does_not_come_back_to_a_router(sketch, tmp_path):
    infer(sketch, 1, [11, 50, 5, 51, 6])
    sketch.link([50, 6])
    assert path_of(sketch.build(tmp_path / "inferred"), 1, 1) == "11 50 6"
    sketch.probe(2, 1, [11, 50, 5])
    assert path_of(sketch.build(tmp_path / "measured"), 1, 1) == "11 50 5 51 6"


def test_a_long_detour_is_taken_off_a_tail(sketch, tmp_path):
    sketch.route(0, 0, [1, 60, 70, 5, 4])
    graft(sketch, 1, 0, [5, 71, 61, 9])
    sketch.link([70, 61])
    sketch.link([60, 9])
    assert path_of(sketch.build(tmp_path), 0, 1) == "1 60 9"


def test_a_list_follows_the_longer_branch_that_its_pair_has_taken(sketch, tmp_path):
    measure(sketch, 0, [1, 2, 50, 6], [1, 2, 3, None, 51, 6])
    sketch.add("members", 1, 0)
    assert path_of(sketch.build(tmp_path / "inferred"), 0, 1) == "1 2 50|3 6"
    sketch.hop(0, 1, 6, 6)
    assert path_of(sketch.build(tmp_path / "measured"), 0, 1) == "1 2 3|50 * 51 6!"


def test_a_longer_branch_that_only_length_speaks_for_has_no_sure_silence(sketch, tmp_path):
    measure(sketch, 0, [1, 2, 50, 6], [1, 2, 3, None, 51, 6])
    sketch.add("members", 1, 0)
    sketch.join(0, 1, [11, 2])
    sketch.hop(1, 1, 6, 6)
    sketch.hop(1, 1, 4, 6, flow=1)
    assert path_of(sketch.build(tmp_path), 1, 1) == "11 2 3|50 ? 51 6!"


def test_a_dispute_leaves_the_silences_before_it_alone(sketch, tmp_path):
    infer(sketch, 1, [11, None, 12, 2, 3, 4, None, 6])
    sketch.probe(2, 1, [21, 2, 8])
    sketch.link([21, 2, 8])
    assert path_of(sketch.build(tmp_path), 1, 1) == "11 * 12 2 3|8 4 ? 6"


def test_a_silence_is_in_doubt_however_far_after_a_stray_answer(sketch, tmp_path):
    infer(sketch, 1, [11, 2, 3, 4, 5, None, 6])
    sketch.hop(1, 1, 3, 30)
    sketch.link([30, 40])
    assert path_of(sketch.build(tmp_path), 1, 1) == "11 2 3|30 4 5 ? 6"


def test_the_memory_for_a_path_does_not_grow_with_the_square_of_a_fork(sketch, tmp_path):
    measure(sketch, 0, *([1, 2, side, 5, 6] for side in range(100, 300)))
    map_ = sketch.build(tmp_path)
    tracemalloc.start()
    try:
        found = list(routes(map_, [0] * 100, [0] * 100))
        peak = tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
    assert len(found[0].hops[2].addresses) == 200
    assert peak < 50e6


def test_two_routers_stay_apart_that_share_only_an_address_on_a_lan(sketch, tmp_path):
    ours, theirs = (30, 31, 32), (60, 61, 62)
    measure(sketch, 2, *([1, 2, near, far] for near in ours for far in (40, 41, 50)), [1, 3, 51])
    measure(sketch, 3, *([1, 4, near, far] for near in theirs for far in (70, 71, 50)))
    one_budget(sketch, *ours, *theirs)
    one_router(sketch, 40, 41)
    one_router(sketch, 70, 71)
    for far in 40, 41, 50, 51, 70, 71:
        sketch.link([far, far // 10 * 10 + 5])
    sketch.probe(2, 0, [21, 60, 70, 75])
    sketch.link([21, 60, 70, 75])
    sketch.route(0, 0, [1, 2, 30, 40, 45])
    sketch.join(0, 1, [11, 2])
    assert path_of(sketch.build(tmp_path), 1, 0) == "11 2 30|31|32 40|41 45"


@pytest.mark.parametrize(("met", "path"), [([61], "1 60"), ([5, 61], "1 60 5 61")])
def test_a_path_that_passes_its_last_hop_by_another_address(sketch, tmp_path, met, path):
    """Only the budget's guess joins the two, and that often joins routers in a row."""
    sketch.route(0, 0, [1, 60, 5, 4])
    graft(sketch, 1, 0, [5, 61])
    sketch.probe(2, 1, [21, *met])
    sketch.add("identities", 61, 60)
    sketch.add("hosts", 60, 60)
    assert path_of(sketch.build(tmp_path), 0, 1) == path


def test_a_reply_from_past_the_end_brings_the_proved_links_that_lead_to_it(sketch, tmp_path):
    sketch.route(0, 0, [1, 2, 50, 6])
    sketch.link([2, 30, 31, 51, 6])
    sketch.add("members", 1, 0)
    sketch.hop(2, 1, 3, 31)
    sketch.hop(0, 1, 6, 6)
    assert path_of(sketch.build(tmp_path), 0, 1) == "1 2 30|50 31|6 51 6!"


@pytest.mark.parametrize("is_egress", [False, True])
def test_a_path_does_not_come_back_by_the_link_that_it_left_by(sketch, tmp_path, is_egress):
    """Only the budget takes 60 and 7 for one router. 6 and 7 are the ends of one link, which a flow
    meets in a row if a router answers from its egress."""
    one_router(sketch, 5, 6)
    sketch.add("identities", 7, 60)
    sketch.add("hosts", 60, 60)
    for path in [1, 60, 6], [6 if is_egress else 5, 7, 20]:
        sketch.link(path)
    sketch.onward(0, [1, 60, 6, 7, 20])
    sketch.join(0, 0, [1])
    sketch.add("trees", 0, None)
    sketch.add("members", 0, 0)
    assert path_of(sketch.build(tmp_path), 0, 0) == ("1 60 6 7 20" if is_egress else "1 60 20")


def test_a_vantage_that_sent_nothing_past_a_per_packet_balancer_gets_a_whole_flow(sketch, tmp_path):
    take_turns(sketch, 0, [1, 2, 3, 30, 40, 6], [1, 2, 4, 31, 41, 6])
    sketch.onward(0, [1, 2, 3, 31, 41, 6])
    sketch.join(0, 1, [11, 2])
    hops = [set(hop.split("|")) for hop in path_of(sketch.build(tmp_path), 1, 0).split()[2:5]]
    flows = [("3", "30", "40"), ("4", "31", "41")]
    assert any(all(map(set.__contains__, hops, flow)) for flow in flows)


def test_a_router_that_uneven_per_packet_branches_hid_from_a_walk_is_put_back(sketch, tmp_path):
    take_turns(sketch, 0, [1, 2, 30, 40, 60, 70], [1, 2, 4, 30, 40, 60, 70])
    sketch.onward(0, [1, 2, 30, 60, 70])  # hop 4 by the longer branch, and hop 5 by the shorter
    sketch.join(0, 1, [11, 2])
    hops = path_of(sketch.build(tmp_path), 1, 0).split()
    assert [hop.split("|")[0] for hop in hops] == ["11", "2", "30", "40", "60", "70"]


@pytest.mark.parametrize(("signals", "is_one"), [(0, True), (Signals.OWN_SOURCE, False)])
def test_an_address_whose_common_source_was_missed_is_no_other_router(tmp_path, signals, is_one):
    sketch = Sketch()
    measure(sketch, 0, *([1, 2, link, far, 9] for link in (50, 51, 52) for far in (600, 700)))
    sketch.add("aliases", 51, Signals.COMMON_SOURCE, 50)
    sketch.hop(0, 0, 64, 50, target=51, **REFUSAL)
    sketch.add("aliases", 52, signals, None)
    one_budget(sketch, 50, 51, 52)
    index = sketch.build(tmp_path).index
    node = dict(zip(packed(index.addresses.address), index.nodes.node, strict=True))
    assert node[parse(ip(51))] == node[parse(ip(50))]
    assert (node[parse(ip(52))] == node[parse(ip(50))]) == is_one


@pytest.mark.parametrize(("last", "end"), [(6, "6!"), (7, "7! ?")])
def test_a_longer_way_that_the_tree_lacks_ends_at_the_last_hop(tmp_path, last, end):
    sketch = Sketch()
    sketch.route(0, 0, [1, 2, 6])
    sketch.probe(0, 0, [1, 2, 30, 31, last], flow=99)
    assert path_of(sketch.build(tmp_path), 0, 0) == f"1! 2! 6|30! 31! {end}"


@pytest.mark.parametrize(
    ("vantage", "path"), [(0, "1! 2! 3|4 5|50 51|7 7!"), (1, "11 2 4 50 7")], ids=["own", "other"]
)
def test_a_pairs_reply_brings_back_a_branch_that_its_tail_shuns(sketch, tmp_path, vantage, path):
    measure(sketch, 0, [1, 2, 4, 50, 6], [1, 2, 3, 5, 51, 6])
    sketch.join(0, 1, [11, 2])
    graft(sketch, 1, 0, [50, 7])
    sketch.link([51, 7])
    for flow in range(8):
        sketch.probe(0, 1, [1, 2, 4, 50, 7], flow=flow)
    sketch.hop(0, 1, 6, 7, flow=9)
    assert path_of(sketch.build(tmp_path), vantage, 1) == path


@pytest.mark.parametrize("strays", [0, 1])
@pytest.mark.parametrize(("hop", "router"), [(5, 3), (6, 4)], ids=["at the end", "past the end"])
def test_a_loop_that_only_one_probe_met_leaves_nothing_on_a_path(tmp_path, hop, router, strays):
    """For a moment 4 sends packets back to 3. The same flow is whole before and after."""
    sketch, path, began = Sketch(), [1, 2, 3, 4, 5], 1.7e9
    sketch.route(0, 0, path, time=began)
    for _ in range(strays):
        sketch.hop(0, 0, hop, router, time=began + 5)
    for _ in range(10):
        sketch.probe(0, 0, [*path, None], time=began + 50)
    assert path_of(sketch.build(tmp_path), 0, 0) == "1! 2! 3! 4! 5!"


@known_issue("A path turns back")
def test_a_path_that_passes_its_last_hop_by_an_alias_that_nothing_suggests(sketch, tmp_path):
    sketch.route(0, 0, [1, 60, 5, 4])
    graft(sketch, 1, 0, [5, 61])
    assert path_of(sketch.build(tmp_path), 0, 1) == "1 60"


def test_a_pairs_own_longer_way_is_not_joined_to_the_end_of_its_trees(tmp_path):
    (sketch := Sketch()).route(0, 0, [1, 2, 30, 40, 60])
    sketch.add("members", 1, 0)
    for hop, router in {2: 2, 6: 70, 7: 80, 8: 40, 9: 60}.items():
        sketch.hop(0, 1, hop, router)
    assert path_of(sketch.build(tmp_path), 0, 1) == "1 2! ? ? ? 70! 80! 40! 60!"


def test_a_gap_that_was_proved_by_another_way_into_its_router_leads_a_branch_on(tmp_path):
    """Or else the branch would go on as it does toward other trees, by 3."""
    sketch = Sketch(inventory={"hub": [20, 21]})
    sketch.route(0, 0, [1, 2, 3, 4, 5, 6])
    sketch.route(1, 0, [11, 21, None, 5, 6])
    sketch.probe(0, 0, [1, 2, 20, None, 5, 6], flow=1)
    sketch.link([2, 20])
    sketch.route(0, 1, [1, 2, 20, 3, 4, 7])
    sketch.route(2, 2, [12, 20, 3, 4, 5, 8])
    assert path_of(sketch.build(tmp_path), 0, 0).replace("!", "") == "1 2 3|20 4 5 6"
