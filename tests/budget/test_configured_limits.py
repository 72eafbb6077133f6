"""A learned limit only ever lowers the configured one."""

import pytest

from hopfleet.budget.calendar import Calendar
from hopfleet.core.findings import LimitKind
from hopfleet.core.job import Budget, Job, Router, Settings
from hopfleet.shard.load import Meter

TIGHT = bytes([0x20, 1]) + bytes(14)
UNLISTED = Job(range(1_000), (), ())
LISTED = Job(range(1_000), (), (Router("tight", (TIGHT,), Budget(3, 5)),))
LOWERED = Job(range(1_000), (), (), settings=Settings(budget=Budget(3, 5)))


@pytest.mark.parametrize("job", [LISTED, LOWERED], ids=["listed", "lower default"])
@pytest.mark.parametrize("is_reloaded", [True, False])
def test_a_lower_configured_rate_goes_before_a_learned_one(job, is_reloaded):
    calendar = Calendar(UNLISTED if is_reloaded else job, 1, 0.0)
    calendar.learner.restore([(TIGHT, LimitKind.TOTAL, 10.0, 0)])
    if is_reloaded:
        calendar.revise(job)
    router = calendar.routers[TIGHT].router
    assert 1 / router.slot_s == pytest.approx(1.5)
    assert Meter(calendar, 0.0).load(router, 0.0).rate == 3


def test_a_learned_limit_leaves_the_map_once_its_router_is_listed():
    calendar = Calendar(UNLISTED, 1, 0.0)
    calendar.learner.restore([(TIGHT, LimitKind.TOTAL, 10.0, 0)])
    calendar.revise(LISTED)
    assert {kind: rate for _, kind, rate, _ in calendar.learner.changed}[LimitKind.TOTAL] is None
