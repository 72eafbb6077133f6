"""Vantages to which few replies get through."""

import pytest

from hopfleet.lab.emulator import Transient
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Fate
from hopfleet.lab.emulator.uplinks import Uplinks
from tests.monitor.scenes import Scene
from tests.support.known import known_issue


@pytest.fixture(scope="module")
def scene(tmp_path_factory):
    drawing = Drawing(2).link("core A B|B2|B3 C").sites("C d# e#|f# g# h# last#", 6, 1)
    drawing.set(" ".join(drawing.names), echoes=True, inventory=True)
    return Scene(drawing, tmp_path_factory.mktemp("map"), watched=((0, 0), (0, 2), (0, 4)))


@pytest.fixture
def got_in(monkeypatch):
    """For each reply to a troubled vantage."""
    passes, verdicts = Uplinks.passes, []

    def note(*given):
        verdicts.append(passes(*given))
        return verdicts[-1]

    monkeypatch.setattr(Uplinks, "passes", note)
    return verdicts


@pytest.mark.parametrize("rate", [10, 5])
def test_a_policer_is_not_flooded(scene, got_in, rate):
    scene.network.vantages["policer"][0] = rate
    (watch := scene.watch()).change(scene.lose("g0 h0", 0.2))
    watch.run(40)
    got_in.clear()
    watch.run(60)
    assert sum(got_in) > 0.9 * len(got_in)
    assert {*scene.told(watch.events)} <= {"loss g0 h0"}


def test_loss_behind_a_policer_is_named(scene):
    scene.network.vantages["policer"][0] = 10
    watch = scene.watch()
    assert not watch.run(40)
    watch.change(scene.lose("g0 h0", 0.2))
    assert scene.told(watch.run(180)) == ["loss g0 h0"]


def test_a_vantage_whose_uplink_was_down_is_not_slowed(scene):
    scene.network.vantages["policer"][0] = 0
    (watch := scene.watch()).change(scene.fail("gw0 up0", Transient.BLACK_HOLE))
    watch.run(40)
    watch.change(scene.mend("gw0 up0"))
    watch.run(20)
    assert watch.monitor._gate.prober._intakes[0].rate == float("inf")


@known_issue("An outage that only a very lossy vantage sees")
def test_an_outage_behind_a_very_lossy_uplink_is_told_within_three_minutes(tmp_path):
    drawing = Drawing(2, access="gw# up# core#").link("core0|core1 A").sites("A far", 1, 2)
    drawing.sites("core0 P Q last", 1, 2, [Fate.ANSWERS]).link("core1 Q")
    scene = Scene(drawing, tmp_path, watched=((0, 2),))
    for loss in 0.0, 0.7:
        (watch := scene.watch()).change(scene.lose("gw0 up0", loss))
        watch.change(scene.fail("P Q", Transient.BLACK_HOLE))
        if not (events := watch.run(180 if loss else 60)) and not loss:
            pytest.fail("it is not told without loss either")
    assert any(each.is_outage for each in events)
