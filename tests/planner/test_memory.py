"""A shard runs without the collector, so a cycle would keep every tree to the end of the round."""

import gc

import pytest

from hopfleet.planner.census.block import Block
from hopfleet.planner.tree import Tree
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
