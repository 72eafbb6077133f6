"""Branches of two lengths lead to one silent router. The list can show it at only one hop, and an
inferred detour that the vantage's flows never take would put it where a router answers."""

import pytest

from hopfleet.core.findings import Ending
from hopfleet.evidence.ends import Basis
from hopfleet.maps.answers import Hop
from hopfleet.maps.paths import routes
from tests.maps.test_branches import measure
from tests.maps.test_false_branches import graft
from tests.support.known import known_issue
from tests.support.maps import Sketch, path_of

SHORT, LONG = [2, 3, None, 6, 7], [2, 20, 3, None, 6, 7]
EARLY, LATE = "11 2 3|20 * 6 7|6", "11 2 20|3 3 * 6|7 7"


def forked(reference_path, branch):
    """Vantage 1 has only joined the tree. Prefix 1 is a member."""
    sketch = Sketch()
    measure(sketch, 0, [1, *reference_path], [1, *branch])
    sketch.add("members", 1, 0)
    sketch.join(0, 1, [11, 2])
    return sketch


def test_a_detour_does_not_shift_a_silence_that_the_vantage_never_met(tmp_path):
    sketch = forked(SHORT, LONG)
    sketch.hop(1, 0, 5, 6)
    map_ = sketch.build(tmp_path)
    assert path_of(map_, 1, 1) == EARLY
    [route] = routes(map_, [1], [1])
    assert route.hops[3] == Hop(4, (), "silent", met=False, placed=False)


def test_a_silence_that_no_result_places_hides_no_other_branchs_router(tmp_path):
    assert path_of(forked(SHORT, LONG).build(tmp_path), 1, 1) == EARLY.replace("*", "?")


def test_a_later_reply_at_the_listed_flows_distance_bears_a_silence_out(tmp_path):
    sketch = forked(SHORT, LONG)
    sketch.hop(1, 0, 6, 7)
    assert path_of(sketch.build(tmp_path), 1, 1) == EARLY


def test_the_list_follows_the_branch_that_the_pairs_own_flows_took(tmp_path):
    """The prefix may be of a class that has only that one."""
    sketch = forked(SHORT, LONG)
    graft(sketch, 1, 0, [6, 8])
    sketch.add("members", 2, 1)
    sketch.hop(1, 1, 4, None)
    sketch.hop(1, 1, 5, 6)
    sketch.hop(1, 2, 3, 20)
    assert path_of(sketch.build(tmp_path), 1, 2).split()[3] == "3"


def test_a_reply_before_a_detour_places_no_silence_that_a_later_one_avoids(tmp_path):
    """From router 2 the tree's steps lead to a silence at hop 4 or 5, but from 3 only to hop 4."""
    sketch = forked(SHORT, LONG)
    sketch.hop(1, 1, 2, 2)
    sketch.hop(1, 1, 3, 3)
    assert path_of(sketch.build(tmp_path), 1, 1) == "11 2! 3|20 * 6 7|6"


def test_its_trees_steps_place_no_silence_where_a_pair_met_a_stranger(tmp_path):
    sketch = forked(SHORT, SHORT)
    sketch.hop(1, 1, 2, 2)
    sketch.hop(1, 1, 4, 30, flow=1)
    assert "*" not in path_of(sketch.build(tmp_path), 1, 1)


@pytest.mark.parametrize("ways", [(SHORT, LONG), (LONG, SHORT)])
@pytest.mark.parametrize(("hop", "path"), [(4, EARLY), (5, LATE)])
def test_a_silence_stands_where_the_vantage_met_it(tmp_path, ways, hop, path):
    sketch = forked(*ways)
    sketch.hop(1, 0, hop, None)
    sketch.hop(1, 0, hop + 1, 6)
    assert path_of(sketch.build(tmp_path), 1, 1) == path


def test_a_probe_that_may_have_been_past_the_end_places_no_silence(tmp_path):
    """The last hop answered one flow at hop 5, and another drew nothing there."""
    sketch = forked([2, 20, 3, None, 7], [2, 3, None, 7])
    sketch.hop(1, 1, 5, 7)
    sketch.hop(1, 1, 5, None, flow=1)
    assert path_of(sketch.build(tmp_path), 1, 1) == "11 2 3|20 * 7!"


def test_a_silence_that_only_a_shortcut_puts_there_is_unknown(tmp_path):
    """If that branch were false, the reference path would still give it two right neighbours."""
    assert path_of(forked(LONG, SHORT).build(tmp_path), 1, 1) == EARLY.replace("*", "?")


@pytest.mark.parametrize(
    ("is_tail", "own", "path"),
    [
        (False, {4: None}, "1 2 3 * 6 7"),
        (False, {4: None, 5: None}, "1 2 3 ? 6 7"),
        (True, {}, "1 2 3 * 6 8"),
        (True, {4: None}, "1 2 3 ? 6 8"),
        (True, {2: 2, 4: None}, "1 2! 3 ? 6 8"),
        (True, {3: 3, 4: None}, "1 2 3! * 6 8"),
        (True, {6: 8, 4: None}, "1 2 3 * 6 8!"),
    ],
)
def test_a_pairs_probe_that_may_be_past_its_end_proves_no_silence(tmp_path, is_tail, own, path):
    """Its true way may be shorter than that of the prefix toward which the silence was met."""
    sketch = Sketch()
    measure(sketch, 0, [1, *SHORT])
    sketch.add("members", 1, 0)
    if is_tail:
        graft(sketch, 1, 0, [6, 8])
    for hop, address in own.items():
        sketch.hop(0, 1, hop, address, flow=hop)
    assert path_of(sketch.build(tmp_path), 0, 1) == path


@pytest.mark.parametrize(("heard", "silent"), [({}, []), ({3: 20}, [6])])
def test_a_shortcut_that_only_another_tree_takes_places_no_silence(tmp_path, heard, silent):
    """By way of 30 the silent router would be hop 5. Without it, 3 answers there."""
    sketch = Sketch()
    usual, short = [1, 2, 20, 21, 3], [1, 2, 30, 3]
    measure(sketch, 2, [*usual, None, 6, 8], [*short, None, 6, 8])
    measure(sketch, 0, [*usual, None, 6, 7])
    sketch.link([9, 6])
    sketch.add("members", 1, 0)
    sketch.join(0, 1, [11, 2])
    for hop, address in heard.items():
        sketch.hop(1, 0, hop, address)
    hops = path_of(sketch.build(tmp_path), 1, 1).split()
    assert {*hops[2].split("|")} == {"20", "30"}
    assert [n for n, hop in enumerate(hops, 1) if hop == "*"] == silent


def test_a_loops_later_turn_does_not_make_the_list_follow_a_detour(tmp_path):
    """By way of 20 and 21, the first turn would be where this flow has its second."""
    sketch = forked([2, 3, None, 7], [2, 20, 21, 3, None, 7])
    sketch.add("ends", 1, Ending.LOOP, 0, 1, 5, 7, Basis.AGREED)
    for hop, address in enumerate([None, 7] * 3, 4):
        sketch.hop(1, 1, hop, address)
    assert path_of(sketch.build(tmp_path), 1, 1) == "11 2 3|20 * 7|3"


def test_a_silence_is_unknown_where_the_pairs_own_way_is_longer_than_any_listed(tmp_path):
    sketch = forked(SHORT, SHORT)
    sketch.hop(0, 1, 8, 7)
    assert path_of(sketch.build(tmp_path), 0, 1) == "1 2 3 ? 6 7 ? ?"


@known_issue("A long way that is listed in part")
def test_replies_by_a_short_way_and_a_long_one_are_not_listed_as_one_flow(tmp_path):
    """The tree has neither. Router 6 is hop 5 of one flow, and hop 6 of another."""
    sketch = forked([2, 3, 7], [2, 3, 7])
    sketch.hop(0, 1, 5, 6)
    sketch.hop(0, 1, 6, 6, flow=1)
    sketch.hop(0, 1, 7, 7, flow=1)
    assert "6! 6!" not in path_of(sketch.build(tmp_path), 0, 1)
