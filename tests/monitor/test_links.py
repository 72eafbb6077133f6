"""A link has one state, whatever other links, maps and monitors do."""

import dataclasses

import pytest

from hopfleet.core.addresses import text
from hopfleet.core.job import Prefix
from hopfleet.events.touching import touched_pairs
from hopfleet.lab.emulator import Change, Kind
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Source
from hopfleet.lab.simulator import Conditions, Incident, Mishap
from hopfleet.maps.reader import Map
from hopfleet.monitor.charts import Chart
from hopfleet.monitor.wires import Wires
from tests.monitor.scenes import FOR_GOOD_S, Scene, backbone, next_round, with_spare


def expect(scene, watch, kind, ends, within_s=60):
    watch.change(scene.fail(ends) if kind == "down" else scene.mend(ends))
    events = watch.run(within_s)
    assert scene.told(events) == [f"link_{kind} {ends}"]
    return events[0]


@pytest.mark.parametrize("ends", ["A B", "B C"])
@pytest.mark.parametrize("echoes", [False, True])
def test_a_shorter_standby_is_no_good_news(ends, echoes, tmp_path):
    drawing = backbone().reroute("A B C", "A C", FOR_GOOD_S).set("B C", echoes=echoes)
    watch = (scene := Scene(drawing, tmp_path)).watch()
    for kind in "down", "up", "down":
        expect(scene, watch, kind, ends)


def test_a_link_from_a_silent_router_counts_the_paths_of_all_ways_into_that(tmp_path):
    drawing = Drawing().link("core B C").sites("C e# last#", 3, 2).set("core", silent=1)
    scene = Scene(drawing.reroute("core B", "core X Y B", FOR_GOOD_S), tmp_path)
    (watch := scene.watch()).change(scene.fail("core B"))
    assert [(it.kind, it.paths, it.vantages) for it in watch.run(60)] == [("link_down", 18, 3)]


def test_all_ways_into_a_silent_router_are_traced_for_its_link(tmp_path):
    drawing = Drawing().link("core B C").sites("C e# last#", 3, 2).set("core", silent=1)
    scene = Scene(drawing.reroute("core B", "core X Y B", FOR_GOOD_S), tmp_path)
    (watch := scene.watch()).change(scene.fail("core B"))
    (event,) = watch.run(60)
    pairs = touched_pairs(Map(scene.map), event, 20)
    assert len({each.vantage for each in pairs}) == event.vantages == 3


def test_a_link_into_a_loopback_is_named_if_its_witnesses_have_one_origin(tmp_path, monkeypatch):
    def find_them(self):
        find(self)
        origin = self.baseline.origin
        self.witnesses["hop"] *= origin[self.witnesses["prefix"]] == origin[0]

    find = Wires._find_witnesses
    monkeypatch.setattr(Wires, "_find_witnesses", find_them)
    scene = Scene(with_spare(B=Source.LOOPBACK), tmp_path)
    expect(scene, scene.watch(), "down", "A B", within_s=120)


def test_members_of_an_exchange_are_not_one_link(tmp_path):
    drawing = Drawing()
    for n in range(3):
        drawing.sites(f"core X m{n} b{n} last#", 2, 2)
        drawing.reroute(f"X m{n} b{n}", f"X p{n} q{n} b{n}", FOR_GOOD_S)
        drawing.set(f"m{n}", answers_from=f"2001:db8:ee:1:0:a506:450{n}:1")
    watch = (scene := Scene(drawing, tmp_path)).watch()
    for change in scene.fail("X m0"), scene.mend("X m0"), scene.fail("X m1"):
        watch.change(change)
        watch.run(50)
    told = [(each.kind, each.far[-3], each.flapping, each.paths) for each in watch.events[::2]]
    assert told == [("link_down", "0", False, 12), ("link_down", "1", False, 12)]


@pytest.mark.parametrize("source", [Source.INGRESS, Source.LOOPBACK])
def test_a_link_is_watched_whether_or_not_a_map_has_it(source, tmp_path):
    watch = (scene := Scene(with_spare(B=source), tmp_path / "first")).watch()
    expect(scene, watch, "down", "A B")
    assert not next_round(watch, tmp_path) + watch.run(60)
    assert expect(scene, watch, "up", "A B").state == ""
    assert expect(scene, watch, "down", "A B").flapping
    expect(scene, watch, "up", "A B")
    assert not next_round(watch, tmp_path) + watch.run(60)
    expect(scene, watch, "down", "A B")


@pytest.mark.parametrize("into_round_s", [2, 5, 10])
def test_a_link_that_returns_in_a_round_gives_no_event_after_it(into_round_s, tmp_path):
    watch = (scene := Scene(with_spare(), tmp_path / "first")).watch()
    expect(scene, watch, "down", "A B")
    watch.begin_round(tmp_path / "second")
    watch.run(into_round_s)
    expect(scene, watch, "up", "A B", 200)


def test_a_link_that_returns_too_late_for_its_round_gives_no_event_after_it(tmp_path):
    scene, later = (Scene(with_spare(), tmp_path / str(it), down=it) for it in (None, "A B"))
    watch = scene.watch()
    events = [expect(scene, watch, kind, "A B", 30) for kind in ("down", "up")]
    assert not later.watch(events=tuple(events)).run(130)


def test_each_link_of_a_bundle_returns_by_itself(tmp_path):
    watch = (scene := Scene(backbone().widen("A B", 12), tmp_path)).watch()
    links = [scene.link("A B") + n for n in range(5)]
    for kind, some in (Kind.LINK_DOWN, links), (Kind.LINK_UP, links[1:]):
        for link in some:
            watch.change(Change(kind, link))
        assert [each.kind for each in watch.run(70)] == [kind] * len(some)


def test_two_links_of_one_path_that_fail_together_are_both_named(tmp_path):
    drawing = backbone("core A B M N C").reroute("A B", "A X B", FOR_GOOD_S)
    watch = (scene := Scene(drawing.reroute("N C", "N Y C", FOR_GOOD_S), tmp_path)).watch()
    for ends in "A B", "N C":
        watch.change(scene.fail(ends))
    assert sorted(scene.told(watch.run(120))) == ["link_down A B", "link_down N C"]


def test_a_successor_knows_that_a_link_has_just_returned(tmp_path):
    scene = Scene(with_spare(), tmp_path)
    watch = scene.watch(conditions=Conditions(incidents=(Incident(100, Mishap.CRASH, "shard"),)))
    flaps = [expect(scene, watch, kind, "A B").flapping for kind in ("down", "up", "down")]
    assert flaps == [False, False, True]


def test_a_return_during_a_pause_is_first_seen_after_it(tmp_path):
    watch = (scene := Scene(with_spare(), tmp_path)).watch()
    expect(scene, watch, "down", "A B")
    watch.is_paused = True
    watch.run(120)
    watch.is_paused = False
    event = expect(scene, watch, "up", "A B")
    assert event.last_normal < 70 and event.first_seen >= 180


@pytest.mark.parametrize("is_branch", [False, True])
def test_a_link_is_watched_once_the_targets_of_its_flows_are_blocked(is_branch, tmp_path):
    drawing = Drawing().link("core A B C")
    drawing = drawing.link("A X C") if is_branch else drawing.reroute("A B", "A X B", FOR_GOOD_S)
    scene = Scene(drawing.sites("C e# last#", 2, 20), tmp_path)
    wires = Chart(scene.job, scene.map).wires
    (wire,) = (
        n
        for n, far in enumerate(wires.far)
        if scene.names([text(wires.baseline.address(far))]) == "B"
    )
    blocked = {
        Prefix(bytes(scene.job.targets.network[it.prefix]), 48) for it in wires.flow_hops(wire)
    }
    watch = scene.watch(dataclasses.replace(scene.job, blocklist=tuple(blocked)))
    for kind in "down", "up":
        expect(scene, watch, kind, "A B")


def test_a_link_that_answers_is_not_down_when_all_its_origins_have_moved(tmp_path):
    drawing = Drawing().sites("core P a b e# last#", 2, 4).set("a b", echoes=True)
    watch = (
        scene := Scene(drawing.reroute("P a", "P Q R S T e0|e1", FOR_GOOD_S), tmp_path)
    ).watch()
    for ends in "b e0", "b e1":
        watch.change(scene.fail(ends))
    assert scene.told(watch.run(200)) == ["rerouted P Q"] * 2


@pytest.mark.parametrize("ends", ["X a0", "a0 last0"])
@pytest.mark.parametrize("echoes", [False, True])
def test_either_link_of_a_branch_toward_one_origin_is_named(ends, echoes, tmp_path):
    drawing = Drawing(2).sites("core X a#|b# last#", 3, 4).set("a# b# last#", echoes=echoes)
    watch = (scene := Scene(drawing, tmp_path)).watch()
    for kind in "down", "up":
        expect(scene, watch, kind, ends)


def test_links_are_watched_while_a_map_is_concluded(tmp_path):
    watch = (scene := Scene(with_spare(), tmp_path)).watch()
    watch.change(Change(Kind.UNREACHABLE, 1))
    watch.monitor.conclude()
    watch.run(30)
    watch.change(scene.fail("A B"))
    assert "link_down A B" in scene.told(watch.run(60))
