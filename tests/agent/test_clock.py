from random import Random

import pytest

from hopfleet.agent.clock import MAX_DRIFT, ShardClock


@pytest.mark.parametrize("seed", range(30))
def test_a_slot_is_off_by_half_the_asymmetry_and_at_most_half_the_doubt(seed):
    random = Random(seed)
    offset, rate = random.uniform(-1e6, 1e6), 1 + random.uniform(-0.99, 0.99) * MAX_DRIFT
    up_s, down_s = random.uniform(0, 0.2), random.uniform(0, 0.2)
    clock, now = ShardClock(), 0.0
    for _ in range(200):
        heard = now + up_s + random.expovariate(50)
        granted = heard + random.uniform(0, 2)
        arrived = granted + down_s + random.expovariate(50)
        clock.observe(now, offset + heard * rate, offset + granted * rate, arrived)
        true_slot = arrived + random.uniform(0, 3)
        late_s = offset + true_slot * rate + clock.offset_s - true_slot
        assert abs(late_s) <= clock.doubt_s / 2 + 3.5 * MAX_DRIFT
        now = arrived + random.uniform(0, 0.4)
    assert clock.doubt_s < up_s + down_s + 0.05
    assert late_s == pytest.approx((down_s - up_s) / 2, abs=0.02)


def test_one_slow_exchange_does_not_spoil_the_bounds():
    clock = ShardClock()
    clock.observe(0.0, 100.0, 100.0, 0.001)
    clock.observe(0.1, 100.9, 100.9, 1.5)
    assert clock.offset_s == pytest.approx(-100, abs=0.002)


def test_bounds_start_anew_when_a_clock_has_stood_still():
    clock = ShardClock()
    clock.observe(0.0, 100.0, 100.0, 0.001)
    clock.observe(1.0, 160.0, 160.0, 1.001)
    assert clock.offset_s == pytest.approx(-159, abs=0.002)
