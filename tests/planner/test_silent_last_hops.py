"""Before a silent last hop, each branch ends at a router of its own."""

import pytest

from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Fate
from tests.support.known import known_issue
from tests.support.scripted import Round

SHORT = known_issue("a silent last hop behind unequal branches")


@pytest.mark.parametrize("seed", [0, 1, pytest.param(2, marks=SHORT)])
def test_paths_list_the_longer_branch_to_its_end(tmp_path, seed):
    drawing = Drawing(4, seed=seed).sites("core a# edge#", 2, targets=4, fates=[Fate.DARK])
    for n in range(2):
        drawing.link(f"core x{n} y{n} edge{n}").set(f"edge{n}", silent=True)
    network = drawing.network()
    result = Round(network, network.job(), tmp_path, drawing.names)
    paths = {result.path(v, p).partition("core ")[2] for v in range(4) for p in range(8)}
    assert paths == {"a0|x0 y0", "a1|x1 y1"}
