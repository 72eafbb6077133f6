import pytest

from hopfleet.core.findings import Ending
from hopfleet.maps.diff import ENOUGH_FLOWS, diff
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


def test_another_branch_of_an_uneven_balancer_is_no_change(compare):
    old, new = traced([1, 2, 3, 9]), traced([1, 2, 4, 5, 9])
    old.add("siblings", 3, 7, False)
    new.add("siblings", 7, 4, False)
    answer = compare(old, new)
    assert (answer.gone.count, answer.appeared.count, answer.pairs_rerouted) == (0, 0, 0)
    assert links(answer.not_looked_at) == [(2, 3), (3, 9)]


def test_a_branch_is_gone_once_the_balancer_was_enumerated_without_it(compare):
    old, new = traced([1, 2, 3, 9]), traced([1, 2, 4, 9])
    old.add("siblings", 3, 4, False)
    for flow in range(ENOUGH_FLOWS):
        new.probe(0, 0, [1, 2, 4], flow=flow)
    assert links(compare(old, new).gone) == [(2, 3)]


@pytest.mark.parametrize(
    ("other", "rerouted"), [([4], 0), ([4, 5], 0), (["2001:db8:bbbb::4", 5], 1)]
)
def test_a_detour_that_both_rounds_saw_must_leave_the_network(compare, other, rerouted):
    old, new = traced([1, 3, 8, 9]), traced([1, *other, 8, 9])
    old.route(1, 1, [1, *other, 8])
    new.route(1, 1, [1, 3, 8])
    new.add("ends", 1, Ending.BLOCKED, 0, 0, 0, None)
    assert compare(old, new).pairs_rerouted == rerouted


def test_a_change_after_a_balancer_still_counts(compare):
    old, new = traced([1, 3, 5, 6, 9]), traced([1, 4, 5, 7, 9])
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
    (move,) = compare(old, new).moved
    assert (move.prefix, move.before.address, move.after.address) == (prefix(0), ip(2), ip(3))


def test_empty_maps_do_not_differ(compare):
    answer = compare(Sketch(0), Sketch(2, vantages=1))
    assert (answer.targets_added, answer.pairs_compared, answer.gone.count) == (2, 0, 0)
