"""Vantages that are late, or that a map lacks."""

import asyncio
from unittest.mock import AsyncMock

import numpy as np
import pytest

from hopfleet.coordinator.hosting import monitoring
from hopfleet.core.tasks import Future
from hopfleet.lab.emulator import Routers
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Source
from hopfleet.lab.simulator import Conditions, Incident, Mishap
from hopfleet.lab.simulator.watch import Watch
from hopfleet.monitor.charts import Chart
from hopfleet.monitor.wires import Wires
from hopfleet.shard.dispatcher import Dispatcher
from tests.monitor.scenes import FOR_GOOD_S, Scene, Sketch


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


def into_a_loopback():
    drawing = Drawing(access="gw# up# A").link("A B C").sites("C e# last#", 3, 2)
    drawing.reroute("A B", "A X Y B", FOR_GOOD_S).set("A X Y", inventory=1)
    return drawing.set("B", source=Source.LOOPBACK)


def detour(monkeypatch, vantages):
    """Whichever are in this set go round the link from A to B."""
    draft, sketch = Routers.draft, Sketch(into_a_loopback())
    around = Routers(sketch.network.without_link(sketch.link("A B")), 0)
    monkeypatch.setattr(
        Routers, "draft", lambda own, *it: draft(around if it[0] in vantages else own, *it)
    )


def keep_witnesses(monkeypatch, is_kept):
    def find_them(self):
        find(self)
        self.witnesses["hop"] *= is_kept(self.witnesses)

    find = Wires._find_witnesses
    monkeypatch.setattr(Wires, "_find_witnesses", find_them)


def away(vantage, at_s, mishap=Mishap.CRASH):
    return Conditions(incidents=(Incident(at_s, mishap, "agent", vantage, 100),))


@pytest.mark.parametrize("mishap", [Mishap.CRASH, Mishap.MUTE])
def test_a_link_is_unwatched_while_its_only_vantage_is_away(mishap, tmp_path, monkeypatch):
    """The others pass both its routers, and hear the same address from the far one."""
    detour(monkeypatch, {1, 2})
    watch = (scene := Scene(into_a_loopback(), tmp_path)).watch(conditions=away(0, 5, mishap))
    assert not scene.told(watch.run(95))
    assert watch.monitor.unwatched_links == 3, "it, and those from the gateway to A"
    assert not (watch.run(40) or watch.monitor.unwatched_links)
    watch.change(scene.fail("A B"))
    assert scene.told(watch.run(60)) == ["link_down A B"]


def test_pairs_that_must_cross_a_link_into_a_loopback_stand_in(tmp_path, monkeypatch):
    detour(monkeypatch, {2})
    keep_witnesses(monkeypatch, lambda witnesses: witnesses["vantage"] != 1)
    scene = Scene(into_a_loopback(), tmp_path)
    (watch := scene.watch(conditions=away(0, 0))).change(scene.fail("A B"))
    assert scene.told(watch.run(90)) == ["link_down A B"]


def left_to_one_vantage(tmp_path, monkeypatch, choose):
    """All others leave the link, and then that one is away. Return the events of links."""
    detour(monkeypatch, turned := set())
    wires = Chart((scene := Scene(into_a_loopback(), tmp_path)).job, scene.map).wires
    (wire,) = (it for it in range(len(wires)) if scene.names([wires.link(it).far]) == "B")
    last = choose([each.vantage for each in wires.flow_hops(wire)])
    watch = scene.watch(conditions=away(last, 20))
    turned.update({0, 1, 2} - {last})
    return [it for it in scene.told(watch.run(90)) if it.startswith("link")]


def test_flows_that_are_known_to_have_left_a_link_do_not_stand_in(tmp_path, monkeypatch):
    def two(witnesses):
        """Each wire's first, and one of another vantage."""
        places, vantages = np.arange(witnesses.shape[1]), witnesses["vantage"]
        is_other = (witnesses["hop"] > 0) & (vantages != vantages[:, :1])
        return (places == 0) | (places == is_other.argmax(axis=1)[:, None])

    keep_witnesses(monkeypatch, two)
    assert not left_to_one_vantage(tmp_path, monkeypatch, lambda vantages: vantages[1])


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="known issue: A link that only an absent vantage still crosses",
)
def test_flows_that_have_left_a_link_unseen_do_not_show_it_down(tmp_path, monkeypatch):
    assert not left_to_one_vantage(tmp_path, monkeypatch, lambda vantages: vantages[0])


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
