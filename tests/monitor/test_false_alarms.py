"""Silence that proves no outage."""

import pytest

from hopfleet.lab.emulator import Transient
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Fate
from tests.monitor.scenes import Scene


@pytest.fixture(scope="module")
def bundle(tmp_path_factory):
    drawing = Drawing(2).link("core A B").widen("A B", 2)
    drawing.sites("B C D last#", 2, 1, [Fate.ANSWERS]).set(" ".join(drawing.names), echoes=True)
    watched = (0, 0), (1, 0), (0, 1), (1, 1)
    return Scene(drawing, tmp_path_factory.mktemp("bundle"), watched)


@pytest.mark.parametrize(("link", "seed"), [("core A", 0), ("core A", 2), ("B C", 1)])
def test_heavy_loss_is_no_outage(bundle, link, seed):
    (watch := bundle.watch(seed=seed)).run(8)
    watch.change(bundle.lose(link, 0.45))
    assert {each.kind for each in watch.run(210)} == {"loss"}


def test_a_failure_behind_heavy_loss_is_named(bundle):
    (watch := bundle.watch()).change(bundle.lose("core A", 0.25))
    watch.change(bundle.fail("C D", Transient.BLACK_HOLE))
    assert "link_down C D" in bundle.told(watch.run(90))


def test_a_flow_that_has_always_taken_a_silent_branch_is_not_lost(tmp_path):
    drawing = Drawing().link("core A").sites("A B C last", 1, 4, [Fate.DARK]).link("A B2 C2 last")
    watch = Scene(drawing.set("B2 C2 last", silent=True).sites("A far", 1, 1), tmp_path).watch()
    for vantage in range(3):
        for prefix in range(4):
            watch.monitor._routes.suspect(watch.monitor._gate.baseline.own_flow(vantage, prefix))
            assert not watch.run(50)
