"""Which of a predecessor's results answer a successor's probes."""

from random import Random

import pytest

from hopfleet.core.findings import Ending, Purpose
from hopfleet.core.probes import Outcome, Result
from hopfleet.evidence.outages import OUTAGE_S
from hopfleet.planner.notebook import Notebook, gather
from hopfleet.planner.probing import Flows
from hopfleet.shard.dispatcher import Dispatcher
from hopfleet.shard.lease_issuer import LeaseIssuer
from hopfleet.shard.replay import Replay
from tests.support.instant import address
from tests.support.maps import Sketch

JOB, ROUTER, NOW = Sketch().job, address("a"), 1_000.0


class Takeover:
    def __init__(self):
        self.flows, self.notebook = Flows(JOB, Random(0)), Notebook()
        self.flow = self.flows.steady(0, 0, 0)

    def save(self, hop, step="span", responder=ROUTER, time=100.0, flow=None):
        flow, hops = flow or self.flow, self.notebook.hops
        outcome = Outcome.TIME_EXCEEDED if responder else Outcome.UNANSWERED
        sent = len(hops) + 1, flow.method, flow.target, flow.number, hop
        hops.add(0, 0, Purpose.MAP, Result(*sent, outcome, responder, time=time, wait_s=0.6), step)
        return self

    def successor(self):
        prober = Dispatcher(JOB, 0, LeaseIssuer(JOB, 1, 2, NOW), Notebook(), NOW)
        prober.replay = Replay(JOB, gather([self.notebook.take()[0]]), NOW)

        def reused(hop, step="span", wait_s=0.0, flow=self.flow, after_s=0.0):
            prober.tick(NOW + after_s)
            asked = prober.probe(flow, hop, [], (step,), wait_s)
            return asked.value.id if asked.done else None

        return reused


def test_each_result_serves_once_and_only_its_own_step():
    reused = Takeover().save(3).save(3).successor()
    assert [reused(3, "search"), reused(4), reused(3), reused(3), reused(3)] == [
        None,
        None,
        1,
        2,
        None,
    ]


@pytest.mark.parametrize("step", ["prove", "check", "recheck"])
def test_proofs_and_checks_send_their_probes(step):
    assert Takeover().save(3, step).successor()(3, step) is None


def test_whoever_has_waited_out_an_outage_sends_a_probe():
    assert Takeover().save(3).successor()(3, after_s=OUTAGE_S) is None


def test_outdated_results_do_not_serve():
    old = Takeover().save(3).save(3)
    old.notebook.note("outdated", 0, 1)
    assert old.successor()(3) == 2


def test_an_end_is_tested_only_by_results_that_came_an_outage_later():
    old = Takeover().save(3, "census", time=110.0).save(3, "census", time=100 + OUTAGE_S)
    old.notebook.note("repeats", 0, Ending.DARK, ROUTER, old.flow.number, 3, ROUTER, 100.0)
    assert old.successor()(3, "census") == 2


def test_a_silence_serves_if_it_waited_as_long_and_its_vantage_was_hearing():
    old = Takeover().save(3).save(4, responder=None).save(5, responder=None)
    reused = old.save(6, responder=None, time=200.0).successor()
    assert [reused(4, wait_s=0.6), reused(5, wait_s=3.6), reused(6)] == [2, None, None]


def test_only_a_random_flow_becomes_a_predecessors_and_no_two_become_the_same():
    old = Takeover()
    saved, first, second = (old.flows.draw(0, 0, 0, roam=False) for _ in range(3))
    reused = old.save(3, flow=saved).save(2, flow=saved).successor()
    assert reused(3) is None
    assert [reused(3, flow=first), reused(3, flow=second), reused(2, flow=first)] == [1, None, 2]
    assert first.number == saved.number != second.number
