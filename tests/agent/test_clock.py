from random import Random

import pytest

from hopfleet.agent.clock import MAX_DRIFT, ShardClock


@pytest.mark.parametrize("seed", range(30))
def test_a_slot_is_never_late_and_early_by_at_most_the_doubt(seed):
    random = Random(seed)
    offset, rate = random.uniform(-1e6, 1e6), 1 + random.uniform(-0.99, 0.99) * MAX_DRIFT
    up_s, down_s = random.uniform(0, 0.2), random.uniform(0, 0.2)
    clock, now = ShardClock(), 0.0
    for _ in range(200):
        stamped = now + up_s + random.expovariate(50)
        answered = stamped + down_s + random.expovariate(50)
        clock.observe(offset + stamped * rate, now, answered)
        true_slot = stamped + random.uniform(0, 3)
        early_s = true_slot - clock.before(offset + true_slot * rate)
        assert -1e-9 <= early_s <= clock.latest - clock.earliest + 6 * MAX_DRIFT
        now = answered + random.uniform(0, 0.4)
    assert clock.latest - clock.earliest < up_s + down_s + 0.03


def test_one_slow_exchange_does_not_spoil_the_bounds():
    clock = ShardClock()
    clock.observe(100.0, asked_at=0.0, answered_at=0.001)
    clock.observe(100.9, asked_at=0.1, answered_at=1.5)
    assert clock.before(101.0) == pytest.approx(1.0, abs=0.002)


def test_bounds_start_anew_when_a_clock_has_stood_still():
    clock = ShardClock()
    clock.observe(100.0, asked_at=0.0, answered_at=0.001)
    clock.observe(160.0, asked_at=1.0, answered_at=1.001)
    assert clock.before(160.0) == 1.0
