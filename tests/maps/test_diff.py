import pytest

from hopfleet.core.errors import InputError
from hopfleet.core.findings import Ending
from hopfleet.maps.changes.history import path_history
from hopfleet.maps.changes.scope import Only
from hopfleet.maps.diff import diff
from hopfleet.maps.queries import traffic
from tests.support.maps import Sketch, ip, prefix, short


@pytest.fixture
def compare(tmp_path):
    return lambda old, new: diff(old.build(tmp_path / "1"), new.build(tmp_path / "2", version=2))


def traced(*paths, **options):
    sketch = Sketch(**options)
    for number, path in enumerate(paths):
        sketch.route(0, number, path)
    return sketch


def links(changes):
    assert changes.count == len(changes.links)
    return [(short(link.near.address), short(link.far.address)) for link in changes.links]


def test_a_reroute_shows_where_the_paths_part(compare):
    answer = compare(traced([1, 2, 3, 9], [1, 2, 8]), traced([1, 2, 4, 9], [1, 2, 8]))
    assert (links(answer.gone), links(answer.appeared)) == ([(2, 3)], [(2, 4)])
    assert (answer.pairs_compared, answer.pairs_rerouted, answer.moved_count) == (2, 1, 0)
    (change,) = answer.reroutes
    assert [short(i.address) for i in (change.at, change.before, change.after)] == [2, 3, 4]
    assert (change.vantage, change.prefix) == ("v0", prefix(0))
    assert (change.proof.hop, change.proof.before, change.proof.after) == (3, ip(3), ip(4))


@pytest.mark.parametrize("probe", [{"flow": 1}, {"target": "2001:db8:1::2"}, {"method": 1}])
def test_paths_that_differ_on_other_flows_are_unconfirmed(compare, probe):
    new = Sketch()
    new.route(0, 0, [1, 2, 4, 5, 9], **probe)
    answer = compare(traced([1, 2, 3, 9]), new)
    assert (answer.pairs_rerouted, answer.pairs_unconfirmed) == (0, 1)
    assert [(change.after.address, change.proof) for change in answer.unconfirmed] == [
        (ip(4), None)
    ]


def test_a_per_packet_balancer_contradicts_nothing(compare):
    old, new = traced([1, 2, 3, 9]), traced([1, 2, 4, 9])
    old.link([2, 3], per_packet=True)
    assert compare(old, new).pairs_rerouted == 0


def test_a_link_that_lacks_repeats_hides_no_reroute(compare):
    old, new = traced([1, 2, 3, 9]), traced([1, 2, 4, 9])
    old.probe(1, 1, [5, 3, 8])
    assert compare(old, new).pairs_rerouted == 1


def test_reference_paths_on_two_sides_of_a_diamond_that_both_maps_list_are_one_path(compare):
    near, far = [3], ["2001:db8:bbbb::4", 5]
    old, new = Sketch(), Sketch()
    for sketch, taken, other in (old, near, far), (new, far, near):
        sketch.route(0, 0, [1, 2, *taken, 8, 9], flow=len(taken))
        sketch.probe(0, 0, [1, 2, *other, 8, 9], flow=len(other))
        sketch.link([2, *other, 8])
        sketch.probe(1, 0, [6, *taken])  # another vantage's flow has moved
    answer = compare(old, new)
    assert (answer.pairs_compared, answer.pairs_rerouted, answer.pairs_unconfirmed) == (1, 0, 0)


def test_a_probe_proves_the_reroutes_of_its_vantage_and_its_tree_alone(compare):
    old, new = Sketch(), Sketch()
    for sketch, middle in (old, 3), (new, 4):
        sketch.route(0, 0, [1, middle, 7])
        sketch.route(0, 1, [1, middle, 8], flow=middle)
        sketch.route(1, 0, [2, middle, 7], flow=middle)
        sketch.route(1, 1, [2, middle, 8], flow=middle)
    answer = compare(old, new)
    assert (answer.pairs_rerouted, answer.pairs_unconfirmed) == (3, 1)
    assert [(change.vantage, change.prefix) for change in answer.unconfirmed] == [("v1", prefix(1))]


@pytest.fixture(scope="module")
def two_changes(tmp_path_factory):
    """v0 reaches prefix 0 by 4 in place of 3, and v1's prefix 1 has moved from 7 to 8."""
    maps = []
    for version, middle, last in (1, 3, 7), (2, 4, 8):
        sketch = Sketch(inventory={"old": [3]})
        sketch.route(0, 0, [1, middle, 5])
        sketch.route(1, 1, [2, 6, last])
        maps.append(sketch.build(tmp_path_factory.mktemp("map"), version))
    return maps


@pytest.mark.parametrize(
    ("only", "rerouted", "gone", "moved"),
    [
        (Only(), [0, 1], [3, 7], 1),
        (Only(vantage="v0"), [0], [3], 0),
        (Only(target="2001:db8:2::9"), [1], [7], 1),
        (Only(target="2001:db8::/47"), [0], [3], 0),
        (Only(target="2001:db8::/32"), [0, 1], [3, 7], 1),
        (Only(router="old"), [0], [3], 0),
        (Only(router=ip(8)), [1], [], 1),
        (Only(vantage="v0", target=prefix(1)), [], [], 0),
    ],
)
def test_changes_are_filtered(two_changes, only, rerouted, gone, moved):
    answer = diff(*two_changes, only=only)
    assert [change.prefix for change in answer.reroutes] == list(map(prefix, rerouted))
    assert ([far for _, far in links(answer.gone)], answer.moved_count) == (gone, moved)


@pytest.mark.parametrize("only", [Only(vantage="v9"), Only(target="3fff::"), Only(router=ip(99))])
def test_a_filter_that_neither_map_knows_is_a_mistake(two_changes, only):
    with pytest.raises(InputError):
        diff(*two_changes, only=only)


def test_changes_are_paged(two_changes):
    answer = diff(*two_changes, limit=1, offset=1)
    assert (answer.reroute_count, [change.prefix for change in answer.reroutes]) == (2, [prefix(1)])
    assert (answer.gone.count, [link.far.address for link in answer.gone.links]) == (2, [ip(7)])


def test_a_history_sets_each_path_against_the_last_whole_one(tmp_path):
    other_flow = Sketch()
    other_flow.route(0, 0, [1, 5, 9], flow=1)
    rounds = [traced([1, 3, 9]), traced([1, 3, 9]), Sketch(), Sketch(0), traced([1, 4, 9])]
    maps = [s.build(tmp_path / str(n), n) for n, s in enumerate([*rounds, other_flow], 1)]
    history = path_history(maps[::-1], "v0", "2001:db8:1::7")
    changes = ["unconfirmed", "rerouted", "absent", "unknown", "same", "first"]
    assert (history.prefix, [each.change for each in history.versions]) == (prefix(0), changes)
    rerouted = history.versions[1]
    assert (rerouted.version, rerouted.finished, rerouted.proof.after) == (5, 1.7e9 + 60, ip(4))
    replies = [(reply.address, reply.rtt_ms) for reply in rerouted.measurements]
    assert replies == [(ip(1), 1.1), (ip(4), 2.2), (ip(9), 3.3)]
    with pytest.raises(InputError, match="no vantage"):
        path_history(maps, "v9", prefix(0))


def test_another_branch_of_an_uneven_balancer_is_no_change(compare):
    old, new = traced([1, 2, 3, 9]), Sketch()
    new.route(0, 0, [1, 2, 4, 5, 9], flow=1)
    old.add("siblings", 3, 7, False)
    new.add("siblings", 7, 4, False)
    answer = compare(old, new)
    assert (answer.gone.count, answer.appeared.count, answer.pairs_rerouted) == (0, 0, 0)
    assert links(answer.not_looked_at) == [(2, 3), (3, 9)]


def test_nor_is_it_in_doubt_once_both_rounds_have_met_both(compare):
    old, new = traced([1, 2, 3, 9]), Sketch()
    new.route(0, 0, [1, 2, 4, 5, 9], flow=1)
    for sketch in old, new:
        for flow, path in enumerate([[1, 2, 3, 9], [1, 2, 4, 5, 9]]):
            sketch.probe(0, 0, path, flow=flow)
            sketch.link(path)
    answer = compare(old, new)
    assert (answer.pairs_rerouted, answer.pairs_unconfirmed) == (0, 0)


def test_a_branch_is_gone_once_the_balancer_was_enumerated_without_it(compare):
    old, new = traced([1, 2, 3, 9]), traced([1, 2, 4, 9])
    old.add("siblings", 3, 4, False)
    for flow in range(16):
        new.probe(0, 0, [1, 2, 4], flow=flow)
    assert links(compare(old, new).gone) == [(2, 3)]


@pytest.mark.parametrize("other", [[4], [4, 5], ["2001:db8:bbbb::4", 5]])
@pytest.mark.parametrize(("flow", "rerouted"), [(0, 1), (1, 0)])
def test_a_detour_that_another_pair_is_balanced_over_is_a_change(compare, other, flow, rerouted):
    old, new = traced([1, 3, 8, 9]), Sketch()
    new.route(0, 0, [1, *other, 8, 9], flow=flow)
    old.route(1, 1, [1, *other, 8])
    old.probe(1, 1, [1, 3, 8], flow=1)  # one pair meets both, so they are a balancer's
    new.route(1, 1, [1, 3, 8])
    new.add("ends", 1, Ending.BLOCKED, 0, 0, 0, None)
    answer = compare(old, new)
    assert (answer.pairs_rerouted, answer.pairs_unconfirmed) == (rerouted, 1 - rerouted)


def test_a_change_after_a_balancer_still_counts(compare):
    old, new = traced([1, 3, 5, 6, 9]), Sketch()
    new.route(0, 0, [1, 4, 5, 7, 9], flow=1)
    old.probe(0, 0, [1, 4, 5], flow=1)
    new.probe(0, 0, [1, 3, 5, 7])
    old.add("siblings", 3, 4, False)
    assert [change.after.address for change in compare(old, new).reroutes] == [ip(7)]


def test_what_a_round_did_not_trace_is_not_gone(compare):
    new = traced([1, 2], prefixes=3)
    new.add("ends", 1, Ending.BLOCKED, 0, 0, 0, None)
    new.route(0, 2, [1, 5])
    answer = compare(traced([1, 2], [1, 3, 4]), new)
    assert (answer.gone.count, answer.appeared.count) == (0, 0)
    assert (links(answer.not_looked_at), links(answer.first_seen)) == ([(1, 3), (3, 4)], [(1, 5)])
    assert (answer.newly_unfinished, answer.newly_traced, answer.targets_removed) == (1, 1, 1)


def test_a_cancelled_round_shows_no_link_to_be_missing(tmp_path):
    old = traced([1, 2, 3, 9]).build(tmp_path / "1")
    answer = diff(old, traced([1, 2, 4, 9]).build(tmp_path / "2", version=2, cancelled=True))
    assert (answer.gone.count, links(answer.appeared)) == (0, [(2, 4)])
    assert links(answer.not_looked_at) == [(2, 3), (3, 9)]


def test_an_alias_from_either_round_hides_another_ingress(compare):
    old, new = Sketch(), Sketch()
    old.route(0, 0, [1, 2, 9])
    new.route(1, 0, [5, 3, 9])
    old.add("aliases", 2, 1, 3)
    answer = compare(old, new)
    assert (links(answer.not_looked_at), links(answer.first_seen)) == ([(1, 2)], [(5, 3)])


def test_a_prefix_moves_unless_its_last_hops_are_branches(compare):
    old, new = traced([1, 2], [1, 4]), traced([1, 3], [1, 5])
    new.add("siblings", 4, 5, True)
    new.probe(0, 1, [1, 4], flow=1)
    (move,) = compare(old, new).moved
    assert (move.prefix, move.before.address, move.after.address) == (prefix(0), ip(2), ip(3))


def test_the_sites_of_an_anycast_prefix_are_no_branches(compare):
    old, new = traced([1, 2, 4], [1, 2, 4]), traced([1, 3, 5], [1, 2, 4])
    for sketch in old, new:
        sketch.probe(1, 1, [6, 5])
        sketch.add("siblings", 4, 5, True)
    answer = compare(old, new)
    assert ([move.prefix for move in answer.moved], answer.pairs_rerouted) == ([prefix(0)], 1)


def test_a_change_of_provider_counts_though_other_prefixes_use_both(compare):
    others = [1, 2, 3, 6], [1, 4, 5, 7]
    answer = compare(traced([1, 2, 3, 8, 9], *others), traced([1, 4, 5, 8, 9], *others))
    assert [(change.prefix, change.pairs) for change in answer.reroutes] == [(prefix(0), 1)]


def test_no_prefix_moves_because_its_vantage_has_left(compare):
    old, new = Sketch(vantages=2), Sketch(vantages=1)
    old.route(1, 0, [6, 7, 5])
    old.probe(0, 0, [1, 2, 4])
    old.join(0, 0, [1, 2])
    old.onward(0, [2, 4])
    new.route(0, 0, [1, 2, 4])
    assert compare(old, new).moved_count == 0


def test_a_last_hop_that_answers_as_the_target_names_no_other_router(compare):
    assert compare(traced([1, 2, 3]), traced([1, 2, "2001:db8:1::1"])).moved_count == 0


def failed_in_mid_round():
    """The link 2 > 3 fails, and the round traces again by the same flow."""
    sketch = Sketch()
    sketch.probe(0, 0, [1, 2, 3, 9])
    sketch.link([2, 3, 9], per_packet=True)
    sketch.probe(0, 0, [1, 2, 4, 9])
    sketch.add("outdated", 0, next(sketch.ids))
    sketch.route(0, 0, [1, 2, 4, 9])
    return sketch


def test_a_link_that_fails_in_mid_round_is_gone(compare):
    answer = compare(traced([1, 2, 3, 9]), failed_in_mid_round())
    assert (links(answer.gone), answer.pairs_rerouted) == ([(2, 3)], 1)


def test_a_per_packet_balancer_proves_no_reroute_after_a_route_change(compare):
    new = failed_in_mid_round()
    new.probe(0, 0, [1, 2, 5, 9])
    assert compare(traced([1, 2, 3, 9]), new).pairs_rerouted == 0


def test_no_path_crosses_a_router_that_a_route_change_has_left(tmp_path):
    map_ = failed_in_mid_round().build(tmp_path)
    assert [traffic.through_router(map_, ip(n)).pairs for n in (3, 4)] == [0, 1]


def test_empty_maps_do_not_differ(compare):
    answer = compare(Sketch(0), Sketch(2, vantages=1))
    assert (answer.targets_added, answer.pairs_compared, answer.gone.count) == (2, 0, 0)


def test_another_way_into_another_interface_of_the_last_router_is_a_change(compare):
    old, new = traced([1, 2, 3, 8]), traced([1, 2, "2001:db8:bbbb::4", 5, 9])
    old.add("siblings", 8, 9, True)
    assert compare(old, new).pairs_rerouted == 1
