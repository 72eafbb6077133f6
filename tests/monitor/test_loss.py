"""Loss on watched paths, and what only looks like it."""

import dataclasses

import pytest

from hopfleet.lab.emulator import Change, Kind, Transient
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Fate
from hopfleet.monitor.countings import Way
from hopfleet.monitor.tallies import Tally
from tests.monitor.scenes import Scene, next_round
from tests.support.known import known_issue

PAIRS = (0, 0), (1, 0)


def chain(fate=Fate.ANSWERS, **shape):
    return Drawing(vantages=2, **shape).sites("core A B C last", targets=1, fates=[fate])


@pytest.fixture(scope="module")
def scene(tmp_path_factory):
    return Scene(chain(), tmp_path_factory.mktemp("loss"), watched=PAIRS)


@pytest.mark.parametrize(("link", "loss"), [("A B", 0.05), ("up0 core", 0.3), ("C last", 0.4)])
def test_a_lossy_link_is_one_event_until_it_is_mended(scene, link, loss):
    watch = scene.watch()
    watch.change(scene.lose(link, loss))
    assert scene.told(events := watch.run(180)) == [f"loss {link}"]
    assert events[0].loss == pytest.approx(1 - (1 - loss) ** 2, abs=0.15)
    assert not watch.run(70)
    losses = {each.vantage: each.loss for each in watch.readings}
    assert losses["v000"] > 0 and (losses["v001"] > 0) == (link != "up0 core")
    assert watch.log.standing(mapped_at=watch.world.now) == events
    watch.change(scene.lose(link, 0))
    assert [(it.subject, it.state) for it in watch.run(240)] == [(events[0].subject, "")]
    assert not watch.routers.counters().tallies["drops"].any()


def test_it_outlasts_a_round_and_hides_no_other(scene, tmp_path):
    watch = scene.watch()
    watch.change(scene.lose("B C", 0.25))
    assert scene.told(watch.run(180)) == ["loss B C"]
    assert not next_round(watch, tmp_path)
    watch.change(scene.lose("up0 core", 0.15))
    assert scene.told(watch.run(240)) == ["loss up0 core"]
    watch.change(scene.lose("B C", 0))
    assert scene.told(watch.run(300)) == ["loss B C"] and len(watch.log.open) == 1


def test_the_last_link_of_a_dark_target_needs_its_routers_echoes(tmp_path):
    scene = Scene(chain(Fate.DARK).set("last", echoes=True), tmp_path, watched=PAIRS)
    (watch := scene.watch()).change(scene.lose("C last", 0.15))
    assert scene.told(watch.run(180)) == ["loss C last"]


@known_issue("Loss that gives no event")
def test_loss_before_a_dark_targets_last_hop_that_ignores_probes_is_named(tmp_path):
    scene = Scene(chain(Fate.DARK), tmp_path, watched=PAIRS)
    (watch := scene.watch()).change(scene.lose("B C", 0.15))
    assert scene.told(watch.run(180)) == ["loss B C"]


@pytest.mark.parametrize("routers", ["last", "C last", "A C last"])
def test_routers_that_others_keep_short_of_replies_are_no_loss(tmp_path, routers):
    scene = Scene(chain(Fate.DARK, drain=0.9).set("last", echoes=True), tmp_path, watched=PAIRS)
    for trait, value in {"rate": 2, "burst": 1, "drained": True}.items():
        scene.network.routers[trait][scene.drawing.routers(routers)] = value
    watch = scene.watch()
    assert not [it for it in watch.run(600) if it.kind == "loss"]
    assert watch.routers.counters().tallies["drops"].sum() > 30


@known_issue("A false `loss` event")
def test_a_whole_row_of_routers_that_others_keep_short_of_replies_is_no_loss(tmp_path):
    scene = Scene(chain(Fate.DARK, drain=0.9), tmp_path, watched=PAIRS)
    for trait, value in {"rate": 2, "burst": 1, "drained": True}.items():
        scene.network.routers[trait][scene.drawing.routers("A B C last")] = value
    assert not scene.watch().run(90)


def test_loss_is_found_once_a_lost_pair_is_back(scene):
    (watch := scene.watch()).change(scene.fail("A B", Transient.BLACK_HOLE))
    assert "loss" not in [each.kind for each in watch.run(100)]
    watch.change(scene.mend("A B"))
    watch.change(scene.lose("B C", 0.2))
    assert scene.told(it for it in watch.run(120) if it.kind == "loss") == ["loss B C"]


def test_a_router_that_loss_hid_from_a_trace_is_found_before_a_link_is_named(scene):
    ways = (watch := scene.watch()).monitor._losses._ways
    for row, way in enumerate(ways):
        hops = {hop: it for hop, it in way.course.hops.items() if hop != 4}
        ways[row] = Way(dataclasses.replace(way.course, hops=hops))
    watch.change(scene.lose("core A", 0.2))
    assert scene.told(it for it in watch.run(100) if it.kind == "loss") == ["loss core A"]


def test_a_short_black_hole_is_no_loss(tmp_path):
    scene = Scene(chain(loss=0.01), tmp_path, watched=PAIRS)
    watch = scene.watch()
    for seconds in 2, 5, 12, 30:
        watch.change(Change(Kind.LINK_UP, scene.link("A B"), 0, Transient.BLACK_HOLE, seconds))
        assert not [it for it in watch.run(100) if it.kind == "loss"]


def test_a_tally_tells_of_no_loss_that_is_over():
    tally, told = Tally(target=4), []
    for turn in range(70):
        for hop in range(1, 5):
            tally.add(turn, hop, is_lost=turn < 40 and hop > 2 and (turn + hop) % 3 == 0)
        told.append([each[:2] for each in tally.lossy(())])
    assert (told[39], told[-1]) == ([(2, 3)], [])
