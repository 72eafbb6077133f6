"""What a shard tells the calendar about who answered."""

import numpy as np

from hopfleet.budget.pricing.booker import Booker
from hopfleet.budget.pricing.discovery import Discovery
from hopfleet.budget.pricing.gauges import Gauges
from hopfleet.budget.pricing.requests import Request
from hopfleet.budget.pricing.responder_estimate import ResponderEstimate
from hopfleet.budget.pricing.witness import Witness
from hopfleet.core.bookings import ANSWER
from hopfleet.core.probes import Method, Outcome, Result
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.planner.probing import Flow

A, B, TARGET = (bytes([0x20, n]) + bytes(14) for n in range(3))


def told(*traces):
    """Each trace is another vantage's (hop, responder, reply's hop limit)."""
    booker = Booker(0, 1)
    gauges = Gauges(len(traces))
    job = Drawing().sites("core edge").network().job()
    witness = Witness(
        booker,
        gauges,
        responder_estimate := ResponderEstimate(job, gauges),
        Discovery(responder_estimate),
        0.0,
    )
    for vantage, trace in enumerate(traces):
        flow = Flow(vantage, Method.UDP, TARGET, 0)
        for hop, responder, left in trace:
            request = Request()
            request.footprint, request.slot = (), 0.0
            request.flow, request.hop_limit, request.streams = flow, hop, (b"like",)
            request.flags = request.claim = 0
            result = Result(hop, Method.UDP, TARGET, 0, hop, Outcome.TIME_EXCEEDED, responder)
            result.reply_hop_limit, result.rtt_ms = left, 500
            witness.take(request, result, 0.0)
            flow.results[hop] = result
    return booker


def test_the_keeper_learns_where_each_reply_came_from():
    booking = told([(5, A, 251)], [(8, B, 57)]).ask([], 0.0, 0.0, eager=True)
    answers = np.frombuffer(booking.answers, ANSWER)
    places = answers[["responder", "vantage", "reply_hop_limit", "delay_s"]]
    assert places.tolist() == [(A, 0, 251, 0.25), (B, 1, 57, 0.25)]
