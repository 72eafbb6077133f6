"""Paths behind a per-packet balancer, where no link is proved."""

import pytest

from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Hashed
from tests.maps.test_false_branches import graft, take_turns
from tests.planner.test_path_ends import play
from tests.support.known import known_issue
from tests.support.maps import Sketch, path_of


def hops(sketch, directory, vantage, prefix):
    path = path_of(sketch.build(directory), vantage, prefix).replace("!", "")
    return [{*map(int, hop.split("|"))} for hop in path.split()]


@pytest.mark.parametrize("seed", range(2))
def test_a_silent_router_where_the_branches_merge_costs_no_path(tmp_path, seed):
    drawing = Drawing(seed=seed).sites("core a|b|c quiet join edge#", 2, targets=4)
    drawing.set("core", hashed=Hashed.PACKET).set("quiet", silent=True)
    assert play(drawing, tmp_path, seed).score.paths.accuracy.share == 1


def test_a_step_back_into_the_longer_branch_is_cut(tmp_path):
    sketch = Sketch()
    take_turns(sketch, 0, [1, 2, 3, 50, 6, 7], [1, 2, 4, 40, 41, 51, 6, 7])
    sketch.onward(0, [1, 2, 3, 50, 41, 51, 6, 7])
    sketch.add("identities", 51, 50)
    sketch.add("hosts", 50, 50)
    sketch.join(0, 1, [11, 2])
    assert hops(sketch, tmp_path, 1, 0) == [{11}, {2}, {3, 4}, {40, 50}, {6}, {7}]


def test_a_tail_that_is_grafted_before_the_balancer_has_its_bases_branches(tmp_path):
    sketch = Sketch()
    take_turns(sketch, 0, [1, 2, 3, 30, 5, 6], [1, 2, 4, 40, 41, 5, 6])
    sketch.onward(0, [1, 2, 3, 40, 5, 6])
    sketch.link([2, 3, 40, 5], per_packet=True)
    sketch.onward(1, [2, 3, 40, 5], ends=False)
    graft(sketch, 1, 0, [5, 8])
    listed = hops(sketch, tmp_path, 0, 1)
    assert all(map(set.__contains__, listed, [1, 2, 3, 30, 5, 8]))
    assert not any(6 in hop for hop in listed)


def test_every_path_crosses_per_packet_branches_of_two_lengths(tmp_path):
    for seed in range(8):
        drawing = Drawing(seed=seed).sites("core x join k edge#", 2, 3).link("x s t join")
        drawing.set("s t", silent=True).set("x", hashed=Hashed.PACKET)
        assert play(drawing, tmp_path / str(seed), seed).score.paths.accuracy.share > 0.95


@known_issue("a small map can miss a gate")
def test_a_silent_router_after_branches_of_two_lengths_is_listed(tmp_path):
    drawing = Drawing().sites("core x join quiet k edge#", 2, 3).link("x s t join")
    drawing.set("quiet", silent=True).set("x", hashed=Hashed.PACKET)
    assert play(drawing, tmp_path).score.paths.accuracy.share > 0.95
