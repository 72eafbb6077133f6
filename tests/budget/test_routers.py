"""What an identity is allowed while it may be a piece of a larger router."""

import pytest

from hopfleet.budget.routers import JOINING_S, TIED_GAIN, Routers
from hopfleet.core.job import Job

HUB, PIECE = (bytes([0x20, n]) + bytes(14) for n in range(2))


@pytest.mark.parametrize(("later_s", "owed_s"), [(1, 20 / 50), (JOINING_S + 1, 0)])
def test_a_hub_makes_way_for_what_a_new_piece_has_just_answered(later_s, owed_s):
    routers = Routers(Job(range(1_000), (), ()), 0.0)
    routers.credit({HUB: 5_000, PIECE: 20})
    routers.now = later_s
    routers.identify({PIECE: HUB})
    assert routers[HUB].router.owed_s(later_s) == pytest.approx(owed_s)


def test_an_alias_signal_earns_trust_and_a_long_queue_does_not():
    routers = Routers(Job(range(1_000), (), ()), 0.0)
    routers.credit({HUB: 200})
    (hub := routers[HUB].router).queued = 10_000
    routers.review(hub)
    assert 1 / hub.allowance_s < 20
    routers.signalling.add(HUB)
    routers.review(hub)
    assert 1 / hub.allowance_s == pytest.approx(50)


def test_a_router_in_mid_path_earns_its_rate_more_slowly_than_a_last_hop():
    routers = Routers(Job(range(1_000), (), ()), 0.0)
    routers.credit({bytes([0x30, 0]) + n.to_bytes(14): 1 for n in range(1_000)})
    routers.passed(HUB)
    routers.signalling |= {HUB, PIECE}
    routers.credit(dict.fromkeys((HUB, PIECE), 100 // TIED_GAIN))
    rates = [1 / routers[each].router.allowance_s for each in (HUB, PIECE)]
    assert rates == pytest.approx([6 + 100 / 16, 6 + 100 / 8])
