"""Vantage 0's path has a silence before 6. Prefix 0 leads its tree, and prefix 1 is a member."""

import numpy as np
import pytest

from hopfleet.core.findings import Ending, Purpose
from hopfleet.core.probes import Outcome
from hopfleet.mapfile import index as ix
from hopfleet.mapfile.arcs import find_entrances
from hopfleet.maps.paths import routes
from tests.support.maps import Sketch, path_of


@pytest.fixture
def sketch():
    sketch = Sketch()
    sketch.join(0, 0, [1, 2])
    sketch.onward(0, [2, 4, None, 6, 7])
    sketch.link([1, 2, 4, None, 6, 7])
    sketch.add("trees", 0, None)
    sketch.add("members", 0, 0)
    sketch.add("members", 1, 0)
    return sketch


@pytest.fixture
def rivalled(sketch):
    """Toward other prefixes, a router that answers leads to 6 too."""
    sketch.link([5, 6])
    return sketch


def silence(sketch, directory, prefix=1):
    hops = path_of(sketch.build(directory), 0, prefix).split()
    assert hops[4].startswith("6")
    return hops[3]


def test_an_inferred_silence_stands_if_only_silent_routers_lead_past_it(sketch, tmp_path):
    assert silence(sketch, tmp_path / "alone") == "*"
    sketch.link([5, 6], per_packet=True)
    assert silence(sketch, tmp_path / "rivalled") == "?"


@pytest.mark.parametrize(
    ("vantage", "toward", "flow", "shown"),
    [
        (0, 0, {4: None}, "*"),
        (1, 0, {8: 4, 9: None, 10: 6}, "*"),
        (1, 0, {8: 4, 10: 6}, "?"),
        (1, 0, {4: None}, "?"),
        (1, 2, {8: 4, 9: None, 10: 6}, "?"),
    ],
    ids=["met", "crossed", "only its ends", "by another vantage", "toward another tree"],
)
def test_a_rivalled_silence_must_be_measured(rivalled, tmp_path, vantage, toward, flow, shown):
    for hop, responder in flow.items():
        rivalled.hop(vantage, toward, hop, responder)
    assert silence(rivalled, tmp_path) == shown


@pytest.mark.parametrize(("tail", "shown"), [([7, 8], "*"), ([4, None, 6, 8], "?")])
def test_the_bases_silence_serves_only_before_the_graft(rivalled, tmp_path, tail, shown):
    rivalled.hop(0, 0, 4, None)
    rivalled.add("trees", 2, 0)
    rivalled.add("members", 2, 2)
    rivalled.onward(2, tail)
    rivalled.link(tail)
    assert silence(rivalled, tmp_path, prefix=2) == shown


def test_meeting_the_next_router_by_another_way_in_casts_doubt(sketch, tmp_path):
    sketch.link([5, 60])
    sketch.add("aliases", 60, 0, 6)
    sketch.hop(0, 0, 5, 60)
    assert silence(sketch, tmp_path) == "?"


def test_meeting_the_address_behind_a_silence_bears_it_out(sketch, tmp_path):
    sketch.hop(0, 0, 4, 40)
    assert silence(sketch, tmp_path / "stray") == "?"
    sketch.hop(0, 0, 5, 6, flow=1)
    assert silence(sketch, tmp_path / "a branch") == "*"


def test_so_does_meeting_the_router_from_which_the_tree_crossed_it(sketch, tmp_path):
    sketch.hop(0, 0, 4, 40)
    sketch.hop(0, 0, 3, 4, flow=1)
    assert silence(sketch, tmp_path / "inferred") == "?"
    sketch.probe(1, 0, [11, 4, None, 6])
    assert silence(sketch, tmp_path / "measured") == "*"


def test_a_silence_past_any_address_of_the_last_hop_is_in_doubt(sketch, tmp_path):
    sketch.hop(0, 1, 2, 70)
    assert silence(sketch, tmp_path / "some router") == "*"
    sketch.add("ends", 1, Ending.DARK, 0, 0, 2, 70)
    assert silence(sketch, tmp_path / "the last") == "?"


@pytest.mark.parametrize("purpose", [Purpose.MAP, Purpose.SAMPLE])
def test_a_silence_is_in_doubt_where_the_pairs_flow_may_have_ended(sketch, tmp_path, purpose):
    sketch.hop(0, 1, 4, None, purpose=purpose)
    assert silence(sketch, tmp_path / "nothing after") == "?"
    sketch.hop(0, 1, 9, 7, purpose=purpose, outcome=Outcome.UNREACHABLE)
    assert silence(sketch, tmp_path / "a late refusal") == "?"
    sketch.hop(0, 1, 6, 7, purpose=purpose)
    assert silence(sketch, tmp_path / "went on").startswith("*")


def test_measured_steps_carry_a_sighting_on_to_the_silence(sketch, tmp_path):
    sketch.hop(0, 0, 4, 40)
    sketch.hop(0, 0, 2, 2, flow=1)
    sketch.hop(1, 0, 7, 6)
    assert silence(sketch, tmp_path / "one inferred") == "?"
    sketch.hop(1, 0, 5, 4)
    assert silence(sketch, tmp_path / "all measured") == "*"


def test_the_trees_probes_do_not_outweigh_the_pairs_own_replies(sketch, tmp_path):
    sketch.probe(0, 0, [1, 2, 4, None, 6])
    sketch.link([5, 60])
    sketch.hop(0, 1, 5, 60)
    assert silence(sketch, tmp_path / "the tree's") == "?"
    sketch.probe(0, 1, [1, 2, 4, None, 6], flow=1)
    assert silence(sketch, tmp_path / "its own") == "*"


def test_beside_an_open_branch_only_the_pairs_own_results_place_a_silence(sketch, tmp_path):
    """The branch through 40 and 60 is not known to its end, and may be the member's only way."""
    sketch.probe(0, 0, [1, 2, 4, None, 6])
    sketch.probe(1, 0, [11, 4, 40, 60])
    sketch.link([4, 40, 60])
    assert silence(sketch, tmp_path / "a member") == "?"
    assert silence(sketch, tmp_path / "the tree's prefix", prefix=0) == "*"
    sketch.probe(0, 1, [1, 2, 4, None, 6])
    assert silence(sketch, tmp_path / "its own") == "*"


def test_a_pair_that_skips_a_router_is_no_way_in():
    doubts = [ix.DOUBTS.index(why) for why in ("expired", None)]
    links = ix.Links(*np.array([[0, 0], [1, 1], [0, 1], doubts]))
    assert find_entrances(links, 2).least_gap[1] == 1


def test_a_tails_silence_is_in_doubt_if_the_base_has_its_routers_further_away(sketch, tmp_path):
    sketch.add("trees", 2, 0)
    sketch.add("members", 2, 2)
    sketch.onward(2, tail := [2, 30, None, 7, 8])
    sketch.link(tail)
    sketch.probe(1, 2, [11, 30, None, 7])
    assert path_of(sketch.build(tmp_path / "unheard"), 0, 2).split()[3] == "*"
    sketch.hop(0, 0, 6, 7)
    assert path_of(sketch.build(tmp_path / "heard"), 0, 2).split()[3] == "?"


@pytest.mark.parametrize("looping", [0, 1], ids=["its tree's prefix", "its own"])
@pytest.mark.parametrize("toward", [0, 1])
@pytest.mark.parametrize(("hop", "shown"), [(5, "*"), (3, "?")])
def test_a_loop_places_no_silence_if_its_first_turn_may_be_nearer(
    tmp_path, looping, toward, hop, shown
):
    """Router 4 at hop 3 shows a reference path that is two hops too long, which is one turn of the
    loop."""
    sketch, reference_path = Sketch(), [1, 2, 30, 31, 4, None, 6]
    sketch.join(0, 0, reference_path[:2])
    sketch.onward(0, reference_path[1:])
    sketch.link(reference_path)
    sketch.add("trees", 0, None)
    for member in 0, 1:
        sketch.add("members", member, 0)
    sketch.add("ends", looping, Ending.LOOP, 0, 0, 7, 6)
    sketch.hop(0, toward, hop, 4)
    for distance, responder in (6, None), (7, 6), (8, None), (9, 6):
        sketch.hop(0, looping, distance, responder)
    assert path_of(sketch.build(tmp_path), 0, 1).split()[5] == shown


@pytest.mark.parametrize(("is_known", "length"), [(False, 7), (True, 5)])
def test_a_silence_after_a_shorter_branchs_first_turn_is_not_met(tmp_path, is_known, length):
    sketch = Sketch()
    sketch.route(1, 0, [1, 2, 30, 31, 4, None, 6])
    sketch.join(0, 0, [1, 2])
    if is_known:
        sketch.link([2, 4])
        sketch.probe(0, 0, [1, 2, 4, None, 6])
    sketch.add("members", 1, 0)
    sketch.add("ends", 1, Ending.LOOP, 0, 0, 5, 6)
    for hop, responder in (5, 6), (6, None), (7, 6):
        sketch.hop(0, 1, hop, responder)
    (route,) = routes(sketch.build(tmp_path), [0], [1])
    assert len(route.hops) == length and not any(hop.met for hop in route.hops)


@pytest.mark.parametrize(
    ("links", "stands"),
    [
        pytest.param([[2, 3]], True, id="another branch"),
        pytest.param([[2, 3], [9, 5]], True, id="others have a way in"),
        pytest.param([[2, 3], [2, None, 5]], True, id="a longer way round"),
        pytest.param([[2, 3], [2, 5]], False, id="it lies inside"),
        pytest.param([[2, 3], [4, 5]], False, id="a second one lies inside"),
        pytest.param([], False, id="no way on"),
    ],
)
def test_a_first_silence_stands_beside_routers_that_lead_elsewhere(tmp_path, links, stands):
    sketch = Sketch()
    sketch.join(0, 0, [None, None, 5])
    sketch.onward(0, [5, 6])
    sketch.add("trees", 0, None)
    sketch.add("members", 0, 0)
    for link in [5, 6], *links:
        sketch.link(link)
    for toward, responder in (1, 2), (2, 4):
        sketch.hop(0, toward, 2, responder)
    assert path_of(sketch.build(tmp_path), 0, 0).startswith("* * 5") == stands
