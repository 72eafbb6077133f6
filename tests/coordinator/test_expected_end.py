import pytest
from msgspec.structs import replace

from hopfleet.coordinator import render
from hopfleet.coordinator.tallies import Tallies
from hopfleet.core.status import FleetStatus
from tests.coordinator.test_rounds import PROBING, shard, status_from
from tests.support.maps import Sketch


def status_at(progress, now, state=PROBING):
    return status_from([shard(progress), shard(progress, number=1)], now, state)


@pytest.mark.parametrize(("progress", "now"), [(0.9999, 2800.0), (0.95, 9000.0), (0.8, 1030.0)])
def test_no_end_is_promised_that_rests_on_a_rounds_tail(progress, now):
    status = status_at(progress, now)
    assert status.expected_end is None
    assert "100%" not in "".join(render.status(FleetStatus(time=now, round=status)))


def test_a_paused_or_publishing_round_has_no_expected_end():
    assert status_at(0.5, 1200.0).expected_end == 1800.0
    for state in replace(PROBING, paused=True), PROBING.sealed():
        assert status_at(0.5, 1200.0, state).expected_end is None


def test_a_round_is_expected_to_take_as_long_as_the_last_while_it_is_like_that(tmp_path):
    def end(progress, now, **changes):
        state = replace(PROBING, manifest=replace(last, **changes))
        return status_at(progress, now, state).expected_end

    last = replace(
        Sketch().build(tmp_path).manifest, started=0, finished=500, targets=200, partial=False
    )
    assert end(0.01, 1005.0) == end(0.5, 1100.0) == end(0.99, 1490.0) == 1500.0
    assert end(0.5, 1400.0) == 2600.0
    assert end(0.01, 1005.0, targets=20) is end(0.01, 1005.0, partial=True) is None
    assert end(0.99, 1510.0) is None


def test_progress_that_stands_still_says_why():
    status = status_at(1.0, 1200.0)
    assert (status.progress, status.remark) == (0.9, "on its last checks")
    (tallies := Tallies()).note(3, [shard(0.8)])
    assert status_from([shard(0.5)], 1200.0, tallies=tallies).remark == "redoing some work"
