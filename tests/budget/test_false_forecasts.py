"""A last map that no longer holds may cost time, but overruns no router."""

import pytest

from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Fate, Filter
from hopfleet.lab.simulator import simulate
from tests.budget.test_overruns import all_listed, overrun

NEVER = 1e6


def drawn(longer_s=NEVER, fate=Fate.DARK, chain="core a pe cpe#"):
    """The large origins stay as they were, and bear the last map out before the small ones go."""
    drawing = Drawing(12).sites("core b# c# edge#", 12, targets=60)
    drawing.sites(chain, 100, targets=6, fates=[fate])
    return all_listed(drawing.reroute("core a pe", "core p q pe", longer_s))


LATER = {
    "longer routes": lambda: drawn(longer_s=0),
    "a filter": lambda: drawn().set("a", filters=Filter.DROPS_PROBES | Filter.REJECTS),
    "no routes": lambda: drawn(fate=Fate.NO_ROUTE, chain="core a pe"),
    "loops": lambda: drawn(fate=Fate.LOOP),
    "another network": lambda: Drawing(12).sites("core x y z w hub", 112, 12, [Fate.UNREACHABLE]),
}


@pytest.fixture(scope="module")
def last_map(tmp_path_factory):
    network = drawn().network()
    return simulate(network, network.job(), tmp_path_factory.mktemp("last")).map_dir


@pytest.mark.parametrize("change", LATER)
def test_no_router_is_overrun(tmp_path, last_map, change):
    network = (drawing := LATER[change]()).network()
    run = simulate(network, network.job(), tmp_path / "map", last_map, limit_s=45)
    assert run.counters.probes > 1_000 and not overrun(drawing, run)
