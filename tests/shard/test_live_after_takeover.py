from hopfleet.core.probes import Method
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.planner.notebook import Notebook
from hopfleet.planner.probing import Flow
from hopfleet.shard.attendance import GRACE_S
from hopfleet.shard.dispatcher import Dispatcher
from hopfleet.shard.lease_issuer import LeaseIssuer


def test_a_live_probe_waits_for_agents_that_have_yet_to_find_a_new_shard():
    network = Drawing().sites("core edge").network()
    job = network.job()
    prober = Dispatcher(job, 0, LeaseIssuer(job, 1, 2, 0.0), Notebook(), 0.0)
    prober.attendance.expect(range(3))
    flow = Flow(0, Method.UDP, network.target(0), 0, purpose=None)
    for now, is_refused in (1.0, False), (2 * GRACE_S, True):
        prober.tick(now)
        asked = prober.probe(flow, 1, (), ("live", 1))
        prober._claims(now)
        assert asked.done == is_refused
