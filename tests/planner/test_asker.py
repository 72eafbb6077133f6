from random import Random

from hopfleet.core.probes import Outcome
from hopfleet.planner.census.asker import Asker, Context
from hopfleet.planner.census.vantages import Vantages
from hopfleet.planner.probing import Flows
from tests.support.instant import InstantProber, address
from tests.support.maps import Sketch


def test_a_trace_can_be_revisited_after_a_route_change():
    reply = {"outcome": Outcome.TIME_EXCEEDED, "responder": address("a")}
    prober = InstantProber(lambda _, hop, __: reply if hop == 1 else None)
    job, random = Sketch().job, Random(0)
    context = Context(prober, job, Flows(job, random), random, Vantages(prober, 1, random))
    asker = Asker(context, 0, 0, 0)
    trace = asker.new_trace(0)
    prober.run(asker.ask(trace, [1], "first"))
    asker.first, trace.flow.results = None, {}  # as a block leaves them

    prober.run(asker.ask(trace, [2], "again"))
    assert (trace.misses, asker.first) == ({2: 1}, None)
    prober.run(asker.ask(asker.new_trace(1), [1], "first"))
    assert asker.first[1].responder == address("a")
