"""Which silences count as the replies of a router that is never heard."""

import pytest

from hopfleet.budget.pricing.gauges import Gauges
from hopfleet.budget.pricing.requests import Request
from hopfleet.budget.pricing.responder_estimate import ResponderEstimate
from hopfleet.budget.pricing.shadows import LEAST_SHARE, Shadows
from hopfleet.core.probes import Method, Outcome, Result
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.planner.probing import Flow

TARGET, ROUTER = bytes([0x20, 1]) + bytes(14), bytes([0x20, 2]) + bytes(14)


def share_spent(shadows, host_at=None, silences=200):
    """Of silences at hop 6."""
    request, spent = Request(), 0
    request.flow, request.hop_limit = Flow(0, Method.UDP, TARGET, 0), 6
    if host_at:
        probe = 0, Method.UDP, TARGET, 0, host_at, Outcome.UNREACHABLE
        request.flow.results[host_at] = Result(*probe, responder=TARGET, quoted_hop_limit=1)
    for request.claim in range(silences):
        spent += shadows.is_spent(request, ROUTER)
    return spent / silences


def test_all_count_until_hosts_answer_right_behind_the_router_and_again_once_others_do_not():
    shadows = Shadows()
    assert share_spent(shadows) == 1
    for _ in range(20):
        shadows.take_last_hop(ROUTER)
    assert share_spent(shadows) == pytest.approx(LEAST_SHARE, abs=0.02)
    assert share_spent(shadows, host_at=7, silences=10) == 1
    assert share_spent(shadows) == 1


def test_repeats_of_a_silence_share_a_whole_slot():
    responder_estimate, request = (
        ResponderEstimate(Drawing().sites("core edge").network().job(), Gauges(8)),
        Request(),
    )
    request.hop_limit, request.flags, request.footprint = 6, 0, ((None, 0.9),)
    request.step, booked = "span", []
    for vantage in 0, 1, 0, 0, 1:
        request.flow = Flow(vantage, Method.UDP, TARGET, 0)
        booked.append({a for a, chance in responder_estimate.chances(request)[0] if chance == -1})
    assert booked[2] and booked[2] == booked[3] != booked[4]
