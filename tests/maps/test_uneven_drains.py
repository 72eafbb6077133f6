"""`crossing` on balancers whose branches differ in length."""

from dataclasses import replace

import pytest

from hopfleet.core.findings import Ending
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Fate
from hopfleet.maps.queries import traffic
from tests.maps.test_ways_round import Drains
from tests.support.maps import Sketch, ip


def test_a_watched_pair_on_a_shorter_branch_keeps_the_other_branches(tmp_path):
    short, long = [1, 2, 3, 8, 9], [1, 2, 4, 5, 6, 8, 9]
    sketch = Sketch(prefixes=2, vantages=1)
    sketch.job = replace(sketch.job, watched=((0, 1),))
    sketch.route(0, 0, long)
    sketch.probe(0, 0, short, flow=1)
    sketch.link(short)
    sketch.probe(0, 1, short)
    sketch.add("members", 1, 0)
    sketch.add("ends", 1, Ending.DARK, 0, 0, len(short), short[-1])
    map_ = sketch.build(tmp_path)
    drains = [traffic.through_router(map_, ip(router)) for router in (3, 5)]
    assert [(drain.pairs, drain.sole.pairs) for drain in drains] == [(2, 0), (2, 0)]


@pytest.mark.parametrize("seed", range(3))
def test_a_longer_branch_is_a_way_round_for_prefixes_that_loop(tmp_path, seed):
    drawing = Drawing(3, seed=seed, rate=2000, burst=200).sites(
        "core a join k edge", 1, 8, [Fate.LOOP]
    )
    drains = Drains(drawing.link("core b c d join"), tmp_path)
    assert [drains.of("a"), drains.of("c")] == [(24, 0), (24, 0)]
