import pytest

from hopfleet.core.errors import InputError
from hopfleet.core.findings import Ending, Purpose
from hopfleet.core.probes import Outcome
from hopfleet.maps import paths
from hopfleet.maps.explain import detailed_route
from hopfleet.maps.inference import walk
from tests.support.maps import Sketch, ip, path_of, prefix


@pytest.fixture
def sketch():
    """Tree 0 serves prefixes 0 and 1. Vantage 0 crosses into it at 3, and vantage 1 at 5."""
    sketch = Sketch()
    sketch.approach(0, [1, 2, 3])
    sketch.approach(1, [None, 11, None, None, 5])
    sketch.onward(0, [3, 4, 5, None, 6])
    sketch.link([11, None, None, 5, None, 6])
    sketch.add("crossings", 0, 0, 3, 3)
    sketch.add("crossings", 0, 1, 5, 5)
    sketch.add("trees", 0, None)
    sketch.add("members", 0, 0)
    sketch.add("members", 1, 0)
    return sketch


def test_a_path_joins_an_approach_to_a_tree(sketch, tmp_path):
    map_ = sketch.build(tmp_path)
    assert path_of(map_, 0, 1) == "1 2 3 4 5 * 6"
    assert path_of(map_, 1, 0) == "* 11 * * 5 * 6"


def test_heads_reach_one_interface_in_several_ways(sketch, tmp_path):
    sketch.onward(2, [3, 20])
    sketch.add("members", 2, 2)
    sketch.join(0, 2, [9, 5])
    sketch.join(0, 2, [21, 22, 3])
    sketch.join(2, 2, [None, 23, 3])
    sketch.join(0, 1, [12, None, 4])
    map_ = sketch.build(tmp_path)
    assert path_of(map_, 2, 1) == "21 22 3 4 5 * 6"
    assert path_of(map_, 2, 2) == "* 23 3 20"
    assert path_of(map_, 1, 1) == "? ? 4 5 * 6"  # no link bears its silence out
    assert path_of(map_, 0, 1) == "1 2 3 4 5 * 6"


def test_a_stand_in_shows_what_its_router_answers_from(sketch, tmp_path):
    for stand_in, shown in ("100::1", "fe80::1"), ("100::2", "fe80::1"), ("100::3", None):
        sketch.add("stand_ins", stand_in, shown)
    sketch.join(2, 0, [1, "100::1", 3])
    sketch.onward(2, [3, None, "100::2", "100::3", 7])
    sketch.link([3, None, "fe80::1"])
    sketch.add("members", 3, 2)
    assert path_of(sketch.build(tmp_path), 0, 3) == "1 fe80::1 3 * fe80::1 2001:db8:4::1 7"


def test_a_silence_that_no_link_bears_out_is_unknown(sketch, tmp_path):
    sketch.approach(2, [21, None, 3])
    sketch.add("crossings", 0, 2, 3, 3)
    assert path_of(sketch.build(tmp_path), 2, 0) == "? ? 3 4 5 * 6"


def test_a_silence_whose_link_is_doubted_is_unknown(sketch, tmp_path):
    sketch.link([5, None, 6], per_packet=True)
    assert path_of(sketch.build(tmp_path), 0, 0) == "1 2 3 4 5 ? 6"


@pytest.mark.parametrize("toward", [0, 1], ids=["its tree's prefix", "the prefix"])
@pytest.mark.parametrize("hop", [5, 6, 7])
def test_a_silence_beside_a_stray_answer_stands_only_if_it_was_met(sketch, tmp_path, toward, hop):
    sketch.hop(0, toward, hop, 40)
    assert path_of(sketch.build(tmp_path / "unmet"), 0, 1).split()[5] == "?"
    sketch.hop(1, toward, 6, None)
    assert path_of(sketch.build(tmp_path / "by another"), 0, 1).split()[5] == "?"
    sketch.hop(0, toward, 6, None, flow=1)
    sketch.hop(0, toward, 7, 41, flow=1)
    assert path_of(sketch.build(tmp_path / "met"), 0, 1).split()[5] == "*"


def test_a_probe_past_the_end_of_its_flow_bears_out_no_silence(sketch, tmp_path):
    sketch.hop(0, 1, 5, 40)
    sketch.hop(0, 1, 6, None)
    assert path_of(sketch.build(tmp_path / "ended"), 0, 1).split()[5] == "?"
    sketch.hop(0, 1, 7, 41)
    assert path_of(sketch.build(tmp_path / "went on"), 0, 1).split()[5] == "*"


@pytest.mark.parametrize(("vantage", "hop", "shown"), [(0, 14, "*"), (0, 13, "?"), (1, 14, "?")])
def test_a_flow_that_was_broken_off_is_no_dead_end_if_another_went_far_beyond(
    sketch, tmp_path, vantage, hop, shown
):
    sketch.hop(0, 1, 6, None)
    sketch.hop(vantage, 1, hop, 41, flow=1)
    assert path_of(sketch.build(tmp_path), 0, 1).split()[5] == shown


def test_a_silence_past_a_sighting_of_the_last_hop_is_in_doubt(sketch, tmp_path):
    last = int(path_of(sketch.build(tmp_path / "before"), 0, 1).split()[-1].strip("!"))
    sketch.hop(0, 1, 3, last)
    assert path_of(sketch.build(tmp_path / "after"), 0, 1).split()[5] == "?"


@pytest.mark.parametrize(
    ("answers", "misses", "shown"), [(1, 1, "?"), (30, 2, "?"), (6, 2, "*")], ids=str
)
def test_lost_replies_among_answers_bear_out_no_silence(sketch, tmp_path, answers, misses, shown):
    for flow, responder in enumerate([40] * answers + [None] * misses):
        sketch.hop(0, 0, 6, responder, flow=flow)
    assert path_of(sketch.build(tmp_path / "no loss"), 0, 1).split()[5] == "*"
    sketch.hop(1, 0, 2, None, flow=99)
    sketch.hop(1, 0, 2, 2, flow=99)
    assert path_of(sketch.build(tmp_path / "loss"), 0, 1).split()[5] == shown


def test_answers_that_fit_a_path_leave_its_silences_alone(sketch, tmp_path):
    sketch.hop(0, 1, 4, 44)  # not beside it
    sketch.hop(0, 1, 5, 45)  # an alias
    sketch.add("aliases", 45, 0, 5)
    sketch.hop(0, 1, 7, 46)  # a branch, and the expected router too
    sketch.hop(0, 1, 7, 6, flow=1)
    assert path_of(sketch.build(tmp_path), 0, 1).split()[5] == "*"


def test_a_tree_with_a_base_is_entered_at_its_first_interface_on_the_way(sketch, tmp_path):
    sketch.add("trees", 2, 0)
    sketch.add("members", 2, 2)
    sketch.onward(2, [2, 20, 21])
    sketch.onward(2, [4, 22, 21])
    map_ = sketch.build(tmp_path)
    assert path_of(map_, 0, 2) == "1 2 20 21"
    assert path_of(map_, 1, 2) == "?"  # never meets the tree
    assert path_of(map_, 2, 2) == "?"  # has no path in the base


def test_a_trees_own_crossing_beats_its_base(sketch, tmp_path):
    sketch.add("trees", 2, 0)
    sketch.add("members", 2, 2)
    sketch.onward(2, [2, 20, 21])
    sketch.approach(0, [1, 30, 20])
    sketch.add("crossings", 2, 0, 3, 20)
    assert path_of(sketch.build(tmp_path), 0, 2) == "1 30 20 21"


def test_the_first_step_and_the_last_crossing_stand(sketch, tmp_path):
    sketch.add("approaches", 0, 3, 3, 99, 0)
    sketch.add("onward", 0, 4, 99, 0)
    sketch.approach(1, [12, 4])
    sketch.add("crossings", 0, 1, 2, 4)
    map_ = sketch.build(tmp_path)
    assert path_of(map_, 0, 0) == "1 2 3 4 5 * 6"
    assert path_of(map_, 1, 0) == "12 4 5 * 6"


def test_missing_pieces_are_unknown(sketch, tmp_path):
    sketch.add("approaches", 2, 4, 7, 8, 0)
    sketch.add("crossings", 0, 2, 4, 7)
    sketch.onward(0, [7, 9], ends=False)
    map_ = sketch.build(tmp_path)
    assert path_of(map_, 2, 0) == "? ? 8 7 9 ?"
    assert path_of(map_, 0, 3) == "?"


@pytest.mark.parametrize(("ending", "path"), [(Ending.LOOP, "1 7 8"), (Ending.DARK, "1 7 8 ?")])
def test_a_cycle_ends_only_a_prefix_that_loops(sketch, tmp_path, ending, path):
    sketch.add("members", 3, 3)
    sketch.add("crossings", 3, 0, 1, 1)
    sketch.onward(3, [1, 7, 8, 7], ends=False)
    sketch.hop(1, 3, 3, 8)
    sketch.add("ends", 3, ending, 0, 1, 3, 8)
    assert path_of(sketch.build(tmp_path), 0, 3) == path


def test_a_path_stops_at_the_hop_limit(sketch, tmp_path):
    sketch.add("members", 3, 3)
    sketch.add("crossings", 3, 0, 1, 1)
    sketch.onward(3, list(range(1, 80)))
    assert path_of(sketch.build(tmp_path), 0, 3).split()[63:] == ["64", "?"]


@pytest.mark.parametrize("hop", [65, 67])
def test_a_reply_from_past_the_hop_limit_is_in_no_path(sketch, tmp_path, hop):
    sketch.hop(0, 3, hop, 9)
    map_ = sketch.build(tmp_path)
    first, second = paths.routes(map_, [0, 0], [3, 1])
    assert [hop.evidence for hop in first.hops] == ["unknown"]
    assert second == next(paths.routes(map_, [0], [1]))


def test_measured_means_this_vantage_this_prefix_this_hop(sketch, tmp_path):
    sketch.hop(0, 1, 2, 2)
    sketch.hop(0, 0, 3, 3)
    sketch.hop(1, 1, 4, 4)
    sketch.hop(0, 1, 5, 5, purpose=Purpose.SAMPLE)
    sketch.hop(0, 1, 8, 6, outcome=Outcome.UNREACHABLE)
    assert path_of(sketch.build(tmp_path), 0, 1) == "1 2! 3 4 5 * 6"


def test_only_certain_branches_are_listed(sketch, tmp_path):
    sketch.hop(0, 1, 2, 2)
    sketch.hop(0, 1, 2, 42, flow=1)
    sketch.hop(0, 0, 2, 52)  # true, but not measured toward prefix 1
    sketch.hop(0, 0, 4, 44)
    sketch.hop(0, 1, 5, 45)
    sketch.hop(0, 1, 6, None)
    sketch.hop(0, 2, 1, 41)  # toward a prefix of another tree
    sketch.hop(0, 1, 7, 6)
    sketch.hop(0, 1, 7, 5, outcome=Outcome.UNREACHABLE)
    sketch.add("siblings", 43, 3, False)
    assert path_of(sketch.build(tmp_path), 0, 1) == "1 2|42! 3 4|44 5|45 * 6!"


def test_a_likely_branch_leaves_the_path_and_rejoins_it(sketch, tmp_path):
    for path in [2, 43, 44, 5], [90, 53, 4], [2, 63, 91], [41, 2]:
        sketch.link(path)
    for pair in (43, 3), (44, 4), (53, 3), (63, 3), (41, 1):
        sketch.add("siblings", *pair, False)
    hops = detailed_route(sketch.build(tmp_path), "v0", prefix(1)).hops
    assert [hop.likely for hop in hops] == [[], [], [ip(43)], [ip(44)], [], [], []]


def test_a_round_trip_is_the_quickest_of_the_replies(sketch, tmp_path):
    for flow, rtt_ms in enumerate([30, 7, 12]):
        sketch.hop(0, 1, 2, 2, flow=flow, rtt_ms=rtt_ms)
    assert detailed_route(sketch.build(tmp_path), "v0", prefix(1)).hops[1].rtt_ms == 7


def test_a_looping_prefix_lends_no_branches(sketch, tmp_path):
    sketch.hop(0, 0, 6, None)
    sketch.hop(0, 0, 7, 60)
    sketch.add("ends", 0, Ending.LOOP, 0, 0, 7, 60)
    map_ = sketch.build(tmp_path)
    assert path_of(map_, 0, 0) == path_of(map_, 0, 1) == "1 2 3 4 5 * 6"


def test_an_unfinished_trace_shows_what_it_measured(sketch, tmp_path):
    sketch.hop(0, 3, 2, 2)
    sketch.hop(0, 3, 3, None)
    sketch.hop(0, 3, 4, 4)
    assert path_of(sketch.build(tmp_path), 0, 3) == "? 2! ? 4! ?"


def test_bulk_answers_equal_single_ones(sketch, tmp_path, monkeypatch):
    sketch.add("trees", 2, 0)
    sketch.add("members", 2, 2)
    sketch.onward(2, [4, 22, 21])
    sketch.probe(0, 1, [1, 42, 3])
    sketch.probe(2, 3, [7, 8])
    map_ = sketch.build(tmp_path)
    monkeypatch.setattr(walk, "PAIRS_PER_CHUNK", 5)
    pairs = [(v, p) for p in (3, 1, 2, 0, 1) for v in range(3)]
    singly = [next(paths.routes(map_, [v], [p])) for v, p in pairs]
    assert list(paths.routes(map_, *zip(*pairs, strict=True))) == singly


def test_details_name_routers_ases_times_and_reasons(tmp_path):
    texts = [prefix(0), prefix(1), "2001:db8:aaaa::/48"]
    sketch = Sketch(texts, inventory={"core1": [2, 9]}, asns=[1, 2, 64500])
    sketch.route(0, 0, [1, 2, 3])
    sketch.probe(1, 2, [7, 2])
    sketch.approach(1, [7, 2])
    sketch.add("crossings", 0, 1, 2, 2)
    sketch.add("members", 1, 0)
    route = detailed_route(sketch.build(tmp_path), "v1", "2001:db8:2::99", explain=True)
    assert (route.prefix, route.asn, route.like) == (prefix(1), 2, prefix(0))
    assert [hop.rtt_ms for hop in route.hops] == [1.1, 2.2, None]
    assert [(i.name, i.asn) for i in route.hops[1].interfaces] == [("core1", 64500)]
    reasons = [[(m.vantage, m.prefix) for m in hop.because] for hop in route.hops]
    assert reasons == [
        [("v1", texts[2])],
        [("v1", texts[2]), ("v0", prefix(0))],
        [("v0", prefix(0))],
    ]


def test_targets_are_found_by_longest_match(tmp_path):
    texts = ["2001:db8::/32", "2001:db8::/48", "2001:db8:0:100::/56", "2001:db8:1::100/128"]
    map_ = Sketch(texts).build(tmp_path)
    wanted = ["2001:db8::", "2001:DB8:0:1ff::1", "2001:db8::/40", "2001:db8:1::100", texts[0]]
    assert map_.prefix_ids(wanted).tolist() == [1, 2, 0, 3, 0]
    for text in ("2001:db8::/31", "2001:db9::1"):
        with pytest.raises(InputError, match="covers"):
            map_.prefix_id(text)
    for text in ("192.0.2.1", "2001:db8::/129", "2001:db8::/", ""):
        with pytest.raises(InputError, match=r"IPv6|length|missing"):
            map_.prefix_id(text)


@pytest.mark.parametrize(("quoted", "path"), [(1, "11 2 3!"), (2, "11 2 3")])
def test_a_refusal_with_hops_to_spare_measures_no_hop(tmp_path, quoted, path):
    sketch = Sketch()
    sketch.route(0, 0, [1, 2, 3])
    sketch.join(0, 1, [11, 2])
    sketch.hop(1, 0, 3, 3, outcome=Outcome.UNREACHABLE, quoted_hop_limit=quoted)
    assert path_of(sketch.build(tmp_path), 1, 0) == path
