"""A monitor that fails."""

import asyncio
from unittest.mock import AsyncMock

import pytest

from hopfleet.coordinator import monitoring
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.simulator import simulate
from hopfleet.lab.simulator.watch import Watch
from hopfleet.monitor.monitor import Chart
from hopfleet.monitor.sentinels import Sentinels


@pytest.fixture(scope="module")
def run(tmp_path_factory):
    network = Drawing().sites("core e# last#", 2, 4).network()
    return simulate(network, network.job(), tmp_path_factory.mktemp("map"))


def fail_once(monkeypatch, owner, name):
    real = getattr(owner, name)

    def fail(*_):
        monkeypatch.setattr(owner, name, real)
        raise ZeroDivisionError

    monkeypatch.setattr(owner, name, fail)


def test_its_shard_finishes_the_round(run, monkeypatch):
    watch = Watch(run.network, run.job, run.map_dir, with_round=True)
    watch.run(2)
    fail_once(monkeypatch, Sentinels, "tick")
    with pytest.raises(ZeroDivisionError):
        watch.run(1)
    shard = watch.fleet.shards[0].holder.shard
    sentinels = shard.prober.counters["sentinel"]
    assert not shard.done
    watch.world.run_until(watch.world.now + 2 * run.round_s)
    assert shard.done
    assert shard.prober.counters["sentinel"] == sentinels > 0


@pytest.mark.parametrize("part", ["reading", "probing", "reporting"])
def test_another_takes_its_place(run, part, monkeypatch, caplog):
    watch, sink = Watch(run.network, run.job, run.map_dir), AsyncMock()
    watch.monitor.stop(RuntimeError("the test runs its own"))
    prober, sink.history.return_value = watch.fleet.shards[0].holder.shard.prober, []
    parts = {
        "reading": (Chart, "__init__"),
        "probing": (Sentinels, "tick"),
        "reporting": (sink, "report"),
    }
    fail_once(monkeypatch, *parts[part])
    for name in "REPORT_S", "FIRST_REST_S":
        monkeypatch.setattr(monitoring, name, 0)

    async def probe():
        task = asyncio.create_task(monitoring.monitor(prober, run.job, run.map_dir, sink, False))
        while prober.counters["sentinel"] < 20:
            assert not task.done()
            watch.world.run_until(watch.world.now + 0.1)
            await asyncio.sleep(0.001)

    asyncio.run(asyncio.wait_for(probe(), 60))
    assert caplog.text.count("the monitor has failed") == 1
