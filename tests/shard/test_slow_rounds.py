"""Rounds at routers that answer slowly, in virtual time."""

import pytest

from hopfleet.core.job import Budget, Settings
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Fate
from hopfleet.lab.simulator import Conditions, Incident, Mishap, simulate
from tests.support.lab import tiny

LIMIT_S = 600


@pytest.mark.parametrize(
    ("role", "every_s"),
    [
        ("keeper", 20),
        ("shard", 150),
        ("shard", 20),
    ],
)
def test_a_round_on_a_tight_budget_ends_while_faults_go_on(tmp_path, role, every_s):
    network = Drawing(rate=10, burst=5).sites("core a#|b# agg# edge#", 3, targets=4).network()
    job = network.job(settings=Settings(budget=Budget(10, 5), shards=1))
    crashes = [Incident(at_s, Mishap.CRASH, role) for at_s in range(every_s, LIMIT_S, every_s)]
    conditions = Conditions(incidents=tuple(crashes))
    run = simulate(network, job, tmp_path, conditions=conditions, limit_s=LIMIT_S)
    assert run.failovers
    assert run.failures() == []


@pytest.mark.parametrize("fate", [Fate.ANSWERS, Fate.LOOP])
def test_a_round_behind_a_silent_router_ends_while_faults_go_on(tmp_path, fate):
    drawing = Drawing(3).sites("core agg# edge#", 1, 4, [Fate.ANSWERS, fate])
    network = drawing.set("agg#", silent=True).network()
    crashes = [Incident(at_s, Mishap.CRASH, "shard") for at_s in range(30, LIMIT_S, 30)]
    conditions = Conditions(incidents=tuple(crashes))
    run = simulate(network, network.job(), tmp_path, conditions=conditions, limit_s=LIMIT_S)
    assert run.finished


def test_a_last_hop_that_limits_each_source_is_asked_by_many(tmp_path):
    targets = 200
    drawing = Drawing(vantages=12).sites("core agg edge", targets=targets)
    network = drawing.set("edge", rate=1, burst=6, per_source=True).network()
    run = simulate(network, network.job(), tmp_path, limit_s=1.5 * targets)
    assert run.finished


def test_an_overloaded_round_ends_within_the_fault_tests_limit(tmp_path):
    network = tiny(rate=10.0, burst=5)
    job = network.job(settings=Settings(budget=Budget(10, 5)))
    assert simulate(network, job, tmp_path, limit_s=LIMIT_S).finished
