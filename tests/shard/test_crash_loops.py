"""Agents that keep dying, in virtual time."""

import pytest

from hopfleet.coordinator.rounds.status import flapping
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.simulator import Conditions, Incident, Mishap
from tests.shard.test_lease_issuer import Bench
from tests.support.scripted import Round

VANTAGES, LOOP_S = 4, 900


def play(tmp_path, agents, mishap, up_s, down_s, loop_s=LOOP_S, **options):
    drawing = Drawing(VANTAGES).sites("core a#|b# edge#", 4, targets=4)
    times = [3 + n * (up_s + down_s) for n in range(int(loop_s / (up_s + down_s)))]
    incidents = tuple(Incident(at, mishap, "agent", n, down_s) for at in times for n in agents)
    network, conditions = drawing.network(), Conditions(incidents=incidents)
    return Round(
        network, network.job(), tmp_path, drawing.names, conditions=conditions, **options
    ).check_promises()


@pytest.mark.parametrize(
    ("mishap", "up_s", "down_s"),
    [(Mishap.CRASH, 0.5, 0.5), (Mishap.CRASH, 1, 2), (Mishap.CRASH, 1, 8), (Mishap.MUTE, 0.6, 9)],
)
def test_one_that_keeps_dying_does_not_hold_the_round_up(tmp_path, mishap, up_s, down_s):
    listed = {}

    def watch(now, statuses):
        listed[now] = statuses[0].agents

    result = play(tmp_path, [3], mishap, up_s, down_s, progress=watch)
    name = result.run.network.job().vantages[3].name
    assert result.run.round_s < 200
    assert result.run.manifest.partial
    assert list(result.run.manifest.missing.vantages) == [name]
    assert result.score.targets.last_hops.share == 1
    assert [result.path(n) for n in range(3)] == [f"gw{n} up{n} core a0|b0 edge0" for n in range(3)]
    late = [agents for now, agents in listed.items() if now > 60]
    assert late and not any(name in agents for agents in late)


def test_one_that_has_recovered_gets_its_paths(tmp_path):
    result = play(tmp_path, [3], Mishap.CRASH, 1, 2, loop_s=21)
    assert not result.run.manifest.partial
    assert result.score.paths.accuracy.share == 1


def test_a_fleet_whose_agents_all_keep_dying_goes_on(tmp_path):
    result = play(tmp_path, range(VANTAGES), Mishap.CRASH, 8, 1)
    assert result.run.round_s < LOOP_S / 2
    assert result.score.targets.last_hops.share == 1


@pytest.mark.parametrize(("agents", "up_s"), [(range(VANTAGES), 5), ([3], 1)])
def test_the_operator_is_told_for_as_long_as_it_goes_on(tmp_path, agents, up_s):
    told = {}

    def watch(now, statuses):
        told[round(now)] = flapping(statuses)

    play(tmp_path, agents, Mishap.CRASH, up_s, 1, loop_s=42, progress=watch)
    assert all("keep restarting" in told[now] for now in (30, 40))
    assert ("and 3 more" in told[40]) == (len(agents) > 1)
    assert told[60] is None


def test_one_that_dies_only_of_work_gets_it_ever_more_seldom():
    bench, lives = Bench(), []
    bench.join("v1")
    while bench.now < 300:
        bench.wait(1)
        if bench.lease_issuer.is_alive(0):
            lives.append(bench.now)
            bench.join("v0")
    assert [round(at, -1) for at in lives[5:]] == [30, 70, 150]


def test_agents_that_fall_silent_together_are_not_blamed(tmp_path):
    """It is the coordinator's link that comes and goes."""
    barred = []

    def watch(now, statuses):
        barred.append(statuses[0].counters.get("asks_on_probation", 0))

    result = play(tmp_path, range(VANTAGES), Mishap.MUTE, 3, 6, loop_s=72, progress=watch)
    assert barred and not any(barred)
    assert not result.run.manifest.partial
