"""Which vantages `status` calls deaf."""

import pytest

from hopfleet.budget.pricing.gauges import Gauges
from hopfleet.core.probes import Method, Outcome, Result
from hopfleet.planner.probing import Flow

TARGET, ROUTER = bytes(range(16)), bytes(range(1, 17))


def deaf_after(answered, unanswered):
    gauges, flow = Gauges(1), Flow(0, Method.UDP, TARGET, 0)
    for hop in answered:
        reply = Result(0, Method.UDP, TARGET, 0, hop, Outcome.TIME_EXCEEDED, ROUTER)
        gauges.take(flow, reply, ROUTER, 1.0)
    for hop in unanswered:
        gauges.take(flow, Result(0, Method.UDP, TARGET, 0, hop, Outcome.UNANSWERED), None, 2.0)
    return gauges.deaf(60.0) == [0]


@pytest.mark.parametrize(("answered", "silent"), [([1, 2], 3), ([1, 3], 2), ([4, 2], 1), ([5], 3)])
def test_a_silent_router_near_a_vantage_does_not_make_it_deaf(answered, silent):
    assert not deaf_after(answered, [silent] * 20)


@pytest.mark.parametrize(("answered", "silent"), [([], 1), ([], 3), ([3, 1], 1), ([9, 5], 5)])
def test_a_vantage_is_deaf_if_its_nearest_router_falls_silent_or_none_ever_answered(
    answered, silent
):
    assert deaf_after(answered, [silent] * 20)
