"""What a cancelled round's map says of itself, and of its unfinished targets."""

from dataclasses import replace

import pyarrow.parquet as pq
import pytest

from hopfleet.core.findings import Ending
from hopfleet.inputs import parse_prefix
from hopfleet.maps.queries.questions import unfinished
from tests.support.maps import Sketch, prefix


def test_a_target_that_is_no_longer_blocked_is_cancelled(tmp_path):
    sketch = Sketch(1)  # whose job has no blocklist any more
    sketch.add("ends", 0, Ending.BLOCKED, 0, 0, 0, None)
    assert unfinished(sketch.build(tmp_path, cancelled=True)).reasons == {"cancelled": 1}


def test_one_that_is_still_blocked_stays_so(tmp_path):
    sketch = Sketch(3)
    sketch.job = replace(sketch.job, blocklist=(parse_prefix(prefix(0)),))
    for target in range(3):
        sketch.add("ends", target, Ending.BLOCKED, 0, 0, 0, None)
    reasons = unfinished(sketch.build(tmp_path, cancelled=True)).reasons
    assert reasons == {"blocked": 1, "cancelled": 2}
    assert pq.read_table(tmp_path / "destinations.parquet")["vantage"].null_count == 3


@pytest.mark.parametrize(
    ("probes", "responder", "is_empty"),
    [(0, None, False), (3, None, False), (30, 1, False), (30, None, True)],
)
def test_a_cancel_does_not_hide_an_outage(tmp_path, probes, responder, is_empty):
    sketch = Sketch(1)
    for hop in range(1, probes + 1):
        sketch.hop(0, 0, hop, responder if hop == 1 else None)
    manifest = sketch.build(tmp_path, cancelled=True).manifest
    assert (manifest.traced, manifest.is_empty) == (0, is_empty)
