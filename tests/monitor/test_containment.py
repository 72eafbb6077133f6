"""A monitor that fails, and the maps that one is given."""

import asyncio
from unittest.mock import AsyncMock

import msgspec
import pytest
from msgspec.structs import replace

from hopfleet.coordinator.catalogue import Catalogue
from hopfleet.coordinator.hosting import monitoring
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.simulator import simulate
from hopfleet.lab.simulator.watch import Watch
from hopfleet.monitor.charts import Chart
from hopfleet.monitor.sentinels import Sentinels
from tests.coordinator.test_recovery import manifest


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


def test_the_map_before_a_fresh_one_is_concluded_first(run, monkeypatch, caplog, tmp_path):
    later = simulate(run.network, run.job, tmp_path, run.map_dir).map_dir
    watch, sink = Watch(run.network, run.job, later), AsyncMock()
    watch.monitor.stop()
    prober, sink.history.return_value = watch.fleet.shards[0].holder.shard.prober, []
    before = AsyncMock(side_effect=lambda version, _: run.map_dir if version == 2 else None)
    monkeypatch.setattr(monitoring, "REPORT_S", 0)
    caplog.set_level("INFO")

    async def probe():
        task = asyncio.create_task(monitoring.monitor(prober, run.job, later, sink, False, before))
        while "monitoring map 2" not in caplog.text:
            assert not task.done()
            watch.world.run_until(watch.world.now + 0.1)
            await asyncio.sleep(0.001)

    asyncio.run(asyncio.wait_for(probe(), 60))
    assert "monitoring map 1" in caplog.text


def test_a_cancelled_rounds_map_is_passed_over():
    async def map_file(version, _):
        return msgspec.json.encode(replace(manifest(version), cancelled=version > 2))

    catalogue = Catalogue(
        AsyncMock(versions=AsyncMock(return_value=[1, 2, 3, 4]), map_file=map_file)
    )
    assert asyncio.run(catalogue.baseline_before(4)) == 2
