"""A shard runs without the collector, so a cycle would keep every tree to the end of the round."""

import gc

import pytest

from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.planner.last_hops.block import Block
from hopfleet.planner.model.tree import Tree
from tests.planner.test_path_ends import play
from tests.support.lab import tiny
from tests.support.scripted import Round


@pytest.fixture
def uncollected():
    gc.collect()
    gc.freeze()  # what other tests have left
    gc.disable()
    yield
    gc.enable()
    gc.unfreeze()


@pytest.mark.usefixtures("uncollected")
def test_a_finished_block_leaves_no_tree_behind(tmp_path):
    network = tiny(1, agents=8, prefixes=300)
    cold = Round(network, network.job(), tmp_path / "cold")
    warm = Round(network, network.job(), tmp_path / "warm", previous_map=tmp_path / "cold")
    assert cold.run.finished and warm.run.finished
    assert not [each for each in gc.get_objects() if isinstance(each, Tree | Block)]


@pytest.mark.usefixtures("uncollected")
def test_nor_does_one_with_strangers(tmp_path):
    drawing = Drawing(2).sites("core a pe border edge wall0", targets=12)
    drawing.sites("core b pe border edge wall1", targets=2).set("wall#", silent=True)
    result = play(drawing, tmp_path, one_origin=True)
    assert [result.path(0, prefix).split()[3] for prefix in range(14)] == [*"a" * 12, *"bb"]
    assert not [each for each in gc.get_objects() if isinstance(each, Tree | Block)]
