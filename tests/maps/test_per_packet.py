"""Paths behind a per-packet balancer, where no link is proved."""

import pytest

from hopfleet.core.findings import Ending
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Hashed, Source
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


def test_a_tail_lists_no_router_that_a_short_branch_of_its_base_met_early(tmp_path):
    sketch, ways = Sketch(), ([1, 2, 3, 50], [1, 2, 4, 40, 41, 42, 51])
    for prefix, rest in enumerate([[6, 7], [8]]):
        for way in ways:
            sketch.probe(0, prefix, way + rest)
            sketch.link(way[1:] + rest, per_packet=True)
        sketch.add("trees", prefix, 0 if prefix else None)
        sketch.add("members", prefix, prefix)
        sketch.add("ends", prefix, Ending.DARK, 0, 0, 7 + len(rest), rest[-1])
    sketch.link([1, 2])
    sketch.join(0, 0, [1])
    sketch.onward(0, [*ways[1], 6, 7])
    sketch.onward(1, [2, 3, 50, 6, 42, 51, 8])
    listed = set().union(*hops(sketch, tmp_path, 0, 1))
    assert 8 in listed and listed.isdisjoint({6, 7})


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


def test_a_vantage_is_not_lent_another_ones_reply_source_there(tmp_path):
    drawing = Drawing(8).sites("core fork a|b|c join edge#", targets=4)
    drawing.set("fork", hashed=Hashed.PACKET).set("b", source=Source.TO_SOURCE).widen("b join", 3)
    for vantage in range(8):
        drawing.set_vantage(vantage, region=vantage % 4)
    assert play(drawing, tmp_path).score.paths.accuracy.share == 1
