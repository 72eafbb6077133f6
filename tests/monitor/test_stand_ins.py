"""After an operator's edit, no flow testifies about a subject that it never saw."""

import dataclasses

import numpy as np
import pytest
from msgspec.structs import replace

from hopfleet.core.job import Prefix, Targets
from hopfleet.lab.emulator import Routers
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Fate
from hopfleet.lab.simulator import simulate
from hopfleet.lab.simulator.watch import Watch
from hopfleet.monitor.charts import Chart
from hopfleet.monitor.stand_ins import has_left_the_job
from tests.monitor.scenes import FOR_GOOD_S, Scene, Sketch, next_round


def two_origins():
    return Drawing().sites("core P e# last#", 2, 2, [Fate.ANSWERS])


def blocking(scene, prefixes):
    blocked = (Prefix(bytes(scene.job.targets.network[each]), 48) for each in prefixes)
    return dataclasses.replace(scene.job, blocklist=tuple(blocked))


def without(job, prefix):
    columns = (getattr(job.targets, each.name) for each in dataclasses.fields(Targets))
    return dataclasses.replace(job, targets=Targets(*(np.delete(it, prefix, 0) for it in columns)))


def aggregated(job):
    """Each of two origins' three /48s give way to their /32, with another host."""
    (job := without(job, [1, 2, 4, 5])).targets.length[:] = 32
    job.targets.address[:, 8] = 1
    return job


def test_a_covering_prefix_ends_no_outage(tmp_path):
    scene = Scene(two_origins(), tmp_path / "first")
    scene.network.prefixes["fate"][1] = Fate.NO_ROUTE
    (event,) = scene.watch().run(130)
    (job := without(scene.job, 1)).targets.length[0] = 32
    later = simulate(scene.network, job, tmp_path / "second").map_dir
    assert not (watch := Watch(scene.network, job, later, events=(event,))).run(100)
    assert watch.monitor.retired == {event.subject}
    sampled = replace(event, prefixes=2)  # and its origin is still a target
    assert not has_left_the_job(Chart(job, later).baseline, sampled)


@pytest.mark.parametrize(
    ("ways", "ends", "kind"),
    [(("A B", "A X B"), "A B", "link_up"), (("B a1 e1", "B Q R S e1"), "B a1", "rerouted")],
)
def test_a_change_ends_although_its_targets_have_been_aggregated(ways, ends, kind, tmp_path):
    drawing = Drawing().sites("core A B a# e# last#", 2, 3, [Fate.ANSWERS])
    scene = Scene(drawing.reroute(*ways, FOR_GOOD_S), tmp_path / "first")
    (watch := scene.watch()).change(scene.fail(ends))
    (event,) = watch.run(120 if kind == "rerouted" else 30)
    job = aggregated(scene.job)
    later = simulate(scene.network.without_link(scene.link(ends)), job, tmp_path / "second").map_dir
    (watch := Watch(scene.network, job, later, events=(event,))).change(scene.fail(ends))
    assert not watch.run(30)
    watch.change(scene.mend(ends))
    assert [(it.kind, it.subject, it.state) for it in watch.run(100)] == [(kind, event.subject, "")]


def test_an_outage_ends_with_a_covering_prefix_that_has_had_it_too(tmp_path):
    scene = Scene(Drawing().sites("core e# last#", 2, 3, [Fate.ANSWERS]), tmp_path / "first")
    (fates := scene.network.prefixes["fate"])[:3] = Fate.NO_ROUTE
    (event,) = scene.watch().run(130)
    later = simulate(scene.network, job := aggregated(scene.job), tmp_path / "second").map_dir
    assert not (watch := Watch(scene.network, job, later, events=(event,))).run(50)
    fates[:3] = Fate.ANSWERS
    assert [(it.subject, it.state) for it in watch.run(60)] == [(event.subject, "")]


@pytest.fixture(scope="module")
def failed_link(tmp_path_factory):
    """It served the first of two origins, which has more prefixes than it has witnesses."""
    drawing = Drawing().sites("core P e# last#", 2, 16, [Fate.ANSWERS]).widen("P e0", 2)
    scene = Scene(drawing, tmp_path_factory.mktemp("map"))
    (watch := scene.watch()).change(scene.fail("P e0"))
    (event,) = watch.run(90)
    assert event.kind == "link_down"
    return scene, event


@pytest.mark.parametrize("has_all_left", [True, False])
def test_a_failed_link_counts_until_all_of_its_targets_have_left(
    failed_link, has_all_left, tmp_path
):
    (scene, event), shown = failed_link, {each.prefix for each in failed_link[1].witnesses}
    gone = [n for n in range(16) if has_all_left or scene.network.prefix_text(n) in shown]
    network, job = scene.network.without_link(scene.link("P e0")), without(scene.job, gone)
    watch = Watch(network, job, simulate(network, job, tmp_path).map_dir, events=(event,))
    assert not watch.run(30)
    assert bool(watch.monitor.retired) == has_all_left


def test_a_failed_link_counts_until_its_only_vantage_has_left(tmp_path):
    drawing = Drawing(2).sites("core e# last#", 2, 2).widen("up1 core", 2)
    (watch := (scene := Scene(drawing, tmp_path / "a")).watch()).change(scene.fail("up1 core"))
    (event,) = watch.run(60)
    job = dataclasses.replace(scene.job, vantages=scene.job.vantages[:1])
    assert not has_left_the_job(Chart(scene.job, scene.map).baseline, event)
    later = simulate(scene.network, job, tmp_path / "second").map_dir
    assert has_left_the_job(Chart(job, later).baseline, event)


def test_an_outage_counts_while_it_may_hold_for_vantages_that_it_does_not_name(tmp_path):
    scene = Scene(two_origins(), tmp_path, watched=((2, 0),))
    (event,) = cutting_off(scene.watch(), {2}).run(130)
    job = dataclasses.replace(scene.job, vantages=scene.job.vantages[:2], watched=())
    baseline = Chart(job, scene.map).baseline
    assert has_left_the_job(baseline, event)
    assert not has_left_the_job(baseline, replace(event, vantages=2))


def cutting_off(watch, vantages):
    """From the first origin, past its provider."""
    draft = watch.routers.draft

    def cut(vantage, method, target, label, ports, hop_limit, sent_s):
        is_cut = vantage in vantages and hop_limit > 4 and target[:4] == first
        return None if is_cut else draft(vantage, method, target, label, ports, hop_limit, sent_s)

    first, watch.routers.draft = bytes(watch._job.targets.network[0, :4]), cut
    return watch


def test_a_vantage_that_never_lost_an_origin_ends_no_outage(tmp_path):
    scene = Scene(two_origins(), tmp_path, watched=((2, 0),))
    (event,) = cutting_off(scene.watch(), {2}).run(130)
    *others, last = scene.job.vantages
    vantages = *others, replace(last, address=last.address[:15] + b"\x99")
    watch = scene.watch(dataclasses.replace(scene.job, vantages=vantages), events=(event,))
    assert not cutting_off(watch, {2}).run(100)
    assert not watch.monitor.retired, "the next round lets it be followed again"


def test_a_fleet_that_has_shrunk_ends_no_outage_of_those_that_have_left(tmp_path):
    scene = Scene(two_origins(), tmp_path / "first")
    (event,) = cutting_off(scene.watch(), {1, 2}).run(130)
    job = dataclasses.replace(scene.job, vantages=scene.job.vantages[:1])
    later = simulate(scene.network, job, tmp_path / "second").map_dir
    assert not Watch(scene.network, job, later, events=(event,)).run(100)


def route_by_prefix(monkeypatch, sketch, is_turned):
    """Packets for which `is_turned(target)` go as if the link from A to x were down, and the
    others as if that to y were."""
    draft, network = Routers.draft, sketch.network
    ways = [Routers(network.without_link(sketch.link(ends)), 0) for ends in ("A y", "A x")]
    monkeypatch.setattr(Routers, "draft", lambda _, *it: draft(ways[is_turned(it[2])], *it))


def forked():
    return Drawing().link("core A x|y B").sites("B e# last#", 2, 6, [Fate.ANSWERS])


def test_flows_that_never_crossed_a_link_do_not_show_it_down(tmp_path, monkeypatch):
    route_by_prefix(monkeypatch, Sketch(forked()), lambda target: target[5] >= 3)
    scene = Scene(forked(), tmp_path)
    assert not scene.watch(blocking(scene, [0, 1, 2, 6, 7, 8])).run(130)


def test_flows_that_never_crossed_a_link_show_no_relapse(tmp_path, monkeypatch):
    is_down = False
    route_by_prefix(monkeypatch, Sketch(forked()), lambda target: is_down or target[5] >= 3)
    watch = (scene := Scene(forked(), tmp_path / "first")).watch()
    is_down = True
    assert scene.told(watch.run(80) + next_round(watch, tmp_path)) == ["link_down A x"]
    watch.run(130)
    is_down = False
    assert scene.told(watch.run(60)) == ["link_up A x"]
    watch._prober.revise(blocking(scene, [0, 1, 2, 6, 7, 8]).without_targets())
    assert not watch.run(130)


@pytest.mark.parametrize("vantages", [{0, 1, 2}, {2}], ids=["for all", "for one"])
def test_a_blocked_prefix_neither_returns_with_the_others_nor_holds_them_back(vantages, tmp_path):
    scene = Scene(two_origins(), tmp_path, watched=((2, 0), (2, 1)))
    (event,) = cutting_off(scene.watch(), vantages).run(130)
    assert event.prefixes == 2
    (back,) = scene.watch(blocking(scene, [0]), events=(event,)).run(70)
    assert (back.state, back.prefix, back.paths) == (
        "",
        scene.network.prefix_text(1),
        len(vantages),
    )
