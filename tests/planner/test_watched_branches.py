"""Watching a pair must not make its path worse."""

import dataclasses
from itertools import product

import pytest

from hopfleet.lab.emulator.drawing import Drawing
from tests.support.scripted import Round


@pytest.mark.parametrize("seed", range(3))
def test_a_flow_by_the_shorter_branch_ends_at_the_last_hop(tmp_path, seed):
    drawing = Drawing(4, seed=seed).sites("core a#|b# m# edge#", 2, 4)
    for n in range(2):
        drawing.link(f"core x{n} y{n} m{n}")
    network, pairs = drawing.network(), tuple(product(range(4), range(8)))
    job = dataclasses.replace(network.job(), watched=pairs)
    result = Round(network, job, tmp_path, drawing.names).check_promises()
    assert all("edge" in result.path(*pair).split()[-1] for pair in pairs)
    assert result.score.paths.accuracy.share == 1
