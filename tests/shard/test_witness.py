"""What a shard tells the calendar about a flow's neighbouring hops."""

from hopfleet.core.probes import Method, Outcome, Result
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.planner.probing import Flow
from hopfleet.shard.booker import Booker
from hopfleet.shard.discovery import Discovery
from hopfleet.shard.gauges import Gauges
from hopfleet.shard.outlook import Outlook
from hopfleet.shard.requests import Request
from hopfleet.shard.witness import Witness

A, B, NEXT, TARGET = (bytes([0x20, n]) + bytes(14) for n in range(4))


def told(*traces):
    """Each trace is another vantage's (hop, responder, quoted hop limit)."""
    booker = Booker(0, 1)
    gauges = Gauges(len(traces))
    job = Drawing().sites("core edge").network().job()
    witness = Witness(booker, gauges, outlook := Outlook(job, gauges), Discovery(outlook), 0.0)
    for vantage, trace in enumerate(traces):
        flow = Flow(vantage, Method.UDP, TARGET, 0)
        for hop, responder, quoted in trace:
            request = Request()
            request.footprint, request.slot = (), 0.0
            request.flow, request.hop_limit, request.pools = flow, hop, (b"like",)
            request.flags = request.claim = 0
            result = Result(hop, Method.UDP, TARGET, 0, hop, Outcome.TIME_EXCEEDED, responder)
            result.quoted_hop_limit = quoted
            witness.take(request, result, 0.0)
            flow.results[hop] = result
    return booker


def test_new_interfaces_that_lead_to_one_address_may_be_one_router():
    assert told([(5, A, 1), (6, NEXT, 1)], [(9, NEXT, 1), (8, B, 1)]).siblings == [(B, A)]
    assert not told([(5, NEXT, 1), (6, A, 1)], [(8, NEXT, 1), (9, B, 1)]).siblings
