"""Behind per-packet branches of two lengths, a trace's last router may be one in mid-path."""

from dataclasses import replace

import pytest

from hopfleet.core.findings import Ending
from hopfleet.core.probes import TIMINGS, Outcome
from hopfleet.maps.queries.questions import watched
from tests.support.maps import Sketch, ip, path_of


@pytest.mark.parametrize(
    ("ending", "sender", "reply"),
    [
        (Ending.UNREACHABLE, 3, {"outcome": Outcome.UNREACHABLE, "quoted_hop_limit": 2}),
        (Ending.REACHED, "2001:db8:1::1", {"outcome": Outcome.REACHED, "quoted_hop_limit": 1}),
    ],
)
def test_a_router_of_the_long_way_is_not_the_last_hop(tmp_path, ending, sender, reply):
    """The ways are 1 2 3 and 1 5 6 7 2 3. Hop limit 3 goes the long one, and 4 the short one."""
    sketch = Sketch(1, vantages=2)
    sketch.job = replace(sketch.job, watched=((1, 0),))
    sketch.route(0, 0, [1, 2, 3], ending)
    sketch.probe(0, 0, long := [1, 5, 6, 7, 2, 3], flow=1)
    sketch.link(long)
    sketch.join(0, 1, [1])
    sketch.probe(1, 0, [1, 5, 6])
    sketch.hop(1, 0, 4, sender, **reply)
    map_ = sketch.build(tmp_path)
    (line,) = watched(map_).paths
    assert line.unmeasured or line.last_hop.address == ip(3)
    assert path_of(map_, 1, 0) != "1! 5! 6!"


def test_but_one_is_that_answers_as_steadily_as_the_target(tmp_path):
    """4 is another way into the last hop, which no tree has, and leads on to a customer."""
    sketch = Sketch(2, vantages=2)
    sketch.job = replace(sketch.job, watched=((1, 0),))
    sketch.route(0, 0, [1, 2, 3], Ending.REACHED)
    sketch.route(0, 1, [1, 5, 6, 4, 9])
    sketch.join(0, 1, [1])
    sketch.probe(1, 0, [1, 5, 6])
    for _ in range(TIMINGS):
        sketch.hop(1, 0, 4, 4)
        sketch.hop(1, 0, 5, "2001:db8:1::1", outcome=Outcome.REACHED)
    map_ = sketch.build(tmp_path)
    assert path_of(map_, 1, 0) == "1! 5! 6! 4!"
    assert watched(map_).paths[0].unmeasured == []
