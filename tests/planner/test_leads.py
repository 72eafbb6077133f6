"""Interfaces that answered some step, and that no link leads to."""

from random import Random

from hopfleet.core.findings import Ending
from hopfleet.core.probes import Outcome
from hopfleet.planner.last_hops import End
from hopfleet.planner.paths.tracing.leads import Leads, note_ends
from hopfleet.planner.paths.tracing.tracer import Tracer
from tests.support.instant import InstantProber, address
from tests.support.lab import tiny


def tracer_of(path):
    """`path(flow)` names the routers that a flow meets."""

    def answer(flow, hop, now):
        name = path(flow)[hop - 1 : hop]
        fields = {"outcome": Outcome.TIME_EXCEEDED, "quoted_hop_limit": 1}
        return {"responder": address(*name), **fields} if name else None

    prober = InstantProber(answer)
    return prober, Tracer(prober, tiny(1).job(), Random(0))


def proven(tracer):
    return {(near[8:].strip(), far[8:].strip()) for near, far, _ in tracer.proving.proven}


def test_a_stray_reply_is_tied_to_the_routers_around_it_and_to_its_bundle():
    prober, tracer = tracer_of(lambda flow: ["a", "b", f"c{flow.number % 2}", "d"])
    prober.run(tracer.ask(tracer.flows.draw(0, 0, 0), 3, (), "sort"))
    prober.run(Leads(tracer).finish())
    assert proven(tracer) >= {(b"a", b"b"), (b"b", b"c0"), (b"b", b"c1"), (b"c0", b"d")}


def test_a_reply_that_has_got_its_link_meanwhile_costs_nothing():
    prober, tracer = tracer_of(lambda flow: ["a", "b", "c"])
    far = prober.run(tracer.ask(tracer.flows.draw(0, 0, 0), 3, (), "sort"))
    tracer.graph.link(tracer.graph.interface(address("b")), far, ())
    prober.run(Leads(tracer).finish())
    assert len(prober.sent) == 1


def test_a_last_hop_that_only_the_censuss_flow_reaches_gets_its_link():
    prober, tracer = tracer_of(lambda flow: ["a", "b", "rare"][: 2 + (flow.number == number)])
    number = tracer.flows.steady(0, 0, 0).number
    tracer.graph.interface(address("rare"))
    note_ends(tracer, {0: End(Ending.DARK, address("rare"), 3, 0)}, rank=0)
    prober.run(Leads(tracer).finish())
    assert (b"b", b"rare") in proven(tracer)
