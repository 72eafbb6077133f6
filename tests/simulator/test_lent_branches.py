"""Origins that take one side of a diamond, beside others that take both."""

import pytest

from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.simulator import simulate

ORIGINS = {
    "one side each": {"b|x": 30, "b": 5, "x": 5},
    # The link from b to c serves the later ones too. The first are searched before x is known.
    "no detour": {"b": 15, "b x": 10},
}


@pytest.mark.parametrize("origins", ORIGINS.values(), ids=ORIGINS)
def test_an_origin_is_not_lent_a_side_that_it_never_takes(tmp_path, origins):
    drawing = Drawing(8, seed=1)
    for way, count in origins.items():
        drawing.sites(f"core a {way} c t edge#", count, 3)
    network = drawing.set(" ".join(drawing.names), echoes=True, inventory=True).network()
    run = simulate(network, network.job(), tmp_path, None, seed=1)
    assert not run.failures()
    assert run.score.paths.accuracy.share == 1
