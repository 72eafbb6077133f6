"""A vantage inside an origin, whose ways to its last hops part at a gateway without an address."""

import pytest

from hopfleet.lab.emulator.tables import Fate
from tests.support.scripted import Script


@pytest.mark.parametrize("seed", range(2))
def test_a_tail_begins_at_the_vantage(tmp_path, seed):
    chains = "gw a left", "gw b right", "v1 u1 core gw", "v2 u2 core"
    script = Script(*chains, vantages="gw v1 v2", prefixes={"left": 4, "right": 4}, fate=Fate.DARK)
    result = script.set("gw", silent=True).run(tmp_path, seed=seed).check_promises()
    assert {result.path(0, prefix) for prefix in range(8)} == {"* a left", "* b right"}
