"""What an identity is allowed while it may be a piece of a larger router."""

import pytest

from hopfleet.aliases.hosts import EXPLORED_REPLIES
from hopfleet.budget.routers import Routers
from hopfleet.core.job import Job

HUB, PIECE = (bytes([0x20, n]) + bytes(14) for n in range(2))


@pytest.fixture
def routers():
    return Routers(Job(range(1_000), (), ()), 0.0)


def rate_of(router):
    return 1 / max(router.allowance_s, router.slot_s)


def test_a_proof_earns_the_full_share_and_a_long_queue_does_not(routers):
    routers.credit({HUB: 60})
    (hub := routers[HUB].router).queued = 10_000
    routers.review(hub)
    assert rate_of(hub) < 20
    routers.admit({HUB: True})
    assert rate_of(hub) == pytest.approx(50)


def test_what_the_last_round_explored_starts_at_its_full_share(routers):
    routers.remember({HUB: EXPLORED_REPLIES, PIECE: 1})
    hub, piece = routers[HUB].router, routers[PIECE].router
    assert rate_of(hub) == pytest.approx(50) and not hasattr(hub, "block")
    assert rate_of(piece) < 13 and hasattr(piece, "block")
