"""Which overruns the audit sets apart, and which gate each of the others fails."""

import numpy as np
import pytest

from hopfleet.core.probes import Method
from hopfleet.lab.audit.load import audit_load
from hopfleet.lab.audit.score import Examples
from hopfleet.lab.emulator import Counters, Routers
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Fate

CHANGED_S = 10
CORE, DETOUR, EDGE = 3, 4, 9  # hop limits


def drawn():
    """The change brings `edge` a hop nearer."""
    drawing = Drawing(1, jitter_s=0).sites("core a b edge", targets=1, fates=[Fate.UNREACHABLE])
    return drawing.reroute("core a b edge", "core p edge", CHANGED_S)


def load_of(drawing, tmp_path, *bursts):
    network = drawing.network()
    routers = Routers(network)
    for after_s, hop_limit, count in (-CHANGED_S, 1, 1), *bursts:
        for _ in range(count):
            routers.probe(0, Method.UDP, network.target(0), 1, 1, hop_limit, CHANGED_S + after_s)
    Counters.combine([routers.counters()]).save(saved := tmp_path / "counters.npz")
    listed = np.array(network.routers["inventory"])
    return audit_load(network, Counters.load(saved), listed, listed, False, Examples())


@pytest.mark.parametrize(
    ("bursts", "is_apart"),
    [
        pytest.param([(0.1, DETOUR, 30)], True, id="diverted"),
        pytest.param([(0.1, DETOUR, 30), (1.1, DETOUR, 30)], False, id="and later"),
        pytest.param([(-0.5, EDGE, 30), (0.1, DETOUR + 1, 30)], False, id="and before"),
        pytest.param([(0.1, CORE, 30)], False, id="at another router"),
        pytest.param([(0.1, DETOUR + 1, 2), (0.1, EDGE, 10)], True, id="by the diverted"),
        pytest.param([(0.1, DETOUR + 1, 2), (0.1, EDGE, 30)], False, id="by more than those"),
    ],
)
def test_a_change_excuses_only_the_probes_that_it_diverted(tmp_path, bursts, is_apart):
    load = load_of(drawn(), tmp_path, *bursts)
    assert (load.overruns_at_changes, load.overruns) == (is_apart, not is_apart)


@pytest.mark.parametrize(
    ("traits", "count", "listed", "tight"),
    [
        ({}, 30, 0, 0),
        ({"rate": 5, "burst": 5}, 30, 0, 1),
        ({"rate": 5, "burst": 5}, 130, 0, 0),  # more than even its configured rate
        ({"rate": 5, "burst": 5, "inventory": True}, 30, 1, 0),
    ],
)
def test_unlisted_tight_routers_are_counted_apart(tmp_path, traits, count, listed, tight):
    load = load_of(drawn().set("core", **traits), tmp_path, (5, CORE, count))
    assert (load.overruns, load.overruns_listed, load.overruns_tight) == (1, listed, tight)
