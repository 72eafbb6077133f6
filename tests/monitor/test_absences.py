"""Vantages that are late, or that a map lacks."""

import asyncio
from unittest.mock import AsyncMock

import pytest

from hopfleet.coordinator.hosting import monitoring
from hopfleet.core.tasks import Future
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.simulator import Incident, Mishap
from hopfleet.lab.simulator.watch import Watch
from hopfleet.monitor.charts import Chart
from hopfleet.shard.dispatcher import Dispatcher
from tests.monitor.scenes import FOR_GOOD_S, Scene


def hold_up(monkeypatch, vantage):
    """Its agent stays alive, and its probes wait for the future that this returns."""

    def probe(self, flow, *rest, probe=Dispatcher.probe):
        async def later():
            await end
            return await probe(self, flow, *rest)

        return self.tasks.spawn(later()) if flow.vantage == vantage else probe(self, flow, *rest)

    end = Future()
    monkeypatch.setattr(Dispatcher, "probe", probe)
    return end


@pytest.fixture(scope="module")
def spares(tmp_path_factory):
    drawing = Drawing().link("core A B M N C").sites("C e# last#", 3, 4)
    drawing.reroute("A B", "A X B", FOR_GOOD_S).reroute("N C", "N Y C", FOR_GOOD_S)
    return Scene(drawing, tmp_path_factory.mktemp("map"))


@pytest.mark.parametrize("vantage", range(3))
def test_a_vantage_that_does_not_deliver_hides_no_failure(spares, vantage, monkeypatch):
    end, watch = hold_up(monkeypatch, vantage), spares.watch()
    assert not watch.run(20)
    for ends in "A B", "N C":
        watch.change(spares.fail(ends))
    assert sorted(spares.told(watch.run(60))) == ["link_down A B", "link_down N C"]
    assert watch.monitor.unwatched == {f"v00{vantage}": "late"}
    assert watch.monitor.unwatched_links == 2, "those from its gateway to the core"
    watch._prober.tasks.resolve(end, None)
    assert not (watch.run(10) or watch.monitor.unwatched or watch.monitor.unwatched_links)


def test_a_pause_makes_no_vantage_late(spares):
    watch = spares.watch()
    for watch.is_paused, seconds in (False, 5), (True, 30), (False, 10):
        for _ in range(seconds):
            assert not watch.run(1) and not watch.monitor.unwatched


def without_agent(watch, directory, vantage):
    """A round that it misses. It is back for the time after."""
    watch.begin_round(directory / f"round at {watch.world.now:.0f}")
    watch.stage._strike(Incident(0, Mishap.CRASH, "agent", vantage, FOR_GOOD_S))
    while watch.has_round:
        watch.run(1)
    watch.run(130)


@pytest.mark.parametrize("rounds", [1, 2])
def test_a_vantage_that_has_missed_a_round_is_watched_once_it_is_back(rounds, tmp_path):
    drawing = Drawing().sites("core A B e# last#", 2, 2).reroute("A B", "A Y B", FOR_GOOD_S)
    drawing.reroute("up2 core", "up2 X core", FOR_GOOD_S)
    watch = (scene := Scene(drawing, tmp_path / "first", watched=((2, 0),))).watch()
    for _ in range(rounds):
        without_agent(watch, tmp_path, 2)
    watch.readings.clear()
    for change in scene.fail("up2 core"), scene.fail("A B"), scene.mend("up2 core"):
        watch.change(change)
        watch.run(90)
    assert scene.told(watch.events) == ["link_down up2 core", "link_down A B", "link_up up2 core"]
    assert {each.vantage for each in watch.readings} == {"v002"} and not watch.monitor.unwatched


def test_a_vantage_that_no_map_has_is_reported(spares, tmp_path):
    without_agent(watch := spares.watch(), tmp_path, 2)
    (alone := Watch(spares.network, spares.job, watch._charts[-1].baseline.map.directory)).run(10)
    assert alone.monitor.unwatched == {"v002": "missed"}


def test_a_fleets_monitor_reads_the_map_before_for_such_a_vantage(spares, tmp_path, monkeypatch):
    without_agent(watch := spares.watch(), tmp_path, 2)
    watch.monitor.stop()
    later, sink = watch._charts[-1].baseline.map.directory, AsyncMock()
    before = AsyncMock(side_effect=lambda version, _: spares.map if version == 2 else None)
    sink.history.return_value = []
    monkeypatch.setattr(monitoring, "REPORT_S", 0)
    monkeypatch.setattr(Chart, "is_fresh", lambda *_: False)

    async def unwatched():
        given = watch._prober, spares.job, later, sink, False, before
        task = asyncio.create_task(monitoring.monitor(*given))
        while not sink.report.await_args or sink.report.await_args.args[3]:
            assert not task.done()
            await asyncio.sleep(0.001)
        return sink.report.await_args_list[0].args[3]

    assert asyncio.run(asyncio.wait_for(unwatched(), 60)) == {"v002": "missed"}
