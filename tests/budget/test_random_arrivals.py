"""Probes that each have a small chance of meeting a router come to it in bunches."""

from random import Random

import pytest

from tests.budget.test_calendar import HUB, Counter, address, claim, most_excess


@pytest.mark.parametrize("chance", [0.02, 0.1])
def test_those_that_come_true_stay_within_the_bucket(chance):
    counter, random = Counter(), Random(1)
    counter.calendar.credit({address(n): 1 for n in range(100, 20_000)})
    count = round(600 / chance)
    arriving = {n for n in range(count) if random.random() < chance}
    counter.book(claim(n, [(HUB[0], chance)]) for n in range(count))
    counter.run(60, lambda n: HUB[0] if n in arriving else None, lag_s=0.3)
    arrivals = [at for n, at in counter.slots.items() if n in arriving]
    assert len(arrivals) > 30
    assert most_excess(arrivals, 100) < 5  # half of the burst
