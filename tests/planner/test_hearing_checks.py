"""Checks that a vantage still hears."""

from random import Random

from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.planner import constants
from hopfleet.planner.last_hops.vantages import Vantages
from hopfleet.planner.probing import Flows
from tests.support.census import TimedProber


def test_a_silent_router_stands_in_for_a_hot_gateway_only_once():
    """Each silence toward a dead address holds up all other probes there for seconds."""
    network = Drawing(1).sites("core agg edge#", 1).set("up0", silent=True).network()
    job = network.job()
    prober, flow = TimedProber(network, job, 0), Flows(job, Random(0)).draw(0, 0, 0)
    prober.heat = lambda _: 1.0
    vantages = Vantages(prober, 1, Random(0))

    async def check_often():
        for _ in range(10):
            assert await vantages.was_hearing(flow, prober.now)
            await prober.sleep(2 * constants.FRESH_S)

    prober.run(check_often())
    assert prober.kinds[2] == 2  # alone, and in the wave that followed
