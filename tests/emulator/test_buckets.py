import random

import pytest

from hopfleet.lab.emulator.buckets import DrainedTokens, Meter, Tokens


def drops_in_order(arrivals, rate, burst):
    tokens, last, drops = burst, 0, 0
    for at in sorted(arrivals):
        tokens, last = min(burst, tokens + (at - last) * rate), at
        if tokens >= 1 - 1e-9:
            tokens -= 1
        else:
            drops += 1
    return drops


def peak(arrivals):
    return max(sum(at - 1 < other <= at for other in arrivals) for at in arrivals)


def fed(arrivals, rate=100, burst=10, tokens=None):
    meter, tokens = Meter(rate), tokens or Tokens(rate, burst)
    for at in arrivals:
        meter.record(at, tokens.take(at))
    meter.tally(0)
    return meter


@pytest.mark.parametrize("seed", range(40))
def test_disorder_changes_neither_the_peak_nor_whether_anything_drops(seed):
    rng = random.Random(seed)
    sent = sorted(rng.uniform(0, 10) for _ in range(rng.randrange(50, 250)))
    arrivals = [at + rng.uniform(0, 0.15) for at in sent]
    drops = drops_in_order(arrivals, 30, 6)
    assert fed(sorted(arrivals), 30, 6).drops == drops
    bucket = fed(arrivals, 30, 6)
    assert (bucket.drops > 0, bucket.peak) == (drops > 0, peak(arrivals))
    assert (bucket.first_overrun_s < 11) == (drops > 0 or bucket.peak > 30)


def test_a_schedule_exactly_at_the_limit_passes():
    bucket = fed(n / 100 for n in range(5000))
    assert (bucket.peak, bucket.drops, bucket.first_overrun_s) == (100, 0, float("inf"))
    assert fed([0] * 10).drops == 0
    assert fed([0] * 11).drops == 1


def test_a_burst_on_top_of_the_rate_is_an_overrun_without_a_drop():
    bucket = fed([0] * 9 + [n / 100 for n in range(100)])
    assert (bucket.peak, bucket.drops) == (109, 0)
    assert bucket.first_overrun_s == pytest.approx(0.91)


def test_other_people_drain_a_bucket_without_being_counted():
    tokens = DrainedTokens(100, 10, others_rate=60, rng=random.Random(0))
    bucket = fed((n / 70 for n in range(7000)), tokens=tokens)
    assert (bucket.requests, bucket.peak) == (7000, 70)
    assert 4000 < bucket.requests - bucket.drops < 6500


def test_drops_soon_after_the_first_are_told_from_later_ones():
    bucket = fed([10, 10, 14.9, 14.9, 20, 20, 20], rate=1, burst=1)
    assert (bucket.drops, bucket.later_drops) == (4, 2)
