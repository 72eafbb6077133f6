"""Ends and silences that planners have concluded, and that the saved results do not bear out."""

import pyarrow.parquet as pq
import pytest

from hopfleet.core.findings import Ending
from hopfleet.topology.ends import Basis
from tests.support.maps import Sketch, path_of


@pytest.mark.parametrize(
    ("vantage", "hop", "ending"), [(0, 3, "dark"), (0, 4, "inconclusive"), (1, 3, "inconclusive")]
)
def test_a_last_hop_has_answered_its_vantage_at_its_distance(tmp_path, vantage, hop, ending):
    sketch = Sketch()
    sketch.route(0, 0, [1, 2, 3], time=1.7e9)
    sketch.add("ends", 0, Ending.DARK, 0, vantage, hop, 3, Basis.SINGLE)
    sketch.build(tmp_path)
    assert pq.read_table(tmp_path / "destinations.parquet")["ending"][0].as_py() == ending


@pytest.mark.parametrize(("lost", "path"), [(0, "* * 3! 4!"), (9, "? ? 3! 4!")])
def test_no_path_begins_with_a_silence_where_a_lossy_router_has_answered(tmp_path, lost, path):
    sketch = Sketch()
    sketch.route(0, 0, [None, None, 3, 4])
    sketch.add("gaps", None, 3, 2, True)
    for second in [2] + [None] * lost:
        sketch.probe(0, 1, [None, second, 3])
    assert path_of(sketch.build(tmp_path), 0, 0) == path
