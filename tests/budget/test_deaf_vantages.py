"""An outage of some vantages teaches no limit."""

import pytest

from hopfleet.lab.emulator import Routers
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.simulator import run, simulate
from hopfleet.mapfile.limits import read_limits


@pytest.mark.parametrize("at_s", [4, 6, 8])
def test_not_even_one_that_other_routers_have(tmp_path, monkeypatch, at_s):
    class Deafening(Routers):
        def probe(self, vantage, *probe):
            answer = super().probe(vantage, *probe)
            return None if vantage < 2 and 0 < probe[-1] - self._began_s - at_s < 20 else answer

    drawing = Drawing(4).sites("core a tight#", 2, targets=25).set("tight#", rate=10, burst=5)
    drawing.sites("core b|c d e#|f# edge#", 8)
    network = drawing.set(" ".join(drawing.names), echoes=True).network()
    first = simulate(network, network.job(), tmp_path / "first").map_dir
    monkeypatch.setattr(run, "Routers", Deafening)
    second = simulate(network, network.job(), tmp_path / "second", first, limit_s=at_s + 40)
    limited = {network.router_of(row[0]) for row in read_limits(second.map_dir) if row[2]}
    assert limited == set(drawing.routers("tight#"))
