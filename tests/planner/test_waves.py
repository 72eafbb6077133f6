"""Probes as columns."""

from random import Random

import numpy as np

from hopfleet.core.arrays import NONE
from hopfleet.core.probes import Outcome
from hopfleet.planner.probing import Flows
from hopfleet.planner.waves import TARGET, Waves
from tests.support.instant import InstantProber, address
from tests.support.maps import Sketch

JOB, ROUTER = Sketch().job, address("a")


def answer(flow, hop, now):
    reached = {"outcome": Outcome.REACHED, "responder": flow.target}
    return {1: {"outcome": Outcome.TIME_EXCEEDED, "responder": ROUTER}, 3: reached}.get(hop)


def test_results_come_as_columns_and_stay_in_the_flow_until_its_row_is_closed():
    prober, flows = InstantProber(answer), Flows(JOB, Random(0))
    waves, steady = Waves(prober, flows, "test"), flows.steady(0, 0, 0)
    waves.send(7, 0, 0, flows.steady_keys(np.array([0])), [1, 2, 3])
    replies = prober.run(waves.receive_all())
    assert replies.responder.tolist() == [prober.addresses.id(ROUTER), NONE, TARGET]
    assert (replies[replies.is_target].row.tolist(), waves.pending) == ([7], 0)
    (flow,) = waves.flows(7)
    assert (flow.target, flow.number, [*flow.results]) == (steady.target, steady.number, [1, 2, 3])
    waves.close([7])
    assert not waves.flows(7)


def test_each_probe_has_its_own_footprint_and_no_two_shards_share_a_stream():
    prober, asked = InstantProber(answer), []
    probe, router = prober.probe, prober.addresses.id(ROUTER)
    prober.probe = lambda *given: asked.append(given[2:4]) or probe(*given)
    waves = Waves(prober, Flows(JOB, Random(0)), "test")
    waves.send([0, 1], 0, 0, 5, 1, [[router, NONE]], [[0.25, 0.5], [1, 0]], stream=[3, 4])
    assert [each for each, _ in asked] == [((ROUTER, 0.25), (None, 0.5)), ((ROUTER, 1),)]
    waves.send(2, 0, 0, 5, 1, stream=3)
    Waves(prober, Flows(JOB, Random("another shard")), "test").send(0, 0, 0, 5, 1, stream=3)
    likes = [like for _, like in asked]
    assert [likes.index(like) for like in likes] == [0, 1, 0, 3]


def test_columns_of_keys_name_the_flows_that_are_drawn_one_by_one():
    columns, single = Flows(JOB, Random(1)), Flows(JOB, Random(1))
    for roam in True, False:
        keys = columns.keys(np.zeros(50, int), roam=roam)
        assert keys.tolist() == [single.draw(0, 0, 0, roam=roam).key for _ in range(50)]
