"""How many probes may wait at a last hop for one address."""

import pytest

from hopfleet.budget.pricing.discovery import DARK_S, DARK_VANTAGES, EXPIRED, Discovery
from hopfleet.budget.pricing.gauges import Gauges
from hopfleet.budget.pricing.requests import Request
from hopfleet.budget.pricing.responder_estimate import ResponderEstimate
from hopfleet.core.bookings import LATE_S
from hopfleet.core.findings import NO_PREFIX
from hopfleet.core.probes import Method, Outcome, Result
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.planner.probing import Flow
from tests.support.known import known_issue

TARGET = bytes([0x20, 1]) + bytes(14)
RESPONDER_ESTIMATE = ResponderEstimate(Drawing().sites("core edge").network().job(), Gauges(8))


def crowd(discovery):
    requests = [Request() for _ in range(8)]
    for vantage, request in enumerate(requests):
        request.flow, request.hop_limit = Flow(vantage, Method.UDP, TARGET, 0), 20
        request.flags, request.footprint, request.slot = 0, (), 0.0
    assert [discovery.holds(each) for each in requests] == [False] * 3 + [True] * 5
    return requests


def test_an_answer_makes_room_before_the_planner_has_it():
    """Its meaning may take a further probe to that address."""
    requests = crowd(discovery := Discovery(RESPONDER_ESTIMATE))
    discovery.release(requests[0])
    assert discovery.tick(0.1) == [requests[3]]


def test_a_silence_keeps_its_place_until_no_late_error_can_come():
    requests = crowd(discovery := Discovery(RESPONDER_ESTIMATE))
    for each in requests[:3]:
        each.done, each.value = True, Result(0, Method.UDP, TARGET, 0, 20, Outcome.UNANSWERED)
    assert not discovery.tick(LATE_S - 0.1)
    assert discovery.tick(LATE_S) == requests[3:6]


def test_repeats_of_a_hop_that_their_flow_has_passed_are_not_held():
    discovery = Discovery(RESPONDER_ESTIMATE)
    flow = crowd(discovery)[0].flow
    discovery.take_hop(flow, 9)
    for hop in 9, 10:
        repeat = Request()
        repeat.flow, repeat.hop_limit, repeat.flags, repeat.footprint = flow.again(), hop, 0, ()
        assert discovery.holds(repeat) == (hop > 9)


def test_more_go_at_once_while_a_vantages_probes_keep_expiring_at_that_hop():
    discovery = Discovery(RESPONDER_ESTIMATE)

    def ask(number, hop=9):
        request = Request()
        request.flow, request.hop_limit = Flow(0, Method.UDP, TARGET, number, prefix=0), hop
        request.flags, request.footprint, request.slot = 0, (), 0.0
        return request

    first = [ask(number) for number in range(4)]
    assert [discovery.holds(each) for each in first] == [False] * 3 + [True]
    for number in range(EXPIRED):
        discovery.take_hop(ask(100 + number).flow, 9)
    assert discovery.holds(ask(4, hop=10))
    assert not discovery.holds(ask(5))
    discovery.take_timeout(first[0])
    assert discovery.holds(ask(6))


def test_a_listed_burst_counts_before_its_router_has_refused_anything():
    drawing = Drawing(rate=1_000, burst=50).sites("core edge")
    job = drawing.set("edge", inventory=True, rate=100, burst=10).network().job()
    crowd(Discovery(ResponderEstimate(job, Gauges(8))))


def test_a_silence_speaks_only_for_its_own_way_and_only_for_a_while():
    discovery, flow = Discovery(RESPONDER_ESTIMATE), Flow(0, Method.UDP, TARGET, 0)
    discovery.take_silence(crowd(discovery)[0])
    for now in 0.0, DARK_S:
        assert not discovery.tick(now)
        later = Request()
        later.flow, later.hop_limit, later.flags, later.footprint = flow, 21, 0, ()
        assert discovery.holds(later) == bool(now)


@known_issue("A dark address that begins to need neighbour discovery")
def test_a_silence_frees_no_more_probes_than_a_last_hop_could_refuse_at_once():
    discovery = Discovery(RESPONDER_ESTIMATE)
    discovery.take_silence(first := crowd(discovery)[0])
    later = [Request() for _ in range(20)]
    for request in later:
        request.flow, request.hop_limit, request.flags, request.footprint = first.flow, 21, 0, ()
    assert sum(not discovery.holds(each) for each in later) < RESPONDER_ESTIMATE.usual.burst


def test_a_late_refusal_costs_a_second_slot_before_any_bunch_has_shown():
    discovery, flow = Discovery(RESPONDER_ESTIMATE), Flow(0, Method.UDP, TARGET, 0)
    for rtt_ms, slots in (80, 0), (3_080, 1):
        refusal = Result(0, Method.UDP, TARGET, 0, 20, Outcome.UNREACHABLE, rtt_ms=rtt_ms)
        assert discovery.take_failure(flow, refusal, prompt_s=1.0) == slots


@pytest.mark.parametrize("prefix", [NO_PREFIX, 0])
def test_a_few_filtered_vantages_do_not_speak_for_the_others(prefix):
    discovery, requests = Discovery(RESPONDER_ESTIMATE), [Request() for _ in range(24)]
    edge = Result(0, Method.UDP, TARGET, 0, 5, Outcome.TIME_EXCEEDED, bytes([0x20, 2]) + bytes(14))
    for vantage, request in enumerate(requests):
        request.flow = Flow(vantage, Method.UDP, TARGET, 0, prefix, results={5: edge})
        request.hop_limit, request.flags, request.footprint = 6, 0, ()
    for each in requests[:3]:
        discovery.take_silence(each)
    assert sum(not discovery.holds(each) for each in requests[3:]) == 3


def test_unlisted_addresses_share_their_places_until_a_scout_gets_past_all_routers():
    discovery, requests = Discovery(RESPONDER_ESTIMATE), [Request() for _ in range(9)]
    for vantage, request in enumerate(requests):
        uplink = bytes([0x20, 2, vantage]) + bytes(13)
        edge = Result(0, Method.UDP, TARGET, 0, 5, Outcome.TIME_EXCEEDED, uplink)
        request.flow = Flow(vantage, Method.UDP, TARGET, 0, results={5: edge})
        request.hop_limit, request.flags, request.footprint = 6, 0, ()
    scout = requests.pop()
    assert sum(not discovery.holds(each) for each in requests) == 3
    [scout.flow], scout.hop_limit = discovery.scouts, 64
    discovery.release(scout)
    assert not discovery.tick(0.1)
    discovery.take_passage(scout)
    assert discovery.tick(0.2) == requests[3:]


def test_a_filtered_scouts_silence_speaks_only_for_its_own_vantage():
    discovery, requests = Discovery(RESPONDER_ESTIMATE), [Request() for _ in range(25)]
    for vantage, request in enumerate(requests):
        uplink = bytes([0x20, 2, vantage]) + bytes(13)
        edge = Result(0, Method.UDP, TARGET, 0, 5, Outcome.TIME_EXCEEDED, uplink)
        request.flow = Flow(vantage, Method.UDP, TARGET, 0, results={5: edge})
        request.hop_limit, request.flags, request.footprint = 6, 0, ()
    scout, freed = requests.pop(), []
    assert sum(not discovery.holds(each) for each in requests) == 3
    for _ in range(DARK_VANTAGES):
        scout.flow, scout.hop_limit = discovery.scouts.pop(0), 64
        discovery.take_silence(scout)
        freed.append(len(discovery.tick(0.1)))
    assert freed == [1] * (DARK_VANTAGES - 1) + [13]


@pytest.mark.parametrize("has_wavered", [True, False])
def test_a_silence_keeps_its_place_though_another_packet_took_a_longer_way(has_wavered):
    discovery, requests = Discovery(RESPONDER_ESTIMATE), [Request() for _ in range(4)]
    flow = Flow(0, Method.UDP, TARGET, 0, prefix=0)
    for request, hop in zip(requests, (8, 9, 11, 12), strict=True):
        request.flow, request.hop_limit, request.step = flow, hop, "span"
        request.flags, request.footprint, request.slot = 0, (), 0.0
    assert [discovery.holds(each) for each in requests] == [False] * 3 + [True]
    if has_wavered:
        discovery.take_wavering(flow)
    for each in requests[:2]:
        each.done, each.value = True, Result(0, Method.UDP, TARGET, 0, 8, Outcome.UNANSWERED)
    discovery.take_hop(flow, 10)
    assert not discovery.tick(0.1)


def test_a_long_branch_does_not_speak_for_a_flow_on_a_much_shorter_one():
    discovery = Discovery(RESPONDER_ESTIMATE)
    flow = crowd(discovery)[0].flow
    discovery.take_hop(flow, 14)
    other = Request()
    other.flow, other.hop_limit = Flow(flow.vantage, Method.UDP, TARGET, 1), 9
    other.flags, other.footprint = 0, ()
    assert discovery.holds(other)


def test_a_flow_that_has_met_silence_is_not_taken_at_its_forecast():
    discovery = Discovery(RESPONDER_ESTIMATE)
    crowd(discovery)
    flow, sure = Flow(0, Method.UDP, TARGET, 1, prefix=0), Request()
    sure.flow, sure.hop_limit, sure.flags, sure.footprint = flow, 9, 0, ((TARGET[::-1], 1.0),)
    assert not discovery.holds(sure)
    flow.results[8] = Result(0, Method.UDP, TARGET, 0, 8, Outcome.UNANSWERED)
    assert discovery.holds(sure)
