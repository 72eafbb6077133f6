"""The flows by which a drain is checked."""

from hopfleet.maps.queries.drains.flows import flows_across
from tests.support.maps import Sketch, ip


def test_a_flow_that_was_often_repeated_crowds_out_no_other(tmp_path):
    sketch = Sketch(1, vantages=1)
    sketch.route(0, 0, [1, 2, 3])
    for flow in [1] * 40 + [2, 3, 4, 5]:
        sketch.probe(0, 0, [1, 2], flow=flow)
    flows = flows_across(sketch.build(tmp_path), [ip(2)], [], 5)
    assert len({each.number for each in flows}) == 5
