"""When a replica leaves its work to the others, in virtual time."""

import asyncio
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from hopfleet.coordinator.config import read_config
from hopfleet.coordinator.detours import Junction
from hopfleet.coordinator.replicas.fitness import Fitness, Lag
from tests.coordinator.test_config import EXAMPLE
from tests.coordinator.test_lease_renewal import Control
from tests.support.simulated_loop import simulate


def judge(cluster, delay_s=0.001, cuts=(), fit="bc", meanwhile=asyncio.sleep, word=b"fit "):
    """How `a` fares after a minute of that."""

    async def scenario():
        config = read_config(EXAMPLE)
        places = zip(config.replicas, cluster.addresses, strict=True)
        replicas = tuple(replace(each, address=address) for each, address in places)
        config = replace(config, data=cluster.root, replicas=replicas)
        config.store_dir("a").mkdir(parents=True)
        await (await cluster.start()).settle()
        for index, (_, server, _) in cluster.running.items():
            Junction(cluster.switch.network(f"r{index}"), cluster.addresses).mount(server)
        view = SimpleNamespace(config=config, replica="a", control=Control(fit, word))
        view.network, view.store = cluster.switch.network("r0"), cluster.client(beside=0)
        running = asyncio.create_task((fitness := Fitness(view)).run())
        await asyncio.sleep(10)
        cluster.switch.delay_s = delay_s
        for other in cuts:
            cluster.switch.cut("r0", other)
        await meanwhile(60)
        running.cancel()
        return fitness

    return simulate(scenario())


@pytest.mark.parametrize(("delay_s", "is_far"), [(0.15, False), (0.28, True)])
def test_a_replica_that_is_too_far_for_agents_stands_aside(cluster, delay_s, is_far):
    fitness = judge(cluster, delay_s)
    assert (fitness.stands_aside, fitness.is_too_far) == (is_far, is_far)


def test_one_broken_link_is_named_and_costs_no_role(cluster):
    fitness = judge(cluster, cuts=["r1"])
    assert (fitness.flaw, fitness.cut_from) == (None, ["b"])


@pytest.mark.parametrize("fit", ["b", ""])
def test_a_replica_without_a_majority_stands_aside_only_for_one_that_is_fit(cluster, fit):
    fitness = judge(cluster, cuts=["r1", "r2"], fit=fit)
    assert "no majority" in fitness.flaw
    assert fitness.stands_aside == bool(fit)


@pytest.mark.parametrize(
    ("pause_s", "run_s", "stands_aside"),
    [(1.5, 0.1, True), (0.7, 0.2, True), (0.2, 0.1, False), (1.5, 5, False), (58, 2, False)],
)
def test_a_replica_that_stalls_for_most_of_the_time_stands_aside(
    cluster, monkeypatch, pause_s, run_s, stands_aside
):
    async def stutter(seconds):
        loop = asyncio.get_running_loop()
        end = loop.time() + seconds
        while loop.time() < end:
            loop.clock.now += pause_s
            await asyncio.sleep(run_s)

    monkeypatch.setattr("time.process_time", lambda: 0.0)  # work takes no virtual time
    fitness = judge(cluster, meanwhile=stutter)
    assert (fitness.stands_aside, fitness.is_too_far) == (stands_aside, stands_aside)
    assert ("stalling" in (fitness.flaw or "")) == stands_aside


def test_a_replica_that_cannot_work_gives_way_to_one_that_only_stalls(cluster):
    assert judge(cluster, cuts=["r1", "r2"], word=b"slow ").stands_aside


def test_one_that_stalls_says_so_and_stays_while_the_others_stall_too(cluster, monkeypatch):
    async def stutter(seconds):
        loop = asyncio.get_running_loop()
        for _ in range(seconds):
            loop.clock.now += 0.7
            await asyncio.sleep(0.2)

    monkeypatch.setattr("time.process_time", lambda: 0.0)
    fitness = judge(cluster, meanwhile=stutter, word=b"slow ")
    assert "stalling" in fitness.flaw and not fitness.stands_aside
    assert fitness._view.control["fitness/a"].startswith(b"slow ")


@pytest.mark.parametrize(("stalling", "lag"), [("bc", 5), ("abc", 0)])
def test_a_worker_whose_replica_is_silent_gives_way_to_one_that_stalls(stalling, lag):
    async def read():
        control, counter = Control(stalling, b"slow "), Lag("a")
        return [await counter.read(control) for _ in range(5)][-1]

    assert asyncio.run(read()) == lag
