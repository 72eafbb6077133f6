import numpy as np
import pytest
from msgspec.structs import replace

from hopfleet.coordinator.inputs.forecast import forecast, work_ratio
from hopfleet.coordinator.rounds import render
from hopfleet.coordinator.tallies import Tallies
from hopfleet.core.status import FleetStatus
from hopfleet.mapfile.course import course_of
from tests.coordinator.test_rounds import PROBING, shard, status_from
from tests.support.maps import Sketch


def status_at(progress, now, state=PROBING):
    return status_from([shard(progress), shard(progress, number=1)], now, state)


@pytest.mark.parametrize(
    ("progress", "now", "end"),
    [(0.2, 1200.0, None), (0.5, 1180.0, 1400), (0.9999, 2800.0, None), (0.8, 1036.0, 1050)],
)
def test_a_first_rounds_end_is_by_its_pace_while_that_tells(progress, now, end):
    status = status_at(progress, now)
    assert status.expected_end == pytest.approx(end)
    assert "100%" not in "".join(render.status(FleetStatus(time=now, round=status)))


def test_a_paused_or_publishing_round_has_no_expected_end(tmp_path):
    last = Sketch().build(tmp_path).manifest
    probing = replace(
        PROBING, manifest=replace(last, started=0, finished=800, targets=200, partial=False)
    )
    assert status_at(0.5, 1200.0, probing).expected_end == 1800.0
    for state in replace(probing, paused=True), probing.sealed():
        assert status_at(0.5, 1200.0, state).expected_end is None


def test_a_round_is_expected_to_take_as_long_as_the_last_while_it_is_like_that(tmp_path):
    def end(progress, now, **changes):
        state = replace(PROBING, manifest=replace(last, **changes))
        return status_at(progress, now, state).expected_end

    last = replace(
        Sketch().build(tmp_path).manifest, started=0, finished=500, targets=200, partial=False
    )
    assert end(0.01, 1005.0) == end(0.5, 1100.0) == end(0.99, 1490.0) == 1500.0
    assert end(0.3, 1405.0) == pytest.approx(2500)
    assert end(0.01, 1005.0, targets=20) is end(0.01, 1005.0, partial=True) is None
    assert end(0.99, 1510.0) is None


def quick_then_slow(paused_s=0):
    """2,000 probes in 100 s, and then a tail of 400 s."""
    seconds = np.r_[0:100, 130:500:30].astype(float)
    probes = np.where(seconds < 100, 20, 1)
    return course_of(seconds + paused_s * (seconds > 50), probes, 0, 500 + paused_s)


def test_the_end_moves_by_as_much_as_a_round_is_behind_the_last_ones_course(tmp_path):
    def end(probes, now):
        shards = [replace(shard(probes / 2050, number=n), probes=probes // 2) for n in range(2)]
        return status_from(shards, now, replace(PROBING, manifest=last)).expected_end

    last = Sketch().build(tmp_path).manifest
    last = replace(last, targets=200, probes=2013, partial=False, course=quick_then_slow())
    assert end(1000, 1050.0) == end(2000, 1100.0) == end(2030, 1450.0) == 1500.0
    assert end(1000, 1250.0) == pytest.approx(1700, abs=5)
    assert end(1600, 1040.0) == pytest.approx(1460, abs=5)
    assert end(2000, 1600.0) == pytest.approx(1683, abs=5)  # by its own pace


def test_a_dry_run_leaves_out_the_last_rounds_pause(tmp_path):
    last = (sketch := Sketch()).build(tmp_path)
    last.manifest = replace(last.manifest, started=0, finished=4100, course=quick_then_slow(3600))
    assert 500 <= forecast(last, sketch.job).round_s <= 560


def test_and_counts_what_a_cancelled_round_left_undone(tmp_path):
    last = replace(Sketch().build(tmp_path).manifest, targets=1000, traced=250, probes=10_000)
    assert (work_ratio(last, 1000), work_ratio(replace(last, cancelled=True), 1000)) == (1, 4)


def test_results_without_a_time_give_no_course():
    assert course_of(np.array([np.nan]), np.array([7]), 0, 60) == ()


def test_progress_that_stands_still_says_why():
    status = status_at(1.0, 1200.0)
    assert (status.progress, status.remark) == (0.9, "on its last checks")
    (tallies := Tallies()).note(3, [shard(0.8)])
    assert status_from([shard(0.5)], 1200.0, tallies=tallies).remark == "redoing some work"


def test_one_shard_that_lags_does_not_decide_the_end():
    status = status_from([shard(0.3), shard(0.7, number=1)], 1180.0)
    assert status.expected_end == pytest.approx(1400)
