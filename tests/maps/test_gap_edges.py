"""Two routers may be adjacent, and also joined across a silent hop."""

from hopfleet.maps.queries.export import graphs
from hopfleet.maps.queries.questions import neighbourhood
from tests.support.maps import Sketch, ip


def test_a_proved_way_across_a_silence_stands_beside_the_direct_one(tmp_path):
    sketch = Sketch()
    for _ in range(20):
        sketch.route(0, 0, [1, 2, 3])
        sketch.route(0, 1, [1, 2, None, 3, 4])
    map_ = sketch.build(tmp_path)
    ways = neighbourhood(map_, ip(2)).outgoing
    assert [(way.gap, way.doubt) for way in ways] == [(0, None), (1, None)]
    assert '<data key="gap">1</data>' in "".join(graphs.graphml(map_))
