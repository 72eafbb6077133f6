"""Routers that a path could be thought to pass, or to show, in two ways."""

import pytest

from hopfleet.lab.emulator.tables import Fragments, Source
from tests.maps.test_branches import infer, measure
from tests.support.maps import Sketch, path_of
from tests.support.scripted import Script

ALIASED = {"fragments": Fragments.SHARED_COUNTER, "echoes": 1}


@pytest.mark.parametrize("seed", range(3))
def test_a_last_hops_own_address_is_no_branch_of_the_paths_past_it(tmp_path, seed):
    script = Script(
        "gw up a b x e0",
        "b y e1",
        "b z e2",
        vantages="gw",
        prefixes={"a": 6, "e0": 6, "e1": 6, "e2": 6},
    )
    script.set("a b", source=Source.TO_DESTINATION).set("a", **ALIASED)
    result = script.run(tmp_path, seed=seed).check_promises()
    assert result.score.paths.accuracy.share == 1, result.score.render(examples=3)


@pytest.mark.parametrize("vantages", [2, 3])
def test_a_small_fleet_tells_faces_from_branches(tmp_path, vantages):
    sketch = Sketch(vantages=vantages)
    for vantage in range(vantages):
        measure(sketch, 0, [10 + vantage, 2, 30 + vantage % 2, 4], vantage=vantage)
    infer(sketch, 1, [11, 2, 30, 4, 5])
    assert path_of(sketch.build(tmp_path), 1, 1) == "11 2 31 4 5"
