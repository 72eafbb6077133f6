import pytest
from msgspec.structs import replace

from hopfleet.coordinator import render
from hopfleet.core.status import FleetStatus
from tests.coordinator.test_rounds import PROBING, shard, status_from


def status_at(progress, now, state=PROBING):
    return status_from([shard(progress), shard(progress, number=1)], now, state)


@pytest.mark.parametrize(("progress", "now"), [(0.9999, 2800.0), (0.95, 9000.0), (0.8, 1030.0)])
def test_no_end_is_promised_that_rests_on_a_rounds_tail(progress, now):
    status = status_at(progress, now)
    assert status.expected_end is None
    assert "100%" not in "".join(render.status(FleetStatus(time=now, round=status)))


def test_a_paused_or_publishing_round_has_no_expected_end():
    assert status_at(0.5, 1200.0).expected_end == 1400.0
    for state in replace(PROBING, paused=True), PROBING.sealed():
        assert status_at(0.5, 1200.0, state).expected_end is None
