"""Paths through branches of unequal length, and past turn-offs."""

from hopfleet.core.findings import Ending
from hopfleet.core.job import Settings
from hopfleet.lab.emulator import SIZES
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.profiles import Profile
from tests.support.maps import Sketch, path_of
from tests.support.scripted import Round


def test_silent_routers_behind_branches_of_three_lengths_pass_the_path_gate(tmp_path):
    drawing = Drawing(12).link("core a b c").link("a c").link("a x y c")
    network = drawing.sites("c s0 d s1 edge#", 4, targets=6).set("s#", silent=True).network()
    assert Round(network, network.job(), tmp_path).score.paths.accuracy.share >= 0.95


def test_a_path_is_as_long_as_its_pair_has_measured(tmp_path):
    sketch = Sketch(2, vantages=1)
    sketch.route(0, 0, [1, 2, 3])
    sketch.add("members", 1, 0)
    sketch.add("ends", 1, Ending.DARK, 0, 0, 5, 3)
    sketch.hop(0, 1, 5, 3)
    assert len(path_of(sketch.build(tmp_path), 0, 1).split()) >= 5


def test_a_path_turns_off_at_a_router_whose_aliases_are_not_confirmed(tmp_path):
    sketch = Sketch(2, vantages=1)
    sketch.route(0, 0, [1, 60, 5, 4])
    sketch.link([5, 61, 9])
    sketch.link([60, 9])
    sketch.onward(1, [5, 61, 9])
    sketch.add("trees", 1, 0)
    sketch.add("members", 1, 1)
    assert path_of(sketch.build(tmp_path), 0, 1) == "1 60 9"


def test_a_silence_that_only_one_branch_was_seen_to_cross_is_unknown(tmp_path):
    sketch = Sketch(1, vantages=2)
    sketch.route(0, 0, [1, 2, 4, None, 6])
    sketch.probe(0, 0, [1, 2, 3], flow=1)
    sketch.link([2, 3, 9, 6])
    sketch.join(0, 1, [11, 2])
    assert path_of(sketch.build(tmp_path), 1, 0).split()[3] == "?"


def test_the_reply_sources_of_two_routers_in_a_row_are_told_apart_by_a_fleet_of_four(tmp_path):
    changes = "agents=4 prefixes=80 origins=6 routers=150 transits=6 longest_delay_s=0.01"
    network = Profile.named("plain", SIZES["small"], changes.split()).network(1)
    job = network.job(settings=Settings(shards=2))
    assert Round(network, job, tmp_path).run.score.paths.accuracy.share >= 0.95
