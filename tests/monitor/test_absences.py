"""Vantages that are late, or that a map lacks."""

import pytest

from hopfleet.core.tasks import Future
from hopfleet.lab.emulator.drawing import Drawing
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
    watch._prober.tasks.resolve(end, None)
    assert not watch.run(10) and not watch.monitor.unwatched


def test_a_pause_makes_no_vantage_late(spares):
    watch = spares.watch()
    for watch.is_paused, seconds in (False, 5), (True, 30), (False, 10):
        for _ in range(seconds):
            assert not watch.run(1) and not watch.monitor.unwatched
