"""A watched pair's ending is its own, and not that of the vantage which traced the prefix."""

import dataclasses

import pytest

from hopfleet.core.findings import Ending
from hopfleet.core.probes import Outcome
from hopfleet.maps import render
from hopfleet.maps.explain import detailed_route
from hopfleet.maps.questions import watched
from tests.support.maps import Sketch, prefix


@pytest.mark.parametrize("refused", [True, False])
def test_a_pair_that_does_not_get_through_is_in_doubt(tmp_path, refused):
    sketch = Sketch(1, vantages=2)
    sketch.job = dataclasses.replace(sketch.job, watched=((0, 0), (1, 0)))
    sketch.route(0, 0, [1, 2, 3], Ending.REACHED)
    sketch.hop(1, 0, 1, 7)
    refusal = {"outcome": Outcome.UNREACHABLE} if refused else {}
    for hop in [2, 3, 4] * 3:
        sketch.hop(1, 0, hop, 7 if refused else None, **refusal)
    map_ = sketch.build(tmp_path)
    answer = watched(map_)
    ending = "unreachable" if refused else "inconclusive"
    assert answer.in_doubt == 1
    assert [(each.vantage, each.ending) for each in answer.paths] == [
        ("v1", ending),
        ("v0", "reached"),
    ]
    heading = next(render.detailed_route(detailed_route(map_, "v1", prefix(0)), False))
    assert ("unreachable" if refused else "from another vantage") in heading


def test_a_lost_reply_measures_no_router(tmp_path):
    sketch = Sketch(1, vantages=2)
    sketch.job = dataclasses.replace(sketch.job, watched=((1, 0),))
    sketch.route(0, 0, [1, 2, 3, 4])
    sketch.approach(1, [7, 2])
    sketch.add("crossings", 0, 1, 2, 2)
    for _ in range(3):
        sketch.probe(1, 0, [7, 2, None, None])
    assert watched(sketch.build(tmp_path)).paths[0].unmeasured == [3, 4]
